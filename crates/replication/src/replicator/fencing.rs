//! Keeps a log from leading once another has taken its place. See [`twinrun_proto::fence`].

use twinrun_proto::fence::Fence;
use twinrun_proto::{Moment, Seal};

use super::{Host, Replicator};

impl Replicator {
    /// What the workers should remember of this shard. Only a voter of a shard that serves says so, as
    /// one stray disk from a rehearsal would otherwise stop production.
    pub fn fence(&self, now: Moment, was_moved: bool) -> Option<Fence> {
        let (election, membership) = self.lineage().fencing_election(was_moved)?;
        let (shard, charter) = (self.log().shard(), self.lineage().charter());
        let fence = Fence { timeline: self.history, shard, charter, election, membership };
        (self.is_voter() && self.has_served_lately(now)).then_some(fence)
    }

    /// A worker has shown this.
    pub fn note_fence(&mut self, host: &Host, fence: Fence) {
        let is_of_another_child =
            fence.charter.is_some() && fence.charter != self.lineage().charter();
        if fence.timeline != self.history || is_of_another_child {
            return;
        }
        if self.origin.known_fence.is_none_or(|known| known.election.term < fence.election.term) {
            self.origin.known_fence = Some(fence);
        }
        self.step_down_if_shut_out(host);
    }

    /// Shuts this log out while its [cold start](crate::Lineage::unforced_cold_start) has this name.
    pub fn refuse_cold_start(&mut self, host: &Host, name: Option<Seal>) {
        self.origin.refused_start = name;
        self.step_down_if_shut_out(host);
    }

    pub fn is_cold_start_refused(&self) -> bool {
        self.origin.refused_start.is_some_and(|it| self.lineage().unforced_cold_start() == Some(it))
    }

    fn step_down_if_shut_out(&mut self, host: &Host) {
        if self.is_leader() && self.is_shut_out() {
            let shard = self.log().shard();
            tracing::error!(%shard, "a leader steps down, as its disk was replaced");
            self.consensus.step_down();
            self.follow_consensus(host);
        }
    }

    /// Whether the shard has gone on without this log. It may still catch up from one that has.
    pub fn is_shut_out(&self) -> bool {
        self.origin.known_fence.is_some_and(|fence| self.lineage().is_shut_out_by(&fence))
            || self.is_cold_start_refused()
    }
}
