//! The directory's picture of the cluster. Every keeper holds a copy and works from it, so shards
//! keep serving while the directory is down.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::evidence::Evidence;
use crate::outcome::AttemptId;
use crate::{BuildId, MachineId, Name, NodeId, ShardId, Timestamp};

/// How many keepers hold each shard.
pub const REPLICAS: usize = 3;
/// In [`View::services`], this pauses every service that has no entry of its own.
pub const OTHER_SERVICES: &str = "*";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    /// 0 for the view that a cluster is founded with, and higher after each change.
    pub version: u64,
    pub shape: Shape,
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
    pub machines: BTreeMap<MachineId, MachineRecord>,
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
}

/// What is fixed when a cluster is founded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shape {
    /// 2 or 3.
    pub copies: u8,
    pub shards: u16,
    /// Each keeper runs this many lanes: threads that share nothing but the disk.
    pub lanes: u16,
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
    /// An operator has chosen. Until then, another build takes over when the active one's workers
    /// are gone. From then on, a build that was not chosen never runs.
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

impl Node {
    pub fn id(&self) -> NodeId {
        NodeId::of(&self.name)
    }

    pub fn machine_id(&self) -> MachineId {
        MachineId::of(&self.machine)
    }
}

impl View {
    pub fn with_role(&self, role: Role) -> impl Iterator<Item = (NodeId, &Node)> {
        self.nodes.iter().filter(move |(_, node)| node.role == role).map(|(id, node)| (*id, node))
    }

    pub fn trust(&self, machine: MachineId) -> &Trust {
        self.machines.get(&machine).map_or(&Trust::Trusted, |standing| &standing.trust)
    }

    pub fn is_quarantined(&self, machine: MachineId) -> bool {
        matches!(self.trust(machine), Trust::Quarantined { .. })
    }

    /// A node's name, or its ID in hexadecimal if this view does not know it.
    pub fn name_of(&self, id: NodeId) -> String {
        self.nodes.get(&id).map_or_else(|| format!("{:08x}", id.0), |node| node.name.to_string())
    }
}
