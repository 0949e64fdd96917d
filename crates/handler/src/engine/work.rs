//! What passes between a worker's frontend and its executors.

use std::iter::Enumerate;
use std::vec;

use twinrun_proto::effect::Salt;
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
    Ran(RunId, RunReport, Left),
    Recorded(RunId, Vec<Event>),
    /// It has ended with nothing more to report.
    Ended(RunId),
    Output(Output),
}

/// The state that a run left, or `None` if it stopped early. These are the encoded bytes of its last
/// commit, and never an object that a handler which then declined may have changed.
pub type Left = Option<Option<Record>>;

/// Runs of one attempt that have not started. It is never empty when it is queued.
pub struct Batch {
    attempt: (LinkId, AttemptId),
    role: Role,
    runs: vec::IntoIter<Work>,
}

/// One run, ready to start.
pub struct Work {
    pub id: RunId,
    pub(super) role: Role,
    pub(super) salt: Salt,
    pub(super) record: Option<Record>,
    pub(super) steps: Steps,
}

/// The steps of a run that have not started.
pub(super) enum Steps {
    /// With what completes them: the dispatch's stamp and the run's index.
    Dispatched(Stamp, u32, Enumerate<vec::IntoIter<StepSpec>>),
    Single(Option<Box<Step>>),
}

impl Work {
    pub(super) fn dispatched(id: RunId, role: Role, stamp: Stamp, run: Run) -> Self {
        let steps = Steps::Dispatched(stamp, id.index, run.steps.into_iter().enumerate());
        Self { id, role, salt: stamp.salt, record: run.record, steps }
    }

    pub(super) fn single(
        id: RunId,
        role: Role,
        salt: Salt,
        record: Option<Record>,
        step: Step,
    ) -> Self {
        Self { id, role, salt, record, steps: Steps::Single(Some(Box::new(step))) }
    }
}

impl Batch {
    pub(super) fn new(runs: Vec<Work>) -> Option<Self> {
        let Work { id, role, .. } = *runs.first()?;
        Some(Self { attempt: (id.link, id.attempt), role, runs: runs.into_iter() })
    }

    pub fn attempt(&self) -> (LinkId, AttemptId) {
        self.attempt
    }

    pub fn is_preludes(&self) -> bool {
        self.role == Role::Prelude
    }
}

impl Iterator for Batch {
    type Item = Work;

    fn next(&mut self) -> Option<Work> {
        self.runs.next()
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.runs.size_hint()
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
            Self::Single(step) => step.take().map(|step| *step),
        }
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        match self {
            Self::Dispatched(.., specs) => specs.size_hint(),
            Self::Single(step) => step.iter().size_hint(),
        }
    }
}
