//! The rows that keep an invocation from running twice.

use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::proof::Conclusion;
use twinrun_proto::slots::Slot;
use twinrun_proto::{InvocationId, ShardId};

use super::key::{Key, RawKey};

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
        if key.get(8..10) == Some(&ShardId::DIRECTORY.0.to_le_bytes()) {
            return None;
        }
        let (_, rest) = postcard::take_from_bytes::<Conclusion>(value).ok()?;
        rest.try_into().ok().map(u16::from_le_bytes)
    }
}
