//! The change feed, which is read from every shard.

mod cursor;
mod lineage;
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
use twinrun_proto::slots::{SlotMap, SlotRange};
use twinrun_proto::{Seal, ShardId, Timestamp};

pub use self::cursor::FeedCursor;
use self::cursor::NOW;
use self::lineage::{children, is_overtaken};
pub(crate) use self::watches::Watches;
use super::Admin;
use super::commits::{CommitPage, has_room, opened};
use super::paging::{PAGE_TIME, check_limit};
use crate::Error;
use crate::client::unexpected;

/// Between two readings of a shard whose commits the filter leaves out.
const PAUSE: Duration = Duration::from_millis(50);

/// One page, while it is gathered.
struct Reading<'a> {
    admin: &'a Admin,
    cursor: FeedCursor,
    /// The cursor is new, and starts at each shard's oldest commit that is kept.
    is_beginning: bool,
    limit: u32,
    commits: Vec<PastCommit>,
    /// Of the cursor's positions. Empty until the shards have first answered.
    marks: BTreeMap<ShardId, Seal>,
    /// The shards that have been read to their end.
    tips: BTreeMap<ShardId, FeedTip>,
}

impl Admin {
    /// The commits after `cursor`, in order for each entity. It waits up to `wait` for the first.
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
        let mut reading = Reading::begin(self, cursor, limit).await?;
        reading.fill().await?;
        reading.await_commits(give_up).await?;
        let more = !reading.is_at_end();
        let Reading { mut commits, cursor, .. } = reading;
        // The sort is stable, and an entity's time never goes back.
        commits.sort_by_key(|commit| commit.at);
        CommitPage::new(commits, cursor, more)
    }

    /// A map that has every split which the shard has finished, given its last slot.
    async fn slots_with(&self, shard: ShardId, last: u16) -> Result<SlotMap, Error> {
        let view = self.client.view();
        let is_current = view.slots.range_of(shard).is_some_and(|range| range.last <= last);
        Ok(if is_current { view } else { self.directory_view().await? }.slots.clone())
    }

    async fn ask_feed(&self, shard: ShardId, ask: FeedAsk) -> Result<(ShardId, FeedPart), Error> {
        match self.ask_shard(shard, ShardAsk::Past(PastAsk::Feed(ask.clone()))).await? {
            AdminAnswer::Feed(sealed) => Ok((shard, opened(sealed, |part| part.asked == ask)?)),
            other => Err(unexpected(&other)),
        }
    }
}

impl<'a> Reading<'a> {
    async fn begin(admin: &'a Admin, mut cursor: FeedCursor, limit: u32) -> Result<Self, Error> {
        let mut view = admin.client.view();
        let is_beginning = cursor.timeline.is_none() && cursor.filter.since == Timestamp(0);
        if *cursor.timeline.get_or_insert(view.timeline) != view.timeline {
            let why = "the cursor is from before a restore, or of another cluster";
            return Err(Error::NotFound(why.into()));
        }
        if cursor.positions.keys().any(|shard| view.slots.range_of(*shard).is_none()) {
            view = admin.directory_view().await?;
        }
        let wanted = view.slots.shards().filter(|it| is_wanted(&cursor.filter, &view.slots, *it));
        let (roots, split_off): (Vec<_>, Vec<_>) = wanted.partition(|it| it.0 < view.slots.roots());
        // A shard that has dropped commits goes on doing so, and cannot wait for its parent to be read.
        let oldest = FeedAsk { is_beginning: true, ..FeedAsk::default() };
        let asks = split_off.into_iter().filter(|_| is_beginning);
        let parts = try_join_all(asks.map(|shard| admin.ask_feed(shard, oldest.clone()))).await?;
        let cut = parts.into_iter().filter(|(_, part)| part.next != FeedPosition::START);
        for shard in roots.into_iter().chain(cut.map(|(shard, _)| shard)) {
            cursor.positions.entry(shard).or_default();
        }
        let (commits, marks, tips) = Default::default();
        Ok(Self { admin, cursor, is_beginning, limit, commits, marks, tips })
    }

    fn is_at_end(&self) -> bool {
        self.tips.len() == self.cursor.positions.len()
    }

    /// Reads until the page is full, or every shard is at its end, or a filter has taken long.
    async fn fill(&mut self) -> Result<(), Error> {
        let (start, starts_now) = (Instant::now(), self.cursor.filter.since == NOW);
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
        let is_beginning = std::mem::take(&mut self.is_beginning);
        let asks = shards.into_iter().enumerate().map(|(nth, (&shard, &from))| {
            let limit = if nth < room { share } else { 0 };
            self.admin
                .ask_feed(shard, FeedAsk { from, filter: filter.clone(), is_beginning, limit })
        });
        let parts = try_join_all(asks).await?;
        self.check_marks(&parts)?;
        let slots = &self.admin.client.view().slots;
        for (shard, FeedPart { mut commits, next, next_mark, is_at_end, owned, .. }) in parts {
            // The cursor was made for all ranges. This shard's mark has now been checked with the rest.
            if !is_wanted(&self.cursor.filter, slots, shard) {
                self.cursor.positions.remove(&shard);
                continue;
            }
            let is_begun = |shard| self.cursor.positions.contains_key(&shard);
            commits.retain(|commit| !is_overtaken(slots, shard, &commit.entity, is_begun));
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

    fn check_marks(&self, parts: &[(ShardId, FeedPart)]) -> Result<(), Error> {
        let found = sum(parts.iter().map(|(_, part)| part.from_mark));
        let expected = match self.marks.is_empty() {
            true => self.cursor.marks.unwrap_or(found),
            false => sum(parts.iter().filter_map(|(shard, _)| self.marks.get(shard).copied())),
        };
        let lost = || Error::NotFound("commits before the cursor were lost in a recovery".into());
        (found == expected).then_some(()).ok_or_else(lost)
    }

    /// Starts on the shards that have split off one which is at its end, and which then owns these slots.
    async fn add_children(
        &mut self,
        parent: ShardId,
        owned: Option<SlotRange>,
    ) -> Result<(), Error> {
        let Some(owned) = owned.filter(|it| *it != SlotRange::whole(parent)) else { return Ok(()) };
        let slots = self.admin.slots_with(parent, owned.last).await?;
        for (child, _) in children(&slots, parent).filter(|(_, slot)| !owned.contains(*slot)) {
            self.cursor.positions.entry(child).or_default();
        }
        Ok(())
    }
}

/// Whether the shard may hold entities of the filter's range.
fn is_wanted(filter: &FeedFilter, slots: &SlotMap, shard: ShardId) -> bool {
    let both = filter.range.zip(slots.range_of(shard));
    both.is_none_or(|(range, owned)| range.overlaps(owned.root, slots.roots()))
}

fn sum(marks: impl Iterator<Item = Seal>) -> Seal {
    marks.fold(Seal::default(), |sum, mark| sum + mark)
}
