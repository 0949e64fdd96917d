//! Whose votes elect a leader.

use twinrun_proto::view::REPLICAS;
use twinrun_proto::{NodeId, Quorum};

use crate::Membership;
use crate::entry::Vote;
use crate::membership::{ReplicaId, Role};
use crate::message::Candidacy;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victory {
    /// Two voters, each the very process that the membership lists.
    Majority,
    /// All but one of four or more electors, each the very process that the membership lists.
    AllButOne,
    /// Some process of every elector's node. Any one of them may have an old disk, or be a clone.
    /// If none is the listed process, three nodes vote, even if only two are electors. The third
    /// must have a log.
    Unanimous,
}

impl Victory {
    /// The membership with which the term begins, if it needs a new one. That has too few voters, so
    /// nothing can commit, and no majority can elect, until the supporters have it on their disks.
    pub fn first_membership(
        self,
        before: &Membership,
        supporters: &[ReplicaId],
        is_forced: bool,
    ) -> Option<Membership> {
        match self {
            Self::Majority => None,
            Self::AllButOne => Some(demote_absent(before, supporters)),
            Self::Unanimous => Some(succession(before, supporters, is_forced)),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Campaign {
    pub candidacy: Candidacy,
    /// The nodes that a forced campaign does without.
    pub excused: Vec<NodeId>,
    /// One for each other node at most, in the order of their IDs.
    votes: Vec<(ReplicaId, Vote)>,
}

impl Campaign {
    pub fn new(candidacy: Candidacy, excused: Vec<NodeId>) -> Self {
        Self { candidacy, excused, votes: Vec::new() }
    }

    pub fn record(&mut self, membership: &Membership, voter: ReplicaId, vote: Vote) {
        match self.votes.binary_search_by_key(&voter.node, |(voter, _)| voter.node) {
            Ok(at) if membership.is_elector(self.votes[at].0) => {}
            Ok(at) => self.votes[at] = (voter, vote),
            Err(at) => self.votes.insert(at, (voter, vote)),
        }
    }

    pub fn votes(&self) -> Vec<Vote> {
        self.votes.iter().map(|(_, vote)| *vote).collect()
    }

    /// Those who have voted for `me`, itself included.
    pub fn supporters(&self, me: ReplicaId) -> Vec<ReplicaId> {
        self.votes.iter().map(|(voter, _)| *voter).chain([me]).collect()
    }

    /// `founders` stand in for the electors of a group that has none yet. A forced campaign needs both.
    /// `needs_third_log` if a third keeper with no log may have lost one.
    pub fn victory(
        &self,
        me: ReplicaId,
        membership: &Membership,
        founders: &[NodeId],
        needs_third_log: bool,
    ) -> Option<Victory> {
        let supporters = self.supporters(me);
        if !self.candidacy.is_forced {
            // A node that is no elector's is asked only whether it knows of a recovery, and an empty disk
            // cannot.
            let is_informed = |(voter, vote): &&(ReplicaId, Vote)| {
                vote.last.index > 0
                    || !needs_third_log
                    || !membership.is_founded()
                    || membership.electors().any(|it| it.node == voter.node)
            };
            let informed = self.votes.iter().filter(is_informed).map(|(voter, _)| *voter);
            return victory(membership, founders, &informed.chain([me]).collect::<Vec<_>>());
        }
        let is_heard = |node| supporters.iter().any(|it| it.node == node);
        let mut nodes = founders.iter().copied().chain(membership.electors().map(|it| it.node));
        let has_all = nodes.all(|node| is_heard(node) || self.excused.contains(&node));
        (has_all && supporters.len() >= Quorum::ONE_IS_SOUND).then_some(Victory::Unanimous)
    }
}

fn victory(
    membership: &Membership,
    founders: &[NodeId],
    supporters: &[ReplicaId],
) -> Option<Victory> {
    if membership.has_majority_in(supporters) {
        return Some(Victory::Majority);
    }
    let absent = membership.electors().filter(|elector| !supporters.contains(elector));
    if membership.has_spare_elector() && absent.count() <= 1 {
        return Some(Victory::AllButOne);
    }
    let of_node = |node| {
        supporters.iter().find(|it| it.node == node && !membership.is_fenced(it.disk)).copied()
    };
    if !membership.is_founded() {
        let has_all = founders.len() >= Quorum::ONE_IS_SOUND
            && founders.iter().all(|it| of_node(*it).is_some());
        return has_all.then_some(Victory::Unanimous);
    }
    let mut replaced_disks = 0;
    for elector in membership.electors() {
        replaced_disks += usize::from(of_node(elector.node)?.disk != elector.disk);
    }
    // While both of two electors were down, a forced recovery may have gone on from a third keeper.
    let may_be_given_up =
        supporters.len() < REPLICAS && !supporters.iter().any(|it| membership.is_elector(*it));
    // Two disks may have held the only copies of a commit.
    (replaced_disks < Quorum::ONE_IS_SOUND && !may_be_given_up).then_some(Victory::Unanimous)
}

/// The absent voter stays an elector, as it may yet commit with a supporter that lacks this entry. The
/// other voter stays one, so that the same processes can elect again if this term comes to nothing.
fn demote_absent(before: &Membership, supporters: &[ReplicaId]) -> Membership {
    let mut after = before.clone();
    for absent in before.voters().filter(|voter| !supporters.contains(voter)) {
        after.set(absent, Role::Standby);
    }
    after
}

/// Has no voters. Each supporter is a standby in place of whatever was listed for its node.
fn succession(before: &Membership, supporters: &[ReplicaId], is_forced: bool) -> Membership {
    let mut after = before.clone();
    after.reassign(Role::Voter, Role::Learner);
    after.reassign(Role::Standby, Role::Learner);
    let was_elector = |node| before.electors().any(|elector| elector.node == node);
    for &supporter in supporters.iter().filter(|it| !before.is_fenced(it.disk)) {
        if is_forced || !before.is_founded() || was_elector(supporter.node) {
            after.set(supporter, Role::Standby);
        }
    }
    after
}

#[cfg(test)]
mod tests {
    use super::Victory::{AllButOne, Majority, Unanimous};
    use super::*;
    use crate::membership::tests::{membership, replica, replicas};

    #[test]
    fn a_majority_of_processes_or_every_node_elects() {
        let founders: Vec<_> = replicas("a1 b1 c1").iter().map(|it| it.node).collect();
        for (members, supporters, expected) in [
            ("a1 b1 c1", "a1 c1", Some(Majority)),
            ("a1 b1 c1", "a1 c2", None),
            ("a1 b1 c1", "a1 b2 c2", Some(Unanimous)),
            ("a1 b1 c1", "a2 b2 C2", Some(Unanimous)),
            ("a1 b1 c1", "a1 B2 C2", None),
            ("a1 b1; c1", "a1 b1", Some(Majority)),
            ("a1 b1; c1", "a1 c1", None),
            ("a1 b1; c1", "a1 b2", None),
            ("a1 b1; c1 d1", "b1 c1 d1", Some(AllButOne)),
            ("a1 b1; c1 d1", "b1 c1 d2", None),
            ("a1 b1; c1 d1", "b1 d1", None),
            ("b1; a1 c1 d1", "b1 c1 d1", Some(AllButOne)),
            ("; a1 b1 c1 d1", "b1 c1 d1", None),
            ("a1 b1", "a1 b2", Some(Unanimous)),
            ("a1 b1", "a1 B2", Some(Unanimous)),
            ("a1 b1", "a2 b2", None),
            ("a1 b1", "a2 B2", None),
            ("a1 b1", "a2 b2 C2", Some(Unanimous)),
            ("a1 b1", "a2 B2 c2", Some(Unanimous)),
            ("a1 b1", "a1 c1", None),
            ("; a1 b1 c1", "a1 b1", None),
            ("", "a1 b1", None),
            ("", "a1 b1 c1", Some(Unanimous)),
        ] {
            let found = victory(&membership(members), &founders, &replicas(supporters));
            assert_eq!(found, expected, "{supporters} under {members}");
        }
    }

    #[test]
    fn a_fenced_disk_is_not_heard() {
        let mut members = membership("a1 b1");
        members.set(replica("B2"), Role::Voter);
        assert_eq!(victory(&members, &[], &replicas("a1 b3")), None);
        assert_eq!(victory(&members, &[], &replicas("a1 B3")), Some(Unanimous));
    }
}
