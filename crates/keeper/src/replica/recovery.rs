//! A replica's part in an operator's forced recovery.

use twinrun_proto::admin::RecoveryOrder;
use twinrun_proto::{Moment, TokenId};
use twinrun_replication::VotingStatus;
use twinrun_replication::membership::DiskId;
use twinrun_shard::split::KeptKey;

use super::Replica;
use crate::recovery::ReplicaReport;

impl Replica {
    pub fn report(&mut self, now: Moment) -> ReplicaReport {
        let (can_apply, tables) = (self.can_apply(), &mut self.state.tables);
        let rows = can_apply.then(|| tables.layout().ok().zip(tables.get(&KeptKey).ok())).flatten();
        let (layout, kept) = rows.unzip();
        ReplicaReport {
            lineage: self.replicator.lineage().clone(),
            membership: self.replicator.log().membership().cloned().unwrap_or_default(),
            disk: DiskId(self.replicator.log().ballot().disk),
            counts_for_nothing: self.replicator.abstains()
                || self.replicator.standing(now) == VotingStatus::Fenced,
            has_leader: self.has_leader(now),
            is_serving: self.leader.is_some(),
            is_replaying: self.has_entries_to_apply(),
            layout: layout.as_deref().cloned(),
            kept: kept.flatten(),
        }
    }

    /// The error says why the order no longer fits this replica.
    pub fn force_recovery(
        &mut self,
        now: Moment,
        order: RecoveryOrder,
        token: Option<TokenId>,
    ) -> Result<(), String> {
        let shard = self.shard;
        if self.has_leader(now) {
            // A repeat of an order that has succeeded must not be reported as a failure.
            return Ok(());
        }
        if self.replicator.log().last() != order.source {
            return Err(format!("the log of shard {shard} has changed since the roll call"));
        }
        tracing::warn!(%shard, "an operator forces recovery");
        self.recovered_by = token;
        self.replicator.force_election(now, order);
        Ok(())
    }

    fn has_leader(&self, now: Moment) -> bool {
        matches!(self.replicator.standing(now), VotingStatus::Voter | VotingStatus::Learner)
    }
}
