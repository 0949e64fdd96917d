//! The questions about past commits that protocol 4 logged, and their answers. They are frozen.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::PastCommit;
use crate::slots::SlotRange;
use crate::{Entity, Timestamp};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitsAsk {
    pub of: Scope,
    /// The `next` of an earlier answer, or empty.
    pub from: Bytes,
    /// The answer may have fewer, and even none, although there are more.
    pub limit: u32,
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
