//! Notes the restored disks that each timeline began with, so that no snapshot of one begins another.
//!
//! The notes lie beside the timelines' folders, as such a disk knows no timeline to look in. Each holds
//! the timeline's ID as text.

use anyhow::Context;
use object_store::PutMode;
use twinrun_proto::TimelineId;
use twinrun_proto::timeline::{Beginning, Filling};

use crate::Location;
use crate::horizon::{self, Overtaken};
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

/// Says why this restored disk must not begin a timeline, if that is so.
pub async fn find_objection(
    location: Location,
    filling: Filling,
    beginning: Beginning,
) -> anyhow::Result<Option<String>> {
    if let Some(timeline) = timeline_begun_with(&location, filling).await? {
        return Ok(Some(format!(
            "the archive shows that timeline {timeline} has begun with this restored disk, so it is a \
             snapshot or a copy that lacks the commits since; start the keepers on the disks that \
             served last or, if those are lost, restore the archive with `--replaces --timeline \
             {timeline}`"
        )));
    }
    let Err(error) = horizon::ends_of_earlier(&location, beginning, None).await else {
        return Ok(None);
    };
    Ok(Some(error.downcast::<Overtaken>()?.to_string()))
}

async fn timeline_begun_with(
    location: &Location,
    filling: Filling,
) -> anyhow::Result<Option<TimelineId>> {
    let Some(content) = location.get(&name(filling)).await? else {
        return location.check_place().await.map(|()| None);
    };
    let timeline = str::from_utf8(&content).ok().and_then(timeline_named);
    timeline.map(Some).with_context(|| format!("{} is damaged", location.show(&name(filling))))
}
