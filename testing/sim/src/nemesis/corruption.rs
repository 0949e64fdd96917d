//! Keepers and workers that compute wrongly.

use std::time::Duration;

use twinrun_proto::fault::{Fault, FaultKind, Pattern};

use super::Nemesis;
use crate::{Cluster, Feature, Host, Trouble};

const KEEPER_CORRUPTIONS: [FaultKind; 7] = {
    use FaultKind::*;
    [FlipState, StaleState, ForgetId, FlipEntry, FalseMatch, FlipReply, MisjudgeLog]
};

pub(super) const WORKER_CORRUPTIONS: [FaultKind; 7] = {
    use FaultKind::*;
    [FlipRead, FlipWrite, FlipCall, WrongResult, FlipEffect, FlipOutcome, FlipLate]
};

impl Nemesis<'_> {
    pub(super) fn corrupt_keeper(&mut self, keeper: Host) {
        let (keeper, fault) =
            (self.lasting_suspect(keeper), self.corruption(&KEEPER_CORRUPTIONS, false));
        // A misjudged log does harm only in an election, and only if that log is behind.
        if fault.kind == FaultKind::MisjudgeLog {
            let (other, span) = (self.pick(&self.cluster.keepers()), self.span());
            let laggard = self.pick(&[keeper, other]);
            self.cluster.isolate(&[laggard]);
            self.cluster.load(5, Duration::ZERO, span);
            self.pass(span);
            self.cluster.heal();
            self.inject(keeper, Fault::always(fault.kind));
            let leader = self.pick(&self.cluster.keepers());
            return self.pause(leader);
        }
        // A comparison can pass wrongly only if there is a mismatch to miss.
        if fault.kind == FaultKind::FalseMatch {
            let kind = self.pick(&WORKER_CORRUPTIONS[..4]);
            let mismatch = Fault { pattern: Pattern::Mask, ..Fault::always(kind) };
            self.inject(self.bad_worker, mismatch);
        }
        self.inject(keeper, fault);
    }

    pub(super) fn corrupt_worker(&mut self) {
        let is_one_of_many = self.cluster.plan.troubles.contains(&Trouble::Epidemic);
        let fault = self.corruption(&WORKER_CORRUPTIONS, is_one_of_many);
        if self.cluster.plan.has(Feature::Tariffs) {
            let of_copy = Fault { kind: FaultKind::FlipShared, entity: None, ..fault.clone() };
            self.inject(self.bad_worker, of_copy);
        }
        self.inject(self.bad_worker, fault);
    }

    /// Only masks are sure to differ between machines.
    pub(super) fn corruption(&mut self, kinds: &[FaultKind], is_one_of_many: bool) -> Fault {
        let patterns = [Pattern::Mask, Pattern::Bit, Pattern::Zero];
        let pattern = self.pick(if is_one_of_many { &patterns[..1] } else { &patterns });
        let account = Cluster::account(&self.cluster.random_account());
        let entity = self.pick(&[None, None, Some(account)]);
        let (rate, count) = (self.pick(&[0.1, 0.5, 1.0]), self.pick(&[None, None, Some(1)]));
        Fault { rate, count, entity, pattern, ..Fault::always(self.pick(kinds)) }
    }
}
