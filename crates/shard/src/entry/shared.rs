//! The items about shared data.

use serde::{Deserialize, Serialize};
use twinrun_proto::stream::SendId;
use twinrun_proto::{Entity, Name, Seal, Sealed};

#[derive(Debug, Serialize, Deserialize)]
pub enum SharedStep {
    /// The digest of the table that the crews of the following items were given, until the entry's next such item.
    Table(Seal),
    /// These replaced tables were given only to attempts with lower numbers. 0 says that none is left.
    Limit(Vec<(Seal, u64)>),
    /// A handler has asked for this shared type.
    Declare(Sealed<Name>),
    /// Copies entities that were written before their type was declared.
    Copy(Sealed<Vec<Entity>>),
    /// This shard has copied all its entities of this type, or has found them to pass a limit.
    Copied(Sealed<(Name, Fit)>),
    /// Begins or goes on with a comparison of copies, in a cluster of at least so many shards.
    Compare { shards: u16 },
    /// Tells the senders of these sends that they have committed, if their writes have spread.
    Confirm(Vec<SendId>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fit {
    WithinLimits,
    TooLarge,
}
