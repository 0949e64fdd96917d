//! A replica's part in an operator's forced recovery.

use twinrun_proto::admin::RecoveryOrder;
use twinrun_proto::commits::FeedPosition;
use twinrun_proto::version::Version;
use twinrun_proto::{Moment, Sealed, TokenId};
use twinrun_replication::VotingStatus;
use twinrun_replication::membership::DiskId;
use twinrun_shard::entry::{Entry, Item, KeyStep};
use twinrun_shard::history::proven_feed_end;
use twinrun_shard::split::KeptKey;

use super::{Local, Replica};
use crate::env::Env;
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
            has_store: self.has_store(),
            layout: layout.as_deref().map(|it| it.clone().without_parents_slots(self.shard)),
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
        // Its denials are known only once they are applied.
        if order.lacks_majority && self.has_entries_to_apply() {
            return Err(format!("the log of shard {shard} is still being read, so try again"));
        }
        tracing::warn!(%shard, "an operator forces recovery");
        self.recovered_by = token;
        self.proven_before_recovery = self.proven_without_recovery();
        let payload = order.lacks_majority.then(|| self.revocation_of_denials()).flatten();
        self.replicator.force_election(now, order, payload);
        Ok(())
    }

    /// The unproven end of the log may be a cut-off leader's, whose successor has committed a key that it
    /// denies. The entry that proves that end takes those answers back, so no crash can come in between.
    fn revocation_of_denials(&self) -> Option<Vec<u8>> {
        let denied = Vec::from_iter(self.state.pending.iter().flat_map(|it| it.denied.clone()));
        (!denied.is_empty()).then(|| {
            let (items, mut payload) =
                (vec![Item::Keys(KeyStep::Revoke(Sealed::new(denied)))], Vec::new());
            Entry { version: Version::REVOKED_DENIALS, items, ..Entry::default() }
                .encode_into(&mut payload);
            payload
        })
    }

    /// `None` if an earlier forced election, whose losses have no marks yet, may have proven some of it.
    fn proven_without_recovery(&mut self) -> Option<FeedPosition> {
        let (can_apply, recoveries) = (self.can_apply(), self.replicator.lineage().recoveries());
        let tables = &mut self.state.tables;
        (can_apply && !tables.has_new_recovery(recoveries).ok()?)
            .then(|| proven_feed_end(tables).ok())?
    }

    /// Its log is of no use without a store, and no leader is about to send it one.
    pub fn may_be_emptied(&self, now: Moment) -> bool {
        !self.has_store() && !self.has_leader(now)
    }

    /// The empty replica takes no charter, which would only name the lost fork again.
    pub fn emptied(self, env: &Env, local: &mut Local) -> Self {
        let (shard, placement) = (self.shard, self.replicator.placement().clone());
        tracing::warn!(%shard, "an operator empties a replica that has no store");
        self.remove_files(local);
        let mut empty = Self { unstarted: None, ..Self::open(env, local, shard, placement) };
        empty.replicator.note_founded();
        empty
    }

    /// A damaged store counts, and so does none at all while the log has every entry from the first.
    fn has_store(&self) -> bool {
        self.state.head().index() > 0
            || self.replicator.log().base().index == 0 && self.replicator.log().last().index > 0
    }

    fn has_leader(&self, now: Moment) -> bool {
        matches!(self.replicator.standing(now), VotingStatus::Voter | VotingStatus::Learner)
    }
}
