//! What a page of history holds.

use serde::{Deserialize, Serialize};
use twinrun_proto::Timestamp;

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
    pub handler: &'a str,
    pub kind: Kind<'a>,
    /// A canonical JSON array, or empty.
    pub events: &'a [u8],
    /// As they were before this commit, for as many levels as it is on.
    pub links: Links,
}

/// Each text is that of a [`Cause`](twinrun_proto::commits::Cause). Release 0.2 stored an `Option`
/// here, whose encoding is that of the first two variants.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Kind<'a> {
    Uncaused,
    Caused(&'a str),
    /// It deleted its entity, and links to no earlier commit.
    Deletion(Option<&'a str>),
    /// Its entity was deleted later. It keeps its place, so that the feed's cursors stay valid.
    Erased {
        was_deletion: bool,
    },
}

impl Kind<'_> {
    /// What turns the encoding of an optional cause into that of a [`Kind::Deletion`].
    pub(super) const DELETION_TAG: u8 = 2;
}

impl<'a> Commit<'a> {
    pub fn cause(&self) -> Option<&'a str> {
        match self.kind {
            Kind::Caused(cause) | Kind::Deletion(Some(cause)) => Some(cause),
            Kind::Uncaused | Kind::Deletion(None) | Kind::Erased { .. } => None,
        }
    }

    pub fn is_deletion(&self) -> bool {
        matches!(self.kind, Kind::Deletion(_) | Kind::Erased { was_deletion: true })
    }

    pub(crate) fn erased(&self) -> Self {
        let kind = Kind::Erased { was_deletion: self.is_deletion() };
        Self { handler: "", kind, events: &[], links: Links::new(), ..*self }
    }
}
