//! The change feed, which is read from every shard.

mod cursor;
mod watches;

use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};
use twinrun_proto::admin::{AdminAnswer, ShardAsk};
use twinrun_proto::commits::{
    FeedAsk, FeedFilter, FeedPart, FeedPosition, FeedTip, PastAsk, PastCommit,
};
use twinrun_proto::slots::{Slot, SlotMap, SlotRange};
use twinrun_proto::{Seal, Sealed, ShardId, Timestamp};

pub use self::cursor::FeedCursor;
pub(crate) use self::watches::Watches;
use super::Admin;
use super::commits::{CommitPage, Sources, damaged, has_room, lost_commits, opened};
use super::paging::{PAGE_TIME, check_limit};
use crate::Error;
use crate::client::unexpected;

/// Between two readings of a shard whose commits the filter leaves out.
const PAUSE: Duration = Duration::from_millis(50);

/// A shard with its answer, both opened and as it came.
type Answered = (ShardId, FeedPart, Sealed<FeedPart>);

/// One page, while it is gathered.
struct Reading<'a> {
    admin: &'a Admin,
    cursor: FeedCursor,
    limit: u32,
    commits: Vec<PastCommit>,
    parts: Vec<Sealed<FeedPart>>,
    /// Of the cursor's positions. Empty until the shards have first answered.
    marks: BTreeMap<ShardId, Seal>,
    /// The shards that have been read to their end.
    tips: BTreeMap<ShardId, FeedTip>,
}

impl Admin {
    /// The commits after `cursor`, in order for each entity. It waits up to `wait` for the first,
    /// unless the cursor is [`FeedCursor::now`].
    ///
    /// Fails with [`Error::NotFound`] if a commit before the cursor was lost, or one after it is no
    /// longer kept.
    pub async fn changes(
        &self,
        cursor: FeedCursor,
        limit: u32,
        wait: Duration,
    ) -> Result<CommitPage<FeedCursor>, Error> {
        self.changes_until(cursor, limit, sleep(wait)).await
    }

    /// As [`changes`](Self::changes), but it waits until `give_up` resolves.
    pub async fn changes_until(
        &self,
        cursor: FeedCursor,
        limit: u32,
        give_up: impl Future<Output = ()>,
    ) -> Result<CommitPage<FeedCursor>, Error> {
        check_limit(limit)?;
        // Until the reader has a cursor, each repeat of its request would take a later "now", and
        // skip the commits in between.
        let starts_now = cursor.filter.since == FeedFilter::NOW;
        let mut reading = Reading::begin(self, cursor, limit).await?;
        reading.fill().await?;
        if !starts_now {
            reading.await_commits(give_up).await?;
        }
        let more = !reading.is_at_end();
        let Reading { mut commits, parts, cursor, .. } = reading;
        // The sort is stable, and an entity's time never goes back.
        commits.sort_by_key(|commit| commit.at);
        CommitPage::new(commits, Sources::Feed(parts), cursor, more)
    }

    async fn ask_feed(&self, shard: ShardId, ask: FeedAsk) -> Result<Answered, Error> {
        match self.ask_shard(shard, ShardAsk::Past(PastAsk::Feed(ask.clone()))).await? {
            AdminAnswer::Feed(sealed) => {
                Ok((shard, opened(sealed.clone(), |part| part.asked == ask)?, sealed))
            }
            other => Err(unexpected(&other)),
        }
    }
}

impl<'a> Reading<'a> {
    async fn begin(admin: &'a Admin, mut cursor: FeedCursor, limit: u32) -> Result<Self, Error> {
        let view = admin.client.view();
        let nothing = FeedAsk { from: FeedPosition::START, filter: Default::default(), limit: 0 };
        let serves = admin.ask_feed(ShardId(0), nothing);
        admin.check_timeline(*cursor.history.get_or_insert(view.history), serves).await?;
        for root in (0..view.slots.roots()).map(ShardId) {
            cursor.positions.entry(root).or_default();
        }
        let (commits, parts, marks, tips) = Default::default();
        Ok(Self { admin, cursor, limit, commits, parts, marks, tips })
    }

    fn is_at_end(&self) -> bool {
        self.tips.len() == self.cursor.positions.len()
    }

    /// Reads until the page is full, or every shard is at its end, or a filter has taken long.
    async fn fill(&mut self) -> Result<(), Error> {
        let (start, starts_now) = (Instant::now(), self.cursor.filter.since == FeedFilter::NOW);
        while has_room(&self.commits, self.limit) && !self.is_at_end() {
            self.read_shards().await?;
            let may_be_empty = self.cursor.filter != Default::default() && !starts_now;
            if start.elapsed() > PAGE_TIME && (may_be_empty || !self.commits.is_empty()) {
                break;
            }
        }
        if starts_now {
            self.cursor.filter.since = Timestamp::default();
        }
        Ok(())
    }

    async fn await_commits(&mut self, give_up: impl Future<Output = ()>) -> Result<(), Error> {
        let (client, mut give_up) = (&self.admin.client, pin!(give_up));
        let (mut watches, mut watched) = (FuturesUnordered::new(), BTreeSet::new());
        let mut pause = Duration::ZERO;
        while self.commits.is_empty() && self.is_at_end() {
            for (&shard, &tip) in self.tips.iter().filter(|(shard, _)| watched.insert(**shard)) {
                watches.push(async move {
                    sleep(pause).await;
                    client.watches().await_news(client, shard, tip).await;
                    shard
                });
            }
            let shard = tokio::select! {
                biased;
                () = &mut give_up => break,
                shard = watches.select_next_some() => shard,
            };
            watched.remove(&shard);
            self.tips.remove(&shard);
            self.fill().await?;
            pause = PAUSE;
        }
        Ok(())
    }

    /// Puts one question to each shard that is not at its end.
    async fn read_shards(&mut self) -> Result<(), Error> {
        let FeedCursor { positions, filter, turn, .. } = &mut self.cursor;
        let mut shards: Vec<_> =
            positions.iter().filter(|it| !self.tips.contains_key(it.0)).collect();
        let (room, first) =
            (self.limit as usize - self.commits.len(), usize::from(*turn) % shards.len());
        shards.rotate_left(first);
        *turn = turn.wrapping_add(1);
        // Only the marks of all the shards show whether the cursor fits, so at first those for
        // which the page has no room are asked too.
        if !self.marks.is_empty() {
            shards.truncate(room);
        }
        let share = (room / shards.len()).max(1) as u32;
        let asks = shards.into_iter().enumerate().map(|(nth, (&shard, &from))| {
            let limit = if nth < room { share } else { 0 };
            self.admin.ask_feed(shard, FeedAsk { from, filter: filter.clone(), limit })
        });
        let parts = try_join_all(asks).await?;
        if parts.iter().any(|(_, part, _)| part.asked.filter != self.cursor.filter) {
            return Err(damaged());
        }
        self.check_marks(&parts)?;
        if self.cursor.marks.is_none() {
            self.check_unmarked().await?;
        }
        for (
            shard,
            FeedPart { from_mark, commits, next, next_mark, is_at_end, owned, .. },
            sealed,
        ) in parts
        {
            // Each answer may be large. Those that do not fit are asked for again, for a later page.
            if !commits.is_empty() && !has_room(&self.commits, self.limit) {
                self.marks.insert(shard, from_mark);
                continue;
            }
            self.parts.extend((!commits.is_empty()).then_some(sealed));
            self.commits.extend(commits);
            self.cursor.positions.insert(shard, next);
            self.marks.insert(shard, next_mark);
            if is_at_end {
                self.tips.insert(shard, FeedTip { end: next, owned });
                self.add_children(shard, owned).await?;
            }
        }
        self.cursor.marks = Some(sum(self.marks.values().copied()));
        Ok(())
    }

    fn check_marks(&self, parts: &[Answered]) -> Result<(), Error> {
        let found = sum(parts.iter().map(|(_, part, _)| part.from_mark));
        let expected = match self.marks.is_empty() {
            true => self.cursor.marks.unwrap_or(found),
            false => sum(parts.iter().filter_map(|(shard, ..)| self.marks.get(shard).copied())),
        };
        (found == expected).then_some(()).ok_or_else(lost_commits)
    }

    /// A cursor of release 0.2 has no marks to show that the commits before it still stand. So it
    /// holds only if no shard that it has read from was ever recovered.
    async fn check_unmarked(&self) -> Result<(), Error> {
        let read = self.cursor.positions.iter().filter(|(_, at)| **at != FeedPosition::START);
        let asks = read.map(|(shard, _)| self.admin.client.was_recovered(*shard));
        if try_join_all(asks).await?.contains(&true) {
            let why =
                "the cursor is of release 0.2, and a recovery may have lost commits before it";
            return Err(Error::NotFound(why.into()));
        }
        Ok(())
    }

    /// Starts on the shards that have split off one which is at its end, and which then owns these slots.
    async fn add_children(
        &mut self,
        parent: ShardId,
        owned: Option<SlotRange>,
    ) -> Result<(), Error> {
        let Some(owned) = owned.filter(|it| *it != SlotRange::whole(parent)) else { return Ok(()) };
        let view = self.admin.view_with_splits(parent, Some(owned)).await?;
        for (child, _) in children(&view.slots, parent).filter(|(_, slot)| !owned.contains(*slot)) {
            self.cursor.positions.entry(child).or_default();
        }
        Ok(())
    }
}

fn sum(marks: impl Iterator<Item = Seal>) -> Seal {
    marks.fold(Seal::default(), |sum, mark| sum + mark)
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
