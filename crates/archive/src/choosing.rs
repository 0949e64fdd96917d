//! Finds the cut for a time.

use twinrun_proto::Timestamp;

use crate::layout::{Cut, OLDEST_CUT};
use crate::timeline::Timeline;

/// After this many unreadable records in a row, it is the storage that is at fault.
const SKIPPED_RECORDS: usize = 8;

/// The number of the first cut that has not expired. Damage to that note must not stop a restore, which
/// would still refuse an expired cut by the name of an object that is missing.
pub async fn oldest(timeline: &Timeline) -> u64 {
    timeline.find(OLDEST_CUT).await.unwrap_or_default().unwrap_or(1)
}

/// The number of the last cut that is not after `until`. If there is none, it is less than `oldest`.
pub async fn last_by(
    timeline: &Timeline,
    oldest: u64,
    last: &Cut,
    until: Timestamp,
) -> anyhow::Result<u64> {
    if last.time() <= until {
        return Ok(last.number);
    }
    // It steps back in growing strides, so that it reads no cut that is far older than it needs.
    let (mut early, mut late, mut stride) = (oldest - 1, last.number, 1u64);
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
