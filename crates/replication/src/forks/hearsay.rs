//! Keeps a sound replica from following a rehearsal's keeper that is still running.
//!
//! That keeper's own peers have witnessed its elections, so it does not doubt them. In a shard where
//! nothing conflicts with it, it looks like a leader or a candidate to a replica that is behind.
//! But every rehearsal begins with a [cold start](crate::lineage::Generation::is_cold_start). So a
//! replica does not take one peer's word for a cold start that it lacks. Any other election was held
//! by a process that the log before it lists, and copies of disks have none.

use twinrun_proto::{Moment, NodeId};

use super::Forks;
use crate::consensus::Consensus;
use crate::entry;
use crate::lineage::Generation;
use crate::message::{Body, Message};
use crate::timing::FORK_HEARD_WITHIN;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Hearsay {
    /// The last that was believed. The log may take long to reach it.
    believed: Option<Generation>,
    /// The last that was not.
    doubted: Option<Generation>,
    /// The last peer to have shown itself faulty since that doubt arose, and when it did. What a peer has
    /// shown earlier will not do: two followers say nothing to each other, so it may have healed unseen.
    faulty: Option<(NodeId, Moment)>,
}

impl Hearsay {
    pub fn note_faulty(&mut self, now: Moment, peer: NodeId) {
        self.faulty = self.doubted.is_some().then_some((peer, now));
    }
}

impl Forks {
    /// Whether a message that [`Forks::judge`] has admitted may take this replica beyond a cold start
    /// that it lacks. If not, the other peers should be asked for their lineages.
    pub fn believes(
        &mut self,
        now: Moment,
        consensus: &Consensus,
        (from, message): (NodeId, &Message),
    ) -> bool {
        let Some(theirs) = self.peers.get(&from).and_then(|peer| peer.lineage.as_deref()) else {
            return true;
        };
        let (log, me) = (consensus.log(), consensus.me());
        // An election that came to nothing may have no second holder, and has no commits either.
        let established = theirs.last_established().map_or(0, |it| it.begins.term);
        let (through, shown) = match &message.body {
            Body::Append { elections, .. } => (u64::MAX, &elections[..]),
            Body::TakeSnapshot { .. } | Body::Fenced { .. } | Body::Pulse => (established, &[][..]),
            Body::RequestVote(it) if !it.is_pre_vote || it.is_forced => (established, &[][..]),
            _ => return true,
        };
        let Some(start) = theirs.last_cold_start(through).filter(|it| self.ours.lacks(it)) else {
            return true;
        };
        // A log that has a later election has this one before it.
        let Hearsay { believed, doubted, faulty } = &mut self.hearsay;
        if believed.as_ref().is_some_and(|it| it.begins >= start.begins && theirs.has(it)) {
            return true;
        }
        let had_part = shown.iter().filter(|it| entry::id(&it.first) >= start.begins).any(|it| {
            let members = entry::parse(&it.first).and_then(|it| it.header?.membership);
            members.is_some_and(|members| members.is_elector(me))
        });
        let is_ordered = matches!(message.body, Body::RequestVote(it) if it.is_forced);
        // Only one keeper is faulty. If that is this one or a third, the sender is not a rehearsal's.
        // An old disk gives no such sign, as it looks like a sound one beside a rehearsal.
        let is_fault_elsewhere = self.ours.is_empty()
            || log.is_cut_short()
            || doubted.as_ref().is_some_and(|it| theirs.has(it))
                && faulty.is_some_and(|(peer, at)| peer != from && now - at < FORK_HEARD_WITHIN);
        let others = self.peers.iter().filter(|(node, _)| **node != from);
        let is_seconded = others.filter_map(|(_, it)| it.lineage.as_ref()).any(|it| it.has(start));
        // A voter that still runs has forgotten nothing, so it knows that it cast no vote there. It may
        // follow two peers that serve without it, but it does not put two disks of a rehearsal in office.
        let denies_vote = matches!(message.body, Body::RequestVote(_))
            && start.rests_on(me.node)
            && log.membership().is_some_and(|members| members.is_voter(me));
        if had_part || is_ordered || (is_fault_elsewhere || is_seconded) && !denies_vote {
            *believed = Some(start.clone());
            return true;
        }
        if doubted.replace(start.clone()).is_none_or(|before| !theirs.has(&before)) {
            *faulty = None;
        }
        false
    }
}
