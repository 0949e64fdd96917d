//! How a deleted entity shows in requests, records and past commits.
//!
//! A deletion is a commit like any other, so it waits for its entity's turn, and loans, splits and
//! backups carry its record as they do every record. The record's schema says that it is deleted.

use crate::request::{Record, RecordRef};

/// The name of every type's deletion handler. It is no identifier, so no other handler can have it.
pub const HANDLER: &str = "(delete)";

/// The idempotency key of every deletion that names none. It is undated, so a restored cluster runs it
/// again, and gives its effects the keys that they had.
pub const DEFAULT_KEY: &str = "(delete)";

/// The result of a deletion. Every other is canonical JSON, which has no such space. So a key's row shows
/// by itself that it is a deletion's, whose repeats must go on telling how its sends have ended.
pub const RESULT: &[u8] = b" null";

/// Set in the schema of every record from an entity's deletion on.
pub const DELETED: u32 = 1 << 31;

/// The schema of a deleted entity's record that has no state.
pub const TOMBSTONE: u32 = u32::MAX;

/// The value of such a record.
pub const NO_STATE: &[u8] = b"null";

/// Begins the events of a past commit that has been erased. No JSON begins so.
pub const ERASED: &[u8] = &[0];

impl Record {
    #[inline]
    pub fn is_deleted(&self) -> bool {
        self.schema >= DELETED
    }

    /// Whether it is deleted, and nothing that was in flight has left it a state since.
    #[inline]
    pub fn is_tombstone(&self) -> bool {
        self.schema == TOMBSTONE
    }

    /// The schema that the handlers' author gave its state.
    #[inline]
    pub fn state_schema(&self) -> u32 {
        self.schema & !DELETED
    }
}

impl RecordRef<'_> {
    #[inline]
    pub fn is_deleted(&self) -> bool {
        self.schema >= DELETED
    }
}
