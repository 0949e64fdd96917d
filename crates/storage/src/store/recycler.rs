//! The files of runs that are no longer needed, kept for new runs to overwrite.
//!
//! A file system that discards freed blocks held up the log's syncs for 6 ms with every 16 MiB, and
//! merges free hundreds a second. What a file held before does no harm: every frame is salted with
//! its run's ID, and the manifest says where the run ends.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::home;
use crate::directory::{numbered_file, numbered_files};
use crate::threads::Worker;
use crate::volume::{self, Volume};

const EXTENSION: &str = "spare";
/// Longer than a busy shard takes to need another large file.
const KEEP_FOR: Duration = Duration::from_secs(180);
const SWEEP_EVERY: Duration = Duration::from_millis(200);

pub struct Recycler {
    dir: PathBuf,
    spares: Spares,
    sweeper: Worker<()>,
}

type Spares = Arc<Mutex<Vec<Spare>>>;

struct Spare {
    path: PathBuf,
    file: File,
    bytes: u64,
    until: Instant,
}

impl Recycler {
    pub fn open(dir: &Path, volume: &Arc<Volume>) -> io::Result<Self> {
        for number in numbered_files(dir, EXTENSION)? {
            volume::delete(&numbered_file(dir, number, EXTENSION));
        }
        let spares = Spares::default();
        let (swept, volume) = (spares.clone(), volume.clone());
        let sweeper = Worker::spawn("store-sweeper", move |news| sweep(&swept, &volume, &news))?;
        Ok(Self { dir: dir.to_owned(), spares, sweeper })
    }

    /// A file at `path` for about `bytes`. It may hold anything, and be up to half as long again.
    pub fn take(&self, path: &Path, bytes: u64) -> io::Result<File> {
        let mut spares = self.spares.lock();
        let fitting = (0..spares.len()).filter(|at| spares[*at].bytes <= bytes + bytes / 2);
        let best = fitting.max_by_key(|at| spares[*at].bytes).map(|at| spares.remove(at));
        drop(spares);
        let Some(spare) = best else { return volume::create(path) };
        fs::rename(&spare.path, path).inspect_err(|_| volume::delete(&spare.path))?;
        Ok(spare.file)
    }

    /// Nothing may read the file any more, and no saved manifest may list it.
    pub fn keep(&self, id: u64, path: &Path, file: &File) {
        // A shard that has moved away will write no more.
        let is_in_use = path.with_file_name(home::MANIFEST).exists();
        let until = Instant::now() + if is_in_use { KEEP_FOR } else { Duration::ZERO };
        let set_aside = || {
            let (file, bytes) = (file.try_clone()?, file.metadata()?.len());
            let spare = numbered_file(&self.dir, id, EXTENSION);
            fs::rename(path, &spare)?;
            io::Result::Ok(Spare { path: spare, file, bytes, until })
        };
        match set_aside() {
            Ok(spare) => self.spares.lock().push(spare),
            Err(_) => volume::delete(path),
        }
        self.sweeper.send(());
    }
}

/// Deletes the spares that go unused, or all of them if the disk needs the room.
fn sweep(spares: &Spares, volume: &Volume, news: &Receiver<()>) {
    loop {
        let patience = if spares.lock().is_empty() { Duration::MAX } else { SWEEP_EVERY };
        let is_closing = news.recv_timeout(patience) == Err(RecvTimeoutError::Disconnected);
        let take_unwanted = || {
            let (all_must_go, mut spares) = (is_closing || volume.is_full(), spares.lock());
            let at = spares.iter().position(|it| all_must_go || it.until <= Instant::now())?;
            Some(spares.remove(at))
        };
        while let Some(spare) = take_unwanted() {
            volume.delete_gently(&spare.path, &spare.file, spare.until);
        }
        if is_closing {
            return;
        }
    }
}

#[test]
fn a_file_is_reused_only_by_a_run_that_nearly_fills_it() {
    let dir = tempfile::tempdir().unwrap();
    let volume = Arc::new(Volume::new(dir.path()).unwrap());
    let recycler = Recycler::open(dir.path(), &volume).unwrap();
    let take = |name, bytes| recycler.take(&dir.path().join(name), bytes).unwrap();
    take(home::MANIFEST, 0);
    let old = take("old", 0);
    old.set_len(3000).unwrap();
    recycler.keep(7, &dir.path().join("old"), &old);

    assert_eq!(take("small", 1000).metadata().unwrap().len(), 0);
    assert_eq!(take("fitting", 2500).metadata().unwrap().len(), 3000);
    assert_eq!(take("too late", 2500).metadata().unwrap().len(), 0);
    recycler.keep(8, &dir.path().join("fitting"), &old);
    volume.close();
    drop(recycler);
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 3);
}
