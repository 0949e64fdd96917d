//! A replica that has recovered and takes part in Raft, as a follower or as the leader.

use std::time::Duration;

use twinrun_proto::client::Leadership;
use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::Place;
use twinrun_proto::{Moment, limits};

use super::consensus::Consensus;
use super::election::Election;
use super::log::Log;
use super::seats::Seats;
use super::tally::{Tally, verdicts_on};
use super::upkeep::Upkeep;
use crate::lane::Context;
use crate::leader::Leader;
use crate::machine::Machine;
use crate::peer::{EntryVerdicts, Envelope, RaftKind, RaftMessage, ReplicaMessage};

const LEADERLESS_GRACE: Duration = Duration::from_secs(1);

pub struct Member {
    pub consensus: Consensus,
    pub election: Election,
    pub upkeep: Upkeep,
    /// The term of `voiced`.
    term: u64,
    /// The last entry that this replica has given its verdicts on.
    voiced: u64,
    /// While Raft says that this replica leads.
    tally: Option<Tally>,
    /// From when an entry of its term is proven until it hands over.
    pub leader: Option<Box<Leader>>,
    /// When it last led, or heard from a leader that takes requests.
    served_at: Option<Moment>,
}

impl Member {
    pub fn new(cx: &mut Context, seats: &Seats, log: Log, machine: &Machine) -> Self {
        let consensus = Consensus::new(seats.mine, log, machine.head().index());
        let (election, upkeep) = (Election::new(cx, seats), Upkeep::new(cx));
        let term = consensus.term();
        Self {
            consensus,
            election,
            upkeep,
            term,
            voiced: 0,
            tally: None,
            leader: None,
            served_at: None,
        }
    }

    pub fn handle_raft(
        &mut self,
        cx: &mut Context,
        seats: &mut Seats,
        from: usize,
        envelope: &Envelope,
        message: RaftMessage,
    ) {
        let (kind, term) = (message.kind, message.term);
        seats.note_heard(from, envelope, cx.now.moment);
        let has_leader = self.consensus.is_leader() || self.election.trusts_leader(cx.now.moment);
        if kind == RaftKind::PreVote && has_leader {
            return;
        }
        self.consensus.step(seats, from, message);
        self.follow_raft(cx, seats);
        if matches!(kind, RaftKind::Append | RaftKind::Heartbeat) && term == self.term {
            self.election.note_leader(cx, seats, from, envelope.quiet);
            if envelope.serving {
                self.served_at = Some(cx.now.moment);
                cx.learn_leader(Leadership { shard: seats.shard, term, leader: seats.node(from) });
            }
        }
    }

    pub fn handle_verdicts(&mut self, from: usize, term: u64, entries: Vec<EntryVerdicts>) {
        if let Some(tally) = self.tally.as_mut().filter(|tally| tally.term() == term) {
            tally.record(from, entries, self.consensus.last().index);
        }
    }

    pub fn repeat_verdicts(&mut self, after: u64) {
        self.voiced = self.voiced.min(after);
    }

    /// The peer has begun a new life, and may hold less than it acknowledged.
    pub fn forget_peer(&mut self, cx: &Context, seats: &Seats, seat: usize) {
        self.consensus.forget_progress(seat);
        if let Some(tally) = &mut self.tally {
            tally.forget(seat);
        }
        self.note_link_lost(cx, seats, seat);
    }

    pub fn note_link_lost(&mut self, cx: &Context, seats: &Seats, seat: usize) {
        if self.consensus.leader() == Some(seat) {
            self.election.note_leader_lost(cx, seats, seat);
        }
    }

    /// Applies the overlay again, which cures a passing fault, and looks for a lasting one.
    pub fn recheck(&mut self, cx: &mut Context, seats: &Seats, machine: &mut Machine) {
        tracing::warn!(shard = %seats.shard, "a replica rechecks itself");
        if self.consensus.is_leader() {
            self.consensus.step_down();
            self.follow_raft(cx, seats);
        }
        machine.roll_back(0);
        self.voiced = 0;
        self.upkeep.scrub_now();
    }

    /// Before new entries are applied: proves old ones, and logs what the leader has gathered.
    pub fn advance(
        &mut self,
        cx: &mut Context,
        seats: &mut Seats,
        machine: &mut Machine,
    ) -> Result<(), Damaged> {
        let now = cx.now.moment;
        self.consensus.note_synced(cx.synced, seats);
        self.consensus.catch_up(now, seats);
        // Raft may hold entries that replace applied ones, on which no verdict may be given.
        self.write_log(cx, seats, machine);
        self.voice(seats, machine);
        self.prove(cx, seats, machine)?;
        if let Some(tally) = &mut self.tally {
            let is_beat = self.election.poll_leader(cx, seats, &mut self.consensus, tally);
            if is_beat && tally.chase(now, seats, machine) {
                self.recheck(cx, seats, machine);
            }
        } else {
            self.election.poll_follower(cx, &mut self.consensus);
        }
        self.follow_raft(cx, seats);

        if let Some(leader) = &mut self.leader {
            self.served_at = Some(now);
            leader.poll(cx, &mut machine.tables)?;
            if leader.is_busy() {
                self.election.note_busy(now);
            }
            for (mut entry, size) in leader.take_entries() {
                (entry.at, entry.agreement) = (cx.wall(), machine.head().agreement());
                let index = self.consensus.last().index + 1;
                let data = entry.encode(Place { shard: seats.shard, term: self.term, index }, size);
                assert!(
                    self.consensus.propose(now, data),
                    "a leader that is not handing over may propose"
                );
                self.election.note_busy(now);
            }
        }
        self.write_log(cx, seats, machine);
        Ok(())
    }

    /// After new entries are applied, of which `voided` items failed their checks.
    pub fn finish(
        &mut self,
        cx: &mut Context,
        seats: &mut Seats,
        machine: &mut Machine,
        voided: u64,
    ) -> Result<(), Damaged> {
        if let (Some(_), Some(tally)) = (&self.leader, &self.tally)
            && voided > 0
        {
            cx.counters.voided += voided;
            cx.fitness.blame_self(cx.now.moment);
            self.election.consider_handover(cx, seats, &mut self.consensus, tally, true);
            self.follow_raft(cx, seats);
            self.write_log(cx, seats, machine);
        }
        if let (Some(leader), Some(tally)) = (&self.leader, &self.tally)
            && leader.is_outdated(&mut machine.tables)?
        {
            self.election.consider_handover(cx, seats, &mut self.consensus, tally, true);
            self.follow_raft(cx, seats);
            self.write_log(cx, seats, machine);
        }
        self.voice(seats, machine);
        self.prove(cx, seats, machine)?;
        match &mut self.leader {
            // A run starts from the state that the run before it left, so that must be applied.
            Some(leader) if machine.applied() == self.consensus.last().index => {
                leader.dispatch(cx, &mut machine.tables)
            }
            _ => Ok(()),
        }
    }

    /// Leaves the group. A leader says so, which spares the shard an election timeout.
    pub fn retire(&mut self, cx: &mut Context, seats: &mut Seats, machine: &mut Machine) -> Log {
        self.resign(cx);
        self.write_log(cx, seats, machine);
        if self.consensus.is_leader() {
            for seat in seats.peers() {
                seats.send(seat, ReplicaMessage::Abdicate { term: self.term });
            }
        }
        self.consensus.log_mut().take()
    }

    fn resign(&mut self, cx: &mut Context) {
        if let Some(leader) = self.leader.take() {
            leader.resign(cx);
        }
    }

    pub fn has_had_leader(&self, now: Moment) -> bool {
        self.served_at.is_some_and(|at| now - at < LEADERLESS_GRACE)
    }

    pub fn next_wake(&self, cx: &Context) -> Moment {
        let leader = self.leader.as_ref().map_or(Moment::NEVER, |leader| leader.next_wake(cx));
        let election = self.election.next_wake(self.tally.is_some());
        leader.min(election).min(self.upkeep.next_wake()).min(self.consensus.next_wake())
    }

    fn write_log(&mut self, cx: &Context, seats: &mut Seats, machine: &mut Machine) {
        if let Some(first_written) = self.consensus.flush(cx.now.moment, seats) {
            machine.roll_back(first_written - 1);
        }
    }

    /// Keeps the tally and the leader in step with Raft's term and role.
    fn follow_raft(&mut self, cx: &mut Context, seats: &Seats) {
        let is_new_term = self.term != self.consensus.term();
        if is_new_term || self.tally.is_some() && !self.consensus.is_leader() {
            (self.term, self.voiced, self.tally) = (self.consensus.term(), 0, None);
            self.election.note_new_term(cx, seats);
        }
        if self.tally.is_none() || self.election.is_handing_over() {
            self.resign(cx);
        }
        if self.consensus.is_leader() && self.tally.is_none() {
            self.tally = Some(Tally::new(self.term));
            self.election.note_elected(cx.now.moment);
        }
    }

    /// Gives verdicts on entries that are applied and synced, and only in the entry's own term. Two
    /// replicas that synced an entry in its own term have committed it; in a later term they have not.
    fn voice(&mut self, seats: &mut Seats, machine: &Machine) {
        let Some(leader) = self.consensus.leader() else { return };
        let durable = self.consensus.log().durable();
        let first = machine.pending.partition_point(|applied| applied.index <= self.voiced);
        let synced = machine.pending.range(first..).take_while(|applied| applied.index <= durable);
        let mut size = 0;
        let entries: Vec<_> = synced
            .filter(|applied| applied.term == self.term)
            .take_while(|applied| {
                let had_room = size < limits::BATCH_BYTES;
                size += 32 + 8 * applied.seals.len();
                had_room
            })
            .map(|applied| verdicts_on(applied, seats))
            .collect();
        let Some(last) = entries.last() else { return };
        self.voiced = last.index;
        if leader == seats.mine {
            self.handle_verdicts(leader, self.term, entries);
        } else {
            seats.send(leader, ReplicaMessage::Verdicts { term: self.term, entries });
        }
    }

    fn prove(
        &mut self,
        cx: &mut Context,
        seats: &Seats,
        machine: &mut Machine,
    ) -> Result<(), Damaged> {
        let Some(tally) = &mut self.tally else { return Ok(()) };
        while let Some(proofs) = tally.prove_next(seats, machine)? {
            match &mut self.leader {
                Some(leader) => leader.act_on(cx, &mut machine.tables, proofs)?,
                None if self.election.is_handing_over() => {}
                // The term's first entry is proven, so the store now holds all that was committed.
                None => {
                    let leader =
                        Leader::take_office(cx, &mut machine.tables, seats.shard, self.term)?;
                    self.leader = Some(Box::new(leader));
                }
            }
        }
        Ok(())
    }
}
