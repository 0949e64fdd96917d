//! The bad endings that the promises allow. Each needs a fault that met that very call or effect.

use std::time::Duration;

use twinrun_check::{Answer, Call, Operation};
use twinrun_proto::NodeId;
use twinrun_proto::effect::EffectKey;

use crate::{Cluster, Failure};

/// How long an inline payout waits to be sent.
const PAYOUT_TIMEOUT: Duration = <twinrun_ledger::BankPayout as twinrun_handler::Effect>::TIMEOUT;

impl Cluster {
    /// The bank or a restore put it in doubt, or a process was ended while it had a claim on it.
    pub(crate) fn may_be_unknown(&self, key: EffectKey) -> bool {
        let mut claims = self.world.network.claims.get(&key).into_iter().flatten();
        self.outside.doubted.contains(&key)
            || claims.any(|token| self.workers.iter().any(|worker| worker.has_died_with(token)))
    }

    /// A deterministic handler diverges only on a crew that has a corrupt worker.
    pub(crate) fn may_diverge(&self, crews: &[Vec<NodeId>]) -> bool {
        let is_corrupt =
            |node: &NodeId| self.workers.iter().any(|it| it.was_corrupt && it.node.id() == *node);
        crews.iter().all(|crew| crew.iter().any(is_corrupt))
    }

    pub(crate) fn check_rejections(&self) -> Result<(), Failure> {
        let has_no_cause = |call: &&Call| match &call.answer {
            Answer::Diverged { crews, .. } => !self.may_diverge(crews),
            Answer::Failed => !self.may_be_withdrawn(call),
            _ => false,
        };
        match self.record.history.calls.iter().find(has_no_cause) {
            Some(call) => Err(Failure::new("Replies", format!("no fault explains {call:?}"))),
            None => self.check_errands_ends(),
        }
    }

    /// An inline payout that could not be sent for its whole timeout leaves its key unused. But if a
    /// cancellation came too late for it, that caller waits for an outcome, so it fails.
    fn may_be_withdrawn(&self, call: &Call) -> bool {
        let repeats = self.record.history.calls.iter().filter(|it| it.key == call.key);
        let began = repeats.map(|it| it.sent).min().unwrap_or(call.sent);
        matches!(call.operation, Operation::PayoutNow { .. })
            && self.record.cancelled.contains(&call.key)
            && Duration::from_micros(call.answered - began) >= PAYOUT_TIMEOUT
            && self.payouts().iter().all(|payout| payout.reference != call.key)
    }
}
