//! When a leader's last membership is *secured*: no election under an earlier one can succeed any more.
//!
//! With voters, that takes a majority of them. A cold election leaves none, and its entry must shut out
//! two kinds of rival:
//!
//! - A cold quorum. It meets any majority in a sound node, so a majority must have the entry on disk.
//! - A majority of listed processes, of which one may be a clone's twin. It meets any cold quorum in a sound
//!   node, so a cold quorum must refuse older logs. But a process that restarts is no longer listed. So it is
//!   enough that a supporter *pledges* that from memory, and one that is far behind delays nobody.

use twinrun_proto::NodeId;
use twinrun_proto::disk::LogId;

use super::Consensus;
use crate::Membership;
use crate::membership::ReplicaId;
use crate::message::Body;

/// What the winner of a cold election waits for, besides a majority of disks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Backing {
    /// The supporters whose pledge is not enough.
    indispensable: Vec<ReplicaId>,
    pledged: Vec<ReplicaId>,
}

impl Consensus {
    /// As the leader: who has the last membership, and an entry of this term, on disk.
    pub fn holding(&self) -> Vec<ReplicaId> {
        let Some(leader) = &self.leader else { return Vec::new() };
        let needed = leader.first.max(self.log.membership_index());
        let others = leader.progress.values().filter_map(|it| Some((it.replica?, it.durable)));
        let all = others.chain([(self.me, self.log.durable())]);
        all.filter(|(_, durable)| *durable >= needed).map(|(replica, _)| replica).collect()
    }

    /// As the leader: whether it may make its next change.
    pub fn is_secured(&self) -> bool {
        self.would_be_secured_by(&self.holding())
    }

    /// The same, if just these were [`holding`](Self::holding).
    pub fn would_be_secured_by(&self, holding: &[ReplicaId]) -> bool {
        let (Some(leader), Some(members)) = (&self.leader, self.log.membership()) else {
            return false;
        };
        if members.can_commit() {
            return members.has_majority_in(holding);
        }
        let Backing { indispensable, pledged } = &leader.backing;
        // Only the named processes count, as those all ran at one time. Later ones could be faulty in turn.
        let refusing = members.named().filter(|it| holding.contains(it) || pledged.contains(it));
        is_on_majority_of_disks(members, holding)
            && refusing.count() >= members.quorum().cold()
            && indispensable.iter().all(|it| holding.contains(it))
    }

    /// As a cold winner, asks the supporters that lack its first entry for their pledges. Returns whether
    /// it did. It waits until that entry can no longer be lost, or they would refuse every log that is left.
    pub fn ask_for_pledges(&mut self) -> bool {
        let (Some(leader), Some(members)) = (&self.leader, self.log.membership()) else {
            return false;
        };
        if members.can_commit() {
            return false;
        }
        let (holding, first) = (self.holding(), LogId { term: self.term(), index: leader.first });
        let is_due = is_on_majority_of_disks(members, &holding);
        let Backing { indispensable, pledged } = &leader.backing;
        let others = members.named().filter(|it| is_due && *it != self.me && !holding.contains(it));
        let asked: Vec<_> =
            others.filter(|it| !indispensable.contains(it) && !pledged.contains(it)).collect();
        asked.iter().for_each(|supporter| self.send(supporter.node, Body::AskPledge(first)));
        !asked.is_empty()
    }

    /// Whether it has pledged to refuse logs that are as old as its own.
    pub fn is_behind_pledge(&self) -> bool {
        self.log.last() < self.pledge
    }

    pub(super) fn give_pledge(&mut self, leader: NodeId, first: LogId) {
        self.pledge = first;
        self.send(leader, Body::Pledge(self.me, first));
    }

    pub(super) fn handle_pledge(&mut self, supporter: ReplicaId, to: LogId) {
        let term = self.term();
        if let Some(leader) = &mut self.leader
            && to == (LogId { term, index: leader.first })
            && let Err(at) = leader.backing.pledged.binary_search(&supporter)
        {
            leader.backing.pledged.insert(at, supporter);
        }
    }

    /// For a cold winner, before it logs the `first` membership of its term.
    pub(super) fn backing_for(&self, first: &Membership, is_forced: bool) -> Backing {
        // A second founding can do without a keeper only if all the others would know of this one.
        // The keepers that a recovery has given up must likewise be refused by any other that they ask.
        let all_must_know = is_forced || self.has_never_had_voters();
        let is_of_pair =
            |it: &ReplicaId| self.log.live_memberships().any(|all| all.has_in_pair(it.disk));
        let indispensable = first.named().filter(|it| all_must_know || is_of_pair(it)).collect();
        Backing { indispensable, pledged: Vec::new() }
    }

    /// A restored or migrated log has commits from before its first membership.
    fn has_never_had_voters(&self) -> bool {
        let committed = self.log.committed().index;
        let is_inherited = self.log.membership_at(committed).is_some_and(|it| !it.is_founded());
        (committed == 0 || is_inherited)
            && self.log.live_memberships().all(|it| it.voters().next().is_none())
    }
}

fn is_on_majority_of_disks(members: &Membership, holding: &[ReplicaId]) -> bool {
    members.named().filter(|it| holding.contains(it)).count() >= members.quorum().majority()
}
