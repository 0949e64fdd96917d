//! Reads back, again and again, all the history that the shards name in the archive.
//!
//! That is its only copy outside backups, and some of it lies in the folders of replaced timelines, which
//! operators delete by hand. The keeper that leads the directory does so.

use std::num::NonZeroU64;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use twinrun_client::Error;
use twinrun_net::Node;
use twinrun_proto::ShardId;
use twinrun_proto::commits::Span;
use twinrun_shard::history::cold::SpanContent;

use super::objects::Objects;
use crate::keeper::Keeper;
use crate::scrub::{RETRY_AFTER, SHORTEST_PAUSE, time_to_read};

/// The pause between two passes is as long as the keeper has run, up to this.
const LONGEST_PAUSE: Duration = Duration::from_secs(24 * 3600);

pub async fn scrub(node: Node, keeper: Keeper, bytes_per_second: NonZeroU64) {
    let began = Instant::now();
    let report = |spans: usize| node.lost_spans().store(spans as u64, Ordering::Relaxed);
    loop {
        let has_passed = match keeper.bound_to_archive() {
            Some(keeper) if keeper.led_shards().await.contains(&ShardId::DIRECTORY) => {
                Scrub { keeper, bytes_per_second }.pass().await.map(report).is_ok()
            }
            // Another keeper scrubs now, and this one would never see the damage repaired.
            _ => {
                report(0);
                false
            }
        };
        let pause = began.elapsed().clamp(SHORTEST_PAUSE, LONGEST_PAUSE);
        sleep(if has_passed { pause } else { RETRY_AFTER }).await;
    }
}

struct Scrub {
    keeper: Keeper,
    bytes_per_second: NonZeroU64,
}

impl Scrub {
    /// Gives the number of spans that cannot be read. It fails while the archive or a shard is down, which
    /// says nothing of the objects.
    async fn pass(&self) -> anyhow::Result<usize> {
        let (mut unread, mut unreadable) = (self.named_spans().await?, Vec::new());
        while let Some(span) = unread.pop() {
            match self.read(span).await {
                Ok(SpanContent::Index(index)) => unread.extend(index.leaves),
                Ok(SpanContent::Rows(_)) => {}
                Err(error) => {
                    self.keeper.timeline.location.check_place().await?;
                    unreadable.push((span, error));
                }
            }
        }
        if !unreadable.is_empty() {
            // A pass can take hours, in which some history expires.
            let kept = self.named_spans().await?;
            unreadable.retain(|(span, _)| {
                kept.iter().any(|it| it.origin == span.origin && it.first <= span.first)
            });
        }
        if let Some((_, error)) = unreadable.first() {
            let (spans, error) = (unreadable.len(), format!("{error:#}"));
            tracing::error!(spans, error, "the scrub finds archived history damaged or missing");
        }
        Ok(unreadable.len())
    }

    /// Both halves of a split have the spans from before it, and those are given once.
    async fn named_spans(&self) -> Result<Vec<Span>, Error> {
        let mut named = Vec::new();
        for shard in self.keeper.client.view().slots.shards() {
            for extent in self.keeper.client.admin().extents(shard).await? {
                named.extend(self.keeper.spans_off_the_disks(shard, &extent).await?);
            }
        }
        named.retain(|span| span.archived_by.is_some());
        named.sort_by_key(|span| (span.origin, span.first, span.seal.0));
        named.dedup();
        Ok(named)
    }

    async fn read(&self, span: Span) -> anyhow::Result<SpanContent> {
        let objects = Objects::of(&self.keeper.timeline.location, span)?;
        let (encoded, content) = objects.checked_content().await?;
        sleep(time_to_read(encoded.len(), self.bytes_per_second)).await;
        Ok(content)
    }
}
