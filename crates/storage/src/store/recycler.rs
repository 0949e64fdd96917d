//! Where runs get their files, and where those go when the runs are no longer needed.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use twinrun_proto::ShardId;

use super::home;
use crate::directory::{delete_numbered_files, numbered_file};
use crate::spares::Spares;
use crate::volume::{self, Volume};

const EXTENSION: &str = "spare";
/// Longer than a busy shard takes to need another large file.
const KEEP_FOR: Duration = Duration::from_secs(180);

pub struct Recycler {
    dir: PathBuf,
    spares: Spares,
    leaves_no_remains: AtomicBool,
}

impl Recycler {
    pub fn open(dir: &Path, volume: &Arc<Volume>) -> io::Result<Self> {
        Ok(Self {
            dir: dir.to_owned(),
            spares: Spares::spawn("store-sweeper", volume)?,
            leaves_no_remains: false.into(),
        })
    }

    /// Deletes the spares of an earlier process. Call it before any file is kept.
    pub fn delete_leftovers(&self) -> io::Result<()> {
        delete_numbered_files(&self.dir, EXTENSION)
    }

    /// A file at `path` for about `bytes`. It may hold anything, and be up to half as long again.
    pub fn take(&self, path: &Path, bytes: u64) -> io::Result<File> {
        self.spares.take(path, bytes + bytes / 2)
    }

    /// From now on, no run's file keeps the end of the spare that it was. One shard's spare could
    /// otherwise put a deleted entity's rows among the files of another that has been purged.
    pub fn leave_no_remains(&self) {
        self.leaves_no_remains.store(true, Relaxed);
    }

    /// How long the file of a run of this length may stay in this folder.
    pub fn longest_file_for(&self, folder: &Path, bytes: u64) -> u64 {
        // The directory has no entities, so nothing would ever purge its files of another shard's.
        let is_never_purged = folder == home::folder(&self.dir, ShardId::DIRECTORY);
        if is_never_purged || self.leaves_no_remains.load(Relaxed) {
            bytes
        } else {
            bytes + bytes / 2
        }
    }

    pub fn discard_spares(&self) {
        self.spares.discard();
    }

    /// Nothing may read the file any more, and no saved manifest may list it.
    pub fn keep(&self, id: u64, path: &Path, file: &File) {
        // A spare is overwritten or cut short, and the other half of a split may still read this one.
        if !file.metadata().is_ok_and(|it| it.nlink() == 1) {
            return volume::delete(path);
        }
        // A shard that has moved away will write no more.
        let is_in_use = twinrun_files::exists(&path.with_file_name(home::MANIFEST)).unwrap_or(true);
        let time = if is_in_use { KEEP_FOR } else { Duration::ZERO };
        let spare = numbered_file(&self.dir, id, EXTENSION);
        match file.try_clone().and_then(|file| fs::rename(path, &spare).map(|()| file)) {
            Ok(file) => self.spares.keep(spare, file, Some(time)),
            Err(_) => volume::delete(path),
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

#[test]
fn a_run_of_the_directory_keeps_nothing_of_the_spare_that_it_was() {
    let dir = tempfile::tempdir().unwrap();
    let volume = Arc::new(Volume::new(dir.path()).unwrap());
    let recycler = Recycler::open(dir.path(), &volume).unwrap();
    let longest = |shard| recycler.longest_file_for(&home::folder(dir.path(), shard), 1000);
    assert_eq!([ShardId::DIRECTORY, ShardId(0)].map(longest), [1000, 1500]);
}
