//! Calls of outcome handlers and repairs that release 0.5 or an earlier one has queued or begun.
//!
//! Those releases marked no call that may repeat an earlier one, after a [restore](super::inherited) or a
//! [discard](super::discards). The row of the effect that such a call is about still shows it.

use twinrun_proto::commits::Rerun;
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::request::Purpose;

use super::inherited::MAY_BE_REPEAT;
use super::{EffectRow, Effects, Stage};

impl Effects<'_, '_> {
    /// The mark that a call about this effect needs, and may lack.
    pub fn mark_of_old_call(&mut self, about: EffectKey) -> Result<Option<Rerun>, Damaged> {
        let Some(mut row) = self.cx.tables.get(&about)? else { return Ok(None) };
        self.mark_if_discarded(&mut row);
        let may_repeat = row.is_discarded() || self.may_be_left_by_old_restore(&row);
        Ok(may_repeat.then(|| self.rerun_since(row.issued)))
    }

    /// Such a call may have issued an inline effect before the upgrade that has yet to be sent.
    pub(super) fn stop_if_of_old_call(&mut self, row: &mut EffectRow) -> Result<(), Damaged> {
        if row.stage != Stage::Inline || !row.wants_claim() {
            return Ok(());
        }
        let suspended = self.cx.tables.hold(&row.entity)?.and_then(|it| it.suspended);
        if let Some(Purpose::Outcome(about) | Purpose::Repair(about)) =
            suspended.and_then(|it| it.request.subject.purpose())
            && let Some(rerun) = self.mark_of_old_call(about)?
        {
            rerun.mark(&mut row.cause);
            row.detail = MAY_BE_REPEAT.into();
            row.leave_to_operator();
        }
        Ok(())
    }
}
