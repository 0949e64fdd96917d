//! Asks every shard at once, until the answers cover all slots however the shards split.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use tokio::time::{Instant, sleep};
use twinrun_proto::ShardId;
use twinrun_proto::admin::{AdminAnswer, ShardAsk};
use twinrun_proto::lists::ListAsk;
use twinrun_proto::slots::SlotRange;
use twinrun_proto::view::View;

use super::Admin;
use super::paging::PAGE_TIME;
use super::shards::SPLITTING;
use crate::Error;
use crate::error::unexpected;

/// An answer that says which slots it covers.
pub(super) trait OfSlots: Sized {
    fn of(answer: AdminAnswer) -> Result<Self, Box<AdminAnswer>>;
    fn owned(&self) -> Option<SlotRange>;
}

pub(super) struct Parts<T> {
    pub view: Arc<View>,
    /// Each covers at least the slots that the view gives its shard.
    pub by_shard: Vec<T>,
}

/// Entities are spread by hash, so a little over its share from each shard nearly fills a page.
pub(super) fn share_of(limit: u32, view: &View) -> u32 {
    let share = limit.div_ceil(view.slots.count().into());
    limit.min(share + share / 4 + 16)
}

impl Admin {
    /// `None` if a shard has yet to get its slots.
    pub(super) async fn ask_all_slots<T: OfSlots>(
        &self,
        ask: impl Fn(&View) -> ListAsk,
    ) -> Result<Option<Parts<T>>, Error> {
        let began = Instant::now();
        loop {
            let view = self.client.view();
            let asked = view.slots.shards().map(|shard| self.ask_owner::<T>(shard, ask(&view)));
            let Some(by_shard) = Option::<Vec<_>>::from_iter(try_join_all(asked).await?) else {
                return Ok(None);
            };
            let short = view.slots.shards().zip(&by_shard).position(|(shard, part)| {
                part.owned().map(|it| it.last) < view.slots.range_of(shard).map(|it| it.last)
            });
            let Some(short) = short else { return Ok(Some(Parts { view, by_shard })) };
            if began.elapsed() > self.client.patience().wait {
                return Err(Error::Unavailable(SPLITTING.into()));
            }
            self.view_with_splits(ShardId(short as u16), by_shard[short].owned()).await?;
        }
    }

    async fn ask_owner<T: OfSlots>(
        &self,
        shard: ShardId,
        ask: ListAsk,
    ) -> Result<Option<T>, Error> {
        let began = Instant::now();
        loop {
            let answer = self.ask_shard(shard, ShardAsk::List(ask.clone())).await?;
            let part = T::of(answer).map_err(|other| unexpected(&other))?;
            match part.owned() {
                Some(_) => return Ok(Some(part)),
                _ if began.elapsed() > PAGE_TIME.min(self.client.patience().wait / 2) => {
                    return Ok(None);
                }
                _ => sleep(Duration::from_millis(1).max(began.elapsed() / 8)).await,
            }
        }
    }
}
