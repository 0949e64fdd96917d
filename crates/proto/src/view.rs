//! The directory's picture of the cluster. Every keeper holds a copy and works from it, so shards
//! keep serving while the directory is down.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::evidence::Evidence;
use crate::history::Beginning;
use crate::outcome::AttemptId;
use crate::slots::{SlotMap, Split};
use crate::version::{Version, Versions};
use crate::{
    BuildId, Entity, HistoryId, MachineId, Name, NodeId, Seal, Sealed, ShardId, Timestamp,
};

/// How many keepers hold each shard.
pub const REPLICAS: usize = 3;
/// In [`View::services`], this pauses every service that has no entry of its own.
pub const OTHER_SERVICES: &str = "*";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub history: HistoryId,
    pub beginning: Beginning,
    /// 0 for the view that a cluster is founded with, and higher after each change.
    pub version: u64,
    /// The cluster's version of the protocol, which every node speaks.
    pub protocol: Version,
    pub shape: Shape,
    pub slots: SlotMap,
    /// The split that is under way. Its child has a placement, and is not yet in `slots`.
    pub splitting: Option<Sealed<Split>>,
    pub nodes: BTreeMap<NodeId, Node>,
    /// When each removed worker was removed. Being absent from `nodes` says nothing, as this view
    /// may be older than the worker.
    pub removed: BTreeMap<NodeId, Timestamp>,
    /// Of each shard, and of the directory.
    pub placement: BTreeMap<ShardId, Placement>,
    /// Keepers that are to hold no shards.
    pub draining: BTreeSet<NodeId>,
    pub services: BTreeMap<Name, ServicePolicy>,
    /// The machines that have ever had a strike or been quarantined.
    pub machines: BTreeMap<MachineId, Standing>,
    /// The divergence for which each machine was last remanded.
    pub remands: BTreeMap<MachineId, AttemptId>,
    /// Raised when so many machines look guilty that the directory has stopped quarantining them.
    pub alarm: Option<Alarm>,
    pub builds: Builds,
}

/// Who sits in a shard's three seats.
///
/// Raft knows only the seats. A shard moves by giving one seat to another keeper, which then
/// recovers exactly as the seat's last holder would after losing its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    pub seats: [NodeId; REPLICAS],
    /// The version of the view in which each seat was given to its holder.
    pub since: [u64; REPLICAS],
    /// The seat that should lead while it is well.
    pub preferred: u8,
    /// The seat whose new holder has not yet been seen to recover.
    pub filling: Option<u8>,
    /// Who gets that seat, for as long as its old holder is still handing over its log. Before any
    /// seat is named, it is the [understudy](Self::understudy).
    pub successor: Option<NodeId>,
}

/// One seat of one shard, as of one epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seat {
    pub shard: ShardId,
    pub epoch: u64,
    pub seat: u8,
}

impl Placement {
    /// Replicas talk only to those that have the same epoch, which shuts out a seat's last holder.
    pub fn epoch(&self) -> u64 {
        self.since.into_iter().max().unwrap_or(0)
    }

    pub fn is_vacating(&self, seat: usize) -> bool {
        self.successor.is_some() && self.filling.map(usize::from) == Some(seat)
    }

    /// The keeper that copies the shard ahead of a move, while all three seats still work.
    pub fn understudy(&self) -> Option<NodeId> {
        self.successor.filter(|_| self.filling.is_none())
    }

    pub fn seat_of(&self, node: NodeId) -> Option<usize> {
        self.seats.iter().position(|holder| *holder == node)
    }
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
    /// No effect is claimed while this is set.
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
pub struct Standing {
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
    /// Released. Until then one strike quarantines it again, and it is nobody's witness.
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
    /// These four come from the directory's own steward.
    Vacate {
        at: Seat,
        to: NodeId,
    },
    /// For a dead holder. A live one is told to vacate.
    Reseat {
        at: Seat,
        to: NodeId,
    },
    Filled(Seat),
    Prefer(Seat),
    /// These two are a holder's answers to `Vacate`: its peers have its log, or one is not well.
    Resign {
        at: Seat,
        to: NodeId,
    },
    Stay(Seat),
    /// From the steward: `to` is to copy the shard, and gets a seat by `Vacate` once it has.
    Prepare {
        at: Seat,
        to: NodeId,
    },
    /// From the steward: the understudy `to` will get no seat.
    Dismiss {
        shard: ShardId,
        to: NodeId,
    },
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
        Self::dealt(shape.copies, SlotMap::unsplit(shape.shards), None, keepers)
    }

    /// The same for shards that may have split already, as those of a backup.
    pub fn dealt(copies: u8, slots: SlotMap, split: Option<Split>, keepers: Vec<Node>) -> Self {
        let ids: Vec<NodeId> = keepers.iter().map(Node::id).collect();
        let shards =
            slots.shards().chain(split.map(|split| split.child)).chain([ShardId::DIRECTORY]);
        let place = |shard: ShardId| {
            let first = usize::from(shard.0);
            let seats = std::array::from_fn(|seat| ids[(first + seat) % ids.len()]);
            Placement { seats, since: [0; REPLICAS], preferred: 0, filling: None, successor: None }
        };
        Self {
            history: HistoryId::default(),
            beginning: Beginning::Empty,
            version: 0,
            protocol: Versions::OF_THIS_BUILD.newest,
            shape: Shape { copies, shards: slots.roots() },
            slots,
            splitting: split.map(Sealed::new),
            placement: shards.map(|shard| (shard, place(shard))).collect(),
            nodes: keepers.into_iter().map(|node| (node.id(), node)).collect(),
            draining: BTreeSet::new(),
            services: BTreeMap::new(),
            machines: BTreeMap::new(),
            removed: BTreeMap::new(),
            remands: BTreeMap::new(),
            alarm: None,
            builds: Builds::default(),
        }
    }

    /// What it compares never changes, so a view that fails is damaged or of another cluster.
    pub fn is_of_the_cluster_of(&self, other: &Self) -> bool {
        (self.history, self.shape) == (other.history, other.shape)
    }

    /// Every shard but the directory, with the child of a split that is under way.
    pub fn shards(&self) -> impl Iterator<Item = ShardId> {
        self.placement.keys().copied().filter(|shard| *shard != ShardId::DIRECTORY)
    }

    pub fn split(&self) -> Option<Split> {
        self.splitting.clone()?.open()
    }

    pub fn shard_of(&self, entity: &Entity) -> ShardId {
        self.slots.shard_of(entity)
    }

    pub fn replicas(&self, shard: ShardId) -> &[NodeId] {
        self.placement.get(&shard).map_or(&[], |placement| &placement.seats)
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = (NodeId, &Node)> {
        self.nodes.iter().filter(move |(_, node)| node.role == role).map(|(id, node)| (*id, node))
    }

    pub fn policy(&self, service: &str) -> ServicePolicy {
        self.services.get(service).copied().unwrap_or_else(|| {
            let ServicePolicy { paused, paused_by_restore, .. } =
                self.services.get(OTHER_SERVICES).copied().unwrap_or_default();
            ServicePolicy { paused, paused_by_restore, ..ServicePolicy::default() }
        })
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

    /// A node's name, or its ID in hexadecimal if this view does not know it.
    pub fn name_of(&self, id: NodeId) -> String {
        self.nodes.get(&id).map_or_else(|| format!("{:08x}", id.0), |node| node.name.to_string())
    }
}
