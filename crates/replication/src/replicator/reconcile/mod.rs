//! Which change brings the membership nearer to the placement, given who is there.
//!
//! A restart is `Vacate` and then `Fill`. A move is `Share` and then `Remove`, so the shard bears
//! throughout what it bears at rest. Nothing here bears on safety, except which voters may share a machine.

#[cfg(test)]
mod tests;

use std::cmp::Ordering;
use std::time::Duration;

use twinrun_proto::view::Placement;
use twinrun_proto::{NodeId, Quorum};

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
    /// The consensus refuses it until the last change is secured.
    pub fn next_change(&self) -> Option<Change> {
        let Placement { epoch, .. } = *self.placement;
        let adopt = || Change::Adopt { epoch, holders: self.placement.holders().collect() };
        if self.current.is_shared() {
            return self.end_move();
        }
        (self.fill())
            .or_else(|| self.unlist_replaced())
            .or_else(|| self.drop_failing())
            .or_else(|| self.follow_placement())
            .or_else(|| (epoch > self.current.epoch).then(adopt))
    }

    /// Whether a voter has stopped answering, and is soon to count as absent.
    pub fn awaits_demotion(&self) -> bool {
        let is_fading = |it: &ReplicaState| (CHANGE_PATIENCE..ABSENT_AFTER).contains(&it.silence);
        self.current.voters().count() > self.current.quorum().majority()
            && self.current.voters().any(|voter| self.is(voter, is_fading))
    }

    /// Whether so many seats are absent that the rest are no cold quorum.
    pub fn misses_elector(&self) -> bool {
        let there =
            self.current.electors().filter(|it| self.is(*it, |it| it.silence < ABSENT_AFTER));
        there.count() < self.current.quorum().cold()
    }

    /// The voters that could not help to a proof now.
    pub fn unable_voters(&self) -> impl Iterator<Item = NodeId> {
        self.current.voters().filter(|voter| !self.is(*voter, can_work)).map(|voter| voter.node)
    }

    /// The listed processes that may still answer. Without enough of them, only an election can help.
    pub fn present(&self) -> Vec<ReplicaId> {
        self.current.named().filter(|it| self.is(*it, |it| it.silence < ISOLATION)).collect()
    }

    fn fill(&self) -> Option<Change> {
        let heirs = self.standbys().filter_map(|seat| self.heir_of(seat));
        let mut heirs: Vec<_> = heirs
            .filter(|it| self.holding.contains(it) && !self.current.lists_other_disk_than(*it))
            .collect();
        heirs.sort_by_key(|heir| !self.is_wanted(heir.node));
        let (mut next, mut chosen) = (self.current.clone(), Vec::new());
        for heir in heirs {
            if self.may_vote_in(&next, heir) {
                next.set(heir, Role::Voter);
                chosen.push(heir);
            }
        }
        (!chosen.is_empty()).then_some(Change::Fill(chosen))
    }

    fn unlist_replaced(&self) -> Option<Change> {
        let replaced = self.current.voters().filter(|voter| !self.is(*voter, |_| true));
        let heirs = self.standbys().filter_map(|seat| self.heir_of(seat));
        let new_disks = heirs.chain(self.newcomers()).map(Change::Relist);
        let mut changes = replaced.map(Change::Vacate).chain(new_disks);
        changes.find(|change| self.leaves_majority(change, can_work))
    }

    /// A seat that fails would stop the shard at the next restart of another, unless the rest are a cold
    /// quorum. So three seats go down to two, and five bear one absent keeper as they are.
    fn drop_failing(&self) -> Option<Change> {
        // A shard that grows may wait long for its newcomers, and must bear meanwhile what three do.
        let size = self.placement.size_at_rest().min(self.placement.replicas.len());
        let (quorum, at_rest) = (self.current.quorum(), Quorum::of(size));
        let failing = self.current.electors().filter(|seat| self.is_failing(*seat));
        let is_borne =
            quorum == at_rest && quorum.seats() - failing.clone().count() >= quorum.cold();
        if is_borne || quorum.seats() <= at_rest.majority() {
            return None;
        }
        let step = |seat: ReplicaId| match quorum.seats() {
            3 if self.current.is_voter(seat) => Change::Vacate(seat),
            _ => Change::Remove(seat.node),
        };
        failing.map(step).find(|change| self.leaves_majority(change, can_work))
    }

    /// Takes in a keeper that is wanted, or lets go of one that is not.
    fn follow_placement(&self) -> Option<Change> {
        let (seats, wanted) = (self.current.quorum().seats(), self.placement.replicas.len());
        // A seat that is about to be filled or to fail decides which step is right.
        if self.is_undecided() || seats > wanted && self.awaits_sync() {
            return None;
        }
        let leavers =
            self.current.electors().filter(|it| *it != self.me && !self.is_wanted(it.node));
        // A planned step can wait until those that it relies on are level.
        let is_timely = |change: &Change| self.leaves_majority(change, |it| it.is_level);
        match seats.cmp(&wanted) {
            Ordering::Less if self.awaits_newcomer() => None,
            Ordering::Less => {
                let newcomers = self.newcomers().filter(|it| self.may_vote_in(self.current, *it));
                newcomers.map(Change::Add).find(|change| self.leaves_majority(change, can_work))
            }
            Ordering::Equal => leavers.flat_map(|it| self.replacements(it)).find(is_timely),
            Ordering::Greater => leavers.map(|it| Change::Remove(it.node)).find(is_timely),
        }
    }

    /// The steps that could begin to put a newcomer in this one's place. A vacant seat is simply given up.
    fn replacements(&self, leaver: ReplicaId) -> impl Iterator<Item = Change> {
        let step = move |newcomer| {
            let mut after = self.current.clone();
            after.set(leaver, Role::Learner);
            after.set(newcomer, Role::Voter);
            let change = match self.current.is_voter(leaver) {
                true => Change::Share { leaver, newcomer },
                false => Change::Remove(leaver.node),
            };
            self.keeps_two_machines(self.current, &after).then_some(change)
        };
        self.newcomers().filter_map(step)
    }

    /// Removes the leaver, unless the shard is better off as it was. Whoever has secured the sharing is a
    /// majority either way, so no failure need be waited out.
    fn end_move(&self) -> Option<Change> {
        if self.awaits_sync() {
            return None;
        }
        let goes_back = self.is_undecided();
        let sharers = self.current.with_role(Role::Sharer).filter(|it| *it != self.me);
        let rank = |it: &ReplicaId| (self.is(*it, can_work), self.is_wanted(it.node) != goes_back);
        sharers.min_by_key(rank).map(|sharer| Change::Remove(sharer.node))
    }

    /// Whether some seat that is to stay is neither sound nor failing.
    fn is_undecided(&self) -> bool {
        let is_sound = |seat| self.current.is_voter(seat) && self.is(seat, |it| it.is_responsive);
        self.staying().any(|seat| !is_sound(seat) && !self.is_failing(seat))
    }

    /// A keeper that has just died still looks well, so a leaver goes only once all that stay have synced the
    /// step before. One that answers but lags is not awaited, as that would have no bound.
    fn awaits_sync(&self) -> bool {
        self.staying().any(|seat| !self.holding.contains(&seat) && self.is(seat, |it| it.is_level))
    }

    /// Four seats stop with a zone that has two. So three grow only once both newcomers are ready.
    fn awaits_newcomer(&self) -> bool {
        let is_ready = |node: &NodeId| self.state_of(*node).is_some_and(|it| it.is_level);
        self.current.quorum().seats() == self.placement.size_at_rest()
            && !self.placement.joining.iter().all(is_ready)
    }

    /// The wanted processes that are level, and whose nodes have no seat.
    fn newcomers(&self) -> impl Iterator<Item = ReplicaId> {
        let level = self.replica_states.iter().filter(|it| it.is_level).filter_map(|it| it.replica);
        level.filter(|it| self.may_join(*it) && self.current.seat_of(it.node).is_none())
    }

    fn staying(&self) -> impl Iterator<Item = ReplicaId> {
        self.current.electors().filter(|seat| self.is_wanted(seat.node))
    }

    /// The process that could take this vacant seat. A cold winner does not wait for anyone to be level.
    fn heir_of(&self, seat: ReplicaId) -> Option<ReplicaId> {
        let state =
            self.state_of(seat.node).filter(|it| it.is_level || !self.current.can_commit())?;
        state.replica.filter(|heir| *heir == seat || self.may_join(*heir))
    }

    fn may_join(&self, replica: ReplicaId) -> bool {
        // A leader with an old view could bring back a node that is about to delete its replica.
        // One with a new view adopts it first, as a node that joins votes for no older membership.
        self.placement.epoch == self.current.epoch
            && self.is_wanted(replica.node)
            && !self.current.is_fenced(replica.disk)
    }

    fn is_failing(&self, seat: ReplicaId) -> bool {
        if self.current.is_voter(seat) {
            // One that cannot store a term counts in no election.
            let works = |it: &ReplicaState| it.silence < ABSENT_AFTER && !it.health.is_stuck;
            return seat != self.me && !self.is(seat, works);
        }
        // After an election or a restart, the keeper may simply not have caught up yet.
        let is_near = |it: &ReplicaState| it.silence < CHANGE_PATIENCE && !it.health.is_copying;
        let is_expected =
            self.age < CHANGE_PATIENCE && self.state_of(seat.node).is_some_and(is_near);
        !is_expected && !self.heir_of(seat).is_some_and(|heir| self.may_vote_in(self.current, heir))
    }

    /// Whether the change is allowed, and a majority of the seats would then have voters like this.
    fn leaves_majority(&self, change: &Change, like: impl Fn(&ReplicaState) -> bool) -> bool {
        change.apply(self.current, self.holding).is_some_and(|next| {
            let able = next.voters().filter(|voter| self.is(*voter, &like)).count();
            // A step that changes no voter and raises no majority is made however the voters are doing.
            let (majority, before) = (next.quorum().majority(), self.current.quorum().majority());
            (able >= majority || majority <= before && next.voters().eq(self.current.voters()))
                && self.keeps_two_machines(self.current, &next)
        })
    }

    fn may_vote_in(&self, members: &Membership, replica: ReplicaId) -> bool {
        let mut next = members.clone();
        next.set(replica, Role::Voter);
        self.keeps_two_machines(members, &next)
    }

    fn keeps_two_machines(&self, before: &Membership, after: &Membership) -> bool {
        self.needs_two_machines(after) || !self.needs_two_machines(before)
    }

    /// A shard may move within a machine, from a keeper that only seems to have stopped. That machine must not
    /// commit alone. Wanted keepers are left to vote: the view may be out of date about their machines, and
    /// the directory needs voters to correct it.
    fn needs_two_machines(&self, members: &Membership) -> bool {
        let unwanted = members.voters().filter(|voter| !self.is_wanted(voter.node));
        unwanted.filter_map(|voter| self.machines.get(&voter.node)).all(|machine| {
            let there = members.voters().filter(|it| self.machines.get(&it.node) == Some(machine));
            there.count() < members.quorum().verdicts()
        })
    }

    fn standbys(&self) -> impl Iterator<Item = ReplicaId> {
        self.current.with_role(Role::Standby)
    }

    fn is_wanted(&self, node: NodeId) -> bool {
        self.placement.replicas.contains(&node)
    }

    fn state_of(&self, node: NodeId) -> Option<&ReplicaState> {
        self.replica_states.iter().find(|it| it.node == node)
    }

    /// Whether no other process has replaced this one, and it is seen to be like this.
    fn is(&self, replica: ReplicaId, like: impl Fn(&ReplicaState) -> bool) -> bool {
        self.state_of(replica.node).is_some_and(|it| !it.has_replaced(replica) && like(it))
    }
}

fn can_work(state: &ReplicaState) -> bool {
    state.is_responsive && !state.health.is_copying && !state.health.is_stuck
}
