//! One lane's handle on the log and the stores.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use twinrun_proto::disk::{
    Damaged, Disk, LogEntry, LogWrite, Memory, Opened, RowFn, Store, StoreFork, Task, Tombstone,
    Usage,
};
use twinrun_proto::parcels::Filling;
use twinrun_proto::{Name, ShardId};

use crate::log::SyncProgress;
use crate::store::{Loaded, ShardStore, Unpacking, load_fork};
use crate::{Shared, Wake};

pub struct Lane {
    shared: Arc<Shared>,
    wake: Wake,
    progress: Arc<SyncProgress>,
    last_ticket: u64,
}

impl Lane {
    pub fn new(shared: Arc<Shared>, wake: Wake) -> Self {
        Self { shared, progress: Arc::new(SyncProgress::new(wake.clone())), wake, last_ticket: 0 }
    }
}

impl Disk for Lane {
    fn open(&mut self, shard: ShardId) -> Opened {
        let (store, head) = ShardStore::open(self.shared.clone(), shard, self.wake.clone());
        let (ballot, log) = self.shared.log.held(shard);
        let tombstone = self.shared.log.tombstone(shard);
        Opened { store: Box::new(store), head, ballot, log, tombstone }
    }

    fn shards(&self) -> BTreeSet<ShardId> {
        &self.shared.log.shards() | &self.shared.stores.shards()
    }

    fn set_aside(&self) -> Vec<Name> {
        self.shared.directory.unowned()
    }

    fn stage(&mut self, shard: ShardId) -> Box<dyn Store> {
        Box::new(ShardStore::stage(self.shared.clone(), Loaded::empty(shard), self.wake.clone()))
    }

    fn stage_filling(&mut self, shard: ShardId, term: RowFn<u64>) -> Box<dyn Filling> {
        let store = ShardStore::stage(self.shared.clone(), Loaded::empty(shard), self.wake.clone());
        Box::new(Unpacking::start(&self.shared, store, term))
    }

    fn stage_fork(&mut self, shard: ShardId, fork: &StoreFork) -> Box<dyn Task<Box<dyn Store>>> {
        load_fork(&self.shared, shard, fork, self.wake.clone())
    }

    fn remove(&mut self, shard: ShardId, tombstone: Tombstone) {
        self.shared.log.remove(shard, tombstone);
        self.shared.stores.remove(shard);
    }

    fn write(&mut self, writes: Vec<(ShardId, LogWrite)>) -> u64 {
        self.last_ticket += 1;
        self.shared.log.write(writes, self.progress.clone(), self.last_ticket);
        self.last_ticket
    }

    fn synced(&self) -> u64 {
        self.progress.synced()
    }

    fn usage(&self) -> Option<Usage> {
        self.shared.volume.usage().ok()
    }

    fn memory(&self) -> Option<Memory> {
        Some(self.shared.stores.cache.budget.memory())
    }

    fn log_bytes(&self) -> u64 {
        self.shared.log.bytes()
    }

    fn sync_time(&self) -> Option<Duration> {
        Some(self.progress.sync_time())
    }

    fn read(
        &self,
        shard: ShardId,
        range: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<LogEntry>, Damaged> {
        self.shared.log.read(shard, range, max_bytes)
    }

    fn is_full(&self) -> bool {
        self.shared.volume.is_full()
    }

    fn has_room_for_log(&self) -> bool {
        self.shared.volume.has_room_for_log()
    }

    fn purge_log(&mut self) {
        self.shared.log.purge();
    }

    fn is_purging_log(&self) -> bool {
        self.shared.log.is_purging()
    }
}
