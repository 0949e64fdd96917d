//! How long the cluster keeps commits and replies.

use std::time::Duration;

use futures_util::future::try_join_all;
use serde::Serialize;
use tokio::time::{Instant, sleep};
use twinrun_proto::admin::{AdminAnswer, ShardAsk};
use twinrun_proto::commits::Retention;
use twinrun_proto::{Sealed, ShardId};

use super::Admin;
use super::commits::opened;
use crate::Error;
use crate::client::unexpected;

/// A shard that splits off while the retention is being set may have copied the old one.
const SPLIT_TIME: Duration = Duration::from_secs(10);
const SPLIT_POLL: Duration = Duration::from_millis(100);

/// `None` is for ever, or no limit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct RetentionReport {
    pub history_age_s: Option<u64>,
    pub history_bytes: Option<u64>,
    pub reply_age_s: Option<u64>,
    pub erasure_delay_s: u64,
    /// The shards that have another retention than this, because a change was cut short.
    pub differing_shards: Vec<ShardId>,
}

impl Admin {
    pub async fn retention(&self) -> Result<RetentionReport, Error> {
        let shards: Vec<_> = self.directory_view().await?.slots.shards().collect();
        let all = try_join_all(shards.iter().map(|shard| self.ask_retention(*shard, None))).await?;
        let differing = shards.into_iter().zip(&all).filter(|(_, it)| **it != all[0]);
        let Retention { history_age, history_bytes, reply_age, erasure_delay } = all[0];
        Ok(RetentionReport {
            history_age_s: history_age.map(|age| age.as_secs()),
            history_bytes,
            reply_age_s: reply_age.map(|age| age.as_secs()),
            erasure_delay_s: erasure_delay.as_secs(),
            differing_shards: differing.map(|(shard, _)| shard).collect(),
        })
    }

    /// Edits the retention, and gives it to every shard. What it no longer allows is dropped for good.
    /// After an error, some shards may have it, so repeat the call.
    pub async fn set_retention(
        &self,
        edit: impl FnOnce(&mut Retention),
    ) -> Result<RetentionReport, Error> {
        let mut retention = self.ask_retention(ShardId(0), None).await?;
        edit(&mut retention);
        retention.check().map_err(Error::bad_request)?;
        let (deadline, mut told) = (Instant::now() + SPLIT_TIME, 0);
        loop {
            let view = self.directory_view().await?;
            let untold = (told..view.slots.count()).map(ShardId);
            if untold.len() == 0 && view.split().is_none() {
                return self.retention().await;
            } else if untold.len() > 0 {
                try_join_all(untold.map(|shard| self.ask_retention(shard, Some(retention))))
                    .await?;
                told = view.slots.count();
            } else if Instant::now() < deadline {
                sleep(SPLIT_POLL).await;
            } else {
                let why = "a split is under way; set the retention again once it has ended";
                return Err(Error::Unavailable(why.into()));
            }
        }
    }

    async fn ask_retention(
        &self,
        shard: ShardId,
        new: Option<Retention>,
    ) -> Result<Retention, Error> {
        match self.ask_shard(shard, ShardAsk::Retention(new.map(Sealed::new))).await? {
            AdminAnswer::Retention(sealed) => opened(sealed, |it| new.is_none_or(|new| new == *it)),
            other => Err(unexpected(&other)),
        }
    }
}
