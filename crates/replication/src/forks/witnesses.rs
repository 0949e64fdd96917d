//! Keeps a disk from a rehearsal from winning a shard in which nothing conflicts with it.
//!
//! Such a disk beside a sound one can be the very same pair of logs as a sound disk beside an old
//! one. So a process does not take the elections that it finds on its disk on trust. Only one keeper
//! is faulty, so an election is real once a peer has shown it too, or has shown itself to be the
//! faulty one. Until then the process does not win, however long that takes.

use std::collections::{BTreeMap, BTreeSet};

use twinrun_proto::disk::LogId;
use twinrun_proto::{Moment, NodeId};

use super::Fork;
use crate::lineage::Generation;
use crate::membership::QUORUM;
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

    /// Whether to count the vote of a peer whose log ends at `last`.
    pub fn counts(
        &mut self,
        now: Moment,
        (ours, log): (&Lineage, &Log),
        (voter, last): (NodeId, LogId),
    ) -> bool {
        let unwitnessed = self.unwitnessed(ours, log);
        let counts = match unwitnessed {
            [] => true,
            _ if self.emptied.contains(&voter) => true,
            // Nothing but those elections has been logged since. Whoever's they are, it does no harm to
            // win with the votes that the log before them would get.
            [first, ..] if unwitnessed.iter().all(Generation::came_to_nothing) => {
                last <= first.after
            }
            // A child that has started was on two of its first voters' disks, so one of these two is faulty.
            _ if self.logless.contains(&voter)
                && self.logless.iter().filter(|it| is_first_voter(ours, log, **it)).count()
                    >= QUORUM =>
            {
                true
            }
            // A standby may have been behind all along, and the witness may have lost its disk.
            _ => {
                let may_be_behind =
                    !is_voter(log, voter) || last.index == 0 && is_first_voter(ours, log, voter);
                may_be_behind && !self.emptied.is_empty()
            }
        };
        if counts {
            self.discounted.remove(&voter);
        } else {
            self.discounted.insert(voter, (now, last));
        }
        counts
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
        let (unwitnessed, members) = (self.unwitnessed(ours, log), log.membership()?);
        let after = unwitnessed.first()?.after;
        let doubters = members
            .electors()
            .filter_map(|it| Some((it.node, self.discounted_vote(now, it.node)?)));
        let doubters: Vec<_> = doubters.collect();
        // By this log these peers hold the first election, or voted in it. A sound one then has no other
        // entry in its place.
        let are_all_bound = unwitnessed.iter().all(Generation::came_to_nothing);
        let is_bound = |node| are_all_bound || is_voter(log, node);
        if doubters.iter().filter(|(node, last)| is_bound(*node) && *last > after).count() >= QUORUM
        {
            return Some(Fork::Outvoted);
        }
        let mut nodes = doubters.into_iter().map(|(node, _)| node);
        nodes.find(|node| has_heard_all || is_voter(log, *node)).map(Fork::Unwitnessed)
    }

    /// The elections that may be a rehearsal's. That starts new processes, so it does not begin with an
    /// election among the listed ones, such as one by three of four, in which a standby need not vote.
    fn unwitnessed<'a>(&self, ours: &'a Lineage, log: &Log) -> &'a [Generation] {
        let is_among_listed = |it: &&Generation| {
            let [before, after] = [it.after, it.begins].map(|id| log.membership_at(id.index));
            log.holds(it.after)
                && before.zip(after).is_some_and(|(before, after)| {
                    after.electors().all(|elector| before.is_elector(elector))
                })
        };
        let unshown = ours.elections_after(self.shown_through);
        &unshown[unshown.iter().take_while(is_among_listed).count()..]
    }
}

/// A split's child begins with voters, so one of them may not hold even the first entry.
fn is_first_voter(ours: &Lineage, log: &Log, node: NodeId) -> bool {
    let mut chartered = log.live_memberships().filter(|it| ours.begins_with(it));
    chartered.any(|it| it.voters().any(|voter| voter.node == node))
}

fn is_voter(log: &Log, node: NodeId) -> bool {
    log.membership().is_some_and(|members| members.voters().any(|voter| voter.node == node))
}
