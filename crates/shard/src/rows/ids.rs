//! The rows that keep an invocation from running twice.

use serde::{Deserialize, Serialize};
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::proof::Conclusion;
use twinrun_proto::slots::Slot;
use twinrun_proto::{InvocationId, ShardId, Timestamp, codec};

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
/// release 0.1 do. A decline or a failure then has its [`Refused`].
pub struct IdRow;

/// When an invocation was declined or failed. It is in no history, so only this can show that its
/// reply is too old to give. Release 0.2 did not record it.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Refused {
    /// The entity's, at that time.
    pub version: u64,
    pub at: Timestamp,
}

impl IdRow {
    /// What follows the conclusion.
    pub(crate) fn tail(slot: Slot) -> [u8; 2] {
        slot.offset.to_le_bytes()
    }

    fn conclusion(value: &[u8]) -> Result<Conclusion, Damaged> {
        Self::split(value).map(|(conclusion, _)| conclusion)
    }

    /// The conclusion, and all that follows it.
    pub(crate) fn split(value: &[u8]) -> Result<(Conclusion, &[u8]), Damaged> {
        let parts = postcard::take_from_bytes(value).ok();
        let parts =
            parts.filter(|(_, tail)| matches!(tail, [] | [_, _]) || Self::refused(tail).is_some());
        parts.ok_or_else(|| Damaged("an ID row is malformed".into()))
    }

    pub(crate) fn refused(tail: &[u8]) -> Option<Refused> {
        codec::decode(tail.get(2..)?).ok()
    }

    pub(crate) fn offset(key: &[u8], value: &[u8]) -> Option<u16> {
        // Rows about undelivered sends have such keys, and values that are not conclusions.
        if key.get(8..10) == Some(&ShardId::DIRECTORY.0.to_le_bytes()) {
            return None;
        }
        Self::split(value).ok()?.1.first_chunk().copied().map(u16::from_le_bytes)
    }
}
