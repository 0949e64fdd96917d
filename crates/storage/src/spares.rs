//! Files that hold nothing of use, kept for new ones to overwrite.
//!
//! Overwriting blocks that exist changes no metadata, so a sync need not wait for the file system's
//! journal. And a file system that discards freed blocks held up the log's syncs for 6 ms with
//! every 16 MiB. What a file held before does no harm, as every frame is salted.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::threads::Worker;
use crate::volume::{self, Volume};

const SWEEP_EVERY: Duration = Duration::from_millis(200);

pub struct Spares {
    pool: Pool,
    sweeper: Worker<()>,
}

type Pool = Arc<Mutex<Vec<Spare>>>;

struct Spare {
    path: PathBuf,
    file: File,
    bytes: u64,
    until: Option<Instant>,
}

impl Spare {
    fn is_due(&self) -> bool {
        self.until.is_some_and(|until| until <= Instant::now())
    }
}

impl Spares {
    pub fn spawn(thread_name: &str, volume: &Arc<Volume>) -> io::Result<Self> {
        let pool = Pool::default();
        let (swept, volume) = (pool.clone(), volume.clone());
        let sweeper = Worker::spawn(thread_name, move |news| sweep(&swept, &volume, &news))?;
        Ok(Self { pool, sweeper })
    }

    pub fn count(&self) -> usize {
        self.pool.lock().len()
    }

    /// Nothing may read the file any more. It is deleted if it goes unused for `time`, and in any
    /// case when the disk is full or the storage closes.
    pub fn keep(&self, path: PathBuf, file: File, time: Option<Duration>) {
        let Ok(metadata) = file.metadata() else { return volume::delete(&path) };
        if time == Some(Duration::ZERO) {
            volume::delete(&path);
        }
        let until = time.map(|time| Instant::now() + time);
        self.pool.lock().push(Spare { path, file, bytes: metadata.len(), until });
        self.sweeper.send(());
    }

    /// Deletes the files that held data. Only their blocks are left for the sweeper, which may take minutes.
    pub fn discard(&self) {
        for spare in self.pool.lock().iter_mut().filter(|spare| spare.until.is_some()) {
            volume::delete(&spare.path);
            spare.until = spare.until.min(Some(Instant::now()));
        }
        self.sweeper.send(());
    }

    /// A file at `path`: the longest spare of up to `bytes_max`, or else a new one.
    pub fn take(&self, path: &Path, bytes_max: u64) -> io::Result<File> {
        let mut pool = self.pool.lock();
        let fitting =
            (0..pool.len()).filter(|at| pool[*at].bytes <= bytes_max && !pool[*at].is_due());
        let best = fitting.max_by_key(|at| pool[*at].bytes).map(|at| pool.remove(at));
        drop(pool);
        let Some(spare) = best else { return volume::create(path) };
        fs::rename(&spare.path, path).inspect_err(|_| volume::delete(&spare.path))?;
        Ok(spare.file)
    }
}

fn sweep(pool: &Pool, volume: &Volume, news: &Receiver<()>) {
    loop {
        let patience = if pool.lock().is_empty() { Duration::MAX } else { SWEEP_EVERY };
        let is_closing = news.recv_timeout(patience) == Err(RecvTimeoutError::Disconnected);
        let take_unwanted = || {
            let all_must_go = is_closing || volume.is_full();
            let mut pool = pool.lock();
            let at = pool.iter().position(|spare| all_must_go || spare.is_due())?;
            Some(pool.remove(at))
        };
        while let Some(Spare { path, file, until, .. }) = take_unwanted() {
            volume.delete_gently(&path, &file, until.unwrap_or_else(Instant::now));
        }
        if is_closing {
            return;
        }
    }
}
