//! What a listing of entities, or an export of their states, asks of each shard.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Entity;
use crate::cursor::Cursor;
use crate::deletion::{DELETED, TOMBSTONE};
use crate::disk::{Row, Table};
use crate::index::IndexId;
use crate::index::entries::{Kept, has_id};
use crate::slots::SlotRange;

/// In an export, this follows the rows by which the cut is checked. No stored row has an empty key.
pub const END_OF_OPENING: Row =
    Row { table: Table::Metadata, key: Bytes::new(), value: Bytes::new() };

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamesAsk {
    /// How the names begin, with their type.
    pub prefix: String,
    pub after: String,
    pub limit: u32,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Names {
    /// The first names after the one asked for, in order.
    pub stored: Vec<Entity>,
    /// More may follow this name, which need not be any entity's.
    pub last: Option<String>,
    /// These have no row, but an atomic call may have created them. A read tells.
    pub undecided: Vec<Entity>,
    /// The slots that the answer covers.
    pub owned: Option<SlotRange>,
}

impl NamesAsk {
    /// The keys of [`Table::Names`] that it asks about.
    pub fn keys(&self) -> Range<Bytes> {
        let (prefix, after) = (self.prefix.as_bytes(), self.after.as_bytes());
        // No text has the last of these bytes.
        [after, &[0]].concat().max(prefix.into()).into()..[prefix, &[u8::MAX]].concat().into()
    }
}

/// The row of [`Table::Names`] for a deleted entity that has a state. No list of IDs has its length.
const DELETED_ROW: &[u8] = &[0];

/// The row of [`Table::Names`] that goes with this state row: the IDs of the indexes that it has its
/// entries in. An absent state and a tombstone have none.
#[inline]
pub fn name_row(state: Option<&[u8]>) -> Option<&[u8]> {
    let mut record = Cursor(state?);
    let (_version, schema) = (record.varint(), record.varint());
    match schema {
        Some(schema) if schema >= DELETED.into() => {
            (schema != u64::from(TOMBSTONE)).then_some(DELETED_ROW)
        }
        _ => Some(Kept::in_row(state?).ids),
    }
}

/// Whether the entity with this row of [`Table::Names`] has all the entries that it should in this index.
pub fn is_indexed(name_row: &[u8], id: Option<IndexId>) -> bool {
    name_row == DELETED_ROW || id.is_some_and(|id| has_id(name_row, id))
}
