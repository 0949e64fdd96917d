//! The effects of the atomic calls that were decided in a restored cut, and whose parts were on their way.
//!
//! The cut has them, so the old cluster may have sent them, like any effect that has a row. They get their
//! rows only when their parts are stored, and are then put in doubt as the others were.

use twinrun_proto::disk::Damaged;

use super::{EffectRow, Effects};
use crate::admitted::Admitted;
use crate::rows::{DecidedEffect, DecidedEffectKey};

impl Effects<'_, '_> {
    pub fn expect_decided(&mut self, effect: DecidedEffect) -> Result<(), Damaged> {
        let mut slot = self.cx.tables.open(&effect.issued_as)?;
        // If the part was on its way at an earlier restore too, that one knew the key.
        slot.row.get_or_insert(effect);
        self.cx.tables.save(&slot);
        Ok(())
    }

    /// This new effect as the restored cut has it, if it is there.
    pub(super) fn take_decided(
        &mut self,
        by: &Admitted,
        new: &EffectRow,
    ) -> Result<Option<DecidedEffect>, Damaged> {
        if !self.cx.entry.is_restored {
            return Ok(None);
        }
        let slot = self.cx.tables.open(&DecidedEffectKey(by.subject.id.id, new.effect.ordinal))?;
        Ok(slot.row.clone().inspect(|_| self.cx.tables.delete(&slot)))
    }

    pub(super) fn store_decided(&mut self, mut row: EffectRow) -> Result<(), Damaged> {
        self.doubt_outcomes_handlers(&mut row)?;
        self.vacate(row.key)?;
        let mut slot = self.cx.tables.open(&row.key)?;
        let key = slot.row.get_or_insert(row).key;
        self.cx.tables.save(&slot);
        self.restored(key)
    }
}
