//! The rows by which a shard erases what [deleted](crate::deletion) entities have left in it.

use serde::{Deserialize, Serialize};
use twinrun_proto::{Entity, Timestamp};

/// Sorts by time.
#[derive(Serialize)]
pub struct DeletionKey<'a>(pub &'a Deletion);

/// The shard has yet to erase this entity's past, up to and including this version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deletion {
    /// The time of that version, in microseconds.
    #[serde(with = "postcard::fixint::be")]
    pub at: u64,
    pub entity: Entity,
    pub version: u64,
}

impl Deletion {
    /// It erases no row, and only has the replicas purge their files. So the entity may be alive.
    pub(crate) fn of_copy(entity: Entity, at: Timestamp) -> Self {
        Self { at: at.0, entity, version: 0 }
    }

    pub fn erases_rows(&self) -> bool {
        self.version > 0
    }
}

/// When the shard last ended an erasure. Each replica then purges its files.
#[derive(Serialize)]
pub struct ErasedKey;

/// The time up to which earlier policies had made deleted entities' commits erasable.
#[derive(Serialize)]
pub struct ErasableKey;

#[derive(Serialize)]
pub struct ClosureKey<'a>(pub &'a str);

/// A restore has closed this entity, as it was deleted after the cut.
#[derive(Serialize, Deserialize)]
pub struct Closure {
    pub entity: Entity,
    /// The time of that cut.
    pub at: Timestamp,
}
