//! One entity's queue and the endings of its runs, with a script in place of crews and other shards.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use twinrun_proto::client::ToClient;
use twinrun_proto::deployment::Fence;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::outcome::{AttemptId, Commit, Member, Outgoing, Refusal};
use twinrun_proto::request::{Origin, Purpose, Record, Request, Subject};
use twinrun_proto::stream::{Epoch, PendingSend, SendId, StreamId};
use twinrun_proto::tape::Tape;
use twinrun_proto::{
    BuildId, Entity, InvocationId, MachineId, Moment, NodeId, Seal, ShardId, Timestamp,
};
use twinrun_shard::ShardState;
use twinrun_shard::entry::Receiving;
use twinrun_shard::rows::{FencesKey, Hold, HoldExtra, HoldKey, Suspended};

use super::*;
use crate::asker::Asker;
use crate::leader::arriving::{ArrivingSend, Guesser};
use crate::leader::budget::Receiver;
use crate::leader::queues::Suspensions;
use crate::leader::rig::{Book, keeper_with};
use crate::leader::tests::scheduler_of;
use crate::{ClientId, Output};

const OFFICE: (ShardId, u64) = (ShardId(0), 1);
const STREAM: StreamId = StreamId { from: ShardId(1), to: OFFICE.0, epoch: Epoch(7) };
const FENCE_TIME: Duration = Duration::from_secs(30);
const PROOFS_DUE: Duration = Duration::from_millis(5);

/// A script's words are:
///
/// | Word | What happens |
/// | --- | --- |
/// | `call:1`, `send:1`, `guess:1` | Invocation 1 comes. All sends have one sender. |
/// | `go` | Runs start. They are named `a`, `b` and so on. |
/// | `a:cd` | Run `a` is back. Its steps **c**ommit, commit a **s**end, **d**ecline, ask for a **r**etry, find a **b**ad request or need a **p**relude. A final `!` is a divergence, and `?` a crew that was given up. |
/// | `prove:1`, `late` | A guess is proven, or the deadline of all guesses passes. |
/// | `prelude`, `cancel:1` | The first prelude is recorded, or a call is cancelled. |
/// | `pause:1`, `discard:1` | An operator pauses a send's handler, or ends the send. |
/// | `behind` | The receiver of those commits' sends is far behind. |
/// | `fence`, `tick`, `lapse` | The crews' build is fenced off, some of the fence's time passes, or all of it. |
#[test]
fn runs_are_logged_in_order_once_confirmed_and_void_steps_run_again() {
    for (script, story) in [
        ("call:1 call:2 go a:cd go", "a=1,2 log:1 log:2"),
        // Steps that were not tried keep their place.
        ("call:1 call:2 go call:3 a:c go", "a=1,2 log:1 b=2,3"),
        ("call:1 call:2 go a:? go", "a=1,2 b=1,2"),
        ("call:1 call:2 call:3 go a:c! go", "a=1,2,3 log:1 b=2,3"),
        // A call that ends with no outcome is closed, and a send is parked.
        ("call:1 call:2 go a:rc go", "a=1,2 log:2"),
        ("send:1 go a:r go", "a=1 park:1"),
        // A call is refused only through the log.
        ("call:1 call:2 go a:bc go", "a=1,2 log:1 log:2"),
        ("send:1 go a:b go", "a=1 park:1"),
        // A guess holds up the steps from itself on, and a step before it that is not a commit.
        ("guess:1 go prove:1 a:c", "a=1 log:1"),
        ("send:1 guess:2 send:3 go a:ccc", "a=1,2,3 log:1"),
        ("send:1 guess:2 go a:dc", "a=1,2"),
        ("guess:1 guess:2 go a:cc prove:1", "a=1,2 log:1"),
        ("send:1 guess:2 call:3 go a:ccc prove:2", "a=1,2,3 log:1 log:2 log:3"),
        // A guess that is withdrawn voids the steps after it.
        ("send:1 guess:2 call:3 go a:ccc late go", "a=1,2,3 log:1 b=3"),
        ("guess:1 call:2 go late a:cc go", "a=1,2 b=2"),
        // A later run starts from one that is held, and shares its fate.
        ("guess:1 go a:c call:2 go b:c", "a=1 b=2"),
        ("guess:1 go a:c call:2 go b:c prove:1", "a=1 b=2 log:1 log:2"),
        ("guess:1 go a:c call:2 go prove:1 b:c", "a=1 b=2 log:1 log:2"),
        ("guess:1 go a:c call:2 go b:c late go", "a=1 b=2 c=2"),
        ("guess:1 go a:c call:2 go late b:c go c:c", "a=1 b=2 c=2 log:2"),
        ("guess:1 guess:2 go a:c call:3 go", "a=1,2"),
        // A cancelled call is never logged, wherever it is.
        ("call:1 call:2 cancel:1 go", "a=2"),
        ("call:1 call:2 call:3 go cancel:2 a:ccc go", "a=1,2,3 log:1 b=3"),
        ("guess:1 go a:c call:2 call:3 go b:cc cancel:2 prove:1 go", "a=1 b=2,3 log:1 c=3"),
        ("call:1 go a:p cancel:1 prelude go", "a=1"),
        // Calls pass one that is in its prelude, and its sender's later sends do not.
        ("call:1 call:2 go a:pc go prelude go", "a=1,2 log:2 b=1"),
        ("send:1 send:2 go a:pc go prelude go", "a=1,2 b=1,2"),
        // Calls that send to a receiver which is far behind all go at once, and runs stay long.
        ("call:1 call:2 go a:sc go", "a=1,2 log:1 log:2"),
        ("behind call:1 call:2 call:3 call:4 call:5 go a:scscc go", "a=1,2,3,4,5 b=2,4,5"),
        // A send that an operator ends does not run, and holds up no other.
        ("send:1 send:2 go a:c discard:2 go", "a=1,2 log:1"),
        ("pause:1 send:1 send:2 go discard:1 go", "a=2"),
        ("send:1 send:2 send:3 go discard:2 a:ccc go", "a=1,2,3 log:1 b=3"),
        ("send:1 send:2 go a:pc go discard:1 go prelude go", "a=1,2 b=2"),
        // A fence stops the commits of runs that are already at their crews, and no decline.
        ("call:1 call:2 call:3 go fence a:dcc go", "a=1,2,3 log:1 b=3"),
        // A send that it stops keeps its place until it lapses, and calls pass it.
        ("send:1 send:2 go fence a:cc go tick go", "a=1,2"),
        ("send:1 send:2 go fence a:cc send:3 go lapse go b:c go", "a=1,2 b=1 log:1 c=2,3"),
        ("send:1 go fence a:c call:2 go b:d", "a=1 b=2 log:2"),
        ("send:1 send:2 go fence a:cc discard:1 lapse go", "a=1,2 b=2"),
        ("send:1 guess:2 go fence a:cc", "a=1,2"),
        ("send:1 guess:2 go a:cc fence prove:2 go lapse go", "a=1,2 log:1 b=2"),
    ] {
        let mut rig = Rig::new();
        script.split(' ').for_each(|word| rig.play(word));
        assert_eq!(rig.story.join(" "), story, "{script}");
    }
}

/// The next leader would count it again, if the entry were lost with this one.
#[test]
fn a_refusal_is_not_counted_before_its_proof() {
    let mut rig = Rig::new();
    "call:1 go a:b".split(' ').for_each(|word| rig.play(word));
    assert_eq!((rig.logged.len(), rig.out.counters.refused), (1, 0));
}

/// Its client may have sent it again by now, and would turn a plain `Overloaded` into a 503.
#[test]
fn a_call_that_is_refused_after_its_run_is_told_that_it_has_waited() {
    let mut rig = Rig::new();
    "behind call:1 go".split(' ').for_each(|word| rig.play(word));
    let slot = rig.queues.open.find(InvocationId::of(&entity(), "1")).unwrap();
    let call = &mut rig.queues.open[slot];
    call.askers.push((Asker::Client(ClientId(1), 0), call.request.seal()));
    rig.play("a:s");
    rig.proposal.note_proven(&mut rig.out);
    let mut outputs = Vec::new();
    rig.out.drain_into(&mut outputs);
    assert!(matches!(outputs[..], [Output::Client(_, ToClient::Reply { reply: Reply::Shed, .. })]));
}

/// A new leader of a shard in which call 1 can go on after an inline effect.
fn with_suspended_call(put_off: Option<PutOff>) -> Rig {
    let request =
        Request::new(entity(), Origin::Client { key: "1".into() }, "pay".into(), "".into());
    let (build, tape) = (BuildId(1), Tape::blank(Default::default(), [0; 16]));
    let (awaits, effects, next_ordinal) = Default::default();
    let suspended =
        Some(Box::new(Suspended { request, build, tape, awaits, effects, next_ordinal }));
    let mut hold =
        Hold { entity: entity(), suspended, orphans: Vec::new(), extras: Default::default() };
    put_off.into_iter().for_each(|it| hold.extras.set(HoldExtra::PutOff(it)));
    let mut book = Book::default();
    book.insert(&HoldKey(&hold.entity), &hold);
    Rig::on(book)
}

#[test]
fn the_time_that_an_invocation_is_put_off_adds_up_over_leaders_and_leaves_out_outages() {
    let story = |earlier: Option<(u64, u64)>| {
        let mut rig = with_suspended_call(earlier.map(|(since, seconds)| PutOff {
            since: Timestamp(since),
            time: Duration::from_secs(seconds),
        }));
        Arc::make_mut(&mut rig.env.view).protocol = Version::LOGGED_PUT_OFFS;
        rig.env.witnessed = Some(WitnessedTime::agreed(Timestamp(0) + 10 * limits::RESUME_TIME));
        "go a:r tick go b:r".split(' ').for_each(|word| rig.play(word));
        rig.story.join(" ")
    };
    assert_eq!(story(None), "a=1 b=1 put-off:15");
    assert_eq!(story(Some((0, 15))), "a=1 b=1 put-off:30");
    assert_eq!(story(Some((0, 290))), "a=1 b=1 expire");
    assert_eq!(story(Some((1, 290))), "a=1 b=1 put-off:15", "that was another tape");
}

/// Whether a suspended call is given up, if one of its tries fails after each of these pauses.
fn expires_after(pauses: &[u64]) -> bool {
    let mut rig = with_suspended_call(None);
    rig.env.witnessed = Some(WitnessedTime::agreed(Timestamp(0) + 10 * limits::RESUME_TIME));
    for (run, seconds) in ('a'..).zip(pauses) {
        rig.env.now.moment = rig.env.now.moment + Duration::from_secs(*seconds);
        rig.endings().poll().unwrap();
        ["go", &format!("{run}:r")].into_iter().for_each(|word| rig.play(word));
    }
    rig.story.iter().any(|it| it == "expire")
}

#[test]
fn an_outage_under_one_leader_counts_as_one_try_at_most() {
    assert!(!expires_after(&[1, 1000, 1, 1]));
    assert!(!expires_after(&[1000, 1]));
    assert!(!expires_after(&[1, 60, 60, 60, 60, 58]));
    assert!(expires_after(&[1, 60, 60, 60, 60, 60]), "slow tries count in full");
}

#[test]
#[should_panic(expected = "the outages fail the call")]
fn known_issue_five_outages_under_one_leader_do_not_use_up_the_time_to_resume() {
    assert!(!expires_after(&[1, 1000, 1000, 1000, 1000, 1000]), "the outages fail the call");
}

#[test]
fn an_invocation_that_is_put_off_waits_however_often_its_entity_is_woken() {
    let mut rig = with_suspended_call(None);
    "call:2 go a:r go call:3 go".split(' ').for_each(|word| rig.play(word));
    assert_eq!(rig.story, ["a=1"]);
    rig.env.now.moment = rig.env.now.moment + RESUME_AFTER;
    rig.endings().poll().unwrap();
    rig.play("go");
    assert_eq!(rig.story, ["a=1", "b=1"]);
    // It may have paid, so no fence stops it.
    "fence b:c".split(' ').for_each(|word| rig.play(word));
    assert_eq!(rig.story, ["a=1", "b=1", "log:1"]);
}

#[test]
fn a_leader_holds_nothing_once_every_invocation_is_closed() {
    for script in [
        "call:1 send:2 go a:cc",
        "guess:1 guess:2 go a:cc guess:3 call:4 late go b:c",
        "guess:1 go a:c guess:2 late",
        "call:1 go a:p cancel:1",
        "call:1 go cancel:1 a:c",
        "send:1 go discard:1 a:?",
    ] {
        let mut rig = Rig::new();
        script.split(' ').for_each(|word| rig.play(word));
        std::mem::take(&mut rig.logged).into_iter().for_each(|id| drop(rig.queues.close(id)));
        rig.play("go");
        assert!(rig.queues.is_vacant(), "{script}");
        assert_eq!(rig.budget.in_use(Class::DirectSend), Amount::NONE, "{script}");
    }
}

struct Rig {
    env: Env,
    state: ShardState,
    scheduler: Scheduler,
    queues: Queues,
    budget: Budget,
    guesses: Unproven,
    waits: Waits,
    fences: Fences,
    proposal: Proposal,
    out: Out,
    runs: Vec<RunId>,
    logged: Vec<InvocationId>,
    story: Vec<String>,
}

/// The deadline of each send that is still a guess.
#[derive(Default)]
struct Unproven(BTreeMap<SendId, Moment>);

impl Guessed for Unproven {
    fn deadline(&self, send: SendId) -> Option<Moment> {
        self.0.get(&send).copied()
    }

    fn withdraw(&mut self, _: Moment, _: ShardId, queues: &mut Queues) {
        std::mem::take(&mut self.0).into_keys().for_each(|it| queues.withdraw_guess(it, &entity()));
    }
}

fn entity() -> Entity {
    "account/ann".parse().unwrap()
}

fn number_of(Subject { origin, .. }: &Subject) -> String {
    match origin {
        Origin::Client { key } => key.to_string(),
        Origin::Send { position, .. } => position.to_string(),
        Origin::Query { nonce } => nonce.0.to_string(),
    }
}

impl Rig {
    fn new() -> Self {
        Self::on(Book::default())
    }

    fn on(book: Book) -> Self {
        let (env, mut state) = keeper_with(book);
        let (guesses, waits, runs, logged, story) = Default::default();
        let mut suspensions = Suspensions::new(&mut state.tables).unwrap();
        assert!(suspensions.read_portion(&env, &mut state.tables).unwrap());
        let mut budget = Budget::new(&env.config.tuning);
        Self {
            scheduler: scheduler_of(&env),
            queues: Queues::load(&env, &mut state.tables, OFFICE, &mut budget, suspensions)
                .unwrap(),
            budget,
            fences: Fences::default(),
            proposal: Proposal::new(OFFICE.0, OFFICE.1),
            out: Out::new(&env.config, env.view.clone()),
            env,
            state,
            guesses,
            waits,
            runs,
            logged,
            story,
        }
    }

    fn play(&mut self, word: &str) {
        let (verb, object) = word.split_once(':').unwrap_or((word, ""));
        let (now, send) = (self.env.now.moment, STREAM.at(object.parse().unwrap_or(0)));
        match verb {
            "call" => {
                let origin = Origin::Client { key: object.into() };
                let request =
                    EncodedRequest::new(&Request::new(entity(), origin, word.into(), "".into()));
                let call = self.queues.open_call(Invocation::new(request, None, now));
                self.queues.start_call(now, call);
            }
            "send" => {
                assert!(self.queues.add_fresh_send(now, ArrivingSend::new(send, &pending(word))))
            }
            "guess" => {
                self.guesses.0.insert(send, now + PROOFS_DUE);
                self.queues.add_guess(now, ArrivingSend::new(send, &pending(word)));
            }
            "prove" => drop(self.guesses.0.remove(&send)),
            "late" => self.env.now.moment = now + PROOFS_DUE,
            "cancel" => drop(self.queues.withdraw(InvocationId::of(&entity(), object))),
            "pause" => {
                let handler = format!("{}/send:{object}", entity().kind());
                Arc::make_mut(&mut self.queues.view).paused_handlers.insert(handler.into());
            }
            "discard" => {
                self.queues.read_from_row(send, &entity());
                self.queues.withdraw(send.invocation());
            }
            "fence" => {
                let (id, timeline, builds) = (Seal(0), self.env.view.history, [BuildId(1)].into());
                let (until, active) = (self.env.now.wall + FENCE_TIME, BuildId(2));
                let fences = vec![Fence { id, timeline, builds, issued_at: 0, until, active }];
                let mut book = Book::default();
                book.insert(&FencesKey, &fences);
                self.fences = Fences::load(&mut keeper_with(book).1.tables).unwrap();
            }
            "tick" | "lapse" => {
                let time = if verb == "tick" { FENCE_TIME / 2 } else { FENCE_TIME };
                (self.env.now.moment, self.env.now.wall) = (now + time, self.env.now.wall + time);
            }
            "behind" => self.budget.far_behind.note(now, [Receiver::Entity(entity())].into_iter()),
            "go" => self.start_runs(),
            "prelude" => {
                let by = Member { node: NodeId(2), machine: MachineId(2) };
                let tape = Tape::blank(self.env.now.wall, [0; 16]);
                let ticket = Ticket { shard: OFFICE.0, term: OFFICE.1, number: 1 };
                let recording =
                    twinrun_scheduler::Recording::Prelude { tape, by, build: BuildId(1) };
                let ended = Ended::Prelude(ticket, PreludeEnd::Recorded(recording.into()));
                self.endings().handle(ended).unwrap();
            }
            run => {
                let ticket = self.runs[usize::from(run.as_bytes()[0] - b'a')].ticket(OFFICE);
                self.endings().handle(Ended::Run(ended(ticket, object).into())).unwrap();
            }
        }
        self.endings().poll().unwrap();
        for item in self.proposal.take().into_iter().flat_map(|(entry, _)| entry.items()) {
            match item {
                Item::Turns { turns, .. } => {
                    for Turn { candidate, .. } in turns {
                        self.story.push(format!("log:{}", number_of(&candidate.subject)));
                        self.logged.push(candidate.subject.id());
                    }
                }
                Item::Receiving(Receiving::Park { send, .. }) => {
                    self.story.push(format!("park:{}", send.position));
                }
                Item::PutOff(_, it) => self.story.push(format!("put-off:{}", it.time.as_secs())),
                Item::Expired { .. } => self.story.push("expire".into()),
                Item::Keys(twinrun_shard::entry::KeyStep::Handler(_)) => continue,
                other => panic!("{other:?}"),
            }
        }
    }

    fn start_runs(&mut self) {
        self.queues
            .dispatch(&self.env, &mut self.budget, &mut self.scheduler, &mut self.state.tables)
            .unwrap();
        for (id, run) in self.queues.runs.keys().zip(self.queues.runs.values()) {
            if !self.runs.contains(&id) {
                let number =
                    |slot: &Slot| number_of(&self.queues.open[*slot].request.decode().subject);
                let steps: Vec<_> = run.steps.iter().map(number).collect();
                let name = char::from(b'a' + self.runs.len() as u8);
                self.story.push(format!("{name}={}", steps.join(",")));
                self.runs.push(id);
            }
        }
    }

    fn endings(&mut self) -> Endings<'_, Unproven> {
        let Self { env, scheduler, queues, budget, guesses, waits, fences, proposal, out, .. } =
            self;
        let tables = &mut self.state.tables;
        Endings { env, scheduler, tables, queues, budget, guesses, waits, fences, proposal, out }
    }
}

fn pending(handler: &str) -> PendingSend {
    let (from, to, handler, purpose) = (entity(), entity(), handler.into(), Purpose::Plain);
    let (body, bounce, cause) = Default::default();
    PendingSend { from, to, handler, body, purpose, bounce, cause, is_direct: true }
}

fn commit_with_send() -> Bytes {
    let (handler, body, delay, bounce) = Default::default();
    let sends = vec![Outgoing { to: entity(), handler, body, delay, bounce }];
    let record = Record::new(&entity(), 1, 0, Timestamp(0), Bytes::new());
    let (handler, events, result, effects, findings) = Default::default();
    let commit = Commit { record, handler, events, result, sends, effects, findings };
    let (calls, extras) = Default::default();
    codec::encode(&Outcome { ending: Ending::Commit(commit), calls, extras })
}

fn ended(ticket: Ticket, endings: &str) -> RunEnded {
    let agreed = endings.trim_end_matches(['!', '?']).chars().map(|ending| {
        let uncommitted = match ending {
            'c' | 's' => None,
            'd' => Some(Ending::Decline { reason: "no".into() }),
            'r' => Some(Ending::Retry { message: "later".into() }),
            'b' => Some(Ending::Refuse { why: Refusal::BadRequest, message: "bad".into() }),
            _ => Some(Ending::NeedsPrelude),
        };
        Agreed {
            outcome: if ending == 's' { commit_with_send() } else { Bytes::new() },
            uncommitted: uncommitted.map(Box::new),
            attestations: Seal(0),
        }
    });
    let stop = match endings.chars().last() {
        Some('!') => Stop::Diverged { evidence: None, recorder: None },
        Some('?') => Stop::Abandoned,
        _ => Stop::Together,
    };
    let attempt = AttemptId { shard: ticket.shard, term: ticket.term, number: 1 };
    let attestors = Arc::new(Attestors { attempt, build: BuildId(1), crew: Crew::new() });
    RunEnded { ticket, attestors, input: Bytes::new(), agreed: agreed.collect(), stop }
}
