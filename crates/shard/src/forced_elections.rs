//! Tells a forced recovery that no leader has acted on from one that an earlier release has finished.
//!
//! Releases up to 0.4 kept no count of the recoveries that they had acted on, so the count alone would
//! make each of theirs look new.

use twinrun_proto::disk::{Damaged, TERMS_PER_RECOVERY};
use twinrun_proto::version::Version;

use crate::context::Context;
use crate::rows::{ForcedInKey, SalvageKey};
use crate::tables::Tables;

/// `last_term` is that of the entry before this one.
#[inline]
pub fn note_entry(cx: &mut Context, last_term: u64) -> Result<(), Damaged> {
    let is_forced = cx.entry.term / TERMS_PER_RECOVERY > last_term / TERMS_PER_RECOVERY;
    if is_forced && cx.entry.version >= Version::LOGGED_RECOVERIES {
        let slot = cx.tables.open(&ForcedInKey)?;
        cx.tables.replace(&slot, Some(&cx.entry.term));
    }
    Ok(())
}

impl Tables {
    /// Whether a leader has yet to act on the last of its log's `recoveries`.
    pub fn has_new_recovery(&mut self, recoveries: u64) -> Result<bool, Damaged> {
        let acted_on = self.get(&SalvageKey)?.unwrap_or_default().recoveries;
        Ok(recoveries > acted_on && (acted_on > 0 || self.get(&ForcedInKey)?.is_some()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rig::Rig;

    #[test]
    fn a_recovery_is_new_only_if_it_was_forced_after_the_upgrade() {
        for is_led_between in [false, true] {
            let mut rig = Rig::new();
            (rig.version, rig.term) = (Version::RELEASE_0_4, TERMS_PER_RECOVERY);
            rig.apply(Vec::new());
            rig.version = Version::RELEASE_0_6;
            if is_led_between {
                rig.term += 1;
                rig.apply(Vec::new());
            }
            assert!(!rig.state.tables.has_new_recovery(1).unwrap());

            rig.term = 2 * TERMS_PER_RECOVERY;
            rig.apply(Vec::new());
            assert!(rig.state.tables.has_new_recovery(2).unwrap());
        }
    }
}
