//! What the keepers answer to a roll call.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::slots::SlotRange;
use twinrun_proto::view::View;
use twinrun_proto::{Name, NodeId, Sealed, ShardId, codec};
use twinrun_replication::membership::DiskId;
use twinrun_replication::{Lineage, Membership};
use twinrun_shard::split::Layout;

#[derive(Clone, Debug, Default)]
pub struct RollCall {
    /// The keepers that have a certificate which is not revoked. A view may be too old to list them all.
    pub registered: BTreeSet<Name>,
    /// The keepers whose disks the operator gives up.
    pub gone: BTreeSet<Name>,
    pub present: BTreeMap<NodeId, Presence>,
}

/// What a keeper, or one of its lanes, has.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Presence {
    /// With its version, even if no directory has proven it.
    pub view: Arc<View>,
    pub replicas: BTreeMap<ShardId, ReplicaReport>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReplicaReport {
    pub lineage: Lineage,
    pub membership: Membership,
    pub disk: DiskId,
    /// Its disk has been replaced or outvoted, so it gives no vote.
    pub counts_for_nothing: bool,
    pub has_leader: bool,
    /// It leads, and takes requests.
    pub is_serving: bool,
    /// It has yet to apply some of its log.
    pub is_replaying: bool,
    /// False if it is empty, or has only a log that continues a store which it lacks.
    pub has_store: bool,
    /// `None` while it has no usable store.
    pub layout: Option<Layout>,
    /// The slots whose rows it still has, if it has shed any.
    pub kept: Option<SlotRange>,
}

impl Presence {
    pub(crate) fn into_answer(self) -> AdminAnswer {
        AdminAnswer::Presence(codec::encode(&Sealed::new(self)))
    }

    /// Reads a keeper's answer to a roll call. `None` if any lane's part was damaged.
    pub fn from_answer(answer: AdminAnswer) -> Option<Self> {
        let AdminAnswer::Parts(parts) = answer else { return None };
        let open = |part| match part {
            AdminAnswer::Presence(bytes) => codec::decode::<Sealed<Self>>(&bytes).ok()?.open(),
            _ => None,
        };
        let lanes: Option<Vec<_>> = parts.into_iter().map(open).collect();
        lanes?.into_iter().reduce(|mut keeper, lane| {
            keeper.view = std::cmp::max_by_key(keeper.view, lane.view, |view| view.version);
            keeper.replicas.extend(lane.replicas);
            keeper
        })
    }
}

impl RollCall {
    /// The keepers that have answered, and that the operator has not given up.
    pub(super) fn counted(&self) -> impl Iterator<Item = (NodeId, &Presence)> + Clone {
        let present = self.present.iter().map(|(keeper, presence)| (*keeper, presence));
        present.filter(|(keeper, _)| self.gone.iter().all(|name| NodeId::of(name) != *keeper))
    }

    /// Their replicas of one shard, wherever a view may place it.
    pub fn replicas(
        &self,
        shard: ShardId,
    ) -> impl Iterator<Item = (NodeId, &ReplicaReport)> + Clone {
        self.counted().filter_map(move |(keeper, it)| Some((keeper, it.replicas.get(&shard)?)))
    }

    pub fn name_of(&self, keeper: NodeId) -> Name {
        let listed = self.present.values().filter_map(|it| it.view.nodes.get(&keeper));
        let mut names = listed.map(|node| &node.name).chain(&self.registered);
        let name = names.find(|name| NodeId::of(name) == keeper).cloned();
        name.unwrap_or_else(|| format!("{:08x}", keeper.0).into())
    }
}
