//! A keeper, as its tasks that tend the archive see it.

use std::time::Duration;

use twinrun_client::{Client, Error};
use twinrun_proto::admin::ReplicaRole;
use twinrun_proto::commits::{Extent, Span, SpansAsk};
use twinrun_proto::retention::Retention;
use twinrun_proto::{NodeId, ShardId};

use crate::timeline::Timeline;

#[derive(Clone)]
pub struct Keeper {
    pub id: NodeId,
    pub client: Client,
    pub timeline: Timeline,
}

impl Keeper {
    /// This keeper, with a timeline that it may write to. `None` until the archive has begun.
    pub fn bound_to_archive(&self) -> Option<Self> {
        Some(Self {
            timeline: self.timeline.bound_to(self.retention().archive_id?),
            ..self.clone()
        })
    }

    pub async fn led_shards(&self) -> Vec<ShardId> {
        let replicas =
            self.client.admin().lanes_of(self.id).await.into_iter().flat_map(|it| it.shards);
        replicas.filter(|it| it.role == ReplicaRole::Leader).map(|it| it.shard).collect()
    }

    /// Some of a shard's spans, from the one that has this page.
    pub async fn spans(
        &self,
        shard: ShardId,
        origin: ShardId,
        page: u64,
    ) -> Result<Vec<Span>, Error> {
        let ask = SpansAsk { origin, page, limit: u8::MAX };
        Ok(self.client.admin().spans(shard, ask).await?.spans)
    }

    /// All the archived spans of an extent. Some that follow them may come too.
    pub async fn spans_off_the_disks(
        &self,
        shard: ShardId,
        extent: &Extent,
    ) -> Result<Vec<Span>, Error> {
        let (mut spans, mut page) = (Vec::new(), extent.kept_from);
        while page < extent.local_from {
            let more = self.spans(shard, extent.origin, page).await?;
            page = more.last().map_or(u64::MAX, |last| last.end);
            spans.extend(more);
        }
        Ok(spans)
    }

    pub fn retention(&self) -> Retention {
        self.client.view().retention
    }

    /// Waits for this long, or until the policy changes.
    pub async fn pause(&self, seconds: u32) {
        let policy = self.retention();
        for _ in (0..seconds).take_while(|_| self.retention() == policy) {
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    }
}
