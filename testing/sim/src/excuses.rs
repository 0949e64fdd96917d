//! The bad endings that the promises allow. Each needs a fault that met that very call or effect.

use twinrun_check::{Answer, Call};
use twinrun_proto::NodeId;
use twinrun_proto::admin::EffectInfo;
use twinrun_proto::effect::EffectKey;

use crate::{Cluster, Failure};

impl Cluster {
    /// The bank or a restore put it in doubt, or a process was ended while it had a claim on it.
    pub(crate) fn may_be_unknown(&self, key: EffectKey) -> bool {
        let mut claims = self.world.network.claims.get(&key).into_iter().flatten();
        self.outside.doubted.contains(&key)
            || claims.any(|token| self.workers.iter().any(|worker| worker.has_died_with(token)))
    }

    /// `recover` cannot tell two voters beside an empty disk from two that it has replaced before. So it
    /// doubts the effects that were open, and withholds those that the open work leads to.
    pub(crate) fn may_be_doubted_by_recovery(&self, effect: &EffectInfo) -> bool {
        let is_withheld = !self.world.network.claims.contains_key(&effect.key);
        self.record.vouched_by.is_some_and(|time| effect.issued <= time || is_withheld)
    }

    /// A deterministic handler diverges only on a crew that has a corrupt worker.
    pub(crate) fn may_diverge(&self, crews: &[Vec<NodeId>]) -> bool {
        let is_corrupt =
            |node: &NodeId| self.workers.iter().any(|it| it.was_corrupt && it.node.id() == *node);
        crews.iter().all(|crew| crew.iter().any(is_corrupt))
    }

    /// Whether a send may be parked for this reason after an inline effect, and so for good. The list
    /// names no crews, but crews in a row share no machine.
    pub(crate) fn may_be_stranded(&self, reason: &str) -> bool {
        reason == "diverged" && self.workers.iter().filter(|it| it.was_corrupt).count() > 1
    }

    pub(crate) fn check_rejections(&self) -> Result<(), Failure> {
        let has_no_cause = |call: &&Call| match &call.answer {
            Answer::Diverged { crews, .. } => !self.may_diverge(crews),
            Answer::Failed => true,
            _ => false,
        };
        match self.record.history.calls.iter().find(has_no_cause) {
            Some(call) => Err(Failure::new("Replies", format!("no fault explains {call:?}"))),
            None => self.check_errands_ends(),
        }
    }
}
