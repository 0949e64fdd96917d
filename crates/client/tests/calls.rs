//! The client's core against scripted keepers, on a virtual clock.

use std::sync::Arc;
use std::time::Duration;

use twinrun_client::calls::{Calls, Destination, OPEN_BYTES, OPEN_CALLS};
use twinrun_client::{Answer, Entity, Error, Invocation, Outcome, Patience, Question, Topic};
use twinrun_proto::admin::{AdminAnswer, AdminAsk, EffectState, LaneAsk, NodeAsk, Page, ShardAsk};
use twinrun_proto::bundle::Bundle;
use twinrun_proto::client::{Ask, Call, Leadership, Reply, Sends, ToClient};
use twinrun_proto::fault::{Fault, FaultKind};
use twinrun_proto::lists::{List, ListAsk, Listed};
use twinrun_proto::outcome::Refusal;
use twinrun_proto::positions::Positions;
use twinrun_proto::proof::{
    Concluded, Conclusion, End, Place, Proof, Proven, Reading, Statement, Unused,
};
use twinrun_proto::request::Record;
use twinrun_proto::stream::{Epoch, Receipt, StreamId};
use twinrun_proto::view::{Node, Role, Shape, View};
use twinrun_proto::{InvocationId, Moment, NodeId, Seal, ShardId, Timestamp, codec};

const SHARD: ShardId = ShardId(0);
const SECOND: Duration = Duration::from_secs(1);

/// One shard on three keepers, of which keeper 0 leads in term 1.
struct Rig {
    calls: Calls<()>,
    now: Moment,
}

fn link(keeper: usize) -> NodeId {
    NodeId::of(&format!("keeper-{keeper}"))
}

fn led_by(keeper: usize, term: u64) -> Leadership {
    Leadership { shard: SHARD, term, leader: link(keeper) }
}

fn alice() -> Entity {
    "account/alice".parse().unwrap()
}

fn deposit(amount: u64) -> Invocation {
    Invocation::new(alice(), "deposit", "key", &amount).unwrap()
}

fn prove_at<S: Statement>(shard: ShardId, by: [usize; 2], statement: S) -> Proven<S> {
    let place = Place { shard, term: 1, index: 7 };
    let proof = Proof::of(place, by.map(link), statement.seal());
    Proven { statement, proof }
}

fn prove<S: Statement>(statement: S) -> Proven<S> {
    prove_at(SHARD, [0, 1], statement)
}

/// A commit with one send.
fn commit(invocation: &Invocation) -> Concluded {
    let subject = &invocation.request().decode().subject;
    let (copies, sends) = (Default::default(), [(SHARD, 1)].into());
    let end = End::Committed { result: "5".into(), version: 1, copies, sends };
    let conclusion = Conclusion { request: subject.seal, attempts: 1, end, orphans: Vec::new() };
    Concluded { id: subject.id(), conclusion, sends: Sends::Pending }
}

fn concluded(sends: Sends) -> Proven<Concluded> {
    prove(Concluded { sends, ..commit(&deposit(5)) })
}

/// What a keeper can tell a call.
trait Message: std::fmt::Debug {
    fn to(self, call: &Call) -> ToClient;
}

impl Message for Reply {
    fn to(self, call: &Call) -> ToClient {
        call.answer(self)
    }
}

impl<S: Statement + std::fmt::Debug> Message for Proven<S> {
    fn to(self, call: &Call) -> ToClient {
        ToClient::Proven(Bundle::of(&[call.number], &self))
    }
}

/// All that one flipped bit can make of a message.
fn flips<T: serde::Serialize + serde::de::DeserializeOwned>(message: &T) -> Vec<T> {
    let sound = codec::encode(message);
    let flip = |bit: usize| {
        let mut bytes = sound.to_vec();
        bytes[bit / 8] ^= 1 << (bit % 8);
        codec::decode(&bytes).ok()
    };
    (0..8 * sound.len()).filter_map(flip).collect()
}

impl Rig {
    fn new() -> Self {
        let keeper = |n| {
            let name = format!("keeper-{n}");
            let (name, machine) = (name.as_str().into(), name.as_str().into());
            Node {
                name,
                machine,
                role: Role::Keeper,
                address: "".into(),
                zone: None,
                build: None,
                versions: Default::default(),
            }
        };
        let view = View::founding(Shape { copies: 3, shards: 1 }, (0..3).map(keeper).collect());
        let mut rig = Self { calls: Calls::new(Arc::new(view), 1), now: Moment(0) };
        (0..3).for_each(|keeper| rig.calls.handle_link_up(rig.now, link(keeper)));
        rig.announce(0, led_by(0, 1));
        rig.sent();
        rig
    }

    fn submit(&mut self, question: impl Into<Question>) -> Call {
        self.calls.submit(self.now, question.into(), Patience::default(), ());
        self.sent().pop().expect("it is sent at once").1
    }

    fn announce(&mut self, from: usize, leadership: Leadership) {
        self.calls.handle_message(self.now, link(from), ToClient::Leader(leadership));
    }

    fn reply(&mut self, from: usize, call: &Call, reply: impl Message) {
        self.calls.handle_message(self.now, link(from), reply.to(call));
    }

    fn wait(&mut self, span: Duration) {
        let end = self.now + span;
        while self.calls.next_wake() <= end {
            self.now = self.calls.next_wake();
            self.calls.handle_timeout(self.now);
        }
        self.now = end;
    }

    fn sent(&mut self) -> Vec<(NodeId, Call)> {
        let mut sent = Vec::new();
        self.calls.drain_sends(|link, call| sent.push((link, call.clone())));
        sent
    }

    /// Where `call` has been sent since the last look.
    fn resent(&mut self, call: &Call) -> Vec<NodeId> {
        let sent = self.sent().into_iter().filter(|(_, sent)| sent.number == call.number);
        sent.map(|(link, _)| link).collect()
    }

    fn result(&mut self) -> Option<Result<Answer, Error>> {
        self.calls.poll_finished().map(|((), result)| result)
    }

    fn outcome(&mut self) -> Result<Outcome, Error> {
        self.result().expect("it has finished").map(|answer| match answer {
            Answer::Concluded(outcome) => outcome,
            other => panic!("{other:?}"),
        })
    }

    fn assert_distrusts(&mut self, call: &Call, reply: impl Message) {
        let shown = format!("{reply:?}");
        self.reply(0, call, reply);
        assert!(self.result().is_none(), "accepted {shown}");
        assert!(matches!(self.sent()[..], [(_, Call { ask: Ask::Distrust(SHARD), .. })]));
        self.now = self.calls.next_wake();
        self.calls.handle_timeout(self.now);
        assert_eq!(self.resent(call), [link(0)]);
    }
}

#[test]
fn a_proven_commit_finishes_its_call_and_leaves_no_timer() {
    let mut rig = Rig::new();
    let call = rig.submit(deposit(5));
    rig.reply(0, &call, concluded(Sends::Committed));
    rig.reply(0, &call, concluded(Sends::Committed));
    assert_eq!(rig.outcome().unwrap().conclusion, commit(&deposit(5)).conclusion);
    assert!(rig.result().is_none());
    assert_eq!(rig.calls.next_wake(), Moment::NEVER);
}

#[test]
fn no_conclusion_is_believed_without_two_replicas_of_its_shard() {
    let good = commit(&deposit(5));
    let mut changed = prove(good.clone());
    changed.statement.conclusion.attempts = 2;
    let another_id = Concluded { id: InvocationId::of(&alice(), "other"), ..good.clone() };
    let mut rig = Rig::new();
    let call = rig.submit(deposit(5));
    for outcome in [
        changed,
        prove(another_id),
        prove_at(SHARD, [1, 1], good.clone()),
        prove_at(ShardId(9), [0, 1], good),
    ] {
        rig.assert_distrusts(&call, outcome);
    }
    rig.reply(0, &call, concluded(Sends::Committed));
    assert!(rig.outcome().is_ok());
}

#[test]
fn a_reading_must_be_fresh_intact_and_of_the_right_entity() {
    let mut rig = Rig::new();
    let Ask::Read { nonce: stale, .. } = rig.submit(Question::Read(alice())).ask else { panic!() };
    let call = rig.submit(Question::Read(alice()));
    let Ask::Read { nonce, .. } = call.ask else { panic!() };
    let record = Record::new(&alice(), 3, 0, Timestamp(0), "{}".into());
    let good = Reading { entity: alice(), nonce, record: Some(record.clone()) };
    let bad = [
        Reading { nonce: stale, ..good.clone() },
        Reading { entity: "account/bob".parse().unwrap(), nonce, record: None },
        Reading { record: Some(Record { version: 4, ..record.clone() }), ..good.clone() },
    ];
    assert_ne!(nonce, stale);
    for reading in bad.map(prove).into_iter().chain([prove_at(SHARD, [0, 0], good.clone())]) {
        let mut rig = Rig::new();
        rig.submit(Question::Read(alice()));
        let call = rig.submit(Question::Read(alice()));
        rig.assert_distrusts(&call, reading);
        rig.reply(0, &call, prove(good.clone()));
        assert!(matches!(rig.result(), Some(Ok(Answer::State(Some(read)))) if read == record));
    }
}

#[test]
fn a_sound_proof_from_another_history_is_not_believed() {
    use twinrun_proto::proof::{Electorate, Scope, Verdict};
    let mut rig = Rig::new();
    let call = rig.submit(Question::Read(alice()));
    let Ask::Read { nonce, .. } = call.ask else { panic!() };
    let ours = prove(Reading { entity: alice(), nonce, record: None });
    let electorate = Electorate { history: twinrun_proto::TimelineId(7), ..ours.proof.electorate };
    let scope = Scope { electorate, ..ours.proof.scope() };
    let by = |it: Verdict| Verdict::new(it.keeper, scope, ours.statement.seal());
    let proof =
        Proof { electorate, verdicts: ours.proof.verdicts.iter().map(by).collect(), ..ours.proof };
    let theirs = Proven { proof, ..ours.clone() };
    assert!(theirs.is_valid(SHARD));
    rig.reply(0, &call, theirs);
    assert!(rig.result().is_none());
    rig.reply(0, &call, ours);
    assert!(matches!(rig.result(), Some(Ok(Answer::State(None)))));
}

#[test]
fn an_old_proof_that_a_key_was_unused_is_not_believed() {
    let mut rig = Rig::new();
    let call = rig.submit(Question::Recall { entity: alice(), key: "key".into(), reach: None });
    let Ask::Recall { nonce, .. } = call.ask else { panic!() };
    let id = InvocationId::of(&alice(), "key");
    rig.assert_distrusts(&call, prove(Unused { id, nonce: Seal(1) }));
    rig.reply(0, &call, prove(Unused { id, nonce }));
    assert!(matches!(rig.result(), Some(Ok(Answer::Unused))));
}

#[test]
fn another_request_s_conclusion_means_that_the_key_is_reused() {
    let mut rig = Rig::new();
    let call = rig.submit(deposit(6));
    rig.reply(0, &call, concluded(Sends::Pending));
    assert_eq!(rig.outcome(), Err(Error::KeyReused));
}

#[test]
fn a_paused_leader_is_left_as_soon_as_any_keeper_names_another() {
    let mut rig = Rig::new();
    let call = rig.submit(deposit(5));
    rig.announce(2, led_by(1, 2));
    rig.announce(1, led_by(1, 2));
    assert_eq!(rig.resent(&call), [link(1)]);

    // The old leader wakes, and is behind the times.
    rig.announce(0, led_by(0, 1));
    rig.reply(0, &call, Reply::Overloaded);
    assert!(rig.resent(&call).is_empty() && rig.result().is_none());
}

#[test]
fn a_lost_link_moves_its_calls_at_once() {
    let mut rig = Rig::new();
    let call = rig.submit(deposit(5));
    rig.calls.handle_link_lost(rig.now, link(0));
    assert_eq!(rig.resent(&call), [link(2)]);
    rig.reply(2, &call, Reply::NotLeader(Some(led_by(1, 2))));
    assert_eq!(rig.resent(&call), [link(1)]);
}

#[test]
fn followers_that_name_a_leader_which_has_stepped_down_cause_no_storm() {
    let mut rig = Rig::new();
    let call = rig.submit(deposit(5));
    rig.reply(0, &call, Reply::NotLeader(None));
    let mut sends = 0;
    while rig.now < Moment(0) + SECOND {
        for to in rig.resent(&call) {
            let keeper = (0..3).find(|keeper| link(*keeper) == to).unwrap();
            rig.reply(keeper, &call, Reply::NotLeader((keeper != 0).then_some(led_by(0, 1))));
            sends += 1;
        }
        rig.wait(Duration::from_millis(1));
    }
    assert!((3..10).contains(&sends), "{sends}");
    rig.announce(0, led_by(0, 1));
    assert_eq!(rig.resent(&call), [link(0)]);
}

#[test]
fn a_damaged_term_does_not_hide_later_leaders() {
    let mut rig = Rig::new();
    rig.announce(1, led_by(1, u64::MAX));
    let call = rig.submit(deposit(5));
    rig.reply(1, &call, Reply::NotLeader(Some(led_by(2, 2))));
    assert_eq!(rig.resent(&call), [link(2)]);
}

#[test]
fn a_refusal_is_believed_only_once_every_send_is_known_to_have_started_nothing() {
    let refusals = [
        Reply::refused(Refusal::BadRequest, "no".into()),
        Reply::Forbidden { message: "no".into() },
    ];
    let is_believed = |first: Option<Reply>, second: Option<Reply>, refusal: &Reply| {
        let mut rig = Rig::new();
        let call = rig.submit(deposit(5));
        first.into_iter().for_each(|reply| rig.reply(0, &call, reply));
        rig.announce(1, led_by(1, 2));
        assert_eq!(rig.resent(&call), [link(1)]);
        if let Some(reply) = second {
            rig.announce(1, led_by(1, 3));
            assert_eq!(rig.resent(&call), [link(1)]);
            rig.reply(1, &call, reply);
        }
        rig.reply(1, &call, refusal.clone());
        rig.wait(11 * SECOND);
        !matches!(rig.outcome().unwrap_err(), Error::Unavailable(_))
    };
    for refusal in &refusals {
        let redirect = || Some(Reply::NotLeader(None));
        for second in [None, Some(Reply::Joined), Some(refusal.clone())] {
            assert!(!is_believed(None, second.clone(), refusal), "{second:?}, {refusal:?}");
            assert!(is_believed(redirect(), second.clone(), refusal), "{second:?}, {refusal:?}");
        }
    }
}

/// On a slow cluster the second send arrives while the first one's refusal is being logged.
#[test]
fn bad_input_is_refused_though_a_second_send_was_taken_for_a_repeat() {
    let mut rig = Rig::new();
    let call = rig.submit(deposit(5));
    rig.wait(SECOND * 3 / 4);
    assert_eq!(rig.resent(&call), [link(0)]);
    rig.reply(0, &call, Reply::refused(Refusal::BadRequest, "no".into()));
    assert!(rig.result().is_none());
    rig.reply(0, &call, prove(Unused { id: deposit(5).request().id(), nonce: Seal::default() }));
    assert_eq!(rig.outcome(), Err(Error::bad_request("no")));
}

/// A new client guesses a leader, and often hears of the real one before its guess is answered.
#[test]
fn a_keeper_that_the_call_has_left_still_answers_for_its_own_send() {
    let refusal = || Reply::refused(Refusal::BadRequest, "no".into());
    let redirects = [Reply::NotLeader(Some(led_by(1, 2))), Reply::Moving, Reply::AwaitsWorker];
    for late in redirects.into_iter().chain(claims_that_nothing_ran()) {
        let replies = [(0, late), (1, refusal())];
        for order in [[0, 1], [1, 0]] {
            let mut rig = Rig::new();
            let call = rig.submit(deposit(5));
            rig.announce(1, led_by(1, 2));
            for (keeper, reply) in order.map(|nth| replies[nth].clone()) {
                assert!(rig.result().is_none(), "{replies:?} in the order {order:?}");
                rig.reply(keeper, &call, reply);
            }
            assert_eq!(rig.outcome(), Err(Error::bad_request("no")), "{replies:?}, {order:?}");
        }
    }
}

#[test]
fn no_keeper_answers_for_a_send_to_another() {
    let mut rig = Rig::new();
    let call = rig.submit(deposit(5));
    rig.announce(1, led_by(1, 2));
    // Another call's number can be damaged into this one's.
    rig.reply(2, &call, Reply::NotLeader(None));
    rig.reply(1, &call, Reply::Joined);
    rig.reply(1, &call, Reply::refused(Refusal::BadRequest, "no".into()));
    for damaged in flips(&call.answer(Reply::NotLeader(None))) {
        rig.calls.handle_message(rig.now, link(0), damaged);
    }
    rig.reply(0, &call, Reply::Unavailable { message: "later".into() });
    assert!(rig.result().is_none());
    rig.reply(0, &call, concluded(Sends::Committed));
    assert!(rig.outcome().is_ok());
}

#[test]
fn that_an_entity_is_deleted_is_believed_whatever_became_of_earlier_sends() {
    let mut rig = Rig::new();
    let call = rig.submit(deposit(5));
    rig.announce(1, led_by(1, 2));
    assert_eq!(rig.resent(&call), [link(1)]);
    rig.reply(1, &call, Reply::refused(Refusal::Deleted, "deleted".into()));
    assert!(matches!(rig.outcome(), Err(Error::Refused { why: Refusal::Deleted, .. })));
}

#[test]
fn an_input_in_the_order_of_its_hashes_is_refused() {
    use std::collections::{BTreeSet, HashMap, HashSet};
    use std::hash::{BuildHasherDefault, DefaultHasher};

    fn request(input: impl serde::Serialize) -> Result<Invocation, Error> {
        Invocation::new(alice(), "tag", "key", &input)
    }
    struct Values(HashMap<u8, u8>);
    impl serde::Serialize for Values {
        fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
            serializer.collect_seq(self.0.values())
        }
    }
    let (tags, map) = (HashSet::from([1, 2]), HashMap::from([(1, 1), (2, 2)]));
    for refused in [
        request([Some(&tags)]),
        request(HashSet::<u8>::new()),
        request((&tags, Vec::from_iter(&tags))),
        request(HashSet::<_, BuildHasherDefault<DefaultHasher>>::from_iter([1, 2])),
        request(Values(map.clone())),
    ] {
        let error = refused.unwrap_err();
        assert!(matches!(error, Error::Refused { .. }) && error.to_string().contains("BTreeSet"));
    }
    let sent = (BTreeSet::from([2, 1]), map);
    let text = br#"[[1, 2], {"1": 1, "2": 2}]"#;
    assert_eq!(request(sent).unwrap(), Invocation::from_json(alice(), "tag", "key", text).unwrap());
}

#[test]
fn overloaded_is_said_only_if_no_send_may_have_started() {
    let overloaded_after = |before: fn(&mut Rig, &Call)| {
        let mut rig = Rig::new();
        let call = rig.submit(deposit(5));
        before(&mut rig, &call);
        rig.reply(0, &call, Reply::Overloaded);
        rig.outcome().unwrap_err()
    };
    assert_eq!(overloaded_after(|_, _| {}), Error::Overloaded);
    let garbled = overloaded_after(|rig, call| {
        rig.reply(0, call, Reply::Garbled);
        rig.wait(SECOND / 10);
    });
    assert_eq!(garbled, Error::Overloaded);
    let redirected = overloaded_after(|rig, call| {
        rig.reply(0, call, Reply::NotLeader(None));
        rig.announce(0, led_by(0, 2));
    });
    assert_eq!(redirected, Error::Overloaded);
    assert!(matches!(overloaded_after(|rig, _| rig.wait(SECOND)), Error::Unavailable(_)));
    let reelected = overloaded_after(|rig, _| rig.announce(0, led_by(0, 2)));
    assert!(matches!(reelected, Error::Unavailable(_)));
}

#[test]
fn a_call_that_is_shed_from_a_line_waits_for_the_answer_to_its_resend() {
    let mut rig = Rig::new();
    let call = rig.submit(deposit(5));
    rig.wait(SECOND * 6 / 10);
    rig.reply(0, &call, Reply::Shed);
    assert!(rig.result().is_none());
    rig.reply(0, &call, Reply::Full);
    assert_eq!(rig.outcome().unwrap_err(), Error::Overloaded);
}

#[test]
fn a_cancellation_that_may_be_logged_is_not_called_overloaded() {
    let mut rig = Rig::new();
    let call = rig.submit(Question::Cancel { entity: alice(), key: "key".into(), reach: None });
    rig.announce(0, led_by(0, 2));
    rig.reply(0, &call, Reply::Overloaded);
    let error = rig.outcome().unwrap_err();
    assert!(matches!(error, Error::Unavailable(_)), "{error:?}");
}

#[test]
fn calls_to_a_full_entity_are_held_back_for_a_while_and_no_others_are() {
    let pay = |to: &str, handler, key| {
        Question::from(Invocation::new(to.parse().unwrap(), handler, key, &5).unwrap())
    };
    let mut rig = Rig::new();
    let refused = rig.submit(pay("account/alice", "deposit", "a"));
    rig.reply(0, &refused, Reply::EntityFull);
    assert!(matches!(rig.result(), Some(Err(Error::Overloaded))));

    rig.calls.submit(rig.now, pay("account/alice", "deposit", "b"), Default::default(), ());
    assert!(matches!(rig.result(), Some(Err(Error::Overloaded))));
    rig.submit(pay("account/bob", "deposit", "c"));
    rig.submit(pay("account/alice", "withdraw", "d"));
    rig.wait(SECOND / 20);
    rig.submit(pay("account/alice", "deposit", "b"));
    assert_eq!(rig.calls.open_calls(), 3);
}

/// Two payments and an operator's question, whose numbers one flipped bit can confuse.
fn three_calls() -> (Rig, [Call; 3]) {
    let mut rig = Rig::new();
    let status = AdminAsk::Lane(LaneAsk::Status).into();
    let calls = [
        deposit(5).into(),
        Question::Admin(Destination::Keeper(link(0)), status),
        Invocation::new(alice(), "deposit", "other", &5).unwrap().into(),
    ];
    let [payment, operators, other] = calls.map(|question: Question| rig.submit(question));
    (rig, [payment, other, operators])
}

fn claims_that_nothing_ran() -> [Reply; 7] {
    let (refused, message) = (Reply::refused(Refusal::BadRequest, "no".into()), "no".into());
    [
        Reply::Overloaded,
        Reply::Full,
        Reply::EntityFull,
        Reply::Shed,
        Reply::Garbled,
        refused,
        Reply::Forbidden { message },
    ]
}

#[test]
fn a_damaged_reply_ends_no_call() {
    let others = [
        Reply::Moving,
        Reply::AwaitsWorker,
        Reply::NotLeader(None),
        Reply::Unavailable { message: "later".into() },
        Reply::Admin(AdminAnswer::Refused("no".into()).into()),
    ];
    for reply in claims_that_nothing_ran().into_iter().chain(others) {
        for damaged in three_calls().1.iter().flat_map(|it| flips(&it.answer(reply.clone()))) {
            let (mut rig, _) = three_calls();
            rig.calls.handle_message(rig.now, link(0), damaged.clone());
            assert!(rig.result().is_none(), "{reply:?} became {damaged:?}, and was believed");
        }
    }
}

/// The keeper seals what its memory holds, and no other machine has a say.
fn assert_damage_before_the_seal_shows(sound: Reply, damaged: Reply) {
    let is_one_flip_away =
        flips(&sound).iter().any(|it| codec::encode(it) == codec::encode(&damaged));
    assert!(is_one_flip_away);
    let (mut rig, [.., operators]) = three_calls();
    rig.reply(0, &operators, damaged);
    assert!(rig.result().is_none(), "a damaged reply is believed");
}

#[test]
#[should_panic(expected = "a damaged reply is believed")]
fn known_issue_damage_to_a_refusals_text_before_its_keeper_seals_it_shows() {
    let refusal = |text: &str| Reply::refused(Refusal::BadRequest, text.into());
    assert_damage_before_the_seal_shows(refusal("at most 7"), refusal("at most 6"));
}

#[test]
#[should_panic(expected = "a damaged reply is believed")]
fn known_issue_damage_to_an_operators_counter_before_its_keeper_seals_it_shows() {
    let counter = |count| Reply::Admin(AdminAnswer::HttpAnswers([(200, count)].into()).into());
    assert_damage_before_the_seal_shows(counter(7), counter(6));
}

/// The list would go on after a later key, and so leave out the effects in between.
#[test]
fn damage_to_an_operators_list_before_its_keeper_seals_it_shows() {
    let page = |next: &'static str| {
        AdminAnswer::Effects(Page { items: Vec::new(), next: Some(next.into()), owned: None })
    };
    let ask = |state| ListAsk::Page { list: List::Effects(state), after: "".into(), limit: 9 };
    let asked = || {
        let (mut rig, list) = (Rig::new(), ShardAsk::List(ask(EffectState::Conflict)));
        let list = AdminAsk::Shard(SHARD, list).into();
        let call = rig.submit(Question::Admin(Destination::Leader(SHARD), list));
        (rig, call)
    };
    let (mut rig, call) = asked();
    let Ask::Admin(_, _, sender) = &call.ask else { unreachable!() };
    let listed = |question| prove(Listed { question, answer: codec::encode(&page("1")) });
    let sound = listed(ask(EffectState::Conflict).seal(sender.nonce));

    let unproven = Reply::Admin(page("9").into()).to(&call);
    let earlier = listed(ask(EffectState::Conflict).seal(Seal(1))).to(&call);
    let of_another_list = listed(ask(EffectState::Settled).seal(sender.nonce)).to(&call);
    let flipped = flips(&sound.statement).into_iter();
    let flipped = flipped.map(|statement| Proven { statement, proof: sound.proof }.to(&call));
    for damaged in flipped.chain([unproven, earlier, of_another_list]) {
        let (mut rig, _) = asked();
        rig.calls.handle_message(rig.now, link(0), damaged);
        assert!(rig.result().is_none(), "a damaged reply is believed");
    }
    rig.reply(0, &call, sound);
    assert!(matches!(rig.result(), Some(Ok(Answer::Admin(_)))));
}

/// `twinrun changes --follow` tries again after every `Unavailable`.
#[test]
fn a_reader_whose_token_every_keeper_refuses_is_forbidden() {
    let mut rig = Rig::new();
    for keeper in 0..3 {
        rig.calls.handle_link_refused(rig.now, link(keeper), "the token is not valid".into());
        rig.calls.handle_token_refused(link(keeper));
    }
    let question = Question::View(Destination::Leader(SHARD));
    rig.calls.submit(rig.now, question, Patience::default(), ());
    rig.wait(60 * SECOND);
    let error = rig.result().expect("it has finished").unwrap_err();
    assert!(matches!(error, Error::Forbidden(_)), "it is told to try again: {error:?}");
}

#[test]
fn a_call_that_was_sent_before_its_token_was_withdrawn_has_an_unknown_outcome() {
    let (mut rig, _) = three_calls();
    for keeper in 0..3 {
        rig.calls.handle_link_refused(rig.now, link(keeper), "the token is not valid".into());
        rig.calls.handle_token_refused(link(keeper));
    }
    rig.wait(60 * SECOND);
    assert!(matches!(rig.result(), Some(Err(Error::Unavailable(_)))));
}

#[test]
fn the_refusal_of_a_call_whose_number_was_damaged_says_nothing_of_another() {
    for reply in claims_that_nothing_ran() {
        let (mut rig, [running, other, _]) = three_calls();
        rig.reply(0, &Call { number: running.number, ..other }, reply.clone());
        assert!(rig.result().is_none(), "{reply:?} was believed");
        rig.wait(SECOND);
        rig.reply(0, &running, Reply::Overloaded);
        assert!(matches!(rig.outcome(), Err(Error::Unavailable(_))), "{reply:?} was counted");
    }
}

#[test]
fn a_call_is_not_sent_again_while_its_keeper_works_through_earlier_ones() {
    let mut rig = Rig::new();
    let mut queue = Vec::new();
    for _ in 0..10 {
        rig.wait(SECOND / 1000);
        queue.push(rig.submit(deposit(5)));
    }
    let overtaken = queue.remove(8);
    for call in &queue {
        rig.wait(SECOND / 4);
        rig.reply(0, call, Reply::Overloaded);
        assert_eq!(rig.outcome(), Err(Error::Overloaded));
    }
    assert!(rig.sent().is_empty());
    rig.wait(SECOND / 2);
    assert_eq!(rig.resent(&overtaken), [link(0)]);
}

#[test]
fn a_send_is_committed_only_by_its_receivers_proven_receipt() {
    let receipt = |from, position| {
        let mut committed = Positions::default();
        committed.insert(position);
        Receipt { stream: StreamId { from, to: SHARD, epoch: Epoch(5) }, taken: 9, committed }
    };
    let give = |rig: &mut Rig, call: &Call, receipt: Proven<Receipt>| rig.reply(2, call, receipt);
    let mut rig = Rig::new();
    let call = rig.submit(deposit(5));
    rig.reply(0, &call, concluded(Sends::Pending));
    for no_proof in [
        prove(receipt(SHARD, 2)),
        prove(receipt(ShardId(9), 1)),
        prove_at(SHARD, [1, 1], receipt(SHARD, 1)),
        prove_at(ShardId(9), [0, 1], receipt(SHARD, 1)),
    ] {
        give(&mut rig, &call, no_proof);
        assert!(rig.result().is_none());
    }
    give(&mut rig, &call, prove(receipt(SHARD, 1)));
    assert_eq!(rig.outcome().unwrap().sends, Sends::Committed);

    // A receipt may overtake the commit, and proves nothing without it.
    let call = rig.submit(deposit(5));
    give(&mut rig, &call, prove(receipt(SHARD, 1)));
    assert!(rig.result().is_none());
    rig.reply(0, &call, concluded(Sends::Pending));
    assert_eq!(rig.outcome().unwrap().sends, Sends::Committed);
}

#[test]
fn a_commit_with_a_pending_send_is_kept_until_the_deadline() {
    let mut rig = Rig::new();
    let call = rig.submit(deposit(5));
    rig.reply(0, &call, concluded(Sends::Pending));
    rig.reply(0, &call, Reply::Overloaded);
    rig.wait(9 * SECOND);
    assert!(rig.result().is_none());
    rig.wait(SECOND);
    assert_eq!(rig.outcome().unwrap().sends, Sends::Pending);

    let call = rig.submit(deposit(5));
    rig.reply(0, &call, concluded(Sends::Pending));
    rig.reply(0, &call, concluded(Sends::Bounced(Vec::new())));
    assert_eq!(rig.outcome().unwrap().sends, Sends::Bounced(Vec::new()));
}

#[test]
fn a_repeat_says_pending_only_of_a_send_that_was_seen_unfinished_during_it() {
    use Reply::{Repeated, SendQueued};
    let outcome = None;
    for (replies, is_pending) in [
        (vec![Some(Repeated), outcome.clone()], false),
        (vec![Some(Repeated), outcome.clone(), Some(SendQueued)], true),
        // The call made the commit itself, and was then sent again.
        (vec![outcome.clone(), Some(Repeated), outcome.clone()], true),
    ] {
        let mut rig = Rig::new();
        let call = rig.submit(deposit(5));
        for reply in replies {
            match reply {
                Some(reply) => rig.reply(0, &call, reply),
                None => rig.reply(0, &call, concluded(Sends::Pending)),
            }
        }
        rig.wait(10 * SECOND);
        match rig.outcome() {
            Ok(outcome) => assert!(is_pending && outcome.sends == Sends::Pending),
            Err(error) => assert!(!is_pending && matches!(error, Error::Unavailable(_))),
        }
    }
}

#[test]
fn try_again_later_is_followed_only_by_a_call_that_insists() {
    let later = || Reply::Unavailable { message: "risk is down".into() };
    let mut rig = Rig::new();
    rig.calls.submit(rig.now, deposit(5).into(), Patience::yielding(SECOND), ());
    let (_, call) = rig.sent().remove(0);
    rig.reply(0, &call, later());
    assert_eq!(rig.outcome(), Err(Error::Unavailable("risk is down".into())));

    let call = rig.submit(deposit(5));
    rig.reply(0, &call, later());
    rig.wait(SECOND / 10);
    assert_eq!(rig.resent(&call), [link(0)]);
    rig.wait(10 * SECOND);
    assert!(rig.outcome().unwrap_err().to_string().ends_with("risk is down"));
}

#[test]
fn a_call_waits_for_a_keeper_that_has_heard_no_worker_and_then_names_that_cause() {
    let mut rig = Rig::new();
    rig.calls.submit(rig.now, deposit(5).into(), Patience::yielding(SECOND), ());
    let (_, call) = rig.sent().remove(0);
    rig.reply(0, &call, Reply::AwaitsWorker);
    rig.wait(SECOND / 10);
    assert_eq!(rig.resent(&call), [link(0)]);
    rig.wait(10 * SECOND);
    assert!(rig.outcome().unwrap_err().to_string().contains("start a worker"));
}

#[test]
fn a_fault_is_never_injected_twice() {
    let mut rig = Rig::new();
    let inject = AdminAsk::Node(link(0), NodeAsk::Inject(Fault::always(FaultKind::Cut)));
    let call = rig.submit(Question::Admin(Destination::Keeper(link(0)), inject.into()));
    rig.calls.handle_link_lost(rig.now, link(0));
    rig.calls.handle_link_up(rig.now, link(0));
    rig.wait(9 * SECOND);
    assert_eq!(rig.resent(&call), []);
}

#[test]
fn a_question_for_a_dead_keeper_fails_at_once_unless_it_insists() {
    let mut rig = Rig::new();
    rig.calls.handle_link_lost(rig.now, link(1));
    let status =
        Question::Admin(Destination::Keeper(link(1)), AdminAsk::Lane(LaneAsk::Status).into());
    rig.calls.submit(rig.now, status.clone(), Patience::yielding(SECOND), ());
    assert_eq!(rig.outcome(), Err(Error::Unavailable("keeper-1 is unreachable".into())));
    rig.calls.submit(rig.now, status, Patience::insisting(SECOND), ());
    rig.calls.handle_link_up(rig.now, link(1));
    assert!(rig.sent().iter().any(|(_, call)| matches!(call.ask, Ask::Admin(..))));
}

#[test]
fn open_calls_are_bounded() {
    let mut rig = Rig::new();
    for _ in 0..=OPEN_CALLS {
        rig.calls.submit(rig.now, Question::Read(alice()), Patience::default(), ());
    }
    assert_eq!(rig.outcome(), Err(Error::Overloaded));
    assert_eq!(rig.calls.open_calls(), OPEN_CALLS);
}

#[test]
fn large_requests_are_bounded_by_their_bytes_and_leave_room_for_small_ones() {
    const BYTES: usize = 256 << 10;
    let mut rig = Rig::new();
    let large = Invocation::new(alice(), "note", "key", &"x".repeat(BYTES - 2)).unwrap();
    let calls: Vec<_> = (0..OPEN_BYTES / BYTES).map(|_| rig.submit(large.clone())).collect();
    rig.calls.submit(rig.now, large.clone().into(), Patience::default(), ());
    assert_eq!(rig.outcome(), Err(Error::Overloaded));
    rig.submit(deposit(5));
    rig.reply(0, &calls[0], Reply::Overloaded);
    rig.submit(large);
}

#[test]
fn a_question_that_is_damaged_after_its_topic_was_taken_is_not_sent() {
    let cancel = |entity: &str, key: &str| Question::Cancel {
        entity: entity.parse().unwrap(),
        key: key.into(),
        reach: None,
    };
    let recall = Question::Recall { entity: alice(), key: "k".into(), reach: None };
    for (meant, asked, is_sent) in [
        (cancel("account/alice", "k "), cancel("account/alice", "k"), true),
        (cancel("account/alice", "k"), cancel("account/alice", "j"), false),
        (cancel("account/alice", "k"), cancel("account/alicd", "k"), false),
        (recall, cancel("account/alice", "k"), false),
        (Question::Read(alice()), Question::Read("account/alicd".parse().unwrap()), false),
    ] {
        let mut rig = Rig::new();
        rig.calls.submit_on(rig.now, asked, Some(Topic::of(&meant)), Patience::default(), ());
        assert_eq!(rig.sent().len(), usize::from(is_sent), "{meant:?}");
        assert_eq!(rig.calls.poll_finished().is_none(), is_sent);
    }
}

#[test]
fn a_call_that_reaches_none_of_its_keepers_asks_another_where_they_are() {
    let mut rig = Rig::new();
    let mut view = View::clone(rig.calls.view());
    view.version += 1;
    view.nodes.insert(link(3), Node::named("keeper-3", Role::Keeper));
    let (seal, subscription) = (view.seal(), Call { number: 0, ask: Ask::Subscribe });
    rig.reply(0, &subscription, Reply::View(view.into(), seal));
    rig.calls.handle_link_up(rig.now, link(3));
    (0..3).for_each(|keeper| rig.calls.handle_link_lost(rig.now, link(keeper)));
    rig.calls.submit(rig.now, deposit(5).into(), Patience::default(), ());
    rig.sent();
    // The first answers may be older than the new addresses.
    for _ in 0..3 {
        rig.wait(SECOND);
        let is_it =
            |(to, call): &(NodeId, Call)| *to == link(3) && matches!(call.ask, Ask::Subscribe);
        assert!(rig.sent().iter().any(is_it));
    }
}
