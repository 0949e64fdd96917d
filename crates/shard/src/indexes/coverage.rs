//! How far a shard's entities are known to have their entries in each index.

use bytes::Bytes;
use twinrun_proto::disk::{Damaged, Table, Walk};
use twinrun_proto::index::IndexId;
use twinrun_proto::index::entries::{Derived, has_id};
use twinrun_proto::listing::is_indexed;
use twinrun_proto::{Entity, Name};

use crate::context::Context;
use crate::entry::IndexCheck;
use crate::rows::{Coverage, IndexedType};
use crate::tables::{KeyRange, RangeFetch, Tables, after};

/// The names that one check reads. This bounds the time for which it keeps a lane from payments.
const CHECKED_BYTES: usize = 32 << 10;

/// The keys of the names of a type, from this name on.
pub(super) fn names_from(kind: &str, first: &[u8]) -> KeyRange {
    // No text has the last of these bytes.
    let [start, end] = [&b"/"[..], b"/\xff"].map(|it| [kind.as_bytes(), it].concat());
    start.max(first.into()).into()..end.into()
}

/// A live entity now has its entries in the indexes with these IDs, and in no other.
pub(super) fn note_commit(
    cx: &mut Context,
    entity: &str,
    derived: &[Derived],
    ids: &[u8],
) -> Result<(), Damaged> {
    let kind = Entity::kind_of(entity);
    let is_outdated = |it: &Coverage| {
        !has_id(ids, it.id) && it.unchecked.as_ref().is_none_or(|first| entity.as_bytes() < first)
    };
    let is_new = |known: &[Coverage], it: &Derived| known.iter().all(|index| index.id != it.id);
    let known = cx.tables.indexes_of(kind)?;
    if !known.iter().any(is_outdated) && !derived.iter().any(|it| is_new(known, it)) {
        return Ok(());
    }
    let (since, slots) = (cx.entry.at, cx.layout().owned);
    cx.tables.change_indexes(kind, |known| {
        for index in derived {
            if is_new(known, index)
                && let Some(definition) = index.definition()
            {
                known.retain(|it| it.definition.name != definition.name);
                let (id, unchecked) = (index.id, Some(Bytes::new()));
                known.push(Coverage { id, definition, since, unchecked, slots });
            }
        }
        for index in known.iter_mut().filter(|it| is_outdated(it)) {
            index.unchecked = Some(Bytes::copy_from_slice(entity.as_bytes()));
        }
    })
}

/// For a shard that may have some of another's changes without the ones before them.
pub(crate) fn doubt_coverage(cx: &mut Context) -> Result<(), Damaged> {
    for IndexedType { kind, .. } in cx.tables.indexed_types()?.to_vec() {
        cx.tables.change_indexes(&kind, |all| all.iter_mut().for_each(|it| it.slots = None))?;
    }
    Ok(())
}

/// It does nothing if a commit has moved the coverage back meanwhile, as the names in between could be many.
pub(super) fn check(cx: &mut Context, check: &IndexCheck) -> Result<(), Damaged> {
    let (IndexCheck { kind, id, first, last }, slots) = (check, cx.layout().owned);
    let mut keys = names_from(kind, first);
    let unchecked = cx.tables.first_unchecked(kind, Some(*id))?;
    if slots.is_none() || unchecked.is_none_or(|it| names_from(kind, &it).start != keys.start) {
        return Ok(());
    }
    let next = last.as_deref().map(after);
    next.iter().for_each(|next| keys.end = next.clone().min(keys.end.clone()));
    let unchecked = cx.tables.first_unindexed(&keys, Some(*id))?.or(next);
    cx.tables.change_indexes(kind, |all| {
        if let Some(index) = all.iter_mut().find(|it| it.id == *id) {
            (index.unchecked, index.slots) = (unchecked, slots);
        }
    })
}

/// The names that a leader reads before it logs a check of them.
pub struct CheckFetch {
    pub fetch: RangeFetch,
    kind: Name,
    id: IndexId,
    keys: KeyRange,
}

impl Tables {
    /// The name from which on entities may lack their entries in this index. `None` if it is complete.
    pub(super) fn first_unchecked(
        &mut self,
        kind: &str,
        id: Option<IndexId>,
    ) -> Result<Option<Bytes>, Damaged> {
        let owned = self.layout()?.owned;
        let holds = |it: &&Coverage| {
            let slots = it.slots.zip(owned);
            Some(it.id) == id
                && slots.is_some_and(|(had, has)| had.first <= has.first && has.last <= had.last)
        };
        let coverage = self.indexes_of(kind)?.iter().find(holds);
        Ok(coverage.map_or(Some(Bytes::new()), |it| it.unchecked.clone()))
    }

    /// The first of this shard's own entities among these names that lacks its entries in this index.
    pub(super) fn first_unindexed(
        &mut self,
        names: &KeyRange,
        id: Option<IndexId>,
    ) -> Result<Option<Bytes>, Damaged> {
        let layout = self.layout()?;
        let lacks = |(name, row): &(Bytes, Bytes)| {
            !is_indexed(row, id) && str::from_utf8(name).is_ok_and(|it| layout.owns_name(it))
        };
        Ok(self.rows_within(Table::Names, names)?.into_iter().find(lacks).map(|(name, _)| name))
    }

    /// The indexes that are not known to be complete, each with its type.
    pub fn unchecked_indexes(&mut self) -> Result<Vec<(Name, IndexId)>, Damaged> {
        let mut unchecked = Vec::new();
        for IndexedType { kind, indexes } in self.indexed_types()?.to_vec() {
            for Coverage { id, .. } in indexes {
                if self.first_unchecked(&kind, Some(id))?.is_some() {
                    unchecked.push((kind.clone(), id));
                }
            }
        }
        Ok(unchecked)
    }

    /// `None` if the index is complete.
    pub fn fetch_for_check(
        &mut self,
        (kind, id): (Name, IndexId),
        max_bytes: usize,
    ) -> Result<Option<CheckFetch>, Damaged> {
        let Some(first) = self.first_unchecked(&kind, Some(id))? else { return Ok(None) };
        let (keys, walk) =
            (names_from(&kind, &first), Walk::ascending(max_bytes.min(CHECKED_BYTES)));
        let fetch = self.fetch_walk(Table::Names, vec![keys.clone()], walk);
        Ok(Some(CheckFetch { fetch, kind, id, keys }))
    }

    /// For a fetch that has ended. `None` if the very first name still lacks its entries.
    pub fn draft_check(&mut self, of: &CheckFetch) -> Result<Option<IndexCheck>, Damaged> {
        let CheckFetch { fetch, kind, id, keys } = of;
        let is_stuck =
            self.first_unindexed(&(keys.start.clone()..after(&keys.start)), Some(*id))?.is_some();
        let (kind, first, last) = (kind.clone(), keys.start.clone(), self.last_fetched(fetch));
        Ok((!is_stuck).then_some(IndexCheck { kind, id: *id, first, last }))
    }
}
