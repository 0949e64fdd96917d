//! Decisions on effects that do not come from their answers: settlements, withholding and restores.
//!
//! Settling as not performed waits until no claim can be used any more. A request that had already
//! left may still be performed after that, so a settled effect keeps its open claims, and every
//! answer that turns up later is compared with the settlement. If nobody listens for that answer, the
//! effect is listed until an operator closes it.

use twinrun_proto::admin::{AdminAnswer, EffectState};
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{BY_LOOKUP, EffectKey, News, Settlement};
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, Seal, Timestamp};

use super::checks::{
    check_closing, check_decision, check_settlement, check_withholding, no_such_effect,
};
use super::{EffectRow, Effects, Row, Stage, start_judging};
use crate::output::{AttemptResult, Note, SendNote};
use crate::rows::{BY_HANDLER, EffectExtra, EffectStage, Kind, reporter_of};

const CONTRADICTED: &str = "an effect contradicts its settlement";

fn by_handler(performed: bool, at: Timestamp) -> Settlement {
    Settlement { performed, by: BY_HANDLER.into(), note: String::new(), at }
}

fn damaged() -> AdminAnswer {
    AdminAnswer::Refused("the settlement was damaged on its way; try again".into())
}

impl Effects<'_, '_> {
    /// The cluster that was backed up may since have sent this effect, and none of its workers will
    /// ever report here.
    pub fn restored(&mut self, key: EffectKey) -> Result<(), Damaged> {
        self.change_effect(key, |this, row| {
            if this.replays_earlier_release() {
                row.claims.clear();
            }
            // A claim that was lost already has been listed, and an operator may have closed that.
            if row.claims.iter().any(|it| it.progress != EffectStage::SenderLost) {
                this.list_as_unheard(row);
            }
            // The service may still hold these requests, so a refund must be listed. The claims
            // count as expired, since waiting would not stop that cluster from granting new ones.
            for claim in &mut row.claims {
                (claim.progress, claim.granted) = (EffectStage::SenderLost, Timestamp::default());
            }
            if matches!(row.state(), EffectState::Pending) {
                row.detail = "it was open in the backup that this cluster was restored from".into();
            }
            this.mark_as_inherited(row)?;
            this.mark_as_checked(row);
            row.leave_to_operator();
            Ok(Row::Keep)
        })
    }

    /// An operator takes over an effect that waits to be sent, as when the cluster that was backed
    /// up may have performed it. An invocation that waits for it is told that the outcome is unknown.
    pub fn withhold(&mut self, key: EffectKey) -> Result<AdminAnswer, Damaged> {
        let mut answer = AdminAnswer::NotFound("no effect with this key is open".into());
        self.change_effect(key, |this, row| {
            answer = match row.state() {
                EffectState::Pending if row.is_busy() => AdminAnswer::Refused(
                    "this effect may have been sent, and its answer is awaited".into(),
                ),
                EffectState::Pending | EffectState::Unknown => {
                    if !row.is_stopped {
                        row.detail = "an operator withheld it".into();
                    }
                    this.mark_as_inherited(row)?;
                    this.doubt_outcomes_handlers(row)?;
                    row.leave_to_operator();
                    AdminAnswer::Done
                }
                _ => AdminAnswer::Refused("this effect does not wait to be sent".into()),
            };
            Ok(Row::Keep)
        })?;
        Ok(answer)
    }

    /// Withholds an effect once no worker can send it any more, not even one that is only frozen.
    pub fn withhold_at(
        &mut self,
        key: EffectKey,
        time: Option<WitnessedTime>,
    ) -> Result<AdminAnswer, Damaged> {
        let refusal = self.cx.tables.get(&key)?.and_then(|row| check_withholding(&row, time));
        refusal.map_or_else(|| self.withhold(key), Ok)
    }

    /// Carries out an operator's settlement. One that `closes` an effect says that the operator has
    /// taken over the entity's books for it, so no handler runs.
    pub fn settle(
        &mut self,
        key: EffectKey,
        settlement: Settlement,
        closes: bool,
        seal: Seal,
        time: Option<WitnessedTime>,
    ) -> Result<AdminAnswer, Damaged> {
        if seal != if closes { settlement.closing_seal_for(key) } else { settlement.seal_for(key) }
        {
            return Ok(damaged());
        }
        let answer = match () {
            () if closes => check_closing(self.cx.tables, key, &settlement, time)?,
            () if self.replays_earlier_release() => {
                self.check_as_earlier_releases(key, &settlement, time)?
            }
            () => check_settlement(self.cx.tables, key, &settlement, time)?,
        };
        match answer {
            Some(answer) => return Ok(answer),
            None if closes => self.close(key, settlement)?,
            None => self.settle_from_operator(key, settlement)?,
        }
        Ok(AdminAnswer::Done)
    }

    fn settle_from_operator(
        &mut self,
        key: EffectKey,
        settlement: Settlement,
    ) -> Result<(), Damaged> {
        self.cx.output.note(Note::Notable(key, "an effect is settled"));
        self.change_effect(key, |this, row| {
            this.record_settlement(row, settlement)?;
            // A request can outlive its connection, as behind a gateway that has given up.
            if row.maybe_performed
                || row.claims.iter().any(|it| it.progress == EffectStage::SenderLost)
            {
                this.list_as_unheard(row);
            }
            Ok(Row::Keep)
        })
    }

    /// In their entries any settlement closes a conflict, and one with a new note frees an entity.
    fn check_as_earlier_releases(
        &mut self,
        key: EffectKey,
        settlement: &Settlement,
        time: Option<WitnessedTime>,
    ) -> Result<Option<AdminAnswer>, Damaged> {
        let Some(row) = self.cx.tables.get(&key)? else { return Ok(Some(no_such_effect())) };
        if let Stage::Settled(first) = &row.stage
            && first.performed == settlement.performed
            && first.note != settlement.note
        {
            self.release_entity(&row)?;
        }
        Ok(check_decision(&row, settlement.performed, time))
    }

    fn close(&mut self, key: EffectKey, settlement: Settlement) -> Result<(), Damaged> {
        self.cx.output.note(Note::Notable(key, "an effect is closed by hand"));
        self.change_effect(key, |this, row| {
            if let Some(first) = row.stage.settlement()
                && row.first_settlement().is_none()
                && this.cx.entry.version >= Version::FIRST_SETTLEMENTS
            {
                row.extras.set(EffectExtra::FirstSettlement(first.clone()));
            }
            this.record_settlement(row, settlement)?;
            row.extras.remove(|it| *it == EffectExtra::Discarded);
            this.call_off_repair(row).map(|()| Row::Keep)
        })?;
        if let Some(row) = self.cx.tables.get(&key)? {
            self.end_abandoned_repair(&row)?;
        }
        Ok(())
    }

    /// A handler has learned the outcome some other way. That can be before the service's own answer,
    /// so the settlement is kept until it can be applied, and is never refused.
    pub(super) fn settle_from_handler(
        &mut self,
        entity: &Entity,
        key: EffectKey,
        performed: bool,
    ) -> Result<(), Damaged> {
        let settlement = by_handler(performed, self.cx.entry.at);
        let displaced = self.displaced_from(key)?;
        [key].into_iter().chain(displaced).try_for_each(|key| {
            self.change_effect(key, |this, row| {
                if row.entity == *entity {
                    this.take_services_word(row, settlement.clone());
                }
                Ok(Row::Keep)
            })
        })
    }

    /// Takes a settlement that a handler or a lookup has made on what the service said.
    pub(super) fn take_services_word(&mut self, row: &mut EffectRow, settlement: Settlement) {
        // Otherwise a service whose answers all prove nothing would keep its circuit breaker open.
        if let Some(sender) = row.last_sender {
            self.note_attempt(row, sender, AttemptResult::Reported);
        }
        if row.awaits_booking() {
            self.keep_word_on_unbooked(row, settlement);
        } else if !row.take_word(settlement) {
            self.cx.output.note(Note::Notable(row.key, CONTRADICTED));
        }
    }

    pub(super) fn apply_deferred_settlement(&mut self, row: &mut EffectRow) -> Result<(), Damaged> {
        match row.take_due_settlement() {
            Some(settlement) => self.record_settlement(row, settlement),
            None => Ok(()),
        }
    }

    /// Invokes the outcome handler with the row's settlement, and notes that it has yet to commit.
    pub(super) fn tell_settlement(&mut self, row: &mut EffectRow) -> Result<(), Damaged> {
        let settlement = row.stage.settlement().filter(|_| !row.is_discarded());
        let Some(settlement) = settlement.cloned() else { return Ok(()) };
        let performed = settlement.performed;
        row.deferred = (!self.replays_earlier_release()).then_some(settlement);
        self.notify_outcome(row, News::Settled { performed })
    }

    /// The outcome handler has committed on a settlement. An earlier release's rows do not show that
    /// this was yet to come, so an operator may have reversed the settlement meanwhile.
    pub(super) fn compare_told(&mut self, row: &mut EffectRow, performed: Option<bool>) {
        if let Stage::Settled(settlement) | Stage::Unheard(settlement) = row.stage.clone()
            && performed == Some(!settlement.performed)
            && !self.replays_earlier_release()
        {
            let why = "its outcome handler has acted on the settlement that was reversed";
            self.list_conflict(row, settlement, why);
        }
    }

    /// Has the next answer judged, or lists a conflict if no attempt can have performed an effect
    /// that was settled as performed.
    pub(super) fn compare_with_settlement(&mut self, row: &mut EffectRow) -> Result<Row, Damaged> {
        let Some(settlement) = row.stage.settlement().cloned() else { return Ok(Row::Keep) };
        let performed = settlement.performed;
        let is_routine = settlement.by == BY_HANDLER
            || (settlement.by == BY_LOOKUP && row.lookups().is_some_and(|it| it.is_routine));
        if let Some((answer, _)) = start_judging(row) {
            self.notify_outcome(row, News::AnsweredAfterSettlement { answer, performed })?;
        } else if performed && !row.may_have_happened() {
            let why = "it was settled as performed, and it was refused or never sent";
            self.list_conflict(row, settlement, why);
        } else if performed && is_routine && row.claims.is_empty() && !row.is_discarded() {
            // For a service that only accepts requests, this is how every effect ends. Until its outcome
            // handler has committed, an operator may discard that call, and the effect must be listed.
            return Ok(if row.untold_settlement().is_some() { Row::Keep } else { Row::Close });
        } else if !row.may_have_happened() {
            // If it was unheard, its sender has come back and shown that the settlement is right.
            row.stage = Stage::Settled(settlement);
        }
        Ok(Row::Keep)
    }

    /// An answer that came after the settlement says that the effect was performed.
    pub(super) fn confirm_performed(&mut self, row: &mut EffectRow) {
        row.maybe_performed = true;
        if let Stage::Settled(settlement) | Stage::Unheard(settlement) = row.stage.clone()
            && !settlement.performed
        {
            self.list_conflict(
                row,
                settlement,
                "the service's late answer contradicts the settlement",
            );
        }
    }

    /// Nobody will hear whether the service performs one of this effect's requests.
    pub(super) fn list_as_unheard(&mut self, row: &mut EffectRow) {
        if let Some(settlement) = row.stage.settlement()
            && row.is_presumed_unperformed()
            && !self.replays_earlier_release()
        {
            self.cx.output.note(Note::Notable(row.key, "a settled effect's answer is never heard"));
            row.stage = Stage::Unheard(settlement.clone());
        }
    }

    pub(super) fn list_conflict(&mut self, row: &mut EffectRow, settlement: Settlement, why: &str) {
        self.cx.output.note(Note::Notable(row.key, CONTRADICTED));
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
        (row.is_stopped, row.inconclusive) = (true, None);
        if row.stage.settlement().is_none() {
            row.deferred = None;
        }
        match std::mem::replace(&mut row.stage, Stage::Settled(settlement)) {
            Stage::Open => self.tell_settlement(row),
            Stage::Orphaned => {
                // The answer that the repair was given must now be compared with the settlement.
                row.is_judging = false;
                if performed && row.repair.is_some() {
                    // The money is gone, so the repair goes before anything that could spend it again.
                    self.cx.output.note(SendNote::Retry(row.entity.clone()));
                    return Ok(());
                }
                self.call_off_repair(row)
            }
            // The outcome handler has had its one turn. This records that someone has looked.
            _ => Ok(()),
        }
    }
}

impl EffectRow {
    /// Gives it the state that it will have once a commit that settles it is stored.
    /// Returns whether its outcome handler is then invoked.
    pub fn anticipate_settlement(&mut self, performed: bool, at: Timestamp) -> bool {
        if self.awaits_booking() {
            return false;
        }
        self.take_word(by_handler(performed, at));
        if !self.is_judging
            && let Some(settlement) = self.take_due_settlement()
        {
            self.stage = Stage::Settled(settlement);
            return !self.is_discarded();
        }
        false
    }

    /// Returns false if the service's word contradicts an earlier settlement.
    fn take_word(&mut self, settlement: Settlement) -> bool {
        match self.stage.clone() {
            Stage::Settled(earlier) | Stage::Unheard(earlier)
                if earlier.performed != settlement.performed =>
            {
                let why = format!("{} contradicts the settlement", reporter_of(&settlement));
                (self.stage, self.detail) = (Stage::Conflict(earlier), why);
                return false;
            }
            Stage::Unheard(earlier) => self.stage = Stage::Settled(earlier),
            Stage::Settled(_) | Stage::Conflict(_) => {}
            // The service's report names only the key, and may be about a different request.
            _ if matches!(self.origin.kind, Kind::KeyInDoubt { .. }) => {}
            // Of two handlers that disagree, the one that causes no refund is believed.
            _ if self.deferred.as_ref().is_some_and(|earlier| earlier.performed) => {}
            _ => (self.deferred, self.is_stopped) = (Some(settlement), true),
        }
        true
    }

    fn take_due_settlement(&mut self) -> Option<Settlement> {
        let is_quiet = !self.is_busy() && self.fenced_at() <= self.witnessed;
        let is_open = self.stage == Stage::Open;
        self.deferred.take_if(|it| is_open && (it.performed || is_quiet))
    }
}
