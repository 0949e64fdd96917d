//! Keeps a restored cluster from repeating the effects that the old one issued after the cut.
//!
//! The restored books lack those effects, so any call can lead to one of them again: under another key,
//! with another request, and even on another entity. No comparison can tell that from a new effect. So
//! each is listed as a conflict, its service cannot be resumed while one is listed, and no effect that is
//! issued before the service is resumed is ever sent.
//!
//! An operator who has booked one by hand has not made its client's key used. So the first effect with
//! the same entity, service and cause is not sent either, however late it comes.

use twinrun_proto::Name;
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{BY_RESTORE, EffectKey, Salt, Settlement};

use super::{EffectRow, Effects, Row, Stage};
use crate::output::Note;
use crate::rows::{IssuedEffect, Kind, LaterEffects, LaterEffectsKey, UnbookedKey};

impl Effects<'_, '_> {
    pub fn doubt_service(&mut self, service: Name) -> Result<(), Damaged> {
        let mut slot = self.cx.tables.open(&UnbookedKey)?;
        slot.row.get_or_insert_default().push(service);
        self.cx.tables.save(&slot);
        Ok(())
    }

    /// Says why this new effect must not be sent, if it may repeat one of the old cluster's.
    pub(super) fn doubt_as_repeat(&mut self, new: &EffectRow) -> Result<Option<String>, Damaged> {
        if !self.cx.entry.is_restored {
            return Ok(None);
        }
        let mut why = None;
        if let Some(key) = self.take_later_effect(new)? {
            let mut state = "the books now have";
            self.change_effect(key, |_, old| {
                match old.stage {
                    _ if old.origin.kind != Kind::Unbooked => {}
                    Stage::Conflict(_) if old.effect.request == new.effect.request => {
                        return Ok(Row::Close);
                    }
                    Stage::Conflict(_) => state = "had another request and is listed by itself",
                    _ => state = "an operator has already closed",
                }
                Ok(Row::Keep)
            })?;
            why = Some(format!(
                "it is not sent, as the same call led the replaced cluster to issue {key}, which {state}"
            ));
        }
        if self.vacate(new.key)? {
            why.get_or_insert("it is not sent, as the replaced cluster used its key".into());
        }
        if self.cx.tables.get(&UnbookedKey)?.is_some_and(|it| it.contains(&new.effect.service)) {
            why.get_or_insert(
                "it is not sent, as it may repeat an effect that the restored books lacked".into(),
            );
        }
        Ok(why)
    }

    /// In effect the restore has settled it as not performed, which the service may contradict.
    pub fn list_as_unbooked(&mut self, old: IssuedEffect) -> Result<(), Damaged> {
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
        let mut slot = self.cx.tables.open(&repeats_of(&row))?;
        let none = || LaterEffects { entity: row.entity.clone(), keys: Vec::new() };
        slot.row.get_or_insert_with(none).keys.push(key);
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

    /// If its own key is taken, it gets one that is derived from that. It is never sent under either.
    fn store_unbooked(&mut self, mut row: EffectRow) -> Result<(), Damaged> {
        while self.cx.tables.size_of(&row.key)? > 0 {
            row.key = row.key.salted(Salt::new(1));
        }
        let slot = self.cx.tables.open(&row.key)?;
        self.cx.tables.replace(&slot, Some(&row));
        self.cx.output.note(Note::Effect(row.key));
        Ok(())
    }

    /// Each stops one repeat, so a timer that pays every month goes on once it has caught up.
    fn take_later_effect(&mut self, row: &EffectRow) -> Result<Option<EffectKey>, Damaged> {
        let mut slot = self.cx.tables.open(&repeats_of(row))?;
        let Some(LaterEffects { keys, .. }) = &mut slot.row else { return Ok(None) };
        let key = keys.remove(keys.iter().position(|key| *key == row.key).unwrap_or(0));
        slot.row.take_if(|it| it.keys.is_empty());
        self.cx.tables.save(&slot);
        Ok(Some(key))
    }
}

fn repeats_of(row: &EffectRow) -> LaterEffectsKey<'_> {
    let cause = row.cause.as_deref().map(twinrun_proto::commits::Cause::without_token);
    LaterEffectsKey { entity: &row.entity, service: &row.effect.service, cause }
}
