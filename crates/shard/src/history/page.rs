//! What a page of history holds.

use serde::{Deserialize, Serialize};
use twinrun_proto::Timestamp;
use twinrun_proto::atomic::search::Identity;

use crate::rows::Links;

/// A page is full at this size. Each entry writes the open page again, and finding one commit reads
/// a whole page, while each page costs a row.
pub const PAGE_BYTES: usize = 2 << 10;
/// Each level of the skip list spans 2^5 times as many versions as the one below.
pub const LEVEL_BITS: u32 = 5;

/// One commit, as it lies in a page.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit<'a> {
    pub entity: &'a str,
    pub version: u64,
    pub at: Timestamp,
    /// For a part of an atomic call, its [`Identity`] follows the name.
    pub handler: &'a str,
    /// The text of a [`Cause`](twinrun_proto::commits::Cause).
    pub cause: Option<&'a str>,
    /// A canonical JSON array, or empty.
    pub events: &'a [u8],
    /// As they were before this commit, for as many levels as it is on.
    pub links: Links,
}

impl Commit<'_> {
    /// Stands for the commits from before this time that the shard has lost and a child may have kept.
    /// No entity has an empty name.
    pub(super) fn gap(at: Timestamp) -> Self {
        Self {
            entity: "",
            version: 0,
            at,
            handler: "",
            cause: None,
            events: &[],
            links: Links::new(),
        }
    }

    /// The time by which it is indexed. A search must find every part from its decision's time on.
    pub(super) fn latest_time(&self) -> Timestamp {
        Identity::split_off(self.handler).1.map_or(self.at, |call| call.decision.at.max(self.at))
    }

    pub(super) fn is_gap(&self) -> bool {
        self.entity.is_empty()
    }
}
