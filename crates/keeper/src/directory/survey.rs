//! What the balancer knows in one turn.

use std::collections::{BTreeMap, BTreeSet};

use twinrun_proto::view::{Placement, ShardEpoch, View};
use twinrun_proto::{NodeId, ShardId};

use crate::census::Census;

/// A move must narrow the gap by this share of what it moves, or loads that vary would never settle.
pub const WORTHWHILE: f64 = 0.3;

/// How many shards may be moving in the whole cluster. Each keeper takes in one at a time, unless
/// they must leave a keeper that is dead or draining.
const MOVING: usize = 4;

/// Replicas leave a disk that is fuller than this. The rest is for merges, and for growth until they have.
const CROWDED: f64 = 0.8;

/// How much work each shard is.
pub type Weights = BTreeMap<ShardId, f64>;

pub struct Survey<'a> {
    pub view: &'a View,
    /// The view's, with the moves that have been planned in this turn.
    pub placements: BTreeMap<ShardId, Placement>,
    /// Of the keepers that have reported lately.
    pub censuses: BTreeMap<NodeId, &'a Census>,
    /// Keepers that have had time to report, and have not, or that have been unfit for a while.
    pub failed: BTreeSet<NodeId>,
    /// Silent ones that have been given up.
    pub dead: BTreeSet<NodeId>,
}

/// The weight that each keeper bears.
pub struct Loads(BTreeMap<NodeId, f64>);

impl Loads {
    pub fn on(&self, keeper: NodeId) -> f64 {
        self.0.get(&keeper).copied().unwrap_or(0.0)
    }

    pub fn total(&self) -> f64 {
        self.0.values().sum()
    }
}

impl Survey<'_> {
    pub fn loads(&self, weights: &Weights, bearers: impl Fn(&Placement) -> Vec<NodeId>) -> Loads {
        let mut loads = BTreeMap::new();
        for (shard, placement) in &self.placements {
            for keeper in bearers(placement) {
                *loads.entry(keeper).or_default() += weights[shard];
            }
        }
        Loads(loads)
    }

    /// The keepers that may be given more.
    pub fn available(&self) -> impl Iterator<Item = NodeId> {
        self.censuses.keys().copied().filter(|keeper| self.is_available(*keeper))
    }

    /// Those of them that are taking in no shard, or `None` if no further shard may begin to move.
    pub fn targets(&self) -> Option<Vec<NodeId>> {
        // A shard copies nothing if it has no leader, or if its newcomers vote already, as they do in
        // place of a dead keeper. It must not hold up the others, or the replacement of that keeper.
        let moving = self.placements.iter().filter(|(shard, placement)| {
            placement.joining.iter().any(|it| !self.votes(*it, **shard)) && self.has_leader(**shard)
        });
        let busy: BTreeSet<_> = moving.clone().flat_map(|(_, it)| &it.joining).collect();
        (moving.count() < MOVING)
            .then(|| self.available().filter(|it| !busy.contains(it)).collect())
    }

    pub fn is_available(&self, keeper: NodeId) -> bool {
        self.censuses.get(&keeper).is_some_and(|census| census.is_fit)
            && !self.view.draining.contains(&keeper)
    }

    /// Whether its lanes are strained and it has no cores for another. The loads of such a keeper show
    /// only how much it gets done, so the slowest machine would look as if it had the most to spare.
    pub fn is_full(&self, keeper: NodeId) -> bool {
        let is_full = |it: &&Census| !it.strained.is_empty() && it.leads.len() >= it.room.usual;
        self.censuses.get(&keeper).is_some_and(is_full)
    }

    pub fn votes(&self, keeper: NodeId, shard: ShardId) -> bool {
        self.censuses.get(&keeper).is_some_and(|census| census.voting.contains(&shard))
    }

    /// Whether the shard is not moving, and all its replicas vote.
    pub fn is_whole(&self, shard: ShardId, placement: &Placement) -> bool {
        !placement.is_moving() && placement.replicas.iter().all(|it| self.votes(*it, shard))
    }

    /// Whether this is either half of the split that is under way, and so is about to change its load.
    pub fn is_splitting(&self, shard: ShardId) -> bool {
        self.view.split().is_some_and(|split| [split.parent, split.child].contains(&shard))
    }

    /// Whether a keeper's disk is too full with this shard on it.
    pub fn is_crowded(&self, keeper: NodeId, shard: ShardId) -> bool {
        let Some(disk) = self.censuses.get(&keeper).and_then(|it| it.disk) else {
            return false;
        };
        let bytes = |census: &&Census| census.file_bytes.get(&shard).copied().unwrap_or(0);
        let to_come = match self.votes(keeper, shard) {
            true => 0,
            false => self.censuses.values().map(bytes).max().unwrap_or(0),
        };
        disk.used.saturating_add(to_come) as f64 > CROWDED * disk.size as f64
    }

    pub fn has_leader(&self, shard: ShardId) -> bool {
        self.censuses.values().any(|census| census.leads.contains_key(&shard))
    }

    pub fn epoch(&self, shard: ShardId) -> ShardEpoch {
        ShardEpoch { shard, epoch: self.placements[&shard].epoch }
    }
}
