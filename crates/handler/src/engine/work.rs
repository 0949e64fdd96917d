//! What passes between a worker's frontend and its executors.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use std::vec;

use smallvec::SmallVec;
use twinrun_proto::effect::Salt;
use twinrun_proto::outcome::AttemptId;
use twinrun_proto::request::Record;
use twinrun_proto::shared::SharedTable;
use twinrun_proto::tape::{Event, Observed};
use twinrun_proto::worker::{Dispatch, Events, ReportHead, Step};
use twinrun_proto::{Moment, Seal};

use super::{ExecutorId, LinkId, Output};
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

/// What an executor tells the frontend.
pub enum Update {
    /// The run stays with this executor until it ends.
    Waiting(RunId),
    Ran(RunId, Ran),
    Recorded(RunId, Vec<Event>),
    /// It has ended with nothing more to report.
    Ended(RunId),
    Output(Box<Output>),
}

/// What one copy of a run gave.
#[derive(Default)]
pub struct Ran {
    /// One for each step.
    pub(super) attestations: SmallVec<[Seal; 2]>,
    /// Starts with the steps' outcomes, as a report's column holds them.
    pub(super) bytes: Vec<u8>,
    pub(super) outcome_bytes: usize,
    /// Where `bytes` has the record that it left, which is empty if the entity was never written.
    /// `None` if it stopped early. It is the encoding of its last commit, and never an object that a
    /// handler which then declined may have changed.
    pub(super) left: Option<Range<usize>>,
    /// These two are as in [`ReportHead`].
    pub(super) added: u32,
    pub(super) busy_us: u32,
}

impl Ran {
    pub(super) fn head(&self, run: u32) -> ReportHead {
        let Self { added, busy_us, .. } = *self;
        ReportHead { run, steps: self.attestations.len() as u32, added, busy_us }
    }

    #[inline]
    pub(super) fn add_busy(&mut self, busy: Duration) {
        self.busy_us = self.busy_us.saturating_add(busy.as_micros().try_into().unwrap_or(u32::MAX));
    }

    /// Room for one run's bytes, and for so many `more` of the usual size.
    pub(super) fn room_for(first: usize, more: usize) -> usize {
        const USUAL_MAX: usize = 256;
        first + more * (first + first / 2).min(USUAL_MAX)
    }
}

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
    pub(super) input: Input,
    pub(super) shared: SharedTable,
}

pub(super) enum Input {
    Dispatched {
        dispatch: Arc<Dispatch>,
        /// Where the run starts among the dispatch's.
        start: u32,
        arrived: Moment,
        /// What its predecessor [left](Ran::left), in place of the state that it was dispatched with.
        inherited: Option<Box<[u8]>>,
    },
    Single(Box<Single>),
}

/// A prelude or a replay.
pub(super) struct Single {
    pub salt: Salt,
    pub record: Option<Record>,
    pub step: Step,
}

impl Work {
    pub(super) fn single(
        id: RunId,
        role: Role,
        salt: Salt,
        record: Option<Record>,
        step: Step,
    ) -> Self {
        let input = Input::Single(Box::new(Single { salt, record, step }));
        Self { id, role, input, shared: SharedTable::default() }
    }

    pub(super) fn inheriting(mut self, left: &[u8]) -> Self {
        if let Input::Dispatched { inherited, .. } = &mut self.input {
            *inherited = Some(left.into());
        }
        self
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
