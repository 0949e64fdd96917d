//! The steps by which a membership changes. Each moves one seat at most, and waits until the last
//! one is [secured](super::Consensus::is_secured).

use twinrun_proto::{NodeId, Quorum};

use crate::Membership;
use crate::membership::{ReplicaId, Role};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    /// Makes a voter a standby.
    Vacate(ReplicaId),
    /// Lists another disk for a node that has no vote. So a majority has fenced the old disk before the new one votes.
    Relist(ReplicaId),
    /// Makes these processes voters, in their nodes' vacant seats.
    Fill(Vec<ReplicaId>),
    /// Gives this process's node a seat.
    Add(ReplicaId),
    /// Begins a move: the newcomer gets a seat, and it and the leaver become [sharers](Role::Sharer).
    Share { leaver: ReplicaId, newcomer: ReplicaId },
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
            Self::Share { .. } => "a seat is shared",
            Self::Remove(_) => "a seat is removed",
            Self::Adopt { .. } => "a placement is adopted",
        }
    }

    /// The next membership, or `None` if this change is not safe. Only a process that is `ready` gets a seat.
    pub fn apply(&self, current: &Membership, ready: &[ReplicaId]) -> Option<Membership> {
        let (mut next, seats) = (current.clone(), current.quorum().seats());
        let is_ready = |it: ReplicaId| ready.contains(&it) && !current.is_fenced(it.disk);
        match *self {
            Self::Adopt { epoch, ref holders } if epoch > current.epoch => {
                next.epoch = epoch;
                next.retain_learners(holders);
            }
            // Those that stay are a majority only of the memberships before and after the move.
            Self::Remove(node) if current.is_shared() => {
                let mut sharers = current.with_role(Role::Sharer);
                sharers.clone().for_each(|sharer| next.set(sharer, Role::Voter));
                next.set(sharers.find(|it| it.node == node)?, Role::Learner);
            }
            _ if current.is_shared() => return None,
            Self::Share { leaver, newcomer } if current.is_voter(leaver) && seats > 2 => {
                next = Self::Add(newcomer).apply(current, ready)?;
                [leaver, newcomer].into_iter().for_each(|it| next.set(it, Role::Sharer));
            }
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
                match current.seat_of(replica.node) {
                    Some(seat) if current.is_voter(seat) => return None,
                    Some(_) => next.set(replica, Role::Standby),
                    None => next.set(replica, Role::Learner),
                }
            }
            Self::Vacate(voter) if current.is_voter(voter) => next.set(voter, Role::Standby),
            // Two seats have no node to spare, so a third comes and goes only while it is vacant.
            // Any other seat that began vacant could raise the majority beyond the voters that live.
            Self::Add(replica) if is_ready(replica) && seats < Quorum::MOST_SEATS => {
                let role = if seats > 2 { Role::Voter } else { Role::Standby };
                let is_due = role == Role::Standby || !current.lists_other_disk_than(replica);
                let is_new = current.seat_of(replica.node).is_none();
                next.set((is_new && is_due).then_some(replica)?, role);
            }
            Self::Remove(node) => {
                let seat = current.seat_of(node)?;
                let may_go = seats > 3 || !current.is_voter(seat);
                next.set(may_go.then_some(seat)?, Role::Learner);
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
        let share = |leaver, to| Share { leaver: replica(leaver), newcomer: replica(to) };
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
            ("a1 b1 c1", share("c1", "d1"), Some("a1 b1 c1/d1")),
            ("a1 b1 c1", share("c1", "d2"), None),
            ("a1 b1; c1", share("c1", "d1"), None),
            ("a1 b1", share("b1", "c1"), None),
            ("a1 b1 c1/d1", remove("c1"), Some("a1 b1 d1")),
            ("a1 b1 c1/d1", remove("d1"), Some("a1 b1 c1")),
            ("a1 b1 c1/d1", remove("b1"), None),
            ("a1 b1 c1/d1", vacate("b1"), None),
            ("a1 b1 c1/d1", add("e1"), None),
            ("a1 b1 c1/d1", share("b1", "e1"), None),
            ("a1 b1 c1 d1", remove("c1"), Some("a1 b1 d1")),
            ("a1 b1 c1", remove("c1"), None),
            ("a1 b1; c1", remove("c1"), Some("a1 b1")),
            ("a1 b1", remove("b1"), None),
            ("; a1 b1 c1", remove("c1"), None),
            ("a1 b1 c1; d1 e1", remove("c1"), None),
            ("a1 b1 c1; d1 e1", remove("d1"), Some("a1 b1 c1; e1")),
        ] {
            let found = change.apply(&membership(current), &ready);
            let roles = |it: Membership| {
                [Role::Voter, Role::Sharer, Role::Standby]
                    .map(|role| Vec::from_iter(it.with_role(role)))
            };
            let (found, expected) = (found.map(roles), expected.map(membership).map(roles));
            assert_eq!(found, expected, "{change:?} of {current}");
        }
    }
}
