//! Tells which timelines have carried on the books of a cut.
//!
//! Two clusters share no clock. So a replacement notes in its cuts how far every other timeline had come
//! when it added its first, which puts the two in order. Where no note does, no time may hide an effect.
//! Its restore has answered for all that it notes, as [`horizon`](crate::horizon) lets it add no cut otherwise.

use futures_util::future::join_all;
use twinrun_proto::TimelineId;
use twinrun_proto::effect::Salt;
use twinrun_proto::timeline::{Beginning, RestoreKind};

use crate::Location;
use crate::layout::Cut;
use crate::timeline::{Timeline, timelines};

pub fn is_replacement(beginning: Beginning) -> bool {
    matches!(beginning, Beginning::Restore { kind: RestoreKind::Replacement, .. })
}

/// A replacement keeps its original's salt, whereas a copy or a new cluster draws its own.
pub fn is_replacement_with(salt: Option<Salt>, cut: &Cut) -> bool {
    is_replacement(cut.beginning) && cut.manifest.salt == salt
}

/// The number of each timeline's last record.
pub type Ends = Vec<(TimelineId, u64)>;

pub async fn ends(
    location: &Location,
    is_wanted: impl Fn(TimelineId) -> bool,
) -> anyhow::Result<Ends> {
    let others = timelines(location, is_wanted).await?;
    let numbers = join_all(others.iter().map(Timeline::last_number)).await;
    // One that cannot be read may be another user's.
    let ends = others.iter().zip(numbers).filter_map(|(it, last)| Some((it.id, last.ok()??)));
    Ok(ends.collect())
}

/// How a timeline with the same books stands to a cut of another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Succession {
    /// The cut has none of its work.
    Later,
    /// The two ran side by side, or neither has a note of the other, as under release 0.6. So the cut may
    /// have all of its work, some, or none.
    Unordered,
}

/// `None` if the timeline `other`, which ends with the cut `last`, has not had the books of the timeline
/// `own` at any time since its cut `target`.
pub fn of(other: TimelineId, last: &Cut, own: TimelineId, target: &Cut) -> Option<Succession> {
    if !is_replacement_with(target.manifest.salt, last) {
        return None;
    }
    // A timeline that replaced none is where these books began.
    if !is_replacement(target.beginning) || last.began_after(own, target.number) {
        return Some(Succession::Later);
    }
    (!target.began_after(other, last.number)).then_some(Succession::Unordered)
}
