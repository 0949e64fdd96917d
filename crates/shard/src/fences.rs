//! Logs a [`Fence`] in a shard, so that each later leader of it, and each child, keeps to it.

use std::collections::BTreeSet;

use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::deployment::Fence;
use twinrun_proto::disk::Damaged;
use twinrun_proto::{BuildId, Sealed};

use crate::context::Context;
use crate::rows::{FencesKey, HoldKey};
use crate::split::Layout;
use crate::tables::Tables;

/// Each is one operator's command, and only those that run at once and the last to succeed matter.
const KEPT: usize = 16;

pub fn add(fences: &mut Vec<Fence>, fence: Fence) {
    fences.retain(|it| it.id != fence.id);
    fences.extend(Some(fence).filter(|it| !it.builds.is_empty()));
    fences.drain(..fences.len().saturating_sub(KEPT));
}

pub(crate) fn log(cx: &mut Context, sealed: Sealed<Fence>) -> Result<AdminAnswer, Damaged> {
    let Some(fence) = sealed.open() else {
        return Ok(AdminAnswer::Refused("the fence was damaged on its way".into()));
    };
    let answer = count_resumptions(cx.tables, &cx.layout().clone(), &fence.builds)?;
    let mut slot = cx.tables.open(&FencesKey)?;
    add(slot.row.get_or_insert_default(), fence);
    cx.tables.save(&slot);
    Ok(answer)
}

/// Counts the suspended invocations that these builds are to resume.
pub fn count_resumptions(
    tables: &mut Tables,
    layout: &Layout,
    builds: &BTreeSet<BuildId>,
) -> Result<AdminAnswer, Damaged> {
    let suspended = tables.all_applied::<HoldKey>()?.into_iter().filter(|hold| {
        hold.suspended.as_ref().is_some_and(|it| builds.contains(&it.build))
            && layout.owns(&hold.entity)
    });
    Ok(AdminAnswer::Fenced { suspended: suspended.count() as u64, shards: layout.routes.count() })
}
