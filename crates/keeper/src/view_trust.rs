//! How far a lane may rely on its view.
//!
//! A version number says nothing by itself, as a view on a disk from a rehearsal may have the highest.
//! Only a directory that serves shows which view is the cluster's. Nothing here is stored, so no
//! disk can bring it along.

use serde::{Deserialize, Serialize};
use twinrun_proto::Seal;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ViewTrust {
    /// Only one keeper's disk has the view. It gives addresses and opens replicas.
    Unproven,
    /// Two keepers that share a shard have it, and only one of those can be faulty. It also sets
    /// policies, so that shards go on after a restart while the directory is down.
    Corroborated,
    /// The directory has proven it, with a log whose lineage has this tip.
    Proven { lineage: Seal },
}

impl ViewTrust {
    pub fn is_trusted(self) -> bool {
        self != Self::Unproven
    }

    pub fn is_proven(self) -> bool {
        matches!(self, Self::Proven { .. })
    }

    pub fn lineage(self) -> Option<Seal> {
        let Self::Proven { lineage } = self else { return None };
        Some(lineage)
    }

    /// Tells this run of the cluster from a rehearsal, whose proofs are valid too. A rehearsal begins
    /// with an election of its own in the directory. Until a directory has spoken, keepers that have
    /// the very same view count as one run, so that sends go on while it is down.
    pub fn run(self, view_seal: Seal) -> Seal {
        self.lineage().unwrap_or(view_seal)
    }
}

/// Of the views of one keeper's lanes, that of the highest rank is the keeper's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ViewRank {
    /// How often the directory has replaced the lane's view with one that is no newer.
    pub(crate) corrections: u32,
    pub(crate) version: u64,
    pub is_trusted: bool,
}

/// What a keeper says of its view.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ViewSummary {
    pub version: u64,
    pub seal: Seal,
    pub trust: ViewTrust,
}
