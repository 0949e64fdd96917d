//! The threads that merge runs, so that lookups ask few filters and old versions are dropped.

use std::io;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::sync::{Arc, Weak};

use twinrun_proto::disk::Table;

use super::home::folder;
use super::layers::{Layer, Layers, is_resident};
use super::recycler::Recycler;
use super::run_writer::{Failure, RunPlan, Urgency};
use crate::threads::{Worker, give_way};
use crate::volume::Volume;

const RUNS_PER_MERGE_MIN: usize = 8;
/// A run is rewritten only with this many times its size in newer runs, which bounds how often a
/// row is copied.
const GROWTH_MIN: u64 = 6;
const RUNS_PER_REWRITE_MIN: usize = 3;
/// Bounds the room that one merge needs, and the size of a footer.
const MERGE_BYTES_MAX: u64 = 16 << 30;

/// One thread for the resident tables and one for the IDs, whose merges can take minutes. So no
/// table is ever merged by two threads.
pub struct Mergers {
    resident: Worker<(Weak<Layers>, Table)>,
    on_disk: Worker<(Weak<Layers>, Table)>,
}

impl Mergers {
    pub fn spawn(
        stores: &Path,
        volume: &Arc<Volume>,
        recycler: &Arc<Recycler>,
    ) -> io::Result<Self> {
        let spawn = || {
            let (stores, volume, recycler) = (stores.to_owned(), volume.clone(), recycler.clone());
            Worker::<(Weak<Layers>, Table)>::spawn("store-merger", move |jobs| {
                give_way();
                for (layers, table) in jobs {
                    if let Some(layers) = layers.upgrade() {
                        merge_if_due(&stores, &volume, &recycler, &layers, table);
                    }
                }
            })
        };
        Ok(Self { resident: spawn()?, on_disk: spawn()? })
    }

    pub fn consider(&self, layers: &Arc<Layers>, table: Table) {
        let merger = if is_resident(table) { &self.resident } else { &self.on_disk };
        merger.send((Arc::downgrade(layers), table));
    }
}

fn merge_if_due(
    stores: &Path,
    volume: &Volume,
    recycler: &Arc<Recycler>,
    layers: &Layers,
    table: Table,
) {
    if layers.is_abandoned.load(Ordering::Relaxed) || layers.check().is_err() {
        return;
    }
    let runs = layers.runs(table);
    let sizes: Vec<u64> = runs.iter().map(|run| run.bytes()).collect();
    let fits = |bytes| bytes <= MERGE_BYTES_MAX && volume.can_spare(bytes);
    let Some(start) = first_to_merge(&sizes, is_resident(table), fits) else { return };
    let sources: Vec<Layer> = runs.into_iter().skip(start).map(Layer::Run).collect();
    let plan = RunPlan {
        volume,
        recycler,
        dir: &folder(stores, layers.shard),
        urgency: Urgency::Optional,
        has_filter: !is_resident(table),
        keeps_deletions: start > 0,
    };
    match plan.write(&sources, layers.hasher) {
        Ok(run) => layers.replace(table, &sources, run),
        Err(Failure::Damaged(damage)) => layers.report(damage),
        Err(Failure::GaveUp) => {}
    }
}

/// Chooses the oldest run of a merge, which takes all newer runs too. `sizes` is oldest first.
fn first_to_merge(
    sizes: &[u64],
    is_overwritten: bool,
    fits: impl Fn(u64) -> bool,
) -> Option<usize> {
    (0..sizes.len()).find(|&start| {
        let (count, oldest) = (sizes.len() - start, sizes[start]);
        let newer: u64 = sizes[start + 1..].iter().sum();
        let is_a_full_tier = count >= RUNS_PER_MERGE_MIN && newer >= GROWTH_MIN * oldest;
        // Keeps the files, and the time to load them, within about twice the live rows.
        let may_be_half_stale =
            is_overwritten && start == 0 && count >= RUNS_PER_REWRITE_MIN && newer >= oldest;
        (is_a_full_tier || may_be_half_stale) && fits(oldest + newer)
    })
}
