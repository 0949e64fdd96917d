//! The log items of indexes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::index::IndexId;
use twinrun_proto::index::lookup::IndexAsk;
use twinrun_proto::slots::SlotRange;
use twinrun_proto::{Name, Seal};

#[derive(Debug, Serialize, Deserialize)]
pub enum IndexStep {
    Lookup(Box<IndexQuestion>),
    Check(Box<IndexCheck>),
}

/// A lookup, with the bounds that keep its reads short. A wrong bound can make its page short or
/// incomplete, and nothing else.
#[derive(Debug, Serialize, Deserialize)]
pub struct IndexQuestion {
    pub ask: IndexAsk,
    pub nonce: Seal,
    /// The index to read. The answer names it, so the caller can tell if it is not the one that it wants.
    pub id: Option<IndexId>,
    /// It looks at no key beyond this one.
    pub through: Option<Bytes>,
    /// The type has few names from this one on.
    pub few_names_from: Option<Bytes>,
    /// The shard's slots when its leader took the question.
    pub owned: Option<SlotRange>,
}

/// Moves an index's coverage on, over the names whose entities have their entries.
#[derive(Debug, Serialize, Deserialize)]
pub struct IndexCheck {
    pub kind: Name,
    pub id: IndexId,
    pub first: Bytes,
    /// With none, it goes on to the type's last name.
    pub last: Option<Bytes>,
}
