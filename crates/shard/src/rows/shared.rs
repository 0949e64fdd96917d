//! The rows of shared data.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use twinrun_proto::stream::{SendId, TrackedSend};
use twinrun_proto::{Entity, Name, Seal, ShardId};

/// Finds the copy of the entity with this name.
#[derive(Serialize)]
pub struct SharedStateKey<'a>(pub &'a str);

#[derive(Serialize)]
pub struct SharedTypeKey<'a>(pub &'a str);

#[derive(Serialize)]
pub struct SharingKey;

/// What a shard must remember of the changes to its copies.
#[derive(Default, Serialize, Deserialize)]
pub struct Sharing {
    /// The position of the last news on each stream.
    pub told: BTreeMap<ShardId, u64>,
    /// The digests of earlier tables that crews may still be running on. Only an attempt with a lower
    /// number than the one beside it can have been given such a table.
    pub replaced: BTreeMap<Seal, u64>,
    /// How many shards there are, if lost commits have left the routes with fewer.
    pub shards: u16,
    /// What a split's child has heard before it had its slots, and has yet to pass on.
    pub untold_states: Vec<Entity>,
    pub untold_types: Vec<Name>,
}

#[derive(Serialize)]
pub struct ComparisonKey;

/// While a shard has this row, its copies may differ from their owners' states.
#[derive(Default, Serialize, Deserialize)]
pub struct Comparison {
    /// `None` until its leader is sure which entities are its own.
    pub round: Option<Round>,
}

#[derive(Serialize, Deserialize)]
pub struct Round {
    /// A split's child inherits its parent's row, and must ask for itself.
    pub by: ShardId,
    pub question: Seal,
    pub is_last: bool,
    /// The shards that have not answered, each with the position at which it was last asked.
    pub awaited: BTreeMap<ShardId, u64>,
}

#[derive(Serialize)]
pub struct UnconfirmedKey(pub SendId);

/// A direct send that has committed a write to shared data. Its sender is told so only once that has spread.
#[derive(Serialize, Deserialize)]
pub struct Unconfirmed {
    pub send: TrackedSend,
    /// The positions that the other shards must have taken by then.
    pub awaited: Vec<(ShardId, u64)>,
}
