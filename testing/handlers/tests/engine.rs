//! The engine, as a keeper meets it.

mod bell;
mod echo;

use std::cell::Cell;
use std::sync::Arc;
use std::time::Duration;

use bell::Ring;
use echo::Echo;
use serde::{Deserialize, Serialize};
use twinrun_handler::author::*;
use twinrun_handler::engine::{
    Command, Engine, Executor, ExecutorId, Frontend, Identity, LinkId, Output, TaskId,
};
use twinrun_proto::disk::LogId;
use twinrun_proto::fault::{Fault, FaultKind, Faults};
use twinrun_proto::fence::Fence;
use twinrun_proto::outcome::{self, AttemptId, Ending, Execution, Member, input_seal};
use twinrun_proto::request::{Origin, Purpose, Record, Request};
use twinrun_proto::stream::Epoch;
use twinrun_proto::tape::{Event, Observed, Tape};
use twinrun_proto::worker::{
    Dispatch, Events, FromWorker, Preludes, Replay, Report, Run, Stamp, Step, ToWorker,
};
use twinrun_proto::{
    BuildId, Incarnation, MachineId, Moment, NodeId, Now, Seal, Sealed, ShardId, TimelineId, codec,
};

const LINK: LinkId = LinkId(7);
const ATTEMPT: AttemptId = AttemptId { shard: ShardId(1), term: 2, number: 3 };
const NOW: Now = Now { moment: Moment(0), wall: Timestamp(1_000_000_000) };
const SECOND: Duration = Duration::from_secs(1);
const LEAD: u32 = 1;
const FOLLOWER: u32 = 2;

#[derive(Default, PartialEq, Serialize, Deserialize)]
struct Sum(u64);

impl State for Sum {
    const TYPE: &'static str = "sum";
}

async fn add(cx: Context<Sum>, n: u64) -> Result<u64> {
    let mut sum = cx.state().await;
    sum.0 = sum.0.checked_add(n).ok_or(Error::decline("overflow"))?;
    Ok(sum.0)
}

async fn hear(_: Context<Sum>, _: Outcome<Ring>) -> Result<()> {
    Ok(())
}

fn app() -> App {
    type Cx = Context<Sum>;
    App::new()
        .public("add", add)
        .public("ask_first", async |cx: Cx, n| add(cx.clone(), cx.lookup(Echo(n)).await?).await)
        .public("ask_later", async |cx: Cx, n: u64| {
            let sum = cx.state().await.0;
            Ok(cx.lookup(Echo(sum + n)).await?)
        })
        .public("ask_beside", async |cx: Cx, n| Ok(join(cx.lookup(Echo(n)), cx.state()).await.0?))
        .public("threads", async |cx: Cx, _: u64| {
            drop(cx.state().await);
            Ok(race(cx.thread(|| "first"), cx.thread(|| "second")).await)
        })
        .public("clock", async |cx: Cx, _: u64| Ok(cx.now()))
        .public("nap", async |cx: Cx, seconds| {
            let _turn = cx.state().await;
            // A plain sleep past the limit would fail at once.
            _ = cx.timeout(Duration::from_secs(seconds), std::future::pending::<()>()).await;
            Ok(())
        })
        .outcome("heard", hear)
        .repair("repaired", hear)
        .public("ring_late", async |cx: Cx, n| {
            let made_first = cx.effect_now(Ring(n), hear, hear);
            cx.effect(Ring(n + 1), hear);
            made_first.await;
            cx.effect_now(Ring(n + 2), hear, hear).await;
            Ok(())
        })
        .public("ring_then_clock", async |cx: Cx, n| {
            cx.effect_now(Ring(n), hear, hear).await;
            Ok(cx.now())
        })
        .public("large", async |_: Cx, n: u64| Ok("x".repeat(n as usize)))
}

fn after(span: Duration) -> Now {
    Now { moment: NOW.moment + span, wall: NOW.wall + span }
}

fn entity() -> Entity {
    "sum/s".parse().unwrap()
}

fn step(handler: &str, n: u64) -> Step {
    let origin = Origin::Client { key: "k".into() };
    let request = Request::new(entity(), origin, handler.into(), n.to_string().into());
    let tape =
        Tape { began: NOW.wall, turn: NOW.wall, seed: [0; 16], prelude: None, events: vec![] };
    Step { request, tape, resumed: false }
}

fn record(sum: u64, at: Timestamp) -> Option<Record> {
    Some(Record::new(&entity(), 1, 1, at, sum.to_string().into()))
}

fn member(node: u32) -> Member {
    Member { node: NodeId(node), machine: MachineId(node) }
}

fn ending(report: &Report) -> Ending {
    codec::decode::<outcome::Outcome>(&report.outcome).unwrap().ending
}

/// A commit's result, or the ending's name.
fn gist(report: &Report) -> String {
    match ending(report) {
        Ending::Commit(commit) => String::from_utf8(commit.result.into()).unwrap(),
        other => format!("{other:?}").split([' ', '(']).next().unwrap().into(),
    }
}

/// An engine, with its outputs sorted.
struct Worker {
    engine: Engine,
    faults: Faults,
    reports: Vec<Report>,
    streamed: Vec<Events>,
    messages: Vec<FromWorker>,
    lookups: Vec<TaskId>,
    threads: Vec<TaskId>,
    cancelled: Vec<TaskId>,
    stalls: Vec<u64>,
    /// How many fences each save has had.
    saves: Vec<usize>,
}

impl Worker {
    fn identity(node: u32) -> Identity {
        Identity { member: member(node), incarnation: Incarnation(0), build: BuildId(9) }
    }

    fn new(node: u32) -> Self {
        let identity = Self::identity(node);
        let faults = Faults::new(node.into());
        let (reports, streamed, messages, lookups, threads, cancelled, stalls, saves) =
            Default::default();
        let engine = Engine::new(app(), identity, faults.clone());
        Self {
            engine,
            faults,
            reports,
            streamed,
            messages,
            lookups,
            threads,
            cancelled,
            stalls,
            saves,
        }
    }

    fn running(node: u32, record: Option<Record>, steps: Vec<Step>) -> Self {
        let mut worker = Self::new(node);
        worker.tell(dispatch(record, steps));
        worker
    }

    fn tell(&mut self, message: ToWorker) {
        self.engine.handle(NOW, LINK, message);
        self.collect();
    }

    fn finish(&mut self, task: TaskId, answer: &'static str) {
        self.engine.finish(NOW, task, Observed::Answer(answer.into()));
        self.collect();
    }

    /// Wakes it on time, until so long after [`NOW`].
    fn run_until(&mut self, end: Duration) {
        while self.engine.next_wake() <= after(end).moment {
            self.engine.wake(after(self.engine.next_wake() - NOW.moment));
        }
        self.collect();
    }

    fn collect(&mut self) {
        while let Some(output) = self.engine.poll_output() {
            match output {
                Output::Send(_, FromWorker::Reports { runs, .. }) => {
                    self.reports.extend(runs.steps());
                }
                Output::Send(_, FromWorker::Events(events)) => self.streamed.push(events),
                Output::Send(_, message) => self.messages.push(message),
                Output::Lookup { task, .. } => self.lookups.push(task),
                Output::Thread { task, work, .. } => {
                    work();
                    self.threads.push(task);
                }
                Output::Cancel(task) => self.cancelled.push(task),
                Output::SaveFences(fences) => self.saves.push(fences.len()),
                Output::Stall(ms) => self.stalls.push(ms),
            }
        }
    }

    fn gists(&self) -> Vec<String> {
        self.reports.iter().map(gist).collect()
    }

    fn outcomes(&self) -> Vec<&Bytes> {
        self.reports.iter().map(|report| &report.outcome).collect()
    }
}

fn dispatch(record: Option<Record>, steps: Vec<Step>) -> ToWorker {
    let runs = vec![Run { record, steps: steps.into_iter().map(Into::into).collect() }];
    let stamp = Stamp { clock: NOW.wall, seed: [0; 16], salt: Default::default() };
    ToWorker::Dispatch(Arc::new(Dispatch::new(ATTEMPT, BuildId(9), stamp, NodeId(LEAD), runs)))
}

/// The step with its prelude recorded, in which the service said 5.
fn with_prelude(mut step: Step) -> Step {
    let mut worker = Worker::new(FOLLOWER);
    worker.tell(ToWorker::Preludes(Preludes {
        attempt: ATTEMPT,
        salt: Default::default(),
        steps: vec![step.clone()].into(),
    }));
    worker.finish(worker.lookups[0], "5");
    let [FromWorker::Preludes { ended, .. }] = &worker.messages[..] else { panic!("no prelude") };
    step.tape.events = ended[0].1.clone();
    step.tape.prelude = Some(step.tape.events.len() as u32);
    step
}

/// What the lead streams for `ask_later` on no state, as step number `step`.
fn streamed(step_index: u32) -> Events {
    let mut lead = Worker::running(LEAD, None, vec![step("ask_later", 0)]);
    lead.finish(lead.lookups[0], "5");
    Events { step: step_index, ..lead.streamed.remove(0) }
}

#[test]
fn each_step_starts_from_the_last_commit_and_attests_to_it() {
    let steps = vec![
        step("add", 1),
        step("add", u64::MAX),
        step("ask_first", 0),
        step("nope", 0),
        step("add", 2),
    ];
    let worker = Worker::running(LEAD, None, steps.clone());
    assert_eq!(worker.gists(), ["1", "Decline", "NeedsPrelude", "Refuse", "3"]);
    assert_eq!(worker.lookups, []);

    let mut input = Seal::default();
    for (step, report) in steps.iter().zip(&worker.reports) {
        let (subject, seal) = (&step.request.subject, input_seal(input, None));
        let execution = Execution::new(ATTEMPT, BuildId(9), subject, seal, &report.outcome);
        assert_eq!(report.attestation, execution.attestation(member(LEAD)));
        if let Ending::Commit(commit) = ending(report) {
            assert!(commit.record.is_intact(&entity()));
            input = commit.record.seal;
        }
    }
}

#[test]
fn a_worker_reports_nothing_until_it_has_saved_each_fence() {
    let fence = |shard| {
        let (timeline, election) = (TimelineId(1), LogId { term: 3, index: 5 });
        let fence = Fence { timeline, shard, charter: None, election, membership: Seal(6) };
        ToWorker::Fences(vec![Sealed::new(fence)])
    };
    let mut worker = Worker::new(LEAD);
    (0..3).for_each(|shard| worker.tell(fence(ShardId(shard))));
    worker.tell(dispatch(None, vec![step("add", 1)]));
    for saves in [&[1][..], &[1, 3]] {
        assert!(worker.reports.is_empty(), "a call can be confirmed before the fence is saved");
        assert_eq!(worker.saves, saves);
        worker.engine.note_fences_saved();
        worker.collect();
    }
    assert_eq!(worker.gists(), ["1"]);
    worker.tell(fence(ShardId(0)));
    assert_eq!(worker.saves, [1, 3]);
}

#[test]
fn every_copy_stops_after_a_send_that_needs_a_prelude() {
    let (from, to, epoch, purpose) = (ShardId(0), ShardId(1), Epoch(1), Purpose::Plain);
    let origin = Origin::Send { from, to, epoch, position: 0, purpose };
    let request = Request::new(entity(), origin, "ask_first".into(), "0".into());
    let steps = vec![step("add", 1), Step { request, ..step("ask_first", 0) }, step("add", 2)];
    for node in [LEAD, FOLLOWER] {
        assert_eq!(Worker::running(node, None, steps.clone()).gists(), ["1", "NeedsPrelude"]);
    }
}

#[test]
fn only_the_lead_looks_up_and_every_copy_stops_after_that_step() {
    let steps = vec![step("add", 1), step("ask_later", 0), step("add", 1)];
    let [mut lead, mut follower] =
        [LEAD, FOLLOWER].map(|n| Worker::running(n, None, steps.clone()));
    lead.tell(dispatch(None, steps));
    assert_eq!((lead.lookups.len(), follower.lookups.len()), (1, 0));
    follower.tell(ToWorker::RollCall(ATTEMPT));
    assert!(matches!(&follower.messages[..],
        [FromWorker::Waiting { runs: a, .. }, FromWorker::Holding { runs: b, .. }] if *a == [0] && a == b));

    lead.finish(lead.lookups[0], "5");
    follower.tell(ToWorker::Events(Sealed::new(Events { first: 1, ..lead.streamed[0].clone() })));
    assert!(follower.reports.is_empty(), "an event past a gap is ignored");
    follower.tell(ToWorker::Events(Sealed::new(lead.streamed.remove(0))));
    assert_eq!(lead.gists(), ["1", "5"]);
    assert_eq!(lead.outcomes(), follower.outcomes());
    assert!(lead.engine.is_idle() && lead.engine.next_wake() == Moment::NEVER);
}

#[test]
fn a_prelude_is_replayed_within_a_run_with_no_lookup() {
    let steps = ["ask_first", "ask_beside"].map(|handler| with_prelude(step(handler, 0)));
    let worker = Worker::running(LEAD, None, [&steps[..], &[step("add", 1)]].concat());
    assert_eq!(worker.gists(), ["5", "5", "6"]);
    assert_eq!(worker.lookups, []);
}

#[test]
fn a_copy_that_leaves_the_tape_says_so_and_does_not_wait() {
    let tape = with_prelude(step("ask_first", 0)).tape;
    for other in [step("ask_first", 1), step("add", 1), step("clock", 0)] {
        let worker = Worker::running(FOLLOWER, None, vec![Step { tape: tape.clone(), ..other }]);
        assert_eq!(worker.gists(), ["OffTape"]);
    }
    let closed = Events { events: vec![], ..streamed(0) };
    for (asks, events) in [(1, streamed(0)), (0, streamed(1)), (0, closed)] {
        let mut follower = Worker::running(FOLLOWER, None, vec![step("ask_later", asks)]);
        follower.tell(ToWorker::Events(Sealed::new(events)));
        assert_eq!(follower.gists(), ["OffTape"]);
    }
}

#[test]
fn threads_finish_in_the_leads_order() {
    let [mut lead, mut follower] =
        [LEAD, FOLLOWER].map(|node| Worker::running(node, None, vec![step("threads", 0)]));
    lead.finish(lead.threads[1], "");
    assert_eq!(lead.cancelled, [lead.threads[0]]);
    follower.finish(follower.threads[0], "");
    follower.tell(ToWorker::Events(Sealed::new(lead.streamed.remove(0))));
    assert!(follower.reports.is_empty(), "it needs its own thread's result");
    follower.finish(follower.threads[1], "");
    assert_eq!(follower.gists(), [r#""second""#]);
    assert_eq!(lead.outcomes(), follower.outcomes());
}

#[test]
fn damaged_input_runs_nothing() {
    let (mut request, mut event) = (step("add", 1), with_prelude(step("ask_first", 0)));
    request.request.body = "2".into();
    event.tape.events[0].observed = Observed::Answer("6".into());
    let state = record(1, NOW.wall).map(|record| Record { value: "2".into(), ..record });
    for (record, step) in [(None, request), (None, event), (state, step("add", 1))] {
        assert_eq!(Worker::running(LEAD, record, vec![step]).gists(), ["BadInput"]);
    }
    let mut events = streamed(0);
    events.events[0].observed = Observed::Answer("6".into());
    let mut follower = Worker::running(FOLLOWER, None, vec![step("ask_later", 0)]);
    follower.tell(ToWorker::Events(Sealed::new(events)));
    assert_eq!(follower.gists(), ["BadInput"]);
}

#[test]
fn a_far_clock_is_refused_and_time_never_runs_backwards() {
    let far = NOW.wall + limits::CLOCK_SKEW + SECOND;
    let mut worker = Worker::new(LEAD);
    worker.engine.handle(Now { wall: far, ..NOW }, LINK, dispatch(None, vec![step("add", 1)]));
    worker.collect();
    assert!(matches!(worker.messages[..], [FromWorker::Skewed(_)]) && worker.reports.is_empty());

    let mut events = streamed(0);
    let Event { call, asked, observed, .. } = events.events.remove(0);
    events.events.push(Event::new(call, asked, far, observed));
    let mut follower = Worker::running(FOLLOWER, None, vec![step("ask_later", 0)]);
    follower.tell(ToWorker::Events(Sealed::new(events)));
    assert!(
        matches!(follower.messages[..], [_, FromWorker::Skewed(_)]) && follower.engine.is_idle()
    );

    let ahead = NOW.wall + SECOND;
    let worker = Worker::running(LEAD, record(0, ahead), vec![step("clock", 0); 2]);
    assert_eq!(worker.gists(), [ahead.0.to_string(), ahead.0.to_string()]);
}

#[test]
fn a_run_stops_once_its_outcomes_fill_a_batch() {
    let worker = Worker::running(LEAD, None, vec![step("large", 250_000); 9]);
    assert_eq!(worker.reports.len(), 5);
}

#[test]
fn work_that_nobody_wants_is_dropped_with_its_lookups() {
    let ends: [fn(&mut Engine); 3] = [
        |engine| engine.handle(NOW, LINK, ToWorker::Cancel(ATTEMPT)),
        |engine| engine.link_closed(LINK),
        |engine| (0..=120).for_each(|seconds| engine.wake(after(seconds * SECOND))),
    ];
    for (end, node) in ends.into_iter().zip([LEAD, LEAD, FOLLOWER]) {
        let mut worker = Worker::running(node, None, vec![step("ask_later", 0)]);
        assert!(!worker.engine.is_idle());
        end(&mut worker.engine);
        worker.finish(TaskId(0), "5");
        assert_eq!(worker.cancelled, worker.lookups);
        assert!(worker.reports.is_empty() && worker.engine.is_idle());
        assert_eq!(worker.engine.next_wake(), Moment::NEVER);
    }
}

#[test]
fn a_replay_lists_its_calls_and_performs_nothing() {
    let replay = |step| {
        let mut worker = Worker::new(LEAD);
        let record = record(2, NOW.wall);
        worker.tell(ToWorker::Replay(
            Box::new(Replay { attempt: ATTEMPT, record, step }),
            Default::default(),
            Default::default(),
        ));
        assert_eq!(worker.lookups, []);
        let Some(FromWorker::Replayed(replayed)) = worker.messages.pop() else {
            panic!("no replay")
        };
        replayed
    };
    let recorded = with_prelude(step("ask_first", 9));
    let replayed = replay(recorded.clone());
    let calls = ["#0 lookup echo 9", "#0 was answered 5", "#1 state 2", "write 7", "return 7"];
    assert_eq!(replayed.calls, calls);
    assert_eq!(
        Worker::running(LEAD, record(2, NOW.wall), vec![recorded]).reports,
        [replayed.report]
    );
    assert_eq!(gist(&replay(step("ask_later", 0)).report), "OffTape");
}

#[test]
fn a_stall_is_asked_for_before_the_reports() {
    let mut worker = Worker::new(LEAD);
    worker.faults.inject(Fault { ms: 40, ..Fault::always(FaultKind::Stall) });
    worker.engine.handle(NOW, LINK, dispatch(None, vec![step("add", 1)]));
    assert!(matches!(worker.engine.poll_output(), Some(Output::Stall(40))));
    worker.collect();
    assert_eq!((worker.gists(), worker.stalls), (vec!["1".into()], vec![]));
}

#[test]
fn a_monotonic_clock_that_jumps_ends_no_sleep() {
    let mut worker = Worker::running(LEAD, None, vec![step("nap", 20)]);
    let minute = Duration::from_secs(60);
    for (seconds, wall, reports) in [(20, NOW.wall, 0), (40, NOW.wall + minute, 1)] {
        worker.engine.wake(Now { wall, ..after(seconds * SECOND) });
        worker.collect();
        assert_eq!(worker.reports.len(), reports);
    }
}

/// Whether a worker names its request once the attempt's time is up.
fn reports_overdue(mut worker: Worker) -> bool {
    worker.run_until(limits::ATTEMPT_TIME);
    worker.messages.iter().any(|message| matches!(message, FromWorker::Overdue { .. }))
}

#[test]
fn a_request_is_not_blamed_for_a_pause_of_its_worker() {
    let mut worker = Worker::running(LEAD, None, vec![step("threads", 0)]);
    worker.engine.wake(after(62 * SECOND));
    worker.run_until(110 * SECOND);
    assert!(matches!(worker.messages[..], [FromWorker::Waiting { .. }]));
    worker.run_until(122 * SECOND);
    assert!(matches!(worker.messages[..], [_, FromWorker::Overdue { attempt: ATTEMPT, .. }]));
}

#[test]
fn the_steps_before_an_overdue_one_are_reported_when_it_is_named() {
    let mut worker = Worker::running(LEAD, None, vec![step("add", 1), step("nap", 100)]);
    worker.run_until(limits::ATTEMPT_TIME - SECOND);
    assert!(worker.reports.is_empty());
    worker.run_until(limits::ATTEMPT_TIME);
    assert!(matches!(worker.messages[..], [_, FromWorker::Overdue { attempt: ATTEMPT, .. }]));
    assert_eq!(worker.gists(), ["1"]);
}

/// A lead whose clock moves on by `each` whenever it is read.
fn slow_lead(each: Duration, steps: Vec<Step>) -> Worker {
    let (mut worker, readings) = (Worker::new(LEAD), Cell::new(0));
    worker.engine.set_clock(move || after(each * (readings.replace(readings.get() + 1) + 1)));
    worker.tell(dispatch(None, steps));
    worker
}

#[test]
fn a_sleep_counts_from_its_own_start_and_not_from_its_runs() {
    let mut worker = slow_lead(SECOND, vec![step("add", 1), step("nap", 3)]);
    worker.run_until(4 * SECOND);
    assert!(worker.reports.is_empty());
    worker.run_until(5 * SECOND);
    assert_eq!(worker.gists(), ["1", "null"]);
}

#[test]
fn a_run_stops_before_its_clock_reading_is_stale() {
    assert_eq!(slow_lead(SECOND, vec![step("add", 1); 10]).gists(), ["1", "2", "3"]);
}

/// A lead's executor that got to this message's work only at `now`.
fn executor_given(message: ToWorker, now: Now) -> (Executor, Frontend) {
    let identity = Worker::identity(LEAD);
    let mut frontend = Frontend::new(identity, 1, Faults::new(0));
    let mut executor = Executor::new(ExecutorId(0), app(), identity, Faults::new(0));
    frontend.handle(NOW, LINK, message);
    let Some(Command::Queue(batch)) = frontend.poll_command() else { panic!() };
    batch.for_each(|work| executor.start(now, work));
    (executor, frontend)
}

#[test]
fn each_event_of_a_replayed_tape_is_a_sign_of_life() {
    let mut suspended = step("ring_then_clock", 0);
    let worker = Worker::running(LEAD, None, vec![suspended.clone()]);
    let Ending::Suspend { call, asked, mut tape, .. } = ending(&worker.reports[0]) else {
        panic!()
    };
    tape.events.push(Event::new(call, asked, NOW.wall, Observed::NotSent("withheld".into())));
    (suspended.tape, suspended.resumed) = (*tape, true);
    assert_eq!(executor_given(dispatch(None, vec![suspended]), NOW).0.progress().steps(), 2);
}

#[test]
fn work_starts_however_long_it_has_waited_for_a_thread() {
    let steps = vec![step("clock", 0)];
    let preludes =
        Preludes { attempt: ATTEMPT, salt: Default::default(), steps: steps.clone().into() };
    for message in [dispatch(None, steps), ToWorker::Preludes(preludes)] {
        for waited in [4, 6, 30] {
            let (mut executor, mut frontend) =
                executor_given(message.clone(), after(waited * SECOND));
            frontend.collect(&mut executor, Duration::ZERO);
            frontend.flush(NOW.moment, Duration::ZERO);
            let is_reported = matches!(
                frontend.poll_output(),
                Some(Output::Send(_, FromWorker::Reports { .. } | FromWorker::Preludes { .. }))
            );
            assert!(is_reported, "dropped after {waited} s");
        }
    }
}

#[test]
fn a_resumed_handler_is_given_the_time_of_its_dispatch() {
    let mut suspended = step("ring_then_clock", 0);
    let worker = Worker::running(LEAD, None, vec![suspended.clone()]);
    let Ending::Suspend { call, asked, mut tape, .. } = ending(&worker.reports[0]) else {
        panic!()
    };
    (tape.began, tape.turn) = (Timestamp(1), Timestamp(1));
    tape.events.push(Event::new(call, asked, Timestamp(2), Observed::NotSent("withheld".into())));
    (suspended.tape, suspended.resumed) = (*tape, true);

    let worker = Worker::running(LEAD, None, vec![suspended.clone()]);
    let report = &worker.reports[0];
    let Ending::Commit(commit) = ending(report) else { panic!("{:?}", worker.gists()) };
    assert_eq!(commit.record.at, NOW.wall);
    let (subject, input) = (&suspended.request.subject, input_seal(Seal(0), Some(&suspended.tape)));
    let execution = Execution::new(ATTEMPT, BuildId(9), subject, input, &report.outcome);
    assert_eq!(report.attestation, execution.attestation(member(LEAD)));
}

#[test]
fn a_follower_does_not_blame_a_request_for_a_slow_lead() {
    let follower = |handler, n| Worker::running(FOLLOWER, None, vec![step(handler, n)]);
    assert!(reports_overdue(follower("nap", 70)));
    assert!(!reports_overdue(follower("nap", 6)));
    assert!(!reports_overdue(follower("ask_later", 0)));

    assert!(reports_overdue(follower("threads", 0)));
    let mut done = follower("threads", 0);
    done.engine.finish(NOW, done.threads[0], Observed::Done);
    assert!(!reports_overdue(done));
}

#[test]
fn a_request_is_not_blamed_for_threads_that_others_may_have_held() {
    for (node, (handler, is_proof)) in
        [LEAD, FOLLOWER].into_iter().flat_map(|it| [(it, ("threads", false)), (it, ("nap", true))])
    {
        let mut worker = Worker::running(node, None, vec![step(handler, 70 * u64::from(is_proof))]);
        worker.run_until(limits::ATTEMPT_TIME);
        let Some(FromWorker::Overdue { incident, .. }) = worker.messages.last() else { panic!() };
        assert_eq!(incident.harm.is_proof(), is_proof, "{handler}");
    }
}

#[test]
fn a_lead_whose_clock_steps_back_during_a_sleep_says_so() {
    let mut worker = Worker::running(LEAD, None, vec![step("nap", 6)]);
    worker.engine.wake(Now { wall: NOW.wall, ..after(6 * SECOND) });
    worker.collect();
    assert!(matches!(worker.messages[..], [_, FromWorker::Skewed(ATTEMPT)]));
}

#[test]
fn a_prelude_that_is_dated_in_the_future_moves_no_clock() {
    let mut step = step("clock", 0);
    (step.tape.prelude, step.tape.began) = (Some(0), NOW.wall + DAY);
    let worker = Worker::running(FOLLOWER, None, vec![step]);
    assert_eq!(gist(&worker.reports[0]), NOW.wall.0.to_string());
}

/// A copy that dropped such a prelude would differ from its crew on input that it called sound, and
/// would be blamed for a bit that flipped on the way to it.
#[test]
fn a_flipped_bit_in_the_date_of_a_preludes_event_is_damaged_input() {
    for bit in 0..u64::BITS {
        let mut step = with_prelude(step("ask_first", 0));
        step.tape.events[0].at.0 ^= 1 << bit;
        assert_eq!(Worker::running(FOLLOWER, None, vec![step]).gists(), ["BadInput"], "bit {bit}");
    }
}

#[test]
fn a_tape_of_release_0_3_resumes_with_the_effects_that_it_had() {
    // That release numbered the effect that was made first after the one that was made second.
    let recorded = [(1, Seal(6960176907762491813)), (2, Seal(10558331723742500010))];
    let events = recorded.map(|(call, asked)| {
        let answer = Observed::Attempt { answer: "true".into(), is_sole: true };
        Event::new(call, asked, NOW.wall, answer)
    });
    let resume = |node, answered: usize| {
        let mut step = Step { resumed: true, ..step("ring_late", 1) };
        step.tape.events = events[..answered].to_vec();
        ending(&Worker::running(node, None, vec![step]).reports[0])
    };
    for node in [LEAD, FOLLOWER] {
        let Ending::Suspend { effect, call, asked, .. } = resume(node, 1) else { panic!() };
        assert_eq!((effect.ordinal, (call, asked)), (2, recorded[1]));
        let Ending::Commit(commit) = resume(node, 2) else { panic!() };
        assert_eq!(commit.effects[0].ordinal, 0);
    }
}
