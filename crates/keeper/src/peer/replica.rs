//! What the replicas of one shard say to each other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::disk::LogId;
use twinrun_proto::proof::Proven;
use twinrun_proto::{NodeId, Sealed, ShardId};
use twinrun_replication::{Lineage, Membership, Packet};
use twinrun_shard::split::Charter;
use twinrun_shard::{Head, TermEnds};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplicaMessage {
    Log(Packet),
    /// The replicas disagree, or the receiver served bad rows: apply the overlay again and scrub.
    Recheck,
    Pull(Pull),
    Chunk(Box<Chunk>),
    NoSnapshot {
        session: u64,
    },
    /// From the leader of a split's parent, to the child's replicas.
    Charter(Box<Proven<Charter>>),
    /// The leader of this parent waits to hear that the replica's disk has the adoption of its slots.
    AskAdoption(twinrun_proto::ShardId),
    /// As `Log`, from a keeper that is given an archive, and may have yet to read it after a cold start.
    LogBeforeArchive(Packet),
    /// The sender's keeper is over its budget of memory.
    MemoryFull,
}

impl ReplicaMessage {
    pub fn packet(&self) -> Option<&Packet> {
        match self {
            Self::Log(packet) | Self::LogBeforeArchive(packet) => Some(packet),
            _ => None,
        }
    }

    pub fn is_in_log_order(&self) -> bool {
        self.packet().is_some_and(Packet::is_in_log_order)
    }

    pub fn is_bulk(&self) -> bool {
        matches!(self, Self::Chunk(_))
    }
}

/// Asks for a snapshot from this chunk on. Chunk 0 starts one, at `min_index` or later.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Pull {
    pub session: u64,
    pub chunk: u64,
    pub min_index: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub session: u64,
    /// Drawn at random for each scan of the store. A source that has lost a session begins it again, and
    /// its rows then come in another order, even if the head is the same.
    pub scan: u64,
    pub number: u64,
    pub head: Head,
    /// The one in force at the head, whose proof names it.
    pub membership: Membership,
    pub lineage: Sealed<Lineage>,
    pub term_ends: Sealed<TermEnds>,
    /// See [`twinrun_proto::parcels`]. It is empty if the source had none ready, and `None` after the last.
    pub parcel: Option<Bytes>,
}

/// A leader's word that its shard no longer needs a keeper's replica.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Discharge {
    pub shard: ShardId,
    pub keeper: NodeId,
    /// The last entry that the shard's voters have proven, and where their log comes from.
    pub proven: LogId,
    pub lineage: Lineage,
    pub term_ends: TermEnds,
}
