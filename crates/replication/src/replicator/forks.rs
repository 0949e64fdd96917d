//! Keeps apart replicas whose logs have forked, as when one of them is on a disk from a rehearsal.
//!
//! Every packet passes through here before the consensus sees even its term. Dropping a packet is
//! always safe. `docs/replication.md` gives the rules under "Forks".

use std::collections::BTreeMap;

use twinrun_proto::disk::LogId;
use twinrun_proto::{Moment, NodeId, Seal};

use crate::consensus::Consensus;
use crate::membership::QUORUM;
use crate::message::{Body, Descent, Message};
use crate::timing::{FORK_HEARD_WITHIN, WITNESS_WAIT};
use crate::{Lineage, Log, entry};

/// Why a replica doubts its own disk, or a peer's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fork {
    /// Its log conflicts with those of two peers that agree with each other.
    Outvoted,
    /// Its log conflicts with this peer's.
    With(NodeId),
    /// Two voters know nothing of an election that, by this log, they took part in.
    Unwitnessed,
}

/// What to do about a packet.
#[derive(Clone, Copy, Debug, Default)]
pub struct Ruling {
    pub is_admitted: bool,
    /// The sender should be shown this replica's lineage.
    pub needs_answer: bool,
    pub is_conflict: bool,
}

/// What a peer's latest packets have shown.
#[derive(Default)]
struct Peer {
    tip: Seal,
    term: u64,
    heard_at: Option<Moment>,
    /// Since when its tip has not been this replica's.
    differs_since: Option<Moment>,
    /// Kept while its tip is not this replica's.
    lineage: Option<Box<Lineage>>,
    conflict_at: Option<Moment>,
    /// Its term and this replica's tip, when one of its appends last named an ID that both logs use
    /// for different entries. A leader's log only grows, so that holds until either of them changes.
    collided_in: Option<(u64, Seal)>,
}

impl Peer {
    /// Whether its log has entries, but not the last established election of `ours`.
    fn has_older_log(&self, ours: &Lineage) -> bool {
        self.lineage.as_ref().is_some_and(|it| !it.is_empty() && it.is_behind(ours))
    }
}

pub struct Forks {
    ours: Lineage,
    /// What [`shape`] gave when the log was last read.
    read_at: Shape,
    peers: BTreeMap<NodeId, Peer>,
    /// As the leader showed it with its latest append, unless it had this replica's tip. What that
    /// node shows in other packets will not do: it may have restarted on a disk from a rehearsal.
    leaders: Option<Box<Lineage>>,
    /// Two peers have shown that an operator gave up this log's commits, in this many recoveries.
    superseded_by: u64,
}

impl Forks {
    /// `stored` is the lineage of the checkpoint that the log continues.
    pub fn new(mut stored: Lineage, log: &Log) -> Self {
        stored.follow(log);
        let (peers, leaders) = Default::default();
        Self { ours: stored, read_at: shape(log), peers, leaders, superseded_by: 0 }
    }

    /// It must follow each change to the log, before that change is compacted.
    pub fn follow(&mut self, log: &Log) {
        match std::mem::replace(&mut self.read_at, shape(log)) == self.read_at {
            true => self.ours.advance(log),
            false => self.ours.follow(log),
        }
    }

    /// The log now continues a snapshot with this lineage.
    pub fn install(&mut self, snapshot: Lineage, log: &Log) {
        self.ours = snapshot;
        self.ours.follow(log);
    }

    /// The entries that gave rise to any conflict may have been dropped.
    pub fn forget_conflicts(&mut self) {
        for peer in self.peers.values_mut() {
            (peer.conflict_at, peer.collided_in) = (None, None);
        }
    }

    pub fn lineage_through(&self, last: LogId) -> Lineage {
        self.ours.through(last)
    }

    /// The packet that was last judged is an append from this replica's leader.
    pub fn note_leader(&mut self, leader: NodeId) {
        self.leaders = self.peers.get(&leader).and_then(|peer| peer.lineage.clone());
    }

    /// Whether a snapshot is of the log that this replica follows, which is its leader's if it has one.
    pub fn may_install(&self, snapshot: &Lineage, has_leader: bool) -> bool {
        let leaders = self.leaders.as_deref().filter(|_| has_leader);
        snapshot.leads_to(leaders.unwrap_or(&self.ours))
    }

    /// Appends and acknowledgements between replicas of one generation carry only its tip.
    pub fn descent_for(&self, to: NodeId, body: &Body) -> Descent {
        let tip = self.ours.tip();
        let is_routine = matches!(body, Body::Append { .. } | Body::Ack(..))
            && self.peers.get(&to).is_some_and(|peer| peer.tip == tip);
        Descent { tip, lineage: (!is_routine).then(|| Box::new(self.ours.clone())) }
    }

    /// May lower the message's term, so that the consensus does not adopt it.
    pub fn judge(
        &mut self,
        now: Moment,
        consensus: &Consensus,
        (from, Descent { tip, lineage }): (NodeId, Descent),
        message: &mut Message,
    ) -> Ruling {
        let peer = self.peers.entry(from).or_default();
        let is_answer = matches!(message.body, Body::Lineage);
        (peer.tip, peer.term, peer.heard_at) = (tip, message.term, Some(now));
        peer.differs_since = peer.differs_since.or(Some(now)).filter(|_| tip != self.ours.tip());
        if tip == self.ours.tip() {
            (peer.lineage, peer.conflict_at) = (None, None);
            let is_admitted = !is_answer && self.counts(now, consensus, from, message);
            return Ruling { is_admitted, ..Ruling::default() };
        }
        let Some(theirs) = lineage else {
            return Ruling { needs_answer: true, ..Ruling::default() };
        };
        let mut collides = false;
        if let Body::Append { after, .. } = message.body {
            // A rehearsal's election and one of production's can have the same ID. Once a later term has
            // begun, the lineages no longer show that, and the log would be continued from the wrong entry.
            let mut named = std::iter::once(after).chain(message.entries.iter().map(entry::id));
            let setting = Some((message.term, self.ours.tip()));
            collides = peer.collided_in == setting
                || named.any(|id| {
                    consensus.log().holds(id) && self.ours.differs_in_term(&theirs, id.term)
                });
            peer.collided_in = setting.filter(|_| collides);
        }
        let is_conflict = collides || self.ours.conflicts_with(&theirs);
        let (recoveries, election_term) = (theirs.recoveries(), theirs.election_term());
        (peer.lineage, peer.conflict_at) = (Some(theirs), is_conflict.then_some(now));

        // After a forced recovery, the logs that it did without have to give way. One later recovery
        // is no evidence of that, as it may have been part of a rehearsal.
        let is_excused = recoveries < self.ours.recoveries()
            || self.ours.recoveries() < recoveries && recoveries <= self.superseded_by;
        let is_admitted = !is_answer
            && (!is_conflict || is_excused)
            && (election_term <= consensus.term() || withhold_term(consensus, message))
            && self.counts(now, consensus, from, message);
        Ruling { is_admitted, needs_answer: is_conflict && !is_answer, is_conflict }
    }

    /// Whether to count the vote of a peer that stands in for an empty disk.
    pub fn takes_abstention(&mut self, consensus: &Consensus, from: NodeId) -> bool {
        self.peers.entry(from).or_default().term = 0;
        // With one other elector, the winner could never promote two voters.
        let electors = consensus.log().membership().map_or(0, |it| it.electors().count());
        electors > QUORUM && self.unwitting_electors(consensus).count() < QUORUM
    }

    /// Gives way to a forced recovery once two peers have shown it.
    pub fn note_recoveries(&mut self, now: Moment) {
        let ours = self.ours.recoveries();
        let later = self.agreeing_rivals(now, |it| it.recoveries() > ours);
        self.superseded_by = self.superseded_by.max(later.map_or(0, Lineage::recoveries));
    }

    pub fn fork(&self, now: Moment, consensus: &Consensus) -> Option<Fork> {
        let ours = self.ours.recoveries();
        if self.agreeing_rivals(now, |it| it.recoveries() <= ours).is_some() {
            return Some(Fork::Outvoted);
        }
        let rival = self.rivals(now).next().map(|(node, _)| Fork::With(node));
        let is_unwitnessed =
            consensus.leader().is_none() && self.unwitting(now, consensus).count() >= QUORUM;
        rival.or(is_unwitnessed.then_some(Fork::Unwitnessed))
    }

    /// False for a vote that would let a rehearsal win where production has logged nothing to
    /// conflict with it. Only one keeper can be on an old disk, so only one voter can have
    /// forgotten an election.
    fn counts(&self, now: Moment, consensus: &Consensus, from: NodeId, message: &Message) -> bool {
        let Body::Vote { candidacy, vote: Some(_), .. } = message.body else { return true };
        let unwitting: Vec<_> = self.unwitting(now, consensus).collect();
        let is_alone = || unwitting.len() < QUORUM && !self.awaits_witness(now, consensus, from);
        candidacy.is_forced || !unwitting.contains(&from) || is_alone()
    }

    /// A rehearsal that ended with two voters needs only one vote. The node that it dropped can still
    /// show that the election never happened, so that node is given time to answer.
    fn awaits_witness(&self, now: Moment, consensus: &Consensus, voter: NodeId) -> bool {
        let is_in_doubt = |it: &Peer| {
            it.has_older_log(&self.ours)
                && it.differs_since.is_some_and(|at| now - at < WITNESS_WAIT)
        };
        self.peers.get(&voter).is_some_and(is_in_doubt)
            && self.witnesses(now, consensus).any(|(.., peer)| peer.is_none())
    }

    /// The other nodes that voted in some unanimous election and are electors no longer, each with
    /// the last such term, and what it has shown, if that was lately.
    fn witnesses(
        &self,
        now: Moment,
        consensus: &Consensus,
    ) -> impl Iterator<Item = (NodeId, u64, Option<&Peer>)> {
        let (me, members) = (consensus.me().node, consensus.log().membership());
        let is_elector =
            move |node| members.is_some_and(|all| all.electors().any(|it| it.node == node));
        let is_recent =
            move |it: &&Peer| it.heard_at.is_some_and(|at| now - at < FORK_HEARD_WITHIN);
        let nodes =
            self.ours.last_votes().into_iter().filter(move |(it, _)| *it != me && !is_elector(*it));
        nodes.map(move |(node, term)| (node, term, self.peers.get(&node).filter(is_recent)))
    }

    /// The peers that have shown less than, by this log, they have had on disk.
    fn unwitting(&self, now: Moment, consensus: &Consensus) -> impl Iterator<Item = NodeId> {
        // An empty disk is no witness: a node is often dropped because it has lost its disk.
        let denies = |it: &Peer, term| it.has_older_log(&self.ours) && it.term < term;
        let witnesses = self
            .witnesses(now, consensus)
            .filter(move |(_, term, it)| it.is_some_and(|it| denies(it, *term)));
        self.unwitting_electors(consensus).chain(witnesses.map(|(node, ..)| node))
    }

    fn unwitting_electors(&self, consensus: &Consensus) -> impl Iterator<Item = NodeId> {
        let members = consensus.log().membership();
        let has_voters = members.is_some_and(|it| it.voters().next().is_some());
        let is_unwitting = move |(node, is_voter): &(NodeId, bool)| {
            let Some(peer) = self.peers.get(node) else { return false };
            let lacks_entry = peer.lineage.as_ref().is_some_and(|it| it.is_behind(&self.ours));
            // A voter has synced the election's entry. A standby may only have voted, and beside
            // voters it may be a newcomer that has done neither.
            let has_had_term = *is_voter || !has_voters || self.ours.supporters().contains(node);
            has_had_term && peer.term < self.ours.election_term() || *is_voter && lacks_entry
        };
        let electors = members
            .into_iter()
            .flat_map(|all| all.electors().map(|it| (it.node, all.is_voter(it))));
        electors.filter(is_unwitting).map(|(node, _)| node)
    }

    fn rivals(&self, now: Moment) -> impl Iterator<Item = (NodeId, &Lineage)> {
        self.peers.iter().filter_map(move |(node, peer)| {
            peer.conflict_at.filter(|at| now - *at < FORK_HEARD_WITHIN)?;
            Some((*node, peer.lineage.as_deref()?))
        })
    }

    /// One of two such rivals that do not conflict with each other.
    fn agreeing_rivals(&self, now: Moment, such: impl Fn(&Lineage) -> bool) -> Option<&Lineage> {
        let rivals = || self.rivals(now).filter(|(_, lineage)| such(lineage));
        let has_ally = |(node, lineage): &(NodeId, &Lineage)| {
            rivals().any(|(other, theirs)| other != *node && !theirs.conflicts_with(lineage))
        };
        rivals().find(has_ally).map(|(_, lineage)| lineage)
    }
}

/// For a message whose sender has been through an election that this replica has not heard of. The
/// term is adopted only from a sender that others have backed, since this replica's lower term is
/// what gives a rehearsal away. Returns whether the message is still of any use.
fn withhold_term(consensus: &Consensus, message: &mut Message) -> bool {
    match message.body {
        Body::Append { .. } | Body::TakeSnapshot { .. } => return true,
        Body::RequestVote(candidacy) if !candidacy.is_pre_vote => return true,
        Body::RequestVote(_) | Body::AskMembership(..) | Body::Fenced { .. } => {}
        _ => return false,
    }
    message.term = consensus.term();
    true
}

/// It changes whenever the log's generations may have.
type Shape = (u64, Option<LogId>);

fn shape(log: &Log) -> Shape {
    (log.last().term, log.id(log.membership_index()))
}
