//! Rows on the disk in the order of their keys, so that a range can be read without the others.
//!
//! The table's layers are those of any other, and are saved, merged, linked and purged in the same way.
//! But its changes are sorted by key as they come, and each of its runs has a [`KeyIndex`].

mod filter;
mod index;
mod merge;
mod ranges;
#[cfg(test)]
mod tests;

use std::ops::Range;

use bytes::Bytes;
use twinrun_proto::disk::{Damaged, Direction};

pub use self::index::{IndexWriter, KeyIndex};
use self::merge::Newest;
pub use self::ranges::{RangeReaders, Ranges};
use super::merge::Source;

/// A key and its value. `None` is a deletion, which hides the row in older layers.
pub type Change = (Bytes, Option<Bytes>);

/// Changes in key order or against it, with each key once. Nothing may be taken from it after an error.
type Changes<'a> = Box<dyn Iterator<Item = Result<Change, Damaged>> + 'a>;

/// Where a pass begins: at this key and upwards, or just below it and downwards.
#[derive(Clone, Copy)]
pub struct Start<'a> {
    pub bound: &'a [u8],
    pub direction: Direction,
}

impl<'a> Start<'a> {
    pub const FIRST: Self = Self::at(&[]);

    const fn at(bound: &'a [u8]) -> Self {
        Self { bound, direction: Direction::Ascending }
    }

    fn of(keys: &'a Range<Bytes>, direction: Direction) -> Self {
        let bound = if direction == Direction::Ascending { &keys.start } else { &keys.end };
        Self { bound, direction }
    }
}

/// The newest change of each key from `start` on. `sources` are oldest first.
///
/// Each read of a run takes about `ahead_bytes`, and at least one block.
pub fn changes_from<'a>(
    sources: impl IntoIterator<Item = &'a Source>,
    start: Start<'a>,
    ahead_bytes: u64,
) -> Result<impl Iterator<Item = Result<Change, Damaged>>, Damaged> {
    let of_one = |source: &'a Source| -> Changes<'a> {
        match source {
            Source::Frozen(changes) => Box::new(changes.in_key_order(start).map(Ok)),
            Source::Run(run) => run.changes_from(start, ahead_bytes),
        }
    };
    Newest::of(sources.into_iter().map(of_one).collect(), start.direction)
}
