//! The rows that say where entities live, and how far a split has come.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use twinrun_proto::proof::Statement;
use twinrun_proto::slots::{Slot, SlotMap, SlotRange};
use twinrun_proto::{Entity, Incarnation, NodeId, Seal, ShardId};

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

    /// Until a child's first entry, its store is a fork that still names its parent's slots.
    #[must_use]
    pub fn without_parents_slots(self, shard: ShardId) -> Self {
        Self { owned: self.owned.filter(|_| shard < self.routes.next_shard()), ..self }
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
    Adopted,
    Claiming(Attempt),
    /// The child is empty, and the leader has yet to start its list.
    Claimed(Attempt),
    /// The stream to the child must be acknowledged up to this position.
    Cancelling {
        end: u64,
    },
    Forking(ForkId),
    /// The child has its charter, and takes the changes since the fork.
    CatchingUp,
}

impl Phase {
    /// Whether a child that was founded empty is being filled, and no other shard knows of that.
    pub fn is_copying(&self) -> bool {
        matches!(self, Self::Claiming(_) | Self::Claimed(_) | Self::Copying { .. })
    }

    /// Whether such a copy may begin, or begin again.
    pub fn may_claim(&self) -> bool {
        self.is_copying() || *self == Self::Adopted
    }

    pub(crate) fn ships_changes(&self) -> bool {
        use Phase::{Adopted, Adopting, Cancelling, Claiming};
        !matches!(self, Claiming(_) | Cancelling { .. } | Adopting { .. } | Adopted)
    }
}

/// Names the rows of a parent as they were just before one of its entries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ForkId {
    /// Of the order that it was made for.
    pub view_version: u64,
    /// Of that entry.
    pub index: u64,
    pub sum: Sum,
}

impl ForkId {
    /// It holds for the forks of different parents too, as the directory orders one split at a time.
    pub fn is_after(self, other: Self) -> bool {
        (self.view_version, self.index) > (other.view_version, other.index)
    }
}

/// The charter of this shard's latest child.
#[derive(Serialize)]
pub struct CharterKey;

/// A parent's word on how its child begins: with the rows of which fork, and with which voters.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    pub child: ShardId,
    pub sum: Sum,
    /// In the order of their nodes.
    pub voters: Vec<ChildReplica>,
}

/// One process's replica of a child, on one disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChildReplica {
    pub node: NodeId,
    pub disk: u64,
    pub incarnation: Incarnation,
}

impl Charter {
    /// A head has room only for the seal of the voters.
    pub(crate) fn seal_of(child: ShardId, sum: Sum, voters: Seal) -> Seal {
        Seal::of(&(Self::TAG, child, sum, voters))
    }
}

impl Statement for Charter {
    const TAG: u8 = 30;

    fn seal(&self) -> Seal {
        Self::seal_of(self.child, self.sum, Seal::of(&self.voters))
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

/// The slots whose rows this shard still keeps. The rows of all others have been shed: they are not
/// in its sum, although its store may still have them. A shard that has shed none has no such row.
#[derive(Serialize)]
pub struct KeptKey;

/// The term of the last election that release 0.6 or a later one has forced.
#[derive(Serialize)]
pub struct ForcedInKey;

/// Only a shard that has lost commits, or whose child has, has such a row.
#[derive(Serialize)]
pub struct SalvageKey;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvage {
    /// How many forced recoveries this shard's leaders have acted on.
    pub recoveries: u64,
    /// Its children may lack the rows of the slots that it has released, so it sheds none yet.
    pub is_under_way: bool,
}

#[derive(Serialize)]
pub struct UnsettledReleaseKey;

/// A salvage has released slots, and has yet to hear from every child whether it had them already.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnsettledRelease {
    pub owned_before: SlotRange,
    /// A child had, so it may have kept commits that this shard has lost.
    pub is_repeat: bool,
}

/// The term in which a parent last claimed this shard. Until then it had never had slots.
#[derive(Serialize)]
pub struct ClaimedInKey;

/// How far a shard's two streams with another had come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamEnds {
    pub peer: ShardId,
    pub sent: u64,
    pub taken: u64,
}

#[derive(Serialize)]
pub struct ParentsEndsKey(pub ShardId);

/// Where the streams and the feed of a parent, or earlier ancestor, ended when it released this shard's slots.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ParentsEnds {
    pub streams: Vec<StreamEnds>,
    pub feed: Vec<FeedTerm>,
}

/// The latest terms that have changed this shard's feed, oldest first.
#[derive(Serialize)]
pub struct FeedTermsKey;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedTerm {
    pub term: u64,
    /// The time of its first change. Restores and forced recoveries can give two leaders the same term.
    pub began: twinrun_proto::Timestamp,
    /// In the shard's own row, the last term's is set only once another follows.
    pub end: twinrun_proto::commits::FeedPosition,
}

/// By peer.
#[derive(Serialize)]
pub struct RecoveredEndsKey(pub ShardId);

/// Where this shard's last forced recovery left its streams with a peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecoveredEnds {
    pub ends: StreamEnds,
    /// If the peer has lost commits at the same time: how many recoveries it had then been through.
    pub peers_recoveries: Option<u64>,
}

#[derive(Serialize)]
pub struct LostReleaseKey;

/// Beside an [`UnsettledRelease`]: what the children know of the release that this shard may have lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostRelease {
    /// How many recoveries this shard had been through when the salvage began.
    pub recoveries: u64,
    /// How far its stream to itself was acknowledged by then.
    pub own_acknowledged: u64,
    /// The furthest that any child knows its streams to have come.
    pub ends: Vec<StreamEnds>,
    /// Its first page that can have no commit to the released entities.
    pub next_page: u64,
    /// A child has all its commits before this place.
    pub shared_until: twinrun_proto::commits::FeedPosition,
}

/// The commits that this shard's feed must not give.
#[derive(Serialize)]
pub struct UndoneKey;

#[derive(Serialize)]
pub struct InheritanceKey;

/// Whose rows a shard with no slots holds. One that no parent has claimed has no such row, and
/// takes anyone's. A fork needs no claim, and a parent of release 0.2 made none.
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
