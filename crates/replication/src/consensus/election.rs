//! Whose votes elect a leader.

use twinrun_proto::{NodeId, Quorum};

use crate::Membership;
use crate::entry::Vote;
use crate::membership::{ABSENT, ReplicaId, Role};
use crate::message::Candidacy;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victory {
    /// A majority of the seats, each by the very process that the membership lists as its voter.
    Majority,
    /// Any processes of a [cold quorum](Quorum::cold). One of them may have an old disk, or be a clone.
    Cold,
}

impl Victory {
    /// The membership with which the term begins, if it needs a new one. That has no voters, so
    /// nothing can commit, and no majority can elect, until it is secured.
    pub fn first_membership(
        self,
        before: &Membership,
        supporters: &[ReplicaId],
        is_forced: bool,
    ) -> Option<Membership> {
        (self == Self::Cold).then(|| succession(before, supporters, is_forced))
    }
}

/// What the directory's placement adds to an election.
pub struct Holders<'a> {
    /// They stand in for the electors of a group that has none yet. A forced campaign needs both.
    pub founders: &'a [NodeId],
    /// Of the shard while it has all its replicas.
    pub at_rest: Quorum,
    /// Whether a holder with no log may have lost one.
    pub need_logs: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Campaign {
    pub candidacy: Candidacy,
    /// The nodes that a forced campaign does without.
    pub excused: Vec<NodeId>,
    /// The processes whose pre-votes began this election.
    pub pre_voters: Vec<ReplicaId>,
    /// One for each other node at most, in the order of their IDs.
    votes: Vec<(ReplicaId, Vote)>,
}

impl Campaign {
    pub fn new(candidacy: Candidacy, excused: Vec<NodeId>) -> Self {
        Self { candidacy, excused, pre_voters: Vec::new(), votes: Vec::new() }
    }

    /// A vote counts only from a process that was running when the election began. Otherwise a candidate
    /// could collect the word of several keepers that were faulty one after another.
    pub fn record(&mut self, membership: &Membership, voter: ReplicaId, vote: Vote) {
        let was_running = membership.is_elector(voter) || self.pre_voters.contains(&voter);
        if !was_running && !self.candidacy.is_pre_vote {
            return;
        }
        match self.votes.binary_search_by_key(&voter.node, |(voter, _)| voter.node) {
            Ok(at) if membership.is_elector(self.votes[at].0) => {}
            Ok(at) => self.votes[at] = (voter, vote),
            Err(at) => self.votes.insert(at, (voter, vote)),
        }
    }

    pub fn votes(&self) -> Vec<Vote> {
        self.votes.iter().map(|(_, vote)| *vote).collect()
    }

    /// The candidate, and then those who have voted for it.
    pub fn supporters(&self) -> Vec<ReplicaId> {
        let voters = self.votes.iter().map(|(voter, _)| *voter);
        [self.candidacy.candidate].into_iter().chain(voters).collect()
    }

    pub fn victory(&self, membership: &Membership, holders: &Holders) -> Option<Victory> {
        if !self.candidacy.is_forced {
            // A node with no seat is asked only whether it knows of a recovery, and an empty disk cannot.
            let is_informed = |(voter, vote): &&(ReplicaId, Vote)| {
                vote.last.index > 0
                    || !holders.need_logs
                    || !membership.is_founded()
                    || membership.seat_of(voter.node).is_some()
            };
            let informed = self.votes.iter().filter(is_informed).map(|(voter, _)| *voter);
            let informed: Vec<_> = informed.chain([self.candidacy.candidate]).collect();
            return victory(membership, holders, &informed);
        }
        let supporters = self.supporters();
        let is_heard = |node| supporters.iter().any(|it| it.node == node);
        let seated = membership.electors().map(|it| it.node);
        let mut nodes = holders.founders.iter().copied().chain(seated);
        let has_all = nodes.all(|node| is_heard(node) || self.excused.contains(&node));
        (has_all && supporters.len() >= Quorum::ONE_IS_SOUND).then_some(Victory::Cold)
    }
}

fn victory(
    membership: &Membership,
    holders: &Holders,
    supporters: &[ReplicaId],
) -> Option<Victory> {
    if membership.has_majority_in(supporters) {
        return Some(Victory::Majority);
    }
    if !membership.is_founded() {
        let is_heard = |node: &NodeId| supporters.iter().any(|it| it.node == *node);
        let founders = holders.founders;
        let has_all = founders.len() >= Quorum::ONE_IS_SOUND && founders.iter().all(is_heard);
        return has_all.then_some(Victory::Cold);
    }
    // While all its electors were down, a forced recovery may have gone on from holders that had lost their seats.
    let may_be_given_up = supporters.len() < holders.at_rest.cold()
        && !supporters.iter().any(|it| membership.is_elector(*it));
    (membership.has_cold_quorum_in(supporters) && !may_be_given_up).then_some(Victory::Cold)
}

/// Every seat is vacant, and names the supporter of its node, if there is one. A founding or a forced
/// election has a seat for each supporter, and no others.
fn succession(before: &Membership, supporters: &[ReplicaId], is_forced: bool) -> Membership {
    let (mut after, is_anew) = (before.clone(), is_forced || !before.is_founded());
    for seat in before.electors() {
        let role = if is_anew { Role::Learner } else { Role::Standby };
        after.set(ReplicaId { incarnation: ABSENT, ..seat }, role);
    }
    let heard = supporters.iter().filter(|it| !before.is_fenced(it.disk));
    let seated = heard.filter(|it| is_anew || before.seat_of(it.node).is_some());
    seated.take(Quorum::MOST_SEATS).for_each(|supporter| after.set(*supporter, Role::Standby));
    after
}

#[cfg(test)]
mod tests {
    use super::Victory::{Cold, Majority};
    use super::*;
    use crate::membership::tests::{membership, replica, replicas};

    fn outcome(size: usize, members: &Membership, supporters: &str) -> Option<Victory> {
        let founders: Vec<_> = replicas("a1 b1 c1 d1 e1").iter().map(|it| it.node).collect();
        let holders =
            Holders { founders: &founders[..size], at_rest: Quorum::of(size), need_logs: true };
        victory(members, &holders, &replicas(supporters))
    }

    #[test]
    fn a_majority_of_processes_or_one_node_more_elects() {
        for (size, members, supporters, expected) in [
            (3, "a1 b1 c1", "a1 c1", Some(Majority)),
            (3, "a1 b1 c1", "a1 c2", None),
            (3, "a1 b1 c1", "a1 b2 c2", Some(Cold)),
            (3, "a1 b1 c1", "a2 b2 C2", Some(Cold)),
            (3, "a1 b1 c1", "a1 B2 C2", None),
            (3, "a1 b1; c1", "a1 b1", Some(Majority)),
            (3, "a1 b1; c1", "a1 c1", None),
            (3, "a1 b1; c1", "a1 b2", None),
            (3, "a1 b1 c1 d1", "b1 c1 d1", Some(Majority)),
            (3, "a1 b1 c1 d1", "b1 c1 d2", None),
            (3, "a1 b1 c1 d1", "b1 d1", None),
            (3, "a1 b1 c1/d1", "a1 b1", Some(Majority)),
            (3, "a1 b1 c1/d1", "b1 c1 d1", Some(Majority)),
            (3, "a1 b1 c1/d1", "a1 c1", None),
            (3, "a1 b1 c1/d1", "c1 d1", None),
            (3, "a1 b1 c1/d1", "a1 b2 c1", None),
            (5, "a1 b1 c1 d1 e1/f1", "a1 b1 c1", Some(Majority)),
            (5, "a1 b1 c1 d1 e1/f1", "a1 e1 f1", None),
            (5, "a1 b1 c1 d1 e1/f1", "a1 b1 f1", None),
            (3, "; a1 b1 c1 d1", "b1 c1 d1", None),
            (3, "a1 b1", "a1 b2", Some(Cold)),
            (3, "a1 b1", "a1 B2", Some(Cold)),
            (3, "a1 b1", "a2 b2", None),
            (3, "a1 b1", "a2 B2", None),
            (3, "a1 b1", "a2 b2 C2", Some(Cold)),
            (3, "a1 b1", "a2 B2 c2", Some(Cold)),
            (3, "a1 b1", "a1 c1", None),
            (3, "; a1 b1 c1", "a1 b1", None),
            (3, "", "a1 b1", None),
            (3, "", "a1 b1 c1", Some(Cold)),
            // Release 0.6 left these in the middle of a move.
            (3, "a1 b1; c1 d1", "a2 b2 c2", None),
            (3, "a1 b1; c1 d1", "a2 b2 c2 d2", Some(Cold)),
            (3, "b1; a1 c1 d1", "a2 b2 c2 d2", Some(Cold)),
            (3, "a1 b1; c1 d1 e1", "b2 c2 d2 e2", None),
            (3, "a1 b1; c1 d1 e1", "a2 b2 c2 d2 e2", Some(Cold)),
            (5, "; a1 b1 c1 d1 e1", "b2 c2 d2 e2", Some(Cold)),
            (5, "a1 b1 c1; d1 e1", "b2 c2 d2 e2", Some(Cold)),
            (5, "a1 b1 c1 d1 e1", "a1 b1", None),
            (5, "a1 b1 c1 d1 e1", "a1 b1 e1", Some(Majority)),
            (5, "a1 b1 c1 d1 e1", "a1 b1 e2", None),
            (5, "a1 b1 c1 d1 e1", "a2 b2 c2 E2", Some(Cold)),
            (5, "a1 b1 c1 d1 e1", "a2 b2 D2 E2", None),
            (5, "a1 b1 c1 d1 e1", "a2 b2 c2 D2 E2", Some(Cold)),
            (5, "a1 b1 c1 d1 e1", "a2 b2 c2 f2", None),
            (5, "a1 b1 c1 d1 e1 f1", "a2 b2 c2 d2", None),
            (5, "a1 b1 c1", "a1 b2 c2", Some(Cold)),
            (5, "a1 b1 c1", "a2 b2 c2", None),
            (5, "a1 b1 c1", "a2 b2 c2 e2", Some(Cold)),
            (5, "", "a1 b1 c1 d1", None),
            (5, "", "a1 b1 c1 d1 e1", Some(Cold)),
        ] {
            let found = outcome(size, &membership(members), supporters);
            assert_eq!(found, expected, "{supporters} under {members}");
        }
    }

    #[test]
    fn a_fenced_disk_is_not_heard() {
        let mut members = membership("a1 b1");
        members.set(replica("B2"), Role::Voter);
        assert_eq!(outcome(3, &members, "a1 b3"), None);
        assert_eq!(outcome(3, &members, "a1 B3"), Some(Cold));
    }

    #[test]
    fn a_cold_election_keeps_every_seat_and_a_forced_one_only_its_supporters() {
        let (before, supporters) = (membership("a1 b1 c1 d1 e1"), replicas("a2 b1 c2 d2 f2"));
        let seats =
            |is_forced| Vec::from_iter(succession(&before, &supporters, is_forced).electors());
        assert_eq!(seats(false), replicas("a2 b1 c2 d2 e0"));
        assert_eq!(seats(true), supporters);
    }
}
