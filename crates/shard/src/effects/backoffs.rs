//! Carries a service's `Retry-After` from a withdrawn inline effect to its repeat.

use twinrun_proto::disk::Damaged;
use twinrun_proto::version::Version;

use super::Effects;
use crate::rows::{Backoffs, BackoffsKey, EffectRow};

impl Effects<'_, '_> {
    pub(super) fn keep_backoff(&mut self, withdrawn: &EffectRow) -> Result<(), Damaged> {
        let EffectRow { key, entity, not_before, witnessed: now, .. } = withdrawn;
        if not_before <= now || self.cx.entry.version < Version::KEPT_BACKOFFS {
            return Ok(());
        }
        let mut slot = self.cx.tables.open(&BackoffsKey(entity))?;
        let mut kept = slot.row.take().map(|it| it.not_before).unwrap_or_default();
        kept.retain(|(_, until)| until > now);
        kept.push((*key, *not_before));
        slot.row = Some(Backoffs { entity: entity.clone(), not_before: kept });
        self.cx.tables.save(&slot);
        Ok(())
    }

    pub(super) fn resume_backoff(&mut self, issued: &mut EffectRow) -> Result<(), Damaged> {
        if self.cx.entry.version < Version::KEPT_BACKOFFS {
            return Ok(());
        }
        let mut slot = self.cx.tables.open(&BackoffsKey(&issued.entity))?;
        let Some(Backoffs { not_before: kept, .. }) = &mut slot.row else { return Ok(()) };
        if let Some(at) = kept.iter().position(|(key, _)| *key == issued.key) {
            issued.not_before = kept.remove(at).1;
            issued.detail = "the pause after its last attempt has not ended".into();
        }
        kept.retain(|(_, until)| *until > issued.issued);
        slot.row.take_if(|it| it.not_before.is_empty());
        self.cx.tables.save(&slot);
        Ok(())
    }
}
