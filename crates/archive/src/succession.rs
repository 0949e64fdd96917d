//! Tells which timelines have carried on the books of a cut.
//!
//! Two clusters share no clock. So a replacement notes in its cuts how far every other timeline had come
//! when it added its first, which puts the two in order.

use futures_util::future::join_all;
use twinrun_proto::TimelineId;
use twinrun_proto::timeline::{Beginning, RestoreKind};

use crate::layout::Cut;
use crate::timeline::{Timeline, timelines};

pub fn is_replacement(beginning: Beginning) -> bool {
    matches!(beginning, Beginning::Restore { kind: RestoreKind::Replacement, .. })
}

/// The number of each other timeline's last record.
pub async fn ends_of_others(own: &Timeline) -> anyhow::Result<Vec<(TimelineId, u64)>> {
    let others = timelines(&own.location, |id| id != own.id).await?;
    let numbers = join_all(others.iter().map(Timeline::last_number)).await;
    // One that cannot be read may be another user's.
    let ends = others.iter().zip(numbers).filter_map(|(it, last)| Some((it.id, last.ok()??)));
    Ok(ends.collect())
}

/// Whether the timeline `other`, which ends with the cut `last`, has had the books of the timeline `own`
/// at any time since its cut `target`.
pub fn is_successor(other: TimelineId, last: &Cut, own: TimelineId, target: &Cut) -> bool {
    // A replacement keeps its original's salt, whereas a copy or a new cluster draws its own.
    if !is_replacement(last.beginning) || last.manifest.salt != target.manifest.salt {
        return false;
    }
    if last.began_after(own, target.number) {
        return true;
    }
    if target.began_after(other, last.number) {
        return false;
    }
    // They ran side by side, or release 0.6 or earlier began the later one.
    last.time() > target.time()
}

/// The timelines that the one with the cut `later` found at its beginning, and that with `earlier` did not.
pub fn between(earlier: &Cut, later: &Cut) -> impl Iterator<Item = TimelineId> {
    let found = later.ends_of_earlier().iter().map(|(id, _)| *id);
    found.filter(|id| !earlier.began_after(*id, 0))
}
