//! What becomes of effects when their shard has lost commits. [`crate::reruns`] has the rule.

use std::collections::BTreeSet;

use twinrun_proto::commits::Rerun;
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{EffectKey, News};

use super::{EffectRow, Effects, Row, Stage};

impl Effects<'_, '_> {
    /// The claims stay, as their workers may yet report.
    pub fn recovered(&mut self, rerun: Rerun) -> Result<(), Damaged> {
        // An orphan that is settled may have yet to be told to its outcome handler.
        let is_open = |row: &EffectRow| row.stage.settlement().is_none() || row.repair.is_some();
        self.change_each(is_open, |row| {
            rerun.mark(&mut row.cause);
            if row.stage.settlement().is_none() {
                if !row.is_stopped {
                    row.detail =
                        "its shard has lost commits, in which it may have been sent".into();
                }
                row.leave_to_operator();
            }
        })
    }

    /// For a salvaged child. Late in a split the parent changes an effect's row, but sends its outcome to the
    /// child. The salvage brings back only the row. `queued` has the effects whose sends are here.
    pub fn retell_lost_outcomes(&mut self, queued: &BTreeSet<EffectKey>) -> Result<(), Damaged> {
        for row in self.cx.tables.all_applied::<EffectKey>()? {
            if !self.cx.layout().owns(&row.entity) || queued.contains(&row.key) {
                continue;
            }
            if let Stage::Settled(settlement) = &row.stage
                && row.untold_settlement() == Some(settlement)
            {
                self.notify_outcome(&row, News::Settled { performed: settlement.performed })?;
            }
            if row.is_judging && matches!(row.stage, Stage::Open | Stage::Settled(_)) {
                self.change_effect(row.key, |_, row| {
                    row.is_judging = false;
                    Ok(Row::Keep)
                })?;
            }
        }
        Ok(())
    }

    pub(super) fn change_each(
        &mut self,
        is_wanted: impl Fn(&EffectRow) -> bool,
        change: impl Fn(&mut EffectRow),
    ) -> Result<(), Damaged> {
        let mut wanted = self.cx.tables.all_applied::<EffectKey>()?;
        wanted.retain(|row| self.cx.layout().owns(&row.entity) && is_wanted(row));
        wanted.into_iter().try_for_each(|EffectRow { key, .. }| {
            self.change_effect(key, |_, row| {
                change(row);
                Ok(Row::Keep)
            })
        })
    }
}
