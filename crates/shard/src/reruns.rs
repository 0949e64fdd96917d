//! Keeps a shard that has lost commits from sending their effects again.
//!
//! Nothing shows how far the lost commits got with the work that the rows still have open. So every
//! open effect may have been sent, and all other open work gets the mark of a [`Rerun`]. That work runs
//! as usual, which brings the books back. The mark passes to its sends, timers, calls and outcome
//! handlers, on any shard, and an effect that is issued under it is unknown from the start.

use twinrun_proto::commits::{FeedPosition, Rerun};
use twinrun_proto::disk::{Damaged, Row, TERMS_PER_RECOVERY};
use twinrun_proto::limits::MISDATED_BY;
use twinrun_proto::slots::SlotRange;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::version::Version;
use twinrun_proto::{Sealed, Timestamp, codec};

use crate::context::{Context, Halt};
use crate::effects::Effects;
use crate::history;
use crate::rows::{
    BookKey, ClaimedInKey, HoldExtra, HoldKey, Key, LostTimeKey, QueuedKey, ReachedKey, SalvageKey,
    TimerKey, TimerMark,
};
use crate::sends::{Outbox, catch_up, disowned, distant, reopening};

/// An archive spares no effect. It may have been lost with the disks, or be a copy that is as far behind
/// as the recovered log, and that log has forgotten the cuts that would show it.
pub fn note_recovery(cx: &mut Context, outbox: &mut Outbox, shards: u16) -> Result<(), Damaged> {
    // A parent hands over only once its claim is acknowledged, so the lost commits were those of a spare.
    let recoveries = cx.entry.term / TERMS_PER_RECOVERY;
    if cx.tables.get(&ClaimedInKey)?.is_some_and(|term| term / TERMS_PER_RECOVERY == recoveries) {
        return Ok(());
    }
    mark_open_work(cx, outbox, shards)
}

/// A child that has no slots does this once it has them.
fn mark_open_work(cx: &mut Context, outbox: &mut Outbox, shards: u16) -> Result<(), Damaged> {
    if cx.layout().owned.is_none() {
        return Ok(());
    }
    let lost_from = lost_from(cx)?;
    let lost_until = cx.entry.at + MISDATED_BY;
    let rerun = Rerun::on_one_shard(lost_until - lost_from);
    add_lost_time(cx, lost_until - lost_from)?;
    // A thawed leader dates its rows later than the lost commits did the same work. So the work may have
    // run at any time since the loss, and a timer may have been due earlier by the length of the freeze.
    let frozen_for = latest_time(cx)? - lost_from;
    let not_due = lost_until + frozen_for;
    let of_timers = TimerMark { not_due, earliest: lost_from + frozen_for, is_of_one_shard: true };

    crate::sends::torn::note_recovery(cx, outbox, shards)?;
    reopening::announce(cx, outbox, shards)?;
    // This comes first, so that what the effects post is not taken for older than it is.
    mark_waiting_work(cx, outbox, shards, of_timers, |_| rerun)?;
    Effects { cx, outbox }.recovered(rerun)
}

pub fn add_lost_time(cx: &mut Context, time: std::time::Duration) -> Result<(), Damaged> {
    let mut total = cx.tables.open(&LostTimeKey)?;
    *total.row.get_or_insert_default() += time;
    cx.tables.save(&total);
    Ok(())
}

/// This comes before all else, as the sends must have their marks when they are stated again.
pub fn mark_held_sends(cx: &mut Context, staying: Sealed<SlotRange>) -> Result<(), Halt> {
    let rerun = Rerun::on_one_shard(cx.entry.at + MISDATED_BY - lost_from(cx)?);
    disowned::mark(cx, staying, rerun)
}

/// A time that all the commits which a recovery has lost come after. The log's last commit does not
/// give one, as it may be that of a leader that had long been replaced.
pub fn lost_from(cx: &mut Context) -> Result<Timestamp, Damaged> {
    if cx.entry.version < Version::MARKED_RERUNS {
        return history::last_commit_at(cx.tables, cx.entry.shard);
    }
    Ok(cx.tables.get(&ReachedKey)?.unwrap_or_default())
}

/// The time up to which the log reaches, if all of it has been proven.
pub fn latest_time(cx: &mut Context) -> Result<Timestamp, Damaged> {
    Ok(history::last_commit_at(cx.tables, cx.entry.shard)?.max(lost_from(cx)?))
}

/// An entry's own time may be that of one wrong clock, and too short a lost time would pay twice.
pub fn note_time_reached(cx: &mut Context, time: WitnessedTime) -> Result<(), Halt> {
    let now = time.get().ok_or(Halt::Void("an unwitnessed time"))?;
    // An entry that follows a loss says nothing of when that began, so the marks must be made first.
    let marked = cx.tables.get(&SalvageKey)?.unwrap_or_default().recoveries;
    if cx.layout().owned.is_some() && cx.entry.term / TERMS_PER_RECOVERY <= marked {
        let slot = cx.tables.open(&ReachedKey)?;
        cx.tables.replace(&slot, Some(&now));
    }
    Ok(())
}

/// Stands in for the time that release 0.5 did not log. Every later leader had the proven commits, so
/// all that is lost comes after the last of them, and a crew has borne its time out.
pub fn note_proven_commits(cx: &mut Context, end: Sealed<FeedPosition>) -> Result<(), Halt> {
    let end = end.open().ok_or(Halt::Void("a damaged place in the feed"))?;
    let slot = cx.tables.open(&ReachedKey)?;
    if slot.row.is_none() && cx.layout().owned.is_some() {
        let time = history::last_commit_before(cx.tables, cx.entry.shard, end)?;
        cx.tables.replace(&slot, Some(&time));
    }
    Ok(())
}

/// Marks the sends, the timers and the suspended invocations.
/// `rerun` is given a time before which the work cannot have run.
pub fn mark_waiting_work(
    cx: &mut Context,
    outbox: &mut Outbox,
    shards: u16,
    of_timers: TimerMark,
    rerun: impl Fn(Timestamp) -> Rerun,
) -> Result<(), Damaged> {
    let queued = cx.tables.book_under(&[QueuedKey::PREFIX])?;
    change_own::<QueuedKey>(cx, queued, |it| rerun(it.since).mark(&mut it.send.cause))?;
    let not_due = TimerKey { due: of_timers.not_due.0, set: (0, 0) }.raw();
    let due = cx.tables.book_between(&[TimerKey::PREFIX][..]..&not_due[..], usize::MAX)?;
    change_own::<TimerKey>(cx, due, |it| of_timers.put_on(it))?;
    distant::mark(cx, of_timers)?;
    let holds = cx.tables.book_under(&[HoldKey::PREFIX])?;
    change_own::<HoldKey>(cx, holds, |hold| {
        if let Some(suspended) = &hold.suspended {
            let own = rerun(suspended.tape.began);
            hold.extras.set(HoldExtra::Rerun(own.and(hold.rerun())));
        }
    })?;
    catch_up::begin(cx, outbox, shards, rerun(Timestamp::default()))
}

/// The rows of a split's other half are only in some replicas' stores.
fn change_own<K: BookKey>(
    cx: &mut Context,
    rows: Vec<Row>,
    change: impl Fn(&mut <K as BookKey>::Row),
) -> Result<(), Damaged> {
    for Row { table, key, value } in rows {
        let mut row = K::decode(&value)?;
        if <K as BookKey>::entity(&row).is_some_and(|it| cx.layout().owns(it)) {
            change(&mut row);
            cx.tables.replace_bytes(table, &key, Some(&value), Some(&codec::encode(&row)));
        }
    }
    Ok(())
}
