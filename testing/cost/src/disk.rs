//! The real stores, with a log that is kept in memory and syncs in one tick.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use twinrun_proto::ShardId;
use twinrun_proto::disk::{
    Damaged, Disk, LogEntry, LogWrite, Opened, Store, StoreFork, Task, Tombstone,
};

#[derive(Default)]
pub struct Log {
    queued: Mutex<Vec<Vec<(ShardId, LogWrite)>>>,
    synced: AtomicU64,
}

impl Log {
    /// Returns how many entries were written.
    pub fn sync(&self) -> u64 {
        let mut queued = self.queued.lock().unwrap();
        self.synced.fetch_add(queued.len() as u64, Ordering::Relaxed);
        let count = |write| if let (_, LogWrite::Append(all)) = write { all.len() } else { 0 };
        queued.drain(..).flatten().map(count).sum::<usize>() as u64
    }
}

pub struct TickingDisk<D>(pub D, pub Arc<Log>);

impl<D: Disk> Disk for TickingDisk<D> {
    fn open(&mut self, shard: ShardId) -> Opened {
        self.0.open(shard)
    }

    fn shards(&self) -> BTreeSet<ShardId> {
        self.0.shards()
    }

    fn stage(&mut self, shard: ShardId) -> Box<dyn Store> {
        self.0.stage(shard)
    }

    fn stage_fork(&mut self, shard: ShardId, fork: &StoreFork) -> Box<dyn Task<Box<dyn Store>>> {
        self.0.stage_fork(shard, fork)
    }

    fn remove(&mut self, shard: ShardId, tombstone: Tombstone) {
        self.0.remove(shard, tombstone);
    }

    fn write(&mut self, writes: Vec<(ShardId, LogWrite)>) -> u64 {
        let mut queued = self.1.queued.lock().unwrap();
        queued.push(writes);
        self.synced() + queued.len() as u64
    }

    fn synced(&self) -> u64 {
        self.1.synced.load(Ordering::Relaxed)
    }

    fn read(&self, _: ShardId, _: Range<u64>, _: usize) -> Result<Vec<LogEntry>, Damaged> {
        unreachable!("no replica falls behind the cached end of its log")
    }

    fn is_full(&self) -> bool {
        false
    }
}
