//! Brings a replica back to where it may take part in Raft.
//!
//! # Why this is safe
//!
//! Raft assumes that a replica remembers every entry that it acknowledged and every vote that it
//! cast. A keeper cannot tell an old disk from a current one, so after any restart it assumes that
//! it remembers neither, and asks *both* peers where they stand.
//!
//! - Whoever counted one of its acknowledgements holds that entry, and is one of the two. So once
//!   it holds the most up-to-date of the three logs, it holds all that was counted and still matters.
//! - Whoever it voted for has at least that term. So once it takes the highest of the three terms
//!   and counts its vote in that term as spent, it cannot vote twice.
//! - From the moment that a peer answers, that peer ignores the replica's earlier life, so messages
//!   that are still in flight cannot be counted later.
//!
//! One peer is not enough: it may be a deposed leader that has just woken.
//!
//! A replica that only needs a snapshot has forgotten nothing, and skips the question.
//!
//! An [understudy](super::understudy) copies logs and snapshots by the same steps, but never votes
//! or acknowledges. So what it brings to its seat is no different from an old disk, and it asks
//! the question afresh, in the seat's new epoch.

use std::time::Duration;

use twinrun_proto::Moment;
use twinrun_proto::disk::{Ballot, LogEntry};
use twinrun_proto::view::{REPLICAS, View};

use super::consensus::{LAST_TERM, check_entries};
use super::log::Log;
use super::raft_adapter::raft_id;
use super::seats::Seats;
use super::snapshot::Import;
use crate::lane::Context;
use crate::machine::Machine;
use crate::peer::{Found, Mark, ReplicaMessage};

const ASK_EVERY: Duration = Duration::from_millis(50);
/// How much fetched log may wait for the disk.
const UNSYNCED_BYTES: u64 = 8 << 20;

/// How long the source of a snapshot may be silent before the rest of its log is done without.
const SEQUEL_TIMEOUT: Duration = Duration::from_millis(200);

/// What a peer has said of its log.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Standing {
    Unknown,
    Holds(Mark),
    /// It need not answer: this replica has forgotten nothing, or an operator has said so.
    Excused,
}

pub struct Recovery {
    pub log: Log,
    standings: [Standing; REPLICAS],
    /// The last entry that the source is known to share with this log, if not the last of all.
    fetch_after: Option<Mark>,
    /// A peer whose log starts too late, and that has no snapshot to bridge the gap.
    out_of_reach: Option<usize>,
    /// The source of the last snapshot, and when it was last heard. It alone has kept the log that
    /// was written during the copy, without which the leader would ask for another snapshot.
    sequel: Option<(usize, Moment)>,
    ask_at: Moment,
    pub import: Option<Import>,
    /// The store is known to be bad, and is neither applied to nor served.
    pub is_damaged: bool,
}

impl Recovery {
    /// For a replica that may have lost writes.
    pub fn after_amnesia(log: Log, seats: &Seats) -> Self {
        let mut recovery = Self::remembering(log);
        recovery.ask_again(seats);
        recovery
    }

    pub fn remembering(log: Log) -> Self {
        let standings = [Standing::Excused; REPLICAS];
        let (fetch_after, out_of_reach, sequel, ask_at, import, is_damaged) = Default::default();
        Self { log, standings, fetch_after, out_of_reach, sequel, ask_at, import, is_damaged }
    }

    pub fn ask_again(&mut self, seats: &Seats) {
        self.ask_again_at(seats, Moment::default());
    }

    pub fn ask_again_at(&mut self, seats: &Seats, at: Moment) {
        self.standings = [Standing::Unknown; REPLICAS];
        self.standings[seats.mine] = Standing::Excused;
        (self.fetch_after, self.ask_at) = (None, at);
    }

    /// An operator's override. Commits that only the silent peers hold are lost.
    pub fn excuse_silent_peers(&mut self) {
        for standing in self.standings.iter_mut().filter(|s| **s == Standing::Unknown) {
            *standing = Standing::Excused;
        }
    }

    pub fn need_snapshot(&mut self, cx: &mut Context, source: usize, min_index: u64) {
        if self.import.is_none() {
            self.sequel = None;
            // The log must be able to carry on from the snapshot, or acknowledged entries would go.
            self.import = Some(Import::new(cx, source, min_index.max(self.log.base().index)));
        }
    }

    /// The store is bad. The copying of another begins at `start`.
    pub fn replace_store(&mut self, cx: &mut Context, source: usize, start: Moment) {
        self.is_damaged = true;
        self.need_snapshot(cx, source, 0);
        self.import = self.import.take().map(|import| import.starting_at(start));
    }

    pub fn handle_standing(&mut self, seats: &Seats, from: usize, term: u64, last: Mark) {
        if self.standings[from] == Standing::Unknown && (last.term..=LAST_TERM).contains(&term) {
            self.standings[from] = Standing::Holds(last);
            self.spend_vote(seats, term);
            (self.fetch_after, self.ask_at) = (None, Moment::default());
        }
    }

    pub fn handle_fetched(
        &mut self,
        cx: &mut Context,
        seats: &Seats,
        machine: &mut Machine,
        from: usize,
        (after, term, found): (Mark, u64, Found),
    ) {
        let is_awaited = self.source() == Some(from) && after == self.next_fetch();
        if !is_awaited || self.import.is_some() || term > LAST_TERM {
            return;
        }
        self.spend_vote(seats, term);
        if self.sequel.take().is_some() {
            // This source need not be ahead, so it may only add to the log, and never replace any.
            if let Found::Entries(entries) = found
                && check_entries(seats.shard, after, &entries, term).is_ok()
            {
                let bytes: usize = entries.iter().map(|entry| entry.data.len()).sum();
                self.sequel = (bytes > fetch_bytes(cx) / 4).then_some((from, cx.now.moment));
                self.log.append(entries);
            }
            self.ask_at = Moment::default();
            return;
        }
        let agreed = machine.head().mark();
        match found {
            Found::Entries(entries) if entries.is_empty() => {
                // Its log is no longer what it said. It has followed a new leader, or restarted.
                self.standings[from] = Standing::Unknown;
                return;
            }
            Found::Entries(entries) => {
                if check_entries(seats.shard, after, &entries, term).is_err() {
                    return;
                }
                self.merge(entries, machine);
            }
            Found::Conflict if after > agreed => self.fetch_after = Some(agreed),
            Found::Conflict => {
                self.standings[from] = Standing::Unknown;
                return;
            }
            Found::StartsAfter(base) if self.log.holds(base) => self.fetch_after = Some(base),
            Found::StartsAfter(base) => {
                // Both peers are there, so the one that leads can be spared the work.
                let leader = cx.leaders.get(&seats.shard).map(|known| known.leader);
                let follower = seats.peers().into_iter().find(|seat| *seat != from);
                let source = follower.filter(|_| leader == Some(seats.node(from)));
                self.need_snapshot(cx, source.unwrap_or(from), base.index);
            }
        }
        self.ask_at = Moment::default();
    }

    /// Returns true once the replica may join Raft.
    pub fn poll(&mut self, cx: &mut Context, seats: &mut Seats, machine: &mut Machine) -> bool {
        let now = cx.now.moment;
        // The one replica that had proven those entries may have lost its store. They are still in
        // the third one's log, which cannot prove them again until this replica joins it.
        if self.import.take_if(|import| import.is_hopeless(now)).is_some() {
            tracing::info!(shard = %seats.shard, "no peer has the snapshot that a replica wants");
            (self.out_of_reach, self.fetch_after) = (self.source(), None);
        }
        if self.is_damaged || machine.head().index() < self.log.base().index {
            self.need_snapshot(cx, seats.peers()[0], 0);
        }
        if let Some(import) = &mut self.import
            && let Some((store, head)) = import.poll(cx, seats)
        {
            tracing::info!(shard = %seats.shard, index = head.index(), "a snapshot is installed");
            (self.sequel, self.ask_at) = (Some((import.source, now)), now);
            *machine =
                Machine::new(seats.shard, cx.view.shape, store, head, cx.config.faults.clone());
            self.spend_vote_if_behind(seats, head.mark().term);
            self.log.rebase(head.mark());
            (self.import, self.is_damaged, self.fetch_after) = (None, false, None);
        }
        if let Some((_, heard)) = &mut self.sequel
            && !self.log.is_synced()
        {
            *heard = now;
        }
        self.sequel.take_if(|(_, heard)| now - *heard > SEQUEL_TIMEOUT);
        if now >= self.ask_at {
            self.ask(seats);
            self.ask_at = now + ASK_EVERY;
        }
        self.log.submit(now);
        let has_heard_all = !self.standings.contains(&Standing::Unknown);
        has_heard_all && self.source().is_none() && self.import.is_none() && self.log.is_synced()
    }

    pub fn next_wake(&self) -> Moment {
        self.import.as_ref().map_or(self.ask_at, |import| import.next_wake().min(self.ask_at))
    }

    pub fn describe(&self, seats: &Seats, view: &View) -> String {
        let name = |seat| view.name_of(seats.node(seat));
        let silent = (0..REPLICAS).filter(|seat| self.standings[*seat] == Standing::Unknown);
        let silent: Vec<String> = silent.map(name).collect();
        match (&self.import, self.source()) {
            _ if !silent.is_empty() => format!("waiting for {} to answer", silent.join(" and ")),
            (Some(import), _) => format!("copying a snapshot from {}", name(import.source)),
            (None, Some(source)) => format!("copying the log from {}", name(source)),
            (None, None) => "waiting for the disk".into(),
        }
    }

    fn ask(&mut self, seats: &mut Seats) {
        for seat in seats.peers() {
            if self.standings[seat] == Standing::Unknown {
                seats.send(seat, ReplicaMessage::Hello);
            }
        }
        let unsynced = self.log.bytes_between(self.log.durable(), self.log.last().index);
        if let Some(source) = self.source()
            && self.import.is_none()
            && unsynced < UNSYNCED_BYTES
        {
            seats.send(source, ReplicaMessage::Fetch { after: self.next_fetch() });
        }
    }

    /// After any sequel, a peer whose log is ahead of this one, once both have answered. The more
    /// up-to-date one comes first, unless it is out of reach.
    fn source(&self) -> Option<usize> {
        if let Some((source, _)) = self.sequel {
            return Some(source);
        }
        let ahead = |seat: usize| match self.standings[seat] {
            Standing::Holds(last) if last > self.log.last() => {
                Some((self.out_of_reach != Some(seat), last, seat))
            }
            _ => None,
        };
        let (.., seat) = (0..REPLICAS).filter_map(ahead).max()?;
        (!self.standings.contains(&Standing::Unknown)).then_some(seat)
    }

    fn next_fetch(&self) -> Mark {
        self.fetch_after.unwrap_or(self.log.last())
    }

    /// Takes entries as a follower would: one of ours is replaced only by one of another term.
    fn merge(&mut self, mut entries: Vec<LogEntry>, machine: &mut Machine) {
        let mark = |entry: &LogEntry| Mark { term: entry.term, index: entry.index };
        self.fetch_after = entries.last().map(mark);
        let shared = entries.iter().take_while(|entry| self.log.holds(mark(entry))).count();
        entries.drain(..shared);
        let floor = machine.head().index().max(self.log.base().index);
        match entries.first() {
            Some(first) if first.index > floor => {
                machine.roll_back(first.index - 1);
                self.log.append(entries);
            }
            Some(_) => self.fetch_after = None,
            None => {}
        }
    }

    /// Takes `term` if it is higher, and counts the vote in the resulting term as spent.
    fn spend_vote(&mut self, seats: &Seats, term: u64) {
        let own = self.log.ballot();
        if term > own.term || own.vote == 0 {
            // An understudy does not know its seat yet, and must not be taken to have voted for another.
            let vote = if seats.is_seated { raft_id(seats.mine) } else { 0 };
            self.log.set_ballot(Ballot { term: term.max(own.term), vote });
        }
    }

    fn spend_vote_if_behind(&mut self, seats: &Seats, term: u64) {
        if term > self.log.ballot().term {
            self.spend_vote(seats, term);
        }
    }
}

/// About how much log answers one fetch. Reading it is part of a turn of the source's lane.
pub fn fetch_bytes(cx: &Context) -> usize {
    cx.config.tuning.chunk_bytes * 2
}

/// Answers a recovering peer's fetch.
pub fn serve_fetch(log: &Log, after: Mark, max_bytes: usize) -> Result<Found, u64> {
    let end = log.last().index + 1;
    Ok(if after.index < log.base().index {
        Found::StartsAfter(log.base())
    } else if !log.holds(after) {
        Found::Conflict
    } else if after.index + 1 == end {
        Found::Entries(Vec::new())
    } else {
        Found::Entries(log.read(after.index + 1, end, max_bytes).map_err(|_| after.index + 1)?)
    })
}
