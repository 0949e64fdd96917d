//! Files of zeros, written ahead for a log that is growing.
//!
//! A sync that makes a file longer must also save its new size, and takes twice as long.

use std::fs::File;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{Receiver, channel};

use crate::directory::{numbered_file, numbered_files};
use crate::threads::{Worker, give_way};
use crate::volume::{self, PIECE_BYTES, Volume};

const EXTENSION: &str = "blank";
const AHEAD: usize = 2;

pub struct Blanks {
    /// `None` for an order that could not be filled.
    made: Receiver<Option<(PathBuf, File)>>,
    /// Ordered and not yet taken.
    ordered: usize,
    maker: Worker<()>,
}

impl Blanks {
    pub fn new(dir: PathBuf, volume: Arc<Volume>, bytes: u64) -> io::Result<Self> {
        for number in numbered_files(&dir, EXTENSION)? {
            volume::delete(&numbered_file(&dir, number, EXTENSION));
        }
        let (done, made) = channel();
        let maker = Worker::spawn("log-blanks", move |orders| {
            give_way();
            for (number, ()) in (0..).zip(orders) {
                let path = numbered_file(&dir, number, EXTENSION);
                let file = make(&volume, &path, bytes).inspect_err(|_| volume::delete(&path));
                let _ = done.send(file.ok().map(|file| (path, file)));
            }
        })?;
        Ok(Self { made, ordered: 0, maker })
    }

    pub fn order(&mut self) {
        while self.ordered < AHEAD {
            self.maker.send(());
            self.ordered += 1;
        }
    }

    /// Never waits.
    pub fn take(&mut self) -> Option<(PathBuf, File)> {
        self.made.try_iter().inspect(|_| self.ordered -= 1).flatten().next()
    }
}

fn make(volume: &Volume, path: &Path, bytes: u64) -> io::Result<File> {
    let (file, zeros) = (volume::create(path)?, vec![0; PIECE_BYTES]);
    for offset in (0..bytes).step_by(PIECE_BYTES) {
        if volume.is_closed() || !volume.has_room_for(bytes - offset) {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let piece = &zeros[..PIECE_BYTES.min((bytes - offset) as usize)];
        volume.save_gently(&file, false, || volume.write(&file, piece, offset))?;
    }
    Ok(file)
}
