//! One listing across all shards, in pages.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE_NO_PAD;
use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use twinrun_proto::admin::{AdminAnswer, Page, ShardAsk};
use twinrun_proto::{Sealed, ShardId, codec};

use super::Admin;
use super::shards::SPLITTING;
use crate::Error;
use crate::error::unexpected;

/// The most items in one page.
pub const PAGE_ITEMS: u32 = 1000;
/// A page that has taken this long ends early.
pub(super) const PAGE_TIME: Duration = Duration::from_secs(2);

/// Where a listing goes on. Its text is safe in a URL. The default is the start.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    shard: u16,
    after: Bytes,
    /// How many shards there are at least. The next page may be asked of a client with an older view.
    #[serde(default)]
    shards: u16,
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
    /// Walks the shards in order. `ask` is given `after` and a limit, and `open` finds the page in
    /// a shard's answer, or hands the answer back.
    pub(super) async fn list<T>(
        &self,
        mut cursor: Cursor,
        limit: u32,
        ask: impl Fn(Bytes, u32) -> ShardAsk,
        open: impl Fn(AdminAnswer) -> Result<Page<T>, Box<AdminAnswer>>,
    ) -> Result<Listing<T>, Error> {
        check_limit(limit)?;
        let (start, mut items) = (Instant::now(), Vec::new());
        self.view_that(|view| view.slots.count() >= cursor.shards, SPLITTING).await?;
        // An item that a split moves meanwhile goes to a later shard, and may be listed twice.
        while cursor.shard < self.client.view().slots.count() {
            let room = limit.saturating_sub(items.len() as u32);
            if room == 0 || start.elapsed() > PAGE_TIME {
                return Ok(Listing { items, next: Some(cursor) });
            }
            let answer = self.ask_shard(ShardId(cursor.shard), ask(cursor.after, room)).await?;
            let page = open(answer).map_err(|other| unexpected(&other))?;
            let shards =
                self.view_with_splits(ShardId(cursor.shard), page.owned).await?.slots.count();
            items.extend(page.items);
            cursor = match page.next {
                Some(after) => Cursor { shard: cursor.shard, after, shards },
                None => Cursor { shard: cursor.shard + 1, after: Bytes::new(), shards },
            };
        }
        Ok(Listing { items, next: None })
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
        // Release 0.3 gave no count of shards.
        let uncounted = |(shard, after)| Self { shard, after, shards: 0 };
        parse_cursor(text).or_else(|_| parse_cursor(text).map(uncounted))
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
        assert_eq!(cursor.ok(), Some(Cursor { shard: 3, after: "key".into(), shards: 0 }));
    }
}
