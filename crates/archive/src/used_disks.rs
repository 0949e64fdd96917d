//! Notes the restored disks that each timeline began with, so that no snapshot of one begins another.
//!
//! The notes lie beside the timelines' folders, as such a disk knows no timeline to look in. Each holds
//! the timeline's ID as text.

use anyhow::Context;
use object_store::PutMode;
use twinrun_proto::TimelineId;
use twinrun_proto::timeline::Filling;

use crate::Location;
use crate::keeper::Keeper;
use crate::timeline::timeline_named;

fn name(filling: Filling) -> String {
    format!("used-disk-{:08x}", filling.0)
}

/// It must be done before the first cut.
pub async fn note(Keeper { client, timeline, .. }: &Keeper) -> anyhow::Result<()> {
    for restore in client.view().added.restores.values() {
        let content = timeline.id.to_string().into();
        timeline.location.put(&name(restore.filling()), content, PutMode::Create).await?;
    }
    Ok(())
}

pub async fn timeline_begun_with(
    location: Location,
    filling: Filling,
) -> anyhow::Result<Option<TimelineId>> {
    let Some(content) = location.get(&name(filling)).await? else {
        return location.check_place().await.map(|()| None);
    };
    let timeline = str::from_utf8(&content).ok().and_then(timeline_named);
    timeline.map(Some).with_context(|| format!("{} is damaged", location.show(&name(filling))))
}
