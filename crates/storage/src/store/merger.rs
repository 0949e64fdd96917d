//! The threads that bundle runs so that lookups are quick, and merge them so that files are few and
//! old versions are dropped.

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use twinrun_proto::disk::Table;

use super::bundle::{Bundle, Guide, SMALL_RUN_BYTES, due_to_join, split_settled};
use super::disk_locator::{DiskLocator, RUNS_MAX};
use super::home::folder;
use super::index_cache::IndexCache;
use super::layers::{Layer, Layers, has_locators, is_resident};
use super::output::{Destination, Failure, Urgency};
use super::recycler::Recycler;
use super::rewrite::Stage;
use super::run::Run;
use super::run_writer::RunPlan;
use crate::threads::{Worker, work_in_bulk};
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

/// Older runs of states have no locators, and are merged into one that has.
const FORMAT_OF_STATE_LOCATORS: u32 = 8;

/// Merged runs may cost a new ID this many reads beside that of a locator on the disk. A block costs
/// several times the processor time of that locator's page, as it must be decompressed and searched.
const VAIN_READS_MAX: f64 = if cfg!(test) { 1.0 } else { 1.0 / 16.0 };

type Job = (Weak<Layers>, Table);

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
            spawn("store-merger", move |layers, table| merger.merge_if_due(layers, table))
        };
        let (of_ids, cache) = (spawn_merger()?, cache.clone());
        let bundler = spawn("store-bundler", move |layers, table| {
            while let Some(parts) =
                layers.by_period(table, &layers.bundles(table)).into_iter().find_map(due_to_join)
            {
                layers.replace(table, &as_layers(parts), Bundle::join(parts));
            }
            cache.fit();
            of_ids.send((Arc::downgrade(layers), table));
        })?;
        Ok(Self { resident: spawn_merger()?, bundler })
    }

    pub fn consider(&self, layers: &Arc<Layers>, table: Table) {
        let first = if is_resident(table) { &self.resident } else { &self.bundler };
        first.send((Arc::downgrade(layers), table));
    }
}

/// A thread that does `work` for the stores that are still in use.
fn spawn(
    name: &str,
    work: impl Fn(&Arc<Layers>, Table) + Send + 'static,
) -> io::Result<Worker<Job>> {
    Worker::<Job>::spawn(name, move |jobs| {
        work_in_bulk();
        for (layers, table) in jobs {
            if let Some(layers) = layers.upgrade()
                && !layers.is_abandoned.load(Ordering::Relaxed)
                && layers.check().is_ok()
            {
                work(&layers, table);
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
    fn merge_if_due(&self, layers: &Layers, table: Table) {
        if table == Table::History
            && let Err(damage) = layers.drop_history()
        {
            return layers.report(damage);
        }

        if layers.rewrites.of(table) == Stage::Due {
            let stage = if self.rewrite(layers, table) { Stage::Done } else { Stage::Failed };
            layers.rewrites.set(table, stage);
        }
        if let Some((sources, is_oldest)) = self.choose(layers, table) {
            self.merge(layers, table, (&sources, &[]), is_oldest);
        }
        if table == Table::Ids {
            self.locate_on_disk_if_due(layers);
        }
    }

    /// Writes all of a table's present runs again, with one version of each row. Returns whether it could.
    fn rewrite(&self, layers: &Layers, table: Table) -> bool {
        let old = BTreeSet::from_iter(layers.runs(table).iter().map(|run| run.file.id));
        let is_old = |bundle: &Arc<Bundle>| bundle.runs.iter().any(|it| old.contains(&it.file.id));
        loop {
            // The bundler may have joined the last source to others, and so have undone its merge.
            let bundles = layers.bundles(table);
            let Some(first) = bundles.iter().position(is_old) else { return true };
            // Only locators make a search for each row cheap, and such a table may be too large for one merge.
            let count = if !has_locators(table) { bundles.len() - first } else { 1 };
            let (sources, newer) = bundles[first..].split_at(count);
            if layers.is_abandoned.load(Ordering::Relaxed)
                || !self.volume.can_spare(sources.iter().map(|bundle| bundle.bytes()).sum())
                || !match &sources[0] {
                    oldest if oldest.disk_locator.is_some() => {
                        self.rewrite_each_run(layers, oldest, &as_layers(newer))
                    }
                    _ => self.merge(
                        layers,
                        table,
                        (&as_layers(sources), &as_layers(newer)),
                        first == 0,
                    ),
                }
            {
                return false;
            }
        }
    }

    /// Leaves out the rows that the layers `newer` have replaced. Returns whether it has written the run.
    fn merge(
        &self,
        layers: &Layers,
        table: Table,
        (sources, newer): (&[Layer], &[Layer]),
        is_oldest: bool,
    ) -> bool {
        let written = self.write_run(layers, table, (sources, is_oldest), |key| {
            !newer.is_empty() && Layer::has(newer, table, layers.hasher.key(key))
        });
        self.install(layers, table, sources, written)
    }

    /// A run's locator is in memory while it is written, and this bundle has all of a shard's old IDs.
    /// So its runs stay apart, and share a new locator on the disk.
    fn rewrite_each_run(&self, layers: &Layers, bundle: &Arc<Bundle>, newer: &[Layer]) -> bool {
        let rewrite = |(at, run): (usize, &Arc<Run>)| {
            let source =
                [Layer::Saved(Bundle::of_one(run.thinned(run.stride), Guide::None).into())];
            let written = self.write_run(layers, Table::Ids, (&source, at == 0), |key| {
                let key = layers.hasher.key(key);
                bundle.has_after(at, key) || Layer::has(newer, Table::Ids, key)
            })?;
            Ok(Arc::new(written.runs[0].thinned(run.stride)))
        };
        let runs: Result<_, Failure> = bundle.runs.iter().enumerate().map(rewrite).collect();
        let written = runs.and_then(|runs| self.locate_on_disk(layers, None, runs));
        self.install(layers, Table::Ids, &[Layer::Saved(bundle.clone())], written)
    }

    fn write_run(
        &self,
        layers: &Layers,
        table: Table,
        (sources, is_oldest): (&[Layer], bool),
        is_replaced: impl Fn(&[u8]) -> bool,
    ) -> Result<Bundle, Failure> {
        let dir = folder(&self.stores, layers.shard);
        let is_unwanted = [&layers.is_unwanted, &layers.is_dropped, &layers.rewrites.is_dropped]
            .map(|it| it.lock().clone());
        let plan = RunPlan {
            to: self.destination(&dir),
            table,
            expected_bytes: sources.iter().map(Layer::bytes).sum(),
            keeps_deletions: !is_oldest,
            leaves_out: &|key, value| {
                is_unwanted.iter().flatten().any(|it| it(table, key, value)) || is_replaced(key)
            },
        };
        plan.write(sources, layers.hasher)
    }

    /// Gives all merged runs of IDs one locator on the disk, once their own have become too coarse.
    fn locate_on_disk_if_due(&self, layers: &Layers) {
        let mut merged = layers.bundles(Table::Ids);
        merged.truncate(merged.iter().take_while(|bundle| !bundle.is_spilled()).count());
        let earlier = merged.first().and_then(|oldest| oldest.disk_locator.as_deref());
        let others = merged.iter().skip(earlier.is_some().into());
        let is_due = others.map(|bundle| bundle.vain_reads()).sum::<f64>() > VAIN_READS_MAX
            || earlier.is_some_and(DiskLocator::is_damaged);
        let runs = Vec::from_iter(merged.iter().flat_map(|bundle| bundle.runs.clone()));
        let bytes = DiskLocator::bytes_for(merged.iter().map(|bundle| bundle.rows()).sum());
        if is_due && runs.len() <= RUNS_MAX && self.volume.can_spare(bytes) {
            let bundle = self.locate_on_disk(layers, earlier, runs);
            self.install(layers, Table::Ids, &as_layers(&merged), bundle);
        }
    }

    fn locate_on_disk(
        &self,
        layers: &Layers,
        earlier: Option<&DiskLocator>,
        runs: Vec<Arc<Run>>,
    ) -> Result<Bundle, Failure> {
        let dir = folder(&self.stores, layers.shard);
        let locator = DiskLocator::write(&self.destination(&dir), earlier, &runs, layers.hasher)?;
        Ok(Bundle::located_on_disk(runs, locator))
    }

    fn destination<'a>(&'a self, dir: &'a Path) -> Destination<'a> {
        Destination {
            volume: &self.volume,
            recycler: &self.recycler,
            dir,
            urgency: Urgency::Optional,
        }
    }

    /// Returns whether it was written.
    fn install(
        &self,
        layers: &Layers,
        table: Table,
        sources: &[Layer],
        written: Result<Bundle, Failure>,
    ) -> bool {
        let is_written = written.is_ok();
        match written {
            Ok(bundle) => layers.replace(table, sources, self.cache.admit(table, bundle)),
            Err(Failure::Damaged(damage)) => layers.report(damage),
            Err(Failure::GaveUp) => {}
        }
        is_written
    }

    /// The layers to merge, and whether they include the table's oldest.
    fn choose(&self, layers: &Layers, table: Table) -> Option<(Vec<Layer>, bool)> {
        let bundles = layers.bundles(table);
        // Runs whose locator is on the disk cost a lookup no more than one run does.
        let mut first = bundles.iter().take_while(|it| it.disk_locator.is_some()).count();
        layers.by_period(table, &bundles[first..]).into_iter().find_map(|group| {
            let is_oldest = first == 0;
            first += group.len();
            let range = match first < bundles.len() {
                true => self.due_in_ended_period(layers, table, group),
                false => self.due_among(layers, table, split_settled(group).0),
            }?;
            Some((as_layers(&group[range.clone()]), is_oldest && range.start == 0))
        })
    }

    /// No more runs will come to fill this period's bundles, so they are merged as they are.
    fn due_in_ended_period(
        &self,
        layers: &Layers,
        table: Table,
        group: &[Arc<Bundle>],
    ) -> Option<Range<usize>> {
        let (settled, growing) = split_settled(group);
        let runs: usize = growing.iter().map(|bundle| bundle.runs.len()).sum();
        let fits = self.volume.can_spare(growing.iter().map(|bundle| bundle.bytes()).sum());
        let unfilled = (runs >= RUNS_PER_MERGE_MIN && fits).then_some(settled.len()..group.len());
        unfilled.or_else(|| self.due_among(layers, table, settled))
    }

    fn due_among(
        &self,
        layers: &Layers,
        table: Table,
        settled: &[Arc<Bundle>],
    ) -> Option<Range<usize>> {
        let sizes: Vec<u64> = settled.iter().map(|bundle| bundle.bytes()).collect();
        let fits = |bytes| bytes <= MERGE_BYTES_MAX && self.volume.can_spare(bytes);
        let start = if is_stale(layers, table, settled) && fits(sizes.iter().sum()) {
            Some(0)
        } else {
            let is_within_cache = |bytes| {
                is_resident(table) || table.is_ordered() || bytes <= self.cache.merged_bytes_max()
            };
            let is_searched_often = matches!(table, Table::Ids | Table::DatedIds)
                || table.is_ordered()
                || table == Table::State && layers.has_cold_states.load(Ordering::Relaxed);
            first_of_full_tier(&sizes, is_searched_often, |it| is_within_cache(it) && fits(it))
        };
        let full_bundle =
            (0..settled.len()).find(|&at| settled[at].is_spilled() && fits(sizes[at]));
        start.map(|start| start..settled.len()).or(full_bundle.map(|at| at..at + 1))
    }
}

fn is_stale(layers: &Layers, table: Table, bundles: &[Arc<Bundle>]) -> bool {
    // What was live when it was last rewritten.
    let oldest = bundles.first().map_or(0, |oldest| oldest.row_bytes());
    let is_unlocated = |it: &Arc<Bundle>| it.runs[0].trailer.format < FORMAT_OF_STATE_LOCATORS;
    let live = match table {
        Table::State if bundles.iter().any(is_unlocated) => return true,
        // An estimate that stayed too low would have it rewritten again and again.
        Table::State if layers.has_cold_states.load(Ordering::Relaxed) => {
            layers.state_bytes.load(Ordering::Relaxed).max(oldest)
        }
        Table::State => layers.state_bytes.load(Ordering::Relaxed),
        Table::Ordered | Table::Names if is_mostly_deleted(bundles) => return true,
        Table::Metadata | Table::Ordered | Table::Names => oldest,
        Table::Ids | Table::History | Table::DatedIds => return false,
    };
    let stored: u64 = bundles.iter().map(|bundle| bundle.row_bytes()).sum();
    let Range { start, end } = STORED_PER_LIVE;
    // The seed differs on each replica.
    let limit = start + (end - start) * (layers.hasher.seed as f64 / u64::MAX as f64);
    bundles.len() >= RUNS_PER_REWRITE_MIN && stored as f64 >= limit * live as f64
}

/// Whether half the rows of an ordered table are deletions or the rows that they hide. A table that is being
/// emptied hardly grows, so its size would not show that.
fn is_mostly_deleted(bundles: &[Arc<Bundle>]) -> bool {
    let indexes = bundles.iter().filter_map(|bundle| bundle.runs[0].key_index.as_ref());
    let deletions: u64 = indexes.map(|index| index.deletions).sum();
    4 * deletions > bundles.iter().map(|bundle| bundle.rows()).sum()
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
