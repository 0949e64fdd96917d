//! Questions about past commits: one entity's history, and one shard's part of the change feed.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::slots::SlotRange;
use crate::{Entity, Name, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitsAsk {
    pub of: Scope,
    /// The `next` of an earlier answer, or empty.
    pub from: Bytes,
    /// The answer may have fewer, and even none, although there are more.
    pub limit: u32,
}

impl CommitsAsk {
    /// A question goes into the log, so one that no client would make must not.
    pub fn is_bounded(&self) -> bool {
        let is_named = match &self.of {
            Scope::Entity { entity, .. } => entity.check().is_ok(),
            Scope::Shard => true,
        };
        is_named && self.from.len() <= 32
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Scope {
    /// Newest first. `before` counts only if there is no `from`.
    Entity { entity: Entity, before: Option<Timestamp> },
    /// The commits that the shard itself has made, oldest first.
    Shard,
}

/// It is sealed as the entry is applied, so two replicas have agreed on that seal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commits {
    pub asked: CommitsAsk,
    pub commits: Vec<PastCommit>,
    pub next: Bytes,
    /// There is nothing at `next`: for an entity ever, and for a shard yet.
    pub is_at_end: bool,
    /// The slots that the shard held when it answered.
    pub owned: Option<SlotRange>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PastCommit {
    pub entity: Name,
    pub version: u64,
    pub at: Timestamp,
    pub handler: Name,
    /// Of the client's invocation that led to it.
    pub idempotency_key: Option<Name>,
    /// A canonical JSON array, or empty.
    pub events: Bytes,
}
