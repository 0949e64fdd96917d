//! The shards' stores.
//!
//! Each table is a stack of immutable layers under a list of recent changes. Freezing that list
//! makes it a layer, which is all that a checkpoint or a scan needs from the lane. The saver then
//! writes it as a run, and the mergers combine runs. The replicated log is the only write-ahead log.
//!
//! Book rows are also held in memory, and so are as many states as there is room for. IDs and the other
//! states are looked up in their runs, and a locator says in which. It is in memory while there is room.

mod background;
mod bits;
mod book;
mod bundle;
mod cache_upkeep;
mod changes;
mod dates;
mod disk_locator;
mod fetches;
mod fork;
mod home;
mod index_cache;
mod layers;
mod live_states;
mod locator;
mod merge;
mod merger;
mod names;
mod ordered;
mod output;
mod page;
mod parcels;
mod probe_hint;
mod read_ahead;
mod recycler;
mod rewrite;
mod row;
mod row_map;
mod run;
mod run_writer;
mod saver;
mod scan;
mod shard_store;
mod shrinkage;
mod state_cache;
mod tables;
mod tournament;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::channel;

use parking_lot::Mutex;
use twinrun_proto::ShardId;

use self::bundle::Footprint;
use self::fetches::Readers;
pub use self::fork::load_fork;
use self::home::Home;
#[cfg(test)]
pub use self::home::Manifest;
pub use self::home::{Loaded, folder as store_folder};
use self::index_cache::IndexCache;
pub use self::index_cache::vain_reads;
use self::merger::Mergers;
use self::ordered::RangeReaders;
use self::output::{Destination, Urgency};
pub use self::parcels::Unpacking;
use self::recycler::Recycler;
use self::saver::{Job, Saver};
pub use self::shard_store::ShardStore;
use crate::budget::Budget;
use crate::threads::{Starter, Worker, map_parallel, work_in_bulk};
use crate::volume::{self, Volume};

const LOADERS: usize = 16;
/// One is enough but for copying snapshots in, where it sorts and syncs by turns.
const SAVERS: usize = 3;

pub struct Stores {
    /// The shards that may have a checkpoint, each with what was loaded for it at the start until a
    /// lane takes that.
    known: Mutex<BTreeMap<ShardId, Option<Loaded>>>,
    /// All of a shard's jobs go to the same one.
    savers: Vec<Worker<Job>>,
    scanners: Starter,
    readers: Readers,
    range_readers: RangeReaders,
    dir: PathBuf,
    recycler: Arc<Recycler>,
    spill_bytes: usize,
    pub cache: Arc<IndexCache>,
}

/// Every shard's last checkpoint, loaded without a change to any file.
pub struct Checkpoints {
    dir: PathBuf,
    known: BTreeMap<ShardId, Option<Loaded>>,
    homes: BTreeMap<ShardId, Home>,
    unused_runs: Vec<PathBuf>,
    recycler: Arc<Recycler>,
    cache: Arc<IndexCache>,
}

impl Checkpoints {
    pub fn read(
        dir: PathBuf,
        volume: &Arc<Volume>,
        budget: Budget,
        cache_bytes: u64,
    ) -> io::Result<Self> {
        volume::sync_folder(&dir)?;
        let recycler = Arc::new(Recycler::open(&dir, volume)?);
        let read = map_parallel(shards_in(&dir)?, LOADERS, |shard| {
            Home::read(&dir, shard, &recycler).map(|(home, unused)| ((shard, home), unused))
        });
        let (mut homes, unused): (Vec<_>, Vec<_>) = read.into_iter().collect::<io::Result<_>>()?;
        homes.retain(|(_, home)| !home.is_empty());
        let footprints = homes.iter().flat_map(|(_, home)| home.footprints());
        if footprints.map(Footprint::wanted_bytes).sum::<u64>() <= cache_bytes {
            homes.iter_mut().for_each(|(_, home)| home.forget_disk_locator());
        }
        let stored: Vec<_> = homes.iter().flat_map(|(_, home)| home.footprints()).collect();
        let cache = Arc::new(IndexCache::new(cache_bytes, budget.into(), &stored));
        let recovered = map_parallel(homes, LOADERS, |(shard, home)| {
            ((shard, Some(home.load(&cache))), (shard, home))
        });
        let (known, homes) = recovered.into_iter().unzip();
        Ok(Self { dir, known, homes, unused_runs: unused.concat(), recycler, cache })
    }
}

impl Stores {
    pub fn open(
        checkpoints: Checkpoints,
        volume: &Arc<Volume>,
        spill_bytes: usize,
    ) -> io::Result<Self> {
        let Checkpoints { dir, known, mut homes, unused_runs, recycler, cache } = checkpoints;
        recycler.delete_leftovers()?;
        unused_runs.iter().for_each(|run| volume::delete(run));
        map_parallel(
            known.values().flatten().map(|it| it.layers.clone()).collect(),
            LOADERS,
            |layers| {
                let (dir, urgency) = (&home::folder(&dir, layers.shard), Urgency::Overdue);
                names::derive_if_absent(
                    &layers,
                    Destination { volume, recycler: &recycler, dir, urgency },
                )
            },
        );
        let mergers = Arc::new(Mergers::spawn(&dir, volume, &recycler, &cache)?);
        let spawn_saver = |number| {
            let homes = homes.extract_if(.., |shard, _| saver_of(*shard) == number).collect();
            let (dir, volume, mergers) = (dir.clone(), volume.clone(), mergers.clone());
            let (owners, recycler, cache) = (BTreeMap::new(), recycler.clone(), cache.clone());
            let shrinkages = BTreeMap::new();
            let saver = Saver { dir, volume, homes, owners, mergers, recycler, cache, shrinkages };
            Worker::spawn("store-saver", |jobs| {
                work_in_bulk();
                saver.run(jobs)
            })
        };
        let savers = (0..SAVERS).map(spawn_saver).collect::<io::Result<_>>()?;
        let scanners = Starter::spawn("store-scan")?;
        Ok(Self {
            known: Mutex::new(known),
            savers,
            scanners,
            readers: Readers::spawn()?,
            range_readers: RangeReaders::spawn()?,
            dir,
            recycler,
            spill_bytes,
            cache,
        })
    }

    fn queue(&self, shard: ShardId, job: Job) {
        self.savers[saver_of(shard)].send(job);
    }

    /// Waits for the disk only if the shard is opened a second time without being removed.
    fn load(&self, shard: ShardId) -> Loaded {
        let known = self.known.lock().insert(shard, None);
        match known {
            None => Loaded::empty(shard),
            Some(Some(loaded)) => loaded,
            Some(None) => {
                let (reply, loaded) = channel();
                self.queue(shard, Job::Load(shard, reply));
                loaded.recv().expect("the saver answers until the storage is closed")
            }
        }
    }

    fn mark_in_use(&self, shard: ShardId) {
        let unclaimed = self.known.lock().insert(shard, None);
        self.queue(shard, Job::Discard(Box::new(unclaimed)));
    }

    pub fn shards(&self) -> BTreeSet<ShardId> {
        self.known.lock().keys().copied().collect()
    }

    pub fn remove(&self, shard: ShardId) {
        let unclaimed = self.known.lock().remove(&shard);
        self.queue(shard, Job::Discard(Box::new(unclaimed)));
        self.queue(shard, Job::Remove(shard));
    }
}

fn saver_of(shard: ShardId) -> usize {
    usize::from(shard.0) % SAVERS
}

fn shards_in(dir: &Path) -> io::Result<Vec<ShardId>> {
    let mut shards = Vec::new();
    for path in twinrun_files::list(dir)? {
        let shard = path.file_name().and_then(|name| name.to_str()?.parse().ok()).map(ShardId);
        shards.extend(shard.filter(|&shard| path == home::folder(dir, shard)));
    }
    Ok(shards)
}
