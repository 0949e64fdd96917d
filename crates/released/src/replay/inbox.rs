//! Which positions the sends from each shard have used up: a watermark, plus gaps.
//!
//! Positions come in blocks. A block with gaps is a bitmap of its own, and full blocks merge into
//! ranges. So marking a position costs the same however many sends are late or parked.

use crate::ShardId;
use twinrun_proto::disk::Damaged;

use super::tables::Slot;
use super::tables::Tables;
use crate::rows::{BLOCK_POSITIONS as BLOCK, Block, BlockKey, FullBlocksKey};

/// A position that no send has used.
pub struct Unused {
    from: ShardId,
    position: u64,
    block: Slot<Block>,
}

impl Unused {
    /// `None` if the position is used.
    pub(super) fn find(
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

    pub(super) fn use_up(&self, tables: &mut Tables) -> Result<(), Damaged> {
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

fn place(position: u64) -> (usize, u64) {
    ((position % BLOCK / 64) as usize, 1 << (position % 64))
}
