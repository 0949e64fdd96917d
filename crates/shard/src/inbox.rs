//! Which positions the sends from each shard have used up: a watermark, plus gaps.
//!
//! Positions come in blocks. A block with gaps is a bitmap of its own, and full blocks merge into
//! ranges. So marking a position costs the same however many sends are late or parked.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use twinrun_proto::ShardId;
use twinrun_proto::disk::Damaged;
use twinrun_proto::positions::Positions;

use super::Tables;
use super::rows::{BlockKey, FullBlocksKey};
use super::tables::Slot;

const WORDS: usize = 4;
const BLOCK: u64 = 64 * WORDS as u64;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Block([Word; WORDS]);

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Word(#[serde(with = "twinrun_proto::word")] u64);

/// A position that no send has used.
pub struct Unused {
    from: ShardId,
    position: u64,
    block: Slot<Block>,
}

impl Unused {
    /// `None` if the position is used.
    pub fn find(
        tables: &mut Tables,
        from: ShardId,
        position: u64,
    ) -> Result<Option<Self>, Damaged> {
        let block = tables.open(&BlockKey { from, number: position / BLOCK })?;
        let (word, bit) = place(position);
        let is_used = match &block.row {
            Some(Block(words)) => words[word].0 & bit != 0,
            None => tables
                .get(&FullBlocksKey(from))?
                .is_some_and(|full| full.contains(position / BLOCK)),
        };
        Ok((!is_used).then_some(Self { from, position, block }))
    }

    pub fn use_up(&self, tables: &mut Tables) -> Result<(), Damaged> {
        let (word, bit) = place(self.position);
        let mut block = self.block.row.unwrap_or_default();
        block.0[word].0 |= bit;
        let is_full = block.0.iter().all(|word| word.0 == u64::MAX);
        if is_full {
            let mut full = tables.open(&FullBlocksKey(self.from))?;
            full.row.get_or_insert_default().insert(self.position / BLOCK);
            tables.save(&full);
        }
        tables.replace(&self.block, Some(&block).filter(|_| !is_full));
        Ok(())
    }
}

/// All the rows about sends from one shard, gathered from a copy of a store.
#[derive(Default)]
pub struct Inbox {
    pub full: Positions,
    /// By number.
    pub blocks: BTreeMap<u64, Block>,
}

impl Inbox {
    pub fn has_used(&self, position: u64) -> bool {
        let (number, (word, bit)) = (position / BLOCK, place(position));
        let has_bit = |Block(words): &Block| words[word].0 & bit != 0;
        self.blocks.get(&number).map_or_else(|| self.full.contains(number), has_bit)
    }

    /// How many of the positions before `end` are used.
    pub fn used_before(&self, end: u64) -> u64 {
        let clip = |block: u64| block.saturating_mul(BLOCK).min(end);
        let full = self.full.ranges().iter().map(|&(first, last)| clip(last + 1) - clip(first));
        let of_blocks = self.blocks.keys().flat_map(|&number| clip(number)..clip(number + 1));
        full.sum::<u64>() + of_blocks.filter(|&position| self.has_used(position)).count() as u64
    }
}

fn place(position: u64) -> (usize, u64) {
    ((position % BLOCK / 64) as usize, 1 << (position % 64))
}
