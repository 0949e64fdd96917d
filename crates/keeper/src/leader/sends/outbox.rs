//! Offers a shard's batches of sends to their receivers, and logs the receipts.
//!
//! Each stream is a go-back-N window. The leader holds only the batches in that window. Those behind
//! it stay in the store, and the log states them again when there is room, so neither a burst nor a
//! dead receiver costs the leader memory, and a new leader reads one row for each stream.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::Proven;
use twinrun_proto::stream::{Batch, Content, Epoch, Receipt, Report};
use twinrun_proto::view::View;
use twinrun_proto::{Moment, Seal, ShardId, codec, limits};
use twinrun_shard::Tables;
use twinrun_shard::entry::Item;
use twinrun_shard::rows::{Outbound, OutboundKey, Phase, SplittingKey};
use twinrun_shard::sends::Sending;

use super::guesses::LARGEST_GUESS_BYTES;
use super::outgoing::Outgoing;
use crate::leader::budget::LargeBacklogs;
use crate::leader::proposal::Proposal;
use crate::leader::timing::{ACKNOWLEDGE_EVERY, ACKNOWLEDGE_UNFINISHED_AFTER, OFFER_AGAIN};
use crate::peer::streams::StreamMessage;

/// How much a stream may have on its way. It bounds what a burst adds to one of its receiver's entries.
const WINDOW_SENDS: u64 = 8192;
const WINDOW_BYTES: usize = limits::BATCH_BYTES;
/// A larger window is not offered again while it may still be on its way, or a slow link would fill
/// with copies of it.
const CHEAP_WINDOW_BYTES: usize = 4 << 10;

pub struct Outbox {
    epoch: Epoch,
    /// By receiver.
    streams: BTreeMap<ShardId, Stream>,
    /// No stream has anything to do before this.
    due: Moment,
    /// The version of the view whose shards have all been probed.
    probed: Option<u64>,
    /// A split's child that has no charter. Its stream may yet be deleted, so none of it may leave.
    withheld: Option<ShardId>,
    backlogs: LargeBacklogs<ShardId>,
}

struct Stream {
    to: ShardId,
    /// The end of the last committed batch.
    next: u64,
    /// The end of the window.
    offered: u64,
    window: VecDeque<Proven<Batch>>,
    window_bytes: usize,
    /// The first position and the seal of each batch that is announced and not yet offered.
    announced: VecDeque<(u64, Seal)>,
    is_restating: bool,
    /// The latest, which shows the batches in `taken` as taken.
    receipt: Option<Proven<Receipt>>,
    /// Batches that are taken and not yet acknowledged in the log, and since when.
    taken: VecDeque<(Range<u64>, Moment)>,
    acknowledge_at: Moment,
    offer_again_at: Moment,
    silences: u32,
    /// When the window last moved on or was started afresh.
    moved_at: Moment,
    /// How many have been sent since then.
    pings: u32,
    /// A ping from after that has been answered, so the first batch has arrived or is lost.
    is_off_the_link: bool,
    /// Every offer behind a lost one reports the gap, and one repeat of the window answers them all.
    has_filled_gap: bool,
}

impl Outbox {
    pub fn new(epoch: Epoch) -> Self {
        Self {
            epoch,
            streams: BTreeMap::new(),
            due: Moment::NEVER,
            probed: None,
            withheld: None,
            backlogs: LargeBacklogs::default(),
        }
    }

    /// Begins a new epoch. It must be the first thing that a leader logs.
    pub fn load(
        epoch: Epoch,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<Self, Damaged> {
        proposal.push_first(Item::Sending(Sending::Epoch(epoch)), 0);
        let mut outbox = Self::new(epoch);
        let forking = tables.get(&SplittingKey)?.filter(|it| matches!(it.phase, Phase::Forking(_)));
        outbox.withheld = forking.map(|splitting| splitting.child);
        for (key, row) in tables.list::<OutboundKey>(&[], usize::MAX)? {
            let to = codec::decode(&key[1..]).map_err(|error| Damaged(error.to_string()))?;
            if outbox.withheld != Some(to) {
                outbox.resume(to, row, proposal);
                proposal.push(Item::Sending(Sending::Probe(to)));
            }
        }
        Ok(outbox)
    }

    pub fn withhold(&mut self, child: ShardId) {
        self.withheld = Some(child);
    }

    /// The child has its charter, or the split is cancelled and there is no such stream.
    pub fn stop_withholding(
        &mut self,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<(), Damaged> {
        if let Some(to) = self.withheld.take()
            && let Some(row) = tables.get_agreed(&OutboundKey(to))?
        {
            self.resume(to, row, proposal);
        }
        Ok(())
    }

    fn resume(&mut self, to: ShardId, row: Outbound, proposal: &mut Proposal) {
        let mut stream = Stream { next: row.next, ..Stream::new(to, row.acknowledged) };
        stream.refill(proposal);
        self.streams.insert(to, stream);
    }

    /// A shard that has lost commits may have lost whole streams with them. Their receivers list
    /// what is missing when they get a probe. The directory makes no sends, and its own probes, once
    /// lost, would be listed as if they had been some.
    pub fn probe_forgotten_streams(&mut self, view: &View, proposal: &mut Proposal) {
        if proposal.may_have_lost_commits()
            && proposal.shard != ShardId::DIRECTORY
            && self.probed.replace(view.version) != Some(view.version)
        {
            let is_unknown =
                |to: &_| !self.streams.contains_key(to) && !view.is_unstarted_child(*to);
            for to in view.shards().filter(is_unknown) {
                proposal.push(Item::Sending(Sending::Probe(to)));
            }
        }
    }

    /// Takes a batch that the log has proven, for the first time or again.
    pub fn offer(
        &mut self,
        now: Moment,
        batch: Proven<Batch>,
        seal: Seal,
        proposal: &mut Proposal,
        outgoing: &mut Vec<Outgoing>,
    ) {
        let (to, first) = (batch.statement.stream.to, batch.statement.first);
        if self.withheld == Some(to) {
            return;
        }
        let stream = self.streams.entry(to).or_insert_with(|| Stream::new(to, first));
        stream.next = stream.next.max(batch.statement.end());
        let announced =
            std::iter::from_fn(|| stream.announced.pop_front_if(|(it, _)| *it <= first));
        let was_announced = announced.last() == Some((first, seal));
        if first != stream.offered || !stream.is_restating && stream.is_full() {
            return stream.refill(proposal);
        }
        stream.offered = batch.statement.end();
        stream.window_bytes += batch.statement.bytes();
        outgoing.push(if was_announced && stream.silences == 0 {
            let (positions, proof) = (batch.statement.positions(), batch.proof);
            Outgoing::Confirmation { to, positions, seal, proof }
        } else {
            stream.offer(&batch)
        });
        stream.window.push_back(batch);
        if stream.offer_again_at == Moment::NEVER {
            (stream.moved_at, stream.pings, stream.is_off_the_link) = (now, 0, false);
            stream.offer_again_at = now + OFFER_AGAIN.pause(stream.silences);
            self.due = self.due.min(stream.offer_again_at);
        }
    }

    /// Tells a receiver of a batch that is logged and not yet proven, so that it may start on it.
    pub fn announce(&mut self, batch: &Batch, seal: Seal, outgoing: &mut Vec<Outgoing>) {
        let to = batch.stream.to;
        let is_flowing =
            |it: &&mut Stream| it.silences == 0 && it.offered == it.next && it.next <= batch.first;
        if matches!(&batch.content, Content::Sends(sends) if sends.len() <= LARGEST_GUESS_BYTES)
            && let Some(stream) = self.streams.get_mut(&to).filter(is_flowing)
        {
            stream.announced.push_back((batch.first, seal));
            let message = StreamMessage::Announcement(batch.clone(), seal);
            outgoing.push(Outgoing::Ask { to, silences: 0, message });
        }
    }

    pub fn note_restated(&mut self, to: ShardId, proposal: &mut Proposal) {
        if let Some(stream) = self.streams.get_mut(&to) {
            stream.is_restating = false;
            stream.refill(proposal);
        }
    }

    /// The receipt's proof has been checked.
    pub fn handle_receipt(
        &mut self,
        now: Moment,
        receipt: &Proven<Receipt>,
        proposal: &mut Proposal,
    ) {
        let Receipt { stream: id, taken, .. } = receipt.statement;
        let Some(stream) = self.streams.get_mut(&id.to) else { return };
        let is_taken =
            |it: &Proven<Batch>| it.statement.stream == id && it.statement.end() <= taken;
        match &stream.receipt {
            Some(last) if last.statement.stream == id => {
                let place = |it: &Proven<Receipt>| (it.proof.place.term, it.proof.place.index);
                if place(receipt) < place(last) {
                    return;
                }
                // Its receiver has lost commits, so this one does not show all that the last did.
                if taken < last.statement.taken {
                    stream.acknowledge(u64::MAX, proposal);
                }
            }
            _ if stream.window.front().is_some_and(is_taken) => {
                stream.acknowledge(u64::MAX, proposal)
            }
            _ => return,
        }
        stream.receipt = Some(receipt.clone());

        let before = stream.window.len();
        while let Some(batch) = stream.window.pop_front_if(|batch| is_taken(batch)) {
            stream.window_bytes -= batch.statement.bytes();
            stream.taken.push_back((batch.statement.positions(), now));
        }
        if stream.window.len() < before {
            (stream.silences, stream.has_filled_gap) = (0, false);
            (stream.moved_at, stream.pings, stream.is_off_the_link) = (now, 0, false);
            stream.offer_again_at =
                if stream.window.is_empty() { Moment::NEVER } else { now + OFFER_AGAIN.first };
            stream.acknowledge_at = stream.acknowledge_at.min(now + ACKNOWLEDGE_EVERY);
            self.due = self.due.min(stream.acknowledge_at);
            stream.refill(proposal);
        }
        // Replies cannot use the receipts of an earlier epoch, so they are waiting for the log.
        if id.epoch != self.epoch {
            stream.acknowledge(u64::MAX, proposal);
        }
    }

    /// A report counts only for an outstanding send, so its batch is acknowledged first.
    pub fn handle_report(&mut self, report: Box<Proven<Report>>, proposal: &mut Proposal) {
        let id = report.statement.send.id;
        if let Some(stream) = self.streams.get_mut(&id.stream.to) {
            stream.acknowledge(id.position.saturating_add(1), proposal);
        }
        let bytes = report.statement.refusal.as_ref().map_or(0, String::len);
        proposal.push_sized(Item::Sending(Sending::Settle(report)), bytes);
    }

    pub fn handle_gap(&mut self, to: ShardId, outgoing: &mut Vec<Outgoing>) {
        let Some(stream) = self.streams.get_mut(&to) else { return };
        // Whatever lost one message may have lost the announcements that followed it.
        stream.announced.clear();
        if !std::mem::replace(&mut stream.has_filled_gap, true) {
            outgoing.extend(stream.window.iter().map(|batch| stream.offer(batch)));
        }
    }

    /// If the receiver has the first batch, its receipt is given the usual time from now.
    pub fn handle_pong(&mut self, now: Moment, to: ShardId, asked: Moment) {
        if let Some(stream) = self.streams.get_mut(&to)
            && asked > stream.moved_at
            && !stream.window.is_empty()
            && !std::mem::replace(&mut stream.is_off_the_link, true)
        {
            stream.offer_again_at = now + OFFER_AGAIN.first;
            self.due = self.due.min(stream.offer_again_at);
        }
    }

    /// The last leader of that shard has forgotten the offers that it had not logged.
    pub fn handle_new_leader(
        &mut self,
        to: ShardId,
        proposal: &mut Proposal,
        outgoing: &mut Vec<Outgoing>,
    ) {
        if let Some(stream) = self.streams.get_mut(&to) {
            (stream.silences, stream.has_filled_gap) = (0, false);
            stream.announced.clear();
            outgoing.extend(stream.window.iter().map(|batch| stream.offer(batch)));
            if stream.window.is_empty() {
                proposal.push(Item::Sending(Sending::Probe(to)));
            }
        }
    }

    /// Whether a client may be shown this receipt. After lost commits, one of an earlier epoch can
    /// speak of positions that have since been given to other sends.
    pub fn is_current(&self, receipt: &Receipt) -> bool {
        receipt.stream.epoch == self.epoch
    }

    pub fn latest_receipt(&self, to: ShardId) -> Option<&Proven<Receipt>> {
        self.streams.get(&to)?.receipt.as_ref().filter(|it| self.is_current(&it.statement))
    }

    /// How far this shard has taken its stream, by the receipts that are yet to be logged.
    pub fn taken_ahead_of_log(&self, to: ShardId) -> Option<u64> {
        self.streams.get(&to)?.taken.back().map(|(positions, _)| positions.end)
    }

    /// The receivers for which more than `large` have waited behind their streams' windows for some time.
    pub fn far_behind(&mut self, now: Moment, large: usize) -> Vec<ShardId> {
        let Self { backlogs, streams, .. } = self;
        streams.values().filter(|it| it.backlog() > large).for_each(|it| backlogs.note(now, it.to));
        backlogs.lasting(now, |to| streams[to].backlog() > large)
    }

    /// Whether that shard has taken any batch that this leader has offered.
    pub fn has_answered(&self, to: ShardId) -> bool {
        self.streams.get(&to).is_some_and(|stream| stream.receipt.is_some())
    }

    /// Whether that shard takes batches about as fast as they are made.
    pub fn is_keeping_up(&self, to: ShardId) -> bool {
        self.streams.get(&to).is_none_or(|stream| {
            stream.offered == stream.next && stream.window_bytes < WINDOW_BYTES / 2
        })
    }

    pub fn poll(&mut self, now: Moment, proposal: &mut Proposal, outgoing: &mut Vec<Outgoing>) {
        if now < self.due {
            return;
        }
        self.due = Moment::NEVER;
        for stream in self.streams.values_mut() {
            if stream.offer_again_at <= now {
                match stream.is_off_the_link || stream.window_bytes <= CHEAP_WINDOW_BYTES {
                    true => stream.start_over(proposal),
                    false => outgoing.push(stream.ping(now)),
                }
            }
            // Those that are nearly due go along, so that a quiet shard logs one entry for them all.
            if stream.acknowledge_at <= now + ACKNOWLEDGE_EVERY / 2 {
                stream.acknowledge_finished(now, proposal);
            }
            self.due = self.due.min(stream.offer_again_at).min(stream.acknowledge_at);
        }
    }

    pub fn next_wake(&self) -> Moment {
        self.due
    }
}

impl Stream {
    fn new(to: ShardId, first: u64) -> Self {
        Self {
            to,
            next: first,
            offered: first,
            window: VecDeque::new(),
            window_bytes: 0,
            announced: VecDeque::new(),
            is_restating: false,
            receipt: None,
            taken: VecDeque::new(),
            acknowledge_at: Moment::NEVER,
            offer_again_at: Moment::NEVER,
            silences: 0,
            moved_at: Moment::default(),
            pings: 0,
            is_off_the_link: false,
            has_filled_gap: false,
        }
    }

    fn offer(&self, batch: &Proven<Batch>) -> Outgoing {
        Outgoing::Offer { silences: self.silences, batch: Box::new(batch.clone()) }
    }

    fn ping(&mut self, now: Moment) -> Outgoing {
        // Only pings try the other ways to the receiver, so that new offers are still sent once.
        let silences = self.pings;
        self.pings = self.pings.wrapping_add(1);
        self.offer_again_at = now + OFFER_AGAIN.pause(self.pings);
        Outgoing::Ask { to: self.to, silences, message: StreamMessage::Ping(now.0) }
    }

    fn backlog(&self) -> usize {
        self.next.saturating_sub(self.offered) as usize
    }

    fn window_sends(&self) -> u64 {
        self.window.front().map_or(0, |first| self.offered - first.statement.first)
    }

    fn is_full(&self) -> bool {
        self.window_sends() >= WINDOW_SENDS || self.window_bytes >= WINDOW_BYTES
    }

    /// Asks the log for the batches behind the window, as far as there is room for them.
    fn refill(&mut self, proposal: &mut Proposal) {
        if self.offered < self.next && !self.is_restating && !self.is_full() {
            self.is_restating = true;
            let (sends, bytes) =
                (WINDOW_SENDS - self.window_sends(), WINDOW_BYTES - self.window_bytes);
            let (to, first) = (self.to, self.offered);
            proposal.push(Item::Sending(Sending::Restate { to, first, sends, bytes }));
        }
    }

    /// Has the window stated afresh. The new statements carry the present floor, without which a
    /// receiver that has lost commits would wait for batches that the sender has forgotten.
    fn start_over(&mut self, proposal: &mut Proposal) {
        self.acknowledge(u64::MAX, proposal);
        self.offered -= self.window_sends();
        self.window.clear();
        (self.window_bytes, self.has_filled_gap, self.offer_again_at) = (0, false, Moment::NEVER);
        self.silences = self.silences.wrapping_add(1);
        self.refill(proposal);
    }

    fn acknowledge_finished(&mut self, now: Moment, proposal: &mut Proposal) {
        let committed = self.receipt.as_ref().map(|receipt| &receipt.statement.committed);
        let is_due = |(batch, since): &&(Range<u64>, Moment)| {
            committed.is_some_and(|committed| committed.covers(batch.clone()))
                || now - *since >= ACKNOWLEDGE_UNFINISHED_AFTER
        };
        let through = self.taken.iter().take_while(is_due).last().map_or(0, |(batch, _)| batch.end);
        self.acknowledge(through, proposal);
        self.acknowledge_at =
            if self.taken.is_empty() { Moment::NEVER } else { now + ACKNOWLEDGE_EVERY };
    }

    /// Logs the receipt for the taken batches that start below `end`.
    fn acknowledge(&mut self, end: u64, proposal: &mut Proposal) {
        let count = self.taken.partition_point(|(batch, _)| batch.start < end);
        if let Some((last, _)) = self.taken.drain(..count).next_back()
            && let Some(receipt) = self.receipt.clone()
        {
            proposal.push(Item::Sending(Sending::Acknowledge { receipt, through: last.end }));
        }
    }
}
