//! What the engine is told about its surroundings, and what it asks of them.

use bytes::Bytes;
use twinrun_proto::Sealed;
use twinrun_proto::fence::Fence;
use twinrun_proto::incident::Suspect;
use twinrun_proto::outcome::Member;
use twinrun_proto::worker::FromWorker;
use twinrun_proto::{BuildId, Incarnation, Name};

use crate::invocation::TaskId;

/// Who this worker process is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity {
    pub member: Member,
    pub incarnation: Incarnation,
    pub build: BuildId,
}

/// A link from one of a keeper's threads. The engine's owner numbers them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// Tells a worker's executors apart. Their owner numbers them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ExecutorId(pub u16);

impl TaskId {
    const COUNT_BITS: u32 = 48;

    pub(super) fn first_of(executor: ExecutorId) -> Self {
        Self(u64::from(executor.0) << Self::COUNT_BITS)
    }

    /// The executor that waits for it.
    pub fn executor(self) -> ExecutorId {
        ExecutorId((self.0 >> Self::COUNT_BITS) as u16)
    }
}

/// What the engine's owner must do, in order.
pub enum Output {
    Send(LinkId, FromWorker),
    /// Ask the service once, and finish the task with `Observed::Answer` or `Observed::NoAnswer`.
    /// The engine keeps the timeout, and cancels the task when it passes.
    Lookup {
        task: TaskId,
        service: Name,
        request: Bytes,
        trace: Option<Box<str>>,
    },
    /// Run `work` on another thread, and then finish the task with `Observed::Done`. It never
    /// unwinds.
    Thread {
        task: TaskId,
        work: Box<dyn FnOnce() + Send>,
        /// Whose work it is.
        suspect: Suspect,
    },
    /// Nothing waits for this task any more. Finishing it anyway does no harm.
    Cancel(TaskId),
    /// Keep these in place of any earlier ones, for the next process to recall. No other output comes
    /// until `note_fences_saved` is called.
    SaveFences(Vec<Sealed<Fence>>),
    /// An injected fault: do nothing at all for so many milliseconds.
    Stall(u64),
}
