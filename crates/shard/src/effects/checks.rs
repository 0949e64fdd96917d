//! Whether an operator's order on an effect may go ahead.
//!
//! Each check gives the answer to an order that must change nothing, and otherwise `None`. Orders are
//! repeated by people, by files that are run again and by clients that got no answer. So a repeat
//! succeeds and changes nothing, whatever has become of the effect since.

use twinrun_proto::Timestamp;
use twinrun_proto::admin::{AdminAnswer, EffectState};
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{EffectKey, Settlement};
use twinrun_proto::request::Purpose;
use twinrun_proto::time::WitnessedTime;

use crate::Tables;
use crate::rows::{EffectRow, Hold, Stage, is_presumed_unperformed};

const REPAIR_UNDERWAY: &str =
    "its repair handler has made an inline effect of its own; try again once that has ended";

pub fn no_such_effect() -> AdminAnswer {
    AdminAnswer::NotFound("no effect with this key is open or settled".into())
}

pub fn check_settlement(
    tables: &mut Tables,
    key: EffectKey,
    &Settlement { performed, .. }: &Settlement,
    time: Option<WitnessedTime>,
) -> Result<Option<AdminAnswer>, Damaged> {
    let Some(row) = tables.get(&key)? else { return Ok(Some(no_such_effect())) };
    Ok(match row.stage.settlement() {
        Some(earlier) if earlier.performed == performed => Some(AdminAnswer::Done),
        _ if row.state() == EffectState::Conflict => refuse(
            "this effect is settled the other way, and in conflict; \
             correct its entity, and then close the conflict with `--close`",
        ),
        None if row.waiting_settlement().is_some_and(|it| it.performed != performed) => refuse(
            "a lookup or a handler has already settled this effect the other way, \
             and that settlement has yet to take effect",
        ),
        None if !performed && is_repair_underway(&row, tables.hold(&row.entity)?.as_ref()) => {
            refuse(REPAIR_UNDERWAY)
        }
        _ => check_decision(&row, performed, time),
    })
}

pub fn check_closing(
    tables: &mut Tables,
    key: EffectKey,
    closing: &Settlement,
    time: Option<WitnessedTime>,
) -> Result<Option<AdminAnswer>, Damaged> {
    let Some(row) = tables.get(&key)? else { return Ok(Some(no_such_effect())) };
    let Some(earlier) = row.stage.settlement() else {
        return Ok(refuse("this effect is not settled yet; settle it without `--close`"));
    };
    let hold = tables.hold(&row.entity)?;
    let is_held = hold
        .as_ref()
        .is_some_and(|hold| hold.orphans.contains(&key) || is_suspended_in_repair(hold, key));
    let is_conflict = row.state() == EffectState::Conflict;
    let is_repeat = *earlier == Settlement { at: earlier.at, ..closing.clone() };
    Ok(match () {
        () if !is_conflict && !is_held && is_repeat => Some(AdminAnswer::Done),
        () if !is_conflict && !is_held => refuse(
            "this effect is in no conflict and holds no entity, so there is nothing to close",
        ),
        () if !is_conflict && earlier.performed != closing.performed => {
            check_decision(&row, closing.performed, time)
        }
        // What is listed now may have come up after the first of these orders closed the effect.
        () if is_repeat => refuse(
            "this effect's settlement has the same name and note; \
             check the effect again, and close it with a new note",
        ),
        () if is_repair_underway(&row, hold.as_ref()) => refuse(REPAIR_UNDERWAY),
        () if row.untold_settlement().is_some_and(|it| it.performed != closing.performed) => {
            refuse(
                "its outcome handler has yet to run on the settlement, and would undo your correction; \
             resume or retry that handler, correct the entity, and then close the effect",
            )
        }
        () if closing.performed == earlier.performed && may_be_unseen_conflict(&row, is_held) => {
            refuse(&format!(
                "this effect is in conflict, perhaps only since you looked: {}; \
                 correct its entity, and close it with `--performed {}`",
                row.detail, !earlier.performed
            ))
        }
        () if closing.performed => None,
        () => check_fence(&row, row.fenced_at(), time),
    })
}

/// Whether the effect could also be closed before it came into conflict, as unheard or to free its
/// entity. An order that upholds the settlement may then have been given without knowing of the conflict.
fn may_be_unseen_conflict(row: &EffectRow, is_held: bool) -> bool {
    let has_evidence = !row.awaits_booking() || row.report_as_performed().is_some();
    matches!(&row.stage, Stage::Conflict(it) if is_held || (is_presumed_unperformed(it) && has_evidence))
}

pub(super) fn check_withholding(
    row: &EffectRow,
    time: Option<WitnessedTime>,
) -> Option<AdminAnswer> {
    let ends = row.claims.iter().map(|claim| claim.unusable_at(row.effect.timeout));
    check_fence(row, ends.max().filter(|_| !row.is_busy())?, time)
}

/// The part of a settlement's check that needs only the effect's row.
pub(super) fn check_decision(
    row: &EffectRow,
    performed: bool,
    time: Option<WitnessedTime>,
) -> Option<AdminAnswer> {
    match &row.stage {
        Stage::Settled(earlier) if earlier.performed == performed => Some(AdminAnswer::Done),
        Stage::Settled(_) => refuse("this effect is already settled the other way"),
        _ if row.state() == EffectState::Pending => {
            refuse("this effect is still pending, and only one in doubt can be settled")
        }
        _ if performed => None,
        _ => check_fence(row, row.fenced_at(), time),
    }
}

fn check_fence(
    row: &EffectRow,
    fence: Timestamp,
    time: Option<WitnessedTime>,
) -> Option<AdminAnswer> {
    let now = time.and_then(|time| time.get());
    let wait = fence - now.unwrap_or(row.witnessed);
    match now {
        _ if wait.is_zero() => None,
        None => refuse(
            "the worker that claimed this effect may still send it, \
             and too few workers are up to tell whether its claim has expired",
        ),
        Some(_) => refuse(&format!(
            "the worker that claimed this effect may still send it; try again in {} s",
            wait.as_secs() + 1
        )),
    }
}

/// Such a repair cannot be called off, as its entity must come to show what the repair has done.
fn is_repair_underway(row: &EffectRow, hold: Option<&Hold>) -> bool {
    row.repair.is_some() && hold.is_some_and(|hold| is_suspended_in_repair(hold, row.key))
}

fn is_suspended_in_repair(hold: &Hold, key: EffectKey) -> bool {
    let purpose = hold.suspended.as_ref().and_then(|it| it.request.subject.purpose());
    purpose == Some(Purpose::Repair(key))
}

fn refuse(why: &str) -> Option<AdminAnswer> {
    Some(AdminAnswer::Refused(why.into()))
}
