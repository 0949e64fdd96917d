//! What each keeper tells the balancer.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use twinrun_proto::disk::Usage;
use twinrun_proto::{NodeId, ShardId};

/// What a keeper says of itself, every second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Census {
    pub is_fit: bool,
    /// The shards in which it votes.
    pub voting: BTreeSet<ShardId>,
    /// The shards that it leads, with the calls and sends that each finishes in a second.
    pub leads: BTreeMap<ShardId, u32>,
    /// Those of them whose lanes are nearly full, each with where it would best be split, if anywhere.
    pub strained: BTreeMap<ShardId, Option<u16>>,
    pub room: Room,
    /// The keepers that those shards are moving to, and that it cannot reach.
    pub unreachable: BTreeSet<NodeId>,
    pub disk: Option<Usage>,
    /// The size of each of its replicas' files.
    pub file_bytes: BTreeMap<ShardId, u64>,
}

/// How many busy shards a keeper has the cores to lead.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Room {
    /// With cores left for all the work that comes with them.
    pub usual: usize,
    /// With a core for each, if some of them are the halves of a hot shard.
    pub utmost: usize,
}
