//! The one log that all of a keeper's shards share.
//!
//! The log is a chain of segment files that hold records. One thread appends whatever the lanes
//! have queued, syncs once, and only then shows the records in the index and advances the lanes'
//! tickets. Recovery applies the same records to the same index.

mod index;
mod recovery;
mod scrub;
mod segment;
mod supply;
mod writer;

use std::collections::BTreeSet;
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Ballot, Damaged, LogEntry, LogWrite, Tombstone};

use self::index::Index;
use self::recovery::Found;
pub use self::recovery::read_segments;
use self::scrub::Scrub;
use self::supply::Supply;
use self::writer::{Job, Writer};
use crate::threads::Worker;
use crate::volume::Volume;
use crate::{Options, Sizes, Wake};

/// The name of the thread that writes and syncs the log.
pub const LOG_WRITER_THREAD: &str = "log-writer";

pub struct Log {
    index: Arc<Mutex<Index>>,
    /// Dropped first, as it keeps the writer's queue open.
    _scrub: Worker<()>,
    writer: Worker<Job>,
    segment_bytes: u64,
    /// Each purge that has not ended holds a reference.
    purges: Arc<()>,
}

/// How far one lane's writes are durable.
pub struct SyncProgress {
    synced: AtomicU64,
    sync_micros: AtomicU64,
    wake: Wake,
}

impl SyncProgress {
    pub fn new(wake: Wake) -> Self {
        Self { synced: AtomicU64::new(0), sync_micros: AtomicU64::new(0), wake }
    }

    pub fn synced(&self) -> u64 {
        self.synced.load(Ordering::Acquire)
    }

    pub fn sync_time(&self) -> Duration {
        Duration::from_micros(self.sync_micros.load(Ordering::Relaxed))
    }

    fn advance(&self, ticket: u64, took: Duration) {
        self.sync_micros.store(took.as_micros() as u64, Ordering::Relaxed);
        self.synced.store(ticket, Ordering::Release);
        (self.wake)();
    }
}

impl Log {
    pub fn open(
        dir: PathBuf,
        segments: Vec<(u64, Found)>,
        volume: &Arc<Volume>,
        options: Options,
        Sizes { segment_bytes, scrub_interval, .. }: Sizes,
    ) -> io::Result<Self> {
        let recovered = recovery::recover(&dir, segments)?;
        let index = Arc::new(Mutex::new(recovered.index));
        let supply = Supply::new(dir, volume, segment_bytes)?;
        let writer = Writer::new(
            index.clone(),
            recovered.end,
            supply,
            volume.clone(),
            options,
            segment_bytes,
        );
        let writer = Worker::spawn(LOG_WRITER_THREAD, |jobs| writer.run(jobs))?;
        let scrub =
            Scrub { index: index.clone(), writer: writer.sender(), interval: scrub_interval };
        Ok(Self {
            index,
            _scrub: Worker::spawn("log-scrub", |closed| scrub.run(closed))?,
            writer,
            segment_bytes,
            purges: Arc::default(),
        })
    }

    pub fn bytes(&self) -> u64 {
        self.index.lock().segment_count() as u64 * self.segment_bytes
    }

    pub fn purge(&self) {
        self.writer.send(Job::Purge(self.purges.clone()));
    }

    pub fn is_purging(&self) -> bool {
        Arc::strong_count(&self.purges) > 1
    }

    pub fn shards(&self) -> BTreeSet<ShardId> {
        self.index.lock().shards()
    }

    pub fn held(&self, shard: ShardId) -> (Ballot, Range<u64>) {
        self.index.lock().held(shard)
    }

    pub fn write(&self, writes: Vec<(ShardId, LogWrite)>, lane: Arc<SyncProgress>, ticket: u64) {
        self.writer.send(Job::Write { writes, lane, ticket });
    }

    pub fn tombstone(&self, shard: ShardId) -> Tombstone {
        self.index.lock().tombstone(shard)
    }

    pub fn remove(&self, shard: ShardId, tombstone: Tombstone) {
        self.index.lock().hide_until_removed(shard, tombstone);
        self.writer.send(Job::Remove(shard, tombstone));
    }

    pub fn read(
        &self,
        shard: ShardId,
        range: Range<u64>,
        max_bytes: usize,
    ) -> Result<Vec<LogEntry>, Damaged> {
        let found = self.index.lock().locate(shard, range.clone(), max_bytes);
        if found.is_empty() && !range.is_empty() {
            let (shard, index) = (shard.0, range.start);
            return Err(Damaged(format!("the log of shard {shard} lacks entry {index}")));
        }
        found.iter().map(|entry| entry.read()).collect()
    }
}
