//! Finds keys in a run whose rows are in key order.
//!
//! ```text
//! 16 blocks | their filters | 16 blocks | their filters | ... | footer
//! ```

use std::ops::Range;

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use twinrun_proto::disk::{Damaged, Direction};

use super::filter::{self, FILTER_BYTES, Filter};
use super::{Change, Changes, Start};
use crate::frame;
use crate::store::output::{Failure, Output};
use crate::store::row;
use crate::store::run::Run;

/// Their filters take one page of memory.
const BLOCKS_PER_GROUP: usize = 16;
const FILTER_FRAME_BYTES: usize = frame::HEADER_BYTES + FILTER_BYTES;

/// All that such a run keeps in memory.
#[derive(Default, Serialize, Deserialize)]
pub struct KeyIndex {
    /// For each block, the shortest start of its first key that comes after all earlier keys. They are end to end.
    bounds: Vec<u8>,
    bound_ends: Vec<u32>,
    offsets: Vec<u64>,
    /// How many of the run's rows are deletions.
    pub deletions: u64,
}

impl KeyIndex {
    fn bound(&self, block: usize) -> Option<&[u8]> {
        let start = block.checked_sub(1).map_or(Some(&0), |it| self.bound_ends.get(it))?;
        self.bounds.get(*start as usize..*self.bound_ends.get(block)? as usize)
    }

    /// The first block that may have this key or a later one.
    fn block_of(&self, key: &[u8]) -> usize {
        let (mut low, mut high) = (0, self.offsets.len());
        while high - low > 1 {
            let middle = low.midpoint(high);
            if self.bound(middle) <= Some(key) { low = middle } else { high = middle }
        }
        low
    }

    pub fn shrunk(mut self) -> Self {
        self.bounds.shrink_to_fit();
        self.bound_ends.shrink_to_fit();
        self.offsets.shrink_to_fit();
        self
    }
}

#[derive(Default)]
pub struct IndexWriter {
    index: KeyIndex,
    last_key: Vec<u8>,
    /// Of the blocks of the last group.
    filters: Vec<Filter>,
}

impl IndexWriter {
    /// Call this once the block before is in `output`, and before the first key is added.
    pub fn begin_block(&mut self, first_key: &[u8], output: &mut Output) -> Result<(), Failure> {
        if self.filters.len() == BLOCKS_PER_GROUP {
            self.write_filters(output)?;
        }
        let shared = first_key.iter().zip(&self.last_key).take_while(|(a, b)| a == b).count();
        let KeyIndex { bounds, bound_ends, offsets, .. } = &mut self.index;
        bounds.extend(first_key.iter().take(shared + 1));
        bound_ends.push(bounds.len().try_into().expect("a footer is under 4 GiB"));
        offsets.push(output.offset());
        self.filters.push([0; FILTER_BYTES]);
        Ok(())
    }

    pub fn add(&mut self, key: &[u8], is_deletion: bool) {
        self.index.deletions += u64::from(is_deletion);
        filter::add(self.filters.last_mut().expect("a block has begun"), key);
        key.clone_into(&mut self.last_key);
    }

    pub fn finish(mut self, output: &mut Output) -> Result<KeyIndex, Failure> {
        self.write_filters(output)?;
        Ok(self.index.shrunk())
    }

    fn write_filters(&mut self, output: &mut Output) -> Result<(), Failure> {
        self.filters.drain(..).try_for_each(|filter| output.append(&(), &filter))
    }
}

impl Run {
    fn index(&self) -> &KeyIndex {
        self.key_index.as_ref().expect("every run of an ordered table has an index")
    }

    pub(super) fn changes_from<'a>(
        &'a self,
        Start { bound, direction }: Start<'a>,
        ahead_bytes: u64,
    ) -> Changes<'a> {
        let block = self.index().block_of(bound);
        if direction == Direction::Ascending {
            let mut cursor = Cursor::new(self, bound, block, ahead_bytes);
            return Box::new(std::iter::from_fn(move || cursor.next().transpose()));
        }
        // A block's rows can be read only from its start.
        let blocks = (0..self.index().offsets.len().min(block + 1)).rev();
        Box::new(blocks.flat_map(move |block| {
            let mut changes = Vec::new();
            if let Err(damage) = Cursor::new(self, &[], block, 0).read_before(bound, &mut changes) {
                changes = vec![Err(damage)];
            }
            changes.into_iter().rev()
        }))
    }

    /// [`Run::get`] for such a run.
    pub fn get_in_key_order(&self, key: &[u8]) -> Result<Option<Option<Vec<u8>>>, Damaged> {
        if !self.may_have(key, key)? {
            return Ok(None);
        }
        let next = self.changes_from(Start::at(key), 0).next().transpose()?;
        Ok(next.filter(|(found, _)| found == key).map(|(_, value)| value.map(Vec::from)))
    }

    /// False only if it has no change with a key from `first` up to `end`.
    pub(super) fn may_have(&self, first: &[u8], end: &[u8]) -> Result<bool, Damaged> {
        let Some((stem, filter)) = self.filter_for(first, end) else { return Ok(true) };
        let frame = self.file.read(filter.clone())?;
        Ok(filter::may_have(&self.file.body(&frame, filter.start)?, stem))
    }

    /// Has the kernel start the first read that this range needs and the page cache lacks. Returns false
    /// if the page cache shows that [`Run::may_have`] would.
    pub(super) fn prefetch_range(&self, keys: &Range<Bytes>, direction: Direction) -> bool {
        if let Some((stem, filter)) = self.filter_for(&keys.start, &keys.end) {
            let Some(frame) = self.file.read_cached(filter.clone()) else {
                self.file.prefetch(filter);
                return true;
            };
            if self.file.body(&frame, filter.start).is_ok_and(|it| !filter::may_have(&it, stem)) {
                return false;
            }
        }
        let block = self.index().block_of(Start::of(keys, direction).bound);
        self.file.prefetch(self.start_of(block)..self.start_of(block + 1));
        true
    }

    /// If these keys share a stem and a block: that stem, and where the block's filter is.
    fn filter_for<'a>(&self, first: &'a [u8], end: &[u8]) -> Option<(&'a [u8], Range<u64>)> {
        let (index, stem) = (self.index(), filter::shared_stem(first, end)?);
        let block = index.block_of(first);
        if index.offsets.is_empty() || index.bound(block + 1).is_some_and(|next| next <= end) {
            return None;
        }
        let group_end = (block + 1).next_multiple_of(BLOCKS_PER_GROUP).min(index.offsets.len());
        let start = self.start_of(group_end) - ((group_end - block) * FILTER_FRAME_BYTES) as u64;
        Some((stem, start..start + FILTER_FRAME_BYTES as u64))
    }

    fn start_of(&self, block: usize) -> u64 {
        self.index().offsets.get(block).copied().unwrap_or(self.info.footer.start)
    }
}

struct Cursor<'a> {
    run: &'a Run,
    first: &'a [u8],
    next_block: usize,
    ahead_bytes: u64,
    /// The file's bytes from that block on.
    ahead: Bytes,
    /// What is left of the block before it.
    rows: Bytes,
}

impl<'a> Cursor<'a> {
    fn new(run: &'a Run, first: &'a [u8], next_block: usize, ahead_bytes: u64) -> Self {
        Self { run, first, next_block, ahead_bytes, ahead: Bytes::new(), rows: Bytes::new() }
    }

    /// Adds the next block's changes whose keys come before `end`.
    fn read_before(
        mut self,
        end: &[u8],
        changes: &mut Vec<Result<Change, Damaged>>,
    ) -> Result<(), Damaged> {
        self.rows = self.read_block()?;
        while !self.rows.is_empty()
            && let Some(change) = self.next()?.filter(|(key, _)| key < end)
        {
            changes.push(Ok(change));
        }
        Ok(())
    }

    fn next(&mut self) -> Result<Option<Change>, Damaged> {
        loop {
            if self.rows.is_empty() {
                if self.next_block >= self.run.index().offsets.len() {
                    return Ok(None);
                }
                self.rows = self.read_block()?;
            }
            let malformed = || self.run.file.damaged("a row is malformed");
            let row = row::decode(&self.rows).ok_or_else(malformed)?;
            let share = |part| self.rows.slice_ref(part);
            let change = (row.key >= self.first).then(|| (share(row.key), row.value.map(share)));
            self.rows.advance(row.encoded_bytes);
            if change.is_some() {
                return Ok(change);
            }
        }
    }

    fn read_block(&mut self) -> Result<Bytes, Damaged> {
        let (Run { file, info, .. }, block) = (self.run, self.next_block);
        let (start, end) = (self.run.start_of(block), self.run.start_of(block + 1));
        let length = (end - start) as usize;
        if self.ahead.len() < length {
            let far = (start + self.ahead_bytes).clamp(end, info.footer.start);
            self.ahead = file.read(start..far)?;
        }
        self.next_block += 1;
        let frames = self.ahead.split_to(length);
        let packed = file.body(&frames, start)?;
        // The last block of a group has the filters behind it. A scrub must find their damage too.
        for at in (frame::HEADER_BYTES + packed.len()..length).step_by(FILTER_FRAME_BYTES) {
            file.body(&frames.slice(at..), start + at as u64)?;
        }
        lz4::block::decompress(&packed, None).map(Bytes::from).map_err(|it| file.damaged(it))
    }
}
