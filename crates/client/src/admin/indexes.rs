//! Looks entries up in an index, by merging one range from each shard.
//!
//! The cursor is a place in the index. It names no shard and no keeper, so it outlasts both.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::index::lookup::{IndexAsk, IndexEntry, IndexLookup, IndexPage, ShardEntries};
use twinrun_proto::index::{Definition, split_entity};
use twinrun_proto::limits::LOOKUP_ENTRIES;
use twinrun_proto::lists::ListAsk;
use twinrun_proto::{Entity, Seal};

use super::Admin;
use super::all_slots::{OfSlots, Parts, share_of};
use super::paging::{PAGE_TIME, parse_cursor, show_cursor};
use super::shards::SPLITTING;
use crate::{Client, Error};

#[derive(Serialize, Deserialize)]
struct Cursor {
    /// Of the lookup, without its limit.
    lookup: Seal,
    /// That of the first page.
    definition: Definition,
    last: Bytes,
}

impl OfSlots for ShardEntries {
    fn of(answer: AdminAnswer) -> Result<Self, Box<AdminAnswer>> {
        if let AdminAnswer::Index(it) = answer { Ok(*it) } else { Err(answer.into()) }
    }

    fn owned(&self) -> Option<twinrun_proto::slots::SlotRange> {
        self.owned
    }
}

impl Client {
    /// A page of an index's entries. `cursor` is the `next` of the page before.
    ///
    /// It shows every commit that was confirmed before it began. Each entry that exists throughout the
    /// pages is in one of them.
    pub async fn lookup(
        &self,
        lookup: &IndexLookup,
        cursor: Option<&str>,
    ) -> Result<IndexPage, Error> {
        let ask = lookup.to_ask().map_err(Error::bad_request)?;
        let seal = Seal::of(&(&ask.kind, &ask.index, &ask.places, ask.direction));
        let mut pager =
            Pager { ask, definition: None, last: None, entries: Vec::new(), is_complete: true };
        if let Some(cursor) = cursor.map(parse_cursor::<Cursor>).transpose()? {
            if cursor.lookup != seal {
                return Err(Error::bad_request("the cursor is for another lookup"));
            }
            (pager.definition, pager.last) = (Some(cursor.definition), Some(cursor.last));
        }
        let admin = self.admin();
        pager.fill(&admin).await?;
        let Pager { ask, definition, last, entries, is_complete: complete } = pager;
        let definition = match definition {
            Some(definition) => definition,
            None => admin.declared_index(&ask.kind, &ask.index).await?,
        };
        lookup.check_fields(definition.fields.len()).map_err(Error::bad_request)?;
        let fields = definition.fields.clone();
        let next = last.map(|last| show_cursor(&Cursor { lookup: seal, definition, last }));
        Ok(IndexPage { entries, next, complete, fields })
    }
}

/// Fills one page.
struct Pager {
    ask: IndexAsk,
    /// `None` until a shard has named one.
    definition: Option<Definition>,
    /// The place up to which every shard has been read. `None` at the start, and at the end.
    last: Option<Bytes>,
    entries: Vec<IndexEntry>,
    is_complete: bool,
}

impl Pager {
    async fn fill(&mut self, admin: &Admin) -> Result<(), Error> {
        let began = Instant::now();
        let mut share = share_of(self.ask.limit, &admin.client.view());
        loop {
            let id = self.definition.as_ref().map(|it| it.id(&self.ask.kind));
            let ask = IndexAsk { id, places: self.unread(), limit: share, ..self.ask.clone() };
            let Some(parts) = admin.ask_all_slots(|_| ListAsk::Index(ask.clone().into())).await?
            else {
                return Err(Error::Unavailable(SPLITTING.into()));
            };
            if self.are_of_one_index(&parts.by_shard) {
                self.take(&parts)?;
                let is_full = self.entries.len() == self.ask.limit as usize;
                if is_full || self.last.is_none() || began.elapsed() > PAGE_TIME {
                    return Ok(());
                }
                // It may be passing over many entries that are gone.
                share = (4 * share).min(LOOKUP_ENTRIES);
            } else if began.elapsed() > admin.client.patience().wait {
                return Err(Error::Unavailable("the shards answer for different indexes".into()));
            }
        }
    }

    fn unread(&self) -> Range<Bytes> {
        let places = self.ask.places.clone();
        let Some(last) = &self.last else { return places };
        let [_, rest] = self.ask.direction.split(places, last);
        rest
    }

    /// While builds differ, so may shards. The definition that came last is then asked of them all.
    fn are_of_one_index(&mut self, parts: &[ShardEntries]) -> bool {
        if self.definition.is_none() {
            let latest = parts.iter().filter_map(|it| it.latest.as_ref()).max_by_key(|it| it.0);
            self.definition = latest.map(|(_, definition)| definition.clone());
        }
        let id = self.definition.as_ref().map(|it| it.id(&self.ask.kind));
        // What is complete with no index at all has no entity.
        parts.iter().all(|it| it.id == id || it.id.is_none() && it.is_complete)
    }

    fn take(&mut self, Parts { view, by_shard }: &Parts<ShardEntries>) -> Result<(), Error> {
        let compare = |a: &&Bytes, b: &&Bytes| self.ask.direction.compare(a, b);
        // Beyond the last place of a shard that has more, one of its entries could be missing.
        let end = by_shard.iter().filter_map(|it| it.last.as_ref()).min_by(compare);
        let mut places = Vec::new();
        for (shard, part) in view.slots.shards().zip(by_shard) {
            // A split's parent may have answered before its handover, and the child after it.
            let is_own = |place: &&Bytes| {
                split_entity(place)
                    .is_none_or(|(_, it)| view.slots.shard_of(&Entity::decoded(it)) == shard)
            };
            let is_covered = |place: &&Bytes| end.is_none_or(|end| compare(place, &end).is_le());
            places.extend(part.places.iter().take_while(is_covered).filter(is_own));
            self.is_complete &= part.is_complete;
        }
        places.sort_by(compare);
        let room = self.ask.limit as usize - self.entries.len();
        self.last = if places.len() > room { Some(places[room - 1].clone()) } else { end.cloned() };
        for place in places.into_iter().take(room) {
            let malformed = || Error::Unavailable("an index's entry is malformed".into());
            self.entries.push(IndexEntry::at(place).ok_or_else(malformed)?);
        }
        Ok(())
    }
}

impl Admin {
    /// Only workers know of an index that no commit has had.
    async fn declared_index(&self, kind: &str, name: &str) -> Result<Definition, Error> {
        let builds = self.directory_view().await?.builds.clone();
        for build in builds.active.into_iter().chain(builds.trial.map(|it| it.build)) {
            let of_type = self.catalog_of(build).await?.indexes.remove(kind);
            if let Some(definition) = of_type.into_iter().flatten().find(|it| it.name == name) {
                return Ok(definition);
            }
        }
        self.check_type_name(kind).await?;
        Err(Error::NotFound(format!("{kind} has no index {name:?}")))
    }
}
