//! Indexes: what defines one, the entries that a commit carries, and what a lookup asks of each shard.
//!
//! `crates/shard/src/indexes/mod.rs` has the design.

pub mod entries;
pub mod lookup;
pub mod values;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::disk::STEM_BYTES;
use crate::{Name, Seal, codec};

/// The handler that every type has, which stores an entity's state again as the build writes it, with
/// its entries. It is no identifier, so no other handler can have this name.
pub const REWRITE: &str = "(rewrite)";

/// The first byte of an entry's key in the ordered table.
pub const PREFIX: u8 = b'i';

/// Follows an entry's values in its key. No value begins with it, and no entity's name has it.
const BEFORE_ENTITY: u8 = 0;

/// An index of an entity type. Its entries are sorted by the values of its fields, in turn.
#[derive(Debug, PartialEq, Eq, Serialize)]
pub struct Index<'a, F = &'a str> {
    pub name: &'a str,
    pub fields: &'a [F],
}

impl<'a, F> Index<'a, F> {
    /// A field is named as it is stored. One within another is written as `card.last4`.
    pub const fn new(name: &'a str, fields: &'a [F]) -> Self {
        Self { name, fields }
    }
}

impl<F: AsRef<str>> Index<'_, F> {
    pub fn to_definition(&self) -> Definition {
        let fields = self.fields.iter().map(|it| it.as_ref().into()).collect();
        Definition { name: self.name.into(), fields }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Definition {
    pub name: Name,
    pub fields: Vec<Name>,
}

impl Definition {
    pub fn id(&self, kind: &str) -> IndexId {
        IndexId::of(kind, &codec::encode(self))
    }
}

/// Stands for a type, and the name and the fields of one of its indexes. So the entries of two builds
/// that define an index differently never mix.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexId(pub [u8; STEM_BYTES - 1]);

impl IndexId {
    fn of(kind: &str, encoded_definition: &[u8]) -> Self {
        Self(Seal::of_pieces([kind.as_bytes(), b"/", encoded_definition]).0.to_le_bytes())
    }

    /// The key in the ordered table of the entry at this place.
    pub fn key(self, place: &[u8]) -> Bytes {
        [&[PREFIX][..], &self.0, place].concat().into()
    }

    /// Appends the key of an entity's entry with these [encoded](values) values.
    pub fn put_key(self, values: &[u8], entity: &str, out: &mut Vec<u8>) {
        out.push(PREFIX);
        out.extend_from_slice(&self.0);
        put_place(values, entity, out);
    }
}

/// Appends where an entry sorts within its index.
pub fn put_place(values: &[u8], entity: &str, out: &mut Vec<u8>) {
    out.extend_from_slice(values);
    out.push(BEFORE_ENTITY);
    out.extend_from_slice(entity.as_bytes());
}

/// Divides an entry's key or place into what comes before its entity's name, and that name.
pub fn split_entity(key: &[u8]) -> Option<(&[u8], &str)> {
    let at = memchr::memrchr(BEFORE_ENTITY, key)?;
    Some((&key[..at], str::from_utf8(&key[at + 1..]).ok()?))
}
