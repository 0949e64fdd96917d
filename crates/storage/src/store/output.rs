//! Writes a store's files without getting in the log's way.

use std::io;
use std::path::Path;
use std::sync::Arc;

use serde::Serialize;
use twinrun_proto::disk::Damaged;

use super::recycler::Recycler;
use super::run::RunFile;
use crate::frame;
use crate::volume::{Closed, PIECE_BYTES, Volume, sync_data};

#[derive(Clone, Copy, PartialEq)]
pub enum Urgency {
    /// Memory and a checkpoint wait for this run: it waits for room, and may use the reserve.
    Needed,
    /// The same, when changes come faster than they are saved: it takes no rests.
    Overdue,
    /// A merge: it gives up when room is short.
    Optional,
}

pub enum Failure {
    Damaged(Damaged),
    GaveUp,
}

impl From<Damaged> for Failure {
    fn from(damage: Damaged) -> Self {
        Self::Damaged(damage)
    }
}

impl From<Closed> for Failure {
    fn from(_: Closed) -> Self {
        Self::GaveUp
    }
}

/// Where a file is written, and how urgently.
pub struct Destination<'a> {
    pub volume: &'a Volume,
    pub recycler: &'a Arc<Recycler>,
    pub dir: &'a Path,
    pub urgency: Urgency,
}

impl Destination<'_> {
    /// `bytes` is about how long the file will be.
    pub fn create(&self, bytes: u64) -> Result<Output<'_>, Failure> {
        let file = self.attempt(|| RunFile::create(self.dir, bytes, self.recycler))?;
        Ok(Output { to: self, file, unwritten: Vec::new(), written: 0 })
    }

    fn attempt<T>(&self, mut step: impl FnMut() -> io::Result<T>) -> Result<T, Failure> {
        match self.urgency {
            Urgency::Needed | Urgency::Overdue => {
                Ok(self.volume.retry("write a checkpoint", step)?)
            }
            Urgency::Optional if self.volume.is_closed() || self.volume.is_full() => {
                Err(Failure::GaveUp)
            }
            Urgency::Optional => step().map_err(|error| {
                tracing::warn!(%error, "cannot write a merged run");
                Failure::GaveUp
            }),
        }
    }
}

/// A file of frames that is being written.
pub struct Output<'a> {
    to: &'a Destination<'a>,
    file: RunFile,
    unwritten: Vec<u8>,
    written: u64,
}

impl Output<'_> {
    /// Where the next frame starts.
    pub fn offset(&self) -> u64 {
        self.written + self.unwritten.len() as u64
    }

    /// Adds a frame that holds `head` and then `tail`.
    pub fn append(&mut self, head: &impl Serialize, tail: &[u8]) -> Result<(), Failure> {
        if self.unwritten.len() >= PIECE_BYTES {
            self.write_out()?;
        }
        frame::append(&mut self.unwritten, self.file.place(self.written), head, tail);
        Ok(())
    }

    /// Syncs the file, but not its name. It must have at least one frame.
    pub fn finish(mut self) -> Result<RunFile, Failure> {
        self.write_out()?;
        // The file may be a spare that was chosen for all the sources' rows, of which many were shed.
        let longest = self.to.recycler.longest_file_for(self.to.dir, self.written);
        if self.file.file.metadata().is_ok_and(|it| it.len() > longest) {
            self.to.attempt(|| self.file.file.set_len(self.written))?;
        }
        sync_data(&self.file.file);
        Ok(self.file)
    }

    fn write_out(&mut self) -> Result<(), Failure> {
        let volume = self.to.volume;
        let pieces = (self.unwritten.len() / PIECE_BYTES).max(1);
        for piece in self.unwritten.chunks(self.unwritten.len().div_ceil(pieces)) {
            let file = &self.file.file;
            let write = || self.to.attempt(|| volume.write(file, piece, self.written));
            volume.write_gently(file, self.to.urgency == Urgency::Overdue, write)?;
            self.written += piece.len() as u64;
        }
        self.unwritten.clear();
        Ok(())
    }
}
