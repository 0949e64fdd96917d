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
/// that is dated closest is from the other pass.
pub async fn last_by(
    timeline: &Timeline,
    oldest: u64,
    last: &Cut,
    until: Timestamp,
) -> anyhow::Result<Option<u64>> {
    let stretches = Stretch::all(timeline, oldest, last).await?;
    if stretches.iter().all(|it| it.last.time() < until) {
        return Ok(Some(last.number));
    }
    let cuts = last_of_each_by(timeline, &stretches, until).await?;
    let Some(closest) = cuts.iter().max_by_key(|it| it.time()) else { return Ok(None) };
    if cuts.len() > 1 && closest.time() != until {
        check_shown_once(timeline, &cuts, last, until).await?;
    }
    Ok(Some(closest.number))
}

async fn check_shown_once(
    timeline: &Timeline,
    cuts: &[Cut],
    last: &Cut,
    time: Timestamp,
) -> anyhow::Result<()> {
    let mut choices = Vec::new();
    for cut in cuts.iter().filter(|it| is_just_before(it, time)) {
        let soon = time..=time + MISDATED_BY;
        if cut.number == last.number || soon.contains(&timeline.cut(cut.number + 1).await?.time()) {
            choices.push(format!("`--until {}`", rfc3339(cut.time())));
        }
    }
    ensure!(
        choices.len() < 2,
        "the cluster's clocks were set back, and so have shown {} more than once; give the exact time \
         of one of these cuts, of which the first is the oldest: {}",
        rfc3339(time),
        choices.join(", ")
    );
    Ok(())
}

/// The first cut that a restore to `since` or a later time may need. `None` if that may be any.
pub async fn first_needed(
    timeline: &Timeline,
    oldest: u64,
    last: &Cut,
    since: Timestamp,
) -> anyhow::Result<Option<Cut>> {
    let stretches = Stretch::all(timeline, oldest, last).await?;
    let cuts = last_of_each_by(timeline, &stretches, since).await?;
    // After a setback, a cut that is dated long before may be a recent one from clocks that were behind.
    Ok(cuts.into_iter().find(|it| stretches.len() == 1 || is_just_before(it, since)))
}

fn is_just_before(cut: &Cut, time: Timestamp) -> bool {
    time - cut.time() <= MISDATED_BY
}

async fn last_of_each_by(
    timeline: &Timeline,
    stretches: &[Stretch],
    time: Timestamp,
) -> anyhow::Result<Vec<Cut>> {
    let cuts = try_join_all(stretches.iter().map(|it| it.last_by(timeline, time))).await?;
    Ok(cuts.into_iter().flatten().collect())
}

/// Consecutive cuts whose times never fall.
struct Stretch {
    first: u64,
    last: Cut,
}

impl Stretch {
    /// Oldest first.
    async fn all(timeline: &Timeline, oldest: u64, last: &Cut) -> anyhow::Result<Vec<Self>> {
        let (mut later, mut last) = (Vec::new(), last.clone());
        while let Some(before) = last.set_back_after().filter(|it| *it >= oldest) {
            later.push(Self { first: before + 1, last });
            last = readable_cut_up_to(timeline, before).await?;
        }
        Ok([Self { first: oldest, last }].into_iter().chain(later.into_iter().rev()).collect())
    }

    async fn last_by(&self, timeline: &Timeline, until: Timestamp) -> anyhow::Result<Option<Cut>> {
        if self.last.time() <= until {
            return Ok(Some(self.last.clone()));
        }
        // It steps back in growing strides, so that it reads no cut that is far older than it needs.
        let (mut early, mut late, mut stride) = (self.first - 1, self.last.number, 1u64);
        while early + 1 < late {
            let probe = late - stride.min((late - early) / 2);
            match readable_cut_up_to(timeline, probe).await? {
                cut if cut.time() > until => {
                    (late, stride) = (cut.number, stride.saturating_mul(2))
                }
                _ => early = probe,
            }
        }
        if early < self.first {
            return Ok(None);
        }
        let cut = timeline.cut(early).await?;
        ensure!(cut.time() <= until, "the archive has failed a read; try again");
        Ok(Some(cut))
    }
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
