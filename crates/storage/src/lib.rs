//! A keeper's disk: one log for all its shards, and a store for each.
//!
//! [`Storage`] implements the traits of [`twinrun_proto::disk`] on real files. Calls on a lane's
//! handle and on its stores work in memory. Background threads do all writing and syncing.
//!
//! Every byte on disk is under a checksum. Damage is logged and never served: the log is cut back
//! to the state it had before the damage, and a store comes up empty. To the keeper both look like
//! an old disk, which it repairs from its peers.
//!
//! An error from the system is never damage, as the data behind it may be whole and the last copy. At
//! the start, it fails [`Storage::open`] before any file has changed. Later, a failed read ends the process.

mod budget;
mod damage;
mod directory;
mod frame;
mod lane;
mod log;
mod memory;
mod spares;
mod store;
mod threads;
mod transplant;
mod volume;

use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use twinrun_proto::disk::Disk;

use crate::budget::Budget;
pub use crate::damage::{last_damage, note_damage};
use crate::directory::Directory;
pub use crate::directory::{UNOWNED_PREFIX, has_first_format};
use crate::lane::Lane;
pub use crate::log::LOG_WRITER_THREAD;
use crate::log::Log;
pub use crate::store::vain_reads;
use crate::store::{Checkpoints, Stores};
pub use crate::threads::give_way;
pub use crate::transplant::{Transplant, transplant};
use crate::volume::Volume;

/// Why a data directory could not be opened. Damaged content is never a reason.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the data directory {0:?} is in use by another keeper")]
    Locked(PathBuf),
    #[error(
        "the data directory {path:?} has format {found}, and this build reads formats {} to {}; \
         run the build that wrote it, or a newer one",
        directory::OLDEST_FORMAT,
        directory::FORMAT
    )]
    UnknownFormat { path: PathBuf, found: u32 },
    #[error("cannot use the data directory {path:?}: {cause}")]
    Io { path: PathBuf, cause: io::Error },
}

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Clone, Default)]
pub struct Options {
    /// Runs on the log's writer thread before each sync, with the bytes of the file that are not yet
    /// durable. An error counts as a failed sync. Injected faults go here.
    pub before_sync: Option<Arc<BeforeSync>>,
    /// The keeper's budget. By default it is half of what the process may use, which leaves the rest to
    /// the page cache.
    pub memory_bytes: Option<u64>,
    /// The part of that for locators, in place of their share. Tests and measurements set it.
    pub index_cache_bytes: Option<u64>,
}

pub type BeforeSync = dyn Fn(&File, Range<u64>) -> io::Result<()> + Send + Sync;

/// Sizes that tests shrink, to reach rotation, spilling and merging with little data.
#[derive(Clone, Copy)]
struct Sizes {
    segment_bytes: u64,
    spill_bytes: usize,
    /// The pause between two scrubs of the log.
    scrub_interval: Duration,
}

impl Sizes {
    /// Replicas store the same bytes. With one spill size, all three would spill at the same moment.
    fn production() -> Self {
        Self {
            segment_bytes: 64 << 20,
            spill_bytes: rand::random_range(10 << 20..16 << 20),
            scrub_interval: Duration::from_secs(600),
        }
    }
}

/// Tells a lane that something it may be waiting for has happened.
type Wake = Arc<dyn Fn() + Send + Sync>;

/// An open data directory. It stays locked until this, its lanes and their stores are dropped.
pub struct Storage {
    shared: Arc<Shared>,
}

/// Fields drop in order, so the threads have ended before the directory is unlocked.
struct Shared {
    log: Log,
    stores: Stores,
    volume: Arc<Volume>,
    directory: Directory,
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.volume.close();
    }
}

impl Storage {
    /// Locks `dir`, creating it if needed, and loads the log and every shard's last checkpoint.
    ///
    /// Every stored file stays open, so that a process short of descriptors can still read. The caller
    /// should raise the customary limit of 1,024.
    pub fn open(dir: impl AsRef<Path>, options: Options) -> Result<Self> {
        Self::open_sized(dir.as_ref(), options, Sizes::production())
    }

    fn open_sized(dir: &Path, options: Options, sizes: Sizes) -> Result<Self> {
        let directory = Directory::lock(dir)?;
        let load = || {
            let volume = Arc::new(Volume::new(dir)?);
            let budget = Budget::new(options.memory_bytes.unwrap_or_else(|| memory::limit() / 2));
            let cache_bytes = options.index_cache_bytes.unwrap_or(budget.for_locators());
            let segments = log::read_segments(&directory.log(), budget.memory().budget)?;
            let checkpoints = Checkpoints::read(directory.stores(), &volume, budget, cache_bytes)?;
            // Only now that all has been read may anything change.
            directory.prepare()?;
            let log = Log::open(directory.log(), segments, &volume, options, sizes)?;
            let stores = Stores::open(checkpoints, &volume, sizes.spill_bytes)?;
            Ok((volume, log, stores))
        };
        let (volume, log, stores) =
            load().map_err(|cause| Error::Io { path: dir.to_owned(), cause })?;
        Ok(Self { shared: Arc::new(Shared { log, stores, volume, directory }) })
    }

    /// A handle for one lane. `wake` is called, from another thread, when the lane's writes become
    /// durable, when one of its checkpoints is saved, when a fetch ends, and when a scan that ran dry
    /// has more rows.
    pub fn lane<W>(&self, wake: W) -> impl Disk + use<W>
    where
        W: Fn() + Send + Sync + 'static,
    {
        Lane::new(self.shared.clone(), Arc::new(wake))
    }
}

#[cfg(test)]
mod tests;
