//! The rows that say which indexes a shard has, and whether they are complete.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::index::{Definition, IndexId};
use twinrun_proto::slots::SlotRange;
use twinrun_proto::{Name, Timestamp};

#[derive(Serialize)]
pub struct IndexedTypeKey<'a>(pub &'a str);

#[derive(Clone, Serialize, Deserialize)]
pub struct IndexedType {
    pub kind: Name,
    /// One for each name that a commit has had entries under.
    pub indexes: Vec<Coverage>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Coverage {
    pub id: IndexId,
    /// That of the last commit with entries under this name.
    pub definition: Definition,
    pub since: Timestamp,
    /// Every entity whose name comes before this one has its entries. With none, all have.
    pub unchecked: Option<Bytes>,
    /// It speaks only of these. A split's parent goes on sending its rows after it has ceased to check
    /// the child's entities.
    pub slots: Option<SlotRange>,
}
