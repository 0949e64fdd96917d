//! A worker's side of the scheduler.

mod errands;
mod io;
mod outbox;
mod run;

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use errands::{Errand, Errands, Window};
pub use io::{Identity, LinkId, Output, TaskId};
use outbox::Outbox;
use run::{RunCopy, RunId, Steps};
use twinrun_proto::fault::{FaultKind, Faults};
use twinrun_proto::incident::{Harm, Incident};
use twinrun_proto::limits::ATTEMPT_TIME;
use twinrun_proto::outcome::AttemptId;
use twinrun_proto::tape::Observed;
use twinrun_proto::time::ClockReading;
use twinrun_proto::worker::{Dispatch, Events, FromWorker, Pong, Preludes, Replay, ToWorker};
use twinrun_proto::{Moment, Now, Seal};

use crate::App;
pub use crate::invocation::Progress;
use crate::invocation::{Host, Role};

const LED_KEPT: usize = 64;
/// How far the two clocks of a machine may drift apart during a sleep.
const SLEEP_SLACK: Duration = Duration::from_millis(100);

/// Runs handlers for the links of one thread. After any input, call [`Self::poll_output`] until it
/// gives `None`, and call [`Self::wake`] no later than [`Self::next_wake`].
pub struct Engine {
    host: Rc<Host>,
    identity: Identity,
    draining: bool,
    incident: Option<Incident>,
    /// The runs that did not end at once, each with its deadline's timer.
    waiting: BTreeMap<RunId, (Box<RunCopy>, TaskId)>,
    /// The latest attempts in which this copy performed reads.
    led: VecDeque<(LinkId, AttemptId)>,
    errands: Errands,
    outbox: Outbox,
}

impl Engine {
    pub fn new(app: App, identity: Identity, faults: Faults) -> Self {
        Self {
            host: Rc::new(Host { app, faults, pulse: Arc::default() }),
            identity,
            draining: false,
            incident: None,
            waiting: BTreeMap::new(),
            led: VecDeque::new(),
            errands: Errands::default(),
            outbox: Outbox::default(),
        }
    }

    /// Messages about claims are not the engine's, and are ignored.
    pub fn handle(&mut self, now: Now, link: LinkId, message: ToWorker) {
        match message {
            ToWorker::Ping(number) => {
                self.outbox.send(link, FromWorker::Pong(self.pong(now, number)));
            }
            ToWorker::Dispatch(dispatch) => {
                self.on_dispatch(now, link, Arc::unwrap_or_clone(dispatch));
            }
            ToWorker::Events(events) => _ = events.open().map(|it| self.on_events(now, link, it)),
            ToWorker::Preludes(Preludes { attempt, steps }) => {
                if !steps.iter().all(|step| step.tape.began.is_near(now.wall)) {
                    return self.outbox.send(link, FromWorker::Skewed(attempt));
                }
                let runs = steps.into_iter().map(|step| Steps::single(None, step));
                self.start(now, link, attempt, Role::Prelude, runs.collect());
            }
            ToWorker::Replay(replay) => {
                let Replay { attempt, record, step } = *replay;
                self.start(now, link, attempt, Role::Replay, vec![Steps::single(record, step)]);
            }
            ToWorker::RollCall(attempt) => {
                let runs = self.runs_of(link, attempt).map(|run| run.index).collect();
                self.outbox.send(link, FromWorker::Holding { attempt, runs });
            }
            ToWorker::Cancel(attempt) => self.cancel(link, attempt),
            ToWorker::Claim(_) | ToWorker::Inquire { .. } | ToWorker::Forget(_) => {}
        }
    }

    /// Drops all the work that came by this link.
    pub fn link_closed(&mut self, link: LinkId) {
        let runs: Vec<_> = self.waiting.keys().copied().filter(|run| run.link == link).collect();
        runs.into_iter().for_each(|run| self.drop_run(run));
    }

    pub fn finish(&mut self, now: Now, task: TaskId, observed: Observed) {
        match self.errands.remove(task) {
            Some((run, Errand::Lookup { call, .. })) => {
                self.resume(now, run, |copy| copy.finish(call, observed));
            }
            Some((run, Errand::Thread { call })) => {
                self.resume(now, run, |copy| copy.finish(call, Observed::Done));
            }
            Some((_, Errand::Sleep { .. } | Errand::Deadline | Errand::Expiry)) | None => {}
        }
    }

    pub fn wake(&mut self, now: Now) {
        while let Some((due, task)) = self.errands.earliest().filter(|(due, _)| *due <= now.moment)
        {
            let (run, errand) = self.errands.cancel(task, &mut self.outbox).expect("it is open");
            // A handler's clock moves on to the end of its sleep, so the monotonic clock alone
            // must not end one. The other copies check the wall clock, in the event.
            if let Errand::Sleep { until, .. } = errand
                && until - now.wall > SLEEP_SLACK
            {
                self.errands.reopen(task, run, errand, now.moment + (until - now.wall));
                continue;
            }
            match errand.expiry() {
                Some((call, observed)) => self.resume(now, run, |copy| copy.finish(call, observed)),
                None if matches!(errand, Errand::Deadline) => self.report_overdue(due, run, task),
                None => self.drop_run(run),
            }
        }
    }

    /// [`Moment::NEVER`] if nothing waits for a time.
    pub fn next_wake(&self) -> Moment {
        self.errands.earliest().map_or(Moment::NEVER, |(due, _)| due)
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outbox.pop()
    }

    /// From now on, pongs say that this worker wants no more work.
    pub fn drain(&mut self) {
        self.draining = true;
    }

    /// From now on, pongs say that this request has stopped one of the worker's threads.
    pub fn report_incident(&mut self, request: Seal, harm: Harm) {
        self.incident = Some(Incident::new(request, harm, self.identity.member.machine));
    }

    pub fn pulse(&self) -> Arc<Progress> {
        self.host.pulse.clone()
    }

    /// Whether every handler has ended.
    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn pong(&self, now: Now, number: u64) -> Pong {
        let Identity { member, incarnation, build } = self.identity;
        let clock = ClockReading::new(member.machine, now.wall);
        let (draining, seal) = (self.draining, Seal::default());
        Pong { number, member, incarnation, build, clock, draining, incident: self.incident, seal }
            .sealed()
    }

    fn on_dispatch(&mut self, now: Now, link: LinkId, dispatch: Dispatch) {
        let is_intact = dispatch.is_intact_for(self.identity.build);
        let Dispatch { attempt, stamp, lead, runs, .. } = dispatch;
        if !is_intact {
            return self.outbox.send(link, FromWorker::Holding { attempt, runs: Vec::new() });
        }
        if !stamp.clock.is_near(now.wall) {
            return self.outbox.send(link, FromWorker::Skewed(attempt));
        }
        let role = if lead == self.identity.member.node { Role::Lead } else { Role::Follower };
        let runs = (0..).zip(runs).map(|(index, run)| Steps::dispatched(stamp, index, run));
        let runs = self.start(now, link, attempt, role, runs.collect());
        if !runs.is_empty() {
            self.outbox.send(link, FromWorker::Waiting { attempt, runs });
        }
    }

    fn on_events(&mut self, now: Now, link: LinkId, events: Events) {
        let attempt = events.attempt;
        let run = RunId { link, attempt, index: events.run };
        if !self.waiting.get(&run).is_some_and(|(copy, _)| copy.follows()) {
            return;
        }
        if events.events.iter().any(|event| event.is_intact() && !event.at.is_near(now.wall)) {
            self.cancel(link, attempt);
            return self.outbox.send(link, FromWorker::Skewed(attempt));
        }
        self.resume(now, run, |copy| copy.follow(events));
    }

    /// Starts an attempt's runs, and gives the indexes of those that wait.
    fn start(
        &mut self,
        now: Now,
        link: LinkId,
        attempt: AttemptId,
        role: Role,
        runs: Vec<Steps>,
    ) -> Vec<u32> {
        let mut waiting = Vec::new();
        // A repeated message must not perform its lookups again.
        if self.runs_of(link, attempt).next().is_some() || self.led.contains(&(link, attempt)) {
            return waiting;
        }
        self.maybe_stall(&runs);
        for (index, run) in (0..).zip(runs) {
            let Some(mut copy) = RunCopy::new(&self.host, role, run) else { continue };
            let run = RunId { link, attempt, index };
            let (errands, outbox) = (&mut self.errands, &mut self.outbox);
            let window =
                &mut Window { now, run, step: 0, request: Seal::default(), errands, outbox };
            if !copy.play(&self.host, &self.identity, window) {
                let due = now.moment + ATTEMPT_TIME;
                let deadline = self.errands.start(run, Errand::Deadline, due);
                self.waiting.insert(run, (Box::new(copy), deadline));
                waiting.push(index);
            }
        }
        if role == Role::Lead && !waiting.is_empty() {
            self.led.truncate(LED_KEPT - 1);
            self.led.push_front((link, attempt));
        }
        waiting
    }

    fn maybe_stall(&mut self, runs: &[Steps]) {
        let mut entities = runs.iter().filter_map(Steps::entity);
        if let Some(hit) = entities.find_map(|e| self.host.faults.chance(FaultKind::Stall, Some(e)))
        {
            self.outbox.push(Output::Stall(hit.ms.unsigned_abs()));
        }
    }

    fn resume(&mut self, now: Now, run: RunId, input: impl FnOnce(&mut RunCopy)) {
        let Some((copy, deadline)) = self.waiting.get_mut(&run) else { return };
        input(copy);
        let (errands, outbox) = (&mut self.errands, &mut self.outbox);
        if copy.play(
            &self.host,
            &self.identity,
            &mut Window { now, run, step: 0, request: Seal::default(), errands, outbox },
        ) {
            self.errands.remove(*deadline);
            self.waiting.remove(&run);
        }
    }

    /// The run goes on, as the keeper is the one that decides.
    fn report_overdue(&mut self, due: Moment, run: RunId, deadline: TaskId) {
        self.errands.reopen(deadline, run, Errand::Expiry, due + ATTEMPT_TIME);
        if let Some(request) = self.waiting.get(&run).and_then(|(copy, _)| copy.witnessed_wait()) {
            let incident = Incident::new(request, Harm::OutOfTime, self.identity.member.machine);
            self.outbox.send(run.link, FromWorker::Overdue(incident));
        }
    }

    fn cancel(&mut self, link: LinkId, attempt: AttemptId) {
        let runs: Vec<_> = self.runs_of(link, attempt).collect();
        runs.into_iter().for_each(|run| self.drop_run(run));
    }

    fn runs_of(&self, link: LinkId, attempt: AttemptId) -> impl Iterator<Item = RunId> {
        let run = |index| RunId { link, attempt, index };
        self.waiting.range(run(0)..=run(u32::MAX)).map(|(run, _)| *run)
    }

    fn drop_run(&mut self, run: RunId) {
        let Some((copy, deadline)) = self.waiting.remove(&run) else { return };
        self.errands.remove(deadline);
        let (errands, outbox) = (&mut self.errands, &mut self.outbox);
        copy.stop(&mut Window {
            now: Now::default(),
            run,
            step: 0,
            request: Seal::default(),
            errands,
            outbox,
        });
    }
}
