//! Adjacent runs that one search covers.
//!
//! A new ID must be absent from every run, and each separate search costs cache misses. Merging the
//! runs would copy all their rows. Bundling them merges only their locators, in memory, so rows can
//! stay where they were first written until their files are too many.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use smallvec::smallvec;
use twinrun_proto::disk::Damaged;

use super::locator::Locator;
use super::row::Key;
use super::run::Run;

/// A bundle with this many runs is full: it takes no more, and waits to be merged into one run.
const RUNS_WHEN_FULL: usize = if cfg!(test) { 12 } else { 256 };
/// The checkpoints of a quiet shard make small runs, which cost little to merge sooner.
const SMALL_RUNS_WHEN_FULL: usize = if cfg!(test) { 6 } else { 16 };
pub const SMALL_RUN_BYTES: u64 = if cfg!(test) { 256 } else { 1 << 20 };
/// A bundle is rebuilt when the newer ones hold this share of its rows. A higher number means
/// fewer bundles to search, and more rebuilding.
const REBUILD_SHARE: u64 = 8;

/// How to tell which runs may hold a key. A run's footer holds its own, so the order is fixed.
#[derive(Serialize, Deserialize)]
pub enum Guide {
    /// The table is resident, and its runs are never searched.
    None,
    /// Never written. It keeps the stored numbers of the variants that follow.
    Unused,
    /// Its prefixes are long enough for a full bundle.
    Spilled(Locator),
    /// Its prefixes are long enough for this run alone.
    Merged(Locator),
}

pub struct Bundle {
    /// Oldest first. There are several only if they were spilled.
    pub runs: Vec<Arc<Run>>,
    guide: Guide,
}

impl Bundle {
    pub fn of_one(run: Run, guide: Guide) -> Self {
        Self { runs: vec![Arc::new(run)], guide }
    }

    /// `parts` are adjacent, oldest first, and spilled.
    pub fn join(parts: &[Arc<Self>]) -> Self {
        let locators = parts.iter().map(|part| match &part.guide {
            Guide::Spilled(locator) => (locator, part.runs.len()),
            _ => unreachable!("only spilled runs are bundled"),
        });
        let guide = Guide::Spilled(Locator::merge(&locators.collect::<Vec<_>>()));
        Self { runs: parts.iter().flat_map(|part| part.runs.clone()).collect(), guide }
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
        let mut runs = match &self.guide {
            Guide::Spilled(locator) | Guide::Merged(locator) => locator.runs_of(key.hash),
            Guide::None | Guide::Unused => smallvec![0],
        };
        runs.sort_unstable();
        runs.into_iter().rev().find_map(|run| self.runs[run].get(key).transpose()).transpose()
    }

    pub fn warm(&self, hashes: &[u64]) {
        match &self.guide {
            Guide::Spilled(locator) | Guide::Merged(locator) => locator.warm(hashes),
            Guide::None | Guide::Unused => {}
        }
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
