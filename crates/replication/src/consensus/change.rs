//! The steps by which a membership changes. Each moves one seat at most, and waits until the last
//! one is [secured](super::Consensus::is_secured).

use twinrun_proto::{NodeId, Quorum};

use crate::Membership;
use crate::membership::{ReplicaId, Role};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    /// Makes a voter a standby.
    Vacate(ReplicaId),
    /// Lists another disk for a vacant seat. So a majority has fenced the old disk before the new one votes.
    Relist(ReplicaId),
    /// Makes these processes voters, in their nodes' vacant seats.
    Fill(Vec<ReplicaId>),
    /// Gives this process's node a seat.
    Add(ReplicaId),
    /// Takes a node's seat away.
    Remove(NodeId),
    /// Records that the leader works towards this placement.
    Adopt { epoch: u64, holders: Vec<NodeId> },
}

impl Change {
    /// For the process's log.
    pub fn headline(&self) -> &'static str {
        match self {
            Self::Vacate(_) => "a voter is demoted",
            Self::Relist(_) => "a new disk is listed",
            Self::Fill(_) => "standbys are promoted",
            Self::Add(_) => "a seat is added",
            Self::Remove(_) => "a seat is removed",
            Self::Adopt { .. } => "a placement is adopted",
        }
    }

    /// The next membership, or `None` if this change is not safe. Only a process that is `ready` gets a seat.
    pub fn apply(&self, current: &Membership, ready: &[ReplicaId]) -> Option<Membership> {
        let (mut next, seats) = (current.clone(), current.quorum().seats());
        let is_ready = |it: ReplicaId| ready.contains(&it) && !current.is_fenced(it.disk);
        match *self {
            Self::Fill(ref replicas) => {
                for &replica in replicas {
                    let is_vacant = !next.is_voter(next.seat_of(replica.node)?);
                    let may_vote = is_ready(replica) && !current.lists_other_disk_than(replica);
                    next.set((is_vacant && may_vote).then_some(replica)?, Role::Voter);
                }
            }
            Self::Relist(replica)
                if is_ready(replica) && current.lists_other_disk_than(replica) =>
            {
                let is_vacant = !current.is_voter(current.seat_of(replica.node)?);
                next.set(is_vacant.then_some(replica)?, Role::Standby);
            }
            Self::Vacate(voter) if current.is_voter(voter) => next.set(voter, Role::Standby),
            // Two seats have no node to spare, so a third comes and goes only while it is vacant.
            Self::Add(replica) if is_ready(replica) && seats < Quorum::MOST_SEATS => {
                let may_vote = seats > 2 && !current.lists_other_disk_than(replica);
                let role = if may_vote { Role::Voter } else { Role::Standby };
                next.set(current.seat_of(replica.node).is_none().then_some(replica)?, role);
            }
            Self::Remove(node) => {
                let seat = current.seat_of(node)?;
                let may_go = seats > 3 || !current.is_voter(seat);
                next.set(may_go.then_some(seat)?, Role::Learner);
            }
            Self::Adopt { epoch, ref holders } if epoch > current.epoch => {
                next.epoch = epoch;
                next.retain_learners(holders);
            }
            _ => return None,
        }
        // So only a cold election leaves too few voters, and any voter shows that it has been secured.
        (next.can_commit() && next != *current).then_some(next)
    }
}

#[cfg(test)]
mod tests {
    use super::Change::*;
    use super::*;
    use crate::membership::tests::{membership, replica, replicas};

    #[test]
    fn each_step_moves_one_seat_and_leaves_enough_voters() {
        let (vacate, add) = (|name| Vacate(replica(name)), |name| Add(replica(name)));
        let (fill, remove) = (|names| Fill(replicas(names)), |name| Remove(replica(name).node));
        let ready = replicas("a1 b1 c1 c2 C2 d1 e1 f1 h1");
        for (current, change, expected) in [
            ("a1 b1 c1", vacate("c1"), Some("a1 b1; c1")),
            ("a1 b1 c1", vacate("c2"), None),
            ("a1 b1; c1", vacate("b1"), None),
            ("a1 b1 c1 d1; e1", vacate("d1"), Some("a1 b1 c1; d1 e1")),
            ("a1 b1 c1; d1 e1", vacate("c1"), None),
            ("a1 b1; c1", fill("c1"), Some("a1 b1 c1")),
            ("a1 b1; c1", fill("c2"), Some("a1 b1 c2")),
            ("a1 b1; c1", fill("c3"), None),
            ("a1 b1; c1", fill("C2"), None),
            ("a1 b1; c1", Relist(replica("C2")), Some("a1 b1; C2")),
            ("a1 b1 c1", Relist(replica("C2")), None),
            ("a1 b1; c1", fill("c1 c2"), None),
            ("a1 b1 c1", fill("c2"), None),
            ("a1 b1", fill("c1"), None),
            ("; a1 b1 c1", fill("a1"), None),
            ("; a1 b1 c1", fill("a1 b1"), Some("a1 b1; c1")),
            ("; a1 b1 c1 d1 e0", fill("a1 b1"), None),
            ("; a1 b1 c1 d1 e0", fill("a1 b1 e1"), Some("a1 b1 e1; c1 d1")),
            ("a1 b1", add("c1"), Some("a1 b1; c1")),
            ("a1 b1 c1", add("d1"), Some("a1 b1 c1 d1")),
            ("a1 b1 c1", add("d2"), None),
            ("a1 b1 c1", add("c2"), None),
            ("; a1 b1 c1", add("d1"), None),
            ("a1 b1 c1 d1 e1 f1 g1", add("h1"), None),
            ("a1 b1 c1 d1", remove("c1"), Some("a1 b1 d1")),
            ("a1 b1 c1", remove("c1"), None),
            ("a1 b1; c1", remove("c1"), Some("a1 b1")),
            ("a1 b1", remove("b1"), None),
            ("; a1 b1 c1", remove("c1"), None),
            ("a1 b1 c1; d1 e1", remove("c1"), None),
            ("a1 b1 c1; d1 e1", remove("d1"), Some("a1 b1 c1; e1")),
        ] {
            let found = change.apply(&membership(current), &ready);
            let roles = |it: Membership| (it.voters().collect(), it.electors().collect());
            let (found, expected): (Option<(Vec<_>, Vec<_>)>, _) =
                (found.map(roles), expected.map(membership).map(roles));
            assert_eq!(found, expected, "{change:?} of {current}");
        }
    }
}
