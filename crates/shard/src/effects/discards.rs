//! Effects whose outcome handlers an operator has discarded.
//!
//! Such a handler has had inline effects, which their repairs have booked. Another run would perform or
//! book them again, so there is none. The effect is unknown until it is settled, and then a conflict
//! until an operator has corrected its entity.

use twinrun_proto::codec;
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::outcome::{Ending, Outcome};
use twinrun_proto::version::Version;

use super::{EffectRow, Effects, Row, Stage, finish_judging};
use crate::rows::EffectExtra;

const DISCARDED: &str = "an operator discarded the call of its outcome handler";

impl Effects<'_, '_> {
    pub fn outcome_discarded(&mut self, key: EffectKey) -> Result<(), Damaged> {
        self.change_effect(key, |this, row| {
            row.end_telling();
            row.end_lookups();
            // As an unknown effect, it would accept a repeat of the settlement that is known to be wrong.
            if matches!(row.stage, Stage::Conflict(_)) {
                row.detail += &format!("; {DISCARDED}, so its entity has heard no outcome");
                return Ok(Row::Keep);
            }
            if row.stage == Stage::Open {
                finish_judging(row);
            }
            (row.stage, row.maybe_performed, row.is_stopped) = (Stage::Open, true, true);
            row.detail = DISCARDED.into();
            this.mark_if_discarded(row);
            Ok(Row::Keep)
        })
    }

    /// Releases 0.4 and 0.5 called a discarded handler again, and such a call may still be queued.
    /// Returns whether this turn is one that would write or pay. Its send must then end with neither.
    pub fn call_off_if_discarded(
        &mut self,
        key: EffectKey,
        outcome: &[u8],
    ) -> Result<bool, Damaged> {
        let Some(mut row) = self.cx.tables.get(&key)? else { return Ok(false) };
        self.mark_if_discarded(&mut row);
        let is_called_off = row.is_discarded() && acts(outcome);
        if is_called_off {
            self.change_effect(key, |_, row| {
                match row.untold_settlement() {
                    Some(_) => row.end_telling(),
                    // The answer that it was given waits to be compared with the settlement.
                    None => row.is_judging = false,
                }
                Ok(Row::Keep)
            })?;
        }
        Ok(is_called_off)
    }

    /// Releases 0.4 and 0.5 kept a discard only in the detail, which the next report may replace.
    pub(super) fn mark_if_discarded(&self, row: &mut EffectRow) {
        if self.cx.entry.version >= Version::FINAL_DISCARDS
            && (row.stage == Stage::Open || row.untold_settlement().is_some())
            && row.detail == DISCARDED
        {
            row.extras.set(EffectExtra::Discarded);
        }
    }
}

fn acts(outcome: &[u8]) -> bool {
    codec::decode(outcome).is_ok_and(|Outcome { ending, .. }| {
        matches!(ending, Ending::Commit(_) | Ending::Suspend { .. } | Ending::Joint(_))
    })
}
