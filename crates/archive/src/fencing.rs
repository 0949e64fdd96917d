//! Stops a timeline for good, by taking the number of its next cut.
//!
//! A restore that is further from the archive than the cluster could lose every race for that number.
//! So once it has lost one, it asks the keepers to exit.

use std::time::Duration;

use anyhow::anyhow;
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::layout::{Cut, Record, record_name};
use crate::timeline::Timeline;

const REQUEST: &str = "fence-request";
const LOOK_EVERY: Duration = Duration::from_secs(1);
const CUTS_IN_FLIGHT: usize = 32;

/// Gives the last cut before the fence. A second call, as for the next keeper, finds the same.
pub async fn fence(timeline: &Timeline, mut last: Cut) -> anyhow::Result<Cut> {
    loop {
        let next = record_name(timeline.fence_number(&last).await?);
        match timeline.find(&next).await? {
            Some(Record::Fence) => return Ok(last),
            Some(Record::Cut(found)) => {
                let newest = timeline.last_cut().await?.filter(|it| it.number > found.number);
                let newest = newest.unwrap_or(found);
                // A damaged record between the two must be refused before the cluster is stopped.
                let reads = stream::iter(last.number + 1..newest.number).map(|it| timeline.cut(it));
                reads.buffered(CUTS_IN_FLIGHT).try_for_each(async |_| Ok(())).await?;
                timeline.replace(REQUEST, &()).await?;
                last = newest;
            }
            None => drop(timeline.create(&next, &Record::Fence).await?),
        }
    }
}

pub async fn is_fenced(timeline: &Timeline, last: &Cut) -> anyhow::Result<bool> {
    let fence = record_name(timeline.fence_number(last).await?);
    Ok(matches!(timeline.find(&fence).await?, Some(Record::Fence)))
}

/// Returns once a restore has asked this keeper to exit.
pub async fn await_request(timeline: &Timeline) -> anyhow::Error {
    while !matches!(timeline.find(REQUEST).await, Ok(Some(()))) {
        tokio::time::sleep(LOOK_EVERY).await;
    }
    anyhow!("this cluster has been replaced by a restore, as {} shows", timeline.show(REQUEST))
}
