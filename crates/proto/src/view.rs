//! The directory's picture of the cluster. Every keeper holds a copy and works from it, so shards
//! keep serving while the directory is down.

mod dealing;
mod encoding;
mod placement;
mod replicas;

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use self::dealing::Candidate;
pub use self::placement::Placement;
pub use self::replicas::{REPLICAS, Replicas};
use crate::deployment::Deployment;
use crate::effect::Salt;
use crate::evidence::Evidence;
use crate::order::{Order, Policies, Revisions, ServiceEdit, Subject};
use crate::outcome::AttemptId;
use crate::quota::SendQuota;
use crate::retention::{Retention, RetentionEdit};
use crate::slots::{Cancellation, SlotMap, Split, SplitOrder};
use crate::timeline::{Beginning, RestoreId};
use crate::version::{Version, Versions};
use crate::{
    BuildId, Entity, MachineId, Name, NodeId, Seal, Sealed, ShardId, TimelineId, Timestamp,
};

/// In [`View::services`], this pauses every service that has no entry of its own.
pub const OTHER_SERVICES: &str = "*";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct View {
    pub history: TimelineId,
    pub beginning: Beginning,
    /// 0 for the view that a cluster is founded with, and higher after each change or forced recovery.
    pub version: u64,
    /// The cluster's version of the protocol, which every node speaks.
    pub protocol: Version,
    pub shape: Shape,
    pub slots: SlotMap,
    /// The split that is under way. Its child has a placement, and is not yet in `slots`. A child
    /// that was founded empty outlasts a cancellation, as a *spare* that the next split takes.
    pub splitting: SplitOrder,
    pub nodes: BTreeMap<NodeId, Node>,
    /// When each removed worker was removed. Being absent from `nodes` says nothing, as this view
    /// may be older than the worker.
    pub removed: BTreeMap<NodeId, Timestamp>,
    /// Of each shard, and of the directory.
    pub placement: BTreeMap<ShardId, Placement>,
    /// Keepers that are to hold no shards.
    pub draining: BTreeSet<NodeId>,
    pub services: BTreeMap<Name, ServicePolicy>,
    /// Each as `type/handler`. Their calls are put off, and their sends wait.
    pub paused_handlers: BTreeSet<Name>,
    /// The machines that have ever had a strike or been quarantined.
    pub machines: BTreeMap<MachineId, MachineRecord>,
    /// The divergence for which each machine was last remanded.
    pub remands: BTreeMap<MachineId, AttemptId>,
    /// Raised when so many machines look guilty that the directory has stopped quarantining them.
    pub alarm: Option<Alarm>,
    pub builds: Builds,
    /// The `encoding` module writes it after the other fields.
    #[serde(skip)]
    pub added: Added,
    /// The `encoding` module writes it after those, and only if it has a revision.
    #[serde(skip)]
    pub retention: Retention,
}

/// The fields that a view has from [`Version::ADDED_VIEW_FIELDS`] on. In an earlier one they are the defaults.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Added {
    /// The restored disks that this history began with. No other restored disk may join it.
    pub restores: BTreeMap<NodeId, RestoreId>,
    /// How many forced recoveries the directory has been through.
    pub recoveries: u64,
    pub revisions: Revisions,
    /// The build that was last rolled back, unless another has been chosen since.
    pub withdrawn_build: Option<BuildId>,
    /// Every registered build that was rolled back, and that no operator has named since.
    pub rolled_back_builds: BTreeSet<BuildId>,
    /// The last shard of the backup that this history began with. Later ones began empty.
    pub last_restored_shard: Option<ShardId>,
    /// The build that the active one's workers are being restarted with. The `encoding` module writes
    /// it after the retention, from [`Version::INCOMING_BUILD`] on.
    #[serde(skip)]
    pub incoming_build: Option<BuildId>,
    /// Those that have been on trial beside the active build. It is written with the incoming build.
    #[serde(skip)]
    pub tried_builds: BTreeSet<BuildId>,
    /// It is written after those, and only if it has a revision.
    #[serde(skip)]
    pub send_quota: SendQuota,
}

/// A shard's placement as of one epoch. A change that was decided on an earlier one is refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardEpoch {
    pub shard: ShardId,
    pub epoch: u64,
}

/// What is fixed when a cluster is founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// 2 or 3.
    pub copies: u8,
    /// The shards that it was founded with, which are the roots of [`View::slots`].
    pub shards: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Node {
    pub name: Name,
    pub role: Role,
    /// The `host:port` at which other nodes and Rust clients reach it.
    pub address: String,
    pub machine: Name,
    pub zone: Option<Name>,
    /// The build that a worker ran when it last joined.
    pub build: Option<BuildId>,
    /// What it spoke when it last joined.
    pub versions: Versions,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Keeper,
    Worker,
}

/// What an operator has said about an outside service.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ServicePolicy {
    /// No effect is sent while this is set.
    pub paused: bool,
    /// The service performs each key once within this many seconds, so an effect whose outcome is
    /// unknown may be sent again inside that window.
    pub deduplicates_for_s: Option<u64>,
    /// The most effects that the whole cluster sends to it in a second.
    pub max_per_s: Option<u32>,
    /// The most effects that the whole cluster has open at it.
    pub max_in_flight: Option<u32>,
    /// A restore paused it. Inline effects then wait for as long as the pause lasts, so that an
    /// operator can find and withhold those that the earlier cluster performed.
    pub paused_by_restore: bool,
}

/// A machine's record. It outlives the machine's processes, so a restart clears nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MachineRecord {
    pub trust: Trust,
    /// The latest strikes, oldest first.
    pub strikes: Vec<Strike>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Trust {
    #[default]
    Trusted,
    /// Its workers get no work. `note` is the operator's, or `None` if strikes brought this about.
    Quarantined { since: Timestamp, note: Option<String> },
    /// Released. Until then one strike quarantines it again, and it is a witness only for want of others.
    Probation { until: Timestamp },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strike {
    pub at: Timestamp,
    pub attempt: AttemptId,
    pub worker: NodeId,
    /// The entity type and the handler, as in `account.deposit`.
    pub handler: Name,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Alarm {
    pub since: Timestamp,
    pub message: String,
}

/// Which builds run handlers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Builds {
    /// Each build that a worker has joined with, and when it first did.
    pub registered: BTreeMap<BuildId, Timestamp>,
    pub active: Option<BuildId>,
    /// The build that was active before, to which a rollback returns.
    pub previous: Option<BuildId>,
    pub trial: Option<Trial>,
    /// An operator has chosen. Until then, another build becomes active when the active one's
    /// workers are restarted with it, or are removed.
    pub pinned: bool,
}

/// A build that runs the handlers of some entities only.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Trial {
    pub build: BuildId,
    /// Of all entities, from 1 to 100. Raising it keeps those that are already in.
    pub percent: u8,
}

/// A change to the view, which the directory logs and applies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// A node announces itself, each time that it starts.
    Join(Node),
    SetService(Name, ServicePolicy),
    /// Pauses or resumes `type/handler`.
    PauseHandler {
        name: Name,
        is_paused: bool,
    },
    /// Forgets a node, by name, that holds no shard and has stopped for good.
    Remove(Name),
    /// From a keeper. Every replica of the directory checks the evidence.
    Strike(Box<Evidence>),
    /// From a keeper that has yet to confirm this evidence. Every lane avoids the machine for a
    /// moment, and nothing is held against it.
    Remand(Box<Evidence>),
    /// `machine` is the name of a machine, or of a worker on it.
    Quarantine {
        machine: Name,
        note: String,
    },
    /// Ends a quarantine, and starts a probation. The name is as for `Quarantine`.
    Release {
        machine: Name,
    },
    ClearAlarm,
    /// Raises the cluster's version, if every node speaks this one.
    FinishUpgrade(Version),
    /// Makes a build run every entity, which ends any trial.
    ActivateBuild(BuildId),
    TryBuild(Trial),
    /// Ends this build's trial or, if it is active, returns to the one before. The build is named
    /// so that a repeat does not roll back twice.
    RollBack(BuildId),
    /// Starts or stops moving every shard off a keeper.
    Drain {
        keeper: Name,
        is_draining: bool,
    },
    /// Gives the shard's slots from this offset on to a new shard.
    Split {
        shard: ShardId,
        offset: u16,
    },
    /// From that new shard's leader, once it has adopted them.
    FinishSplit(ShardId),
    /// From the balancer: `to` is to take the place of `from` among a shard's replicas.
    Move {
        at: ShardEpoch,
        from: NodeId,
        to: NodeId,
    },
    /// From a shard's leader: its voters are the replicas that this epoch asks for.
    Settle(ShardEpoch),
    /// From the balancer: this replica should lead.
    Prefer {
        at: ShardEpoch,
        keeper: NodeId,
    },
    /// Asks the parent to call off this split.
    CancelSplit(Split),
    /// From the parent's leader: the split is called off, unless it was too late.
    EndCancellation {
        cancellation: Sealed<Cancellation>,
        was_too_late: bool,
    },
    EditService(Name, ServiceEdit),
    /// From [`Version::ADDED_VIEW_FIELDS`] on, an operator's change is taken only in this form. Answered with
    /// the policies that result.
    Order(Box<Sealed<Order>>),
    /// Answered with the policies.
    Nothing,
    /// From a shard's leader: its shard has logged policies that the view with this seal lacks.
    Reinstate(Box<Sealed<(Seal, Policies)>>),
    /// From the leader of this split's child, which has other slots from a split that the view has lost.
    DropSplit(Split),
    EditRetention(RetentionEdit),
    /// A choice of builds that was not checked against stored data. Only the audit log tells it apart.
    Force(BuildId, Deployment),
    /// A forced recovery may have lost commits. This pauses every service, withdraws every declaration
    /// of deduplication, and puts undated keys in doubt.
    NoteLoss,
    /// The shard is to have these replicas, which are its present ones with two more or two fewer. An operator
    /// orders this for the directory, and the balancer gives every other shard [that size](View::replica_count).
    Resize {
        at: ShardEpoch,
        replicas: Replicas,
    },
    SetSendQuota(SendQuota),
}

impl ServicePolicy {
    /// That of a service which has no entry among these.
    pub fn of_unlisted(services: &BTreeMap<Name, Self>) -> Self {
        let Self { paused, paused_by_restore, .. } =
            services.get(OTHER_SERVICES).copied().unwrap_or_default();
        Self { paused, paused_by_restore, ..Self::default() }
    }

    pub fn is_held_by_restore(self) -> bool {
        self.paused && self.paused_by_restore
    }
}

/// Whether `name`, which has the form `type/handler`, names this handler of this entity.
pub fn is_handler_of(name: &str, entity: &Entity, handler: &str) -> bool {
    name.split_once('/') == Some((entity.kind(), handler))
}

impl Trial {
    pub fn covers(self, entity: &Entity) -> bool {
        Seal::of(&(self.build, entity)).0 % 100 < u64::from(self.percent)
    }
}

impl Node {
    /// A node on a machine of the same name, with no address, zone or build.
    pub fn named(name: &str, role: Role) -> Self {
        let (address, zone, build, versions) = Default::default();
        Self { name: name.into(), role, address, machine: name.into(), zone, build, versions }
    }

    pub fn id(&self) -> NodeId {
        NodeId::of(&self.name)
    }

    pub fn machine_id(&self) -> MachineId {
        MachineId::of(&self.machine)
    }
}

impl View {
    /// The first view of a cluster: its keepers, with shards and leaders dealt out in turn.
    /// Whoever founds the cluster gives it its history.
    pub fn founding(shape: Shape, keepers: Vec<Node>) -> Self {
        Self::dealt(shape.copies, REPLICAS, SlotMap::unsplit(shape.shards), None, keepers)
    }

    /// Gives a restored cluster's first view the retention of the cluster that was backed up.
    pub fn inherit_retention(&mut self, retention: Retention) {
        // An archive is of one timeline.
        self.retention = Retention { archive: false, archive_id: None, ..retention };
        // Policies carry their retention only if they list it as changed.
        self.added.revisions.recent.insert(Subject::Retention, 0);
    }

    /// The same for the quota of stored sends.
    pub fn inherit_send_quota(&mut self, quota: SendQuota) {
        self.added.send_quota = quota;
        self.added
            .revisions
            .recent
            .extend((!quota.is_default()).then_some((Subject::SendQuota, 0)));
    }

    /// As [`View::founding`], for shards that may have split already, as those of a backup.
    pub fn dealt(
        copies: u8,
        replicas: usize,
        slots: SlotMap,
        split: Option<Split>,
        keepers: Vec<Node>,
    ) -> Self {
        let ids: Vec<NodeId> = keepers.iter().map(Node::id).collect();
        let shards =
            slots.shards().chain(split.map(|split| split.child)).chain([ShardId::DIRECTORY]);
        let place = |shard: ShardId| {
            let first = usize::from(shard.0);
            Placement::new((first..first + replicas).map(|nth| ids[nth % ids.len()]))
        };
        Self {
            history: TimelineId::default(),
            beginning: Beginning::Empty,
            retention: Retention::default(),
            version: 0,
            protocol: Versions::OF_THIS_BUILD.newest,
            shape: Shape { copies, shards: slots.roots() },
            slots,
            splitting: split.map(Sealed::new).map_or(SplitOrder::None, SplitOrder::Proceed),
            placement: shards.map(|shard| (shard, place(shard))).collect(),
            nodes: keepers.into_iter().map(|node| (node.id(), node)).collect(),
            draining: BTreeSet::new(),
            services: BTreeMap::new(),
            paused_handlers: BTreeSet::new(),
            machines: BTreeMap::new(),
            removed: BTreeMap::new(),
            remands: BTreeMap::new(),
            alarm: None,
            builds: Builds::default(),
            added: Added::default(),
        }
    }

    /// The same with version 0. A client may start from it, but takes any other view in its place.
    pub fn unranked(&self) -> Self {
        Self { version: 0, ..self.clone() }
    }

    /// Whether the shard has one replica too few unless this keeper runs its own. Neither a child
    /// that has yet to start nor a shard that is moving to the keeper does.
    pub fn counts_on(&self, shard: ShardId, keeper: NodeId) -> bool {
        let is_due =
            |it: &Placement| it.replicas.contains(&keeper) && !it.joining.contains(&keeper);
        self.placement.get(&shard).is_some_and(is_due) && !self.is_unstarted_child(shard)
    }

    /// Whether the keeper holds the shard, or is to get it.
    pub fn gives(&self, shard: ShardId, keeper: NodeId) -> bool {
        self.placement.get(&shard).is_some_and(|placement| placement.is_held_by(keeper))
    }

    pub fn share_a_shard(&self, one: NodeId, other: NodeId) -> bool {
        one != other && self.placement.values().any(|it| it.is_held_by(one) && it.is_held_by(other))
    }

    /// The keepers that share a shard with this one.
    pub fn partners_of(&self, keeper: NodeId) -> BTreeSet<NodeId> {
        let shared = self.placement.values().filter(|it| it.is_held_by(keeper));
        shared.flat_map(Placement::holders).filter(|it| *it != keeper).collect()
    }

    pub fn salt(&self) -> Salt {
        self.beginning.salt().unwrap_or_default()
    }

    /// What it compares never changes, so a view that fails is damaged or of another cluster.
    pub fn is_of_the_cluster_of(&self, other: &Self) -> bool {
        (self.history, self.shape) == (other.history, other.shape)
    }

    /// Every shard but the directory, with the child of a split that is under way, or the spare.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.placement.keys().copied().filter(|shard| *shard != ShardId::DIRECTORY)
    }

    pub fn split(&self) -> Option<Split> {
        self.splitting.split()
    }

    /// Whether this is a split's child that has yet to be seen with all its voters. Callers do not
    /// depend on it, and it may have no leader for some time.
    pub fn is_unstarted_child(&self, shard: ShardId) -> bool {
        shard == self.slots.next_shard()
            && self.placement.get(&shard).is_none_or(|placement| !placement.has_started)
    }

    /// How many shards there are without such a child.
    pub fn started_shards(&self) -> u16 {
        self.shards().filter(|it| !self.is_unstarted_child(*it)).count() as u16
    }

    /// Whether this is such a child, and only its parent may start it.
    pub fn is_forking(&self, shard: ShardId) -> bool {
        matches!(self.splitting, SplitOrder::Fork(_) | SplitOrder::CancelFork(_))
            && self.is_unstarted_child(shard)
    }

    /// Places every one of a backup's shards, of which the last may be a spare. If the backup lacks
    /// the child of its split, the parent forks again.
    pub fn place_restored(&mut self, shards: impl Iterator<Item = ShardId>) {
        let placement = self.placement[&ShardId(0)].clone();
        for shard in shards {
            self.placement.entry(shard).or_insert(placement.clone());
            self.added.last_restored_shard = Some(shard);
        }
        let last = self.added.last_restored_shard;
        if let Some(split) = self.split().filter(|split| Some(split.child) > last) {
            self.placement.insert(split.child, self.placement[&split.parent].clone());
            self.splitting = SplitOrder::fork(split, 0);
        }
    }

    /// Whether the shard may have begun with rows from a migration or a restore. A split's child in a
    /// backup may already own its slots.
    pub fn may_have_inherited(&self, shard: ShardId) -> bool {
        self.added.last_restored_shard == Some(shard)
            || !matches!(self.beginning, Beginning::Empty | Beginning::Founding(_))
                && !self.is_unstarted_child(shard)
    }

    /// Whether a join by the worker's previous process has been logged after its own.
    pub fn has_earlier_build_of(&self, worker: &Node) -> bool {
        let known = self.nodes.get(&worker.id());
        known.is_some_and(|known| known.address == worker.address && known.build != worker.build)
    }

    pub fn shard_of(&self, entity: &Entity) -> ShardId {
        self.slots.shard_of(entity)
    }

    /// The keepers that hold a shard, among them any that it is moving to or from.
    pub fn replicas(&self, shard: ShardId) -> impl Iterator<Item = NodeId> + Clone {
        self.placement.get(&shard).into_iter().flat_map(Placement::holders)
    }

    /// How many replicas each shard is to have.
    pub fn replica_count(&self) -> usize {
        self.placement.get(&ShardId::DIRECTORY).map_or(REPLICAS, |it| it.replicas.len())
    }

    /// Whether `to` is a keeper that shares no machine with the replicas that would stay.
    pub fn may_replace(&self, placement: &Placement, from: NodeId, to: NodeId) -> bool {
        let machine = |node| self.nodes.get(node).map(|node| &node.machine);
        let mut staying = placement.replicas.iter().filter(|node| **node != from);
        self.nodes.get(&to).is_some_and(|node| node.role == Role::Keeper)
            && from != to
            && staying.all(|node| machine(node) != machine(&to))
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = (NodeId, &Node)> {
        self.nodes.iter().filter(move |(_, node)| node.role == role).map(|(id, node)| (*id, node))
    }

    pub fn is_paused(&self, entity: &Entity, handler: &str) -> bool {
        self.paused_handlers.iter().any(|it| is_handler_of(it, entity, handler))
    }

    pub fn policy(&self, service: &str) -> ServicePolicy {
        let listed = self.services.get(service).copied();
        listed.unwrap_or_else(|| ServicePolicy::of_unlisted(&self.services))
    }

    /// The entry for all other services covers those that the cluster has yet to hear of.
    pub fn pause_all_services(&mut self) {
        self.services.entry(OTHER_SERVICES.into()).or_default();
        self.services.values_mut().for_each(|policy| policy.paused = true);
    }

    /// Those that have no policy of their own included.
    pub fn are_all_services_paused(&self) -> bool {
        self.policy(OTHER_SERVICES).paused && self.services.values().all(|it| it.paused)
    }

    pub fn trust(&self, machine: MachineId) -> &Trust {
        self.machines.get(&machine).map_or(&Trust::Trusted, |standing| &standing.trust)
    }

    pub fn is_quarantined(&self, machine: MachineId) -> bool {
        matches!(self.trust(machine), Trust::Quarantined { .. })
    }

    /// The machines that are not quarantined and have a worker that is `wanted`.
    pub fn machines_in_service(&self, wanted: impl Fn(&Node) -> bool) -> BTreeSet<MachineId> {
        let workers = self.with_role(Role::Worker).filter(|(_, node)| wanted(node));
        workers.map(|(_, node)| node.machine_id()).filter(|id| !self.is_quarantined(*id)).collect()
    }

    /// Only those that have a worker. One that has been replaced is quarantined again if it returns.
    pub fn machines_in_quarantine(&self) -> BTreeSet<MachineId> {
        let machines = self.with_role(Role::Worker).map(|(_, node)| node.machine_id());
        machines.filter(|id| self.is_quarantined(*id)).collect()
    }

    /// A node's name, or its ID in hexadecimal if this view does not know it.
    pub fn name_of(&self, id: NodeId) -> String {
        self.nodes.get(&id).map_or_else(|| format!("{:08x}", id.0), |node| node.name.to_string())
    }
}
