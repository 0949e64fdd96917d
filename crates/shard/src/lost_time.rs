//! The time for which a replaced cluster may have gone on after the cut that this one was restored to.
//!
//! A restore knows when that time began. The shard's first leader ends it, before it runs any handler.

use twinrun_proto::commits::Rerun;
use twinrun_proto::disk::Damaged;
use twinrun_proto::limits::MISDATED_BY;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::{Entity, InvocationId, Timestamp};

use crate::context::{Context, Halt};
use crate::reruns::{add_lost_time, latest_time, mark_waiting_work};
use crate::rows::{LaterCall, LaterCallKey, LostSince, LostSinceKey, LostTimeKey, TimerMark};
use crate::sends::Outbox;

/// A restore's own entries have the time of its cut. An earlier restore's time may not have ended yet.
pub fn begin(cx: &mut Context, has_unlisted_effects: bool) -> Result<(), Damaged> {
    let mut slot = cx.tables.open(&LostSinceKey)?;
    let row = slot.row.get_or_insert(LostSince { cut: cx.entry.at, has_unlisted_effects });
    row.has_unlisted_effects |= has_unlisted_effects;
    // A plain backup is dated by one clock, and too short a lost time would pay twice.
    if has_unlisted_effects && let reached @ Timestamp(1..) = latest_time(cx)? {
        row.cut = row.cut.min(reached);
    }
    cx.tables.save(&slot);
    Ok(())
}

/// A replaced cluster has stopped before this one starts. Until then it may have done any of the cut's
/// open work, so that is a rerun here, unless an archive shows that it has sent no later effect.
pub fn end(
    cx: &mut Context,
    outbox: &mut Outbox,
    shards: u16,
    time: WitnessedTime,
) -> Result<(), Halt> {
    let now = time.get().ok_or(Halt::Void("an unwitnessed time"))?;
    let since = cx.tables.get(&LostSinceKey)?.filter(|_| cx.layout().owned.is_some());
    let Some(LostSince { cut, has_unlisted_effects }) = since else { return Ok(()) };
    cx.tables.remove(&LostSinceKey)?;
    crate::shared::comparison::doubt_copies(cx)?;

    // The cluster that an earlier restore replaced may have done this cut's open work too.
    add_lost_time(cx, now - cut)?;

    if has_unlisted_effects {
        let until = now + MISDATED_BY;
        let rerun = |ready: Timestamp| Rerun::within(until - ready.max(cut));
        let of_timers = TimerMark { not_due: until, earliest: cut, is_of_one_shard: false };
        mark_waiting_work(cx, outbox, shards, of_timers, rerun)?;
    }
    Ok(())
}

pub fn note_later_call(cx: &mut Context, entity: Entity, id: InvocationId) -> Result<(), Damaged> {
    let slot = cx.tables.open_lock(&LaterCallKey(id))?;
    cx.tables.replace(&slot, Some(&LaterCall { entity }));
    Ok(())
}

/// The mark of a client's call, if it led the replaced cluster to an effect that the cut lacks.
/// Such a call runs only if it was under way at the cut, or in the log of release 0.6.
#[cold]
pub fn rerun_of_call(cx: &mut Context, id: InvocationId) -> Result<Option<Rerun>, Damaged> {
    if cx.tables.size_of(&LaterCallKey(id))? == 0 {
        return Ok(None);
    }
    let lost = cx.tables.get(&LostTimeKey)?.unwrap_or_default();
    Ok(Some(Rerun::within(lost + MISDATED_BY)))
}
