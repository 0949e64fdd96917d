//! Decisions on effects that do not come from their answers: settlements, withholding and restores.
//!
//! Settling as not performed waits until no claim can be used any more. A request that had already
//! left may still be performed after that, so a settled effect keeps its open claims, and every
//! answer that turns up later is compared with the settlement.

use twinrun_proto::admin::{AdminAnswer, EffectState};
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{EffectKey, News, Settlement};
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::{Entity, Seal};

use super::{EffectRow, Effects, Row, Stage, start_judging};
use crate::output::{Note, SendNote};

/// Stands for the operator's name in a settlement that a handler made.
const BY_HANDLER: &str = "(a handler of its entity)";

impl Effects<'_, '_> {
    /// The cluster that was backed up may since have sent this effect, and none of its workers will
    /// ever report here.
    pub fn restored(&mut self, key: EffectKey) -> Result<(), Damaged> {
        self.change_effect(key, |_, row| {
            row.claims.clear();
            if matches!(row.state(), EffectState::Pending) {
                row.detail = "it was open in the backup that this cluster was restored from".into();
            }
            (row.maybe_performed, row.is_stopped) = (true, true);
            Ok(Row::Keep)
        })
    }

    /// An operator takes over an effect that waits to be sent, as when the cluster that was backed
    /// up may have performed it. An invocation that waits for it is told that the outcome is unknown.
    pub fn withhold(&mut self, key: EffectKey) -> Result<AdminAnswer, Damaged> {
        let mut answer = AdminAnswer::NotFound("no effect with this key is open".into());
        self.change_effect(key, |_, row| {
            answer = match row.state() {
                EffectState::Pending if row.is_busy() => AdminAnswer::Refused(
                    "this effect may have been sent, and its answer is awaited".into(),
                ),
                EffectState::Pending | EffectState::Unknown => {
                    if !row.is_stopped {
                        row.detail = "an operator withheld it".into();
                    }
                    (row.maybe_performed, row.is_stopped) = (true, true);
                    AdminAnswer::Done
                }
                _ => AdminAnswer::Refused("this effect does not wait to be sent".into()),
            };
            Ok(Row::Keep)
        })?;
        Ok(answer)
    }

    pub fn settle(
        &mut self,
        key: EffectKey,
        settlement: Settlement,
        seal: Seal,
        time: Option<WitnessedTime>,
    ) -> Result<AdminAnswer, Damaged> {
        if seal != settlement.seal_for(key) {
            return Ok(AdminAnswer::Refused(
                "the settlement was damaged on its way; try again".into(),
            ));
        }
        let row = self.cx.tables.get(&key)?;
        if let Some(answer) = check_settlement(row.as_ref(), settlement.performed, time) {
            // Settling an orphan again, with a new note, frees its entity from a repair that cannot run.
            if let (AdminAnswer::Done, Some(row)) = (&answer, row)
                && matches!(&row.stage, Stage::Settled(first) if first.note != settlement.note)
            {
                self.release_entity(&row)?;
            }
            return Ok(answer);
        }
        self.cx.output.note(Note::Notable(key, "an effect is settled"));
        self.change_effect(key, |this, row| {
            this.record_settlement(row, settlement).map(|()| Row::Keep)
        })?;
        Ok(AdminAnswer::Done)
    }

    /// A handler has learned the outcome some other way. That can be before the service's own answer,
    /// so the settlement is kept until it can be applied, and is never refused.
    pub(super) fn settle_from_handler(
        &mut self,
        entity: &Entity,
        key: EffectKey,
        performed: bool,
    ) -> Result<(), Damaged> {
        let settlement = Settlement {
            performed,
            by: BY_HANDLER.into(),
            note: String::new(),
            at: self.cx.entry.at,
        };
        self.change_effect(key, |this, row| {
            match row.stage.clone() {
                _ if row.entity != *entity => {}
                Stage::Settled(earlier) if earlier.performed != performed => {
                    this.list_conflict(row, earlier, "a handler contradicts the settlement");
                }
                Stage::Settled(_) | Stage::Conflict(_) => {}
                // Of two handlers that disagree, the one that causes no refund is believed.
                _ if row.deferred.as_ref().is_some_and(|earlier| earlier.performed) => {}
                _ => (row.deferred, row.is_stopped) = (Some(settlement), true),
            }
            Ok(Row::Keep)
        })
    }

    pub(super) fn apply_deferred_settlement(&mut self, row: &mut EffectRow) -> Result<(), Damaged> {
        let is_quiet = !row.is_busy() && row.fenced_at() <= row.witnessed;
        let is_open = row.stage == Stage::Open;
        match row.deferred.take_if(|it| is_open && (it.performed || is_quiet)) {
            Some(settlement) => self.record_settlement(row, settlement),
            None => Ok(()),
        }
    }

    /// Has the next answer judged, or lists a conflict if no attempt can have performed an effect
    /// that was settled as performed.
    pub(super) fn compare_with_settlement(&mut self, row: &mut EffectRow) -> Result<Row, Damaged> {
        let Stage::Settled(settlement) = row.stage.clone() else { return Ok(Row::Keep) };
        let performed = settlement.performed;
        if let Some((answer, _)) = start_judging(row) {
            self.notify_outcome(row, News::AnsweredAfterSettlement { answer, performed })?;
        } else if performed && !row.may_have_happened() {
            let why = "it was settled as performed, and it was refused or never sent";
            self.list_conflict(row, settlement, why);
        } else if performed && settlement.by == BY_HANDLER && row.claims.is_empty() {
            // For a service that reports by webhook this is how every effect ends.
            return Ok(Row::Close);
        }
        Ok(Row::Keep)
    }

    /// An answer that came after the settlement says that the effect was performed.
    pub(super) fn confirm_performed(&mut self, row: &mut EffectRow) {
        row.maybe_performed = true;
        if let Stage::Settled(settlement @ Settlement { performed: false, .. }) = row.stage.clone()
        {
            self.list_conflict(
                row,
                settlement,
                "the service's late answer contradicts the settlement",
            );
        }
    }

    pub(super) fn list_conflict(&mut self, row: &mut EffectRow, settlement: Settlement, why: &str) {
        self.cx.output.note(Note::Notable(row.key, "an effect contradicts its settlement"));
        (row.stage, row.detail) = (Stage::Conflict(settlement), why.into());
    }

    fn record_settlement(
        &mut self,
        row: &mut EffectRow,
        settlement: Settlement,
    ) -> Result<(), Damaged> {
        let performed = settlement.performed;
        // Whoever says so of an effect that was never sent from here knows more than this shard.
        row.maybe_performed |= performed && !row.may_have_happened();
        (row.is_stopped, row.deferred, row.inconclusive) = (true, None, None);
        match std::mem::replace(&mut row.stage, Stage::Settled(settlement)) {
            Stage::Open => self.notify_outcome(row, News::Settled { performed }),
            Stage::Orphaned => {
                // The answer that the repair was given must now be compared with the settlement.
                row.is_judging = false;
                if performed && row.repair.is_some() {
                    // The money is gone, so the repair goes before anything that could spend it again.
                    self.cx.output.note(SendNote::Retry(row.entity.clone()));
                    return Ok(());
                }
                row.repair = None;
                self.release_entity(row)
            }
            // The outcome handler has had its one turn. This records that someone has looked.
            _ => Ok(()),
        }
    }
}

/// The answer to a settlement that would change nothing, or `None` if it may go ahead.
pub fn check_settlement(
    row: Option<&EffectRow>,
    performed: bool,
    time: Option<WitnessedTime>,
) -> Option<AdminAnswer> {
    let refuse = |why: &str| Some(AdminAnswer::Refused(why.into()));
    let Some(row) = row else {
        return Some(AdminAnswer::NotFound("no effect with this key is open or settled".into()));
    };
    let now = time.and_then(|time| time.get());
    let wait = row.fenced_at() - now.unwrap_or(row.witnessed);
    match &row.stage {
        Stage::Settled(earlier) if earlier.performed == performed => Some(AdminAnswer::Done),
        Stage::Settled(_) => refuse("this effect is already settled the other way"),
        _ if row.state() == EffectState::Pending => {
            refuse("this effect is still pending, and only one in doubt can be settled")
        }
        _ if performed || wait.is_zero() => None,
        _ if now.is_none() => refuse(
            "the worker that claimed this effect may still send it, \
             and too few workers are up to tell whether its claim has expired",
        ),
        _ => refuse(&format!(
            "the worker that claimed this effect may still send it; try again in {} s",
            wait.as_secs() + 1
        )),
    }
}
