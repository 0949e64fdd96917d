//! Writes a run without getting in the log's way.

use std::io;
use std::path::Path;
use std::sync::Arc;

use twinrun_proto::disk::{Damaged, Hasher, Key, Table};

use super::bundle::{Bundle, Guide};
use super::dates::Dates;
use super::layers::{Layer, is_resident};
use super::locator;
use super::merge::{Source, merge};
use super::recycler::Recycler;
use super::row;
use super::run::{BlockStart, Footer, Run, RunFile, RunInfo, Trailer};
use crate::directory::FORMAT;
use crate::frame;
use crate::volume::{Closed, PIECE_BYTES, Volume};

const BLOCK_BYTES: usize = if cfg!(test) { 256 } else { 8 << 10 };
/// A full bundle has about 2^23 rows, so one absent key in 1,000 is mistaken for one of them.
pub const SPILLED_PREFIX_BITS: u32 = if cfg!(test) { 10 } else { 33 };
/// A merged run mistakes at most one absent key in 2 to this power.
pub const MERGED_MARGIN_BITS: u32 = if cfg!(test) { 2 } else { 13 };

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

/// Where and how a run is written.
pub struct RunPlan<'a> {
    pub volume: &'a Volume,
    pub recycler: &'a Arc<Recycler>,
    pub dir: &'a Path,
    pub urgency: Urgency,
    pub table: Table,
    /// False when there are no older rows left for a deletion to hide.
    pub keeps_deletions: bool,
    /// Picks rows by their key and value. It must pick every version of a row, or none.
    pub leaves_out: &'a dyn Fn(&[u8], &[u8]) -> bool,
}

impl RunPlan<'_> {
    /// Writes the newest version of each row in `layers`, and syncs the file but not its name.
    pub fn write(&self, layers: &[Layer], hasher: Hasher) -> Result<Bundle, Failure> {
        let sources = Layer::sources(layers);
        let rows_max: u64 = sources.iter().map(Source::rows).sum();
        let bytes = sources.iter().map(Source::bytes).sum();
        let prefix_bits = match self.urgency {
            Urgency::Needed | Urgency::Overdue => SPILLED_PREFIX_BITS,
            Urgency::Optional => rows_max.next_power_of_two().ilog2() + MERGED_MARGIN_BITS,
        };
        let mut writer = RunWriter {
            plan: self,
            file: self.attempt(|| RunFile::create(self.dir, bytes, self.recycler))?,
            locator: (!is_resident(self.table))
                .then(|| locator::Builder::new(rows_max, 1, prefix_bits)),
            blocks: Vec::new(),
            block: Vec::new(),
            last_hash: 0,
            rows: 0,
            row_bytes: 0,
            dates: None,
            unwritten: Vec::new(),
            written: 0,
        };
        merge(&sources, hasher, |key, value| match value {
            None if !self.keeps_deletions => Ok(()),
            Some(value) if (self.leaves_out)(key.bytes, value) => Ok(()),
            _ => writer.add(key, value),
        })?;
        writer.finish()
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

struct RunWriter<'a> {
    plan: &'a RunPlan<'a>,
    file: RunFile,
    locator: Option<locator::Builder>,
    blocks: Vec<BlockStart>,
    /// The rows of the last of `blocks`.
    block: Vec<u8>,
    last_hash: u64,
    rows: u64,
    row_bytes: u64,
    dates: Option<Dates>,
    unwritten: Vec<u8>,
    written: u64,
}

impl RunWriter<'_> {
    fn add(&mut self, key: Key, value: Option<&[u8]>) -> Result<(), Failure> {
        if self.block.len() >= BLOCK_BYTES && key.hash != self.last_hash {
            self.end_block();
            if self.unwritten.len() >= PIECE_BYTES {
                self.write_out()?;
            }
        }
        if self.block.is_empty() {
            self.blocks.push(BlockStart { hash: key.hash, offset: self.offset() });
        }
        row::append(&mut self.block, key.bytes, value);
        if let Some(locator) = &mut self.locator {
            locator.push(key.hash, 0);
        }
        self.last_hash = key.hash;
        if let Some(own) = self.plan.table.date_of(key.bytes).map(Dates::of_one) {
            self.dates = Some(self.dates.map_or(own, |others| others.union(own)));
        }
        self.rows += 1;
        self.row_bytes += (key.bytes.len() + value.map_or(0, <[u8]>::len)) as u64;
        Ok(())
    }

    fn offset(&self) -> u64 {
        self.written + self.unwritten.len() as u64
    }

    fn end_block(&mut self) {
        let packed = lz4::block::compress(&self.block, None, true).expect("a block is under 2 GB");
        frame::append(&mut self.unwritten, self.file.place(self.written), &(), &packed);
        self.block.clear();
    }

    fn write_out(&mut self) -> Result<(), Failure> {
        let volume = self.plan.volume;
        let pieces = (self.unwritten.len() / PIECE_BYTES).max(1);
        for piece in self.unwritten.chunks(self.unwritten.len().div_ceil(pieces)) {
            let file = &self.file.file;
            let write = || self.plan.attempt(|| volume.write(file, piece, self.written));
            volume.save_gently(file, self.plan.urgency == Urgency::Overdue, write)?;
            self.written += piece.len() as u64;
        }
        self.unwritten.clear();
        Ok(())
    }

    fn finish(mut self) -> Result<Bundle, Failure> {
        if !self.block.is_empty() {
            self.end_block();
        }
        let guide = match (self.locator.take(), self.plan.urgency) {
            (None, _) => Guide::None,
            (Some(locator), Urgency::Needed | Urgency::Overdue) => Guide::Spilled(locator.finish()),
            (Some(locator), Urgency::Optional) => Guide::Merged(locator.finish()),
        };
        let footer = Footer { blocks: self.blocks[..].into(), guide };
        let trailer = Trailer { format: FORMAT, row_bytes: self.row_bytes };
        let footer_start = self.offset();
        frame::append(
            &mut self.unwritten,
            self.file.place(self.written),
            &(&footer, &trailer, self.dates),
            &[],
        );
        self.write_out()?;
        // The file may be a spare that was chosen for all the sources' rows, of which many were shed.
        if self.file.file.metadata().is_ok_and(|it| it.len() > self.written + self.written / 2) {
            self.plan.attempt(|| self.file.file.set_len(self.written))?;
        }
        let info =
            RunInfo { id: self.file.id, rows: self.rows, footer: footer_start..self.written };
        let run = Run {
            file: Arc::new(self.file),
            info,
            blocks: footer.blocks,
            stride: 1,
            trailer,
            dates: self.dates,
        };
        Ok(Bundle::of_one(run, footer.guide))
    }
}
