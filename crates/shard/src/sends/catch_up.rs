//! Tells a recovered shard which of the sends that it takes may have run in the commits that it has lost.
//!
//! Any that was made before the recovery may have. So the shard asks every shard for an answer on its
//! stream, and marks the sends that come ahead of that.

use twinrun_proto::ShardId;
use twinrun_proto::commits::Rerun;
use twinrun_proto::disk::{Damaged, TERMS_PER_RECOVERY};
use twinrun_proto::limits::MISDATED_BY;

use super::{Control, Outbox, torn};
use crate::context::Context;
use crate::rows::{CatchUp, CatchUpKey, LostSinceKey};

/// `shards` is the leader's count, as the log may have lost the latest splits.
pub fn begin(
    cx: &mut Context,
    outbox: &mut Outbox,
    shards: u16,
    rerun: Rerun,
) -> Result<(), Damaged> {
    let (slot, term) = (cx.tables.open(&CatchUpKey)?, cx.entry.term);
    let awaited = Vec::from_iter((0..shards.max(cx.layout().routes.count())).map(ShardId));
    for &to in &awaited {
        let is_own = to == cx.entry.shard;
        let message = if is_own { Control::CaughtUp(term) } else { Control::Recovered(term) };
        message.send(cx, outbox, to)?;
    }
    let rerun = rerun.and(slot.row.as_ref().map(|earlier| earlier.rerun));
    cx.tables.replace(&slot, Some(&CatchUp { term, awaited, rerun }));
    Ok(())
}

pub(super) fn rerun_of_sends_from(
    cx: &mut Context,
    from: ShardId,
) -> Result<Option<Rerun>, Damaged> {
    let awaited = awaiting(cx, from)?.map(|it| it.rerun);
    Ok(rerun_of_early_sends(cx)?.map(|early| early.and(awaited)).or(awaited))
}

/// The mark of what the shard takes before a restore's lost time has ended. A part of an atomic call commits at
/// once, so its sends could not be marked later.
fn rerun_of_early_sends(cx: &mut Context) -> Result<Option<Rerun>, Damaged> {
    if !cx.entry.is_restored {
        return Ok(None);
    }
    let since = cx.tables.get(&LostSinceKey)?.filter(|it| it.has_unlisted_effects);
    Ok(since.map(|it| Rerun::within(cx.entry.at + MISDATED_BY - it.cut)))
}

pub fn answer(
    cx: &mut Context,
    outbox: &mut Outbox,
    to: ShardId,
    term: u64,
) -> Result<(), Damaged> {
    if awaiting(cx, to)?.is_some() {
        torn::note_joint_recovery(cx, to, term)?;
    }
    Control::CaughtUp(term).send(cx, outbox, to)?;
    // That shard may have lost this one's question along with its commits.
    ask_again(cx, outbox, to)
}

pub fn ask_again(cx: &mut Context, outbox: &mut Outbox, to: ShardId) -> Result<(), Damaged> {
    match awaiting(cx, to)? {
        Some(own) => Control::Recovered(own.term).send(cx, outbox, to),
        None => Ok(()),
    }
}

pub fn note_answer(cx: &mut Context, from: ShardId, term: u64) -> Result<(), Damaged> {
    let mut slot = cx.tables.open(&CatchUpKey)?;
    if let Some(row) = slot.row.as_mut().filter(|it| it.term == term) {
        row.awaited.retain(|it| *it != from);
        slot.row.take_if(|it| it.awaited.is_empty());
        cx.tables.save(&slot);
    }
    Ok(())
}

/// Whether this shard has been recovered, and has since taken all that the other still had for it.
pub(super) fn has_ended_with(cx: &mut Context, shard: ShardId) -> Result<bool, Damaged> {
    let recoveries = cx.entry.term / TERMS_PER_RECOVERY;
    // A child asks the others only once it has its slots.
    let has_asked = recoveries > 0 && !cx.tables.has_new_recovery(recoveries)?;
    Ok(has_asked && awaiting(cx, shard)?.is_none())
}

fn awaiting(cx: &mut Context, shard: ShardId) -> Result<Option<CatchUp>, Damaged> {
    Ok(cx.tables.get(&CatchUpKey)?.filter(|it| it.awaited.contains(&shard)))
}
