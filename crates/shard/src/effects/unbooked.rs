//! Keeps a restored cluster from repeating the effects that the old one issued after the cut.
//!
//! The restored books lack those effects, so any call can lead to one of them again: under another key,
//! with another request, and even on another entity or service. No comparison can tell that from a new effect. So
//! each is listed as a conflict, no service can be resumed while one is listed, and no effect that is
//! issued before a service is resumed is ever sent.
//!
//! An operator who has booked one by hand has not made its client's key used. So the first effect with
//! the same entity, service and cause is not sent either, however late it comes. Nor is the first of those
//! that has the same request.

use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{BY_RESTORE, EffectKey, Salt, Settlement};
use twinrun_proto::version::Version;
use twinrun_proto::{Name, Seal};

use super::{EffectRow, Effects, Row, Stage};
use crate::output::Note;
use crate::policies;
use crate::rows::{EffectExtra, IssuedEffect, Kind, LaterEffects, LaterEffectsKey, UnbookedKey};

impl Effects<'_, '_> {
    pub fn doubt_service(&mut self, service: Name) -> Result<(), Damaged> {
        let mut slot = self.cx.tables.open(&UnbookedKey)?;
        slot.row.get_or_insert_default().push(service);
        self.cx.tables.save(&slot);
        Ok(())
    }

    /// Says why this new effect must not be sent, if it may repeat one of the old cluster's.
    pub(super) fn doubt_as_repeat(
        &mut self,
        new: &mut EffectRow,
    ) -> Result<Option<String>, Damaged> {
        if !self.cx.entry.is_restored {
            return Ok(None);
        }
        let mut why = None;
        if let Some(key) = self.take_later_effect(new)? {
            let state = self.note_repeat(key, new)?;
            why = Some(format!(
                "it is not sent, as the same call led the replaced cluster to issue {key}, which {state}"
            ));
        }
        if self.vacate(new.key)? {
            why.get_or_insert("it is not sent, as the replaced cluster used its key".into());
        }
        if policies::awaits_books(self.cx, &new.effect.service)? {
            why.get_or_insert(
                "it is not sent, as it may repeat an effect that the restored books lacked".into(),
            );
        }
        Ok(why)
    }

    /// Says what becomes of the old effect. Only a repeat under its own key takes its place, as the
    /// service's records and reports know it by no other.
    fn note_repeat(
        &mut self,
        key: EffectKey,
        new: &mut EffectRow,
    ) -> Result<&'static str, Damaged> {
        let keeps_key = key == new.key || self.cx.entry.version < Version::GUARDED_REPEATS;
        let mut state = "the books now have";
        self.change_effect(key, |_, old| {
            match old.stage {
                _ if old.origin.kind != Kind::Unbooked => {}
                Stage::Conflict(_) if old.effect.request != new.effect.request => {
                    state = "had another request and is listed by itself"
                }
                Stage::Conflict(_) if keeps_key => {
                    new.deferred = old.report_as_performed().cloned();
                    return Ok(Row::Close);
                }
                Stage::Conflict(_) => {
                    old.detail += &format!("; its repeat, {}, is never sent", new.key);
                    state = "stays listed under that key"
                }
                _ => state = "an operator has already closed",
            }
            Ok(Row::Keep)
        })?;
        Ok(state)
    }

    /// Other conflicts begin with their evidence, whereas a restore's has none until the service reports.
    pub(super) fn keep_word_on_unbooked(&self, row: &mut EffectRow, word: Settlement) {
        if word.performed && self.cx.entry.version >= Version::GUARDED_REPEATS {
            row.extras.set(EffectExtra::ReportedPerformed(word));
        }
    }

    /// In effect the restore has settled it as not performed, which the service may contradict.
    pub fn list_as_unbooked(
        &mut self,
        old: IssuedEffect,
        may_be_booked: bool,
    ) -> Result<(), Damaged> {
        let IssuedEffect { key, entity, idempotency_key, cause, effect, issued } = old;
        let (by, note) = (BY_RESTORE.into(), String::new());
        let stage =
            Stage::Conflict(Settlement { performed: false, by, note, at: self.cx.entry.at });
        let mut row = EffectRow::new(key, (entity, idempotency_key), effect, stage, issued);
        (row.cause, row.origin.kind) = (cause, Kind::Unbooked);
        (row.maybe_performed, row.is_stopped) = (true, true);
        row.detail = format!(
            "the replaced cluster issued it as {key} after the cut and may have sent it, \
             and the books lack it"
        );
        if may_be_booked {
            row.extras.set(EffectExtra::MayBeBooked);
            row.detail = format!(
                "a replaced cluster issued it as {key} after the cut and left it to an operator, who \
                 may have paid it by hand; if it was a repeat, the books or another conflict may have it"
            );
        }
        let mut slot = self.cx.tables.open(&repeats_of(&row))?;
        let none = || LaterEffects {
            entity: row.entity.clone(),
            keys: Vec::new(),
            extras: Default::default(),
        };
        let later = slot.row.get_or_insert_with(none);
        later.keys.push(key);
        if self.cx.entry.version >= Version::GUARDED_REPEATS {
            later.add_unrepeated(key, Seal::of(&row.effect.request));
        }
        self.cx.tables.save(&slot);
        self.store_unbooked(row)
    }

    /// Moves the unbooked effect that has this key to another one. Returns whether there was one.
    pub(super) fn vacate(&mut self, key: EffectKey) -> Result<bool, Damaged> {
        let old = self.cx.tables.get(&key)?.filter(|it| it.origin.kind == Kind::Unbooked);
        let Some(old) = old else { return Ok(false) };
        self.store_unbooked(old)?;
        self.change_effect(key, |_, _| Ok(Row::Close)).map(|()| true)
    }

    /// The keys of the unbooked effects that have left this one to an effect that is never sent. The
    /// service knows only them by it, so its reports are about them.
    pub(super) fn displaced_from(&mut self, key: EffectKey) -> Result<Vec<EffectKey>, Damaged> {
        let (mut displaced, mut place) = (Vec::new(), next_place(key));
        if self.cx.entry.is_restored
            && self.cx.entry.version >= Version::GUARDED_REPEATS
            && self
                .cx
                .tables
                .get(&key)?
                .is_none_or(|it| matches!(it.origin.kind, Kind::KeyInDoubt { .. }))
        {
            while self.cx.tables.size_of(&place)? > 0 {
                displaced.push(place);
                place = next_place(place);
            }
        }
        Ok(displaced)
    }

    /// If its own key is taken, it gets one that is derived from that. It is never sent under either.
    fn store_unbooked(&mut self, mut row: EffectRow) -> Result<(), Damaged> {
        while self.cx.tables.size_of(&row.key)? > 0 {
            row.key = next_place(row.key);
        }
        let slot = self.cx.tables.open(&row.key)?;
        self.cx.tables.replace(&slot, Some(&row));
        self.cx.output.note(Note::Effect(row.key));
        Ok(())
    }

    /// Each stops at most two effects, so a timer that pays every month goes on once it has caught up.
    fn take_later_effect(&mut self, row: &EffectRow) -> Result<Option<EffectKey>, Damaged> {
        let mut slot = self.cx.tables.open(&repeats_of(row))?;
        let Some(later) = &mut slot.row else { return Ok(None) };
        let key = later.take(row.key, Seal::of(&row.effect.request));
        slot.row.take_if(|it| it.is_spent());
        self.cx.tables.save(&slot);
        Ok(key)
    }
}

fn next_place(key: EffectKey) -> EffectKey {
    key.salted(Salt::new(1))
}

fn repeats_of(row: &EffectRow) -> LaterEffectsKey<'_> {
    let cause = row.cause.as_deref().map(twinrun_proto::commits::Cause::without_token);
    LaterEffectsKey { entity: &row.entity, service: &row.effect.service, cause }
}
