//! What passes between a worker's frontend and its executors.

use std::iter::Enumerate;
use std::vec;

use twinrun_proto::outcome::AttemptId;
use twinrun_proto::request::Record;
use twinrun_proto::tape::{Event, Observed};
use twinrun_proto::worker::{Events, Run, RunReport, Stamp, Step, StepSpec};

use super::{ExecutorId, LinkId, Output, TaskId};
use crate::invocation::Role;

/// A prelude or a replay counts as a run of one step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RunId {
    pub link: LinkId,
    pub attempt: AttemptId,
    pub index: u32,
}

/// What a frontend asks of whoever owns the executors.
pub enum Command {
    /// Any executors may start these runs, in any order.
    Queue(Batch),
    /// Nobody wants the runs of this attempt that have not started.
    Withdraw(LinkId, AttemptId),
    Notify(ExecutorId, Notice),
}

/// News for the executor on which a run waits.
pub enum Notice {
    Events(RunId, Events),
    Finished(TaskId, Observed),
    /// From [`Executor::due`](super::Executor::due).
    Due(TaskId),
    Cancel(RunId),
}

/// What an executor tells the frontend.
pub enum Update {
    /// The run stays with this executor until it ends.
    Waiting(RunId),
    Ran(RunId, RunReport),
    Recorded(RunId, Vec<Event>),
    /// It has ended with nothing more to report.
    Ended(RunId),
    Output(Output),
}

/// Runs of one attempt that have not started.
pub struct Batch {
    next: RunId,
    role: Role,
    runs: Runs,
}

enum Runs {
    Dispatched(Stamp, vec::IntoIter<Run>),
    /// Preludes, which have no state, or a replay.
    Single(Option<Record>, vec::IntoIter<Step>),
}

/// One run, ready to start.
pub struct Work {
    pub id: RunId,
    pub(super) role: Role,
    pub(super) record: Option<Record>,
    pub(super) steps: Steps,
}

/// The steps of a run that have not started.
pub(super) enum Steps {
    /// With what completes them: the dispatch's stamp and the run's index.
    Dispatched(Stamp, u32, Enumerate<vec::IntoIter<StepSpec>>),
    Single(Option<Step>),
}

impl Batch {
    pub(super) fn dispatched(first: RunId, role: Role, stamp: Stamp, runs: Vec<Run>) -> Self {
        Self { next: first, role, runs: Runs::Dispatched(stamp, runs.into_iter()) }
    }

    pub(super) fn single(
        first: RunId,
        role: Role,
        record: Option<Record>,
        steps: Vec<Step>,
    ) -> Self {
        Self { next: first, role, runs: Runs::Single(record, steps.into_iter()) }
    }

    pub fn attempt(&self) -> (LinkId, AttemptId) {
        (self.next.link, self.next.attempt)
    }

    pub(super) fn role(&self) -> Role {
        self.role
    }

    pub fn is_preludes(&self) -> bool {
        self.role == Role::Prelude
    }
}

impl Iterator for Batch {
    type Item = Work;

    fn next(&mut self) -> Option<Work> {
        let id = self.next;
        let (record, steps) = match &mut self.runs {
            Runs::Dispatched(stamp, runs) => {
                let Run { record, steps } = runs.next()?;
                (record, Steps::Dispatched(*stamp, id.index, steps.into_iter().enumerate()))
            }
            Runs::Single(record, steps) => (record.take(), Steps::Single(Some(steps.next()?))),
        };
        self.next.index += 1;
        Some(Work { id, role: self.role, record, steps })
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        match &self.runs {
            Runs::Dispatched(_, runs) => runs.size_hint(),
            Runs::Single(_, steps) => steps.size_hint(),
        }
    }
}

impl ExactSizeIterator for Batch {}

impl Iterator for Steps {
    type Item = Step;

    fn next(&mut self) -> Option<Step> {
        match self {
            Self::Dispatched(stamp, run, specs) => {
                specs.next().map(|(at, spec)| stamp.complete(*run, at as u32, spec))
            }
            Self::Single(step) => step.take(),
        }
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        match self {
            Self::Dispatched(.., specs) => specs.size_hint(),
            Self::Single(step) => step.iter().size_hint(),
        }
    }
}
