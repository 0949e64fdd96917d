//! Writes rows as a run.

use std::sync::Arc;
use std::time::SystemTime;

use twinrun_proto::Timestamp;
use twinrun_proto::disk::{Hasher, Key, Table};
use twinrun_proto::time::Date;

use super::bundle::{Bundle, Guide};
use super::dates::Dates;
use super::layers::{Layer, has_locators, is_resident};
use super::locator;
use super::merge::{Source, merge};
use super::ordered::IndexWriter;
use super::output::{Destination, Failure, Output, Urgency};
use super::row;
use super::run::{BlockStart, Footer, Run, RunInfo, Trailer};
use crate::directory::FORMAT;

const BLOCK_BYTES: usize = if cfg!(test) { 256 } else { 8 << 10 };
/// A full bundle has about 2^23 rows, so one absent key in 1,000 is mistaken for one of them.
pub const SPILLED_PREFIX_BITS: u32 = if cfg!(test) { 10 } else { 33 };
/// A merged run mistakes at most one absent key in 2 to this power.
pub const MERGED_MARGIN_BITS: u32 = if cfg!(test) { 2 } else { 13 };

/// Where and how a run is written.
pub struct RunPlan<'a> {
    pub to: Destination<'a>,
    pub table: Table,
    /// About how long the run will be, which chooses the spare file that it overwrites.
    pub expected_bytes: u64,
    /// False when there are no older rows left for a deletion to hide.
    pub keeps_deletions: bool,
    /// Picks rows by their key and value. It must not pick a row's newest version and spare an older one.
    pub leaves_out: &'a dyn Fn(&[u8], &[u8]) -> bool,
}

impl RunPlan<'_> {
    /// Writes the newest version of each row in `layers`, and syncs the file but not its name.
    pub fn write(&self, layers: &[Layer], hasher: Hasher) -> Result<Bundle, Failure> {
        let sources = Layer::sources(layers);
        let rows_max: u64 = sources.iter().map(Source::rows).sum();
        let prefix_bits = match self.will_be_bundled() {
            true => SPILLED_PREFIX_BITS,
            false => rows_max.next_power_of_two().ilog2() + MERGED_MARGIN_BITS,
        };
        let mut writer = RunWriter {
            plan: self,
            output: self.to.create(self.expected_bytes)?,
            key_index: self.table.is_ordered().then(IndexWriter::default),
            locator: has_locators(self.table)
                .then(|| locator::Builder::new(rows_max, 1, prefix_bits)),
            blocks: Vec::new(),
            block: Vec::new(),
            last_hash: 0,
            rows: 0,
            row_bytes: 0,
            dates: (self.table == Table::History).then(|| dates_of_writing(&sources)).flatten(),
        };
        merge(&sources, hasher, |key, value| match value {
            None if !self.keeps_deletions => Ok(()),
            Some(value) if (self.leaves_out)(key.bytes, value) => Ok(()),
            _ => writer.add(key, value),
        })?;
        writer.finish()
    }

    /// Runs of states are not, since that would cost a store that never searches them.
    fn will_be_bundled(&self) -> bool {
        matches!(self.to.urgency, Urgency::Needed | Urgency::Overdue) && !is_resident(self.table)
    }
}

/// When the rows of these sources were first written to a run. An earlier release did not say.
fn dates_of_writing(sources: &[Source]) -> Option<Dates> {
    let since_epoch = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let now = Dates::of_one(Date::of(Timestamp::default() + since_epoch));
    let of_one = |source: &Source| match source {
        Source::Frozen(_) => Some(now),
        Source::Run(run) => run.dates,
    };
    sources.iter().filter_map(of_one).reduce(Dates::union)
}

struct RunWriter<'a> {
    plan: &'a RunPlan<'a>,
    output: Output<'a>,
    locator: Option<locator::Builder>,
    /// In place of that, and of `blocks`.
    key_index: Option<IndexWriter>,
    blocks: Vec<BlockStart>,
    /// The rows of the last of `blocks`.
    block: Vec<u8>,
    last_hash: u64,
    rows: u64,
    row_bytes: u64,
    dates: Option<Dates>,
}

impl RunWriter<'_> {
    fn add(&mut self, key: Key, value: Option<&[u8]>) -> Result<(), Failure> {
        // The index of a block by key takes about 30 bytes, and a distant timer's share must stay under one.
        let block_bytes = if self.key_index.is_some() { 2 * BLOCK_BYTES } else { BLOCK_BYTES };
        if self.block.len() >= block_bytes && key.hash != self.last_hash {
            self.end_block()?;
        }
        if let Some(index) = &mut self.key_index {
            if self.block.is_empty() {
                index.begin_block(key.bytes, &mut self.output)?;
            }
            index.add(key.bytes, value.is_none());
        } else if self.block.is_empty() {
            self.blocks.push(BlockStart { hash: key.hash, offset: self.output.offset() });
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

    fn end_block(&mut self) -> Result<(), Failure> {
        let packed = lz4::block::compress(&self.block, None, true).expect("a block is under 2 GB");
        self.block.clear();
        self.output.append(&(), &packed)
    }

    fn finish(mut self) -> Result<Bundle, Failure> {
        if !self.block.is_empty() {
            self.end_block()?;
        }
        let guide = match (self.locator.take(), self.plan.will_be_bundled()) {
            (None, _) => Guide::None,
            (Some(locator), true) => Guide::Spilled(locator.finish()),
            (Some(locator), false) => Guide::Merged(locator.finish()),
        };
        let footer = Footer { blocks: self.blocks[..].into(), guide };
        let trailer = Trailer { format: FORMAT, row_bytes: self.row_bytes };
        let key_index = self.key_index.map(|it| it.finish(&mut self.output)).transpose()?;
        let footer_start = self.output.offset();
        self.output.append(&(&footer, &trailer, self.dates, &key_index), &[])?;
        let (end, file) = (self.output.offset(), self.output.finish()?);
        let info = RunInfo { id: file.id, rows: self.rows, footer: footer_start..end };
        let run = Run {
            file: Arc::new(file),
            info,
            blocks: footer.blocks,
            stride: 1,
            trailer,
            dates: self.dates,
            key_index: key_index.map(Arc::new),
        };
        Ok(Bundle::of_one(run, footer.guide))
    }
}
