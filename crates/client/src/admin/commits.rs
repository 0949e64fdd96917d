//! An entity's history, and the change feed.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use twinrun_proto::admin::{AdminAnswer, ShardAsk};
use twinrun_proto::commits::{Commits, CommitsAsk, PastCommit, Scope};
use twinrun_proto::slots::{Slot, SlotMap};
use twinrun_proto::{Entity, HistoryId, Name, ShardId, Timestamp};

use super::paging::{check_limit, parse_cursor, show_cursor};
use super::{Admin, rfc3339};
use crate::Error;
use crate::client::unexpected;

/// For an entity that is between two shards, and for a feed that has no news.
const PAUSE: Duration = Duration::from_millis(50);
const MOVE_TRIES: u32 = 200;
/// A page holds no more events than this, and one more answer's.
const PAGE_BYTES: usize = 1 << 20;

#[derive(Debug, Serialize)]
pub struct CommitReport {
    pub entity: Name,
    pub version: u64,
    /// RFC 3339.
    pub at: String,
    pub handler: Name,
    /// Of the client's invocation that led to it.
    pub idempotency_key: Option<Name>,
    /// A JSON array, kept as text so that no number is rounded.
    pub events: Box<RawValue>,
}

#[derive(Debug)]
pub struct CommitPage<C> {
    pub commits: Vec<CommitReport>,
    pub next: C,
}

/// Where an entity's history goes on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HistoryCursor(Entity, Bytes);

/// Where the change feed goes on. The default is the oldest commit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FeedCursor {
    history: Option<HistoryId>,
    /// Of each shard that is being read. A new shard is read only once its parent has been read past
    /// the split, which keeps each entity's commits in order.
    positions: BTreeMap<ShardId, Bytes>,
    /// Which shard comes first, so that small pages starve none.
    turn: u16,
}

impl Admin {
    /// Newest first, from `cursor`, or else from the last commit before `before`.
    pub async fn history(
        &self,
        entity: &Entity,
        (cursor, before): (Option<HistoryCursor>, Option<Timestamp>),
        limit: u32,
    ) -> Result<CommitPage<Option<HistoryCursor>>, Error> {
        check_limit(limit)?;
        if cursor.as_ref().is_some_and(|cursor| cursor.0 != *entity) {
            return Err(Error::bad_request("the cursor is of another entity's history"));
        }
        let (mut from, mut commits, mut tries) =
            (cursor.map(|it| it.1).unwrap_or_default(), Vec::new(), 0);
        while has_room(&commits, limit) {
            let of = Scope::Entity { entity: entity.clone(), before };
            let ask = CommitsAsk { of, from: from.clone(), limit: limit - commits.len() as u32 };
            match self.ask_commits(self.client.view().shard_of(entity), ask).await {
                Ok(answer) => {
                    commits.extend(answer.commits);
                    if answer.is_at_end {
                        return page(commits, None);
                    }
                    from = answer.next;
                }
                Err(Error::Conflict(why)) if tries == MOVE_TRIES => {
                    return Err(Error::Unavailable(why));
                }
                Err(Error::Conflict(_)) => {
                    tries += 1;
                    tokio::time::sleep(PAUSE).await;
                    self.view().await?;
                }
                Err(error) => return Err(error),
            }
        }
        page(commits, Some(HistoryCursor(entity.clone(), from)))
    }

    /// The commits after `cursor`, in order for each entity. It waits up to `wait` for the first.
    /// Fails with [`Error::NotFound`] if the cursor's commits are no longer kept.
    pub async fn changes(
        &self,
        mut cursor: FeedCursor,
        limit: u32,
        wait: Duration,
    ) -> Result<CommitPage<FeedCursor>, Error> {
        check_limit(limit)?;
        let deadline = tokio::time::Instant::now() + wait;
        loop {
            let mut commits = self.read_feed(&mut cursor, limit).await?;
            if !commits.is_empty() || tokio::time::Instant::now() + PAUSE > deadline {
                // The sort is stable, and an entity's time never goes back.
                commits.sort_by_key(|commit| commit.at);
                return page(commits, cursor);
            }
            tokio::time::sleep(PAUSE).await;
        }
    }

    async fn read_feed(
        &self,
        cursor: &mut FeedCursor,
        limit: u32,
    ) -> Result<Vec<PastCommit>, Error> {
        let view = self.client.view();
        if *cursor.history.get_or_insert(view.history) != view.history {
            return Err(Error::NotFound(
                "the cursor is from before a restore, or of another cluster".into(),
            ));
        }
        for root in (0..view.slots.roots()).map(ShardId) {
            cursor.positions.entry(root).or_default();
        }
        let (mut commits, mut at_end) = (Vec::new(), BTreeSet::new());
        while has_room(&commits, limit) {
            let mut shards: Vec<_> =
                cursor.positions.keys().copied().filter(|it| !at_end.contains(it)).collect();
            if shards.is_empty() {
                break;
            }
            let (room, first) =
                (limit as usize - commits.len(), usize::from(cursor.turn) % shards.len());
            shards.rotate_left(first);
            shards.truncate(room);
            cursor.turn = cursor.turn.wrapping_add(1);
            let limit = (room / shards.len()) as u32;
            let ask = |shard: &ShardId| {
                let from = cursor.positions[shard].clone();
                self.ask_commits(*shard, CommitsAsk { of: Scope::Shard, from, limit })
            };
            for (answer, &shard) in
                try_join_all(shards.iter().map(ask)).await?.into_iter().zip(&shards)
            {
                commits.extend(answer.commits);
                cursor.positions.insert(shard, answer.next);
                if let Some(owned) = answer.owned.filter(|_| answer.is_at_end) {
                    let slots = self.slots_with(shard, owned.last).await?;
                    for (child, _) in
                        children(&slots, shard).filter(|(_, slot)| !owned.contains(*slot))
                    {
                        cursor.positions.entry(child).or_default();
                    }
                }
                at_end.extend(answer.is_at_end.then_some(shard));
            }
        }
        Ok(commits)
    }

    /// A map that has every split which the shard has finished, given its last slot.
    async fn slots_with(&self, shard: ShardId, last: u16) -> Result<SlotMap, Error> {
        let view = self.client.view();
        let is_current = view.slots.range_of(shard).is_some_and(|range| range.last <= last);
        Ok(if is_current { view } else { self.directory_view().await? }.slots.clone())
    }

    async fn ask_commits(&self, shard: ShardId, ask: CommitsAsk) -> Result<Commits, Error> {
        match self.ask_shard(shard, ShardAsk::Commits(ask.clone())).await? {
            AdminAnswer::Commits(sealed) => {
                let answer = sealed.open().filter(|answer| answer.asked == ask);
                answer.ok_or_else(|| Error::Unavailable("an answer was damaged on its way".into()))
            }
            other => Err(unexpected(&other)),
        }
    }
}

/// The shards that split off this one, each with its first slot.
fn children(slots: &SlotMap, parent: ShardId) -> impl Iterator<Item = (ShardId, Slot)> {
    // A family is in the order of its slots, and shards are numbered in the order of their making.
    let family: Vec<_> =
        slots.range_of(parent).into_iter().flat_map(|it| slots.family(it.root)).collect();
    (0..family.len()).filter_map(move |at| {
        let (child, range) = (family[at], slots.range_of(family[at])?);
        let is_ours = family[..at].iter().rfind(|older| **older < child) == Some(&parent);
        is_ours.then_some((child, Slot { root: range.root, offset: range.first }))
    })
}

fn has_room(commits: &[PastCommit], limit: u32) -> bool {
    commits.len() < limit as usize
        && commits.iter().map(|it| it.events.len()).sum::<usize>() < PAGE_BYTES
}

fn page<C>(commits: Vec<PastCommit>, next: C) -> Result<CommitPage<C>, Error> {
    let report = |PastCommit { entity, version, at, handler, idempotency_key, events }| {
        let events = serde_json::from_slice(if events.is_empty() { b"[]" } else { &events });
        let events = events.map_err(|error| Error::Shape(error.to_string()))?;
        Ok(CommitReport { entity, version, at: rfc3339(at), handler, idempotency_key, events })
    };
    Ok(CommitPage { commits: commits.into_iter().map(report).collect::<Result<_, Error>>()?, next })
}

macro_rules! as_text {
    ($($cursor:ty),*) => {$(
        impl fmt::Display for $cursor {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str(&show_cursor(self))
            }
        }

        impl FromStr for $cursor {
            type Err = Error;

            fn from_str(text: &str) -> Result<Self, Error> {
                parse_cursor(text)
            }
        }
    )*};
}

as_text!(HistoryCursor, FeedCursor);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_shard_is_the_child_of_the_one_that_it_split_off() {
        let mut slots = SlotMap::unsplit(2);
        let splits = [(0, 100), (2, 200), (0, 50), (1, 9), (4, 70), (2, 150)];
        let made =
            splits.map(|(parent, at)| (parent, slots.split(ShardId(parent), at).unwrap(), at));
        for parent in slots.shards() {
            let found: BTreeSet<_> =
                children(&slots, parent).map(|(it, slot)| (it, slot.offset)).collect();
            let own = made.iter().filter(|(of, ..)| *of == parent.0);
            assert_eq!(found, own.map(|(_, child, at)| (*child, *at)).collect());
        }
    }
}
