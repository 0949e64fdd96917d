//! Gives back the room of rows that were overwritten or deleted in the tables that stay on the disk.
//!
//! Those tables are too large ever to be merged whole. So a bundle that is mostly *waste* is rewritten
//! alone. A row is waste if a newer run has its key or it is shed, and a deletion if no older run has a row for it
//! to hide. Nothing counts waste as it arises, which would cost every write a lookup. It is estimated
//! from a sample of each bundle at every checkpoint.
//!
//! Only runs count as newer, and never changes that are still in memory. Every later checkpoint then
//! has the row that took the place of one that is dropped.

use std::sync::Arc;

use twinrun_proto::disk::{Damaged, Key, Table};

use super::bundle::Bundle;
use super::layers::Layers;
use super::row;

/// A rewrite copies at most twice as much as it frees.
const WASTE_SHARE_MIN: f64 = 1.0 / 3.0;
pub const WASTE_BYTES_MIN: u64 = if cfg!(test) { 64 } else { 64 << 10 };
const SAMPLED_BLOCKS: u64 = 12;
const SAMPLED_ROWS_PER_BLOCK: usize = 4;

pub fn is_worth_freeing(waste: u64, bytes: u64) -> bool {
    waste >= WASTE_BYTES_MIN && waste as f64 >= WASTE_SHARE_MIN * bytes as f64
}

/// One bundle among those of its table.
pub struct Stacked<'a> {
    older: &'a [Arc<Bundle>],
    pub bundle: &'a Arc<Bundle>,
    newer: &'a [Arc<Bundle>],
}

impl<'a> Stacked<'a> {
    pub fn each(bundles: &'a [Arc<Bundle>]) -> impl Iterator<Item = Self> {
        let at =
            |at| Self { older: &bundles[..at], bundle: &bundles[at], newer: &bundles[at + 1..] };
        (0..bundles.len()).map(at)
    }

    /// About how many of its bytes are still needed, if the rest are worth a rewrite.
    pub fn needed_if_wasteful(
        &self,
        layers: &Layers,
        table: Table,
    ) -> Result<Option<u64>, Damaged> {
        let (share, bytes) = (self.waste_share(layers, table)?, self.bundle.bytes());
        let waste = (share * bytes as f64) as u64;
        let is_wasteful = share == 1.0 || is_worth_freeing(waste, bytes);
        Ok(is_wasteful.then_some(bytes - waste))
    }

    /// For the newest version of a row within the bundle.
    pub fn is_waste(&self, key: Key, is_deletion: bool) -> Result<bool, Damaged> {
        let newest = |bundles: &[Arc<Bundle>]| {
            bundles.iter().rev().find_map(|bundle| bundle.get(key).transpose()).transpose()
        };
        Ok(newest(self.newer)?.is_some() || is_deletion && newest(self.older)?.flatten().is_none())
    }

    /// Samples by bytes, as one large row may outweigh a thousand small ones.
    fn waste_share(&self, layers: &Layers, table: Table) -> Result<f64, Damaged> {
        let is_unwanted = layers.is_unwanted.lock().clone();
        let is_shed = |row: &row::Decoded| {
            is_unwanted.as_ref().zip(row.value).is_some_and(|(it, value)| it(table, row.key, value))
        };
        let runs = &self.bundle.runs;
        let total: u64 = runs.iter().map(|run| run.block_bytes()).sum();
        let (mut sampled, mut wasted) = (0, 0);
        for mut offset in
            (0..SAMPLED_BLOCKS).map(|nth| total * (2 * nth + 1) / (2 * SAMPLED_BLOCKS))
        {
            let Some(at) = runs.iter().position(|run| {
                offset.checked_sub(run.block_bytes()).map(|rest| offset = rest).is_none()
            }) else {
                break;
            };
            let block = runs[at].rows_around(offset)?;
            for row in evenly_spaced(&block) {
                let key = layers.hasher.key(row.key);
                let is_waste = is_shed(&row)
                    || self.bundle.has_after(at, key)?
                    || self.is_waste(key, row.value.is_none())?;
                (sampled, wasted) = (sampled + 1, wasted + u32::from(is_waste));
            }
        }
        Ok(if sampled == 0 { 1.0 } else { f64::from(wasted) / f64::from(sampled) })
    }
}

/// The rows that lie at evenly spaced bytes of a block.
fn evenly_spaced(block: &[u8]) -> impl Iterator<Item = row::Decoded<'_>> {
    let mut start = 0;
    (0..SAMPLED_ROWS_PER_BLOCK).map_while(move |nth| {
        let byte = block.len() * (2 * nth + 1) / (2 * SAMPLED_ROWS_PER_BLOCK);
        loop {
            let row = row::decode(&block[start..])?;
            if start + row.encoded_bytes > byte {
                return Some(row);
            }
            start += row.encoded_bytes;
        }
    })
}
