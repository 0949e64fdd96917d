//! Grants an effect's attempts.

use twinrun_proto::disk::Damaged;
use twinrun_proto::effect::{Claim, Effect, Token};
use twinrun_proto::order::Declaration;
use twinrun_proto::version::Version;

use super::Effects;
use crate::entry::Deduplication;
use crate::output::AnyStatement;
use crate::rows::{EffectExtra, EffectRow, EffectStage, OpenClaim};

impl Effects<'_, '_> {
    pub(super) fn claim(
        &mut self,
        row: &mut EffectRow,
        token: Token,
        declared: Option<Declaration>,
    ) -> Result<(), Damaged> {
        self.stop_if_of_old_call(row)?;
        if !row.wants_claim() {
            return Ok(());
        }
        let declared = declared.filter(|it| it.service == row.effect.service);
        if !row.may_have_happened() {
            row.first_sent = declared.is_some().then_some(row.witnessed);
            declared.into_iter().for_each(|it| row.extras.set(EffectExtra::Declared(it)));
            self.grant(row, token);
        } else if declared.is_some_and(|it| row.is_covered_by(&it, row.witnessed)) {
            self.grant(row, token);
        }
        Ok(())
    }

    /// Release 0.5 went by the present window, and release 0.6 by the shorter of that and the first attempt's.
    pub(super) fn claim_as_earlier_release(
        &mut self,
        row: &mut EffectRow,
        token: Token,
        declared: Option<Deduplication>,
    ) -> Result<(), Damaged> {
        self.stop_if_of_old_call(row)?;
        let stores_window = self.cx.entry.version >= Version::DECLARED_FIRST_ATTEMPTS;
        let present = declared.filter(|it| it.service == row.effect.service).map(|it| it.window_s);
        let first = row.extras.get(|it| match it {
            EffectExtra::FirstWindow(first) => Some(*first),
            _ => None,
        });
        let window = if stores_window { present.min(first) } else { present };
        let is_covered = window.is_some_and(|it| row.fits_window(row.witnessed, it));
        if !row.wants_claim() || (row.may_have_happened() && !is_covered) {
            return Ok(());
        }
        if !stores_window {
            row.first_sent.get_or_insert(row.witnessed);
        } else if let (Some(window_s), None) = (present, row.first_sent) {
            row.first_sent = Some(row.witnessed);
            row.extras.set(EffectExtra::FirstWindow(window_s));
        }
        self.grant(row, token);
        Ok(())
    }

    fn grant(&mut self, row: &mut EffectRow, token: Token) {
        let granted = row.witnessed;
        row.claims.push(OpenClaim { token, granted, progress: EffectStage::Sending });
        (row.attempts, row.last_sender) = (row.attempts + 1, Some(token.worker));
        let Effect { service, request, timeout, trace, .. } = row.effect.clone();
        self.cx.output.declare(AnyStatement::Claim(Claim {
            token,
            key: row.key,
            service,
            request,
            timeout,
            granted,
            entity: row.entity.clone(),
            build: row.origin.build,
            trace,
        }));
    }
}
