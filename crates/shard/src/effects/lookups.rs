//! Settles an unknown effect by asking its service what became of it.
//!
//! Each lookup is a send to the effect's outcome handler. One worker asks the service, and all the
//! copies judge that answer. A final one settles the effect just as a handler's settlement does, so a
//! refund still waits until no claim can be used, and a late answer is still compared with it.

use twinrun_proto::disk::{Damaged, TERMS_PER_RECOVERY};
use twinrun_proto::effect::{BY_LOOKUP, EffectKey, LookupBody, LookupResult, Settlement};
use twinrun_proto::request::Purpose;
use twinrun_proto::version::Version;

use super::{EffectRow, Effects, Row};
use crate::output::Note;
use crate::rows::{EffectExtra, Lookups};
use crate::tables::Tables;

impl Tables {
    /// Whether a send is a lookup that was posted before its effect ended, or was left to an operator.
    pub fn is_called_off_lookup(&mut self, purpose: Purpose) -> Result<bool, Damaged> {
        let Purpose::Lookup(key) = purpose else { return Ok(false) };
        Ok(self.get(&key)?.is_none_or(|row| row.lookups().is_none()))
    }
}

impl Effects<'_, '_> {
    /// An earlier release's row does not show whether an operator has discarded its outcome handler,
    /// which must then not run again by itself. So only new effects are looked up.
    pub(super) fn allow_lookups(&self, issued: &mut EffectRow) {
        if self.cx.entry.version >= Version::EFFECT_LOOKUPS {
            let recoveries = match self.cx.entry.version >= Version::MARKED_RERUNS {
                true => Lookups::UNCOUNTED,
                false => self.cx.entry.term / TERMS_PER_RECOVERY,
            };
            let lookups = Lookups { recoveries, ..Lookups::default() };
            issued.extras.set(EffectExtra::Lookups(lookups));
        }
    }

    /// Under release 0.5 a forced recovery logged nothing for each effect, so each finds out when it
    /// next changes.
    pub(super) fn end_lookups_if_recovered(&self, row: &mut EffectRow) {
        let Some(lookups) = row.lookups_mut().filter(|it| is_counted(it)) else { return };
        if lookups.recoveries != self.cx.entry.term / TERMS_PER_RECOVERY {
            row.end_lookups();
        } else if self.cx.entry.version >= Version::MARKED_RERUNS {
            lookups.recoveries = Lookups::UNCOUNTED;
        }
    }

    /// Has those effects find out now. Their counts would mean nothing to a split's child.
    pub fn prepare_for_handover(&mut self) -> Result<(), Damaged> {
        let entry = self.cx.entry;
        if entry.version < Version::MARKED_RERUNS || entry.term < TERMS_PER_RECOVERY {
            return Ok(());
        }
        self.change_each(|row| row.lookups().is_some_and(is_counted), |_| {})
    }

    pub(super) fn look_up(&mut self, row: &mut EffectRow) -> Result<(), Damaged> {
        let Some(lookups) = row.lookup_due().and(row.lookups_mut()) else { return Ok(()) };
        lookups.is_open = true;
        let body = match self.cx.entry.version >= Version::ADDRESSED_LOOKUPS {
            true => LookupBody::encode(&row.effect),
            false => row.effect.memo.clone(),
        };
        let handler = row.effect.on_outcome.clone();
        self.post_to_entity(row, handler, Purpose::Lookup(row.key), body).map(drop)
    }

    /// With no result, the effect names no lookup, or an operator has discarded it.
    pub fn looked_up(
        &mut self,
        key: EffectKey,
        result: Option<LookupResult>,
    ) -> Result<(), Damaged> {
        self.change_effect(key, |this, row| {
            let Some((lookups, LookupResult { performed, evidence })) =
                row.lookups_mut().zip(result)
            else {
                row.end_lookups();
                return Ok(Row::Keep);
            };
            (lookups.count, lookups.is_open) = (lookups.count.saturating_add(1), false);
            lookups.evidence.clone_from(&evidence);
            if let Some(performed) = performed {
                if !lookups.is_routine {
                    this.cx
                        .output
                        .note(Note::Notable(key, "an effect's lookup has a final answer"));
                }
                let (by, note, at) = (BY_LOOKUP.into(), evidence, this.cx.entry.at);
                this.take_services_word(row, Settlement { performed, by, note, at });
            }
            Ok(Row::Keep)
        })
    }
}

fn is_counted(lookups: &Lookups) -> bool {
    lookups.recoveries != Lookups::UNCOUNTED
}
