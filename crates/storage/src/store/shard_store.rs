//! One shard's store, as its lane sees it.

use std::borrow::Cow;
use std::mem;
use std::ops::Range;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use twinrun_proto::disk::{
    Damaged, Expiry, Hasher, Key, Pin, RangeRows, Row, RowFn, Scan, Store, StoreFork, Table, Task,
    Walk,
};
use twinrun_proto::listing::name_row;
use twinrun_proto::parcels::Parcels;
use twinrun_proto::{ShardId, Timestamp};

use super::background::{Background, add_up};
use super::cache_upkeep::CacheUpkeep;
use super::changes::Changes;
use super::fetches::Fetches;
use super::fork::Fork;
use super::home::{Loaded, folder};
use super::layers::{Layer, Layers, is_resident};
use super::ordered::Ranges;
use super::parcels::Packing;
use super::read_ahead::Pass;
use super::rewrite::{PurgeNote, Stage};
use super::saver::Job;
use super::scan::LayerScan;
use super::tables::Tables;
use crate::{Shared, Wake};

/// A store is congested while this many spills' worth of its changes wait for the disk.
const CONGESTED_SPILLS: usize = 2;

pub struct ShardStore {
    layers: Arc<Layers>,
    tables: Tables,
    fetches: Fetches,
    upkeep: CacheUpkeep,
    /// True until the first checkpoint of a staged store.
    is_staged: bool,
    /// What the last rewrite has left to go.
    unpurged_files: Vec<Weak<()>>,
    wake: Wake,
    shared: Arc<Shared>,
}

impl ShardStore {
    pub fn open(shared: Arc<Shared>, shard: ShardId, wake: Wake) -> (Self, Option<Bytes>) {
        let Loaded { layers, tables, head, share } = shared.stores.load(shard);
        shared.stores.cache.track(&layers);
        let upkeep = CacheUpkeep::new(&shared, share, &layers, &tables);
        shared.stores.queue(shard, Job::Adopt(layers.clone()));
        (
            Self {
                layers,
                tables,
                fetches: Fetches::new(),
                upkeep,
                is_staged: false,
                unpurged_files: Vec::new(),
                wake,
                shared,
            },
            head,
        )
    }

    /// `loaded` is empty, or a fork of another store.
    pub fn stage(shared: Arc<Shared>, loaded: Loaded, wake: Wake) -> Self {
        let Loaded { layers, tables, share, .. } = loaded;
        shared.stores.mark_in_use(layers.shard);
        shared.stores.cache.track(&layers);
        let upkeep = CacheUpkeep::new(&shared, share, &layers, &tables);
        let store = Self {
            layers,
            tables,
            fetches: Fetches::new(),
            upkeep,
            is_staged: true,
            unpurged_files: Vec::new(),
            wake,
            shared,
        };
        for table in Table::ALL {
            for layer in store.layers.of(table) {
                if let Layer::Frozen(changes) = layer {
                    store.spill(table, changes);
                }
            }
        }
        store
    }

    fn queue(&self, job: Job) {
        self.shared.stores.queue(self.layers.shard, job);
    }

    /// Turns a table's changes into a layer, in constant time, and has it written.
    fn freeze(&mut self, table: Table) {
        let Some(changes) = self.tables.take_changes(table).map(Arc::new) else { return };
        self.layers.push_frozen(table, changes.clone());
        self.spill(table, changes);
    }

    fn spill(&self, table: Table, changes: Arc<Changes>) {
        if !self.tables.states.is_cold() {
            self.layers.state_bytes.store(self.tables.states.rows().row_bytes(), Ordering::Relaxed);
        }
        self.layers.frozen_bytes.fetch_add(changes.bytes(), Ordering::Relaxed);
        let (layers, wake) = (self.layers.clone(), self.wake.clone());
        self.queue(Job::Spill { layers, table, changes, wake });
    }

    fn rewrite_table(&self, table: Table) {
        self.layers.rewrites.set(table, Stage::Asked);
        self.queue(Job::Rewrite(self.layers.clone(), table));
    }

    fn purge_note(&self, erased_at: Timestamp) -> PurgeNote {
        let folder = folder(&self.shared.stores.dir, self.layers.shard);
        PurgeNote::new(&folder, self.layers.hasher, erased_at)
    }

    fn pass<'a>(&'a self, tables: &'a [Table]) -> Pass<'a> {
        let (wake, starter) = (self.wake.clone(), &self.shared.stores.scanners);
        Pass { layers: &self.layers, tables, wake, starter }
    }

    fn freeze_all(&mut self) {
        Table::ALL.into_iter().for_each(|table| self.freeze(table));
    }
}

impl Store for ShardStore {
    fn hasher(&self) -> Hasher {
        self.layers.hasher
    }

    fn read(&mut self, table: Table, key: Key) -> Result<Option<Cow<'_, [u8]>>, Damaged> {
        self.layers.check()?;
        Ok(match self.tables.get(table, key) {
            Some(value) => value.map(Cow::Borrowed),
            None if self.fetches.is_absent(table, key) => None,
            None => {
                if table == Table::State {
                    self.shared
                        .stores
                        .cache
                        .budget
                        .unfetched_states
                        .fetch_add(1, Ordering::Relaxed);
                }
                self.layers.get(table, key)?.map(Cow::Owned)
            }
        })
    }

    fn warm(&mut self, table: Table, hashes: &[u64]) {
        self.tables.warm(table, hashes);
        if !is_resident(table) {
            self.layers.warm(table, hashes);
        }
    }

    fn reads_often(&self) -> bool {
        self.layers.reads_often()
    }

    fn has_cold_states(&self) -> bool {
        self.tables.states.is_cold()
    }

    fn has_state(&mut self, key: Key) -> bool {
        if self.tables.states.has(key) {
            return true;
        }
        // A new entity need not wait for a reader.
        let is_new = self.layers.rules_out_state(key.hash);
        if is_new {
            self.tables.states.admit(key, None);
        }
        // A read of a damaged store fails at once.
        is_new || self.layers.check().is_err()
    }

    fn fetch(&mut self, keys: &[(Table, Key)], pin: &Pin) -> u64 {
        let Self { tables, layers, shared, .. } = self;
        let states =
            Vec::from_iter(keys.iter().filter(|it| it.0 == Table::State).map(|it| it.1.hash));
        if !states.is_empty() {
            shared
                .stores
                .cache
                .budget
                .fetched_states
                .fetch_add(states.len() as u64, Ordering::Relaxed);
            tables.states.pin(pin, states);
            self.upkeep.note_added(0, layers, tables);
        }
        let keys = keys.iter().copied().filter(|(table, key)| tables.get(*table, *key).is_none());
        self.fetches.start(keys, pin, layers, &shared.stores.readers, &self.wake)
    }

    fn fetched(&mut self) -> u64 {
        self.fetches.poll(&mut self.tables.states)
    }

    fn warm_for_write(&mut self, table: Table, hashes: &[u64]) {
        self.tables.warm(table, hashes);
    }

    fn write(&mut self, table: Table, key: Key, value: Option<&[u8]>) {
        if table == Table::State {
            // If the old state is not in memory, the name is written again, which does no harm.
            let name = name_row(value);
            if self.tables.states.get(key).map(name_row) != Some(name) {
                self.write(Table::Names, key, name);
            }
        } else if !is_resident(table) {
            self.fetches.forget(table, key);
        }
        self.tables.put(table, key, value);
        if self.tables.changed_bytes(table) >= self.upkeep.spill_bytes {
            self.freeze(table);
        }
        let bytes = key.bytes.len() + value.map_or(0, <[u8]>::len);
        self.upkeep.note_added(bytes, &self.layers, &mut self.tables);
    }

    fn book(&mut self, keys: Range<&[u8]>, limit: usize) -> Result<Vec<Row>, Damaged> {
        self.layers.check()?;
        Ok(self.tables.book(keys, limit))
    }

    fn ranges(
        &mut self,
        table: Table,
        keys: &[Range<Bytes>],
        walk: Walk,
    ) -> Result<RangeRows, Damaged> {
        self.layers.check()?;
        Ranges::of(table, keys, walk, self.tables.changes(table), &self.layers).read()
    }

    fn ranges_apart(
        &mut self,
        table: Table,
        keys: &[Range<Bytes>],
        walk: Walk,
    ) -> Box<dyn Task<RangeRows>> {
        let ranges = Ranges::of(table, keys, walk, self.tables.changes(table), &self.layers);
        self.shared.stores.range_readers.start(self.layers.shard, ranges, self.wake.clone())
    }

    fn checkpoint(&mut self, head: Bytes) {
        self.freeze_all();
        self.layers.has_dropped_runs.store(false, Ordering::Relaxed);
        self.layers.is_saving.store(true, Ordering::Release);
        let (layers, wake) = (self.layers.clone(), self.wake.clone());
        let takes_over = mem::take(&mut self.is_staged);
        self.queue(Job::Checkpoint { layers, head, takes_over, wake });
    }

    fn is_saving(&self) -> bool {
        self.layers.is_saving.load(Ordering::Acquire)
    }

    fn check(&self) -> Result<(), Damaged> {
        self.layers.check()
    }

    fn verify_checkpoint(&mut self) {
        self.queue(Job::Verify(self.layers.clone()));
    }

    fn is_congested(&self) -> bool {
        let waiting = self.layers.frozen_bytes.load(Ordering::Relaxed);
        waiting >= CONGESTED_SPILLS * self.upkeep.spill_bytes
    }

    fn state_bytes(&self) -> u64 {
        match &self.tables.states {
            _ if self.tables.is_evicting() => 0,
            states if states.is_cold() => self.layers.state_bytes.load(Ordering::Relaxed),
            states => states.rows().row_bytes(),
        }
    }

    fn file_bytes(&self, table: Table) -> u64 {
        self.layers.bundles(table).iter().map(|it| it.bytes()).sum()
    }

    fn scan(&mut self) -> Box<dyn Scan> {
        self.freeze_all();
        Box::new(LayerScan::start(self.pass(&Table::AGREED), None))
    }

    fn scan_picked(&mut self, tables: &[Table], is_picked: RowFn<bool>) -> Box<dyn Scan> {
        tables.iter().for_each(|table| self.freeze(*table));
        Box::new(LayerScan::start(self.pass(tables), Some(is_picked)))
    }

    fn parcels(&mut self, is_left_out: RowFn<bool>, parcel_bytes: usize) -> Box<dyn Parcels> {
        self.freeze_all();
        Box::new(Packing::start(self.pass(&Table::AGREED), is_left_out, parcel_bytes))
    }

    fn fork(&mut self) -> StoreFork {
        self.freeze_all();
        Arc::new(Fork::of(&self.layers, self.shared.clone()))
    }

    fn add_up(&mut self, tables: &[Table], term: RowFn<u64>) -> Box<dyn Task<u64>> {
        tables.iter().for_each(|table| self.freeze(*table));
        Box::new(add_up(&self.shared, &self.layers, tables, term))
    }

    fn shed(&mut self, is_unwanted: RowFn<bool>) {
        self.queue(Job::Shed(self.layers.clone(), is_unwanted.clone()));
        self.upkeep.note_shed(is_unwanted.clone(), &self.layers);
        self.tables.shed(is_unwanted);
    }

    fn expire(&mut self, table: Table, expiry: Expiry) {
        self.queue(Job::Expire(self.layers.clone(), table, expiry));
    }

    fn drop_history(&mut self, is_dropped: Option<RowFn<bool>>, period_s: Option<u32>) {
        self.queue(Job::DropHistory(self.layers.clone(), is_dropped, period_s.unwrap_or(u32::MAX)));
    }

    fn wants_checkpoint(&self) -> bool {
        self.layers.has_dropped_runs.load(Ordering::Relaxed)
    }

    fn read_apart(&mut self, table: Table, keys: Vec<Bytes>) -> Box<dyn Task<Vec<Row>>> {
        let (hasher, layers) = (self.layers.hasher, self.layers.of(table));
        let recent = |key: &Bytes| Some(self.tables.get(table, hasher.key(key))?.map(Vec::from));
        let recent = Vec::from_iter(keys.iter().map(recent));
        Box::new(Background::start(&self.shared, self.layers.shard, move |_| {
            let mut rows = Vec::new();
            for (key, recent) in keys.into_iter().zip(recent) {
                let value =
                    recent.map_or_else(|| Layer::find(&layers, table, hasher.key(&key)), Ok)?;
                rows.extend(value.map(|value| Row { table, key, value: value.into() }));
            }
            Ok(rows)
        }))
    }

    fn begin_purge(&mut self, erased_at: Timestamp, is_dropped: RowFn<bool>) -> bool {
        self.shared.stores.recycler.leave_no_remains();
        if self.purge_note(erased_at).exists() {
            return false;
        }
        *self.layers.rewrites.is_dropped.lock() = Some(is_dropped);
        self.freeze_all();
        Table::ALL.into_iter().for_each(|table| self.rewrite_table(table));
        true
    }

    fn is_rewriting(&mut self) -> bool {
        let stages = Table::ALL.map(|table| (table, self.layers.rewrites.of(table)));
        for (table, _) in stages.iter().filter(|(_, stage)| *stage == Stage::Failed) {
            self.rewrite_table(*table);
        }
        let is_done = stages.iter().all(|(_, stage)| *stage == Stage::Done);
        if is_done {
            self.unpurged_files = self.layers.outdated_files();
        }
        !is_done
    }

    fn has_unpurged_files(&self) -> bool {
        self.unpurged_files.iter().any(|file| file.strong_count() > 0)
    }

    fn finish_purge(&mut self, erased_at: Timestamp) {
        self.queue(Job::FinishPurge(self.purge_note(erased_at)));
    }

    fn evict(&mut self) -> bool {
        self.tables.evict();
        self.upkeep.estimate_states(&self.shared, &self.layers);
        self.upkeep.tend(&self.layers, &mut self.tables) || self.tables.is_evicting()
    }
}

impl Drop for ShardStore {
    /// Freeing millions of rows and deleting files would stall the lane.
    fn drop(&mut self) {
        self.layers.is_abandoned.store(true, Ordering::Relaxed);
        let empty = Loaded::empty(self.layers.shard);
        let layers = mem::replace(&mut self.layers, empty.layers);
        let tables = mem::replace(&mut self.tables, empty.tables);
        self.queue(Job::Discard(Box::new((layers, tables))));
    }
}
