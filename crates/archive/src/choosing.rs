//! Finds the cut for a time.
//!
//! The cuts' times rise, except where all clocks were set back. Each cut names the last such place, so
//! the *stretches* between them are searched one by one.

use anyhow::ensure;
use futures_util::future::try_join_all;
use twinrun_client::admin::rfc3339;
use twinrun_proto::Timestamp;
use twinrun_proto::limits::MISDATED_BY;

use crate::layout::{Cut, OLDEST_CUT};
use crate::timeline::Timeline;

/// After this many unreadable records in a row, it is the storage that is at fault.
const SKIPPED_RECORDS: usize = 8;

/// The number of the first cut that has not expired. Damage to that note must not stop a restore, which
/// would still refuse an expired cut by the name of an object that is missing.
pub async fn oldest(timeline: &Timeline) -> u64 {
    timeline.find(OLDEST_CUT).await.unwrap_or_default().unwrap_or(1)
}

/// The number of the cut that was the last one when the clocks showed `until`.
///
/// Clocks that were wrong and then corrected have passed some times twice, mostly once by a jump. The cut
/// that is dated closest is from before the other pass.
pub async fn last_by(
    timeline: &Timeline,
    oldest: u64,
    last: &Cut,
    until: Timestamp,
) -> anyhow::Result<Option<u64>> {
    let cuts = before_each_pass(timeline, oldest, last, until).await?;
    let Some(closest) = cuts.iter().max_by_key(|it| it.time()) else { return Ok(None) };
    let close = Vec::from_iter(cuts.iter().filter(|it| is_just_before(it, until)));
    ensure!(
        close.len() < 2 || closest.time() == until,
        "the cluster's clocks were set back, and so have shown {} more than once; give the exact time \
         of one of these cuts, of which the first is the oldest: {}",
        rfc3339(until),
        Vec::from_iter(close.iter().map(|it| format!("`--until {}`", rfc3339(it.time()))))
            .join(", ")
    );
    Ok(Some(closest.number))
}

/// The first cut that a restore to `since` or a later time may need. `None` if that may be any.
pub async fn first_needed(
    timeline: &Timeline,
    oldest: u64,
    last: &Cut,
    since: Timestamp,
) -> anyhow::Result<Option<Cut>> {
    let cuts = before_each_pass(timeline, oldest, last, since).await?;
    // A cut that is dated long before may be a recent one, from clocks that were far behind.
    let is_steady = last.set_back_after() < Some(oldest);
    Ok(cuts.into_iter().find(|it| is_steady || is_just_before(it, since)))
}

fn is_just_before(cut: &Cut, time: Timestamp) -> bool {
    time - cut.time() <= MISDATED_BY
}

/// The last cut before each moment at which the clocks passed `time`, oldest first. If they have yet to
/// pass it, the last cut of all counts too.
async fn before_each_pass(
    timeline: &Timeline,
    oldest: u64,
    last: &Cut,
    time: Timestamp,
) -> anyhow::Result<Vec<Cut>> {
    let (mut numbers, mut end) = (Vec::new(), last.clone());
    loop {
        let before = end.set_back_after().filter(|it| *it >= oldest);
        let first = before.map_or(oldest, |it| it + 1);
        if end.number == last.number || time <= end.time() {
            let number = last_in_stretch(timeline, first, &end, time).await?;
            numbers.extend(Some(number).filter(|it| *it >= first));
        }
        let Some(before) = before else { break };
        end = readable_cut_up_to(timeline, before).await?;
    }
    let cuts = try_join_all(numbers.into_iter().rev().map(|it| timeline.cut(it))).await?;
    ensure!(cuts.iter().all(|it| it.time() <= time), "the archive has failed a read; try again");
    Ok(cuts)
}

/// The number of the last cut that is not after `until`. If there is none, it is less than `first`.
async fn last_in_stretch(
    timeline: &Timeline,
    first: u64,
    last: &Cut,
    until: Timestamp,
) -> anyhow::Result<u64> {
    if last.time() <= until {
        return Ok(last.number);
    }
    // It steps back in growing strides, so that it reads no cut that is far older than it needs.
    let (mut early, mut late, mut stride) = (first - 1, last.number, 1u64);
    while early + 1 < late {
        let probe = late - stride.min((late - early) / 2);
        match readable_cut_up_to(timeline, probe).await? {
            cut if cut.time() > until => (late, stride) = (cut.number, stride.saturating_mul(2)),
            _ => early = probe,
        }
    }
    Ok(early)
}

/// A search must get past a damaged record that the restore may not need. One that it does need is
/// read again, and refused then.
async fn readable_cut_up_to(timeline: &Timeline, number: u64) -> anyhow::Result<Cut> {
    let refusal = match timeline.cut(number).await {
        Ok(cut) => return Ok(cut),
        Err(refusal) => refusal,
    };
    for earlier in (1..number).rev().take(SKIPPED_RECORDS) {
        if let Ok(cut) = timeline.cut(earlier).await {
            return Ok(cut);
        }
    }
    Err(refusal)
}

#[cfg(test)]
mod tests;
