//! Drives the `raft` crate: what may be sent at once, and what only after a sync.
//!
//! Raft is never ticked. [`Election`](super::election::Election) decides when to campaign.

use std::cmp::Reverse;
use std::collections::VecDeque;

use raft::eraftpb::Message;
use raft::{RawNode, StateRole};
use twinrun_proto::disk::{Ballot, LogEntry};
use twinrun_proto::{Moment, ShardId, limits};

use super::log::Log;
use super::raft_adapter::{RaftStorage, entry_from_raft, from_raft, raft_id, seat_of, to_raft};
use super::seats::Seats;
use crate::machine::entry::{seal_if_empty, unseal};
use crate::peer::{Mark, RaftKind, RaftMessage, ReplicaMessage};

/// How many appends may be on their way to one follower. It bounds what a slow one holds in memory.
const APPENDS_IN_FLIGHT: usize = 256;

/// No honest replica gets here, and Raft cannot count on from the very last number.
pub const LAST_TERM: u64 = u64::MAX / 2;

/// Messages that wait for the writes that they speak of.
struct Held {
    ticket: u64,
    ready_number: u64,
    messages: Vec<Message>,
}

pub struct Consensus {
    node: RawNode<RaftStorage>,
    held: VecDeque<Held>,
}

impl Consensus {
    /// The log must be synced.
    pub fn new(seat: usize, log: Log, commit: u64) -> Self {
        let config = raft::Config {
            id: raft_id(seat),
            applied: commit,
            pre_vote: true,
            skip_bcast_commit: true,
            max_size_per_msg: limits::BATCH_BYTES as u64,
            max_inflight_msgs: APPENDS_IN_FLIGHT,
            ..raft::Config::default()
        };
        let storage =
            RaftStorage { log, commit, damaged: None.into(), allowance: Default::default() };
        let silent = slog::Logger::root(slog::Discard, slog::o!());
        let node = RawNode::new(&config, storage, &silent).expect("the configuration is valid");
        Self { node, held: VecDeque::new() }
    }

    pub fn log(&self) -> &Log {
        &self.node.store().log
    }

    pub fn log_mut(&mut self) -> &mut Log {
        &mut self.node.mut_store().log
    }

    pub fn term(&self) -> u64 {
        self.node.raft.term
    }

    pub fn is_leader(&self) -> bool {
        self.node.raft.state == StateRole::Leader
    }

    pub fn leader(&self) -> Option<usize> {
        seat_of(self.node.raft.leader_id)
    }

    /// Includes what Raft has accepted and not yet passed on to the log.
    pub fn last(&self) -> Mark {
        let log = &self.node.raft.raft_log;
        Mark { term: log.last_term(), index: log.last_index() }
    }

    /// Raft may still look at any entry after this one.
    pub fn compactable(&self) -> u64 {
        self.node.raft.raft_log.applied
    }

    pub fn take_damaged_entry(&self) -> Option<u64> {
        self.node.store().damaged.take()
    }

    pub fn step(&mut self, seats: &Seats, from: usize, message: RaftMessage) {
        match self.check(seats.shard, &message) {
            // Raft fails a step only for a message that it does not expect, which may be dropped.
            Ok(()) => _ = self.node.step(to_raft(from, seats.mine, message)),
            Err(why) => tracing::warn!(shard = %seats.shard, why, "a Raft message is refused"),
        }
    }

    /// Goes on sending old entries, if a follower waits for its allowance of them.
    pub fn catch_up(&mut self, now: Moment, seats: &Seats) {
        if self.node.mut_store().allowance.poll(now) && self.is_leader() {
            // The first may use it all up, and commits wait for the one that is least behind.
            let (raft, mut peers) = (&mut self.node.raft, seats.peers().map(raft_id));
            peers.sort_by_key(|peer| Reverse(raft.prs().get(*peer).map(|it| it.matched)));
            peers.into_iter().for_each(|peer| raft.send_append(peer));
        }
    }

    pub fn next_wake(&self) -> Moment {
        self.node.store().allowance.next_wake()
    }

    pub fn propose(&mut self, now: Moment, data: Vec<u8>) -> bool {
        self.node.mut_store().allowance.note_logged(now, data.len());
        self.node.propose(Vec::new(), data).is_ok()
    }

    pub fn campaign(&mut self) {
        _ = self.node.campaign();
    }

    pub fn step_down(&mut self) {
        self.node.raft.become_follower(self.term(), raft::INVALID_ID);
    }

    pub fn hand_over(&mut self, seat: usize) {
        self.node.transfer_leader(raft_id(seat));
    }

    /// Also tells each follower that needs entries from before the start of the log.
    pub fn heartbeat(&mut self, seats: &mut Seats) {
        let base = self.log().base();
        for seat in seats.peers() {
            if self.node.raft.prs().get(raft_id(seat)).is_some_and(|p| p.next_idx <= base.index) {
                seats.send(seat, ReplicaMessage::LogStartsAfter(base));
                self.forget_progress(seat);
            }
        }
        self.node.ping();
    }

    /// Whether a follower has acknowledged the whole log.
    pub fn is_matched_by(&self, seat: usize) -> bool {
        self.node.raft.prs().get(raft_id(seat)).is_some_and(|it| it.matched == self.last().index)
    }

    /// Probes a follower afresh. Raft would otherwise trust all that it once acknowledged.
    pub fn forget_progress(&mut self, seat: usize) {
        let next = self.last().index + 1;
        if let Some(progress) = self.node.raft.mut_prs().get_mut(raft_id(seat)) {
            progress.become_probe();
            (progress.matched, progress.next_idx) = (0, next);
        }
    }

    /// Sends what waited for the writes up to this ticket.
    pub fn note_synced(&mut self, synced: u64, seats: &mut Seats) {
        while let Some(held) = self.held.pop_front_if(|held| held.ticket <= synced) {
            self.node.on_persist_ready(held.ready_number);
            send(held.messages, seats);
        }
    }

    /// Passes Raft's decisions to the log and the peers. Returns the lowest index that was written.
    pub fn flush(&mut self, now: Moment, seats: &mut Seats) -> Option<u64> {
        let mut first_written = None;
        while self.node.has_ready() {
            let mut ready = self.node.ready();
            // A leader's appends leave before its own disk has them, as Raft allows.
            send(ready.take_messages(), seats);
            let log = self.log_mut();
            if let Some(hard) = ready.hs() {
                log.set_ballot(Ballot { term: hard.term, vote: hard.vote });
            }
            let mut entries: Vec<_> =
                ready.take_entries().into_iter().map(entry_from_raft).collect();
            entries.iter_mut().for_each(|entry| seal_if_empty(seats.shard, entry));
            first_written = first_written.or(entries.first().map(|entry| entry.index));
            log.append(entries);
            let (ticket, messages) = (log.submit(now), ready.take_persisted_messages());
            self.held.push_back(Held { ticket, ready_number: ready.number(), messages });
            self.node.advance_append_async(ready);
            self.node.advance_apply();
            // Ticket 0 means that nothing is unsynced.
            self.note_synced(0, seats);
        }
        first_written
    }

    /// Raft compares only indexes and terms, so it would let a damaged entry fork the replicas. And
    /// it panics on positions that no correct peer sends.
    fn check(&self, shard: ShardId, message: &RaftMessage) -> Result<(), &'static str> {
        let RaftMessage { kind, term, mark, entries, commit, rejected, seal } = message;
        if *seal != message.vote_seal(shard) {
            return Err("a vote fails its seal");
        }
        let log = &self.node.raft.raft_log;
        if *term < self.term() && *term > 0 {
            return Ok(());
        }
        let is_possible = match kind {
            // Raft answers an append from before the commit index without looking at it.
            RaftKind::Append if mark.index >= log.committed => {
                let committed_term = log.term(log.committed).unwrap_or(0);
                if mark.index == log.committed {
                    mark.term == committed_term
                } else {
                    mark.term >= committed_term.max(1)
                }
            }
            RaftKind::Heartbeat => *commit <= log.last_index(),
            RaftKind::AppendResponse => {
                *term > self.term() || mark.index.max(rejected.unwrap_or(0)) <= log.last_index()
            }
            _ => true,
        };
        // Raft takes term 0 for a message of its own, and panics when it answers a vote in it.
        if !is_possible || !(1..=LAST_TERM).contains(term) {
            return Err("it names an impossible position");
        }
        check_entries(shard, *mark, entries, *term)
    }
}

/// Checks that entries are sealed, and could follow `after` in the log of a leader of `term`.
pub fn check_entries(
    shard: ShardId,
    after: Mark,
    entries: &[LogEntry],
    term: u64,
) -> Result<(), &'static str> {
    let mut previous = after;
    for entry in entries {
        let is_next = previous.index.checked_add(1) == Some(entry.index);
        if !is_next || !(previous.term.max(1)..=term).contains(&entry.term) {
            return Err("its entries are out of order");
        }
        unseal(shard, entry).map_err(|_| "an entry fails its seal")?;
        previous = Mark { term: entry.term, index: entry.index };
    }
    Ok(())
}

fn send(messages: Vec<Message>, seats: &mut Seats) {
    for (to, mut message) in messages.into_iter().filter_map(from_raft) {
        message.entries.iter_mut().for_each(|entry| seal_if_empty(seats.shard, entry));
        message.seal = message.vote_seal(seats.shard);
        seats.send(to, ReplicaMessage::Raft(message));
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use twinrun_proto::NodeId;
    use twinrun_proto::disk::{Damaged, Disk, LogWrite, Opened, Store};
    use twinrun_proto::view::Placement;

    use super::*;
    use crate::peer::Life;
    use crate::replica::SharedDisk;

    struct NoDisk;

    #[rustfmt::skip]
    impl Disk for NoDisk {
        fn open(&mut self, _: ShardId) -> Opened { unreachable!() }
        fn stage(&mut self, _: ShardId) -> Box<dyn Store> { unreachable!() }
        fn remove(&mut self, _: ShardId) { unreachable!() }
        fn write(&mut self, _: Vec<(ShardId, LogWrite)>) -> u64 { unreachable!() }
        fn synced(&self) -> u64 { unreachable!() }
        fn read(&self, _: ShardId, _: Range<u64>, _: usize) -> Result<Vec<LogEntry>, Damaged> { unreachable!() }
        fn is_full(&self) -> bool { unreachable!() }
    }

    #[test]
    fn a_vote_in_term_zero_is_refused() {
        let (since, preferred, filling, successor) = Default::default();
        let seats = [1, 2, 3].map(NodeId);
        let placement = Placement { seats, since, preferred, filling, successor };
        let seats = Seats::new(ShardId(0), placement, 0, Life(0));
        let log = Log::empty(seats.shard, SharedDisk::new(Box::new(NoDisk)), 0);
        let mut consensus = Consensus::new(seats.mine, log, 0);
        for kind in [RaftKind::Vote, RaftKind::PreVote] {
            for rejected in [None, Some(0)] {
                let (term, mark, entries, commit, seal) = Default::default();
                let mut vote = RaftMessage { kind, term, mark, entries, commit, rejected, seal };
                vote.seal = vote.vote_seal(seats.shard);
                consensus.step(&seats, 1, vote);
                assert!(!consensus.node.has_ready());
            }
        }
    }
}
