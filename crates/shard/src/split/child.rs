//! The child's side of a split.

use bytes::Bytes;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::slots::SlotMap;

use super::control::Control;
use crate::context::{Context, Halt, ensure};
use crate::entry::split::{Listed, Step};
use crate::output::{Lost, Note};
use crate::rows::{
    Attempt, BookKey, Home, Inheritance, InheritanceKey, Layout, LossesKey, Queued, QueuedKey,
    decode,
};
use crate::sends::Outbox;
use crate::sum::Sum;

pub(super) fn note_claim(
    cx: &mut Context,
    parent: ShardId,
    attempt: Attempt,
) -> Result<(), Damaged> {
    // A parent that has lost commits may begin again what this shard has since finished.
    if cx.layout().owned.is_some() {
        return Ok(());
    }
    // Every row is sent again, so it no longer matters if some were lost.
    cx.tables.remove(&LossesKey(parent))?;
    start_clearing(cx, Some((parent, attempt)))
}

pub(super) fn note_disowned(cx: &mut Context, parent: ShardId) -> Result<(), Damaged> {
    let is_claimant = matches!(
        cx.tables.get(&InheritanceKey)?,
        Some(Inheritance::Clearing { claim: Some((claimant, _)), .. }) if claimant == parent
    );
    if is_claimant || inherits_from(cx, parent)? { start_clearing(cx, None) } else { Ok(()) }
}

pub(super) fn clearing_step(cx: &mut Context, outbox: &mut Outbox, step: Step) -> Result<(), Halt> {
    let mut slot = cx.tables.open(&InheritanceKey)?;
    match (step, &mut slot.row) {
        (Step::Routes(routes), _) => ensure(routes.open().is_some(), "a damaged slot map")?,
        (Step::StartList, Some(Inheritance::Clearing { listed, .. })) => *listed = Sum::default(),
        (Step::List(rows), Some(Inheritance::Clearing { listed, .. })) => {
            for Listed { table, key, value } in rows {
                listed.add_sealed(table, &key, value);
                delete_if_inherited(cx, table, &key)?;
            }
        }
        (Step::EndList(sum), Some(Inheritance::Clearing { listed, claim, .. })) => {
            ensure(sum == *listed, "a split's list does not add up to its store")?;
            if let Some((parent, attempt)) = *claim {
                Control::Claimed(attempt).send(cx, outbox, parent)?;
            }
            slot.row = Some(claim.map_or(Inheritance::Spare, |it| Inheritance::From(it.0)));
        }
        _ => return Err(Halt::Void("a step of a split out of turn")),
    }
    cx.tables.save(&slot);
    Ok(())
}

pub(super) fn inherit(
    cx: &mut Context,
    parent: ShardId,
    rows: Vec<(Table, Bytes, Option<Bytes>)>,
) -> Result<(), Damaged> {
    if inherits_from(cx, parent)? {
        for (table, key, value) in rows {
            cx.tables.put_raw(table, &key, value.as_deref())?;
        }
    }
    Ok(())
}

pub(super) fn adopt(cx: &mut Context, parent: ShardId, routes: SlotMap) -> Result<(), Damaged> {
    if cx.layout().owned.is_some() {
        return Ok(());
    }
    if !inherits_from(cx, parent)? || cx.tables.get(&LossesKey(parent))?.is_some() {
        // It would answer that entities do not exist, and the parent would delete their rows.
        cx.output.note(Note::Lost(Lost::RowsOfSplit));
        return Ok(());
    }
    cx.tables.remove(&InheritanceKey)?;
    cx.set_layout(Layout { owned: routes.range_of(cx.entry.shard), routes })?;
    crate::sends::link_early_sends(cx)
}

/// A parent that has lost commits may ship again what this shard has since changed, or go on
/// with a split that it had cancelled.
fn inherits_from(cx: &mut Context, parent: ShardId) -> Result<bool, Damaged> {
    let inheritance = cx.tables.get(&InheritanceKey)?;
    Ok(cx.layout().owned.is_none() && inheritance.is_none_or(|it| it == Inheritance::From(parent)))
}

/// A list that is under way still holds, as no row has been inherited since it began.
fn start_clearing(cx: &mut Context, claim: Option<(ShardId, Attempt)>) -> Result<(), Damaged> {
    let slot = cx.tables.open(&InheritanceKey)?;
    let (since, listed) = match slot.row {
        Some(Inheritance::Clearing { since, listed, .. }) => (since, listed),
        _ => (cx.entry.index, Sum::default()),
    };
    cx.tables.replace(&slot, Some(&Inheritance::Clearing { since, listed, claim }));
    Ok(())
}

fn delete_if_inherited(cx: &mut Context, table: Table, key: &[u8]) -> Result<(), Damaged> {
    let Some(value) = cx.tables.get_raw(table, key)? else { return Ok(()) };
    // Sends have been addressed to this shard only if its parent has lost the commits of a handover.
    let is_own_send = (table, key.first()) == (Table::Metadata, Some(&QueuedKey::PREFIX))
        && decode::<Queued>(&value)?.id.stream.to == cx.entry.shard;
    if !is_own_send && Home::of(table, key, Some(&value), cx.entry.shape.shards)? != Home::Shard {
        cx.tables.put_raw(table, key, None)?;
    }
    Ok(())
}
