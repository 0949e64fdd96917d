//! What keeps a shard's former disks from serving once an operator has put others in their place.
//!
//! The former disks have no record of that, and may start while their successors are down. Workers
//! outlive both, so each saves the fences that it is shown, and shows them to every keeper.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::disk::LogId;
use crate::{Seal, Sealed, ShardId, TimelineId};

/// An election that followed `twinrun recover` or `twinrun disk moved`. A log that lacks it may not lead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fence {
    pub timeline: TimelineId,
    pub shard: ShardId,
    /// The seal of the charter, if a split made the shard. A recovery can make the directory forget a
    /// split, and the next one's child then has the same number.
    pub charter: Option<Seal>,
    /// The entry that began the winner's term, and the seal of its membership.
    pub election: LogId,
    pub membership: Seal,
}

/// The latest fence of each shard. Each keeps its seal, so that damage to it stops no shard.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Fences(BTreeMap<(TimelineId, ShardId, Option<Seal>), Sealed<Fence>>);

impl Fences {
    /// Returns whether it is news.
    pub fn insert(&mut self, sealed: Sealed<Fence>) -> bool {
        let Some(fence) = sealed.clone().open() else { return false };
        let key = (fence.timeline, fence.shard, fence.charter);
        let known = self.0.get(&key).cloned().and_then(Sealed::open);
        let is_news = known.is_none_or(|known| known.election.term < fence.election.term);
        if is_news {
            self.0.insert(key, sealed);
        }
        is_news
    }

    /// `None` if there are none, as in most clusters.
    pub fn to_send(&self) -> Option<Vec<Sealed<Fence>>> {
        (!self.0.is_empty()).then(|| self.0.values().cloned().collect())
    }
}
