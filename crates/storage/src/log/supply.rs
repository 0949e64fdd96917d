//! Files for new segments: retired ones or, for a log that is growing, blanks.
//!
//! A blank is a file of zeros that is written ahead. A sync that makes a file longer must also save
//! its new size, and takes twice as long.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use super::recovery::SET_ASIDE;
use super::segment::{EXTENSION, Segment};
use crate::directory::{delete_numbered_files, numbered_file};
use crate::spares::Spares;
use crate::threads::{Worker, work_in_bulk};
use crate::volume::{self, PIECE_BYTES, Volume};

const BLANK: &str = "blank";
const FILES_AHEAD: usize = 2;
/// Longer than the time between two checkpoints, so a steady load never needs a new file.
const KEEP_FOR: Duration = Duration::from_secs(60);

pub struct Supply {
    dir: PathBuf,
    dir_handle: File,
    /// Retired, but a lane may still be reading an entry that it located before that was moved.
    in_use: Vec<Arc<Segment>>,
    spares: Arc<Spares>,
    is_blank_ordered: Arc<AtomicBool>,
    blank_maker: Worker<()>,
}

impl Supply {
    pub fn new(dir: PathBuf, volume: &Arc<Volume>, segment_bytes: u64) -> io::Result<Self> {
        delete_numbered_files(&dir, BLANK)?;
        let spares = Arc::new(Spares::spawn("log-sweeper", volume)?);
        let is_blank_ordered = Arc::new(AtomicBool::new(false));
        let blank_maker = Worker::spawn("log-blanks", {
            let (dir, volume) = (dir.clone(), volume.clone());
            let (spares, is_ordered) = (spares.clone(), is_blank_ordered.clone());
            move |orders| {
                work_in_bulk();
                for (number, ()) in (0..).zip(orders) {
                    let path = numbered_file(&dir, number, BLANK);
                    match make_blank(&volume, &path, segment_bytes) {
                        Ok(file) => spares.keep(path, file, None),
                        Err(_) => {
                            volume::delete(&path);
                            volume.await_room_for(segment_bytes);
                        }
                    }
                    is_ordered.store(false, Relaxed);
                }
            }
        })?;
        let dir_handle = File::open(&dir)?;
        Ok(Self { dir, dir_handle, in_use: Vec::new(), spares, is_blank_ordered, blank_maker })
    }

    /// Takes back these segments, and any earlier ones that have since lost their last reader.
    pub fn take_back(&mut self, retired: Vec<Arc<Segment>>) {
        for segment in std::mem::take(&mut self.in_use).into_iter().chain(retired) {
            match Arc::try_unwrap(segment) {
                Ok(Segment { path, file, .. }) => self.spares.keep(path, file, Some(KEEP_FOR)),
                Err(segment) => self.in_use.push(segment),
            }
        }
    }

    pub fn delete(&self, retired: Vec<Arc<Segment>>) {
        retired.iter().for_each(|it| volume::delete(&it.path));
    }

    /// Deletes all retired segments, so that no later one is written over their entries, and those that
    /// a recovery has set aside.
    pub fn discard_retired(&mut self) {
        let in_use = std::mem::take(&mut self.in_use);
        self.delete(in_use);
        self.spares.discard();
        if let Err(error) = delete_numbered_files(&self.dir, SET_ASIDE) {
            tracing::warn!(%error, "cannot delete damaged segments, which may have deleted entities");
        }
    }

    pub fn awaits_readers(&self) -> bool {
        !self.in_use.is_empty()
    }

    /// A file named for segment `number`. The name is durable after [`Supply::sync_names`].
    pub fn take(&self, number: u64) -> io::Result<File> {
        self.spares.take(&self.path_of(number), u64::MAX)
    }

    pub fn path_of(&self, number: u64) -> PathBuf {
        numbered_file(&self.dir, number, EXTENSION)
    }

    /// Sees to it that the next segments will have files to overwrite.
    pub fn look_ahead(&self) {
        if self.spares.count() < FILES_AHEAD && !self.is_blank_ordered.swap(true, Relaxed) {
            self.blank_maker.send(());
        }
    }

    pub fn sync_names(&self) {
        volume::sync_all(&self.dir_handle);
    }
}

fn make_blank(volume: &Volume, path: &Path, bytes: u64) -> io::Result<File> {
    let check_room = |bytes| match !volume.is_closed() && volume.can_spare(bytes) {
        true => Ok(()),
        false => Err(io::Error::from(io::ErrorKind::StorageFull)),
    };
    check_room(bytes)?;
    let (file, zeros) = (volume::create(path)?, vec![0; PIECE_BYTES]);
    for offset in (0..bytes).step_by(PIECE_BYTES) {
        check_room(bytes - offset)?;
        let piece = &zeros[..PIECE_BYTES.min((bytes - offset) as usize)];
        volume.write_gently(&file, false, || volume.write(&file, piece, offset))?;
    }
    volume::sync_data(&file);
    Ok(file)
}

#[test]
fn no_blank_is_begun_on_a_full_disk() {
    let dir = tempfile::tempdir().unwrap();
    let volume = Arc::new(Volume::new(dir.path()).unwrap());
    let larger_than_any_disk = 1 << 60;
    let supply = Supply::new(dir.path().to_owned(), &volume, larger_than_any_disk).unwrap();
    let changed = || dir.path().metadata().unwrap().modified().unwrap();
    let before = changed();
    for _ in 0..20 {
        std::thread::sleep(Duration::from_millis(5));
        supply.look_ahead();
    }
    volume.close();
    drop(supply);
    assert_eq!(changed(), before);
}
