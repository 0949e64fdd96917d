//! Adjacent runs that one search covers.
//!
//! A new ID must be absent from every run, and each separate search costs cache misses. Merging the
//! runs would copy all their rows. Bundling them merges only their locators, in memory, so rows can
//! stay where they were first written until their files are too many.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::{SmallVec, smallvec};
use twinrun_proto::disk::{Damaged, Key};

use super::dates::Dates;
use super::disk_locator::DiskLocator;
use super::locator::{Locator, PREFIX_BITS_MAX};
use super::run::{BlockStart, Run, RunInfo};
use super::run_writer::{MERGED_MARGIN_BITS, SPILLED_PREFIX_BITS};

/// A bundle with this many runs is full: it takes no more, and waits to be merged into one run.
const RUNS_WHEN_FULL: usize = if cfg!(test) { 12 } else { 64 };
/// The checkpoints of a quiet shard make small runs, which cost little to merge sooner.
const SMALL_RUNS_WHEN_FULL: usize = if cfg!(test) { 6 } else { 16 };
pub const SMALL_RUN_BYTES: u64 = if cfg!(test) { 256 } else { 1 << 20 };
/// A bundle is rebuilt when the newer ones hold this share of its rows. A higher number means
/// fewer bundles to search, and more rebuilding.
const REBUILD_SHARE: u64 = 8;
/// However small the cache, a full bundle mistakes only one absent key in 100. A shard has few.
pub const SPILLED_PRECISION_MIN: u32 = if cfg!(test) { 8 } else { 30 };
/// Bounds what one lookup reads. The block index then takes a byte for every 50 IDs.
const STRIDE_MAX: u64 = 8;
/// About what a block takes in its file.
const STORED_BLOCK_BYTES: u64 = if cfg!(test) { 128 } else { 4 << 10 };

/// How to tell which runs may hold a key. A run's footer holds its own, so the order is fixed.
#[derive(Serialize, Deserialize)]
pub enum Guide {
    /// The run is of the book, or holds states and is older than format 8. Or the cache has no room for a guide.
    None,
    /// Never written. It keeps the stored numbers of the variants that follow.
    Unused,
    /// Its prefixes are long enough for a full bundle.
    Spilled(Locator),
    /// Its prefixes are long enough for this run alone.
    Merged(Locator),
}

pub struct Bundle {
    /// Oldest first. There are several only if they were spilled, or have a locator on the disk.
    pub runs: Vec<Arc<Run>>,
    guide: Guide,
    /// Of all its runs, if their table is dated.
    pub dates: Option<Dates>,
    /// In place of a guide. Only the oldest bundle of [`Table::Ids`](twinrun_proto::disk::Table::Ids) may have one.
    pub disk_locator: Option<Arc<DiskLocator>>,
}

/// What decides the memory that a bundle's locator and block indexes take.
#[derive(Clone, Copy)]
pub struct Footprint {
    rows: u64,
    runs: usize,
    blocks: u64,
    pub is_spilled: bool,
    is_located_on_disk: bool,
}

impl Footprint {
    /// An estimate, for a run whose footer has not been read.
    pub fn of_stored(run: &RunInfo, is_located_on_disk: bool) -> Self {
        let blocks = run.footer.start.div_ceil(STORED_BLOCK_BYTES);
        Self { rows: run.rows, runs: 1, blocks, is_spilled: false, is_located_on_disk }
    }

    /// The length of its locator's prefixes, if it keeps one, and the stride of its block index.
    ///
    /// With fewer prefixes than rows, a locator rules out little. Past that point it is dropped, and
    /// the block index is halved for each of the next few bits.
    fn plan(self, precision: u32) -> (Option<u32>, u64) {
        let row_bits = self.rows.next_power_of_two().ilog2();
        match row_bits.saturating_sub(precision) {
            _ if self.is_spilled => (Some(precision.max(SPILLED_PRECISION_MIN)), 1),
            0 => ((!self.is_located_on_disk).then_some(precision), 1),
            lacking => (None, STRIDE_MAX.min(1 << (lacking - 1))),
        }
    }

    /// With all of its locator in memory.
    pub fn wanted_bytes(self) -> u64 {
        Self { is_located_on_disk: false, ..self }.bytes_at(PREFIX_BITS_MAX)
    }

    pub fn bytes_at(self, precision: u32) -> u64 {
        let (prefix_bits, stride) = self.plan(precision);
        let row_bits = self.rows.next_power_of_two().ilog2();
        let merged_bits = if self.is_spilled { 0 } else { row_bits + MERGED_MARGIN_BITS };
        let stored_bits = SPILLED_PREFIX_BITS.max(merged_bits);
        let locator = |bits: u32| Locator::bytes_for(self.rows, self.runs, bits.min(stored_bits));
        prefix_bits.map_or(0, locator)
            + self.blocks.div_ceil(stride) * size_of::<BlockStart>() as u64
    }
}

impl Bundle {
    pub fn of_one(run: Run, guide: Guide) -> Self {
        Self { dates: run.dates, runs: vec![Arc::new(run)], guide, disk_locator: None }
    }

    pub fn located_on_disk(runs: Vec<Arc<Run>>, locator: DiskLocator) -> Self {
        Self { runs, guide: Guide::None, dates: None, disk_locator: Some(Arc::new(locator)) }
    }

    /// `parts` are adjacent, oldest first, and spilled.
    pub fn join(parts: &[Arc<Self>]) -> Self {
        let locators = parts.iter().map(|part| match &part.guide {
            Guide::Spilled(locator) => (locator, part.runs.len()),
            _ => unreachable!("only spilled runs are bundled"),
        });
        let guide = Guide::Spilled(Locator::merge(&locators.collect::<Vec<_>>(), u32::MAX));
        let dates = parts.iter().filter_map(|part| part.dates).reduce(Dates::union);
        Self {
            runs: parts.iter().flat_map(|part| part.runs.clone()).collect(),
            guide,
            dates,
            disk_locator: None,
        }
    }

    pub fn footprint(&self) -> Footprint {
        let blocks = self.runs.iter().map(|run| run.blocks.len() as u64 * run.stride).sum();
        Footprint {
            rows: self.rows(),
            runs: self.runs.len(),
            blocks,
            is_spilled: self.is_spilled(),
            is_located_on_disk: self.disk_locator.is_some(),
        }
    }

    #[cfg(test)]
    pub fn measured_bytes(&self) -> u64 {
        let indexes = self.runs.iter().map(|run| size_of_val(&*run.blocks) as u64).sum::<u64>();
        indexes + self.locator().map_or(0, Locator::measured_bytes)
    }

    /// The same runs in less memory, unless they are within `precision` already.
    pub fn coarsened(&self, precision: u32) -> Option<Self> {
        let (prefix_bits, stride) = self.footprint().plan(precision);
        let Some(bits) = prefix_bits else {
            let thinned = |run: &Arc<Run>| Arc::new(run.thinned(stride.max(run.stride)));
            let is_finer =
                self.locator().is_some() || self.runs.iter().any(|it| it.stride < stride);
            return is_finer.then(|| Self {
                runs: self.runs.iter().map(thinned).collect(),
                guide: Guide::None,
                dates: self.dates,
                disk_locator: self.disk_locator.clone(),
            });
        };
        let finer = self.locator().filter(|locator| locator.prefix_bits() > bits)?;
        let locator = Locator::merge(&[(finer, self.runs.len())], bits);
        let guide =
            if self.is_spilled() { Guide::Spilled(locator) } else { Guide::Merged(locator) };
        Some(Self { runs: self.runs.clone(), guide, dates: self.dates, disk_locator: None })
    }

    fn locator(&self) -> Option<&Locator> {
        match &self.guide {
            Guide::Spilled(locator) | Guide::Merged(locator) => Some(locator),
            Guide::None | Guide::Unused => None,
        }
    }

    /// The runs that may hold a row with this hash.
    #[inline]
    fn runs_of(&self, hash: u64) -> SmallVec<[usize; 2]> {
        let mut runs = match (self.locator(), &self.disk_locator) {
            (Some(in_memory), _) => in_memory.runs_of(hash),
            (None, Some(on_disk)) => on_disk.runs_of(hash),
            (None, None) => smallvec![0],
        };
        runs.sort_unstable();
        runs.dedup();
        runs
    }

    pub fn rows(&self) -> u64 {
        self.runs.iter().map(|run| run.info.rows).sum()
    }

    pub fn bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.bytes()).sum()
    }

    pub fn row_bytes(&self) -> u64 {
        self.runs.iter().map(|run| run.trailer.row_bytes).sum()
    }

    pub fn is_spilled(&self) -> bool {
        matches!(self.guide, Guide::Spilled(_))
    }

    fn can_grow(&self) -> bool {
        let runs = self.runs.len();
        let is_small = self.bytes() < runs as u64 * SMALL_RUN_BYTES;
        self.is_spilled() && runs < if is_small { SMALL_RUNS_WHEN_FULL } else { RUNS_WHEN_FULL }
    }

    /// `Some(None)` is a deletion.
    pub fn get(&self, key: Key) -> Result<Option<Option<Vec<u8>>>, Damaged> {
        let mut newest_first = self.runs_of(key.hash).into_iter().rev();
        newest_first.find_map(|run| self.runs[run].get(key).transpose()).transpose()
    }

    /// Whether a later run than this one is known to have a version of the row.
    pub fn has_after(&self, run: usize, key: Key) -> bool {
        let mut later = self.runs_of(key.hash).into_iter().filter(|it| *it > run);
        later.any(|it| matches!(self.runs[it].get(key), Ok(Some(_))))
    }

    /// False if its locator in memory rules the hash out.
    pub fn may_have(&self, hash: u64) -> bool {
        self.locator().is_none_or(|locator| !locator.runs_of(hash).is_empty())
    }

    pub fn warm(&self, hashes: &[u64]) {
        self.locator().inspect(|locator| locator.warm(hashes));
    }

    /// Whether memory and the page cache show that it has no row with this key.
    pub fn is_seen_to_lack(&self, key: Key) -> bool {
        match &self.disk_locator {
            Some(locator) => locator.is_seen_to_lack(key.hash),
            None => self.runs_of(key.hash).iter().all(|run| self.runs[*run].is_seen_to_lack(key)),
        }
    }

    /// Has the kernel start the first read of [`Bundle::get`], and does not wait for it.
    pub fn prefetch(&self, hash: u64) {
        match &self.disk_locator {
            Some(locator) => locator.prefetch(hash),
            None => self.runs_of(hash).into_iter().for_each(|run| self.runs[run].prefetch(hash)),
        }
    }

    /// How often the lookup of an absent key reads the disk, on average.
    pub fn vain_reads(&self) -> f64 {
        self.locator().map_or(1.0, |it| self.rows() as f64 / f64::from(it.prefix_bits()).exp2())
    }
}

/// Splits a table's bundles into the older ones, which only a merge may replace, and the newer
/// ones, which only bundling may. So the two never take the same bundle.
pub fn split_settled(bundles: &[Arc<Bundle>]) -> (&[Arc<Bundle>], &[Arc<Bundle>]) {
    bundles.split_at(bundles.iter().rposition(|bundle| !bundle.can_grow()).map_or(0, |at| at + 1))
}

/// The adjacent bundles that should become one now, if any.
pub fn due_to_join(bundles: &[Arc<Bundle>]) -> Option<&[Arc<Bundle>]> {
    let (_, growing) = split_settled(bundles);
    let mut runs = 0;
    let fill_one = growing.iter().position(|bundle| {
        runs += bundle.runs.len();
        runs >= RUNS_WHEN_FULL
    });
    if let Some(last) = fill_one {
        return Some(&growing[..=last]);
    }
    let mut tails = (0..growing.len().saturating_sub(1)).map(|start| &growing[start..]);
    tails.find(|tail| {
        let newer: u64 = tail[1..].iter().map(|bundle| bundle.rows()).sum();
        newer * REBUILD_SHARE >= tail[0].rows()
    })
}
