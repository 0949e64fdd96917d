//! Starts one shard's store from another's, without copying its files.
//!
//! Runs never change, so the new store gets a hard link to each. Only the changes that were still
//! in memory are written twice.

use std::mem;
use std::sync::Arc;

use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, Hasher, Store, StoreFork, Table, Task};

use super::background::Background;
use super::home::{Home, Loaded};
use super::layers::{Layer, Layers, PerTable};
use super::saver::Job;
use super::shard_store::ShardStore;
use crate::{Shared, Wake};

/// The layers of a store at one moment. Their files stay for as long as this does.
pub struct Fork {
    shard: ShardId,
    hasher: Hasher,
    tables: PerTable<Vec<Layer>>,
    shared: Arc<Shared>,
}

impl Fork {
    pub fn of(layers: &Layers, shared: Arc<Shared>) -> Self {
        let tables = Table::ALL.map(|table| layers.of(table));
        Self { shard: layers.shard, hasher: layers.hasher, tables, shared }
    }
}

impl Drop for Fork {
    /// It may be the last user of runs that have since been merged, and a lane deletes no files.
    fn drop(&mut self) {
        self.shared.stores.queue(self.shard, Job::Discard(Box::new(mem::take(&mut self.tables))));
    }
}

struct Loading {
    loaded: Background<Loaded>,
    shared: Arc<Shared>,
    wake: Wake,
}

pub fn load_fork(
    shared: &Arc<Shared>,
    shard: ShardId,
    fork: &StoreFork,
    wake: Wake,
) -> Box<dyn Task<Box<dyn Store>>> {
    let fork: &Fork = fork.downcast_ref().expect("a keeper has one disk, which made the fork");
    let (hasher, tables, stores) = (fork.hasher, fork.tables.clone(), &shared.stores);
    let (dir, recycler) = (Home::new(&stores.dir, shard), stores.recycler.clone());
    let (volume, cache) = (shared.volume.clone(), stores.cache.clone());
    let loaded = Background::start(shared, shard, move |_| {
        dir.prepare(&volume).map_err(|_| Damaged("the storage is closed".into()))?;
        dir.load_linked(hasher, &tables, &volume, &recycler, &cache)
    });
    Box::new(Loading { loaded, shared: shared.clone(), wake })
}

impl Task<Box<dyn Store>> for Loading {
    fn poll(&mut self) -> Result<Option<Box<dyn Store>>, Damaged> {
        let Some(loaded) = self.loaded.poll()? else { return Ok(None) };
        Ok(Some(Box::new(ShardStore::stage(self.shared.clone(), loaded, self.wake.clone()))))
    }
}
