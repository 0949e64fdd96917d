//! Shared data: entities that any handler reads from its own shard's copy.
//!
//! Every shard has a [`SharedTable`] of such copies. A dispatch names one table by its digest, each
//! copy of a handler attests that digest, and the shard's replicas compare it with their own.
//! `crates/shard/src/shared/mod.rs` says how the copies spread.

mod growth;
mod table;
mod update;

use serde::{Deserialize, Serialize};

pub use self::growth::{Growth, PassedLimit};
pub use self::table::SharedTable;
pub use self::update::{SharedUpdate, Updating};
use crate::limits::SHARED_OVERHEAD_BYTES;
use crate::positions::Positions;
use crate::request::Record;
use crate::slots::SlotRange;
use crate::tape::{Event, Observed};
use crate::{Entity, Name, Seal, Timestamp, codec};

/// How many tables a worker keeps for each link. The shards of one lane differ while a write spreads.
pub const TABLES_PER_LINK: usize = 8;
const SLOTS_PER_ROOT: u64 = 1 << u16::BITS;

/// The copy of one entity's state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedState {
    pub entity: Entity,
    /// Higher in each later copy. A version would not do, as a forced recovery can take that back.
    pub stamp: u64,
    /// `None` if the entity is deleted, or if a forced recovery has lost all its commits.
    pub record: Option<Record>,
}

impl SharedState {
    /// Every shard must choose alike between two copies, even if lost commits have given them one stamp.
    pub fn is_later_than(&self, other: &Self) -> bool {
        (self.stamp, self.seal()) > (other.stamp, other.seal())
    }

    pub fn is_intact(&self) -> bool {
        self.record.as_ref().is_none_or(|record| record.is_intact(&self.entity))
    }

    /// What it counts against the limit on all shared data.
    pub fn bytes(&self) -> usize {
        self.record.as_ref().map_or(0, |it| Self::bytes_of(self.entity.as_str(), &it.value))
    }

    pub fn bytes_of(entity: &str, state: &[u8]) -> usize {
        entity.len() + state.len() + SHARED_OVERHEAD_BYTES
    }

    fn seal(&self) -> Seal {
        Seal::of(&(&self.entity, self.stamp, Record::seal_of(self.record.as_ref())))
    }
}

/// A type that a handler has declared shared. It may have had entities by then, so it can be read only
/// once the owner of every slot has copied those.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SharedType {
    pub name: Name,
    /// How many shards the cluster was founded with.
    roots: u16,
    copied_slots: Positions,
    /// Those entities passed a limit, so none of this type is copied.
    pub is_too_large: bool,
}

impl SharedType {
    pub fn new(name: Name, roots: u16) -> Self {
        Self { name, roots, copied_slots: Positions::default(), is_too_large: false }
    }

    /// For whoever has all the entities at hand.
    pub fn whole(name: Name) -> Self {
        Self::new(name, 1).with_copied(SlotRange::whole(crate::ShardId(0)))
    }

    #[must_use]
    pub fn with_copied(mut self, slots: SlotRange) -> Self {
        self.copied_slots.insert_range(numbers_of(slots));
        self
    }

    pub fn has_copied(&self, slots: SlotRange) -> bool {
        self.copied_slots.covers(numbers_of(slots))
    }

    /// Whether its handlers and readers have nothing more to wait for.
    #[inline]
    pub fn is_settled(&self) -> bool {
        self.is_too_large || self.copied_slots.covers(0..u64::from(self.roots) * SLOTS_PER_ROOT)
    }

    /// All that either knows, whichever comes first.
    #[must_use]
    pub fn merged_with(mut self, other: &Self) -> Self {
        let ranges = other.copied_slots.ranges().iter().cloned();
        ranges.for_each(|range| self.copied_slots.insert_range(range));
        Self { is_too_large: self.is_too_large || other.is_too_large, ..self }
    }
}

fn numbers_of(SlotRange { root, first, last }: SlotRange) -> std::ops::Range<u64> {
    let start = u64::from(root.0) * SLOTS_PER_ROOT;
    start + u64::from(first)..start + u64::from(last) + 1
}

/// Entities with the records that a handler has read. It found no record for the others.
pub type Reads = Vec<(Entity, Option<Record>)>;

/// Keeps what a handler has read on its tape. The event answers no call, and does not move the clock.
pub fn to_event(reads: &Reads) -> Event {
    let observed = Observed::Shared(codec::encode(reads));
    Event::new(u32::MAX, Seal::default(), Timestamp::default(), observed)
}

/// Empty unless this is such an event.
pub fn reads_in(event: &Event) -> Reads {
    match &event.observed {
        Observed::Shared(encoded) => codec::decode(encoded).unwrap_or_default(),
        _ => Reads::new(),
    }
}

/// Adds the digest of a table to what a turn [started from](crate::outcome::input_seal). That of the
/// empty table adds nothing.
#[inline]
pub fn input(state: Seal, table: Seal) -> Seal {
    if table == Seal::default() { state } else { state.then(table) }
}
