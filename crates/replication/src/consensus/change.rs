//! The steps by which a membership changes, and what must be on whose disk before each.

use twinrun_proto::NodeId;
use twinrun_proto::view::REPLICAS;

use crate::Membership;
use crate::membership::{ReplicaId, Role};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Change {
    /// Makes one of three voters a standby, and with it the replica that is to take its place.
    Demote { voter: ReplicaId, successor: Option<ReplicaId> },
    /// Takes back the last change, if that was a `Demote` of this term.
    Undo,
    /// Beside two voters, makes this the only standby, or leaves none. Of several standbys, one stays.
    Nominate(Option<ReplicaId>),
    /// Makes these standbys voters.
    Promote(Vec<ReplicaId>),
    /// Records that the leader works towards this placement.
    Adopt { epoch: u64, holders: Vec<NodeId> },
}

/// What a leader knows when it makes a change.
pub struct Knowledge<'a> {
    pub current: &'a Membership,
    /// Who has both that membership and an entry of this term on disk.
    pub holding: &'a [ReplicaId],
    /// Unless a majority elected the leader: the supporters that the old membership listed. Until they
    /// hold the new one, they could help a clone's twin, or an absent voter, to a majority under the old.
    /// In a founding or a forced recovery they are all the supporters, so that each would know of it.
    /// They also include those of [a pair](Membership::has_in_pair), whichever process they run.
    pub incumbents: &'a [ReplicaId],
    /// What `Undo` returns to.
    pub before_demotion: Option<&'a Membership>,
}

impl Change {
    /// For the process's log.
    pub fn headline(&self) -> &'static str {
        match self {
            Self::Demote { .. } => "a voter is demoted",
            Self::Undo => "a demotion is taken back",
            Self::Nominate(Some(_)) => "a learner is nominated",
            Self::Nominate(None) => "a shard goes on with two voters",
            Self::Promote(_) => "standbys are promoted",
            Self::Adopt { .. } => "a placement is adopted",
        }
    }

    /// The next membership, or `None` if this change is not safe, or not yet.
    pub fn apply(&self, knowledge: &Knowledge) -> Option<Membership> {
        let Knowledge { current, holding, incumbents, before_demotion } = *knowledge;
        let voters = current.voters().count();
        let is_committed = current.has_majority_in(holding);
        let mut next = current.clone();
        match self {
            Self::Undo => return before_demotion.cloned(),
            Self::Demote { voter, successor } if is_committed && voters == REPLICAS => {
                next.set(current.is_voter(*voter).then_some(*voter)?, Role::Standby);
                nominate(&mut next, *successor)?;
            }
            Self::Nominate(nominee) if is_committed && voters < REPLICAS => {
                // Two standbys and a voter can elect a leader. Were both dropped at once, that voter's
                // clone could help to elect another, in an election that neither standby hears of.
                if current.has_spare_elector() && !nominee.is_some_and(|it| current.is_elector(it))
                {
                    return None;
                }
                next.reassign(Role::Standby, Role::Learner);
                nominate(&mut next, *nominee)?;
            }
            Self::Promote(standbys) => {
                let may_follow = match voters {
                    0 | 1 => incumbents.iter().all(|it| holding.contains(it)),
                    _ => is_committed,
                };
                for standby in standbys {
                    let is_ready = current.is_elector(*standby) && holding.contains(standby);
                    next.set(is_ready.then_some(*standby)?, Role::Voter);
                }
                match next.voters().count() {
                    count if may_follow && count == next.quorum().verdicts() => {}
                    REPLICAS if may_follow => next.reassign(Role::Standby, Role::Learner),
                    _ => return None,
                }
            }
            Self::Adopt { epoch, holders } if is_committed && *epoch > current.epoch => {
                next.epoch = *epoch;
                next.retain_learners(holders);
            }
            _ => return None,
        }
        (next != *current).then_some(next)
    }
}

fn nominate(membership: &mut Membership, nominee: Option<ReplicaId>) -> Option<()> {
    let Some(nominee) = nominee else { return Some(()) };
    let has_vote = membership.voters().any(|voter| voter.node == nominee.node);
    (!has_vote && !membership.is_fenced(nominee.disk))
        .then(|| membership.set(nominee, Role::Standby))
}

#[cfg(test)]
mod tests {
    use super::Change::*;
    use super::*;
    use crate::membership::tests::{membership, replica, replicas};

    #[test]
    fn each_change_waits_for_the_disks_that_it_relies_on() {
        let demote = |voter, successor: Option<&str>| Demote {
            voter: replica(voter),
            successor: successor.map(replica),
        };
        let promote = |names| Promote(replicas(names));
        for (current, holding, change, expected) in [
            ("a1 b1 c1", "a1 b1", demote("c1", None), Some("a1 b1; c1")),
            ("a1 b1 c1", "a1 b2", demote("c1", None), None),
            ("a1 b1 c1", "a1 b1", demote("c1", Some("c2")), Some("a1 b1; c2")),
            ("a1 b1 c1", "a1 c1", demote("c1", Some("d1")), Some("a1 b1; c1 d1")),
            ("a1 b1 c1", "a1 b1", demote("c1", Some("b2")), None),
            ("a1 b1", "a1 b1", demote("b1", None), None),
            ("a1 b1; c1", "a1 b1", Nominate(None), Some("a1 b1")),
            ("a1 b1; c1", "a1 c1", Nominate(None), None),
            ("a1 b1; c1 d1", "a1 b1", Nominate(None), None),
            ("a1 b1; c1 d1", "a1 b1", Nominate(Some(replica("c2"))), None),
            ("a1 b1; c1 d1", "a1 b1", Nominate(Some(replica("c1"))), Some("a1 b1; c1")),
            ("a1 b1", "a1 b1", Nominate(Some(replica("d1"))), Some("a1 b1; d1")),
            ("a1 b1; c1", "a1 b1 c1", promote("c1"), Some("a1 b1 c1")),
            ("a1 b1; c1", "a1 b1", promote("c1"), None),
            ("a1 b1; c1", "a1 c1", promote("c1"), None),
            ("a1 b1", "a1 b1 c1", promote("c1"), None),
            ("a1 b1; c1 d1", "a1 b1 d1", promote("d1"), Some("a1 b1 d1")),
            ("a1 b1; c1 d1", "a1 b1 c1 d1", promote("c1 d1"), None),
            ("; a2 b2 c2", "a2 b2", promote("a2 b2"), Some("a2 b2; c2")),
            ("; a2 b2 c2", "a2 b2", promote("a2"), None),
            // The process c1 is an incumbent.
            ("; a2 b2 c1", "a2 b2", promote("a2 b2"), None),
            ("; a2 b2 c1", "a2 b2 c1", promote("a2 b2 c1"), Some("a2 b2 c1")),
            ("b1; a1 c1 d1", "b1 d1", promote("d1"), None),
            ("b1; a1 c1 d1", "b1 c1 d1", promote("c1 d1"), Some("b1 c1 d1")),
        ] {
            let (members, holding) = (membership(current), replicas(holding));
            let incumbents: Vec<_> = members.electors().filter(|it| *it == replica("c1")).collect();
            let found = change.apply(&Knowledge {
                current: &members,
                holding: &holding,
                incumbents: &incumbents,
                before_demotion: None,
            });
            let roles = |it: Membership| (it.voters().collect(), it.electors().collect());
            let (found, expected): (Option<(Vec<_>, Vec<_>)>, _) =
                (found.map(roles), expected.map(membership).map(roles));
            assert_eq!(found, expected, "{change:?} of {current}");
        }
    }
}
