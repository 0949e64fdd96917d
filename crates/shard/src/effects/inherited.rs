//! Keeps an invocation that a restore sends down another branch from reusing an effect's key.
//!
//! A key names an invocation's nth effect, so that a repeat has the key that the service has seen.
//! But the cluster that was backed up may have told an invocation the outcome of an inline effect,
//! where this one can only say that it is unknown. The invocation's later effects may then differ
//! from those that had their keys, or be the same. The old key would lose a different effect, and a
//! new key would perform the same one twice. So they are never sent, and are left to an operator.
//!
//! That cluster may also have told an effect's outcome to a handler, which made effects of its own.
//! Here that handler runs only once an operator settles the effect, and under another ID. So it runs
//! as a [`Rerun`], and no effect that it leads to is sent.

use twinrun_proto::commits::Rerun;
use twinrun_proto::deletion;
use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::limits::MISDATED_BY;
use twinrun_proto::version::Version;
use twinrun_proto::{Name, Timestamp};

use super::{EffectRow, Effects, Row, Stage};
use crate::admitted::Admitted;
use crate::rows::{EffectExtra, Kind, LostSinceKey, LostTimeKey};

pub(super) const MAY_BE_REPEAT: &str = "it is not sent, as commits that a forced recovery or a restore has lost \
    may have sent it under this key or another, so look for its request in the service's records";

impl Effects<'_, '_> {
    /// A restore or an operator is taking over this effect, which its invocation may still await.
    pub(super) fn mark_as_inherited(&mut self, row: &mut EffectRow) -> Result<(), Damaged> {
        let is_awaited = row.stage == Stage::Inline && row.origin.kind == Kind::Inline;
        if is_awaited && self.has_lost_commits()? && !self.replays_earlier_release() {
            row.origin.kind = Kind::Inherited;
        }
        Ok(())
    }

    /// The commits that a forced recovery has lost are to this shard what the old cluster is to a restore.
    fn has_lost_commits(&mut self) -> Result<bool, Damaged> {
        Ok(self.cx.entry.is_restored || self.cx.tables.size_of(&LostTimeKey)? > 0)
    }

    pub fn may_be_told(&mut self, key: EffectKey) -> Result<(), Damaged> {
        self.change_effect(key, |this, row| {
            this.doubt_outcomes_handlers(row)?;
            Ok(Row::Keep)
        })
    }

    /// The old cluster is ahead of this one by at most the time that the restore has lost.
    pub(super) fn doubt_outcomes_handlers(&mut self, row: &mut EffectRow) -> Result<(), Damaged> {
        let entry = self.cx.entry;
        if self.has_lost_commits()? && entry.version >= Version::GUARDED_REPEATS {
            let cut = self.cx.tables.get(&LostSinceKey)?.map_or(entry.at, |it| it.cut);
            let lead = self.cx.tables.get(&LostTimeKey)?.unwrap_or_default();
            let earliest = Timestamp(cut.0.saturating_sub(lead.as_micros() as u64));
            let since = row.may_be_told_since().unwrap_or(earliest);
            row.extras.set(EffectExtra::MayBeToldSince(since));
        }
        Ok(())
    }

    /// Restores of release 0.5 and earlier marked no handlers. Their effects are known only by being
    /// stopped, with no lookups or with a key in doubt.
    pub(super) fn may_be_left_by_old_restore(&self, row: &EffectRow) -> bool {
        self.cx.entry.is_restored
            && self.cx.entry.version >= Version::GUARDED_REPEATS
            && row.is_stopped
            && (row.lookups().is_none() || matches!(row.origin.kind, Kind::KeyInDoubt { .. }))
            && !row.is_of_rerun()
            && row.extras.get(|it| (*it == EffectExtra::CheckedByRestore).then_some(())).is_none()
    }

    /// For an effect that is new, or that a restore takes over. That restore cannot speak for the
    /// cluster that an earlier one replaced.
    pub(super) fn mark_as_checked(&self, row: &mut EffectRow) {
        if self.cx.entry.is_restored
            && self.cx.entry.version >= Version::GUARDED_REPEATS
            && !self.may_be_left_by_old_restore(row)
        {
            row.extras.set(EffectExtra::CheckedByRestore);
        }
    }

    /// The cause of a handler that hears of this effect.
    pub(super) fn cause_for_handler(&self, row: &EffectRow) -> Option<Name> {
        let mut cause = row.cause.clone();
        let unchecked = self.may_be_left_by_old_restore(row).then_some(row.issued);
        if let Some(since) = row.may_be_told_since().or(unchecked) {
            self.rerun_since(since).mark(&mut cause);
        }
        cause
    }

    pub(super) fn rerun_since(&self, first_run: Timestamp) -> Rerun {
        Rerun::within(self.cx.entry.at + MISDATED_BY - first_run)
    }

    pub(super) fn stop_if_key_is_in_doubt(
        &mut self,
        by: &Admitted,
        row: &mut EffectRow,
    ) -> Result<(), Damaged> {
        row.detail = match self.doubt_as_repeat(row)? {
            Some(why) => why,
            None if row.is_of_rerun() => MAY_BE_REPEAT.into(),
            None if self.follows_inherited_unknown(by, row.effect.ordinal)? => {
                "it follows an inline effect that a restore left unknown, and is not sent".into()
            }
            None if by.send.as_ref().is_some_and(|it| it.send.handler == deletion::HANDLER) => {
                "it is not sent, as the old cluster has run this deletion too".into()
            }
            None => return Ok(()),
        };
        row.origin.kind = Kind::KeyInDoubt { is_inline: row.stage == Stage::Inline };
        (row.maybe_performed, row.is_stopped) = (true, true);
        // A rerun passes its own mark on. If that were renewed, a standing order would never catch up.
        if !row.is_of_rerun() {
            self.doubt_outcomes_handlers(row)?;
        }
        Ok(())
    }

    /// An effect with a lower ordinal was made before the handler could hear of the inherited one.
    fn follows_inherited_unknown(&mut self, by: &Admitted, ordinal: u16) -> Result<bool, Damaged> {
        let version = self.cx.entry.version;
        let is_left_by_restore = |kind| match kind {
            Kind::Inherited => true,
            Kind::KeyInDoubt { .. } => version >= Version::GUARDED_REPEATS,
            Kind::Committed | Kind::Inline | Kind::Unbooked => false,
        };
        let inline_effects = by.suspended().into_iter().flat_map(|it| &it.effects);
        for (_, key) in inline_effects.filter(|(earlier, _)| *earlier < ordinal) {
            let row = self.cx.tables.get(key)?;
            if row.is_some_and(|it| {
                is_left_by_restore(it.origin.kind) && it.stage == Stage::InlineUnknown
            }) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}
