//! Fills a child that was founded empty, as releases 0.2 to 0.4 made them.
//!
//! Their logs are replayed here. It also serves a split that they left under way, and the one that
//! takes the spare of a split that they cancelled. Any other child starts from a fork.
//!
//! The parent *claims* the child, which deletes what an earlier attempt has sent it. The parent's
//! leader then lists every row, and the replicas send the child those that move. A list cannot omit a
//! row and still add up to the store's sum. The handover is that of any split.

use bytes::Bytes;
use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::version::Version;

use super::child::{self, inherits_from};
use super::handover::start_rerouting;
use crate::context::{Context, Halt, ensure};
use crate::entry::split::{Listed, Step};
use crate::rows::{
    Attempt, ClaimedInKey, Home, Inheritance, InheritanceKey, LossesKey, Phase, SalvageKey,
    Splitting, SplittingKey,
};
use crate::sends::{Control, Outbox};
use crate::sum::Sum;

/// Adds the rows that the step lists to `to_ship`.
pub(super) fn parents_step(
    cx: &mut Context,
    outbox: &mut Outbox,
    step: Step,
    splitting: &mut Option<Splitting>,
    to_ship: &mut Vec<(Table, Bytes)>,
) -> Result<(), Halt> {
    match (step, splitting.as_mut().map(|splitting| &mut splitting.phase)) {
        (Step::Begin(split), None | Some(Phase::Adopted)) => {
            let split = split.open().ok_or(Halt::Void("a damaged split"))?;
            *splitting = Some(Splitting::of(cx, split, Phase::Copying { listed: Sum::default() })?);
        }
        (Step::Claim(split, attempt), phase) if phase.as_deref().is_none_or(Phase::may_claim) => {
            let split = split.open().ok_or(Halt::Void("a damaged split"))?;
            *splitting = Some(Splitting::of(cx, split, Phase::Claiming(attempt))?);
            Control::Claim(attempt).send(cx, outbox, split.child)?;
        }
        (Step::StartList, Some(phase @ (Phase::Claimed(_) | Phase::Copying { .. }))) => {
            *phase = Phase::Copying { listed: Sum::default() };
        }
        (Step::List(rows), Some(Phase::Copying { listed })) => {
            for Listed { table, key, value } in rows {
                listed.add_sealed(table, &key, value);
                to_ship.push((table, key));
            }
        }
        (Step::EndList(sum), Some(Phase::Copying { listed })) => {
            ensure(sum == *listed, "a split's list does not add up to its store")?;
            start_rerouting(cx, outbox, splitting.as_mut().expect("it has a phase"))?;
        }
        (Step::Prune(rows), Some(Phase::Adopted)) => prune(cx, rows)?,
        _ => return Err(Halt::Void("a step of a split out of turn")),
    }
    Ok(())
}

pub(super) fn note_claimed(cx: &mut Context, attempt: Attempt) -> Result<(), Damaged> {
    let mut slot = cx.tables.open(&SplittingKey)?;
    if let Some(splitting) = slot.row.as_mut().filter(|it| it.phase == Phase::Claiming(attempt)) {
        splitting.phase = Phase::Claimed(attempt);
        cx.tables.save(&slot);
    }
    Ok(())
}

pub(super) fn note_claim(
    cx: &mut Context,
    parent: ShardId,
    attempt: Attempt,
) -> Result<(), Damaged> {
    // A parent that has lost commits may begin again what this shard has since finished.
    if cx.layout().owned.is_some() {
        return Ok(());
    }
    if cx.entry.version >= Version::MARKED_RERUNS {
        let slot = cx.tables.open(&ClaimedInKey)?;
        cx.tables.replace(&slot, Some(&cx.entry.term));
    }
    // Every row is sent again, so it no longer matters if some were lost.
    cx.tables.remove(&LossesKey(parent))?;
    child::note_searched(cx)?;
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
            // A salvage has cleared the book already, and the sends forwarded since must stay.
            let keeps_book = cx.tables.size_of(&SalvageKey)? > 0;
            cx.tables.require(rows.iter().map(|it| (it.table, &it.key[..])))?;
            for Listed { table, key, value } in rows {
                listed.add_sealed(table, &key, value);
                if table != Table::Metadata || !keeps_book {
                    delete_if_inherited(cx, table, &key)?;
                }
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

/// A list that is under way still holds, as no row has been inherited since it began.
pub(super) fn start_clearing(
    cx: &mut Context,
    claim: Option<(ShardId, Attempt)>,
) -> Result<(), Damaged> {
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
    if child::home_of(cx, table, key, &value)? != Home::Shard {
        cx.tables.put_raw(table, key, None)?;
    }
    Ok(())
}

fn prune(cx: &mut Context, rows: Vec<(Table, Bytes)>) -> Result<(), Damaged> {
    let owned = cx.layout().owned;
    cx.tables.require(rows.iter().map(|(table, key)| (*table, &key[..])))?;
    for (table, key) in rows {
        let value = cx.tables.get_raw(table, &key)?;
        let home = Home::of(table, &key, value.as_deref(), cx.entry.shape.shards)?;
        if owned.is_some_and(|owned| home.has_left(owned)) {
            cx.tables.put_raw(table, &key, None)?;
        }
    }
    Ok(())
}
