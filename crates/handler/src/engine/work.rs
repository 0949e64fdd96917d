//! What a worker's frontend gives its executors.

use std::vec;

use twinrun_proto::effect::Salt;
use twinrun_proto::outcome::AttemptId;
use twinrun_proto::request::Record;
use twinrun_proto::shared::SharedTable;
use twinrun_proto::tape::Observed;
use twinrun_proto::worker::{Events, Step};

use super::dispatched::DispatchedRun;
use super::{ExecutorId, LinkId};
use crate::invocation::{Role, TaskId};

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

/// Runs of one attempt that have not started. It is never empty when it is queued.
pub struct Batch {
    attempt: (LinkId, AttemptId),
    is_preludes: bool,
    runs: vec::IntoIter<Work>,
}

/// One run, ready to start. It is small, as it is moved several times on its way to a thread.
pub struct Work(pub(super) Input);

pub(super) enum Input {
    Dispatched {
        run: DispatchedRun,
        /// What its predecessor [left](super::updates::Ran::left), in place of the state that it
        /// was dispatched with.
        inherited: Option<Box<[u8]>>,
    },
    Single(Box<Single>),
}

/// A prelude or a replay.
pub(super) struct Single {
    pub id: RunId,
    pub role: Role,
    pub salt: Salt,
    pub shared: SharedTable,
    pub record: Option<Record>,
    pub step: Step,
}

impl From<Single> for Work {
    #[inline]
    fn from(single: Single) -> Self {
        Self(Input::Single(Box::new(single)))
    }
}

impl Work {
    #[inline]
    pub fn id(&self) -> RunId {
        match &self.0 {
            Input::Dispatched { run: DispatchedRun { of, index, .. }, .. } => {
                RunId { link: of.link, attempt: of.dispatch.attempt, index: *index }
            }
            Input::Single(single) => single.id,
        }
    }

    pub(super) fn inheriting(mut self, left: &[u8]) -> Self {
        if let Input::Dispatched { inherited, .. } = &mut self.0 {
            *inherited = Some(left.into());
        }
        self
    }
}

impl Batch {
    pub(super) fn new(runs: Vec<Work>) -> Option<Self> {
        let first = runs.first()?;
        let RunId { link, attempt, .. } = first.id();
        let is_preludes = matches!(&first.0, Input::Single(it) if it.role == Role::Prelude);
        Some(Self { attempt: (link, attempt), is_preludes, runs: runs.into_iter() })
    }

    pub fn attempt(&self) -> (LinkId, AttemptId) {
        self.attempt
    }

    pub fn is_preludes(&self) -> bool {
        self.is_preludes
    }
}

impl Iterator for Batch {
    type Item = Work;

    #[inline]
    fn next(&mut self) -> Option<Work> {
        self.runs.next()
    }

    #[inline]
    fn size_hint(&self) -> (usize, Option<usize>) {
        self.runs.size_hint()
    }
}

impl ExactSizeIterator for Batch {}
