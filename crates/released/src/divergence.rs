//! Divergence reports, which a keeper saves in files beside its shards.

use serde::Deserialize;

use crate::outcome::AttemptId;
use crate::request::{Record, Request};
use crate::tape::Tape;
use crate::{BuildId, Entity, Name, NodeId, Timestamp};

#[derive(Deserialize)]
pub struct Divergence {
    pub id: u64,
    pub at: Timestamp,
    pub entity: Entity,
    pub handler: Name,
    pub idempotency_key: Option<Name>,
    pub build: BuildId,
    pub crew: Vec<NodeId>,
    pub field: Option<Difference>,
    pub call: Option<Difference>,
    pub cause: Cause,
    pub similar: u64,
    pub replay: Option<Replay>,
}

#[derive(Deserialize)]
pub struct Difference {
    pub place: String,
    pub values: Vec<(NodeId, String)>,
}

#[derive(Deserialize)]
pub enum Cause {
    Pending,
    Machine { worker: NodeId, repeated: bool },
    Handler,
    Keeper(NodeId),
    Deployment,
    Undecided(String),
}

#[derive(Deserialize)]
pub struct Replay {
    pub attempt: AttemptId,
    pub record: Option<Record>,
    pub request: Request,
    pub tape: Tape,
    pub resumed: bool,
}
