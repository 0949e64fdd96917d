//! The change feed, which is read from every shard.

mod twins;

use std::collections::BTreeSet;
use std::pin::pin;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::try_join_all;
use futures_util::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};
use twinrun_proto::admin::{AdminAnswer, ShardAsk};
use twinrun_proto::commits::{FeedAsk, FeedFilter, FeedPart, FeedPosition, PastAsk};
use twinrun_proto::{Sealed, ShardId, Timestamp};

use self::twins::Twins;
use super::Admin;
use super::commits::CommitPage;
use super::feed_cursor::FeedCursor;
use super::feed_progress::FeedPage;
use super::paging::{PAGE_TIME, check_limit};
use super::parts::{lost_commits, opened};
use crate::Error;
use crate::error::unexpected;

/// Between two readings of a shard whose commits the filter leaves out.
const PAUSE: Duration = Duration::from_millis(50);

/// One page, while it is gathered.
struct Reading<'a> {
    admin: &'a Admin,
    twins: Twins,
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
        self.changes_resting(cursor, limit, give_up, || async {}).await
    }

    /// For a server that limits the pages which it gathers at once. `rest` is called whenever the page
    /// is empty and waits for news, and nothing more is read until its future has resolved.
    pub async fn changes_resting<Rested: Future<Output = ()>>(
        &self,
        cursor: FeedCursor,
        limit: u32,
        give_up: impl Future<Output = ()>,
        rest: impl Fn() -> Rested,
    ) -> Result<CommitPage<FeedCursor>, Error> {
        check_limit(limit)?;
        // Until the reader has a cursor, each repeat of its request would take a later "now", and
        // skip the commits in between.
        let starts_now = cursor.filter.since == FeedFilter::NOW;
        let mut reading = Reading::filled(self, cursor, limit).await?;
        if !starts_now {
            reading.await_commits(give_up, rest).await?;
        }
        reading.twins.into_page()
    }

    async fn ask_feed(&self, shard: ShardId, ask: FeedAsk) -> Result<Sealed<FeedPart>, Error> {
        match self.ask_past(shard, ShardAsk::Past(PastAsk::Feed(ask))).await {
            Ok(AdminAnswer::Feed(sealed)) => Ok(sealed),
            Ok(other) => Err(unexpected(&other)),
            // A shard refuses only until its recovery has ended.
            Err(Error::Conflict(why)) => Err(Error::Unavailable(why)),
            Err(error) => Err(error),
        }
    }
}

impl<'a> Reading<'a> {
    /// A reader who has named no start begins at the earliest time since which no commit has expired.
    async fn filled(admin: &'a Admin, cursor: FeedCursor, limit: u32) -> Result<Self, Error> {
        let mut since = cursor.filter.since;
        let wants_oldest = cursor.history.is_none() && since == Timestamp::default();
        loop {
            let mut reading = Self::begin(admin, cursor.clone(), limit).await?;
            reading.twins.step(|it| it.cursor.filter.since = since)?;
            let filled = reading.fill().await;
            if wants_oldest && matches!(filled, Err(Error::NotFound(_))) {
                let extents = admin.all_extents().await?;
                if extents.iter().any(Vec::is_empty) {
                    return Err(Error::Unavailable("a shard is splitting".into()));
                }
                let expired = extents.iter().flatten().filter(|it| it.kept_from > 0);
                let whole_from = expired.map(|it| Timestamp(it.newest_expired.0 + 1)).max();
                if let Some(later) = whole_from.filter(|it| *it > since) {
                    since = later;
                    continue;
                }
            }
            return reading.twins.end_before_gap(filled).map(|()| reading);
        }
    }

    async fn begin(admin: &'a Admin, cursor: FeedCursor, limit: u32) -> Result<Self, Error> {
        let (mut twins, view) = (Twins::new(cursor, limit), admin.client.view());
        let timeline = twins.step_by(&admin.client.sealed_slots().await?, |it, slots| {
            Ok(it.begin(view.history, slots))
        })?;
        let nothing = FeedAsk { from: FeedPosition::START, filter: Default::default(), limit: 0 };
        let serves = async {
            opened(admin.ask_feed(ShardId(0), nothing.clone()).await?, |it| it.asked == nothing)
        };
        admin.check_timeline(timeline, serves).await?;
        if let Some(last) = twins.step(|it| it.cursor.positions.keys().max().copied())? {
            check_exists(admin, last).await?;
        }
        Ok(Self { admin, twins })
    }

    /// Reads until the page is full, or every shard is at its end, or a filter has taken long.
    async fn fill(&mut self) -> Result<(), Error> {
        let start = Instant::now();
        while self.twins.step(|it| it.wants_more())? {
            self.read_shards().await?;
            if start.elapsed() > PAGE_TIME && self.twins.step(|it| it.may_be_cut_short())? {
                break;
            }
        }
        self.twins.step(FeedPage::fix_start)
    }

    async fn await_commits<Rested: Future<Output = ()>>(
        &mut self,
        give_up: impl Future<Output = ()>,
        rest: impl Fn() -> Rested,
    ) -> Result<(), Error> {
        let (client, mut give_up) = (&self.admin.client, pin!(give_up));
        let (mut watches, mut watched) = (FuturesUnordered::new(), BTreeSet::new());
        let mut pause = Duration::ZERO;
        while self.twins.step(|it| it.commits.is_empty() && it.is_at_end())? {
            let tips = self.twins.first().tips.iter();
            for (&shard, &tip) in tips.filter(|(shard, _)| watched.insert(**shard)) {
                watches.push(async move {
                    sleep(pause).await;
                    client.watches().await_news(client, shard, tip).await;
                    shard
                });
            }
            let rested = rest();
            let news = async {
                let shard = watches.select_next_some().await;
                rested.await;
                shard
            };
            let shard = tokio::select! {
                biased;
                () = &mut give_up => break,
                shard = news => shard,
            };
            watched.remove(&shard);
            self.twins.step(|it| it.tips.remove(&shard))?;
            let filled = self.fill().await;
            self.twins.end_before_gap(filled)?;
            pause = PAUSE;
        }
        Ok(())
    }

    /// Puts one question to each shard that is not at its end.
    async fn read_shards(&mut self) -> Result<(), Error> {
        let Self { admin, twins } = self;
        let asks = twins.step(FeedPage::ask)?.into_iter();
        let answers = try_join_all(asks.map(|(shard, ask)| admin.ask_feed(shard, ask))).await?;
        let is_unmarked = twins.step(|it| it.cursor.marks.is_none())?;
        twins.step(|it| it.hear(&answers))??;
        if is_unmarked {
            check_unmarked(admin, &twins.first().start).await?;
        }
        if twins.step(|it| it.parents.is_empty())? {
            return Ok(());
        }
        for (&parent, &kept) in &twins.first().parents {
            admin.view_with_splits(parent, Some(kept)).await?;
        }
        twins.step_by(&admin.client.sealed_slots().await?, FeedPage::add_children)
    }
}

/// A cursor names a child only once its parent has released slots to it. A view that lacks the child may
/// just be old. But if the view's shards still hold all the slots, a recovery has lost that split.
async fn check_exists(admin: &Admin, child: ShardId) -> Result<(), Error> {
    let mut view = admin.client.view();
    while child >= view.slots.next_shard() {
        let await_splits = |shard| async move {
            let filter = FeedFilter::since(FeedFilter::NOW);
            let ask = FeedAsk { from: FeedPosition::START, filter, limit: 0 };
            let part = opened(admin.ask_feed(shard, ask.clone()).await?, |it| it.asked == ask)?;
            let owned =
                part.owned.ok_or_else(|| Error::Unavailable("a shard is splitting".into()))?;
            admin.view_with_splits(shard, Some(owned)).await
        };
        try_join_all(view.slots.shards().map(await_splits)).await?;
        let earlier = std::mem::replace(&mut view, admin.client.view());
        if view.slots.count() == earlier.slots.count() {
            return Err(lost_commits());
        }
    }
    Ok(())
}

/// A cursor of release 0.2 has no marks to show that the commits before it still stand. So it
/// holds only if no shard that it has read from was ever recovered.
async fn check_unmarked(admin: &Admin, cursor: &FeedCursor) -> Result<(), Error> {
    let read = cursor.positions.iter().filter(|(_, at)| **at != FeedPosition::START);
    let asks = read.map(|(shard, _)| admin.client.was_recovered(*shard));
    if try_join_all(asks).await?.contains(&true) {
        let why = "the cursor is of release 0.2, and a recovery may have lost commits before it";
        return Err(Error::NotFound(why.into()));
    }
    Ok(())
}
