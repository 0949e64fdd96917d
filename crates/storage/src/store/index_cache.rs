//! Bounds the memory that finding IDs, history pages and cold states takes.
//!
//! Nearly every lookup is for a new, random ID, so there is no hot part of an index to keep. A cache
//! that held half of each locator would send half of all lookups to the disk. This one holds all of
//! every locator, with fewer bits of each hash. Each bit that goes only doubles the small share of
//! lookups that read a block in vain. The files keep every bit, so more memory helps at the next start.
//!
//! One number governs all of a keeper's stores: the *precision*, which is the most bits of a hash
//! that any locator keeps. A lookup then reads in vain `rows / 2^precision` times, however its shard's
//! rows are divided between runs. When that is too often, the merger gives the shard's older IDs a
//! [locator on the disk](super::disk_locator), which takes no memory.

use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use parking_lot::{Mutex, MutexGuard};
use twinrun_proto::disk::Table;

use super::bundle::{Bundle, Footprint, SPILLED_PRECISION_MIN};
use super::layers::{Layers, has_locators};
use super::locator::PREFIX_BITS_MAX;
use crate::budget::Budget;

/// Writing or loading a run holds its whole locator twice over, which is a tenth of the run's size.
/// So merges stop at a size for which that is half of the cache.
const MERGED_BYTES_PER_CACHE_BYTE: u64 = 5;
/// Footers that are larger than this share of the cache are loaded one at a time.
const PARALLEL_FOOTER_SHARE: u64 = 64;

static VAIN_READS: AtomicU64 = AtomicU64::new(0);

/// How many times this process has read a run for a key that it did not hold.
pub fn vain_reads() -> u64 {
    VAIN_READS.load(Relaxed)
}

pub fn note_vain_read() {
    VAIN_READS.fetch_add(1, Relaxed);
}

pub struct IndexCache {
    bytes: u64,
    /// It is told how much of that is in use.
    pub budget: Arc<Budget>,
    precision: AtomicU32,
    stores: Mutex<Vec<Weak<Layers>>>,
    loading: Mutex<()>,
}

impl IndexCache {
    /// `stored` describes the runs that are about to be loaded.
    pub fn new(bytes: u64, budget: Arc<Budget>, stored: &[Footprint]) -> Self {
        let (precision, stores, loading) = Default::default();
        let this = Self { bytes, budget, precision, stores, loading };
        this.choose_precision(stored);
        this
    }

    fn choose_precision(&self, footprints: &[Footprint]) -> u32 {
        let precision = precision_within(self.bytes, footprints);
        self.precision.store(precision, Relaxed);
        self.budget
            .locators
            .store(footprints.iter().map(|it| it.bytes_at(precision)).sum(), Relaxed);
        precision
    }

    pub fn track(&self, layers: &Arc<Layers>) {
        let mut stores = self.stores.lock();
        stores.retain(|store| store.strong_count() > 0 && store.as_ptr() != Arc::as_ptr(layers));
        stores.push(Arc::downgrade(layers));
    }

    pub fn merged_bytes_max(&self) -> u64 {
        self.bytes.saturating_mul(MERGED_BYTES_PER_CACHE_BYTE)
    }

    /// To be held while a footer of this size is loaded.
    pub fn loading_turn(&self, footer_bytes: u64) -> Option<MutexGuard<'_, ()>> {
        (footer_bytes > self.bytes / PARALLEL_FOOTER_SHARE).then(|| self.loading.lock())
    }

    /// Cuts a run that was just written or loaded down to the present precision.
    pub fn admit(&self, table: Table, bundle: Bundle) -> Bundle {
        let coarser = || bundle.coarsened(self.precision.load(Relaxed));
        has_locators(table).then(coarser).flatten().unwrap_or(bundle)
    }

    /// Lowers the precision until all stores fit. Only the thread that joins bundles may call this.
    pub fn fit(&self) {
        let stores: Vec<_> = self.stores.lock().iter().filter_map(Weak::upgrade).collect();
        let searched = || Table::ALL.into_iter().filter(|table| has_locators(*table));
        let tables = || stores.iter().flat_map(|store| searched().map(move |it| (store, it)));
        let bundles = tables().flat_map(|(store, table)| store.bundles(table));
        let footprints: Vec<_> = bundles.map(|bundle| bundle.footprint()).collect();
        let precision = self.choose_precision(&footprints);
        for (store, table) in tables() {
            for bundle in store.bundles(table) {
                if let Some(coarser) = bundle.coarsened(precision) {
                    store.swap_if_present(table, coarser);
                }
            }
        }
    }
}

#[cfg(test)]
impl IndexCache {
    pub fn used_bytes(&self) -> u64 {
        self.id_bundles().iter().map(|bundle| bundle.measured_bytes()).sum()
    }

    pub fn disk_locators(&self) -> Vec<Arc<super::disk_locator::DiskLocator>> {
        self.id_bundles().iter().filter_map(|bundle| bundle.disk_locator.clone()).collect()
    }

    fn id_bundles(&self) -> Vec<Arc<Bundle>> {
        let stores: Vec<_> = self.stores.lock().iter().filter_map(Weak::upgrade).collect();
        stores.iter().flat_map(|store| store.bundles(Table::Ids)).collect()
    }
}

fn precision_within(bytes: u64, footprints: &[Footprint]) -> u32 {
    let fits = |&bits: &u32| {
        let of = |is_spilled| {
            let alike = footprints.iter().filter(|it| it.is_spilled == is_spilled);
            alike.map(|it| it.bytes_at(bits)).sum::<u64>()
        };
        // Spilled runs have a floor. If that fills the cache, the rest must not be left with nothing.
        let is_at_floor = bits <= SPILLED_PRECISION_MIN;
        of(false) + of(true).min(if is_at_floor { bytes / 2 } else { u64::MAX }) <= bytes
    };
    (1..=PREFIX_BITS_MAX).rev().find(fits).unwrap_or(1)
}
