//! Files for new segments.
//!
//! Retired segments are reused, because overwriting blocks that exist changes no metadata, and a
//! sync then need not wait for the file system's journal.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::blanks::Blanks;
use super::segment::{EXTENSION, Segment};
use crate::directory::numbered_file;
use crate::threads::Worker;
use crate::volume::{self, Volume};

/// Longer than the time between two checkpoints, so a steady load never needs a new file.
const KEEP_FOR: Duration = Duration::from_secs(60);

/// With the time of its retirement.
type Spare = (Instant, Arc<Segment>);

pub struct Spares {
    dir: PathBuf,
    dir_handle: File,
    /// Oldest first.
    spares: VecDeque<Spare>,
    blanks: Blanks,
    deleter: Worker<Spare>,
}

impl Spares {
    pub fn new(dir: PathBuf, volume: &Arc<Volume>, segment_bytes: u64) -> io::Result<Self> {
        let blanks = Blanks::new(dir.clone(), volume.clone(), segment_bytes)?;
        let (from, volume) = (dir.clone(), volume.clone());
        let deleter = Worker::<Spare>::spawn("log-deleter", move |segments| {
            for (retired, segment) in segments {
                volume.delete_gently(
                    &numbered_file(&from, segment.number, EXTENSION),
                    &segment.file,
                    retired + KEEP_FOR,
                );
            }
        })?;
        Ok(Self { dir_handle: File::open(&dir)?, dir, spares: VecDeque::new(), blanks, deleter })
    }

    pub fn add(&mut self, retired: Vec<Arc<Segment>>) {
        self.spares.extend(retired.into_iter().map(|segment| (Instant::now(), segment)));
    }

    pub fn is_empty(&self) -> bool {
        self.spares.is_empty()
    }

    /// A file named for segment `number`. The name is durable after [`Spares::sync_names`].
    pub fn take(&mut self, number: u64) -> io::Result<File> {
        let path = numbered_file(&self.dir, number, EXTENSION);
        match self.spares.pop_back_if(|(_, spare)| has_no_reader(spare)) {
            Some((_, spare)) => {
                fs::rename(numbered_file(&self.dir, spare.number, EXTENSION), path)?;
                spare.file.try_clone()
            }
            None => match self.blanks.take() {
                Some((blank, file)) => fs::rename(blank, path).map(|()| file),
                None => volume::create(&path),
            },
        }
    }

    /// Sees to it that the next segment will have a file to overwrite.
    pub fn look_ahead(&mut self) {
        if self.spares.is_empty() {
            self.blanks.order();
        }
    }

    pub fn sync_names(&self) {
        volume::sync_all(&self.dir_handle);
    }

    /// Deletes the spares that went unused, or all of them if the disk needs the room.
    pub fn trim(&mut self, is_full: bool) {
        while is_full && let Some((blank, _)) = self.blanks.take() {
            volume::delete(&blank);
        }
        while let Some(spare) = self.spares.pop_front_if(|(retired, spare)| {
            (is_full || retired.elapsed() > KEEP_FOR) && has_no_reader(spare)
        }) {
            self.deleter.send(spare);
        }
    }
}

/// A lane may still be reading an entry that it located before the entry was moved.
fn has_no_reader(segment: &mut Arc<Segment>) -> bool {
    Arc::get_mut(segment).is_some()
}
