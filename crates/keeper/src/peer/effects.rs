//! What shards' leaders and the coordinator of effects tell each other.

use serde::{Deserialize, Serialize};
use twinrun_proto::{Name, NodeId, Sealed, ShardId};

/// Between shards' leaders and the coordinator. Any of them may be lost.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum EffectMessage {
    Demand(Sealed<Demand>),
    Grant(Sealed<Grant>),
    /// Asks a shard for a demand on this service, even if it wants no permit.
    Poll(Name),
    /// Attempts on one service, in order, each with its sender and whether it succeeded.
    Results(Name, Vec<(NodeId, bool)>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    pub service: Name,
    pub shard: ShardId,
    /// The leader's term, and a count within it. Any earlier grant has been used or dropped.
    pub number: (u64, u64),
    pub wanted: u32,
    pub in_flight: u32,
}

/// Permits for so many claims, to be made at once or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub service: Name,
    pub number: (u64, u64),
    pub permits: u32,
}
