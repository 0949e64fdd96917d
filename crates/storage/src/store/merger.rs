//! The threads that bundle runs so that lookups are quick, and merge them so that files are few and
//! old versions are dropped.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use twinrun_proto::disk::{Damaged, Table};

use super::bundle::{Bundle, SMALL_RUN_BYTES, due_to_join, split_settled};
use super::index_cache::IndexCache;
use super::layers::{Layer, Layers, is_resident};
use super::reclaim::{Stacked, WASTE_BYTES_MIN, is_worth_freeing};
use super::recycler::Recycler;
use super::run_writer::{Failure, RunPlan, Urgency};
use super::store_dir::folder;
use crate::threads::{Worker, give_way};
use crate::volume::Volume;

const RUNS_PER_MERGE_MIN: usize = 8;
/// Runs that are seldom searched are merged only for their number, unless they are small or stale.
const QUIET_RUNS_PER_MERGE_MIN: usize = if cfg!(test) { 10 } else { 128 };
/// A run is rewritten only with this many times its size in newer runs, which bounds how often a
/// row is copied.
const GROWTH_MIN: u64 = 6;
const RUNS_PER_REWRITE_MIN: usize = 3;
/// A resident table is rewritten when its runs hold this many times its live rows, which bounds its
/// files and the time to load them. Stores that fill alike must not all do so at once.
const STORED_PER_LIVE: Range<f64> = 1.7..2.5;
/// Bounds the room that one merge needs, and the size of a footer.
const MERGE_BYTES_MAX: u64 = 32 << 30;

/// A rewrite that frees room may write this much even when the disk is full.
const RESERVE_BYTES_MAX: u64 = 32 << 20;

type Job = (Weak<Layers>, Table, Occasion);

#[derive(Clone, Copy, PartialEq)]
enum Occasion {
    Spill,
    /// Or a store's opening. Only then are its bundles sampled for waste.
    Checkpoint,
}

/// One thread merges the resident tables and one the others, whose merges can take minutes. So no
/// table is ever merged by two threads.
pub struct Mergers {
    resident: Worker<Job>,
    /// It passes each job on to the merger of IDs.
    bundler: Worker<Job>,
}

impl Mergers {
    pub fn spawn(
        stores: &Path,
        volume: &Arc<Volume>,
        recycler: &Arc<Recycler>,
        cache: &Arc<IndexCache>,
    ) -> io::Result<Self> {
        let spawn_merger = || {
            let (volume, recycler) = (volume.clone(), recycler.clone());
            let merger =
                Merger { stores: stores.to_owned(), volume, recycler, cache: cache.clone() };
            spawn("store-merger", move |layers, table, occasion| {
                if occasion == Occasion::Checkpoint {
                    merger.reclaim(layers, table)?;
                }
                merger.merge_if_due(layers, table)
            })
        };
        let (of_ids, cache) = (spawn_merger()?, cache.clone());
        let bundler = spawn("store-bundler", move |layers, table, occasion| {
            if occasion == Occasion::Checkpoint {
                for stacked in Stacked::each(&layers.bundles(table)) {
                    if stacked.needed_if_wasteful(layers, table)?.is_some() {
                        stacked.bundle.mark_wasteful();
                    }
                }
            }
            while let Some(parts) = due_to_join(&layers.bundles(table)) {
                layers.replace(table, &as_layers(parts), Bundle::join(parts));
            }
            cache.fit();
            of_ids.send((Arc::downgrade(layers), table, occasion));
            Ok(())
        })?;
        Ok(Self { resident: spawn_merger()?, bundler })
    }

    pub fn consider(&self, layers: &Arc<Layers>, table: Table) {
        let first = if is_resident(table) { &self.resident } else { &self.bundler };
        first.send((Arc::downgrade(layers), table, Occasion::Spill));
    }

    pub fn look_for_waste(&self, layers: &Arc<Layers>) {
        for table in Table::ALL.into_iter().filter(|table| !is_resident(*table)) {
            self.bundler.send((Arc::downgrade(layers), table, Occasion::Checkpoint));
        }
    }
}

/// A thread that does `work` for the stores that are still in use.
fn spawn(
    name: &str,
    work: impl Fn(&Arc<Layers>, Table, Occasion) -> Result<(), Damaged> + Send + 'static,
) -> io::Result<Worker<Job>> {
    Worker::<Job>::spawn(name, move |jobs| {
        give_way();
        for (layers, table, occasion) in jobs {
            if let Some(layers) = layers.upgrade()
                && !layers.is_abandoned.load(Ordering::Relaxed)
                && layers.check().is_ok()
                && let Err(damage) = work(&layers, table, occasion)
            {
                layers.report(damage);
            }
        }
    })
}

fn as_layers(bundles: &[Arc<Bundle>]) -> Vec<Layer> {
    bundles.iter().cloned().map(Layer::Saved).collect()
}

struct Merger {
    stores: PathBuf,
    volume: Arc<Volume>,
    recycler: Arc<Recycler>,
    cache: Arc<IndexCache>,
}

impl Merger {
    fn merge_if_due(&self, layers: &Layers, table: Table) -> Result<(), Damaged> {
        let Some((sources, is_oldest)) = self.choose(layers, table) else { return Ok(()) };
        if table == Table::State && is_oldest {
            if is_mostly_deleted(layers, &sources) {
                sources.iter().for_each(|bundle| bundle.mark_wasteful());
            }
            layers.state_bytes_peak.store(0, Ordering::Relaxed);
        }
        self.rewrite(layers, table, &sources, is_oldest, None)
    }

    /// Rewrites the wasteful bundles, oldest first, so that deletions have nothing left to hide.
    fn reclaim(&self, layers: &Layers, table: Table) -> Result<(), Damaged> {
        for bundle in layers.bundles(table).iter().filter(|bundle| bundle.is_wasteful()) {
            let bundles = layers.bundles(table);
            let is_it = |it: &Stacked| it.bundle.runs[0].file.id == bundle.runs[0].file.id;
            if let Some(stacked) = Stacked::each(&bundles).find(is_it)
                && let Some(needed) = stacked.needed_if_wasteful(layers, table)?
                && (needed <= RESERVE_BYTES_MAX || self.volume.can_spare(needed))
            {
                let sources = std::slice::from_ref(stacked.bundle);
                self.rewrite(layers, table, sources, false, Some(&stacked))?;
            }
        }
        Ok(())
    }

    fn rewrite(
        &self,
        layers: &Layers,
        table: Table,
        bundles: &[Arc<Bundle>],
        is_oldest: bool,
        reclaims: Option<&Stacked>,
    ) -> Result<(), Damaged> {
        let (sources, is_unwanted) = (as_layers(bundles), layers.is_unwanted.lock().clone());
        let plan = RunPlan {
            volume: &self.volume,
            recycler: &self.recycler,
            dir: &folder(&self.stores, layers.shard),
            urgency: Urgency::Optional,
            is_searched: !is_resident(table),
            keeps_deletions: !is_oldest,
            leaves_out: &|key, value| is_unwanted.as_ref().is_some_and(|it| it(table, key, value)),
            reclaims,
        };
        let merged = match plan.write(&sources, layers.hasher) {
            Ok(bundle) => bundle,
            Err(Failure::Damaged(damage)) => return Err(damage),
            Err(Failure::GaveUp) => return Ok(()),
        };
        let before: u64 = bundles.iter().map(|bundle| bundle.row_bytes()).sum();
        let freed = before.saturating_sub(merged.row_bytes());
        layers.replace(table, &sources, self.cache.admit(table, merged));
        // An ordinary merge may drop the waste before any sample has found it.
        if !is_resident(table) && is_worth_freeing(freed, before) {
            bundles.iter().for_each(|bundle| bundle.mark_wasteful());
        }
        let was_wasteful = bundles.iter().any(|bundle| bundle.is_wasteful());
        layers.has_reclaimed.fetch_or(was_wasteful, Ordering::Release);
        Ok(())
    }

    /// The bundles to merge, and whether they include the table's oldest.
    fn choose(&self, layers: &Layers, table: Table) -> Option<(Vec<Arc<Bundle>>, bool)> {
        let bundles = layers.bundles(table);
        let (settled, _) = split_settled(&bundles);
        let sizes: Vec<u64> = settled.iter().map(|bundle| bundle.bytes()).collect();
        let fits = |bytes| bytes <= MERGE_BYTES_MAX && self.volume.can_spare(bytes);
        let start = if is_stale(layers, table, settled) && fits(sizes.iter().sum()) {
            Some(0)
        } else {
            let is_within_cache =
                |bytes| is_resident(table) || bytes <= self.cache.merged_bytes_max();
            first_of_full_tier(&sizes, table == Table::Ids, |it| is_within_cache(it) && fits(it))
        };
        let full_bundle =
            (0..settled.len()).find(|&at| settled[at].is_spilled() && fits(sizes[at]));
        let range = start.map(|start| start..settled.len()).or(full_bundle.map(|at| at..at + 1))?;
        Some((settled[range.clone()].to_vec(), range.start == 0))
    }
}

fn is_stale(layers: &Layers, table: Table, bundles: &[Arc<Bundle>]) -> bool {
    let live = match table {
        Table::State => layers.state_bytes.load(Ordering::Relaxed),
        // What was live when it was last rewritten.
        Table::Book => bundles.first().map_or(0, |oldest| oldest.row_bytes()),
        Table::Ids | Table::History => return false,
    };
    let stored: u64 = bundles.iter().map(|bundle| bundle.row_bytes()).sum();
    let Range { start, end } = STORED_PER_LIVE;
    // The seed differs on each replica.
    let limit = start + (end - start) * (layers.hasher.seed as f64 / u64::MAX as f64);
    bundles.len() >= RUNS_PER_REWRITE_MIN && stored as f64 >= limit * live as f64
        || table == Table::State && is_mostly_deleted(layers, bundles)
}

/// Whether the state has shrunk. Its oldest run has each row once, so updates alone never make it so.
fn is_mostly_deleted(layers: &Layers, bundles: &[Arc<Bundle>]) -> bool {
    let live = layers.state_bytes.load(Ordering::Relaxed);
    let peak = layers.state_bytes_peak.load(Ordering::Relaxed);
    matches!(bundles, [oldest, _, ..] if oldest.row_bytes().max(peak) > 2 * live + WASTE_BYTES_MIN)
}

/// Chooses the oldest run of a merge, which takes all newer runs too. `sizes` is oldest first.
fn first_of_full_tier(
    sizes: &[u64],
    is_searched_often: bool,
    fits: impl Fn(u64) -> bool,
) -> Option<usize> {
    (0..sizes.len()).find(|&start| {
        let (count, oldest) = (sizes.len() - start, sizes[start]);
        let newer: u64 = sizes[start + 1..].iter().sum();
        let can_wait = !is_searched_often && oldest + newer >= count as u64 * SMALL_RUN_BYTES;
        let count_min = if can_wait { QUIET_RUNS_PER_MERGE_MIN } else { RUNS_PER_MERGE_MIN };
        count >= count_min && newer >= GROWTH_MIN * oldest && fits(oldest + newer)
    })
}
