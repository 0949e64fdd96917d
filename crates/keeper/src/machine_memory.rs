//! Memory that outlasts a keeper's process but not a reboot, and that no copy of its disk takes along.

use std::time::Duration;

use twinrun_proto::ShardId;
pub use twinrun_replication::vote_record::RecordWords;

/// Only one process may use it at a time.
pub trait MachineMemory: Send + Sync {
    /// What the machine's monotonic clock read at this process's `Moment(0)`.
    fn uptime_at_start(&self) -> Duration;

    /// The place of a shard's vote record, and what it holds. `None` if there is no room for it.
    fn open(&self, shard: ShardId) -> Option<(Box<dyn RecordSlot>, RecordWords)>;
}

pub trait RecordSlot: Send {
    /// It is called for each sync of the log, so it must make no system call.
    fn store(&mut self, words: RecordWords);
}
