//! Keeps a sound replica from following a rehearsal's keeper that is still running.
//!
//! That keeper's own peers have witnessed its elections, so it does not doubt them. In a shard where
//! nothing conflicts with it, it looks like a real leader or candidate to a replica that is behind.
//! So a replica does not take one peer's word for an election in which it had no part.

use twinrun_proto::{Moment, NodeId};

use super::Forks;
use crate::consensus::Consensus;
use crate::entry;
use crate::message::{Body, Message};

impl Forks {
    /// Whether a message that [`Forks::judge`] has admitted may take this replica beyond an election
    /// that it lacks. If not, the other peers should be asked for their lineages.
    ///
    /// `stranded_since` is when they were first asked, if that is long ago and none has shown a leader of this log.
    pub fn believes(
        &mut self,
        consensus: &Consensus,
        (from, message): (NodeId, &Message),
        stranded_since: Option<Moment>,
    ) -> bool {
        let Some(theirs) = self.peers.get(&from).and_then(|peer| peer.lineage.as_deref()) else {
            return true;
        };
        let (election, shown) = match &message.body {
            Body::Append { elections, .. } => (theirs.last_election(), &elections[..]),
            Body::TakeSnapshot { .. } | Body::Fenced { .. } => (theirs.last_established(), &[][..]),
            // One that came to nothing may have no second holder, and has no commits either.
            Body::RequestVote(it) if !it.is_pre_vote || it.is_forced => {
                (theirs.last_established(), &[][..])
            }
            _ => return true,
        };
        let Some(election) = election.filter(|it| self.ours.lacks(it)) else { return true };
        // Whoever has that one has this one before it.
        if self.believed.as_ref().is_some_and(|it| it.begins >= election.begins && theirs.has(it)) {
            return true;
        }
        let me = consensus.me();
        let had_part = || {
            let first = shown.iter().find(|it| entry::id(&it.first) == election.begins);
            let members = first.and_then(|it| entry::parse(&it.first)?.header?.membership);
            members.is_some_and(|members| members.is_elector(me))
        };
        let others = self.peers.iter().filter(|(node, _)| **node != from);
        let mut lineages = others.filter_map(|(_, peer)| peer.lineage.as_deref());
        // Only one keeper is faulty. If that is this one or a third, the sender is not a rehearsal's.
        // An old disk gives no such sign, as it looks like a sound one beside a rehearsal.
        let log = consensus.log();
        let is_fault_elsewhere = |since| {
            self.ours.is_empty()
                || log.is_cut_short()
                || self.witnesses.has_seen_emptied(since, from)
        };
        let is_ordered = matches!(message.body, Body::RequestVote(it) if it.is_forced);
        let is_believed = is_ordered
            || had_part()
            || lineages.any(|it| it.has(election))
            || stranded_since.is_some_and(is_fault_elsewhere);
        if is_believed {
            self.believed = Some(election.clone());
        }
        is_believed
    }
}
