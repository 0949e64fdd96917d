//! Which half of a split a row belongs to.

use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::proof::Conclusion;
use twinrun_proto::slots::{Slot, SlotRange};
use twinrun_proto::{Entity, ShardId};

use crate::rows::home_in_book;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Home {
    /// With the slot at this offset.
    Slot(u16),
    /// In both halves, as it does not say whose it is. A key that is asked of the wrong half is
    /// never asked at all, so the copy there does no harm.
    Both,
    /// It describes the shard, and stays.
    Shard,
}

impl Home {
    /// `value` is `None` for a row that has been deleted.
    pub fn of(table: Table, key: &[u8], value: Option<&[u8]>, roots: u16) -> Result<Self, Damaged> {
        Ok(match table {
            Table::State => {
                let entity = str::from_utf8(key).map_err(|error| Damaged(error.to_string()))?;
                Self::Slot(Slot::of_name(entity, roots).offset)
            }
            Table::Ids => {
                value.and_then(|it| IdRow::offset(key, it)).map_or(Self::Both, Self::Slot)
            }
            Table::History => Self::Both,
            Table::Book => home_in_book(key, value, roots)?,
        })
    }

    pub(crate) fn of_entity(entity: &Entity, roots: u16) -> Self {
        Self::Slot(Slot::of(entity, roots).offset)
    }

    pub fn goes_with(self, moving: SlotRange) -> bool {
        match self {
            Self::Slot(offset) => moving.has_offset(offset),
            Self::Both => true,
            Self::Shard => false,
        }
    }

    pub fn has_left(self, owned: SlotRange) -> bool {
        matches!(self, Self::Slot(offset) if !owned.has_offset(offset))
    }
}

/// The value of a client invocation's ID row: its conclusion, and then the offset of its slot. An ID
/// is a hash, so without that offset the row must go to both halves of every split, as those of
/// release 0.1 do.
pub struct IdRow;

impl IdRow {
    pub(crate) fn of(conclusion: &Conclusion, slot: Slot) -> (&Conclusion, [u8; 2]) {
        (conclusion, slot.offset.to_le_bytes())
    }

    pub(crate) fn conclusion(value: &[u8]) -> Result<Conclusion, Damaged> {
        match postcard::take_from_bytes(value) {
            Ok((conclusion, [] | [_, _])) => Ok(conclusion),
            _ => Err(Damaged("an ID row is malformed".into())),
        }
    }

    fn offset(key: &[u8], value: &[u8]) -> Option<u16> {
        // Rows about undelivered sends have such keys, and values that are not conclusions.
        if key.get(8..10) == Some(&ShardId::DIRECTORY.0.to_le_bytes()) {
            return None;
        }
        let (_, rest) = postcard::take_from_bytes::<Conclusion>(value).ok()?;
        rest.try_into().ok().map(u16::from_le_bytes)
    }
}
