//! Lists a type's entities in the order of their keys.
//!
//! The cursor is the last name that was listed. It names no shard and no keeper, so it outlasts both.

use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use twinrun_proto::Entity;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::listing::{Names, NamesAsk};
use twinrun_proto::lists::ListAsk;
use twinrun_proto::names::{check_identifier, check_key};
use twinrun_proto::request::Record;
use twinrun_proto::slots::SlotRange;

use super::Admin;
use super::all_slots::{OfSlots, Parts, share_of};
use super::paging::{check_limit_within, parse_cursor, show_cursor};
use crate::{Client, Error};

/// The most names in one page. Each page costs a round trip to every shard, and a name is small.
pub const PAGE_NAMES: u32 = 10_000;

/// A page may be short, or even empty, and still have a next.
#[derive(Clone, Debug, Serialize)]
pub struct EntityPage {
    pub entities: Vec<Entity>,
    pub next: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Cursor {
    prefix: String,
    after: String,
}

impl Cursor {
    fn parse(text: &str) -> Result<Self, Error> {
        // Up to release 0.6, it began with the number of its listing.
        let numbered = |(_, prefix, after): (u64, _, _)| Self { prefix, after };
        parse_cursor(text).or_else(|_| parse_cursor(text).map(numbered))
    }
}

impl OfSlots for Names {
    fn of(answer: AdminAnswer) -> Result<Self, Box<AdminAnswer>> {
        if let AdminAnswer::Names(it) = answer { Ok(it) } else { Err(answer.into()) }
    }

    fn owned(&self) -> Option<SlotRange> {
        self.owned
    }
}

impl Client {
    /// Up to `limit` entities of a type whose keys begin with `prefix`, in the order of their bytes.
    /// `cursor` is the `next` of the page before. Each entity that exists throughout is listed once.
    pub async fn list(
        &self,
        kind: &str,
        prefix: &str,
        cursor: Option<&str>,
        limit: u32,
    ) -> Result<EntityPage, Error> {
        check_limit_within(limit, PAGE_NAMES)?;
        check_identifier("entity type", kind)?;
        if !prefix.is_empty() {
            check_key("prefix", prefix)?;
        }
        let prefix = format!("{kind}/{prefix}");
        let at = match cursor.map(Cursor::parse).transpose()? {
            Some(at) if at.prefix == prefix => at,
            Some(_) => return Err(Error::bad_request("the cursor is for another type or prefix")),
            None => Cursor { prefix, after: String::new() },
        };
        let is_at_start = at.after.is_empty();
        let page = self.admin().entity_page(at, limit).await?;
        if is_at_start && page.entities.is_empty() && page.next.is_none() {
            self.admin().check_type_name(kind).await?;
        }
        Ok(page)
    }
}

impl Admin {
    async fn entity_page(&self, at: Cursor, limit: u32) -> Result<EntityPage, Error> {
        let (prefix, after) = (&at.prefix, &at.after);
        let ask = |view: &_| {
            let limit = share_of(limit, view);
            ListAsk::Names(NamesAsk { prefix: prefix.clone(), after: after.clone(), limit })
        };
        let Some(Parts { by_shard: parts, .. }) = self.ask_all_slots::<Names>(ask).await? else {
            return Ok(EntityPage { entities: Vec::new(), next: Some(show_cursor(&at)) });
        };
        // Beyond the last name of a shard that has more, one of its names could be missing.
        let end = parts.iter().filter_map(|it| it.last.as_deref()).min();
        let is_covered = |entity: &&Entity| end.is_none_or(|end| entity.as_str() <= end);
        let undecided = parts.iter().flat_map(|it| &it.undecided).filter(is_covered);
        let undecided = Vec::from_iter(undecided.cloned());
        let mut entities =
            Vec::from_iter(parts.iter().flat_map(|it| &it.stored).filter(is_covered).cloned());
        let records = try_join_all(undecided.iter().map(|it| self.client.get_raw(it))).await?;
        let exists = |record: Option<Record>| record.is_some_and(|it| !it.is_tombstone());
        entities.extend(
            undecided
                .into_iter()
                .zip(records)
                .filter_map(|(it, found)| exists(found).then_some(it)),
        );
        entities.sort_by(|a, b| a.as_str().cmp(b.as_str()));
        entities.dedup();
        let is_cut = entities.len() > limit as usize;
        entities.truncate(limit as usize);
        let last = if is_cut { entities.last().map(Entity::as_str) } else { end };
        let next = last.map(|last| show_cursor(&Cursor { after: last.into(), ..at }));
        Ok(EntityPage { entities, next })
    }
}
