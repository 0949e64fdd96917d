//! The rows that keep an invocation from running twice.

use serde::{Deserialize, Serialize};
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::proof::Conclusion;
use twinrun_proto::retention::Retention;
use twinrun_proto::slots::Slot;
use twinrun_proto::time::Date;
use twinrun_proto::{InvocationId, ShardId, TimelineId};

use super::key::{Key, RawKey};
use crate::sum::Sum;

/// Of sends, only those that ended without a commit have a row.
impl Key for InvocationId {
    type Row = Conclusion;
    const TABLE: Table = Table::Ids;

    fn raw(&self) -> RawKey {
        RawKey::from_slice(&self.0)
    }

    fn decode(value: &[u8]) -> Result<Conclusion, Damaged> {
        IdRow::conclusion(value)
    }
}

/// The value of a client invocation's ID row: its conclusion, and then the offset of its slot. An ID
/// is a hash, so without that offset the row must go to both halves of every split, as those of
/// release 0.1 do.
pub struct IdRow;

impl IdRow {
    /// What follows the conclusion.
    pub(crate) fn tail(slot: Slot) -> [u8; 2] {
        slot.offset.to_le_bytes()
    }

    fn conclusion(value: &[u8]) -> Result<Conclusion, Damaged> {
        match postcard::take_from_bytes(value) {
            Ok((conclusion, [] | [_, _])) => Ok(conclusion),
            _ => Err(Damaged("an ID row is malformed".into())),
        }
    }

    pub(super) fn offset(key: &[u8], value: &[u8]) -> Option<u16> {
        // Rows about undelivered sends have such keys, and values that are not conclusions.
        if key.len() == size_of::<InvocationId>()
            && key[8..10] == ShardId::DIRECTORY.0.to_le_bytes()
        {
            return None;
        }
        let (_, rest) = postcard::take_from_bytes::<Conclusion>(value).ok()?;
        rest.try_into().ok().map(u16::from_le_bytes)
    }
}

#[derive(Serialize)]
pub struct KeyWindowKey;

/// Which dated keys a shard still takes, and where their rows are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyWindow {
    /// Of the policy that the shard has logged.
    pub keep_s: u32,
    /// An earlier key that has no row never runs, unless it is suspended. This only rises.
    pub floor: Date,
    /// Earlier rows are out of the shard's sum, and each store drops them when it likes. It is never
    /// above the floor.
    pub dropped_before: Date,
    /// The same of the shard from which this one split. Those rows answer no repeat here either, although
    /// this shard may have yet to drop them.
    pub dropped_by_parent: Date,
    /// The last restored timeline for which the floor was raised over the keys that it may have lost.
    pub restored_as: Option<TimelineId>,
}

impl Default for KeyWindow {
    fn default() -> Self {
        let (floor, dropped_before, dropped_by_parent, restored_as) = Default::default();
        let keep_s = Retention::default().keep_keys_s;
        Self { keep_s, floor, dropped_before, dropped_by_parent, restored_as }
    }
}

/// The first date of a bucket, in big-endian order.
#[derive(Serialize)]
pub struct BucketKey([u8; 4]);

impl BucketKey {
    pub fn at(start: Date) -> Self {
        Self(start.0.to_be_bytes())
    }
}

/// What the dated rows from `start` to `newest` add to the shard's sum, so that they can be taken out
/// of it without being read. Buckets overlap after a change of policy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bucket {
    pub start: Date,
    pub newest: Date,
    pub sum: Sum,
}
