//! Keeps apart replicas whose logs have forked, as when one of them is on a disk from a rehearsal.
//!
//! Every packet passes through here before the consensus sees even its term. Dropping a packet is
//! always safe. `docs/internals/replication.md` gives the rules under "Forks".

mod hearsay;
mod witnesses;

use std::collections::BTreeMap;
use std::time::Duration;

use twinrun_proto::disk::LogId;
use twinrun_proto::{Moment, NodeId, Quorum, Seal};

use self::hearsay::Hearsay;
use self::witnesses::{Witnesses, is_first_voter};
use crate::consensus::Consensus;
use crate::landmarks::Landmarks;
use crate::membership::ReplicaId;
use crate::message::{Body, Descent, Message};
use crate::timing::FORK_HEARD_WITHIN;
use crate::{Lineage, Log, entry};

/// Why a replica doubts its own disk, or a peer's.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fork {
    /// Two peers that agree with each other contradict its log.
    Outvoted,
    /// Its log conflicts with this peer's.
    With(NodeId),
    /// No peer has shown an election that is in its log, and this one should have. Either this disk is
    /// from a rehearsal, or that peer's is old.
    Unwitnessed(NodeId),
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
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Peer {
    tip: Seal,
    heard_at: Option<Moment>,
    /// Kept while its tip is not this replica's.
    lineage: Option<Box<Lineage>>,
    conflict_at: Option<Moment>,
    /// Its term and this replica's tip, when one of its appends last named an ID that both logs use
    /// for different entries. A leader's log only grows, so that holds until either of them changes.
    collided_in: Option<(u64, Seal)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Forks {
    ours: Lineage,
    /// What [`shape`] gave when the log was last read.
    read_at: Shape,
    peers: BTreeMap<NodeId, Peer>,
    witnesses: Witnesses,
    hearsay: Hearsay,
    /// As the leader showed it with its latest append, unless it had this replica's tip. What that
    /// node shows in other packets will not do: it may have restarted on a disk from a rehearsal.
    leaders: Option<Box<Lineage>>,
}

impl Forks {
    /// `stored` is the lineage of the checkpoint that the log continues.
    pub fn new(mut stored: Lineage, log: &Log) -> Self {
        stored.follow(log);
        let (peers, witnesses, hearsay, leaders) = Default::default();
        Self { ours: stored, read_at: shape(log), peers, witnesses, hearsay, leaders }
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

    pub fn lineage(&self) -> &Lineage {
        &self.ours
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
    /// `has_had_log` if this node must have held the log, by its placement.
    pub fn descent_for(&self, log: &Log, to: NodeId, body: &Body, has_had_log: bool) -> Descent {
        let tip = self.ours.tip();
        let is_routine = matches!(body, Body::Append { .. } | Body::Ack(..))
            && self.peers.get(&to).is_some_and(|peer| peer.tip == tip);
        let lineage = (!is_routine).then(|| Box::new(self.ours.clone()));
        let landmarks = (!is_routine && self.ours.is_partial()).then(|| Landmarks::of(log).into());
        let has_lost_log = has_had_log && self.ours.is_empty() && log.tombstone().last.index == 0;
        Descent { tip, lineage, landmarks, has_lost_log, is_cut_short: log.is_cut_short() }
    }

    /// May lower the message's term, so that the consensus does not adopt it.
    pub fn judge(
        &mut self,
        now: Moment,
        consensus: &Consensus,
        (from, Descent { tip, lineage, landmarks, has_lost_log, is_cut_short }): (NodeId, Descent),
        message: &mut Message,
    ) -> Ruling {
        let peer = self.peers.entry(from).or_default();
        let is_answer = matches!(message.body, Body::Lineage);
        (peer.tip, peer.heard_at) = (tip, Some(now));
        if has_lost_log || is_cut_short {
            self.hearsay.note_faulty(now, from);
        }
        if tip == self.ours.tip() {
            (peer.lineage, peer.conflict_at) = (None, None);
            self.witnesses.note_same_lineage();
            self.witnesses.note_emptied(from, is_cut_short);
            return Ruling { is_admitted: !is_answer, ..Ruling::default() };
        }
        let Some(theirs) = lineage else {
            return Ruling { needs_answer: true, ..Ruling::default() };
        };
        let same_past = landmarks.and_then(|it| it.agree_with(consensus.log()));
        self.witnesses.note_lineage(&self.ours, &theirs, same_past == Some(true));
        if let Some((sender, members)) = message.body.sender().zip(consensus.log().membership()) {
            // An empty disk that is listed may be sound, and never have been sent an entry.
            let is_listed = members.electors().any(|it| it.disk == sender.disk);
            let is_replaced = !is_listed && !was_never_listed(&self.ours, consensus.log(), from)
                || replaces_an_elector(consensus.log(), sender);
            self.witnesses.note_emptied(from, has_lost_log && is_replaced || is_cut_short);
            self.witnesses.note_logless(from, has_lost_log);
        }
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
        let is_conflict = collides || same_past == Some(false) || self.ours.conflicts_with(&theirs);
        let election_term = theirs.election_term();
        (peer.lineage, peer.conflict_at) = (Some(theirs), is_conflict.then_some(now));

        let is_admitted = !is_answer
            && !is_conflict
            && (election_term <= consensus.term() || withhold_term(consensus, message))
            && self.counts(now, consensus, from, message);
        Ruling { is_admitted, needs_answer: is_conflict && !is_answer, is_conflict }
    }

    /// Whether to count the vote of a peer that stands in for an empty disk.
    pub fn takes_abstention(&mut self, now: Moment, consensus: &Consensus, from: NodeId) -> bool {
        self.hearsay.note_faulty(now, from);
        self.witnesses.note_emptied(from, true);
        // The winner must be able to commit without that peer.
        consensus.log().membership().is_some_and(|members| {
            members.electors().filter(|it| it.node != from).count() >= members.quorum().verdicts()
        })
    }

    /// Whether this log may hold a rehearsal's work, for all that its peers have shown.
    pub fn is_in_doubt(&self, log: &Log) -> bool {
        self.witnesses.awaits_witness(&self.ours, log)
    }

    /// The index from which the log should be dropped, as it ends in elections that came to nothing, and
    /// a cold quorum has gone on to a later term without them.
    pub fn abandoned_from(&self, consensus: &Consensus) -> Option<u64> {
        self.witnesses.abandoned_from(consensus.me().node, (&self.ours, consensus.log()))
    }

    /// Whether this peer has lately voted without knowing of an election that is in doubt.
    pub fn is_doubted_by(&self, now: Moment, peer: NodeId) -> bool {
        self.witnesses.discounted_vote(now, peer).is_some()
    }

    /// Whether a peer has lately shown a forced recovery that did without entries of this log.
    pub fn was_given_up(&self, now: Moment) -> bool {
        self.rivals(now).any(|(_, theirs)| theirs.gave_up(self.ours.last()))
    }

    /// A peer that only answers this replica's campaigns may be silent for `backoff` longer than others.
    pub fn fork(&self, now: Moment, consensus: &Consensus, backoff: Duration) -> Option<Fork> {
        if self.has_agreeing_rivals(now) {
            return Some(Fork::Outvoted);
        }
        let rival = self.rivals(now).next().map(|(node, _)| Fork::With(node));
        let (log, has_heard_all) =
            (consensus.log(), || self.has_heard_all_electors(now, consensus));
        rival.or_else(|| match consensus.leader() {
            Some(_) => None,
            None => self.witnesses.fork(now, (&self.ours, log), has_heard_all()).or_else(|| {
                let unwitting = self.unwitting_voters(log);
                let is_alone = unwitting.len() < Quorum::ONE_IS_SOUND;
                let heals = |it: &NodeId| is_alone && self.witnesses.is_emptied(*it);
                let is_heard = |it: &NodeId| self.has_heard(now, *it, FORK_HEARD_WITHIN + backoff);
                let mut heard = unwitting.iter().copied().filter(is_heard);
                heard.find(|it| !heals(it)).map(Fork::Unwitnessed)
            }),
        })
    }

    /// Whether this peer has last shown an empty log, or has voted as an empty disk does.
    pub fn has_no_log(&self, peer: NodeId) -> bool {
        let lineage = self.peers.get(&peer).and_then(|it| it.lineage.as_ref());
        lineage.is_some_and(|it| it.is_empty()) || self.witnesses.is_emptied(peer)
    }

    pub fn tip(&self) -> Seal {
        self.ours.tip()
    }

    fn has_heard(&self, now: Moment, node: NodeId, within: Duration) -> bool {
        let heard_at = self.peers.get(&node).and_then(|peer| peer.heard_at);
        heard_at.is_some_and(|at| now - at < within)
    }

    fn has_heard_all_electors(&self, now: Moment, consensus: &Consensus) -> bool {
        let is_heard =
            |node| node == consensus.me().node || self.has_heard(now, node, FORK_HEARD_WITHIN);
        consensus.log().membership().is_some_and(|all| all.electors().all(|it| is_heard(it.node)))
    }

    /// False for a vote that could let a rehearsal win. An operator's override needs no witness.
    fn counts(
        &mut self,
        now: Moment,
        consensus: &Consensus,
        from: NodeId,
        message: &Message,
    ) -> bool {
        let Body::Vote { candidacy, vote: Some(vote), .. } = message.body else { return true };
        let (log, ballot) = (consensus.log(), (from, vote.last));
        // One fault cannot explain two such voters, whoever has been a witness: a rehearsal's keeper that
        // still runs was shown the election by its own peers.
        let unwitting = self.unwitting_voters(log);
        candidacy.is_forced
            || self.witnesses.counts(now, (&self.ours, log), candidacy, ballot)
                && !(unwitting.len() >= Quorum::ONE_IS_SOUND && unwitting.contains(&from))
    }

    /// The voters that lack this log's last established election, although it was on their disks.
    fn unwitting_voters(&self, log: &Log) -> Vec<NodeId> {
        let lacks_it = |node: &NodeId| {
            let lineage = self.peers.get(node).and_then(|peer| peer.lineage.as_ref());
            let may_lack_charter =
                |it: &Lineage| it.is_empty() && is_first_voter(&self.ours, log, *node);
            lineage.is_some_and(|it| it.is_behind(&self.ours) && !may_lack_charter(it))
        };
        let voters = log.membership().into_iter().flat_map(|all| all.voters());
        voters.map(|it| it.node).filter(lacks_it).collect()
    }

    fn rivals(&self, now: Moment) -> impl Iterator<Item = (NodeId, &Lineage)> {
        self.peers.iter().filter_map(move |(node, peer)| {
            peer.conflict_at.filter(|at| now - *at < FORK_HEARD_WITHIN)?;
            Some((*node, peer.lineage.as_deref()?))
        })
    }

    /// Whether two rivals do not conflict with each other. Those that an operator has given up for this
    /// log do not count, however many they are.
    fn has_agreeing_rivals(&self, now: Moment) -> bool {
        let rivals = || self.rivals(now).filter(|(_, theirs)| !self.ours.overrules(theirs));
        rivals().any(|(node, lineage)| {
            rivals().any(|(other, theirs)| other != node && !theirs.conflicts_with(lineage))
        })
    }
}

/// For a message whose sender has been through an election that this replica has not heard of. The
/// term is adopted only from a sender that others have backed, so that a rehearsal's term
/// deposes no leader. Returns whether the message is still of any use.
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

/// Whether the last membership that had voters lists another disk for this replica's node. A cold
/// election lists a new disk at once, long before that disk has copied the shard.
fn replaces_an_elector(log: &Log, replica: ReplicaId) -> bool {
    log.last_membership_with_voters().is_some_and(|members| {
        members.electors().any(|it| it.node == replica.node && it.disk != replica.disk)
    })
}

/// Whether a split's child began without this node and has not listed it since, so that it may be sound
/// and have no log.
fn was_never_listed(ours: &Lineage, log: &Log, node: NodeId) -> bool {
    log.live_memberships().any(|it| ours.begins_with(it))
        && log.live_memberships().all(|members| members.electors().all(|it| it.node != node))
}

/// It changes whenever the log's generations may have.
type Shape = (u64, Option<LogId>);

fn shape(log: &Log) -> Shape {
    (log.last().term, log.id(log.membership_index()))
}
