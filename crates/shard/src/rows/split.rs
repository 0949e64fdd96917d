//! The rows that say where entities live, and how far a split has come.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use twinrun_proto::slots::{Slot, SlotMap, SlotRange};
use twinrun_proto::{Entity, ShardId};

use crate::sum::Sum;

#[derive(Serialize)]
pub struct LayoutKey;

/// Where entities live, as far as one shard's log has learned. A shard that has heard of no split
/// has no such row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// Where this shard's sends go. During a split it is ahead of `owned`.
    pub routes: SlotMap,
    /// `None` for a child that has yet to adopt its slots.
    pub owned: Option<SlotRange>,
}

impl Layout {
    pub fn unsplit(shard: ShardId, roots: u16) -> Self {
        let owned = (shard.0 < roots).then(|| SlotRange::whole(shard));
        Self { routes: SlotMap::unsplit(roots), owned }
    }

    pub fn owns(&self, entity: &Entity) -> bool {
        self.owns_name(entity.as_str())
    }

    pub fn owns_name(&self, entity: &str) -> bool {
        self.owns_slot(Slot::of_name(entity, self.routes.roots()))
    }

    pub fn owns_slot(&self, slot: Slot) -> bool {
        self.owned.is_some_and(|owned| owned.contains(slot))
    }
}

#[derive(Serialize)]
pub struct SplittingKey;

/// The parent's side of a split.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splitting {
    pub child: ShardId,
    pub moving: SlotRange,
    pub phase: Phase,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// `listed` is the sum of the rows that the current leader has listed.
    Copying {
        listed: Sum,
    },
    /// These shards have yet to answer.
    Rerouting {
        awaited: BTreeSet<ShardId>,
    },
    /// The stream to each of these shards must be acknowledged up to this position.
    Draining {
        ends: Vec<(ShardId, u64)>,
    },
    /// The same, for the stream to the child.
    Adopting {
        end: u64,
    },
    Pruning,
    Claiming(Attempt),
    /// The child is empty, and the leader has yet to start its list.
    Claimed(Attempt),
    /// The stream to the child must be acknowledged up to this position.
    Cancelling {
        end: u64,
    },
}

impl Phase {
    /// Whether only the parent and the child know of the split, which may thus be cancelled.
    pub fn is_before_handover(&self) -> bool {
        matches!(self, Self::Claiming(_) | Self::Claimed(_) | Self::Copying { .. })
    }

    /// Whether a split may begin, or begin again.
    pub fn may_claim(&self) -> bool {
        self.is_before_handover() || *self == Self::Pruning
    }

    pub(crate) fn ships_changes(&self) -> bool {
        use Phase::{Claimed, Copying, Draining, Rerouting};
        matches!(self, Claimed(_) | Copying { .. } | Rerouting { .. } | Draining { .. })
    }
}

/// Tells the child's answer to this claim from a late answer to an earlier one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    pub term: u64,
    pub view_version: u64,
}

/// The last cancellation that a parent has carried out. A leader whose view is older than that must
/// not begin the split again.
#[derive(Serialize)]
pub struct CancellationKey;

#[derive(Serialize)]
pub struct InheritanceKey;

/// Whose rows a shard with no slots holds. One that no parent has claimed has no such row. It takes
/// anyone's, as a parent of release 0.2 made no claim.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Inheritance {
    /// It takes no rows, and deletes those that it has.
    Clearing {
        /// The index of the entry that began this.
        since: u64,
        /// The sum of the rows that the current leader has listed.
        listed: Sum,
        /// Who is to be told at the end.
        claim: Option<(ShardId, Attempt)>,
    },
    From(ShardId),
    /// It has been disowned, and is empty.
    Spare,
}
