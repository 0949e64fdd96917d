//! Logs a [`Fence`] in a shard, so that each later leader of it, and each child, keeps to it.

use twinrun_proto::Sealed;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::deployment::Fence;
use twinrun_proto::disk::Damaged;

use crate::context::Context;
use crate::rows::{FencesKey, HoldKey};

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
    let holds = cx.tables.all_applied::<HoldKey>()?.into_iter();
    let suspended = holds.filter(|hold| {
        let is_fenced = hold.suspended.as_ref().is_some_and(|it| fence.builds.contains(&it.build));
        is_fenced && cx.layout().owns(&hold.entity)
    });
    let suspended = suspended.count() as u64;
    let mut slot = cx.tables.open(&FencesKey)?;
    add(slot.row.get_or_insert_default(), fence);
    cx.tables.save(&slot);
    Ok(AdminAnswer::Fenced { suspended, shards: cx.layout().routes.count() })
}
