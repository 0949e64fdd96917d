//! Keeps a copy of the last cut of each other timeline that is fenced.
//!
//! A restore must know which timelines have carried on its books. Operators delete replaced timelines by
//! hand, and a fence that has outlived its cuts does not say when its timeline ended.

use twinrun_proto::TimelineId;

use crate::keeper::Keeper;
use crate::layout::{Cut, Record, ending_name};
use crate::timeline::{Timeline, timelines};

const LOOK_EVERY_S: u32 = 3600;
const RETRY_AFTER_S: u32 = 3;

pub async fn keep(keeper: Keeper) {
    loop {
        let has_looked = match keeper.bound_to_archive() {
            Some(keeper) => note_all(&keeper.timeline).await.is_ok(),
            None => false,
        };
        keeper.pause(if has_looked { LOOK_EVERY_S } else { RETRY_AFTER_S }).await;
    }
}

/// The last cut of the timeline `id`, if `own` has a copy of it.
pub async fn noted(own: &Timeline, id: TimelineId) -> Option<Cut> {
    own.find(&ending_name(id)).await.ok()?
}

async fn note_all(own: &Timeline) -> anyhow::Result<()> {
    for other in timelines(&own.location, |id| id != own.id).await? {
        // One that cannot be read may be another user's, or half deleted already.
        if noted(own, other.id).await.is_none()
            && let Ok(Some((_, Record::Fence))) = other.last_record().await
            && let Ok(Some(last)) = other.last_cut().await
        {
            own.store(&ending_name(other.id), &last).await?;
        }
    }
    Ok(())
}
