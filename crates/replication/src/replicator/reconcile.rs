//! Which change brings the membership nearer to the placement, given who is there.

use std::time::Duration;

use twinrun_proto::view::{Placement, REPLICAS};

use super::Machines;
use super::followers::ReplicaState;
use crate::Membership;
use crate::consensus::Change;
use crate::membership::{ReplicaId, Role};
use crate::timing::{ABSENT_AFTER, CHANGE_PATIENCE, ISOLATION};

pub struct Survey<'a> {
    pub me: ReplicaId,
    pub current: &'a Membership,
    pub placement: &'a Placement,
    pub machines: &'a Machines,
    /// Of every peer, and of the leader itself.
    pub replica_states: &'a [ReplicaState],
    /// Who has the current membership on disk.
    pub holding: &'a [ReplicaId],
    /// For how long this leader has had that membership.
    pub age: Duration,
}

impl Survey<'_> {
    /// The consensus refuses it for as long as it is not safe.
    pub fn next_change(&self) -> Option<Change> {
        let change = match self.current.voters().count() {
            0 | 1 => Some(self.first_voters()),
            REPLICAS => self.demotion(),
            _ => self.third_voter(),
        };
        let Placement { epoch, .. } = *self.placement;
        let adopt = || Change::Adopt { epoch, holders: self.placement.holders().collect() };
        change.or_else(|| (epoch > self.current.epoch).then(adopt))
    }

    /// Whether a voter that a demotion has left indispensable has gone, or has a stuck disk.
    pub fn regrets_demotion(&self) -> bool {
        let is_stuck = |voter| {
            let does_better = |it| self.holding.contains(&it) && self.is(it, |it| it.is_level);
            self.age > CHANGE_PATIENCE
                && !self.holding.contains(&voter)
                && self.standbys().count() > 1
                && self.standbys().all(does_better)
        };
        let is_there = |voter| self.is(voter, |it| it.silence < CHANGE_PATIENCE);
        self.current.voters().any(|voter| !is_there(voter) || is_stuck(voter))
    }

    /// Whether a voter has stopped answering, and is soon to be demoted.
    pub fn awaits_demotion(&self) -> bool {
        let is_fading = |it: &ReplicaState| (CHANGE_PATIENCE..ABSENT_AFTER).contains(&it.silence);
        self.current.voters().count() == REPLICAS
            && self.current.voters().any(|voter| self.is(voter, is_fading))
    }

    pub fn misses_elector(&self) -> bool {
        self.current.electors().any(|elector| !self.is(elector, |it| it.silence < ABSENT_AFTER))
    }

    /// Whether so many of the listed processes have gone that only an election can help.
    pub fn has_lost_quorum(&self, incumbents: &[ReplicaId]) -> bool {
        let is_there = |replica: &ReplicaId| self.is(*replica, |it| it.silence < ISOLATION);
        match self.current.voters().count() {
            0 | 1 => {
                !incumbents.iter().all(is_there)
                    || self.current.electors().filter(is_there).count()
                        < self.current.quorum().majority()
            }
            _ => self.current.voters().filter(is_there).count() < self.current.quorum().majority(),
        }
    }

    fn first_voters(&self) -> Change {
        let mut ready: Vec<_> = self.standbys().filter(|it| self.holding.contains(it)).collect();
        ready.sort_by_key(|standby| !self.is_wanted(*standby));
        let mut promoted = Vec::new();
        for standby in ready {
            if self.is_apart(standby, self.current.voters().chain(promoted.iter().copied())) {
                promoted.push(standby);
            }
        }
        promoted.truncate(REPLICAS - self.current.voters().count());
        Change::Promote(promoted)
    }

    fn third_voter(&self) -> Option<Change> {
        let level = self.standbys().filter(|standby| self.is(*standby, |it| it.is_level));
        let level = level.filter(|standby| self.is_apart(*standby, self.current.voters()));
        // One that has made way gets its vote back only if its successor has failed.
        let rank =
            |it: &ReplicaId| (self.is_wanted(*it), self.placement.joining.contains(&it.node));
        if let Some(standby) = level.max_by_key(rank) {
            return Some(Change::Promote(vec![standby]));
        }
        // After an election, the third may simply not have answered yet.
        let is_expected = |it: &ReplicaState| it.silence < CHANGE_PATIENCE && !it.health.is_copying;
        if self.age < CHANGE_PATIENCE && self.standbys().any(|it| self.is(it, is_expected)) {
            return None;
        }
        // Two standbys cannot both be dropped in one step.
        let nominee = match self.current.has_spare_elector() {
            true => self.standbys().max_by_key(|standby| self.is_wanted(*standby)),
            false => self.successor(None),
        };
        (nominee.is_some() || self.standbys().next().is_some()).then_some(Change::Nominate(nominee))
    }

    fn demotion(&self) -> Option<Change> {
        // One that cannot store a term would stop the shard at the next restart of another.
        let works = |it: &ReplicaState| {
            it.silence < ABSENT_AFTER && (!it.health.is_stuck || it.node == self.me.node)
        };
        let is_gone = |voter| !self.is(voter, works);
        let is_leaving = |voter| {
            voter != self.me && !self.is_wanted(voter) && self.successor(Some(voter)).is_some()
        };
        let mut voters = self.current.voters();
        let voter = voters.clone().find(|it| is_gone(*it)).or(voters.find(|it| is_leaving(*it)))?;
        // A planned move can wait until the two that it relies on are level.
        let is_planned = !is_gone(voter);
        let voter = if is_planned { self.first_to_step_aside(voter) } else { voter };
        let can_work = |it: &ReplicaState| {
            it.is_responsive
                && !it.health.is_copying
                && !it.health.is_stuck
                && (it.is_level || !is_planned)
        };
        let mut rest = self.current.voters().filter(|other| *other != voter);
        rest.all(|other| self.is(other, can_work))
            .then(|| Change::Demote { voter, successor: self.successor(Some(voter)) })
    }

    /// Every commit waits for both voters that stay. So one that is far slower than the others makes way for
    /// the newcomer first, and then takes the place of the one that is leaving.
    fn first_to_step_aside(&self, leaver: ReplicaId) -> ReplicaId {
        let holds_up = |voter: &ReplicaId| {
            self.is(*voter, |slow| {
                let mut rest = self.current.voters().filter(|other| other != voter);
                rest.all(|other| self.is(other, |it| slow.health.is_outpaced_by(it.health)))
            })
        };
        let is_newcomer = |it: ReplicaId| self.placement.joining.contains(&it.node);
        let may_go = |it: &ReplicaId| {
            *it != self.me
                && !is_newcomer(*it)
                && self.successor(Some(*it)).is_some_and(is_newcomer)
        };
        self.current.voters().filter(may_go).find(holds_up).unwrap_or(leaver)
    }

    /// A replica that is wanted and level, on a node with no voter but the one that is `outgoing`.
    fn successor(&self, outgoing: Option<ReplicaId>) -> Option<ReplicaId> {
        // A leader with an old view could bring back a node that is about to delete its replica.
        // One with a new view adopts it first, as a node that joins votes for no older membership.
        let is_informed = self.placement.epoch == self.current.epoch;
        let is_free = |replica: &ReplicaId| {
            let staying = || self.current.voters().filter(|voter| Some(*voter) != outgoing);
            Some(*replica) != outgoing
                && staying().all(|voter| voter.node != replica.node)
                && self.is_apart(*replica, staying())
                && !self.current.is_fenced(replica.disk)
        };
        let level = self.replica_states.iter().filter(|it| it.is_level).filter_map(|it| it.replica);
        level.filter(is_free).find(|replica| is_informed && self.is_wanted(*replica))
    }

    /// A shard may move within a machine, from a keeper that only seems to have stopped. If both voted,
    /// that machine could commit alone. Two wanted keepers are left to vote: the view may be out of date
    /// about their machines, and the directory needs voters to correct it.
    fn is_apart(&self, replica: ReplicaId, mut voters: impl Iterator<Item = ReplicaId>) -> bool {
        let Some(machine) = self.machines.get(&replica.node) else { return true };
        voters.all(|voter| {
            self.machines.get(&voter.node) != Some(machine)
                || self.is_wanted(voter) && self.is_wanted(replica)
        })
    }

    fn standbys(&self) -> impl Iterator<Item = ReplicaId> {
        self.current.with_role(Role::Standby)
    }

    fn is_wanted(&self, replica: ReplicaId) -> bool {
        self.placement.replicas.contains(&replica.node)
    }

    /// Whether no other process has replaced this one, and it is seen to be like this.
    fn is(&self, replica: ReplicaId, like: impl Fn(&ReplicaState) -> bool) -> bool {
        let of_node = self.replica_states.iter().find(|it| it.node == replica.node);
        of_node.is_some_and(|it| !it.has_replaced(replica) && like(it))
    }
}

#[cfg(test)]
mod tests {
    use twinrun_proto::MachineId;

    use super::Change::*;
    use super::*;
    use crate::membership::tests::{membership, replica, replicas};
    use crate::replicator::followers::tests::replica_states;

    #[test]
    fn the_membership_follows_the_placement_and_who_is_there() {
        let demote = |voter, successor: Option<&str>| {
            Some(Demote { voter: replica(voter), successor: successor.map(replica) })
        };
        let promote = |names| Some(Promote(replicas(names)));
        for (current, wanted, seen, expected) in [
            ("a1 b1 c1", "a1 b1 c1", "a1 b1 c1?", None),
            ("a1 b1 c1", "a1 b1 c1", "a1 b1 c1!", demote("c1", None)),
            ("a1 b1 c1", "a1 b1 c1", "a1 b1? c1!", None),
            ("a1 b1 c1", "a1 b1 c1", "a1 b1 c1#", demote("c1", None)),
            ("a1 b1 c1", "a1 b1 c1", "a1 b1# c1#", None),
            ("a1 b1 c1", "a1 b1 c1", "a1# b1 c1", None),
            ("a1 b1 c1", "a1 b1 c1", "a1 b1 c2-", demote("c1", None)),
            ("a1 b1 c1", "a1 b1 c1", "a1 b1 c2", demote("c1", Some("c2"))),
            ("a1 b1 c1", "a1 b1 d1", "a1 b1 c1 d1-", None),
            ("a1 b1 c1", "a1 b1 d1", "a1 b1 c1 d1", demote("c1", Some("d1"))),
            ("a1 b1 c1", "a1 b1 d1", "a1 b1! c1 d1", demote("b1", Some("d1"))),
            ("a1 b1 c1", "b1 c1 d1", "a1 b1 c1 d1", None),
            ("a1 b1; c1", "a1 b1 c1", "a1 b1 c1!", Some(Nominate(None))),
            ("a1 b1; c1", "a1 b1 c1", "a1 b1 c1", promote("c1")),
            ("a1 b1; c1 d1", "a1 b1 d1", "a1 b1 c1 d1", promote("d1")),
            ("a1 b1; c1 d1", "a1 b1 d1", "a1 b1 c1 d1?", promote("c1")),
            ("a1 b1; c1 d1", "a1 b1 d1", "a1 b1 c1! d1!", Some(Nominate(Some(replica("d1"))))),
            ("a1; b1 c1 d1", "a1 b1 d1", "a1 b1 c1 d1", promote("b1 d1")),
            ("a1 b1", "a1 b1 c1", "a1 b1 C2-", None),
            ("a1 b1", "a1 b1 c1", "a1 b1 C2", Some(Nominate(Some(replica("C2"))))),
            ("a1 b1", "a1 b1 d1", "a1 b1 c1", None),
            ("; a1 b1 c1 d1", "a1 b1 d1", "a1 b1 c1 d1", promote("a1 b1 d1")),
        ] {
            let found = next_change(current, wanted, seen, &Machines::new());
            assert_eq!(found, expected, "{current}, seeing {seen}");
        }
    }

    #[test]
    fn a_move_within_a_machine_never_gives_it_two_voters() {
        let machines = replicas("c1 d1").iter().map(|it| (it.node, MachineId(0))).collect();
        let demote = |voter, successor: Option<&str>| {
            Some(Demote { voter: replica(voter), successor: successor.map(replica) })
        };
        let promote = |names| Some(Promote(replicas(names)));
        let nominate = |name| Some(Nominate(Some(replica(name))));
        for (current, wanted, seen, expected) in [
            ("a1 b1 c1", "a1 b1 d1", "a1 b1 c1 d1", demote("c1", Some("d1"))),
            ("a1 b1 c1", "a1 b1 d1", "a1 b1! c1 d1", demote("b1", None)),
            ("a1 c1", "a1 b1 d1", "a1 b1! c1 d1", None),
            ("a1 c1", "a1 b1 d1", "a1 b1 c1 d1", nominate("b1")),
            ("a1 b1; c1 d1", "a1 b1 d1", "a1 b1 c1 d1", promote("d1")),
            ("a1; c1 d1", "a1 b1 d1", "a1 b1! c1 d1", promote("d1")),
            ("a1 d1; b1 c1", "a1 b1 d1", "a1 b1! c1 d1", nominate("b1")),
            ("; a1 c1 d1", "a1 b1 d1", "a1 b1! c1 d1", promote("a1 d1")),
            ("; a1 c1 d1", "a1 c1 d1", "a1 c1 d1", promote("a1 c1 d1")),
        ] {
            let found = next_change(current, wanted, seen, &machines);
            assert_eq!(found, expected, "{current}, seeing {seen}");
        }
    }

    fn next_change(current: &str, wanted: &str, seen: &str, machines: &Machines) -> Option<Change> {
        let wanted: Vec<_> = replicas(wanted).iter().map(|it| it.node).collect();
        let (members, replica_states) = (membership(current), replica_states(seen));
        let survey = Survey {
            me: replica("a1"),
            current: &members,
            placement: &Placement::new(wanted.try_into().unwrap()),
            machines,
            replica_states: &replica_states,
            age: Duration::from_secs(1),
            holding: &members.electors().collect::<Vec<_>>(),
        };
        survey.next_change()
    }
}
