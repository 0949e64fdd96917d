//! The immutable part of a store, which its lane shares with the background threads.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, Expiry, Hasher, Key, RowFn, Table};

use super::bundle::Bundle;
use super::changes::Changes;
use super::dates::{Dates, by_period};
use super::disk_locator::DiskLocator;
use super::merge::Source;
use super::rewrite::Rewrites;
use super::run::Run;
use crate::damage;

/// A lane may wait for the disk this often for each new ID. Handing every ID to a reader would cost more.
const RARE_VAIN_READS: f64 = 1.0 / 256.0;

pub type PerTable<T> = [T; Table::ALL.len()];

/// Whether a table's rows change all the time. Its changed rows are also in memory, so that its changes
/// are never searched, and it is merged whole when it is stale.
pub fn is_resident(table: Table) -> bool {
    matches!(table, Table::State | Table::Metadata)
}

/// Whether a table's runs are searched by hash, within the index cache.
pub fn has_locators(table: Table) -> bool {
    table != Table::Metadata && !table.is_ordered()
}

/// A set of changes to one table.
#[derive(Clone)]
pub enum Layer {
    /// Waiting to be written as a run.
    Frozen(Arc<Changes>),
    Saved(Arc<Bundle>),
}

impl Layer {
    /// The rows of `layers`, without the memory that searching them takes.
    pub fn sources(layers: &[Self]) -> Vec<Source> {
        let of_one = |layer: &Self| match layer {
            Self::Frozen(changes) => vec![Source::Frozen(changes.clone())],
            Self::Saved(bundle) => bundle.runs.iter().cloned().map(Source::Run).collect(),
        };
        layers.iter().flat_map(of_one).collect()
    }

    /// What it takes in memory, or else on the disk.
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Frozen(changes) => changes.bytes() as u64,
            Self::Saved(bundle) => bundle.bytes(),
        }
    }

    pub fn disk_locator(layers: &[Self]) -> Option<&DiskLocator> {
        if let Self::Saved(oldest) = layers.first()? {
            oldest.disk_locator.as_deref()
        } else {
            None
        }
    }

    /// The newest value of a key in a table's layers.
    pub fn find(layers: &[Self], table: Table, key: Key) -> Result<Option<Vec<u8>>, Damaged> {
        let newest =
            Self::searched(layers, table, key).find_map(|layer| layer.get(key).transpose());
        Ok(newest.transpose()?.flatten())
    }

    /// Whether any of the layers has a value or a deletion for this key.
    pub fn has(layers: &[Self], table: Table, key: Key) -> bool {
        Self::searched(layers, table, key).any(|layer| matches!(layer.get(key), Ok(Some(_))))
    }

    /// Has the kernel start reading for [`Layer::find`], and does not wait for it.
    pub fn prefetch(layers: &[Self], table: Table, key: Key) {
        for layer in Self::searched(layers, table, key) {
            if let Self::Saved(bundle) = layer {
                bundle.prefetch(key.hash);
            }
        }
    }

    /// Newest first, and without those whose dates rule the key out.
    #[inline]
    fn searched<'a>(layers: &'a [Self], table: Table, key: Key) -> impl Iterator<Item = &'a Self> {
        let date = table.date_of(key.bytes);
        let has_date =
            move |it: &&Self| date.zip(it.dates()).is_none_or(|(one, all)| all.contain(one));
        let is_searchable = move |it: &&Self| !is_resident(table) || matches!(it, Self::Saved(_));
        layers.iter().rev().filter(is_searchable).filter(has_date)
    }

    #[inline]
    fn dates(&self) -> Option<Dates> {
        if let Self::Saved(bundle) = self { bundle.dates } else { None }
    }

    fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Frozen(this), Self::Frozen(other)) => Arc::ptr_eq(this, other),
            // The cache may have put a coarser bundle of the same runs in its place.
            (Self::Saved(this), Self::Saved(other)) => {
                (this.runs[0].file.id, this.runs.len()) == (other.runs[0].file.id, other.runs.len())
            }
            _ => false,
        }
    }

    fn get(&self, key: Key) -> Result<Option<Option<Vec<u8>>>, Damaged> {
        match self {
            Self::Frozen(changes) => Ok(changes.get(key).map(|value| value.map(<[u8]>::to_vec))),
            Self::Saved(bundle) => bundle.get(key),
        }
    }
}

pub struct Layers {
    pub shard: ShardId,
    pub hasher: Hasher,
    /// For each table, oldest first: its bundles of runs, and then its frozen changes.
    tables: PerTable<Mutex<Vec<Layer>>>,
    /// The file of each run that has been among them, until it has left the folder.
    files: Mutex<BTreeMap<u64, Weak<()>>>,
    pub frozen_bytes: AtomicUsize,
    /// Of the keys and values of the live state rows, as the lane last counted or estimated them.
    pub state_bytes: AtomicU64,
    pub has_cold_states: AtomicBool,
    pub is_saving: AtomicBool,
    /// Set when the lane has dropped the store, so that no more is written for it.
    pub is_abandoned: AtomicBool,
    /// Picks the rows that merges leave out.
    pub is_unwanted: Mutex<Option<RowFn<bool>>>,
    /// Picks the rows of history that have been dropped.
    pub is_dropped: Mutex<Option<RowFn<bool>>>,
    /// Whether the saved checkpoint may list runs that have since been dropped.
    pub has_dropped_runs: AtomicBool,
    pub rewrites: Rewrites,
    /// For each table, [`Expiry::period_s`].
    periods_s: PerTable<AtomicU32>,
    reads_often: AtomicBool,
    damage: OnceLock<Damaged>,
}

impl Layers {
    pub fn new(shard: ShardId, hasher: Hasher, tables: PerTable<Vec<Layer>>) -> Self {
        let this = Self {
            shard,
            hasher,
            tables: tables.map(Mutex::new),
            files: Mutex::default(),
            frozen_bytes: AtomicUsize::new(0),
            state_bytes: AtomicU64::new(0),
            has_cold_states: AtomicBool::new(false),
            is_saving: AtomicBool::new(false),
            is_abandoned: AtomicBool::new(false),
            is_unwanted: Mutex::default(),
            is_dropped: Mutex::default(),
            has_dropped_runs: AtomicBool::new(false),
            rewrites: Rewrites::default(),
            periods_s: Table::ALL.map(|_| u32::MAX.into()),
            reads_often: AtomicBool::new(false),
            damage: OnceLock::new(),
        };
        Table::ALL.into_iter().for_each(|table| this.note_files(&this.runs(table)));
        this.estimate_reads();
        this
    }

    pub fn of(&self, table: Table) -> Vec<Layer> {
        self.tables[table as usize].lock().clone()
    }

    pub fn bundles(&self, table: Table) -> Vec<Arc<Bundle>> {
        let bundles = self.of(table).into_iter().map_while(|layer| match layer {
            Layer::Saved(bundle) => Some(bundle),
            Layer::Frozen(_) => None,
        });
        bundles.collect()
    }

    pub fn runs(&self, table: Table) -> Vec<Arc<Run>> {
        self.bundles(table).iter().flat_map(|bundle| bundle.runs.clone()).collect()
    }

    fn note_files(&self, runs: &[Arc<Run>]) {
        let mut files = self.files.lock();
        files.retain(|_, file| file.strong_count() > 0);
        files.extend(runs.iter().map(|run| (run.file.id, run.file.presence())));
    }

    /// The files of the runs that have been replaced or dropped. A checkpoint or a reader may keep them.
    pub fn outdated_files(&self) -> Vec<Weak<()>> {
        let mut files = self.files.lock().clone();
        for table in &self.tables {
            for layer in &*table.lock() {
                if let Layer::Saved(bundle) = layer {
                    bundle.runs.iter().for_each(|run| _ = files.remove(&run.file.id));
                }
            }
        }
        files.into_values().collect()
    }

    pub fn push_frozen(&self, table: Table, changes: Arc<Changes>) {
        self.tables[table as usize].lock().push(Layer::Frozen(changes));
    }

    /// Puts `bundle` in the place of the adjacent layers that it was made from, unless it is empty.
    /// It is dropped if any of them has expired, or has been combined with others, in the meantime.
    pub fn replace(&self, table: Table, sources: &[Layer], bundle: Bundle) {
        let mut layers = self.tables[table as usize].lock();
        let are_sources = |some: &[Layer]| some.iter().zip(sources).all(|(a, b)| a.is(b));
        let Some(start) = layers.windows(sources.len()).position(are_sources) else { return };
        let bundle = Arc::new(bundle);
        let new = (bundle.rows() > 0).then(|| Layer::Saved(bundle.clone()));
        let _freed_after_the_lock: Vec<_> =
            layers.splice(start..start + sources.len(), new).collect();
        drop(layers);
        self.note_files(&bundle.runs);
        self.estimate_reads();
    }

    /// Divides a table's bundles into the groups that may be combined.
    pub fn by_period<'a>(&self, table: Table, all: &'a [Arc<Bundle>]) -> Vec<&'a [Arc<Bundle>]> {
        by_period(all, |it| it.dates, self.periods_s[table as usize].load(Ordering::Relaxed))
    }

    pub fn set_period(&self, table: Table, period_s: u32) {
        self.periods_s[table as usize].store(period_s.max(1), Ordering::Relaxed);
    }

    /// Drops the bundles of history that have no other rows than dropped ones. Rows lie in the order of
    /// their hashes, so a bundle that must stay nearly always shows that in its first block.
    pub fn drop_history(&self) -> Result<(), Damaged> {
        let Some(is_dropped) = self.is_dropped.lock().clone() else { return Ok(()) };
        'bundles: for bundle in self.bundles(Table::History) {
            for run in bundle.runs.iter().rev() {
                if !run.has_only(|key| is_dropped(Table::History, key, &[]))? {
                    continue 'bundles;
                }
            }
            let dropped = Layer::Saved(bundle);
            self.tables[Table::History as usize].lock().retain(|layer| !layer.is(&dropped));
            self.has_dropped_runs.store(true, Ordering::Relaxed);
        }
        Ok(())
    }

    /// Drops the bundles whose rows have all expired.
    pub fn expire(&self, table: Table, Expiry { before, period_s }: Expiry) {
        self.set_period(table, period_s);
        let has_expired = |layer: &mut Layer| layer.dates().is_some_and(|it| it.newest < before);
        let _freed_after_the_lock: Vec<_> =
            self.tables[table as usize].lock().extract_if(.., has_expired).collect();
    }

    /// Puts `bundle` in the place of the one with the same runs, unless a merge has taken that.
    pub fn swap_if_present(&self, table: Table, bundle: Bundle) {
        let mut other = Layer::Saved(Arc::new(bundle));
        let mut layers = self.tables[table as usize].lock();
        if let Some(layer) = layers.iter_mut().find(|layer| layer.is(&other)) {
            std::mem::swap(layer, &mut other);
        }
        drop(layers);
        self.estimate_reads();
    }

    pub fn get(&self, table: Table, key: Key) -> Result<Option<Vec<u8>>, Damaged> {
        Layer::find(&self.tables[table as usize].lock(), table, key)
    }

    /// Whether a key is found absent with no wait for the disk.
    pub fn is_seen_to_lack(&self, table: Table, key: Key) -> bool {
        Layer::searched(&self.tables[table as usize].lock(), table, key).all(|layer| match layer {
            Layer::Frozen(changes) => changes.get(key).is_none(),
            Layer::Saved(bundle) => bundle.is_seen_to_lack(key),
        })
    }

    /// Whether the locators alone show that no run has this state.
    pub fn rules_out_state(&self, hash: u64) -> bool {
        let may_have = |layer: &Layer| matches!(layer, Layer::Saved(it) if it.may_have(hash));
        !self.tables[Table::State as usize].lock().iter().any(may_have)
    }

    /// How many of a table's lists of changes are not yet in runs.
    pub fn frozen(&self, table: Table) -> usize {
        let layers = self.tables[table as usize].lock();
        layers.iter().rev().take_while(|layer| matches!(layer, Layer::Frozen(_))).count()
    }

    /// See [`Store::reads_often`](twinrun_proto::disk::Store::reads_often).
    pub fn reads_often(&self) -> bool {
        self.reads_often.load(Ordering::Relaxed)
    }

    /// Call this when the bundles have changed.
    fn estimate_reads(&self) {
        let newest_dated =
            self.bundles(Table::DatedIds).into_iter().rev().take_while(|it| it.is_spilled());
        let searched = self.bundles(Table::Ids).into_iter().chain(newest_dated);
        let vain_reads: f64 = searched.map(|bundle| bundle.vain_reads()).sum();
        self.reads_often.store(vain_reads > RARE_VAIN_READS, Ordering::Relaxed);
    }

    pub fn warm(&self, table: Table, hashes: &[u64]) {
        for layer in self.tables[table as usize].lock().iter() {
            match layer {
                Layer::Frozen(changes) => changes.warm(hashes),
                // Nearly all lookups are for new dates, which no merged run has.
                Layer::Saved(bundle) if table.is_dated() && !bundle.is_spilled() => {}
                Layer::Saved(bundle) => bundle.warm(hashes),
            }
        }
    }

    /// Makes every later read fail, which is how the keeper hears of damage that a background
    /// thread has found.
    pub fn report(&self, damage: Damaged) {
        damage::report!(shard = self.shard.0, %damage, "the store must be rebuilt from its peers");
        let _ = self.damage.set(damage);
    }

    pub fn check(&self) -> Result<(), Damaged> {
        self.damage.get().cloned().map_or(Ok(()), Err)
    }
}
