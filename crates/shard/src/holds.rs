//! Inline effects, and the holds that they put on entities.
//!
//! Between an inline effect and its invocation's commit, the world may have changed and the entity
//! has not. The hold keeps every other handler off the entity until the two agree again: through
//! that commit, through a repair handler's, or through an operator's settlement.

use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{Effect, EffectKey, News};
use twinrun_proto::request::{Origin, Purpose, Request, Subject};
use twinrun_proto::tape::{Event, Observed, Tape};
use twinrun_proto::{BuildId, Entity, Seal};

use super::Note;
use super::apply::{Applying, Halt, ensure};
use super::rows::{Awaited, Delivery, EffectRow, Hold, Stage, Suspended};
use super::turns::Admitted;

impl Hold {
    /// Whether this invocation may take a turn.
    pub fn admits(&self, subject: &Subject) -> bool {
        match &self.suspended {
            Some(suspended) => suspended.request.subject == *subject && suspended.awaits.is_none(),
            None => matches!(subject.purpose(), Some(Purpose::Repair(_))),
        }
    }
}

impl Admitted {
    pub fn is_blocked(&self) -> bool {
        self.hold.as_ref().is_some_and(|hold| !hold.admits(&self.subject))
    }

    /// What was logged of this invocation, if it has been suspended.
    pub fn suspended(&self) -> Option<&Suspended> {
        let suspended = self.hold.as_ref()?.suspended.as_deref();
        suspended.filter(|suspended| suspended.request.subject == self.subject)
    }
}

impl Applying<'_> {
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
        ensure(request.subject == admitted.subject && request.is_intact(), "a damaged request")?;
        let is_new = admitted.suspended().is_none_or(|s| u32::from(ordinal) >= s.next_ordinal);
        ensure(is_new, "an inline effect that was already issued")?;

        let key = self.issue(admitted, effect, Stage::Inline)?;
        let entity = &admitted.subject.entity;
        Ok(self.change_hold(entity, |hold| {
            let mut effects = hold.suspended.take().map(|s| s.effects).unwrap_or_default();
            effects.push((ordinal, key));
            let (awaits, next_ordinal) =
                (Some(Awaited { key, call, asked }), u32::from(ordinal) + 1);
            let suspended = Suspended { request, build, tape, awaits, effects, next_ordinal };
            hold.suspended = Some(Box::new(suspended));
        })?)
    }

    /// Puts what came of an inline effect on its invocation's tape. That happens only once, so every
    /// retry sees the same. Returns false if the invocation was no longer waiting.
    pub fn tell_suspended(&mut self, row: &EffectRow, observed: Observed) -> Result<bool, Damaged> {
        let at = self.at;
        let told = self.change_hold(&row.entity, |hold| {
            let suspended = hold.suspended.as_mut()?;
            let Awaited { key, call, asked } = suspended.awaits.take_if(|a| a.key == row.key)?;
            if matches!(observed, Observed::NotSent(_)) {
                suspended.effects.retain(|(_, issued)| *issued != key);
            }
            suspended.tape.events.push(Event::new(call, asked, at, observed));
            Some(())
        })?;
        Ok(told.is_some())
    }

    /// The invocation has committed, so its entity reflects what it was told of its effects.
    pub fn release_inline_effects(
        &mut self,
        admitted: &Admitted,
        doubted: &[u16],
    ) -> Result<(), Damaged> {
        for (ordinal, key) in self.end_suspension(admitted)? {
            self.change_effect(key, |this, row| this.release(row, doubted.contains(&ordinal)))?;
        }
        Ok(())
    }

    /// The invocation has ended without a commit. Returns the effects that may have happened.
    pub fn orphan_inline_effects(
        &mut self,
        admitted: &Admitted,
    ) -> Result<Vec<EffectKey>, Damaged> {
        let orphans: Vec<_> =
            self.end_suspension(admitted)?.into_iter().map(|(_, key)| key).collect();
        for &key in &orphans {
            self.notes.push(Note::Notable(key, "an inline effect is orphaned"));
            let entity = &admitted.subject.entity;
            self.change_hold(entity, |hold| hold.orphans.push(key))?;
            self.change_effect(key, |this, row| {
                row.stage = Stage::Orphaned;
                row.detail = "its invocation ended without a commit".into();
                let news = match &row.delivery {
                    Delivery::Answered(answer) => News::Answered(answer.clone()),
                    _ => News::Unknown,
                };
                row.answer_told = news != News::Unknown;
                if let Some(handler) = row.effect.on_orphan.clone() {
                    row.repair = Some(this.notify(row, handler, Purpose::Repair(key), news)?);
                }
                Ok(true)
            })?;
        }
        Ok(orphans)
    }

    pub fn repaired(&mut self, key: EffectKey, doubted: bool) -> Result<(), Damaged> {
        self.change_effect(key, |this, row| {
            this.let_go_of_entity(row)?;
            if row.stage == Stage::Orphaned { this.release(row, doubted) } else { Ok(true) }
        })
    }

    /// A repair that declines holds its entity only until an operator has settled the effect.
    pub fn repair_declined(&mut self, key: EffectKey) -> Result<(), Damaged> {
        let settled = self.tables.get(&key)?.filter(|row| row.stage != Stage::Orphaned);
        settled.map_or(Ok(()), |row| self.let_go_of_entity(&row))
    }

    /// This orphan holds its entity no longer.
    pub fn let_go_of_entity(&mut self, row: &EffectRow) -> Result<(), Damaged> {
        self.change_hold(&row.entity, |hold| hold.orphans.retain(|orphan| *orphan != row.key))
    }

    /// Whether this is the repair of an orphan that has since been settled as not performed.
    pub fn is_called_off(&mut self, subject: &Subject) -> Result<bool, Damaged> {
        let Origin::Send { position, purpose: Purpose::Repair(key), .. } = subject.origin else {
            return Ok(false);
        };
        Ok(self.tables.get(&key)?.is_none_or(|row| row.repair != Some(position)))
    }

    fn end_suspension(&mut self, admitted: &Admitted) -> Result<Vec<(u16, EffectKey)>, Damaged> {
        if admitted.suspended().is_none() {
            return Ok(Vec::new());
        }
        self.change_hold(&admitted.subject.entity, |hold| {
            hold.suspended.take().map(|suspended| suspended.effects).unwrap_or_default()
        })
    }

    /// A hold exists for exactly as long as it has a reason.
    fn change_hold<T>(
        &mut self,
        entity: &Entity,
        change: impl FnOnce(&mut Hold) -> T,
    ) -> Result<T, Damaged> {
        let mut slot = self.tables.open_hold(entity)?;
        let none = || Hold { entity: entity.clone(), suspended: None, orphans: Vec::new() };
        let result = change(slot.row.get_or_insert_with(none));
        slot.row.take_if(|hold| hold.suspended.is_none() && hold.orphans.is_empty());
        self.tables.save(&slot);
        self.notes.push(Note::Wake(entity.clone()));
        Ok(result)
    }
}
