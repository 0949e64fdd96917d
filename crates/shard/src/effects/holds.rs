//! Inline effects, and the holds that they put on entities.
//!
//! Between an inline effect and its invocation's commit, the world may have changed and the entity
//! has not. The hold keeps every other handler off the entity until the two agree again: through
//! that commit, through a repair handler's, or through an operator's settlement.

use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{Effect, EffectKey, News, Ruling};
use twinrun_proto::request::{Purpose, Request, Subject};
use twinrun_proto::stream::SendId;
use twinrun_proto::tape::{Event, Observed, Tape};
use twinrun_proto::{BuildId, Entity, Seal};

use super::{EffectRow, Effects, Row, Stage, start_judging};
use crate::admitted::Admitted;
use crate::context::{Halt, ensure};
use crate::in_place::{OriginRef, SubjectRef};
use crate::output::{Note, SendNote};
use crate::rows::{
    Awaited, Hold, HoldExtra, HoldKey, PutOff, QueuedKey, Suspended, UncancelledKey,
};

/// A suspended invocation whose only effect is proven not to have happened, which is no answer to give
/// a handler. It holds its entity no longer.
pub struct Withdrawn {
    pub subject: Subject,
    pub reason: String,
}

impl Effects<'_, '_> {
    pub fn suspend(
        &mut self,
        admitted: &Admitted,
        request: Request,
        build: BuildId,
        tape: Tape,
        effect: Effect,
        (call, asked): (u32, Seal),
    ) -> Result<(), Halt> {
        let ordinal = effect.ordinal;
        ensure(admitted.subject.is(&request.subject) && request.is_intact(), "a damaged request")?;
        // A handler may await its inline effects in another order than it made them in.
        let is_new = admitted.suspended().is_none_or(|it| match self.replays_earlier_release() {
            false => it.effects.iter().all(|(issued, _)| *issued != ordinal),
            true => u32::from(ordinal) >= it.next_ordinal,
        });
        ensure(is_new, "an inline effect that was already issued")?;

        let (key, is_in_doubt) = self.issue(admitted, build, effect, Stage::Inline)?;
        let entity = &admitted.entity();
        self.change_hold(entity, |hold| {
            let mut effects = hold.suspended.take().map(|s| s.effects).unwrap_or_default();
            effects.push((ordinal, key));
            let (awaits, next_ordinal) =
                (Some(Awaited { key, call, asked }), u32::from(ordinal) + 1);
            let suspended = Suspended { request, build, tape, awaits, effects, next_ordinal };
            hold.suspended = Some(Box::new(suspended));
            hold.extras.remove(|it| matches!(it, HoldExtra::Token(_)));
            admitted.token_id().into_iter().for_each(|it| hold.extras.set(HoldExtra::Token(it)));
        })?;
        if is_in_doubt {
            // It is never sent, so no later step would resume the invocation.
            self.change_effect(key, |_, _| Ok(Row::Keep))?;
        }
        Ok(())
    }

    /// The copies found that the answer at the end of the tape decides nothing. It comes off the
    /// tape before any handler has seen it, and the invocation waits for the same effect again.
    pub fn keep_waiting(
        &mut self,
        admitted: &Admitted,
        (call, asked): (u32, Seal),
        ruling: Ruling,
    ) -> Result<(), Halt> {
        let key = admitted.suspended().and_then(|suspended| {
            let last = suspended.tape.events.last()?;
            let is_attempt = matches!(last.observed, Observed::Attempt { .. });
            suspended.effects.last().filter(|_| is_attempt && last.call == call).map(|it| it.1)
        });
        let key = key.ok_or(Halt::Void("a ruling on no inline effect"))?;
        self.change_hold(&admitted.entity(), |hold| {
            let suspended = hold.suspended.as_mut().expect("it was just found");
            suspended.tape.events.pop();
            suspended.awaits = Some(Awaited { key, call, asked });
        })?;
        Ok(self.ruled(key, ruling)?)
    }

    /// This is the leader's word. No invocation expires before the witnessed time allows it too.
    pub fn note_put_off(&mut self, entity: &Entity, put_off: PutOff) -> Result<(), Damaged> {
        if self.cx.layout().owns(entity) && self.cx.tables.hold(entity)?.is_some() {
            self.change_hold(entity, |hold| hold.extras.set(HoldExtra::PutOff(put_off)))?;
        }
        Ok(())
    }

    /// Frees an entity from an inline effect that has kept it too long. For any other effect this
    /// only moves the row's time on, which applies a deferred settlement that has become due.
    pub(super) fn time_out(&mut self, row: &mut EffectRow) -> Result<Option<Withdrawn>, Damaged> {
        match row.stage {
            Stage::Inline if !row.may_have_happened() => self.withdraw(row),
            Stage::Inline if row.is_in_doubt() && !row.is_judging => {
                self.tell_unknown(row).map(|()| None)
            }
            _ => Ok(None),
        }
    }

    /// An invocation that has had other effects cannot be withdrawn, and goes on waiting.
    fn withdraw(&mut self, row: &EffectRow) -> Result<Option<Withdrawn>, Damaged> {
        let withdrawn = self.change_hold(&row.entity, |hold| {
            hold.suspended.take_if(|it| matches!(it.effects[..], [(_, key)] if key == row.key))
        })?;
        let Some(suspended) = withdrawn else { return Ok(None) };
        let why = if row.detail.is_empty() { "it is paused or at its limit" } else { &row.detail };
        let reason = format!("an effect could not be sent to {}: {why}", row.effect.service);
        self.cx.output.note(Note::Notable(row.key, "an inline effect is withdrawn"));
        self.keep_backoff(row)?;
        Ok(Some(Withdrawn { subject: suspended.request.subject, reason }))
    }

    pub(super) fn tell_unknown(&mut self, row: &mut EffectRow) -> Result<(), Damaged> {
        row.stage = Stage::InlineUnknown;
        let unanswered = || Observed::NoAnswer(row.detail.clone());
        let observed = row.inconclusive.take().map_or_else(unanswered, Observed::Inconclusive);
        self.tell_suspended(row, observed)
    }

    /// Puts an event on the tape of the invocation that waits for this effect, which resumes it.
    pub(super) fn tell_suspended(
        &mut self,
        row: &EffectRow,
        observed: Observed,
    ) -> Result<(), Damaged> {
        let at = row.witnessed;
        self.change_hold(&row.entity, |hold| {
            if let Some(suspended) = &mut hold.suspended
                && let Some(awaited) = suspended.awaits.take_if(|it| it.key == row.key)
            {
                suspended.tape.events.push(Event::new(awaited.call, awaited.asked, at, observed));
            }
        })
    }

    /// The invocation has ended without a commit. Returns the effects that may have happened.
    pub fn orphan_inline_effects(
        &mut self,
        admitted: &Admitted,
    ) -> Result<Vec<EffectKey>, Damaged> {
        let orphans: Vec<_> =
            self.end_suspension(admitted)?.into_iter().map(|(_, key)| key).collect();
        self.orphan(&admitted.entity(), &orphans)?;
        Ok(orphans)
    }

    fn orphan(&mut self, entity: &Entity, orphans: &[EffectKey]) -> Result<(), Damaged> {
        for &key in orphans {
            self.cx.output.note(Note::Notable(key, "an inline effect is orphaned"));
            self.change_hold(entity, |hold| hold.orphans.push(key))?;
            self.change_effect(key, |this, row| {
                (row.stage, row.is_stopped) = (Stage::Orphaned, true);
                row.detail = "its invocation ended without a commit".into();
                let news = start_judging(row)
                    .map_or(News::Unknown, |(answer, is_sole)| News::answered(answer, is_sole));
                if let Some(handler) = row.effect.on_orphan.clone() {
                    row.repair = Some(this.notify(row, handler, Purpose::Repair(key), news)?);
                }
                Ok(Row::Keep)
            })?;
        }
        Ok(())
    }

    /// In the entries of earlier releases, a repair that declines frees a settled orphan's entity.
    pub fn repair_declined(&mut self, key: EffectKey) -> Result<(), Damaged> {
        let settled = self.cx.tables.get(&key)?.filter(|row| row.stage != Stage::Orphaned);
        let settled = settled.filter(|_| self.replays_earlier_release());
        settled.map_or(Ok(()), |row| self.release_entity(&row))
    }

    /// Frees the entity. The repair's send ends with no commit when it next runs.
    pub(super) fn call_off_repair(&mut self, row: &mut EffectRow) -> Result<(), Damaged> {
        row.repair = None;
        self.release_entity(row)
    }

    /// A called-off repair is about to end. Only an earlier release calls off one that is suspended.
    pub fn end_called_off(&mut self, admitted: &Admitted) -> Result<(), Damaged> {
        if !self.replays_earlier_release() {
            self.orphan_inline_effects(admitted)?;
        }
        Ok(())
    }

    /// Earlier releases ended the send of such a repair, and left it holding its entity for good.
    pub(super) fn end_abandoned_repair(&mut self, row: &EffectRow) -> Result<(), Damaged> {
        let hold = self.cx.tables.hold(&row.entity)?;
        if let Some(Suspended { request, effects, .. }) =
            hold.and_then(|it| it.suspended).as_deref()
            && request.subject.purpose() == Some(Purpose::Repair(row.key))
            && let Some(send) = request.subject.send_id()
            && self.cx.tables.size_of(&QueuedKey(send))? == 0
        {
            self.change_hold(&row.entity, |hold| hold.suspended = None)?;
            self.cx.output.note(SendNote::Ended(send));
            self.orphan(&row.entity, &Vec::from_iter(effects.iter().map(|(_, key)| *key)))?;
        }
        Ok(())
    }

    /// This orphan holds its entity no longer.
    pub(super) fn release_entity(&mut self, row: &EffectRow) -> Result<(), Damaged> {
        self.change_hold(&row.entity, |hold| hold.orphans.retain(|orphan| *orphan != row.key))
    }

    /// Whether this is the repair of an orphan that has since been closed, or settled as not performed.
    #[inline]
    pub fn is_called_off(&mut self, subject: &SubjectRef) -> Result<bool, Damaged> {
        let OriginRef::Send(SendId { position, .. }, Purpose::Repair(key)) = subject.origin else {
            return Ok(false);
        };
        self.is_repair_called_off(key, position)
    }

    pub fn is_repair_called_off(&mut self, key: EffectKey, position: u64) -> Result<bool, Damaged> {
        Ok(self.cx.tables.get(&key)?.is_none_or(|row| row.repair != Some(position)))
    }

    pub(super) fn end_suspension(
        &mut self,
        admitted: &Admitted,
    ) -> Result<Vec<(u16, EffectKey)>, Damaged> {
        if admitted.suspended().is_none() {
            return Ok(Vec::new());
        }
        self.cx.tables.remove(&UncancelledKey(&admitted.entity()))?;
        self.change_hold(&admitted.entity(), |hold| {
            hold.suspended.take().map(|suspended| suspended.effects).unwrap_or_default()
        })
    }

    /// A hold exists for exactly as long as it has a reason.
    fn change_hold<T>(
        &mut self,
        entity: &Entity,
        change: impl FnOnce(&mut Hold) -> T,
    ) -> Result<T, Damaged> {
        let mut slot = self.cx.tables.open_lock(&HoldKey(entity))?;
        let none = || Hold {
            entity: entity.clone(),
            suspended: None,
            orphans: Vec::new(),
            extras: Default::default(),
        };
        let result = change(slot.row.get_or_insert_with(none));
        slot.row.take_if(|hold| hold.suspended.is_none() && hold.orphans.is_empty());
        self.cx.tables.save(&slot);
        self.cx.output.note(Note::Wake(entity.clone()));
        Ok(result)
    }
}
