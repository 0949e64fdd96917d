//! An entity's entries, as its commit carries them and as its state row keeps them.
//!
//! ```text
//! a commit's:  definition | list | definition | list | ...
//! a row's:     IDs | the state's seal | list | list | ... | MARK
//! ```
//!
//! A list has the encoded values of one index's entries, in order and each once. Every part but the seal
//! and the mark begins with its length.

use super::{Definition, IndexId};
use crate::cursor::{Cursor, Put};
use crate::request::RecordRef;
use crate::{Seal, codec, encoded_record};

/// Ends a state row that has entries. Any other ends with a number, whose last byte is lower, unless
/// release 0.1 wrote it. So most rows show in one byte that they have none.
const MARK: u8 = 0x80;

/// Appends one index's part of a commit's entries.
pub fn put_derived<F: AsRef<str>>(index: &super::Index<F>, sorted: &[Vec<u8>], out: &mut Vec<u8>) {
    let definition = |it: &mut Vec<u8>| {
        it.put_bytes(index.name.as_bytes());
        it.put_varint(index.fields.len() as u64);
        index.fields.iter().for_each(|field| it.put_bytes(field.as_ref().as_bytes()));
    };
    codec::with_written(definition, |it| out.put_bytes(it));
    let list = |it: &mut Vec<u8>| sorted.iter().for_each(|values| it.put_bytes(values));
    codec::with_written(list, |it| out.put_bytes(it));
}

/// One index's part of a commit's entries.
pub struct Derived<'a> {
    pub id: IndexId,
    definition: &'a [u8],
    list: &'a [u8],
}

impl<'a> Derived<'a> {
    pub fn all(kind: &str, entries: &'a [u8]) -> impl Iterator<Item = Self> {
        let mut rest = Cursor(entries);
        std::iter::from_fn(move || {
            let (definition, list) = (rest.bytes()?, rest.bytes()?);
            Some(Self { id: IndexId::of(kind, definition), definition, list })
        })
    }

    pub fn definition(&self) -> Option<Definition> {
        codec::decode(self.definition).ok()
    }
}

/// The entries in a state row. They are empty if it has none.
#[derive(Clone, Copy, Default)]
pub struct Kept<'a> {
    /// Of the indexes that it has been given its entries for, even if those are none.
    pub ids: &'a [u8],
    state: Seal,
    lists: &'a [u8],
}

impl<'a> Kept<'a> {
    /// Appends what a row with this record keeps of its commit's entries.
    pub fn put(record: RecordRef, derived: &[Derived], out: &mut Vec<u8>) {
        out.put_varint((derived.len() * size_of::<IndexId>()) as u64);
        derived.iter().for_each(|it| out.extend_from_slice(&it.id.0));
        out.put_word(seal_of_state(record).0);
        derived.iter().for_each(|it| out.put_bytes(it.list));
        out.push(MARK);
    }

    /// Reads what [`Kept::put`] wrote.
    pub fn read(encoded: &'a [u8]) -> Self {
        let read = |mut rest: Cursor<'a>| {
            Some(Self { ids: rest.bytes()?, state: Seal(rest.word()?), lists: rest.0 })
        };
        encoded.strip_suffix(&[MARK]).map(Cursor).and_then(read).unwrap_or_default()
    }

    /// They follow a row's record, and its links into the history.
    #[inline]
    pub fn in_row(row: &'a [u8]) -> Self {
        if row.last() == Some(&MARK) {
            Self::find(Cursor(row)).unwrap_or_default()
        } else {
            Self::default()
        }
    }

    fn find(mut rest: Cursor<'a>) -> Option<Self> {
        encoded_record::read(&mut rest)?;
        for _ in 0..rest.count()? {
            let (_shard, _page) = (rest.shard()?, rest.varint()?);
        }
        Some(Self::read(rest.0))
    }

    /// Whether they were derived from the very state that this record has.
    pub fn are_of(self, record: RecordRef) -> bool {
        self.state == seal_of_state(record)
    }

    /// Each entry's index and values.
    pub fn entries(self) -> impl Iterator<Item = (IndexId, &'a [u8])> {
        let lists = self.ids.as_chunks().0.iter().zip(parts(self.lists));
        lists.flat_map(|(id, list)| parts(list).map(|values| (IndexId(*id), values)))
    }
}

/// Whether these [`Kept::ids`] have this one.
pub fn has_id(ids: &[u8], id: IndexId) -> bool {
    ids.as_chunks().0.contains(&id.0)
}

fn parts(encoded: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut rest = Cursor(encoded);
    std::iter::from_fn(move || rest.bytes())
}

fn seal_of_state(record: RecordRef) -> Seal {
    Seal::of_bytes(record.value).then(Seal(record.schema.into()))
}

/// What a state row keeps after a commit, if it had kept `before`. Every entry of one state is derived
/// from its text alone, so those of a state that has not changed still hold.
pub fn kept_after(before: &[u8], record: RecordRef, derived: &[Derived]) -> Vec<u8> {
    let mut after = Vec::new();
    match derived {
        _ if record.is_deleted() => {}
        [] if !before.is_empty() && Kept::read(before).are_of(record) => {
            after.extend_from_slice(before)
        }
        [] => {}
        _ => Kept::put(record, derived, &mut after),
    }
    after
}
