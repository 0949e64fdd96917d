//! A consumer that follows the change feed beside the load, and how well it keeps up.

use std::ops::Range;
use std::time::{Duration, Instant, UNIX_EPOCH};

use futures_util::future::try_join_all;
use serde::{Deserialize, Serialize};
use twinrun_client::Client;
use twinrun_client::admin::{FeedCursor, PAGE_ITEMS, parse_rfc3339};

use super::Latencies;
use crate::load::insist;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Consumed {
    /// Those that arrived in the measured seconds.
    pub commits: u64,
    /// For each of their pages, the age of its oldest commit.
    pub lag: Latencies,
}

/// Follows the feed from now on, as so many ranges side by side, and counts what arrives in `measured`.
pub async fn consume(
    client: Client,
    ranges: u16,
    measured: Range<Instant>,
) -> anyhow::Result<Consumed> {
    let follow_nth = async |nth| {
        let range = (ranges > 1).then(|| format!("{nth}/{ranges}").parse()).transpose();
        let cursor =
            FeedCursor::chosen(None, Some("now"), None, range.map_err(anyhow::Error::msg)?)?;
        follow(&client, cursor, &measured).await
    };
    let shares = try_join_all((1..=ranges).map(follow_nth)).await?;
    let commits = shares.iter().map(|share| share.commits).sum();
    Ok(Consumed { commits, lag: Latencies::sum(shares.iter().map(|share| &share.lag)) })
}

async fn follow(
    client: &Client,
    mut cursor: FeedCursor,
    measured: &Range<Instant>,
) -> anyhow::Result<Consumed> {
    let (admin, mut consumed, mut wait) = (client.admin(), Consumed::default(), Duration::ZERO);
    while Instant::now() < measured.end {
        let page = insist(|| admin.changes(cursor.clone(), PAGE_ITEMS, wait)).await?;
        if let Some(oldest) = page.commits.first().filter(|_| measured.contains(&Instant::now())) {
            let committed = UNIX_EPOCH + Duration::from_micros(parse_rfc3339(&oldest.at)?.0);
            consumed.lag.record(committed.elapsed().unwrap_or_default());
            consumed.commits += page.commits.len() as u64;
        }
        (cursor, wait) = (page.next, measured.end.saturating_duration_since(Instant::now()));
    }
    Ok(consumed)
}
