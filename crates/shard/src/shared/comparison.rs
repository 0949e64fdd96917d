//! Makes the copies agree with their owners again, after a restore or a forced recovery.
//!
//! The shard's handlers get the empty table meanwhile, so those that need shared data wait.
//!
//! 1. It asks every shard for its copies. It then has the latest of each, even of commits that are lost.
//!    It has passed on all that was news to it, and corrects the copies of its own entities.
//! 2. It asks again. Each answer comes behind that shard's corrections of what it was passed.

use twinrun_proto::disk::Damaged;
use twinrun_proto::version::Version;
use twinrun_proto::{Seal, ShardId, codec};

use super::correct;
use super::spread::{News, other_shards, post};
use crate::context::Context;
use crate::rows::{Comparison, ComparisonKey, Round, SharedStateKey, SharedTypeKey, SharingKey};
use crate::sends::{Control, Outbox, SharedMessage};

/// A child that has no slots does this once it has them.
pub fn doubt_copies(cx: &mut Context) -> Result<(), Damaged> {
    if cx.entry.version >= Version::SHARED_DATA && cx.layout().owned.is_some() {
        let slot = cx.tables.open(&ComparisonKey)?;
        cx.tables.replace(&slot, Some(&Comparison::default()));
    }
    Ok(())
}

/// A shard that has lost a handover would put its old states in place of its child's.
pub(super) fn is_sure_of_slots(cx: &mut Context) -> Result<bool, Damaged> {
    let (comparison, own) = (cx.tables.get(&ComparisonKey)?, cx.entry.shard);
    Ok(comparison.is_none_or(|it| it.round.is_some_and(|round| round.by == own)))
}

/// Begins the first round, or asks again those that have taken the question. They may have been unsure
/// of their slots then, or have lost their answers since.
pub(super) fn ask(cx: &mut Context, outbox: &mut Outbox, shards: u16) -> Result<(), Damaged> {
    let mut slot = cx.tables.open(&ComparisonKey)?;
    let Some(comparison) = slot.row.as_mut().filter(|_| cx.layout().owned.is_some()) else {
        return Ok(());
    };
    if shards > cx.layout().routes.count() {
        let mut sharing = cx.tables.open(&SharingKey)?;
        sharing.row.get_or_insert_default().shards = shards;
        cx.tables.save(&sharing);
    }
    let Some(round) = comparison.round.as_mut().filter(|it| it.by == cx.entry.shard) else {
        return begin_round(cx, outbox, false);
    };
    for (to, position) in &mut round.awaited {
        if !outbox.unacknowledged(cx, *to)?.contains(position) {
            *position = ask_one(cx, outbox, *to, round.question)?;
        }
    }
    cx.tables.save(&slot);
    Ok(())
}

pub(super) fn answer(
    cx: &mut Context,
    outbox: &mut Outbox,
    to: ShardId,
    question: Seal,
    digest: Seal,
) -> Result<(), Damaged> {
    if cx.layout().owned.is_some() && !is_sure_of_slots(cx)? {
        return Ok(());
    }
    if cx.tables.shared()?.digest() != digest {
        let states = cx.tables.all_applied::<SharedStateKey>()?;
        let types = cx.tables.all_applied::<SharedTypeKey>()?;
        post(cx, outbox, to, &News { states, types }.into_messages())?;
    }
    Control::Shared(SharedMessage::Compared { question }).send(cx, outbox, to)
}

pub(super) fn note_answer(
    cx: &mut Context,
    outbox: &mut Outbox,
    from: ShardId,
    question: Seal,
) -> Result<(), Damaged> {
    let mut slot = cx.tables.open(&ComparisonKey)?;
    let round = slot.row.as_mut().and_then(|it| it.round.as_mut());
    let Some(round) = round.filter(|it| it.question == question) else { return Ok(()) };
    round.awaited.remove(&from);
    if round.awaited.is_empty() {
        return end_round(cx, outbox, round.is_last);
    }
    cx.tables.save(&slot);
    Ok(())
}

fn begin_round(cx: &mut Context, outbox: &mut Outbox, is_last: bool) -> Result<(), Damaged> {
    let (entry, shards) = (cx.entry, cx.tables.get(&SharingKey)?.map_or(0, |it| it.shards));
    let question = Seal::of(&(entry.shard, entry.term, entry.index, entry.at, is_last));
    let asked = other_shards(cx, shards).map(|to| Ok((to, ask_one(cx, outbox, to, question)?)));
    let round =
        Round { by: entry.shard, question, is_last, awaited: asked.collect::<Result<_, _>>()? };
    if round.awaited.is_empty() {
        return end_round(cx, outbox, is_last);
    }
    let slot = cx.tables.open(&ComparisonKey)?;
    cx.tables.replace(&slot, Some(&Comparison { round: Some(round) }));
    Ok(())
}

fn end_round(cx: &mut Context, outbox: &mut Outbox, is_last: bool) -> Result<(), Damaged> {
    if is_last {
        return cx.tables.remove(&ComparisonKey);
    }
    let copies = cx.tables.all_applied::<SharedStateKey>()?;
    correct(cx, outbox, copies.into_iter().map(|it| it.entity).collect())?;
    begin_round(cx, outbox, true)
}

fn ask_one(
    cx: &mut Context,
    outbox: &mut Outbox,
    to: ShardId,
    question: Seal,
) -> Result<u64, Damaged> {
    let digest = cx.tables.shared()?.digest();
    post(
        cx,
        outbox,
        to,
        &[codec::encode(&Control::Shared(SharedMessage::Compare { question, digest }))],
    )
}
