//! Keeps a disk from a rehearsal from winning a shard in which nothing conflicts with it.
//!
//! Such a disk beside a sound one can be the very same pair of logs as a sound disk beside an old
//! one. So a process does not take the elections that it finds on its disk on trust. Only one keeper
//! is faulty, so an election is real once a peer has shown it too, or has shown itself to be the
//! faulty one. Until then the process does not win, however long that takes. So no election of a
//! rehearsal's ever reaches a sound log, where it would be a witness for the rest of that rehearsal.

use std::collections::{BTreeMap, BTreeSet};

use twinrun_proto::disk::LogId;
use twinrun_proto::{Moment, NodeId, Quorum};

use super::Fork;
use crate::lineage::Generation;
use crate::message::Candidacy;
use crate::timing::FORK_HEARD_WITHIN;
use crate::{Lineage, Log};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Witnesses {
    /// Some peer has shown each election of this log up to this term.
    shown_through: u64,
    /// The peers that have shown themselves to be faulty, as their logs are gone or damaged.
    emptied: BTreeSet<NodeId>,
    /// The peers that hold nothing of the shard, though they know that it has started.
    logless: BTreeSet<NodeId>,
    /// The peers whose last vote did not count: when it came, and where their logs ended.
    discounted: BTreeMap<NodeId, (Moment, LogId)>,
    /// The last term in which each peer voted, although it lacked the elections that are in doubt.
    moved_on: BTreeMap<NodeId, u64>,
}

impl Witnesses {
    /// A peer has the same elections. So this process is of the real cluster, and so is each election
    /// that it logs from now on.
    pub fn note_same_lineage(&mut self) {
        self.shown_through = u64::MAX;
    }

    pub fn note_lineage(&mut self, ours: &Lineage, theirs: &Lineage, same_past: bool) {
        self.shown_through = self.shown_through.max(ours.last_shared_election(theirs, same_past));
    }

    /// An election that came to nothing is left out, as it may never have a witness.
    pub fn awaits_witness(&self, ours: &Lineage, log: &Log) -> bool {
        !self.unwitnessed(ours, log).iter().all(Generation::came_to_nothing)
    }

    pub fn note_logless(&mut self, peer: NodeId, is_logless: bool) {
        match is_logless {
            true => self.logless.insert(peer),
            false => self.logless.remove(&peer),
        };
    }

    pub fn note_emptied(&mut self, peer: NodeId, is_emptied: bool) {
        if !is_emptied {
            self.emptied.remove(&peer);
        } else if self.emptied.insert(peer) {
            // A standby's vote counts from now on, so it must not be named as the cause of a stop.
            self.discounted.clear();
        }
    }

    pub fn is_emptied(&self, peer: NodeId) -> bool {
        self.emptied.contains(&peer)
    }

    /// Whether to count the vote of a peer whose log ends at `last`.
    pub fn counts(
        &mut self,
        now: Moment,
        (ours, log): (&Lineage, &Log),
        candidacy: Candidacy,
        (voter, last): (NodeId, LogId),
    ) -> bool {
        self.discounted.remove(&voter);
        if self.unwitnessed(ours, log).is_empty() || self.emptied.contains(&voter) {
            return true;
        }
        // A child that has started was on two of its first voters' disks, so one of these two is faulty.
        let first_voters = self.logless.iter().filter(|it| is_first_voter(ours, log, **it));
        if self.logless.contains(&voter) && first_voters.count() >= Quorum::ONE_IS_SOUND {
            return true;
        }
        // A standby may have been behind all along, and the witness may have lost its disk.
        let may_be_behind =
            !is_voter(log, voter) || last.index == 0 && is_first_voter(ours, log, voter);
        if may_be_behind && !self.emptied.is_empty() {
            return true;
        }
        if self.awaits_witness(ours, log) {
            self.discounted.insert(voter, (now, last));
            return false;
        }
        // The campaign goes on, but only to learn whether those elections can be dropped.
        if !candidacy.is_pre_vote {
            self.moved_on.insert(voter, candidacy.term);
        }
        candidacy.is_pre_vote
    }

    /// Where the log ends in elections that came to nothing, and that nobody else has or can still get.
    /// A power cut leaves those, and so does a rehearsal. Either way the log is better off without them.
    pub fn abandoned_from(&self, me: NodeId, (ours, log): (&Lineage, &Log)) -> Option<u64> {
        if self.moved_on.is_empty() || self.awaits_witness(ours, log) {
            return None;
        }
        let first = self.unwitnessed(ours, log).first()?.begins.index;
        let has_moved_on = |node| self.moved_on.get(&node).is_some_and(|it| *it > log.last().term);
        let members = log.membership()?;
        let gone_on = members.electors().filter(|it| it.node == me || has_moved_on(it.node));
        let is_abandoned = gone_on.count() >= members.quorum().cold();
        (is_abandoned && first > log.committed().index).then_some(first)
    }

    /// Where the peer's log ended, if a vote of its has lately not counted.
    pub fn discounted_vote(&self, now: Moment, peer: NodeId) -> Option<LogId> {
        let (at, last) = *self.discounted.get(&peer)?;
        (now - at < FORK_HEARD_WITHIN).then_some(last)
    }

    /// What the votes that did not count show, unless they are only of peers that may be behind.
    pub fn fork(
        &self,
        now: Moment,
        (ours, log): (&Lineage, &Log),
        has_heard_all: bool,
    ) -> Option<Fork> {
        let (first, members) = (self.unwitnessed(ours, log).first()?, log.membership()?);
        let doubters = members
            .electors()
            .filter_map(|it| Some((it.node, self.discounted_vote(now, it.node)?)));
        // By this log a voter holds the first election. A sound one then has no other entry in its place.
        let contradicts =
            |(node, last): &(_, LogId)| is_voter(log, *node) && last.index >= first.begins.index;
        if doubters.clone().filter(contradicts).count() >= Quorum::ONE_IS_SOUND {
            return Some(Fork::Outvoted);
        }
        let mut nodes = doubters.map(|(node, _)| node);
        nodes.find(|node| has_heard_all || is_voter(log, *node)).map(Fork::Unwitnessed)
    }

    /// The elections that may be a rehearsal's. That starts new processes, so it does not begin with an
    /// election among the listed ones, as when a cold election is held again.
    fn unwitnessed<'a>(&self, ours: &'a Lineage, log: &Log) -> &'a [Generation] {
        let is_among_listed = |it: &&Generation| {
            let index = it.begins.index;
            let [before, after] = [index - 1, index].map(|it| log.membership_at(it));
            index > log.base().index
                && before.zip(after).is_some_and(|(before, after)| {
                    after.named().all(|elector| before.is_elector(elector))
                })
        };
        let unshown = ours.elections_after(self.shown_through);
        &unshown[unshown.iter().take_while(is_among_listed).count()..]
    }
}

/// A split's child begins with voters, so one of them may not hold even the first entry.
pub fn is_first_voter(ours: &Lineage, log: &Log, node: NodeId) -> bool {
    let mut chartered = log.live_memberships().filter(|it| ours.begins_with(it));
    chartered.any(|it| it.voters().any(|voter| voter.node == node))
}

fn is_voter(log: &Log, node: NodeId) -> bool {
    log.membership().is_some_and(|members| members.voters().any(|voter| voter.node == node))
}
