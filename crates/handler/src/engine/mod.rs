//! A worker's logic, free of I/O. It runs what a keeper's scheduler dispatches, and reports back.
//!
//! | Part | Job |
//! | --- | --- |
//! | [`Frontend`] | speaks with keepers, and follows each attempt. It runs none of the user's code. |
//! | [`Executor`] | runs handlers on one thread |
//! | [`Engine`] | one of each, joined, for whoever needs no threads |
//!
//! A worker process has one frontend and many executors, so that a slow handler holds up nothing but
//! its own run.

mod attempt;
mod dispatched;
mod executor;
mod frontend;
mod io;
mod recent;
mod run;
mod shared;
mod updates;
mod waits;
mod work;

use std::time::Duration;

pub use executor::Executor;
pub use frontend::Frontend;
pub use io::{ExecutorId, Identity, LinkId, Output};
use twinrun_proto::fault::Faults;
use twinrun_proto::fence::Fence;
use twinrun_proto::incident::{Harm, Suspect};
use twinrun_proto::tape::Observed;
use twinrun_proto::worker::{Pong, ToWorker};
use twinrun_proto::{Moment, Now, Sealed};
pub use work::{Batch, Command, Notice, RunId, Work};

use crate::App;
pub use crate::invocation::{Activity, TaskId};

const ONLY: ExecutorId = ExecutorId(0);

/// Runs handlers on the caller's thread. After any input, call [`Self::poll_output`] until it gives
/// `None`, and call [`Self::wake`] no later than [`Self::next_wake`].
pub struct Engine {
    frontend: Frontend,
    executor: Executor,
}

impl Engine {
    pub fn new(app: App, identity: Identity, faults: Faults) -> Self {
        let frontend = Frontend::new(identity, 1, faults.clone());
        Self { frontend, executor: Executor::new(ONLY, app, identity, faults) }
    }

    /// See [`Executor::set_clock`].
    pub fn set_clock(&mut self, clock: impl Fn() -> Now + 'static) {
        self.executor.set_clock(clock);
    }

    /// Messages about claims are not the engine's, and are ignored.
    pub fn handle(&mut self, now: Now, link: LinkId, message: ToWorker) {
        self.frontend.handle(now, link, message);
        self.settle(now);
    }

    /// Drops all the work that came by this link.
    pub fn link_closed(&mut self, link: LinkId) {
        self.frontend.link_closed(link);
        self.settle(Now::default());
    }

    pub fn finish(&mut self, now: Now, task: TaskId, observed: Observed) {
        self.executor.handle(now, Notice::Finished(task, observed));
        self.settle(now);
    }

    pub fn wake(&mut self, now: Now) {
        while let Some(notice) = self.executor.due(now) {
            self.executor.handle(now, notice);
        }
        self.settle(now);
    }

    /// [`Moment::NEVER`] if nothing waits for a time.
    pub fn next_wake(&self) -> Moment {
        self.executor.next_wake()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.frontend.poll_output()
    }

    /// See [`Frontend::recall_fences`].
    pub fn recall_fences(&mut self, saved: Vec<Sealed<Fence>>) {
        self.frontend.recall_fences(saved);
    }

    /// See [`Frontend::note_fences_saved`].
    pub fn note_fences_saved(&mut self) {
        self.frontend.note_fences_saved();
    }

    /// See [`Frontend::drain`].
    pub fn drain(&mut self) {
        self.frontend.drain();
    }

    /// See [`Frontend::report_incident`].
    pub fn report_incident(&mut self, suspect: impl Into<Suspect>, harm: Harm) {
        self.frontend.report_incident(suspect.into(), harm);
    }

    /// Whether every handler has ended.
    pub fn is_idle(&self) -> bool {
        self.frontend.is_idle()
    }

    pub fn pong(&self, now: Now, number: u64) -> Pong {
        self.frontend.pong(now, number)
    }

    /// Passes commands and updates between the two until neither has more.
    fn settle(&mut self, now: Now) {
        loop {
            self.frontend.collect(&mut self.executor, Duration::ZERO);
            match self.frontend.poll_command() {
                Some(Command::Queue(batch)) => batch.for_each(|work| {
                    self.executor.start(now, work);
                    self.frontend.collect(&mut self.executor, Duration::ZERO);
                }),
                Some(Command::Notify(_, notice)) => self.executor.handle(now, notice),
                Some(Command::Withdraw(..)) => {}
                None => return self.frontend.flush(now.moment, Duration::ZERO),
            }
        }
    }
}
