//! Who takes part in a group, and in which role.

use serde::{Deserialize, Serialize};
use twinrun_proto::view::REPLICAS;
use twinrun_proto::{Incarnation, NodeId, Quorum, Seal};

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
    /// Counts towards commits and elections.
    Voter,
    /// On its way to or from being a voter. It gives no verdicts, but its node must be heard in a
    /// unanimous election, because some other log may already, or still, list it as a voter.
    Standby,
    /// Is sent the log, and counts for nothing. So is any replica that is not listed at all.
    Learner,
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
        self.with_role(Role::Voter)
    }

    /// The voters and the standbys.
    pub fn electors(&self) -> impl Iterator<Item = ReplicaId> + Clone {
        self.voters().chain(self.with_role(Role::Standby))
    }

    /// The two standbys of a move share one seat.
    pub fn quorum(&self) -> Quorum {
        Quorum::of(self.electors().count().min(REPLICAS))
    }

    /// Whether these include a majority of the seats, each by the very process that is listed as its voter.
    pub fn has_majority_in(&self, replicas: &[ReplicaId]) -> bool {
        self.voters().filter(|voter| replicas.contains(voter)).count() >= self.quorum().majority()
    }

    /// False at the start of a term that no majority elected, until standbys are promoted.
    pub fn can_commit(&self) -> bool {
        self.voters().count() >= self.quorum().verdicts()
    }

    /// Whether it has some voter and at least four electors, as it does in the middle of a move.
    /// All but one of those electors can then elect a leader.
    pub fn has_spare_elector(&self) -> bool {
        self.voters().next().is_some() && self.electors().count() > REPLICAS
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

    /// Gives everyone who has one role another.
    pub fn reassign(&mut self, from: Role, to: Role) {
        self.members.iter_mut().filter(|it| it.role == from).for_each(|it| it.role = to);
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
        ReplicaId { node, disk: DiskId(letter.into()), incarnation: Incarnation(digit.into()) }
    }

    pub fn replicas(names: &str) -> Vec<ReplicaId> {
        names.split_whitespace().map(replica).collect()
    }

    /// Voters, and standbys after a semicolon.
    pub fn membership(names: &str) -> Membership {
        let (voters, standbys) = names.split_once(';').unwrap_or((names, ""));
        let mut membership = Membership::default();
        replicas(voters).into_iter().for_each(|it| membership.set(it, Role::Voter));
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
