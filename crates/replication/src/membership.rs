//! Who takes part in a group, and in which role.

use serde::{Deserialize, Serialize};
use twinrun_proto::{Incarnation, NodeId, Quorum, Seal};

/// Stands for the process of a standby that took no part in the election which listed it.
pub const ABSENT: Incarnation = Incarnation(0);

/// Drawn at random when a replica is first stored on a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DiskId(#[serde(with = "twinrun_proto::word")] pub u64);

/// One process at a time, on one disk. It never forgets anything: a replica that drops damaged entries,
/// or that restarts, takes another incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId {
    pub node: NodeId,
    pub disk: DiskId,
    pub incarnation: Incarnation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Role {
    /// Holds a seat, and counts towards commits and elections.
    Voter,
    /// Its node has a seat, which is vacant. It gives no verdicts, but counts in a cold election,
    /// because some other log may already, or still, list a voter there.
    Standby,
    /// Is sent the log, and counts for nothing. So is any replica that is not listed at all.
    Learner,
    /// A voter that is the leaver or the newcomer of a move. The others can go on without both.
    Sharer,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub replica: ReplicaId,
    pub role: Role,
}

/// A replica works from the last membership in its log, whether or not that is committed. The
/// default is that of a group which has never had a leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Membership {
    /// One for each node at most, in the order of their IDs.
    members: Vec<Member>,
    /// Disks that another has replaced. They are never listed, or heard in an election, again.
    fenced: Vec<DiskId>,
    /// The epoch of the newest placement that a leader has worked towards.
    pub epoch: u64,
}

impl Membership {
    /// That with which a split's child begins.
    pub fn of_voters(voters: impl IntoIterator<Item = ReplicaId>) -> Self {
        let mut membership = Self::default();
        voters.into_iter().for_each(|voter| membership.set(voter, Role::Voter));
        membership
    }

    /// What proofs name it by.
    pub fn seal(&self) -> Seal {
        if self.is_founded() { Seal::of(self) } else { Seal::default() }
    }

    pub fn is_founded(&self) -> bool {
        !self.members.is_empty()
    }

    pub fn with_role(&self, role: Role) -> impl Iterator<Item = ReplicaId> + Clone {
        self.members.iter().filter(move |member| member.role == role).map(|member| member.replica)
    }

    pub fn voters(&self) -> impl Iterator<Item = ReplicaId> + Clone {
        let voting = self.members.iter().filter(|it| matches!(it.role, Role::Voter | Role::Sharer));
        voting.map(|member| member.replica)
    }

    /// Whether it is in the middle of a move, which only the removal of a [sharer](Role::Sharer) ends.
    pub fn is_shared(&self) -> bool {
        self.with_role(Role::Sharer).next().is_some()
    }

    /// The voters and the standbys: one for each seat.
    pub fn electors(&self) -> impl Iterator<Item = ReplicaId> + Clone {
        self.voters().chain(self.with_role(Role::Standby))
    }

    /// The electors that are not [`ABSENT`].
    pub fn named(&self) -> impl Iterator<Item = ReplicaId> + Clone {
        self.electors().filter(|elector| elector.incarnation != ABSENT)
    }

    pub fn seat_of(&self, node: NodeId) -> Option<ReplicaId> {
        self.electors().find(|elector| elector.node == node)
    }

    pub fn quorum(&self) -> Quorum {
        Quorum::of(self.electors().count())
    }

    /// Whether these include a majority of the seats, each by the very process that is listed as its voter.
    ///
    /// The leaver and the newcomer of a move often share a zone, and so fail together. So it is also enough
    /// that those which stay are a majority both before and after the move.
    pub fn has_majority_in(&self, replicas: &[ReplicaId]) -> bool {
        let staying = self.with_role(Role::Voter).filter(|it| replicas.contains(it));
        self.voters().filter(|it| replicas.contains(it)).count() >= self.quorum().majority()
            || self.is_shared() && staying.count() >= self.quorum_at_rest().majority()
    }

    /// Whether these nodes, with a candidate, are enough for any kind of election but a forced one.
    pub fn could_elect(&self, nodes: impl Fn(NodeId) -> bool) -> bool {
        let votes = self.electors().filter(|it| nodes(it.node)).count();
        votes + 1 >= self.quorum_at_rest().majority() || self.has_too_few_voters()
    }

    /// Takes both sharers of a seat for one.
    fn quorum_at_rest(&self) -> Quorum {
        Quorum::of(self.quorum().seats() - usize::from(self.is_shared()))
    }

    /// Only release 0.6 and earlier ones stored this. Two voters were a majority then, beside any standbys.
    fn has_too_few_voters(&self) -> bool {
        self.voters().next().is_some() && !self.can_commit()
    }

    /// Whether these, which may be any processes of their nodes, include a [cold quorum](Quorum::cold).
    /// Disks that have replaced the listed ones count as one node between them, as only one may be faulty.
    pub fn has_cold_quorum_in(&self, replicas: &[ReplicaId]) -> bool {
        let heard = replicas.iter().filter(|it| !self.is_fenced(it.disk));
        let are_listed = heard.filter_map(|it| Some(self.seat_of(it.node)?.disk == it.disk));
        let (all, listed) = (are_listed.clone().count(), are_listed.filter(|it| *it).count());
        let quorum = self.quorum();
        let needed = if self.has_too_few_voters() { quorum.seats() } else { quorum.cold() };
        self.is_founded() && all.min(listed + 1) >= needed
    }

    /// False at the start of a term that no majority elected, until seats are filled.
    pub fn can_commit(&self) -> bool {
        self.voters().count() >= self.quorum().verdicts()
    }

    /// Whether this disk is one of two that are the only electors, or would be after one more step.
    /// Those two elect by any of their processes, so a restart does not shut either out.
    pub fn has_in_pair(&self, disk: DiskId) -> bool {
        match (self.electors().count(), self.voters().count()) {
            (2, _) => self.electors().any(|elector| elector.disk == disk),
            (3, 2) => self.voters().any(|voter| voter.disk == disk),
            _ => false,
        }
    }

    pub fn is_voter(&self, replica: ReplicaId) -> bool {
        self.voters().any(|voter| voter == replica)
    }

    pub fn is_elector(&self, replica: ReplicaId) -> bool {
        self.electors().any(|elector| elector == replica)
    }

    /// Whether listing this replica would fence another disk of its node.
    pub fn lists_other_disk_than(&self, replica: ReplicaId) -> bool {
        self.members
            .iter()
            .any(|it| it.replica.node == replica.node && it.replica.disk != replica.disk)
    }

    pub fn is_fenced(&self, disk: DiskId) -> bool {
        self.fenced.contains(&disk)
    }

    /// Lists a replica in place of whatever was listed for its node, and fences the disk it replaces.
    pub fn set(&mut self, replica: ReplicaId, role: Role) {
        let member = Member { replica, role };
        match self.members.binary_search_by_key(&replica.node, |member| member.replica.node) {
            Ok(at) => {
                let before = std::mem::replace(&mut self.members[at], member).replica.disk;
                self.fenced.extend((before != replica.disk).then_some(before));
            }
            Err(at) => self.members.insert(at, member),
        }
    }

    /// Forgets the learners whose nodes no longer hold the shard.
    pub fn retain_learners(&mut self, holders: &[NodeId]) {
        self.members.retain(|it| it.role != Role::Learner || holders.contains(&it.replica.node));
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    /// `"a1"` is the first process of node a on its first disk, and `"A2"` its second on another.
    pub fn replica(name: &str) -> ReplicaId {
        let [letter, digit] = name.as_bytes().try_into().unwrap();
        let node = NodeId(letter.to_ascii_lowercase().into());
        ReplicaId {
            node,
            disk: DiskId(letter.into()),
            incarnation: Incarnation((digit - b'0').into()),
        }
    }

    pub fn replicas(names: &str) -> Vec<ReplicaId> {
        names.split_whitespace().map(replica).collect()
    }

    /// Voters, and standbys after a semicolon. `"a0"` is [`ABSENT`], and `"c1/d1"` share a seat.
    pub fn membership(names: &str) -> Membership {
        let (voters, standbys) = names.split_once(';').unwrap_or((names, ""));
        let mut membership = Membership::default();
        for seat in voters.split_whitespace() {
            let role = if seat.contains('/') { Role::Sharer } else { Role::Voter };
            seat.split('/').for_each(|name| membership.set(replica(name), role));
        }
        replicas(standbys).into_iter().for_each(|it| membership.set(it, Role::Standby));
        membership
    }

    #[test]
    fn a_new_disk_fences_the_old_one_and_a_new_process_does_not() {
        let mut members = membership("a1 b1 c1");
        members.set(replica("b2"), Role::Standby);
        members.set(replica("C2"), Role::Standby);
        assert_eq!(members.electors().collect::<Vec<_>>(), replicas("a1 b2 C2"));
        let fenced = replicas("a1 b1 c1 C2").into_iter().map(|it| members.is_fenced(it.disk));
        assert_eq!(fenced.collect::<Vec<_>>(), [false, false, true, false]);
    }
}
