//! One listing across all shards, in pages.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use twinrun_proto::admin::{AdminAnswer, Page, ShardAsk};
use twinrun_proto::lists::List;
use twinrun_proto::slots::{SlotMap, SlotRange};
use twinrun_proto::{Sealed, ShardId, codec};

use super::Admin;
use super::parts::PAGE_BYTES;
use super::shards::SPLITTING;
use crate::Error;
use crate::error::unexpected;

/// The most items in one page.
pub const PAGE_ITEMS: u32 = 1000;
/// A page that has taken this long ends early.
pub(super) const PAGE_TIME: Duration = Duration::from_secs(2);
/// Before a shard is asked the same again.
const PAUSE: Duration = Duration::from_millis(5);

/// Where a listing goes on. Its text is safe in a URL. The default is the start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    shard: u16,
    after: Bytes,
    /// How many shards the listing began with, or 0 before that. The next page may be asked of a client
    /// with another view.
    shards: u16,
    /// The last of this shard's slots at its last page.
    last_slot: Option<u16>,
    /// The later shards that have taken over rows which were yet to be listed. A row keeps its key as it
    /// moves, so each goes on where its parent then was.
    heirs: Vec<(u16, Bytes)>,
}

/// What a shard's `next` names.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Place {
    /// A row's key, which means the same in a split's child.
    Key,
    /// Something that only this shard's leader knows.
    Local,
}

impl Cursor {
    /// The cursor that follows a page of this one. `slots` must show the splits that have left the shard
    /// with `owned`. One after a shard's last page moves only rows that are listed already.
    fn follow(
        mut self,
        (next, place): (Option<Bytes>, Place),
        owned: SlotRange,
        slots: &SlotMap,
    ) -> Option<Self> {
        let is_heir = |child: &u16| {
            slots.origin_of(ShardId(*child)).is_some_and(|(parent, moved)| {
                parent.0 == self.shard
                    && owned.last < moved.first
                    && self.last_slot.is_none_or(|last| moved.first <= last)
            })
        };
        let start = if place == Place::Key { self.after.clone() } else { Bytes::new() };
        let heirs = (self.shards..slots.count()).filter(is_heir);
        self.heirs.extend(heirs.map(|child| (child, start.clone())));
        self.last_slot = next.as_ref().map(|_| owned.last);
        (self.shard, self.after) = match next {
            Some(after) => (self.shard, after),
            None if self.shard + 1 < self.shards => (self.shard + 1, Bytes::new()),
            None => self.heirs.pop()?,
        };
        Some(self)
    }
}

/// A page may be short and still have a next.
#[derive(Clone, Debug)]
pub struct Listing<T> {
    pub items: Vec<T>,
    pub next: Option<Cursor>,
}

#[derive(Serialize)]
struct ShownListing<'a, T> {
    #[serde(flatten)]
    items: BTreeMap<&'a str, &'a Vec<T>>,
    next: Option<String>,
}

impl<T> Listing<T> {
    /// `{"<name>": [...], "next": ...}`
    ///
    /// It is not a `serde_json::Value`, which would round the wide integers in users' JSON.
    pub fn to_json<'a>(&'a self, name: &'a str) -> impl Serialize + 'a
    where
        T: Serialize,
    {
        let next = self.next.as_ref().map(Cursor::to_string);
        ShownListing { items: BTreeMap::from([(name, &self.items)]), next }
    }

    /// Follows the cursors to the end.
    pub async fn gather<F: Future<Output = Result<Self, Error>>>(
        page: impl Fn(Cursor) -> F,
    ) -> Result<Vec<T>, Error> {
        let (mut all, mut next) = (Vec::new(), Some(Cursor::default()));
        while let Some(cursor) = next {
            let listing = page(cursor).await?;
            all.extend(listing.items);
            next = listing.next;
        }
        Ok(all)
    }
}

impl Admin {
    /// Walks the shards, and meets once each row that exists throughout, however they split. `ask` is
    /// given `after` and a limit, and `open` finds the page in a shard's answer, or hands the answer back.
    pub(super) async fn walk_shards<T>(
        &self,
        (mut cursor, place): (Cursor, Place),
        limit: u32,
        ask: impl Fn(Bytes, u32) -> ShardAsk,
        open: impl Fn(AdminAnswer) -> Result<Page<T>, Box<AdminAnswer>>,
    ) -> Result<Listing<T>, Error> {
        check_limit(limit)?;
        let (start, mut items, mut bytes) = (Instant::now(), Vec::new(), 0);
        if cursor.shards == 0 {
            cursor.shards = self.client.view().slots.count().max(cursor.shard.saturating_add(1));
        }
        loop {
            let (shard, room) = (ShardId(cursor.shard), limit.saturating_sub(items.len() as u32));
            if room == 0 || bytes >= PAGE_BYTES || start.elapsed() > PAGE_TIME {
                return Ok(Listing { items, next: Some(cursor) });
            }
            self.view_that(|view| view.slots.count() > shard.0, SPLITTING).await?;
            let answer = self.ask_shard(shard, ask(cursor.after.clone(), room)).await?;
            bytes += codec::with_encoded(&answer, <[u8]>::len);
            let page = open(answer).map_err(|other| unexpected(&other))?;
            // A child shows none of its rows until it has its slots.
            let owned = page.owned.ok_or_else(|| Error::Unavailable(SPLITTING.into()))?;
            let view = self.view_with_splits(shard, page.owned).await?;
            items.extend(page.items);
            if page.next.as_ref() == Some(&cursor.after) {
                sleep(PAUSE).await;
            }
            match cursor.follow((page.next, place), owned, &view.slots) {
                Some(next) => cursor = next,
                None => return Ok(Listing { items, next: None }),
            }
        }
    }

    /// A page of a list, each shard's part of which two of its replicas vouch for.
    pub(super) async fn list<T>(
        &self,
        list: List,
        cursor: Cursor,
        limit: u32,
        open: impl Fn(AdminAnswer) -> Result<Page<T>, Box<AdminAnswer>>,
    ) -> Result<Listing<T>, Error> {
        let ask = |after, limit| list.page(after, limit);
        self.walk_shards((cursor, Place::Key), limit, ask, open).await
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&show_cursor(self))
    }
}

impl std::str::FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        // Releases up to 0.5 did not follow splits, and 0.3 gave no count of shards.
        let counted = |(shard, after, shards)| Self { shard, after, shards, ..Self::default() };
        let uncounted = |(shard, after)| counted((shard, after, 0));
        parse_cursor(text)
            .or_else(|_| parse_cursor(text).map(counted))
            .or_else(|_| parse_cursor(text).map(uncounted))
    }
}

pub(super) fn check_limit(limit: u32) -> Result<(), Error> {
    check_limit_within(limit, PAGE_ITEMS)
}

pub(super) fn check_limit_within(limit: u32, most: u32) -> Result<(), Error> {
    let is_allowed = (1..=most).contains(&limit);
    is_allowed
        .then_some(())
        .ok_or_else(|| Error::bad_request(format_args!("the limit must be 1 to {most}")))
}

/// The seal makes a mistyped cursor an error, where it would otherwise skip items in silence.
pub fn show_cursor(cursor: &impl Serialize) -> String {
    URL_SAFE_NO_PAD.encode(codec::encode(&Sealed::new(cursor)))
}

pub fn parse_cursor<C: Serialize + DeserializeOwned>(text: &str) -> Result<C, Error> {
    let sealed = codec::decode(&URL_SAFE_NO_PAD.decode(text).unwrap_or_default());
    let cursor = sealed.ok().and_then(Sealed::open);
    cursor.ok_or_else(|| Error::bad_request("the cursor is not the `next` of an earlier page"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_keeps_every_digit_of_a_wide_amount() {
        let items = vec![crate::admin::effects::shown(br#"{"amount":123456789012345678901}"#)];
        let text = serde_json::to_string(&Listing { items, next: None }.to_json("timers")).unwrap();
        assert_eq!(text, r#"{"timers":[{"amount":123456789012345678901}],"next":null}"#);
    }

    #[test]
    fn a_cursor_without_a_count_of_shards_keeps_its_place() {
        let cursor = show_cursor(&(3u16, Bytes::from("key"))).parse();
        let place = Cursor { shard: 3, after: "key".into(), ..Cursor::default() };
        assert_eq!(cursor.ok(), Some(place.clone()));
        let counted = show_cursor(&(3u16, Bytes::from("key"), 5u16)).parse();
        assert_eq!(counted.ok(), Some(Cursor { shards: 5, ..place }));
    }
}
