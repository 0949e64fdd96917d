//! Answers a lookup. Every replica does so on its own rows, at the same place in the log.

use bytes::Bytes;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::disk::{Damaged, STEM_BYTES, Table, Walk};
use twinrun_proto::index::lookup::{IndexAsk, ShardEntries};
use twinrun_proto::index::{IndexId, split_entity};
use twinrun_proto::limits::LOOKUP_ENTRIES;
use twinrun_proto::lists::{ListAsk, Listed};
use twinrun_proto::{Seal, codec};

use super::coverage::names_from;
use crate::entry::IndexQuestion;
use crate::rows::Coverage;
use crate::tables::{KeyRange, RangeFetch, Tables};

/// A shard's part of a page is short only if its keys are longer than this on average, or it meets many
/// that are gone.
const FETCHED_BYTES_PER_ENTRY: usize = 128;
/// If no more names than this are left to check, a lookup checks them itself. So an index is complete
/// from its type's first entity on.
const CHECKED_BYTES: usize = 8 << 10;

/// What a leader reads before it logs a lookup.
pub struct LookupFetch {
    id: Option<IndexId>,
    /// Unless the index is complete: the names that are left to check, from this one on.
    names: Option<(Bytes, RangeFetch)>,
    /// It has ended only once the other has.
    pub entries: RangeFetch,
    max_bytes: usize,
}

impl LookupFetch {
    /// About the most that the answer can take.
    pub fn bytes(&self) -> usize {
        self.max_bytes
    }
}

fn limit_of(ask: &IndexAsk) -> usize {
    ask.limit.clamp(1, LOOKUP_ENTRIES) as usize
}

fn keys_of(ask: &IndexAsk, id: IndexId) -> KeyRange {
    id.key(&ask.places.start)..id.key(&ask.places.end)
}

impl Tables {
    fn latest_definition(&mut self, ask: &IndexAsk) -> Result<Option<&Coverage>, Damaged> {
        Ok(self.indexes_of(&ask.kind)?.iter().find(|it| it.definition.name == ask.index))
    }

    /// Fetches the entries for a page, or about `max_bytes` of them.
    pub fn fetch_for_lookup(
        &mut self,
        ask: &IndexAsk,
        max_bytes: usize,
    ) -> Result<LookupFetch, Damaged> {
        let id = ask.id.or(self.latest_definition(ask)?.map(|it| it.id));
        let names = self.first_unchecked(&ask.kind, id)?.map(|first| {
            let keys = vec![names_from(&ask.kind, &first)];
            (first, self.fetch_ranges(Table::Names, keys, max_bytes.min(CHECKED_BYTES)))
        });
        let max_bytes = max_bytes.min((limit_of(ask) + 1) * FETCHED_BYTES_PER_ENTRY);
        let keys = Vec::from_iter(id.map(|id| keys_of(ask, id)));
        let entries =
            self.fetch_walk(Table::Ordered, keys, Walk { direction: ask.direction, max_bytes });
        Ok(LookupFetch { id, names, entries, max_bytes })
    }

    /// For a fetch that has ended.
    pub fn draft_lookup(
        &mut self,
        ask: IndexAsk,
        nonce: Seal,
        LookupFetch { id, names, entries, .. }: &LookupFetch,
    ) -> Result<IndexQuestion, Damaged> {
        let few_names = names.as_ref().filter(|(_, fetch)| self.last_fetched(fetch).is_none());
        Ok(IndexQuestion {
            ask,
            nonce,
            id: *id,
            through: self.last_fetched(entries),
            few_names_from: few_names.map(|(first, _)| first.clone()),
            owned: self.layout()?.owned,
        })
    }
}

impl IndexQuestion {
    pub(super) fn state(&self, tables: &mut Tables) -> Result<Listed, Damaged> {
        let answer = codec::encode(&AdminAnswer::Index(self.answer(tables)?.into()));
        Ok(Listed { question: ListAsk::Index(self.ask.clone().into()).seal(self.nonce), answer })
    }

    fn answer(&self, tables: &mut Tables) -> Result<ShardEntries, Damaged> {
        let (Self { ask, id, .. }, layout) = (self, tables.layout()?);
        // Its leader has waited for the atomic calls of other entities than those that it has now.
        if layout.owned != self.owned {
            return Ok(ShardEntries::default());
        }
        let latest = tables.latest_definition(ask)?.map(|it| (it.since, it.definition.clone()));
        let is_complete = match tables.first_unchecked(&ask.kind, *id)? {
            None => true,
            Some(first) if self.few_names_from.as_ref().is_some_and(|it| *it <= first) => {
                tables.first_unindexed(&names_from(&ask.kind, &first), *id)?.is_none()
            }
            Some(_) => false,
        };
        let mut answer = ShardEntries {
            id: *id,
            is_complete,
            latest,
            owned: layout.owned,
            ..Default::default()
        };
        let Some(asked) = id.map(|id| keys_of(ask, id)) else { return Ok(answer) };
        let through = self.through.as_ref().filter(|it| asked.contains(*it));
        let keys = through.map_or(asked.clone(), |it| ask.direction.split(asked, it)[0].clone());
        let rows = tables.rows_within(Table::Ordered, &keys)?;
        let is_own = |key: &&Bytes| split_entity(key).is_some_and(|(_, it)| layout.owns_name(it));
        let place_of = |key: &Bytes| key.slice(STEM_BYTES..);
        let mut own = ask.direction.along(rows.keys()).filter(is_own).map(place_of);
        answer.places.extend(own.by_ref().take(limit_of(ask)));
        // Whether any row follows `through` may differ between replicas, so it must make no difference.
        answer.last = own.next().map_or(through.map(place_of), |_| answer.places.last().cloned());
        Ok(answer)
    }
}
