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

use bytes::Bytes;
use twinrun_proto::disk::Damaged;

pub use self::index::{IndexWriter, KeyIndex};
use self::merge::Newest;
pub use self::ranges::{RangeReaders, Ranges};
use super::merge::Source;

/// A key and its value. `None` is a deletion, which hides the row in older layers.
pub type Change = (Bytes, Option<Bytes>);

/// Changes in key order, with each key once. Nothing may be taken from it after an error.
type Changes<'a> = Box<dyn Iterator<Item = Result<Change, Damaged>> + 'a>;

/// The newest change of each key from `first` on, in key order. `sources` are oldest first.
///
/// Each read of a run takes about `ahead_bytes`, and at least one block.
pub fn changes_from<'a>(
    sources: impl IntoIterator<Item = &'a Source>,
    first: &'a [u8],
    ahead_bytes: u64,
) -> Result<impl Iterator<Item = Result<Change, Damaged>>, Damaged> {
    let of_one = |source: &'a Source| -> Changes<'a> {
        match source {
            Source::Frozen(changes) => Box::new(changes.in_key_order(first).map(Ok)),
            Source::Run(run) => Box::new(run.changes_from(first, ahead_bytes)),
        }
    };
    Newest::of(sources.into_iter().map(of_one).collect())
}
