//! A leader's word that its shard no longer needs a keeper's replica, which may then be deleted.

use twinrun_proto::NodeId;
use twinrun_proto::disk::LogId;
use twinrun_replication::Lineage;

use super::Replica;
use crate::peer::replica::Discharge;

impl Replica {
    /// The last entry that the store holds under a proof, and the lineage up to there.
    pub fn proven(&self) -> (LogId, Lineage) {
        let last = self.state.head().last_entry();
        (last, self.replicator.lineage_through(last))
    }

    pub fn last_index(&self) -> u64 {
        self.replicator.log().last().index
    }

    /// From a leader that serves, if its committed membership does without the keeper.
    pub fn discharge(&self, keeper: NodeId) -> Option<Discharge> {
        let membership = self.replicator.settled_membership().filter(|_| self.leader.is_some())?;
        let is_needed = self.replicator.placement().is_held_by(keeper)
            || membership.electors().any(|elector| elector.node == keeper);
        let ((proven, lineage), term_ends) = (self.proven(), self.state.term_ends().clone());
        (!is_needed).then_some(Discharge { shard: self.shard, keeper, proven, lineage, term_ends })
    }

    /// Whether that leader's log continues this one, and so holds every commit that is here.
    pub fn is_discharged_by(&self, discharge: &Discharge, keeper: NodeId) -> bool {
        (discharge.shard, discharge.keeper) == (self.shard, keeper)
            && self.replicator.log().last() <= discharge.proven
            && !discharge.lineage.gave_up(self.replicator.log().last())
            && discharge.lineage.supersedes(&self.proven().1)
    }
}
