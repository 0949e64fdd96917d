//! One replica's part in its group: the [`Consensus`], and the timers and choices that drive it.

mod allowance;
mod campaigning;
mod election_timer;
mod fencing;
mod followers;
mod handover;
mod leading;
mod lineage_checks;
mod origin;
mod peers;
mod reconcile;
mod results;
mod reverts;
mod standing;
mod tally;

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use twinrun_proto::disk::{Damaged, LogId, LogWrite};
use twinrun_proto::proof::{Agreement, Proof};
use twinrun_proto::view::Placement;
use twinrun_proto::{Incarnation, MachineId, Moment, NodeId, Seal, TimelineId};

use self::campaigning::Elections;
use self::leading::{Exit, Leading};
use self::origin::Origin;
use self::peers::PeerWatch;
use self::results::Results;
use self::standing::Standing;
pub use self::standing::VotingStatus;
use crate::consensus::{Consensus, Output, Peers};
use crate::log::Reader;
use crate::membership::{DiskId, ReplicaId};
use crate::message::{Ack, Body, Health, Message, Packet, Piggyback, Verdicts};
use crate::timing::*;
use crate::{Checkpoint, Lineage, Log, Membership};

/// Where the view says that each keeper runs.
pub type Machines = BTreeMap<NodeId, MachineId>;

/// The machine that a replica runs on, at one moment.
#[derive(Clone, Copy, Debug)]
pub struct Host {
    pub now: Moment,
    /// When this thread last woke much later than it meant to. Nobody is blamed for silence before.
    pub resumed_at: Moment,
    pub health: Health,
    /// Only this keeper's disk speaks for the placement, which may be a rehearsal's.
    pub doubts_placement: bool,
    /// Names the run of the cluster that this keeper takes itself to be in, once a directory has told it.
    pub run: Option<Seal>,
}

#[derive(Debug)]
pub enum Action {
    Send(NodeId, Packet),
    /// Undo the entries after this index, and apply the log again from there.
    RollBack(u64),
    /// Replace the store with a peer's, from this index or later.
    FetchSnapshot {
        min_index: u64,
    },
    /// The voters disagree and there is no majority. Every replica should look for damage.
    Recheck,
    /// This node leads in this term, and takes requests.
    LeaderServes(NodeId, u64),
}

/// For each turn of the thread: [`handle`](Self::handle) every packet, [`poll`](Self::poll), prove,
/// propose and apply entries, [`flush`](Self::flush), [`submit`](Self::submit), and then carry out the actions.
pub struct Replicator {
    consensus: Consensus,
    placement: Placement,
    machines: Arc<Machines>,
    history: TimelineId,
    results: Results,
    elections: Elections,
    peers: PeerWatch,
    origin: Origin,
    standing: Standing,
    /// While the consensus says that this replica leads.
    leading: Option<Leading>,
    /// The term that all of the above belong to.
    term: u64,
    /// When the leader must be answered, and what it was last told.
    ack_at: Moment,
    acked: u64,
    rng: ChaCha8Rng,
    actions: VecDeque<Action>,
}

impl Replicator {
    /// `seed` must be new at each start, for the incarnation is drawn from it.
    pub fn new(
        node: NodeId,
        history: TimelineId,
        log: Log,
        placement: Placement,
        now: Moment,
        seed: [u8; 32],
    ) -> Self {
        let mut rng = ChaCha8Rng::from_seed(seed);
        let results = Results::new(history, log.committed().index);
        let origin = Origin::new(Lineage::unknown(log.committed()), &log);
        let mut consensus =
            Consensus::new(node, Incarnation(rng.random()), DiskId(rng.random()), log);
        consensus.set_placement(&placement);
        // A leader that is already there makes itself heard within one heartbeat.
        let is_preferred = placement.preferred_node() == node;
        let elections = Elections::new(if is_preferred { now } else { now + ELECTION_TIMEOUT });
        Self {
            term: consensus.term(),
            consensus,
            placement,
            machines: Arc::default(),
            history,
            results,
            elections,
            peers: PeerWatch::default(),
            origin,
            standing: Standing::new(now),
            leading: None,
            ack_at: Moment::NEVER,
            acked: 0,
            rng,
            actions: VecDeque::new(),
        }
    }

    /// As the leader: the keepers that the shard is moving to, and that have long not answered.
    pub fn unreachable_newcomers(&self) -> impl Iterator<Item = NodeId> {
        let joining = self.placement.joining.iter().copied();
        joining.filter(|node| self.leading.as_ref().is_some_and(|it| it.cannot_reach(*node)))
    }

    /// As the leader: the voters that could not help to a proof when it last looked.
    pub fn unable_voters(&self) -> impl Iterator<Item = NodeId> {
        self.leading.iter().flat_map(|leading| leading.unable_voters.iter().copied())
    }

    /// As the leader: the [run](Host::run) that each follower has last named.
    pub fn followers_runs(&self) -> impl Iterator<Item = Seal> {
        self.leading.iter().flat_map(Leading::followers_runs)
    }

    pub fn log(&self) -> &Log {
        self.consensus.log()
    }

    pub fn me(&self) -> ReplicaId {
        self.consensus.me()
    }

    pub fn term(&self) -> u64 {
        self.term
    }

    pub fn leader(&self) -> Option<NodeId> {
        self.consensus.leader()
    }

    /// The other nodes that hold the shard, or that the membership needs.
    pub fn peers(&self) -> Peers {
        self.consensus.peers()
    }

    pub fn placement(&self) -> &Placement {
        &self.placement
    }

    pub fn is_leader(&self) -> bool {
        self.leading.is_some()
    }

    /// Whether it leads, is not handing over, and so may propose.
    pub fn may_propose(&self) -> bool {
        self.leading.as_ref().is_some_and(|it| !it.is_handing_over() && !it.must_go)
    }

    /// The last membership, if it is known to be committed.
    pub fn settled_membership(&self) -> Option<&Membership> {
        let log = self.log();
        log.membership().filter(|_| log.membership_index() <= log.committed().index)
    }

    pub fn set_placement(&mut self, placement: Placement) {
        self.consensus.set_placement(&placement);
        self.placement = placement;
    }

    pub fn set_machines(&mut self, machines: Arc<Machines>) {
        self.machines = machines;
    }

    /// An injected fault. See [`Consensus::misjudges_logs`].
    pub fn set_misjudges_logs(&mut self, misjudges: bool) {
        self.consensus.misjudges_logs = misjudges;
    }

    pub fn handle(&mut self, host: &Host, from: NodeId, packet: Packet) {
        let (now, shard) = (host.now, self.log().shard());
        let Some((mut message, piggyback, descent, ages)) = packet.open(shard, from) else {
            return tracing::warn!(%shard, "a replica's message fails its seal");
        };
        if !ages.is_none_or(|it| self.admits_ages(host, from, it)) || message.body == Body::Ages {
            return;
        }
        // Two logs that are both shut out must commit nothing, even if only this one knows it.
        if self.is_shut_out()
            && descent.tip == self.origin.forks.tip()
            && matches!(message.body, Body::Append { .. } | Body::Ack(..) | Body::Pulse)
        {
            return;
        }
        let is_of_this_log = match piggyback {
            Piggyback::Abstention => self.origin.forks.takes_abstention(now, &self.consensus, from),
            _ => self.compare_lineages(now, (from, descent), &mut message),
        };
        if !is_of_this_log || self.origin.abstains || !self.admits(host, from, &message) {
            return;
        }
        self.consensus.counts_empty_third |= matches!(piggyback, Piggyback::Abstention);
        self.peers.note_packet(now, from);
        let (term, sender, is_heartbeat) =
            (message.term, message.body.sender(), message.entries.is_empty());
        match message.body {
            Body::Abdicate if term == self.term => self.handle_link_lost(now, from),
            Body::Ack(_, Ack::Accepted { received, .. }) => {
                let shared = self.origin.shared.iter_mut().filter(|it| it.term == term);
                shared.for_each(|it| it.index = it.index.max(received));
            }
            Body::Unelected(first) => self.doubt_elections(first.index),
            Body::RequestVote(candidacy) if candidacy.last < self.log().last() => {
                self.elections.timer.note_stale_candidate(now);
            }
            _ => {}
        }
        let is_spoiler = self.spoils_election(&message);
        let is_from_leader = self.consensus.handle(from, message);
        if is_from_leader {
            self.origin.forks.note_leader(from);
        }
        self.follow_consensus(host);
        if is_spoiler {
            self.elections.timer.note_spoiled_election(now, self.rivals_ahead());
        }
        match (piggyback, &mut self.leading, sender) {
            (
                Piggyback::Leader { is_serving, repeat_after, cleared, is_level, misses_elector },
                ..,
            ) if is_from_leader => {
                self.standing.note_leader(host, is_level, misses_elector);
                if cleared == Some(self.consensus.me().incarnation) {
                    self.standing.cleared = cleared;
                }
                self.elections.timer.note_leader(now);
                self.elections.order = None;
                self.results.repeat_after(repeat_after.unwrap_or(u64::MAX));
                let ack_at = if is_heartbeat { now } else { now + ACK_EVERY };
                self.ack_at = self.ack_at.min(ack_at);
                if is_serving && self.standing.served_at.replace(now) != Some(now) {
                    self.actions.push_back(Action::LeaderServes(from, term));
                }
            }
            (piggyback, Some(leading), Some(sender)) if term == self.term => {
                leading.note_ack(now, &self.consensus, sender, piggyback);
            }
            _ => {}
        }
    }

    /// Acts on timers, and on the writes up to the ticket `synced` being durable.
    pub fn poll(&mut self, host: &Host, synced: u64, read: Reader) {
        self.consensus.note_synced(synced);
        self.follow_consensus(host);
        if let Some(through) = self.origin.doubted.take() {
            self.check_elections(host, through, read);
        }
        if self.leading.is_some() {
            self.poll_leader(host);
        } else {
            self.drop_abandoned_elections(host);
            // A thread that was itself paused has not given the leader a chance to be heard.
            self.elections.timer.postpone(host.resumed_at + BUSY_BEAT * 2);
            if self.is_due_to_campaign(host) {
                self.campaign(host);
            }
        }
        self.follow_consensus(host);
    }

    /// As the leader, logs an entry whose payload `write` appends to the buffer that it is given.
    pub fn propose(
        &mut self,
        agreement: Option<Agreement>,
        size_hint: usize,
        write: impl FnOnce(&mut Vec<u8>),
    ) {
        let leading = self.leading.as_mut().expect("only a leader proposes");
        let is_news = |it: &Agreement| {
            std::mem::replace(&mut leading.logged_agreement, it.proof.place.index)
                < it.proof.place.index
        };
        self.consensus.propose(agreement.filter(is_news), size_hint, write);
    }

    /// The leader has requests in hand, so its followers should notice quickly if it fails.
    pub fn note_busy(&mut self, now: Moment) {
        self.leading.iter_mut().for_each(|leading| leading.note_busy(now));
    }

    /// The next entry has been applied, and the seals of its statements add up to `total`.
    pub fn note_applied(&mut self, id: LogId, total: Seal) {
        self.results.push(id, total);
    }

    /// The store holds the entries up to this index, under a proof.
    pub fn note_committed(&mut self, index: u64) {
        self.consensus.log_mut().note_committed(index);
        self.results.note_committed(index);
    }

    /// As the leader, proves the next entry of its term, and so commits all before it. The proof is
    /// of the total that [`Replicator::note_applied`] was given. Fails if this replica is outvoted.
    pub fn prove_next(&mut self) -> Result<Option<Proof>, Damaged> {
        let Self { leading: Some(Leading { tally, .. }), consensus, results, .. } = self else {
            return Ok(None);
        };
        for verdict in results.take_verdicts(consensus) {
            tally.record(consensus.me().node, verdict);
        }
        // Nothing waits for a term's first entries, and some have no voters to prove them.
        let candidates = if tally.has_proven() { 1 } else { usize::MAX };
        for (id, total) in results.of_term(consensus.term()).take(candidates) {
            if tally.has_several_verdicts(id.index)
                && let Some(members) = consensus.log().membership_at(id.index)
                && let Some(proof) = tally.prove(results.scope(consensus, id, members), total)?
            {
                return Ok(Some(proof));
            }
        }
        Ok(None)
    }

    /// Hands the log's writes, if there are any, to `write`, which returns their ticket.
    pub fn submit(&mut self, write: impl FnOnce(Vec<LogWrite>) -> u64) {
        self.consensus.log_mut().submit(write);
    }

    /// Sends what is due.
    pub fn flush(&mut self, host: &Host, read: Reader) {
        if let Some(leading) = &mut self.leading
            && let Err(index) = leading.send(host.now, &mut self.consensus, read)
        {
            self.repair(host, index);
        }
        self.follow_consensus(host);
        match &mut self.leading {
            Some(leading) => leading.repeat_after = None,
            None => self.acknowledge(host),
        }
        while let Some(peer) = self.origin.revert_watch.next_unanswered() {
            let message = Message { term: 0, body: Body::Ages, entries: Vec::new() };
            self.send(host.now, peer, message, Piggyback::None);
        }
    }

    #[inline]
    pub fn poll_action(&mut self) -> Option<Action> {
        self.actions.pop_front()
    }

    pub fn next_wake(&self, health: Health) -> Moment {
        match &self.leading {
            Some(leading) => leading.next_wake(),
            None => self.campaign_at(health).min(self.ack_at),
        }
    }

    /// Drops the log up to `index`, which a checkpoint holds, but for `retained` bytes and, if it
    /// `has_room`, whatever a follower that is catching up still needs.
    pub fn compact(&mut self, now: Moment, index: u64, retained: u64, has_room: bool) {
        let leading = self.leading.as_ref().filter(|_| has_room);
        let needed = leading.and_then(|it| it.needs_log_after(now, self.log())).unwrap_or(index);
        self.origin.forks.follow(self.consensus.log());
        self.consensus.log_mut().compact(index.min(needed), retained);
    }

    /// The store has been replaced by a proven snapshot.
    pub fn install(&mut self, host: &Host, snapshot: Checkpoint, lineage: Lineage) {
        self.results = Results::new(self.history, snapshot.id.index);
        self.consensus.install(snapshot);
        self.origin.forks.install(lineage, self.consensus.log());
        self.follow_consensus(host);
    }

    /// Begins the empty log of a split's child with the membership that its parent has committed.
    pub fn begin_by_charter(&mut self, host: &Host, membership: Membership) {
        let lineage = Lineage::chartered(&membership);
        self.install(host, Checkpoint { id: LogId::FIRST, membership }, lineage);
        let is_preferred = self.placement.preferred_node() == self.me().node;
        self.elections.timer.restart(if is_preferred {
            host.now
        } else {
            host.now + AWAIT_PREFERRED
        });
    }

    /// The entry at this index is damaged.
    pub fn repair(&mut self, host: &Host, index: u64) {
        tracing::error!(shard = %self.log().shard(), index, "a replica repairs its log");
        if index <= self.log().committed().index {
            // A store has it, and whoever needs it gets a snapshot.
            self.origin.forks.follow(self.consensus.log());
            self.consensus.log_mut().forget_through(index);
        } else {
            self.consensus.drop_from(index, Incarnation(self.rng.random()));
        }
        self.follow_consensus(host);
    }

    /// What this replica has computed is in doubt. It gives up the lead, and applies again all that
    /// its store, which ends at `stored`, does not hold.
    pub fn start_over(&mut self, host: &Host, stored: u64) {
        self.consensus.step_down();
        self.follow_consensus(host);
        self.results = Results::new(self.history, stored);
        self.actions.push_back(Action::RollBack(stored));
    }

    /// Proposes no more. Once the next flush has sent what it has logged, it hands over if some voter
    /// is fit to lead, and otherwise steps down.
    pub fn relinquish(&mut self) {
        self.leading.iter_mut().for_each(|leading| leading.must_go = true);
    }

    pub fn is_voter(&self) -> bool {
        self.log().membership().is_some_and(|members| members.is_voter(self.consensus.me()))
    }

    fn has_leader(&self, now: Moment) -> bool {
        self.is_leader() || self.elections.timer.trusts_leader(now)
    }

    /// Whether the consensus should see a message. Dropping one is always safe.
    fn admits(&mut self, host: &Host, from: NodeId, message: &Message) -> bool {
        let (now, has_leader) = (host.now, self.has_leader(host.now));
        if let Some(sender) = message.body.sender()
            && self.log().membership().is_some_and(|members| members.is_fenced(sender.disk))
        {
            // Followers do not hear each other, so they cannot tell whether its successor is there.
            let heard = self.peers.heard_at(from).unwrap_or(self.standing.opened_at);
            let watched =
                self.leading.as_ref().map_or(self.standing.led_at.unwrap_or(heard), Leading::since);
            let is_vacant = now - heard.max(watched) > VACANT_AFTER;
            // A rehearsal may have replaced a disk that production still counts on.
            if !self.is_in_doubt() {
                self.consensus.send(from, Body::Fenced { disk: sender.disk, is_vacant });
            }
            return false;
        }
        if let Body::Fenced { disk, is_vacant } = message.body {
            self.handle_fenced(now, disk, is_vacant);
            return false;
        }
        match (&message.body, &mut self.leading) {
            (Body::RequestVote(candidacy), _) => !(candidacy.is_pre_vote && has_leader),
            (Body::Ack(sender, _), Some(leading)) if message.term == self.term => {
                leading.admits(now, &self.consensus, *sender)
            }
            _ => true,
        }
    }

    fn poll_leader(&mut self, host: &Host) {
        let (now, Some(leading)) = (host.now, &mut self.leading) else { return };
        (self.standing.led_at, self.standing.is_catching_up) = (Some(now), false);
        if leading.tally.has_proven() {
            self.standing.served_at = Some(now);
        }
        let mut review = leading.review(host, &mut self.consensus, &self.placement, &self.machines);
        if leading.is_beat_due(now)
            && let Some((next, _)) = self.results.of_term(self.term).next()
        {
            let waited = leading.tally.waited(now);
            leading.repeat_after = (waited > REPEAT_AFTER).then_some(next.index - 1);
            if waited > RECHECK_AFTER {
                let mut awaited = self.results.of_term(self.term);
                if awaited.any(|(id, total)| leading.tally.is_disputed(id.index, total)) {
                    self.actions.push_back(Action::Recheck);
                } else if leading.tally.is_overtaken(next.index, self.consensus.log()) {
                    review = Err(Exit::Campaign);
                }
            }
        }
        if let Err(exit) = review {
            tracing::info!(shard = %self.log().shard(), "a leader steps down");
            self.consensus.step_down();
            self.follow_consensus(host);
            if exit == Exit::Campaign {
                self.campaign(host);
            }
        }
    }

    /// One message for all that has been synced and applied, with the verdicts on it.
    fn acknowledge(&mut self, host: &Host) {
        let durable = self.consensus.durable();
        let verdicts = self.results.take_verdicts(&self.consensus);
        if verdicts.is_empty() && durable <= self.acked && host.now < self.ack_at {
            return;
        }
        (self.ack_at, self.acked) = (Moment::NEVER, durable);
        if let Some((leader, message)) = self.consensus.acknowledgement() {
            let (applied, health) = (self.results.applied, host.health);
            let piggyback = Piggyback::Follower { verdicts, applied, health, run: host.run };
            self.send(host.now, leader, message, piggyback);
        }
    }

    /// Keeps the timers in step with the term and the role, and turns outputs into actions.
    fn follow_consensus(&mut self, host: &Host) {
        let (now, leads) = (host.now, self.consensus.is_leader());
        self.origin.forks.follow(self.consensus.log());
        if self.term != self.consensus.term() || self.leading.is_some() && !leads {
            (self.term, self.leading, self.acked) = (self.consensus.term(), None, 0);
            self.results.repeat_after(0);
            self.elections.timer.note_new_term(now, &mut self.rng);
            // An unelected entry makes a stale log look the newest, and those after it may have the IDs
            // of a real leader's. Nobody may have refused it yet, so each new term or start checks.
            self.doubt_elections(self.log().last().index);
        }
        if self.log().is_term_durable() {
            self.elections.timer.note_term_durable(now);
        }
        if leads && self.leading.is_none() {
            self.leading = Some(Leading::new(now, self.log().last().index));
            (self.elections.order, self.origin.shared) = (None, Some(self.log().last()));
        }
        while let Some(output) = self.consensus.poll_output() {
            match output {
                Output::Send(to, message) => {
                    let piggyback = match (&message.body, &self.leading) {
                        (Body::Append { .. } | Body::Pulse, Some(leading)) => {
                            leading.piggyback(to, &self.consensus, &self.placement)
                        }
                        (Body::Ack(..), _) => {
                            let (applied, health) = (self.results.applied, host.health);
                            Piggyback::Follower {
                                verdicts: Verdicts::new(),
                                applied,
                                health,
                                run: host.run,
                            }
                        }
                        _ => Piggyback::None,
                    };
                    self.send(now, to, message, piggyback);
                }
                Output::Cut(index) => {
                    self.results.roll_back(index - 1);
                    self.actions.push_back(Action::RollBack(index - 1));
                }
                Output::NeedSnapshot(min_index) => {
                    self.actions.push_back(Action::FetchSnapshot { min_index });
                }
            }
        }
    }

    fn send(&mut self, now: Moment, to: NodeId, message: Message, piggyback: Piggyback) {
        let me = self.consensus.me().node;
        let has_had_log = self.placement.counts_on_log_of(me);
        let descent = self.origin.forks.descent_for(self.log(), to, &message.body, has_had_log);
        let ages = self.origin.revert_watch.ages_for(now, self.consensus.me().incarnation, to);
        let packet = Packet::new(self.log().shard(), (me, Some(ages)), message, piggyback, descent);
        self.actions.push_back(Action::Send(to, packet));
    }
}
