//! Runs handlers on one thread, and keeps those that wait.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use twinrun_proto::fault::Faults;
use twinrun_proto::incident::Incident;
use twinrun_proto::limits::{ATTEMPT_TIME, BUSY_TIME, CLOCK_SKEW};
use twinrun_proto::tape::Observed;
use twinrun_proto::worker::FromWorker;
use twinrun_proto::{Moment, Now};

use super::run::RunCopy;
use super::updates::{Update, Updates};
use super::waits::{Wait, Waits, Window};
use super::{Activity, ExecutorId, Identity, Notice, Output, RunId, Work};
use crate::App;
use crate::invocation::{Host, TaskId};

/// How far the two clocks of a machine may drift apart during a sleep.
const SLEEP_SLACK: Duration = Duration::from_millis(100);
/// How often a run that waits looks at its deadline, which shows whether the process was paused.
const DEADLINE_TICK: Duration = Duration::from_secs(1);

/// So many runs can wait at once, as preludes do, and the next as many need no new memory.
const SPARES: usize = 64;

/// Each call of [`Self::start`] or [`Self::handle`] runs the user's code for one run at most. After
/// each, let the frontend [collect](super::Frontend::collect) what has come of it.
pub struct Executor {
    pub(super) id: ExecutorId,
    host: Rc<Host>,
    identity: Identity,
    /// The runs that did not end at once, each with its deadline's timer.
    waiting: HashMap<RunId, (Box<RunCopy>, TaskId)>,
    #[expect(clippy::vec_box, reason = "they pass to `waiting` and back without being moved")]
    spares: Vec<Box<RunCopy>>,
    waits: Waits,
    pub(super) updates: Updates,
    /// The run that was played last, if it waits again.
    played: Option<RunId>,
}

impl Executor {
    pub fn new(id: ExecutorId, app: App, identity: Identity, faults: Faults) -> Self {
        let (pulse, shared) = Default::default();
        let host = Rc::new(Host { registry: app.into_registry(), faults, pulse, shared });
        host.registry.preparations.iter().for_each(|prepare| prepare());
        let (waiting, spares, updates, played) = Default::default();
        Self { id, host, identity, waiting, spares, waits: Waits::new(id), updates, played }
    }

    /// Lets it see the time pass while handlers compute.
    pub fn set_clock(&mut self, clock: impl Fn() -> Now + 'static) {
        self.waits.clock = Some(Box::new(clock));
    }

    pub fn start(&mut self, now: Now, work: Work) {
        let run = work.id();
        let mut copy = self.spares.pop().unwrap_or_else(|| RunCopy::idle(self.host.clone()).into());
        if copy.load(now, work).is_none() {
            self.updates.push(Update::Ended(run));
            return self.retire(copy);
        }
        if copy.play(&self.identity, &mut Window::new(now, run, &mut self.waits, &mut self.updates))
        {
            return self.retire(copy);
        }
        let deadline = self.waits.start(run, Wait::Deadline, now.moment + DEADLINE_TICK);
        self.waiting.insert(run, (copy, deadline));
        self.updates.push(Update::Waiting(run));
        self.played = Some(run);
    }

    pub fn handle(&mut self, now: Now, notice: Notice) {
        match notice {
            Notice::Events(run, events) => self.resume(now, run, |copy| copy.follow(events)),
            Notice::Finished(task, observed) => self.finish(now, task, observed),
            Notice::Due(task) => self.expire(now, task),
            Notice::Cancel(run) => self.drop_run(run),
        }
    }

    /// The run that a notice is about, if it still waits.
    pub fn run_of(&self, notice: &Notice) -> Option<RunId> {
        match notice {
            Notice::Events(run, _) | Notice::Cancel(run) => Some(*run),
            Notice::Finished(task, _) | Notice::Due(task) => self.waits.run_of(*task),
        }
    }

    /// A timer that is due, to be given to [`Self::handle`].
    pub fn due(&self, now: Now) -> Option<Notice> {
        self.waits
            .earliest()
            .filter(|(due, _)| *due <= now.moment)
            .map(|(_, task)| Notice::Due(task))
    }

    /// [`Moment::NEVER`] if nothing waits for a time.
    pub fn next_wake(&self) -> Moment {
        self.waits.earliest().map_or(Moment::NEVER, |(due, _)| due)
    }

    /// The thread was busy for this long in the latest call.
    #[inline]
    pub(super) fn note_busy(&mut self, busy: Duration) {
        if let Some((copy, _)) = self.played.take().and_then(|run| self.waiting.get_mut(&run)) {
            copy.note_busy(busy);
        }
    }

    pub fn progress(&self) -> Arc<Activity> {
        self.host.pulse.clone()
    }

    #[inline]
    fn retire(&mut self, mut copy: Box<RunCopy>) {
        copy.clear();
        if self.spares.len() < SPARES {
            self.spares.push(copy);
        }
    }

    fn finish(&mut self, now: Now, task: TaskId, observed: Observed) {
        match self.waits.remove(task) {
            Some((run, Wait::Lookup { call, .. })) => {
                self.resume(now, run, |copy| copy.finish(call, observed));
            }
            Some((run, Wait::Thread { call })) => {
                self.resume(now, run, |copy| copy.finish(call, Observed::Done));
            }
            Some((_, Wait::Sleep { .. } | Wait::Deadline | Wait::Expiry)) | None => {}
        }
    }

    fn expire(&mut self, now: Now, task: TaskId) {
        let Some((due, _)) = self.waits.earliest() else { return };
        let Some((run, wait)) = self.waits.cancel(task, &mut self.updates) else { return };
        match wait {
            // A handler's clock moves on to the end of its sleep, so the monotonic clock alone
            // must not end one. The other copies check the wall clock, in the event.
            Wait::Sleep { until, .. } if until - now.wall > SLEEP_SLACK => {
                self.waits.reopen(task, run, wait, now.moment + (until - now.wall));
                if until - now.wall > CLOCK_SKEW {
                    // One of the two clocks has jumped, so another lead may end the sleep much sooner.
                    self.send(run, FromWorker::Skewed(run.attempt));
                }
            }
            Wait::Sleep { call, .. } => self.resume(now, run, |it| it.finish(call, Observed::Done)),
            Wait::Lookup { call, timeout } => {
                let late = Observed::NoAnswer(format!("no answer within {timeout:?}"));
                self.resume(now, run, |copy| copy.finish(call, late));
            }
            Wait::Deadline => {
                let Some((copy, _)) = self.waiting.get_mut(&run) else { return };
                // No handler may hold the thread for longer, so the rest was a pause.
                copy.deadline = copy.deadline + (now.moment - due).saturating_sub(BUSY_TIME);
                if now.moment < copy.deadline {
                    let next = copy.deadline.min(now.moment + DEADLINE_TICK);
                    return self.waits.reopen(task, run, wait, next);
                }
                // A run's first step goes on, as the keeper is the one that decides.
                self.waits.reopen(task, run, Wait::Expiry, now.moment + ATTEMPT_TIME);
                self.report_overdue(now, run);
                self.report_earlier_steps(run);
            }
            Wait::Expiry => self.drop_run(run),
            Wait::Thread { .. } => unreachable!("work on a thread has no timer"),
        }
    }

    fn resume(&mut self, now: Now, run: RunId, input: impl FnOnce(&mut RunCopy)) {
        let Some((copy, deadline)) = self.waiting.get_mut(&run) else { return };
        input(copy);
        let window = &mut Window::new(now, run, &mut self.waits, &mut self.updates);
        if copy.play(&self.identity, window) {
            self.waits.remove(*deadline);
            let (copy, _) = self.waiting.remove(&run).expect("it was just played");
            self.retire(copy);
        } else {
            self.played = Some(run);
        }
    }

    fn report_overdue(&mut self, now: Now, run: RunId) {
        if let Some((suspect, harm)) =
            self.waiting.get(&run).and_then(|(copy, _)| copy.witnessed_wait(now.wall))
        {
            let incident = Incident::new(suspect, harm, self.identity.member.machine);
            self.send(run, FromWorker::Overdue { attempt: run.attempt, incident });
        }
    }

    /// An overdue step is named only for the state that the steps before it left. Were they run again,
    /// they could leave another, and the step would hold its entity for as long again.
    fn report_earlier_steps(&mut self, run: RunId) {
        let window = &mut Window::new(Now::default(), run, &mut self.waits, &mut self.updates);
        if self.waiting.get_mut(&run).is_some_and(|(copy, _)| copy.cut_short(window)) {
            self.drop_run(run);
        }
    }

    fn send(&mut self, run: RunId, message: FromWorker) {
        self.updates.push(Update::Output(Output::Send(run.link, message).into()));
    }

    fn drop_run(&mut self, run: RunId) {
        let Some((mut copy, deadline)) = self.waiting.remove(&run) else { return };
        self.waits.remove(deadline);
        copy.stop(&mut Window::new(Now::default(), run, &mut self.waits, &mut self.updates));
        self.updates.push(Update::Ended(run));
        self.retire(copy);
    }
}
