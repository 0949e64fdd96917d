//! Which half of a split a row belongs to.

use twinrun_proto::Entity;
use twinrun_proto::slots::{Slot, SlotRange};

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
