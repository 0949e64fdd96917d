//! Gathers a leader's items into log entries.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use twinrun_proto::client::Reply;
use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::outcome::Outcome;
use twinrun_proto::proof::Proven;
use twinrun_proto::stream::{Batch, SendId, StreamId};
use twinrun_proto::{InvocationId, Moment, Seal, ShardId, limits};
use twinrun_replication::consensus::TERMS_PER_RECOVERY;
use twinrun_scheduler::Attestors;
use twinrun_shard::entry::{self, Atomic, EncodedTurn, EntryWriter, Item};
use twinrun_shard::sends::Receiving;

use super::questions::Questions;
use super::until_proven::UntilProven;
use crate::asker::Asker;
use crate::env::Env;
use crate::out::Out;

/// What an item is taken to need, besides the bytes that its maker counts.
const ITEM_BYTES: usize = 128;
/// How many refusals may wait for the log. Any more callers are told to ask again.
const HELD_REFUSALS: usize = 1 << 17;

pub struct Proposal {
    pub shard: ShardId,
    pub term: u64,
    /// The digest of the shared data of the run that is being logged.
    pub shared: Seal,
    /// Each with roughly its encoded size.
    entries: Vec<(EntryWriter, usize)>,
    /// About the size of the larger recent entries, so that a new one seldom moves as it grows.
    usual_bytes: usize,
    /// Those of the last turn.
    attestors: Option<Arc<Attestors>>,
    /// The batches that those entries take.
    accepted: Vec<(StreamId, Range<u64>)>,
    /// By sender: batches whose sends may be running, each with when it must be logged at the latest.
    unlogged: BTreeMap<ShardId, VecDeque<(Moment, Proven<Batch>)>>,
    /// None of them must be logged before this.
    accept_at: Moment,
    /// How many entries were taken and are not yet proven.
    unproven: usize,
    /// How many of this leader's entries are proven.
    proven: u64,
    overloaded: UntilProven<(Asker, Seal, Reply)>,
    pub questions: Questions,
    /// The IDs that unproven items use up without a run. The tables may not show that yet, and a turn
    /// that was logged after such an item would be void. Each has the number of the last such question.
    pub ending: BTreeMap<InvocationId, usize>,
}

impl Proposal {
    pub fn new(shard: ShardId, term: u64) -> Self {
        let (entries, attestors, accepted, unlogged, unproven, questions) = Default::default();
        Self {
            shard,
            term,
            shared: Seal::default(),
            entries,
            usual_bytes: 0,
            attestors,
            accepted,
            unlogged,
            accept_at: Moment::NEVER,
            unproven,
            proven: 0,
            overloaded: UntilProven::default(),
            questions,
            ending: BTreeMap::new(),
        }
    }

    /// Whether the shard has ever been through a forced recovery. If so, a missing row does not show
    /// that other shards never heard of it.
    pub fn may_have_lost_commits(&self) -> bool {
        self.term >= TERMS_PER_RECOVERY
    }

    pub fn push(&mut self, item: Item) {
        self.push_sized(item, 0);
    }

    /// The items up to the latest question may use up this ID.
    pub fn note_ending(&mut self, id: InvocationId) {
        self.ending.insert(id, self.questions.asked());
    }

    /// An earlier answer is not enough, as a key that is cancelled for some handlers can be cancelled again.
    pub fn note_answer_about(&mut self, id: InvocationId) {
        if self.ending.get(&id).is_some_and(|last| *last <= self.questions.answered) {
            self.ending.remove(&id);
        }
    }

    pub fn push_sized(&mut self, item: Item, bytes: usize) {
        let send = match &item {
            Item::Receiving(Receiving::Park { send, .. }) | Item::Atomic(Atomic::Deliver(send)) => {
                Some(*send)
            }
            item => item.candidate().and_then(|candidate| candidate.subject.send_id()),
        };
        send.into_iter().for_each(|send| self.accept_through(send));
        let item = self.questions.audited(item);
        self.room_for(bytes).push(&item);
    }

    /// For an item that may end this invocation without a commit.
    pub fn push_rejection(&mut self, request: &EncodedRequest, item: Item) {
        if request.idempotency_key().is_none() {
            return self.push(item);
        }
        let entry = self.room_for(0);
        entry.name_handler(&request.decode());
        entry.push(&item);
    }

    /// Puts an item ahead of those that were pushed, so that it parts no turns from their attestors.
    pub fn push_first(&mut self, item: Item, bytes: usize) {
        self.room_for(bytes).push_first(&item);
    }

    /// Logs a batch with the first item that needs it, or else at the deadline. So taking a batch
    /// usually costs no entry of its own, and its sends no rows.
    pub fn accept_by(&mut self, deadline: Moment, batch: Proven<Batch>) {
        self.unlogged.entry(batch.statement.stream.from).or_default().push_back((deadline, batch));
        self.accept_at = self.accept_at.min(deadline);
    }

    pub fn accept_all_from(&mut self, from: ShardId) {
        self.accept(from, usize::MAX);
    }

    pub fn accept_overdue(&mut self, now: Moment) {
        if now < self.accept_at {
            return;
        }
        let overdue = |(from, batches): (&ShardId, &VecDeque<(Moment, _)>)| {
            (*from, batches.partition_point(|(deadline, _)| *deadline <= now))
        };
        for (from, count) in self.unlogged.iter().map(overdue).collect::<Vec<_>>() {
            self.accept(from, count);
        }
        let deadlines = self.unlogged.values().filter_map(|batches| Some(batches.front()?.0));
        self.accept_at = deadlines.min().unwrap_or(Moment::NEVER);
    }

    /// Whether the batch that holds this send may be taken and not yet applied.
    pub fn is_unlogged(&self, send: SendId) -> bool {
        let waiting = self.unlogged.get(&send.stream.from).into_iter().flatten();
        let waiting = waiting.map(|(_, it)| (it.statement.stream, it.statement.positions()));
        let mut batches = waiting.chain(self.accepted.iter().cloned());
        batches
            .any(|(stream, positions)| stream == send.stream && positions.contains(&send.position))
    }

    pub fn note_proven(&mut self, out: &mut Out) {
        self.proven += u64::from(self.unproven > 0);
        self.unproven = self.unproven.saturating_sub(1);
        self.overloaded.release(self.proven, |(asker, seal, reply)| out.refuse(asker, seal, reply));
    }

    /// Turns a call away. Overload is told only once the log has shown that this leader still leads.
    pub fn refuse(&mut self, asker: Asker, request: Seal, reply: Reply, out: &mut Out) {
        if reply.is_overload() {
            self.refuse_once_proven(asker, request, reply, out);
        } else {
            out.refuse(asker, request, reply);
        }
    }

    /// For a reply which says that the call's key is unused. A deposed leader cannot know that.
    pub fn refuse_once_proven(&mut self, asker: Asker, request: Seal, reply: Reply, out: &mut Out) {
        if self.overloaded.len() < HELD_REFUSALS {
            let entry = self.next_entry();
            self.overloaded.hold(entry, (asker, request, reply));
        } else {
            out.reply(asker, Reply::Unavailable { message: "the shard is overloaded".into() });
        }
    }

    /// The number of the last entry that has not left yet. It is logged even if it stays empty.
    pub fn next_entry(&mut self) -> u64 {
        if self.entries.is_empty() {
            self.room_for(0);
        }
        self.proven + (self.unproven + self.entries.len() - 1) as u64
    }

    /// All that has been pushed is in entries with a lower number.
    pub fn entries_begun(&self) -> u64 {
        self.proven + (self.unproven + self.entries.len()) as u64
    }

    /// Whether no entry waits to leave.
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// The entries with a lower number are proven.
    pub fn proven(&self) -> u64 {
        self.proven
    }

    pub fn next_wake(&self, now: Moment) -> Moment {
        if self.entries.is_empty() { self.accept_at } else { now }
    }

    /// Logs an item that is answered, if there is room for it and for a row of this size in its answer.
    /// A repeated question is simply logged again.
    pub fn ask(
        &mut self,
        env: &Env,
        (asker, row_bytes): (Asker, usize),
        item: Item,
        out: &mut Out,
    ) {
        if self.questions.admit(env, asker, row_bytes, out) {
            self.push(item);
        }
    }

    /// Turns of one attempt share their attestors.
    #[inline]
    pub fn push_turn(&mut self, by: &Arc<Attestors>, request: &EncodedRequest, turn: EncodedTurn) {
        let send = request.send_id();
        send.into_iter().for_each(|send| self.accept_through(send));
        let is_same_crew = self.attestors.as_ref() == Some(by);
        if !is_same_crew {
            self.attestors = Some(by.clone());
        }
        let request_bytes = turn.request.map_or(0, |request| request.body.len());
        let entry = self.room_for(turn.outcome.len() + request_bytes);
        if send.is_none() {
            entry.set_caller(request.token());
            if !Outcome::is_commit(turn.outcome) && !request.is_query() {
                entry.name_handler(&request.decode());
            }
        }
        if !(is_same_crew && entry.takes_turns()) {
            entry.start_turns(&logged(by));
        }
        entry.push_turn(turn);
    }

    pub fn take(&mut self) -> Vec<(EntryWriter, usize)> {
        self.unproven += self.entries.len();
        self.accepted.clear();
        if let Some((_, bytes)) = self.entries.last() {
            self.usual_bytes = (bytes + bytes / 4).max(self.usual_bytes / 2);
        }
        std::mem::take(&mut self.entries)
    }

    fn accept_through(&mut self, SendId { stream, position }: SendId) {
        let holds_it = |(_, batch): &(_, Proven<Batch>)| {
            batch.statement.stream == stream && batch.statement.positions().contains(&position)
        };
        let batches = self.unlogged.get(&stream.from);
        if let Some(at) = batches.and_then(|batches| batches.iter().position(holds_it)) {
            self.accept(stream.from, at + 1);
        }
    }

    fn accept(&mut self, from: ShardId, count: usize) {
        for _ in 0..count {
            let Some((_, batch)) = self.unlogged.get_mut(&from).and_then(VecDeque::pop_front)
            else {
                return;
            };
            self.accepted.push((batch.statement.stream, batch.statement.positions()));
            let bytes = batch.statement.bytes();
            self.push_first(Item::Receiving(Receiving::Accept(batch)), bytes);
        }
    }

    fn room_for(&mut self, bytes: usize) -> &mut EntryWriter {
        if self.entries.last().is_none_or(|(_, size)| *size >= limits::BATCH_BYTES / 4) {
            self.entries.push((EntryWriter::with_capacity(self.usual_bytes), 0));
        }
        let (entry, size) = self.entries.last_mut().expect("one was just made");
        *size += bytes + ITEM_BYTES;
        entry.set_shared(self.shared);
        entry
    }
}

/// A crew, as the log names it.
pub fn logged(Attestors { attempt, build, crew }: &Attestors) -> entry::Attestors {
    entry::Attestors { attempt: *attempt, build: *build, crew: crew.clone() }
}
