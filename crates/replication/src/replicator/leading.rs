//! A leader's term of office: appends and heartbeats, changes of membership, and the hand-over.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use twinrun_proto::view::Placement;
use twinrun_proto::{Moment, NodeId, Seal, limits};

use super::allowance::Allowance;
use super::followers::{FollowerWatch, ReplicaState};
use super::handover::Incumbent;
use super::reconcile::Survey;
use super::tally::Tally;
use super::{Host, Machines};
use crate::consensus::{Change, Consensus, Peers};
use crate::log::Reader;
use crate::membership::ReplicaId;
use crate::message::{Body, Fitness, Piggyback};
use crate::timing::{
    BUSY_BEAT, BUSY_PATIENCE, CHANGE_PATIENCE, HANDOVER_TIMEOUT, PULSE_AFTER, QUIET_AFTER,
    QUIET_BEAT, SUCCESSOR_SILENCE,
};
use crate::{Log, Membership, entry};

/// Why a leader cannot go on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Exit {
    /// It leaves the election to others.
    StepDown,
    /// The group needs a new term, which this replica may well lead again.
    Campaign,
}

pub struct Leading {
    pub tally: Tally,
    followers: BTreeMap<NodeId, FollowerWatch>,
    allowance: Allowance,
    since: Moment,
    changed_at: Moment,
    busy_at: Moment,
    next_beat: Moment,
    /// When the membership and the choice of leader are next reviewed.
    review_at: Moment,
    /// When it may next ask for pledges.
    pledges_at: Moment,
    /// The end of the log at the last [`Leading::send`]. A follower that got that far is not paced.
    offered: u64,
    /// The index of the last agreement that it has logged.
    pub logged_agreement: u64,
    /// For the piggybacks of the next appends.
    pub repeat_after: Option<u64>,
    pub must_go: bool,
    /// As of the last review.
    misses_elector: bool,
    pub unable_voters: Peers,
    handover: Option<(NodeId, Moment)>,
}

impl Leading {
    /// `first` is the index of the term's first entry.
    pub fn new(now: Moment, first: u64) -> Self {
        Self {
            tally: Tally::default(),
            followers: BTreeMap::new(),
            allowance: Allowance::default(),
            since: now,
            changed_at: now,
            busy_at: now,
            next_beat: now + BUSY_BEAT,
            review_at: now,
            pledges_at: now,
            offered: first - 1,
            logged_agreement: 0,
            repeat_after: None,
            must_go: false,
            misses_elector: false,
            unable_voters: Peers::new(),
            handover: None,
        }
    }

    pub fn since(&self) -> Moment {
        self.since
    }

    pub fn is_handing_over(&self) -> bool {
        self.handover.is_some()
    }

    pub fn misses_elector(&self) -> bool {
        self.misses_elector
    }

    pub fn followers_runs(&self) -> impl Iterator<Item = Seal> {
        self.followers.values().filter_map(|watch| watch.run)
    }

    pub fn cannot_reach(&self, node: NodeId) -> bool {
        self.followers.get(&node).is_some_and(FollowerWatch::is_out_of_reach)
    }

    pub fn is_beat_due(&self, now: Moment) -> bool {
        now >= self.next_beat
    }

    pub fn note_busy(&mut self, now: Moment) {
        self.busy_at = now;
        self.next_beat = self.next_beat.min(now.next_multiple_of(BUSY_BEAT));
    }

    pub fn piggyback(&self, to: NodeId, consensus: &Consensus, placement: &Placement) -> Piggyback {
        let has_no_predecessor = |replica: &ReplicaId| {
            let mut electors = consensus.log().live_memberships().flat_map(Membership::electors);
            electors.all(|elector| elector.node != to || elector == *replica)
        };
        let receiver = placement.is_moving().then(|| consensus.progress(to)?.replica).flatten();
        let cleared = receiver.filter(has_no_predecessor).map(|replica| replica.incarnation);
        let is_serving = self.tally.has_proven() && !self.is_handing_over();
        let is_level = self.followers.get(&to).is_some_and(|watch| watch.is_level);
        let Self { repeat_after, misses_elector, .. } = *self;
        Piggyback::Leader { is_serving, repeat_after, cleared, is_level, misses_elector }
    }

    pub fn next_wake(&self) -> Moment {
        let is_going = self.must_go && !self.is_handing_over();
        if is_going { self.since } else { self.next_beat.min(self.allowance.next_wake()) }
    }

    /// Whether to listen to this process, which has acknowledged for its node.
    pub fn admits(&mut self, now: Moment, consensus: &Consensus, from: ReplicaId) -> bool {
        let (Some(progress), Some(members)) =
            (consensus.progress(from.node), consensus.log().membership())
        else {
            return false;
        };
        let listed = members.named().find(|elector| elector.node == from.node);
        if listed == Some(from) || progress.replica.or(listed).is_none_or(|known| known == from) {
            return true;
        }
        self.note_busy(now);
        self.watch(now, from.node).yields_to_rival(now)
    }

    /// After the consensus has handled an acknowledgement that was admitted.
    pub fn note_ack(
        &mut self,
        now: Moment,
        consensus: &Consensus,
        from: ReplicaId,
        piggyback: Piggyback,
    ) {
        let (Piggyback::Follower { verdicts, applied, health, run }, Some(progress)) =
            (piggyback, consensus.progress(from.node))
        else {
            return;
        };
        let watch = self.watch(now, from.node);
        watch.note_ack(now, progress.durable, applied, health);
        watch.run = run;
        let log = consensus.log();
        for verdict in verdicts.into_iter().filter(|verdict| verdict.index <= log.last().index) {
            if log.membership_at(verdict.index).is_some_and(|members| members.is_voter(from)) {
                self.tally.record(from.node, verdict);
            }
        }
    }

    /// The index after which the log is still needed by followers that are catching up.
    pub fn needs_log_after(&self, now: Moment, log: &Log) -> Option<u64> {
        let bytes_after =
            |index: u64| log.bytes_between(index.max(log.base().index), log.last().index);
        self.followers.values().filter_map(|watch| watch.needs_log_after(now, bytes_after)).min()
    }

    /// Changes the membership or begins a hand-over, if either is called for.
    pub fn review(
        &mut self,
        host: &Host,
        consensus: &mut Consensus,
        placement: &Placement,
        machines: &Machines,
    ) -> Result<(), Exit> {
        let (now, me, shard) = (host.now, consensus.me(), consensus.log().shard());
        if let Some((successor, since)) = self.handover {
            let heard = self.watch(now, successor).silent_since().unwrap_or(now);
            let silence = now - heard.max(since).max(host.resumed_at);
            let has_failed = silence > SUCCESSOR_SILENCE || now - since > HANDOVER_TIMEOUT;
            return if has_failed { Err(Exit::StepDown) } else { Ok(()) };
        }
        let Some(current) = consensus.log().membership() else { return Err(Exit::StepDown) };
        // In the middle of a change, each acknowledgement may allow the next step.
        let is_changing = !current.can_commit() || now - self.changed_at < CHANGE_PATIENCE;
        let is_urgent = is_changing || self.must_go || host.health.fitness == Fitness::Caught;
        if !is_urgent && now < self.review_at {
            return Ok(());
        }
        self.review_at = now.next_multiple_of(BUSY_BEAT);

        let (current, holding) = (current.clone(), consensus.holding());
        let replica_states = self.sight(host, consensus);
        let survey = Survey {
            me,
            current: &current,
            placement,
            machines,
            replica_states: &replica_states,
            holding: &holding,
            age: now - self.changed_at,
        };
        self.misses_elector = survey.misses_elector();
        self.unable_voters = survey.unable_voters().collect();
        if now >= self.pledges_at && consensus.ask_for_pledges() {
            self.pledges_at = now + BUSY_BEAT;
        }
        if !consensus.would_be_secured_by(&survey.present()) {
            tracing::info!(%shard, "a leader has lost its quorum");
            return Err(Exit::Campaign);
        }
        let incumbent = Incumbent {
            node: me.node,
            health: host.health,
            tenure: now - self.since,
            is_first: consensus.term() == 1,
            must_go: self.must_go,
            membership: &current,
            placement,
        };
        // An epoch that the directory never gave would keep the shard from taking any new voter.
        let is_rash = |it: &Change| host.doubts_placement && matches!(it, Change::Adopt { .. });
        let change = survey.next_change().filter(|it| !self.must_go && !is_rash(it));
        if let Some(change) = change.filter(|change| consensus.reconfigure(change)) {
            tracing::info!(%shard, ?change, "{}", change.headline());
            self.changed_at = now;
            self.note_busy(now);
        } else if survey.awaits_demotion() && !self.must_go {
            // A successor would start to count the silence again.
        } else if let Some(successor) = incumbent.successor(&replica_states[1..]) {
            tracing::info!(%shard, ?successor, "a leader hands over");
            self.handover = Some((successor, now));
            self.note_busy(now);
            self.next_beat = now;
        } else if self.must_go {
            return Err(Exit::StepDown);
        }
        Ok(())
    }

    /// Sends each follower what it lacks, or else a heartbeat if one is due. Fails with the index
    /// of an entry that is damaged.
    pub fn send(
        &mut self,
        now: Moment,
        consensus: &mut Consensus,
        read: Reader,
    ) -> Result<(), u64> {
        let (log, is_beat) = (consensus.log(), self.is_beat_due(now));
        let (shard, last) = (log.shard(), log.last());
        let offered = std::mem::replace(&mut self.offered, last.index);
        if offered < last.index {
            self.allowance.note_logged(now, log.bytes_between(offered, last.index));
        }
        self.allowance.top_up(now);

        // The first may use up the allowance, and commits wait for the one that is least behind.
        let mut peers = consensus.peers();
        peers.sort_by_key(|peer| Reverse(consensus.progress(*peer).map(|it| it.sent)));
        for peer in peers {
            let is_paced = consensus.progress(peer).is_some_and(|it| it.sent < offered);
            let mut has_sent = false;
            while consensus.progress(peer).is_some_and(|it| it.has_more_to_send(consensus.log()))
                && let Some(bytes) = if is_paced { self.allowance.left() } else { Some(usize::MAX) }
            {
                let entries = consensus.replicate(peer, bytes.min(limits::BATCH_BYTES), read)?;
                has_sent = true;
                if is_paced {
                    self.allowance.spend(entries.iter().map(|entry| entry.data.len()).sum());
                    // The follower may be behind because it refused these very bytes.
                    let damaged = entries.iter().find(|it| !entry::is_sealed(shard, it));
                    damaged.map_or(Ok(()), |entry| Err(entry.index))?;
                }
            }
            if has_sent {
                self.note_busy(now);
            }
            let watch = self.watch(now, peer);
            watch.was_sent_entries |= has_sent;
            let needs_beat = is_beat && !std::mem::take(&mut watch.was_sent_entries);
            let is_silent =
                is_beat && watch.silent_since().is_some_and(|since| now - since >= PULSE_AFTER);
            if is_silent && consensus.progress(peer).is_some_and(|it| it.sent > it.durable) {
                consensus.send(peer, Body::Pulse);
            }
            if needs_beat || is_beat && !has_sent && self.repeat_after.is_some() {
                consensus.replicate(peer, 0, read)?;
            }
            let is_successor = self.handover.is_some_and(|(successor, _)| successor == peer);
            let has_all = consensus.progress(peer).is_some_and(|it| it.sent == last.index);
            if is_successor && has_all && (is_beat || has_sent) {
                consensus.send(peer, Body::TimeoutNow(last));
            }
        }
        if is_beat {
            // On a grid, so that the heartbeats of all shards to one peer share a packet.
            self.next_beat =
                now.next_multiple_of(if self.is_quiet(now) { QUIET_BEAT } else { BUSY_BEAT });
        }
        Ok(())
    }

    /// The leader first, and then its followers.
    fn sight(&mut self, host: &Host, consensus: &Consensus) -> Vec<ReplicaState> {
        let (now, me) = (host.now, consensus.me());
        let mut replica_states = vec![ReplicaState {
            node: me.node,
            replica: Some(me),
            silence: Duration::ZERO,
            is_responsive: true,
            is_level: !host.health.is_copying,
            has_whole_log: true,
            health: host.health,
            fit_for: Duration::ZERO,
        }];
        let patience = if self.is_quiet(now) { QUIET_BEAT * 2 } else { BUSY_PATIENCE };
        let peers = consensus.peers();
        self.followers.retain(|node, _| peers.contains(node));
        for node in peers {
            if let Some(progress) = consensus.progress(node) {
                let watch = self.watch(now, node);
                replica_states.push(watch.sight((node, progress), consensus.log(), host, patience));
            }
        }
        replica_states
    }

    fn watch(&mut self, now: Moment, node: NodeId) -> &mut FollowerWatch {
        self.followers.entry(node).or_insert_with(|| FollowerWatch::new(now))
    }

    fn is_quiet(&self, now: Moment) -> bool {
        now - self.busy_at > QUIET_AFTER
    }
}
