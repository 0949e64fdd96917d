//! A send from one entity to another of the same shard, which plays both sides.

use twinrun_proto::admin::{AdminAnswer, Intervention, Mark, SendAction};
use twinrun_proto::client::Sends;
use twinrun_proto::commits::Cause;
use twinrun_proto::dated::KeyId;
use twinrun_proto::effect::{ClaimReport, EffectKey, Fate, Token};
use twinrun_proto::fault::Faults;
use twinrun_proto::outcome::{Commit, Ending, Outgoing, dated_input_seal, input_seal};
use twinrun_proto::proof::{Place, Proof, Proven, Statement};
use twinrun_proto::request::{Request, Subject};
use twinrun_proto::slots::SlotMap;
use twinrun_proto::stream::{Batch, Content, Epoch, Predecessor, SendId, StreamId};
use twinrun_proto::tape::Tape;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::version::Version;
use twinrun_proto::{Incarnation, NodeId, Seal, codec};

use crate::entry::{EffectStep, Item};
use crate::rig::{Rig, SHAPE, SHARD, account, attestors, commit, payout, request, turn};
use crate::rows::{BatchKey, InLineKey, LossesKey, OutstandingKey, QueuedKey, Side};
use crate::sends::{Receiving, Sending, recall_bytes};
use crate::{Answer, AnyStatement, Applied, ShardState};

pub(super) fn prove<S: Statement>(statement: S) -> Proven<S> {
    let place = Place { shard: SHARD, term: 1, index: 1 };
    Proven { proof: Proof::of(place, [1, 2].map(NodeId), statement.seal()), statement }
}

/// Ann pays Bob. Gives the batch, and the credit as Bob's shard will run it.
fn pay(rig: &mut Rig, key: &str) -> (Batch, Subject) {
    pay_with_bounce(rig, key, "refund")
}

fn pay_with_bounce(rig: &mut Rig, key: &str, bounce: &str) -> (Batch, Subject) {
    let (handler, body, bounce) = ("credit".into(), "5".into(), Some(bounce.into()));
    let sends = vec![Outgoing { to: account("bob"), handler, body, delay: None, bounce }];
    let commit = Ending::Commit(Commit { sends, ..rig.commit(&account("ann")) });
    let turn = rig.turn(&request(&account("ann"), key).subject, commit);
    let batch = batch_in(rig.apply(vec![turn]).statements);
    let (id, send) = batch.sends().next().unwrap().unwrap();
    (batch, send.into_request(id).subject)
}

pub(super) fn batch_in(statements: Vec<AnyStatement>) -> Batch {
    statements
        .into_iter()
        .find_map(|it| if let AnyStatement::Batch(batch) = it { Some(batch) } else { None })
        .unwrap()
}

pub(super) fn accept(batch: Proven<Batch>) -> Item {
    Item::Receiving(Receiving::Accept(batch))
}

pub(super) fn order(id: SendId, action: SendAction, note: &str) -> Item {
    let order = Intervention { id, action, by: "ops".into(), note: note.into() };
    Item::Intervene(Box::new(twinrun_proto::Sealed::new(order)))
}

pub(super) fn credit(rig: &mut Rig, subject: &Subject) -> Item {
    let commit = Ending::Commit(rig.commit(&subject.entity));
    rig.turn(subject, commit)
}

#[test]
fn batches_are_taken_in_order_and_each_send_runs_once() {
    let mut rig = Rig::new();
    let [(first, subject), (second, _)] = ["one", "two"].map(|key| pay(&mut rig, key));
    let forged = Proven { statement: first.clone(), proof: prove(second.clone()).proof };
    type Step<'a> = &'a dyn Fn(&mut Rig) -> Item;
    let steps: [(&str, Step, u64); 7] = [
        ("a send that is not taken", &|it| credit(it, &subject), 1),
        ("a batch out of turn", &|_| accept(prove(second.clone())), 1),
        ("another batch's proof", &|_| accept(forged.clone()), 1),
        ("the next batch", &|_| accept(prove(first.clone())), 0),
        ("that batch again", &|_| accept(prove(first.clone())), 1),
        ("its send", &|it| credit(it, &subject), 0),
        ("that send again", &|it| credit(it, &subject), 1),
    ];
    for (what, item, voided) in steps {
        let item = item(&mut rig);
        assert_eq!(rig.apply(vec![item]).voided, voided, "{what}");
    }
    assert_eq!(rig.record(&account("bob")).unwrap().version, 1);
}

#[test]
fn replicas_void_a_send_that_passes_an_earlier_one_between_the_same_entities() {
    // A letter takes a send, its capital runs it, `p` parks the first and `q` the second, `x`
    // discards the second and `y` the third, `!` runs the second on a wrong state, and `|` ends
    // an entry.
    let of_every_version = [
        ("abB", 1),
        ("a|bB", 1),
        ("ab|B", 1),
        ("a|b|c|AC", 1),
        ("a|bc|A|C", 1),
        ("abcABC", 0),
        ("a|b|A|cBC", 0),
        ("ab|A|B|c|C", 0),
        ("abpBA", 0),
        ("ab|p|B|A", 0),
        ("ab|p|AB", 0),
    ];
    let of_broken_lines = [
        ("abcqC", 1),
        ("abc|qC", 1),
        ("abc|q|C", 1),
        ("ab|x|cC", 1),
        ("ab|xc|C", 1),
        ("abcd|y|x|D", 1),
        ("abcd|xy|D", 1),
        ("abcd|q|x|y|D", 1),
        ("abc|A!C", 2),
        ("abcqACB", 0),
        ("abc|q|A|C|B", 0),
        ("abc|q|B|AC", 0),
        ("ab|x|A", 0),
        ("abcd|y|x|AD", 0),
        ("abc|x|y|A", 0),
    ];
    let released = of_every_version.map(|case| (Version::RELEASE_0_4, case));
    let cases = of_every_version.into_iter().chain(of_broken_lines);
    for (written_by, (script, voided)) in
        cases.map(|case| (Version::UNBROKEN_SEND_ORDER, case)).chain(released)
    {
        let mut rig = Rig::new();
        rig.version = written_by;
        rig.apply(vec![Item::Sending(Sending::Epoch(Epoch(1)))]);
        let paid = ["a", "b", "c", "d"].map(|key| pay(&mut rig, key));
        let of = |step: char| &paid[step.to_ascii_lowercase() as usize - 'a' as usize];
        let (mut version, mut input, mut found) = (0, Seal::default(), 0);
        for entry in script.split('|') {
            let items = entry.chars().map(|step| match step {
                'p' | 'q' => {
                    let (send, reason) = (
                        of(if step == 'p' { 'a' } else { 'b' }).1.send_id().unwrap(),
                        String::new(),
                    );
                    Item::Receiving(Receiving::Park { send, reason })
                }
                'x' | 'y' => {
                    let id = of(if step == 'x' { 'b' } else { 'c' }).1.send_id().unwrap();
                    order(id, SendAction::Discard, "")
                }
                '!' => {
                    let commit = Ending::Commit(commit(&account("bob"), version + 1, rig.now));
                    let turns = vec![turn(&of('b').1, Seal(1), commit)];
                    Item::Turns { attestors: attestors(), turns }
                }
                'a'..='d' => accept(prove(of(step).0.clone())),
                _ => {
                    version += 1;
                    let commit = commit(&account("bob"), version, rig.now);
                    let input = std::mem::replace(&mut input, commit.record.seal);
                    let turns = vec![turn(&of(step).1, input, Ending::Commit(commit))];
                    Item::Turns { attestors: attestors(), turns }
                }
            });
            let items = items.collect();
            found += rig.apply(items).voided;
        }
        assert_eq!(found, voided, "{script}");
        let links = rig.state.tables.all::<InLineKey>().unwrap().count();
        assert_eq!(links > 0, voided > 0, "{script}: a line ends with its last send");
    }
}

#[test]
fn replicas_check_the_order_of_the_sends_that_a_new_shard_took_before_its_handover() {
    /// The stored number of the message that hands the slots over.
    const ADOPT: u8 = 3;
    let mut routes = SlotMap::unsplit(SHAPE.shards);
    let stream = StreamId { from: SHARD, to: routes.next_shard(), epoch: Epoch(1) };
    routes.split(SHARD, 1);
    let (mut parent, mut child) = (Rig::new(), Rig::of(stream.to, SHAPE));
    child.version = Version::UNBROKEN_SEND_ORDER;
    let [a, b, c] = ["a", "b", "c"].map(|key| pay(&mut parent, key).0.content);
    let handover = Content::Control(codec::encode(&(ADOPT, routes)));
    let mut credits = Vec::new();
    for (first, content) in (0..).zip([a, b, handover, c]) {
        let predecessor = if first == 0 { Predecessor::None } else { Predecessor::SameEpoch };
        let batch = Batch { stream, predecessor, first, length: 1, floor: 0, content };
        credits.extend(batch.sends().flatten().map(|(id, send)| send.into_request(id).subject));
        assert_eq!(child.apply(vec![accept(prove(batch))]).voided, 0);
    }
    for (nth, voided) in [(1, 1), (0, 0), (2, 1), (1, 0), (2, 0)] {
        let turn = credit(&mut child, &credits[nth]);
        assert_eq!(child.apply(vec![turn]).voided, voided, "send {nth}");
    }
    assert_eq!(child.state.tables.all::<InLineKey>().unwrap().count(), 0);
}

#[test]
fn what_a_replica_keeps_between_entries_changes_no_verdict() {
    type Detour = fn(&mut Rig, &Batch);
    let detours: [(&str, Detour); 3] = [
        ("nothing", |_, _| {}),
        ("a restart", |rig, _| {
            let (store, head) = (Box::new(rig.store.clone()), *rig.state.head());
            rig.state = ShardState::new(SHARD, SHAPE, store, head, Faults::new(0));
        }),
        ("an entry that is replaced", |rig, batch| {
            let deposit = credit(rig, &request(&account("cy"), "lost").subject);
            let probe = Item::Sending(Sending::Probe(SHARD));
            assert_eq!(rig.propose(vec![accept(prove(batch.clone())), deposit, probe]).voided, 0);
            rig.state.roll_back(rig.state.head().index());
        }),
    ];
    let ends = detours.map(|(what, detour)| {
        let mut rig = Rig::new();
        for key in ["one", "two", "three"] {
            let (batch, subject) = pay(&mut rig, key);
            detour(&mut rig, &batch);
            let items = vec![accept(prove(batch)), credit(&mut rig, &subject)];
            assert_eq!(rig.apply(items).voided, 0, "after {what}");
        }
        (*rig.state.head(), rig.store.rows())
    });
    assert!(ends.iter().all(|end| *end == ends[0]));
}

#[test]
fn a_batch_is_forgotten_only_on_a_proven_receipt() {
    let mut rig = Rig::new();
    let (batch, subject) = pay(&mut rig, "one");
    let items = vec![accept(prove(batch)), credit(&mut rig, &subject)];
    let [AnyStatement::Receipt(receipt)] = &rig.apply(items).statements[..] else {
        panic!("no receipt")
    };
    assert!(receipt.committed.contains(0));
    let mut forged = prove(receipt.clone());
    forged.statement.taken += 1;
    for (receipt, kept) in [(forged, 1), (prove(receipt.clone()), 0)] {
        rig.apply(vec![Item::Sending(Sending::Acknowledge { receipt, through: 1 })]);
        assert_eq!(rig.state.tables.all::<BatchKey>().unwrap().count(), kept);
    }
}

#[test]
fn a_declined_send_bounces_with_the_key_that_led_to_it() {
    let mut rig = Rig::new();
    let (batch, subject) = pay(&mut rig, "one");
    let decline = rig.turn(&subject, Ending::Decline { reason: "closed".into() });
    let back = batch_in(rig.apply(vec![accept(prove(batch)), decline]).statements);
    let (_, bounce) = back.sends().next().unwrap().unwrap();
    assert_eq!((bounce.to, &*bounce.handler), (account("ann"), "refund"));
    assert_eq!((bounce.cause.as_deref(), rig.record(&account("bob"))), (Some("one"), None));
}

/// Suspends a request on an inline effect, which the bank answers. Gives the input that it resumes on.
pub(super) fn pay_inline(rig: &mut Rig, request: Request) -> Seal {
    let entity = request.subject.entity.clone();
    suspend_on_payout(rig, request);
    send_inline_payout(rig, &entity)
}

pub(super) fn suspend_on_payout(rig: &mut Rig, request: Request) {
    let (now, entity) = (rig.now, request.subject.entity.clone());
    let tape = Tape { began: now, turn: now, seed: [0; 16], prelude: None, events: Vec::new() };
    let (effect, tape) = (Box::new(payout()), Box::new(tape));
    let suspend = Ending::Suspend { effect, call: 0, asked: Seal(0), tape, ruling: None };
    let state = twinrun_proto::request::Record::seal_of(rig.record(&entity).as_ref());
    let mut turn = turn(&request.subject, state, suspend);
    turn.request = Some(Box::new(request));
    rig.apply(vec![Item::Turns { attestors: attestors(), turns: vec![turn] }]);
}

/// Returns the input seal with which its invocation resumes.
pub(super) fn send_inline_payout(rig: &mut Rig, entity: &twinrun_proto::Entity) -> Seal {
    let now = rig.now;
    let state = twinrun_proto::request::Record::seal_of(rig.record(entity).as_ref());
    let suspended = |rig: &mut Rig| rig.state.tables.hold(entity).unwrap()?.suspended;
    let (_, key) = suspended(rig).unwrap().effects[0];
    let (worker, incarnation) = (NodeId(9), Incarnation(1));
    let token = Token { worker, incarnation, shard: SHARD, term: 1, number: 0 };
    let steps = vec![
        EffectStep::Claim { key, token, deduplication: None },
        EffectStep::Report(ClaimReport::new(token, key, Fate::Answered("paid".into()))),
    ];
    rig.apply(vec![Item::Effects { time: WitnessedTime::agreed(now), steps }]);
    let seal =
        if rig.version >= Version::UNDATED_INPUT_SEALS { input_seal } else { dated_input_seal };
    seal(state, Some(&suspended(rig).unwrap().tape))
}

#[test]
fn a_send_that_may_have_paid_bounces_only_if_its_handler_or_an_operator_says_so() {
    let bounces = |applied: Applied| {
        assert_eq!(applied.voided, 0);
        applied.statements.iter().any(|it| {
            matches!(it, AnyStatement::Batch(batch)
                if batch.sends().any(|send| send.unwrap().1.handler == "refund"))
        })
    };
    let fail = Ending::Fail { message: "a panic".into() };
    for (ending, version, is_bounced) in [
        (Ending::Decline { reason: "the bank refused".into() }, Version::RELEASE_0_4, true),
        (fail.clone(), Version::RELEASE_0_4, false),
        (Ending::Fail { message: "a panic; mark m0".into() }, Version::MARK_FIELDS, false),
        // Its log replays as that release applied it.
        (fail, Version::RELEASE_0_3, true),
    ] {
        let mut rig = Rig::new();
        rig.version = version;
        rig.apply(vec![Item::Sending(Sending::Epoch(Epoch(1)))]);
        let (batch, subject) = pay(&mut rig, "one");
        let (id, send) = batch.sends().next().unwrap().unwrap();
        assert!(!bounces(rig.apply(vec![accept(prove(batch))])));
        let resumed = pay_inline(&mut rig, send.into_request(id));
        let turns = vec![turn(&subject, resumed, ending)];
        let ended = rig.apply(vec![Item::Turns { attestors: attestors(), turns }]);
        assert_eq!(bounces(ended), is_bounced, "{version}");
        assert_eq!(rig.state.tables.size_of(&QueuedKey(id)).unwrap() == 0, is_bounced);
        // An order without the mark may have been given before the send paid, even if it has the key.
        let stale = format!("the bank has no {}", EffectKey::new(SHARD, id.invocation(), 0));
        let checked = format!("{stale}, m{}", rig.state.applied());
        if version >= Version::MARK_FIELDS {
            let mut parked = rig.state.tables.get(&QueuedKey(id)).unwrap().unwrap().parked.unwrap();
            parked.reason.clear();
            assert_eq!(parked.mark(), Some(Mark(rig.state.applied())));
            for note in [&format!("{checked}0"), &format!("item{}", rig.state.applied()), "m0"] {
                assert!(!bounces(rig.apply(vec![order(id, SendAction::Bounce, note)])), "{note}");
            }
        }
        for (action, note, is_bounced) in [
            (SendAction::Retry, &*checked, false),
            (SendAction::Bounce, &stale, false),
            (SendAction::Bounce, &checked, !is_bounced),
        ] {
            assert_eq!(bounces(rig.apply(vec![order(id, action, note)])), is_bounced, "{action:?}");
        }
    }
}

#[test]
fn a_posting_can_be_discarded_only_once_it_can_never_run_again() {
    for has_paid in [false, true] {
        let mut rig = Rig::new();
        rig.version = Version::RELEASE_0_6;
        rig.apply(vec![Item::Sending(Sending::Epoch(Epoch(1)))]);
        let (batch, subject) = pay_with_bounce(&mut rig, "one", Outgoing::POSTING);
        let (id, send) = batch.sends().next().unwrap().unwrap();
        rig.apply(vec![accept(prove(batch))]);
        let input = match has_paid {
            true => pay_inline(&mut rig, send.into_request(id)),
            false => twinrun_proto::request::Record::seal_of(None),
        };
        let turns = vec![turn(&subject, input, Ending::Fail { message: "a panic".into() })];
        assert_eq!(rig.apply(vec![Item::Turns { attestors: attestors(), turns }]).voided, 0);
        for (action, ends) in [(SendAction::Bounce, false), (SendAction::Discard, has_paid)] {
            rig.apply(vec![order(id, action, "")]);
            assert_eq!(rig.state.tables.size_of(&QueuedKey(id)).unwrap() == 0, ends, "{action:?}");
        }
    }
}

#[test]
fn a_bounce_names_the_entity_on_which_its_invocation_began() {
    let mut rig = Rig::new();
    rig.version = Version::RELEASE_0_3;
    let (batch, subject) = pay(&mut rig, "one");
    let decline = rig.turn(&subject, Ending::Decline { reason: "closed".into() });
    let back = batch_in(rig.apply(vec![accept(prove(batch)), decline]).statements);
    let (_, bounce) = back.sends().next().unwrap().unwrap();
    let expected =
        Cause { idempotency_key: "one", origin: Some("account/ann"), token: None, rerun: None };
    assert_eq!(Cause::of_send(&bounce, rig.version), Some(expected));
}

/// A batch of one probe. `after` is the epoch of the position before it.
fn probe(epoch: u64, after: Option<u64>, first: u64, floor: u64) -> Item {
    let stream = StreamId { from: SHARD, to: SHARD, epoch: Epoch(epoch) };
    let predecessor = match after {
        None => Predecessor::None,
        Some(after) if after == epoch => Predecessor::SameEpoch,
        Some(after) => Predecessor::Epoch(Epoch(after)),
    };
    accept(prove(Batch { stream, predecessor, first, length: 1, floor, content: Content::Probe }))
}

#[test]
fn a_shard_that_has_lost_commits_neither_reuses_nor_skips_a_position_unlisted() {
    use Side::{Receiver, Sender};

    // The receiver has taken positions 0 to 2 of epoch 1.
    for (what, batch, is_taken, loss) in [
        ("the next batch", probe(1, Some(1), 3, 0), true, None),
        ("a new leader's first", probe(2, Some(1), 3, 0), true, None),
        ("a duplicate", probe(1, Some(1), 2, 0), false, None),
        ("one that overtook another", probe(1, Some(1), 5, 3), false, None),
        ("a new leader's, before the last one's are in", probe(2, Some(1), 5, 3), false, None),
        ("the receiver has lost two", probe(1, Some(1), 5, 5), true, Some((Receiver, 3..5))),
        ("it has lost a whole epoch", probe(3, Some(2), 9, 9), true, Some((Receiver, 3..9))),
        ("the sender has lost two", probe(2, Some(1), 1, 0), true, Some((Sender, 1..3))),
        ("it has lost them all", probe(2, None, 0, 0), true, Some((Sender, 0..3))),
    ] {
        let mut rig = Rig::new();
        rig.apply(vec![probe(1, None, 0, 0), probe(1, Some(1), 1, 0), probe(1, Some(1), 2, 0)]);
        assert_eq!(rig.apply(vec![batch]).voided == 0, is_taken, "{what}");
        let losses = rig.state.tables.all::<LossesKey>().unwrap().flat_map(|losses| losses.0);
        assert_eq!(losses.map(|it| (it.side, it.positions)).next(), loss, "{what}");
    }
}

#[test]
fn a_repeat_calls_a_send_committed_only_once_the_log_has_proof_of_that() {
    let mut rig = Rig::new();
    let recall = |rig: &mut Rig| {
        let (entity, nonce) = (account("ann"), Default::default());
        let id = request(&entity, "one").subject.id();
        match rig.apply(vec![Item::Recall { entity, id, nonce }]).statements.pop() {
            Some(AnyStatement::Answer(Answer::Concluded(.., concluded))) => concluded.sends,
            other => panic!("{other:?}"),
        }
    };
    let (batch, subject) = pay(&mut rig, "one");
    assert_eq!(recall(&mut rig), Sends::Pending);

    let Some(AnyStatement::Receipt(taken)) = rig.apply(vec![accept(prove(batch))]).statements.pop()
    else {
        panic!()
    };
    rig.apply(vec![Item::Sending(Sending::Acknowledge { receipt: prove(taken), through: 1 })]);
    let send = rig.state.tables.all::<OutstandingKey>().unwrap().next().unwrap().send;
    let inquire = || vec![Item::Receiving(Receiving::Report(Box::new(send.clone())))];
    assert!(rig.apply(inquire()).statements.is_empty(), "it is only queued");
    assert_eq!(recall(&mut rig), Sends::Pending);

    let turn = credit(&mut rig, &subject);
    rig.apply(vec![turn]);
    let Some(AnyStatement::Report(report)) = rig.apply(inquire()).statements.pop() else {
        panic!()
    };
    rig.apply(vec![Item::Sending(Sending::Settle(Box::new(prove(*report))))]);
    assert_eq!(recall(&mut rig), Sends::Committed);
}

#[test]
fn a_recall_is_charged_for_a_bounce_of_each_send_before_any_has_bounced() {
    let mut rig = Rig::new();
    let (batch, subject) = pay(&mut rig, "one");
    let id = request(&account("ann"), "one").subject.id();
    let charge = recall_bytes(&mut rig.state.tables, KeyId { id, date: None }).unwrap().all;
    assert!(charge > twinrun_proto::limits::MESSAGE_BYTES);
    let decline = rig.turn(&subject, Ending::Decline { reason: "x".repeat(1000) });
    for statement in rig.apply(vec![accept(prove(batch)), decline]).statements {
        match statement {
            AnyStatement::Receipt(receipt) => {
                let receipt = prove(receipt);
                rig.apply(vec![Item::Sending(Sending::Acknowledge { receipt, through: 1 })]);
            }
            AnyStatement::Report(report) => {
                rig.apply(vec![Item::Sending(Sending::Settle(Box::new(prove(*report))))]);
            }
            _ => {}
        }
    }
    assert_eq!(recall_bytes(&mut rig.state.tables, KeyId { id, date: None }).unwrap().all, charge);
}

#[test]
fn the_record_of_a_retry_does_not_answer_for_a_send_that_has_left() {
    let mut rig = Rig::new();
    rig.version = Version::RELEASE_0_4;
    let (batch, subject) = pay(&mut rig, "one");
    rig.apply(vec![accept(prove(batch))]);
    let is_done = |rig: &mut Rig| {
        let (id, (by, note)) = (subject.send_id().unwrap(), Default::default());
        let order = Intervention { id, action: SendAction::Retry, by, note };
        let stated = rig.apply(vec![Item::Intervene(Box::new(twinrun_proto::Sealed::new(order)))]);
        matches!(&stated.statements[..], [AnyStatement::Answer(Answer::Admin(it))] if matches!(**it, AdminAnswer::Done))
    };
    assert!(is_done(&mut rig));
    let turn = credit(&mut rig, &subject);
    rig.apply(vec![turn]);
    assert!(!is_done(&mut rig));
}

#[test]
fn a_restore_reopens_a_send_only_for_the_invocation_that_made_it() {
    use twinrun_proto::stream::{Receipt, TrackedSend};

    use crate::rows::{AfterCut, UnendedSend};

    let mut rig = Rig::new();
    let (batch, _) = pay(&mut rig, "paid");
    let mut receipt = Receipt { stream: batch.stream, taken: 1, committed: Default::default() };
    receipt.committed.insert(0);
    rig.apply(vec![Item::Sending(Sending::Acknowledge { receipt: prove(receipt), through: 1 })]);
    let send = TrackedSend { id: batch.stream.at(0), from: account("ann"), to: account("bob") };
    for (key, is_pending) in [("lost in a recovery", false), ("paid", true), ("paid", true)] {
        let (handler, idempotency_key) = ("credit".into(), key.into());
        let unended = Box::new(UnendedSend { send: send.clone(), handler, idempotency_key });
        rig.apply(vec![Item::RestoredLater(Box::new(AfterCut::UnendedSend(unended)))]);
        let found = crate::sends::is_pending(&mut rig.state.tables, send.id.into());
        assert_eq!(found.unwrap(), is_pending, "{key}");
    }
}

#[test]
fn a_hold_keeps_the_time_that_its_invocation_was_put_off() {
    let (mut rig, ann) = (Rig::new(), account("ann"));
    let put_off = crate::rows::PutOff { since: rig.now, time: std::time::Duration::from_secs(7) };
    let noted = |rig: &mut Rig| {
        rig.apply(vec![Item::PutOff(ann.clone(), put_off)]);
        rig.state.tables.hold(&ann).unwrap().map(|hold| hold.put_off())
    };
    assert_eq!(noted(&mut rig), None);
    suspend_on_payout(&mut rig, request(&ann, "one"));
    assert_eq!(noted(&mut rig), Some(Some(put_off)));
}
