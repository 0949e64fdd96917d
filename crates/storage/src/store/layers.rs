//! The immutable part of a store, which its lane shares with the background threads.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, Table};

use super::changes::Changes;
use super::row::{Hasher, Key};
use super::run::Run;

/// In the order of their discriminants, which index the arrays that have an item for each.
pub const TABLES: [Table; 3] = [Table::State, Table::Ids, Table::Book];

/// Whether all of a table's rows are also in memory, so that its runs are never searched.
pub fn is_resident(table: Table) -> bool {
    table != Table::Ids
}

/// Encoded rows in key order.
pub type Blocks<'a> = Box<dyn Iterator<Item = Result<Bytes, Damaged>> + 'a>;

/// A set of changes to one table.
#[derive(Clone)]
pub enum Layer {
    /// Waiting to be written as a run.
    Frozen(Arc<Changes>),
    Run(Arc<Run>),
}

impl Layer {
    pub fn rows(&self) -> u64 {
        match self {
            Self::Frozen(changes) => changes.rows() as u64,
            Self::Run(run) => run.info.rows,
        }
    }

    pub fn bytes(&self) -> u64 {
        match self {
            Self::Frozen(changes) => changes.bytes() as u64,
            Self::Run(run) => run.bytes(),
        }
    }

    pub fn blocks(&self) -> Blocks<'_> {
        match self {
            Self::Frozen(changes) => Box::new(changes.sorted_blocks().map(Ok)),
            Self::Run(run) => Box::new(run.blocks()),
        }
    }

    fn is(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Frozen(this), Self::Frozen(other)) => Arc::ptr_eq(this, other),
            (Self::Run(this), Self::Run(other)) => Arc::ptr_eq(this, other),
            _ => false,
        }
    }

    #[inline]
    fn may_hold(&self, hash: u64) -> bool {
        match self {
            Self::Frozen(_) => true,
            Self::Run(run) => run.may_hold(hash),
        }
    }

    fn get(&self, key: Key) -> Result<Option<Option<Vec<u8>>>, Damaged> {
        match self {
            Self::Frozen(changes) => Ok(changes.get(key).map(|value| value.map(<[u8]>::to_vec))),
            Self::Run(run) => run.get(key),
        }
    }
}

pub struct Layers {
    pub shard: ShardId,
    pub hasher: Hasher,
    /// For each table, oldest first: its runs, and then its frozen changes.
    tables: [Mutex<Vec<Layer>>; 3],
    pub frozen_bytes: AtomicUsize,
    pub is_saving: AtomicBool,
    /// Set when the lane has dropped the store, so that no more is written for it.
    pub is_abandoned: AtomicBool,
    damage: OnceLock<Damaged>,
}

impl Layers {
    pub fn new(shard: ShardId, hasher: Hasher, tables: [Vec<Layer>; 3]) -> Self {
        Self {
            shard,
            hasher,
            tables: tables.map(Mutex::new),
            frozen_bytes: AtomicUsize::new(0),
            is_saving: AtomicBool::new(false),
            is_abandoned: AtomicBool::new(false),
            damage: OnceLock::new(),
        }
    }

    pub fn of(&self, table: Table) -> Vec<Layer> {
        self.tables[table as usize].lock().clone()
    }

    pub fn runs(&self, table: Table) -> Vec<Arc<Run>> {
        let runs = self.of(table).into_iter().map_while(|layer| match layer {
            Layer::Run(run) => Some(run),
            Layer::Frozen(_) => None,
        });
        runs.collect()
    }

    pub fn push_frozen(&self, table: Table, changes: Arc<Changes>) {
        self.frozen_bytes.fetch_add(changes.bytes(), Ordering::Relaxed);
        self.tables[table as usize].lock().push(Layer::Frozen(changes));
    }

    /// Puts `run` in the place of the adjacent layers that it was made from. The caller's
    /// references keep those from being freed under the lock.
    pub fn replace(&self, table: Table, sources: &[Layer], run: Run) {
        let mut layers = self.tables[table as usize].lock();
        let start = layers.iter().position(|layer| layer.is(&sources[0]));
        let start = start.expect("a layer is replaced by one thread only");
        layers.splice(start..start + sources.len(), [Layer::Run(Arc::new(run))]);
    }

    pub fn get(&self, table: Table, key: Key) -> Result<Option<Vec<u8>>, Damaged> {
        let layers = self.tables[table as usize].lock();
        for group in layers.rchunks(u64::BITS as usize) {
            // Each filter costs a cache miss. Asking them all first lets the misses overlap.
            let may_hold = |layer: &Layer| u64::from(layer.may_hold(key.hash));
            let mut candidates = group.iter().fold(0, |bits, layer| bits << 1 | may_hold(layer));
            while candidates != 0 {
                let newest = group.len() - 1 - candidates.trailing_zeros() as usize;
                if let Some(value) = group[newest].get(key)? {
                    return Ok(value);
                }
                candidates &= candidates - 1;
            }
        }
        Ok(None)
    }

    pub fn warm(&self, table: Table, hashes: &[u64]) {
        for layer in self.tables[table as usize].lock().iter() {
            match layer {
                Layer::Frozen(changes) => changes.warm(hashes),
                Layer::Run(run) => run.footer.filter.iter().for_each(|filter| filter.warm(hashes)),
            }
        }
    }

    /// Makes every later read fail, which is how the keeper hears of damage that a background
    /// thread has found.
    pub fn report(&self, damage: Damaged) {
        tracing::error!(shard = self.shard.0, %damage, "the store must be rebuilt from its peers");
        let _ = self.damage.set(damage);
    }

    pub fn check(&self) -> Result<(), Damaged> {
        self.damage.get().cloned().map_or(Ok(()), Err)
    }
}
