//! Takes the batches that other shards offer, and tries parked sends again.
//!
//! A batch is never refused for want of room. Its sends join their entities' queues, where those
//! that must wait cost a row and a few bytes, so a blocked entity never holds up a stream.

use std::collections::{BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use bytes::Bytes;
use smallvec::SmallVec;
use twinrun_proto::disk::Damaged;
use twinrun_proto::positions::Positions;
use twinrun_proto::proof::{Proven, Statement};
use twinrun_proto::stream::{Batch, Content, Epoch, Receipt, SendId, StreamId, TrackedSend};
use twinrun_proto::{Backoff, Entity, Moment, Seal, ShardId};
use twinrun_shard::Tables;
use twinrun_shard::entry::Item;
use twinrun_shard::rows::{Parked, Queued, QueuedKey, Retry};
use twinrun_shard::sends::{Intake, Receiving, intake, taken_of};

use super::awaited::Awaited;
use super::guesses::{BATCHES_PER_SENDER, Guesses};
use super::outgoing::Outgoing;
use super::replies::Replies;
use crate::Map;
use crate::callers::Caller;
use crate::leader::arriving::ArrivingSend;
use crate::leader::context::Context;
use crate::leader::proposal::Proposal;
use crate::leader::queues::Queues;
use crate::leader::timing::{
    ACCEPT_WITHIN, FORGET_REPLY_AFTER, INHERITED_RETRIES_APART, RETRY_PARKED,
};
use crate::out::Out;
use crate::peer::streams::{StreamMessage, Waiters};

/// How many queued sends a new leader reads in one flush, so that a backlog cannot stall its lane.
const LOADED_AT_A_TIME: usize = 4096;

pub struct Inbox {
    /// How far each stream is taken, counting the batches that are not yet logged.
    taken: Map<StreamId, u64>,
    /// The last key read, until every queued send is in its entity's queue.
    loading: Option<Bytes>,
    /// The streams whose receipt this flush has already asked for.
    reacknowledged: Vec<StreamId>,
    /// By sender: the calls that wait for the sends of its latest stream, and since when.
    awaited: Map<ShardId, (Epoch, Awaited<(Caller, Moment)>)>,
    /// By sender: the batches that it has announced and not yet confirmed, each with its seal.
    announced: Map<ShardId, VecDeque<(Seal, Batch)>>,
    guesses: Guesses,
    parked: Map<SendId, Retrying>,
    retries: BTreeSet<(Moment, SendId)>,
}

struct Retrying {
    entity: Entity,
    failures: u32,
    at: Moment,
}

impl Inbox {
    pub fn new() -> Self {
        let (taken, reacknowledged, awaited, announced, guesses, parked, retries) =
            Default::default();
        Self {
            taken,
            loading: Some(Bytes::new()),
            reacknowledged,
            awaited,
            announced,
            guesses,
            parked,
            retries,
        }
    }

    pub fn handle_announcement(
        &mut self,
        now: Moment,
        batch: Batch,
        seal: Seal,
        queues: &mut Queues,
    ) {
        if batch.seal() != seal {
            return;
        }
        // Only a stream that this leader has taken a batch of is guessed, and that is checked to be its own.
        if let Some(&taken) = self.taken.get(&batch.stream) {
            self.guesses.announce(now, batch.clone(), taken, queues);
        }
        let announced = self.announced.entry(batch.stream.from).or_default();
        if announced.len() == BATCHES_PER_SENDER {
            announced.pop_front();
        }
        announced.push_back((seal, batch));
    }

    /// The batch that a confirmation names. Those that were announced before it will get none.
    pub fn take_announced(&mut self, from: ShardId, seal: Seal) -> Option<Batch> {
        let announced = self.announced.get_mut(&from)?;
        let earlier = announced.iter().position(|(it, _)| *it == seal)?;
        announced.drain(..earlier);
        announced.pop_front().map(|(_, batch)| batch)
    }

    /// When the proof of this send will be late. `None` if it is not a guess.
    pub fn deadline_of_guess(&self, send: SendId) -> Option<Moment> {
        self.guesses.deadline(send)
    }

    pub fn withdraw_guesses(&mut self, now: Moment, from: ShardId, queues: &mut Queues) {
        self.guesses.give_up(now, from, queues);
    }

    /// `seal` is the batch's, as it arrived. An offer that is dropped is made again by its sender.
    pub fn handle_offer(
        &mut self,
        cx: &mut Context,
        offer: Proven<Batch>,
        seal: Seal,
        waiters: Waiters,
        outgoing: &mut Vec<Outgoing>,
    ) -> Result<(), Damaged> {
        let now = cx.now();
        let Context { tables, queues, proposal, .. } = cx;
        let (batch, stream) = (&offer.statement, offer.statement.stream);
        if stream.to != proposal.shard || !offer.proof.proves(stream.from, seal) {
            tracing::warn!(shard = %proposal.shard, "an offered batch fails its proof");
            return Ok(());
        }
        // Its sends must not pass those that are still being read.
        if self.loading.is_some() {
            return Ok(());
        }
        let taken = |id| self.taken.get(&id).map_or_else(|| taken_of(tables, id), |it| Ok(*it));
        match intake(batch, taken)? {
            Intake::Early => {
                outgoing.push(Outgoing::Answer { to: stream.from, message: StreamMessage::Gap })
            }
            Intake::Duplicate if self.reacknowledged.contains(&stream) => {}
            Intake::Duplicate => {
                self.reacknowledged.push(stream);
                proposal.accept_all_from(stream.from);
                proposal.push(Item::Receiving(Receiving::Reacknowledge(stream)));
            }
            Intake::Next | Intake::AfterLoss => {
                self.taken.insert(stream, batch.end());
                let (epoch, awaited) = self
                    .awaited
                    .entry(stream.from)
                    .or_insert_with(|| (stream.epoch, Awaited::default()));
                if mem::replace(epoch, stream.epoch) != stream.epoch {
                    *awaited = Awaited::default();
                }
                awaited.drop_while(|(_, since)| now - *since > FORGET_REPLY_AFTER);
                for (offset, caller) in waiters {
                    awaited.insert(batch.first.saturating_add(offset), (caller, now));
                }
                let mut needs_rows = matches!(batch.content, Content::Control(_));
                if self.guesses.confirm(now, batch, *queues) {
                    queues.add_unguessed(batch)?;
                } else {
                    for send in ArrivingSend::all_in(batch) {
                        needs_rows |= !queues.add_fresh_send(now, send?);
                    }
                }
                self.guesses.go_on_after(now, batch, *queues);
                proposal.accept_by(now + ACCEPT_WITHIN, offer);
                if needs_rows {
                    proposal.accept_all_from(stream.from);
                }
            }
        }
        Ok(())
    }

    /// Gives a proven receipt to the clients that wait for it, and then to its sender, who tells the
    /// clients that have no link to this keeper.
    pub fn give_receipt(
        &mut self,
        receipt: Proven<Receipt>,
        seal: Seal,
        replies: &mut Replies,
        outgoing: &mut Vec<Outgoing>,
        out: &Out,
    ) {
        let Receipt { stream, ref committed, .. } = receipt.statement;
        let (mut calls, mut told) = (SmallVec::<[_; 8]>::new(), Positions::default());
        if let Some((_, awaited)) =
            self.awaited.get_mut(&stream.from).filter(|(epoch, _)| *epoch == stream.epoch)
        {
            awaited.take(committed, |position, (caller, _)| {
                if let Some(call) = out.callers.find(caller) {
                    // Several sends of one call may have committed together.
                    if calls.last() != Some(&call) {
                        calls.push(call);
                    }
                    told.insert(position);
                }
            });
        }
        replies.answer(calls, &receipt.statement, seal);
        outgoing.push(Outgoing::Answer {
            to: stream.from,
            message: StreamMessage::Receipt(receipt, told),
        });
    }

    /// Returns the sends that are still queued.
    pub fn handle_inquiry(
        &self,
        sends: Vec<TrackedSend>,
        tables: &mut Tables,
        proposal: &mut Proposal,
    ) -> Result<Vec<SendId>, Damaged> {
        let mut queued = Vec::new();
        for send in sends {
            if tables.size_of(&QueuedKey(send.id))? == 0 {
                proposal.push(Item::Receiving(Receiving::Report(Box::new(send))));
            } else if tables.layout()?.owns(&send.to) {
                // Otherwise a split has left the row behind, and another shard may have run it.
                queued.push(send.id);
            }
        }
        Ok(queued)
    }

    pub fn note_parked(
        &mut self,
        now: Moment,
        id: SendId,
        tables: &mut Tables,
    ) -> Result<(), Damaged> {
        let failures = self.forget(id).map_or(0, |earlier| earlier.failures.saturating_add(1));
        if let Some(queued) = tables.get(&QueuedKey(id))? {
            log_parked(&queued);
            self.schedule(now + RETRY_PARKED.pause(failures), queued, failures);
        }
        Ok(())
    }

    /// Some queued sends are not yet in their entities' queues.
    pub fn is_loading(&self) -> bool {
        self.loading.is_some()
    }

    pub fn note_ended(&mut self, id: SendId) {
        if !self.parked.is_empty() {
            self.forget(id);
        }
    }

    pub fn retry_one(&mut self, now: Moment, id: SendId) {
        self.forget(id);
        self.retries.insert((now, id));
    }

    pub fn retry_now(&mut self, now: Moment, entity: &Entity) {
        for (id, retrying) in self.parked.iter_mut().filter(|(_, it)| it.entity == *entity) {
            self.retries.remove(&(retrying.at, *id));
            retrying.at = now;
            self.retries.insert((now, *id));
        }
    }

    pub fn poll(
        &mut self,
        now: Moment,
        tables: &mut Tables,
        queues: &mut Queues,
    ) -> Result<(), Damaged> {
        self.reacknowledged.clear();
        if let Some(after) = self.loading.take() {
            let portion = tables.portion::<QueuedKey>(&after, LOADED_AT_A_TIME)?;
            self.loading = portion.next;
            for (_, queued) in portion.rows {
                match queued.parked {
                    Some(_) => {
                        // No batch is taken until all are read, and a line for each of a great
                        // many would take most of that time.
                        if self.loading.is_none() {
                            log_parked(&queued);
                        }
                        let ArrivingSend { id, to, sender, .. } =
                            ArrivingSend::new(queued.id, &queued.send);
                        queues.loans.note_failed_send(id, &to, sender);
                        let (pause, failures) = inherited_pause(now, self.parked.len());
                        self.schedule(now + pause, queued, failures);
                    }
                    None => {
                        queues.add_stored_send(now, queued);
                    }
                }
            }
        }
        while let Some(&(_, id)) = self.retries.first().filter(|(at, _)| *at <= now) {
            self.retries.pop_first();
            if let Some(queued) = tables.get(&QueuedKey(id))? {
                queues.add_stored_send(now, queued);
            }
        }
        Ok(())
    }

    pub fn next_wake(&self, now: Moment) -> Moment {
        let retry = self.retries.first().map_or(Moment::NEVER, |(at, _)| *at);
        if self.loading.is_some() { now } else { retry }
    }

    #[cfg(test)]
    pub fn awaits_retry(&self, id: SendId) -> bool {
        self.retries.iter().any(|(_, it)| *it == id)
    }

    fn schedule(&mut self, at: Moment, Queued { id, send, parked, .. }: Queued, failures: u32) {
        if parked.is_some_and(|it| it.retry == Retry::Automatic) {
            self.parked.insert(id, Retrying { entity: send.to, failures, at });
            self.retries.insert((at, id));
        }
    }

    fn forget(&mut self, id: SendId) -> Option<Retrying> {
        self.parked.remove(&id).inspect(|retrying| _ = self.retries.remove(&(retrying.at, id)))
    }
}

fn log_parked(Queued { id, send, parked, .. }: &Queued) {
    if let Some(Parked { reason, .. }) = parked {
        tracing::info!(send = %id, entity = send.to.as_str(), reason, "a send is parked");
    }
}

/// How long a new leader waits to try a parked send that it has found after `earlier` others, and how
/// many failures it supposes. A few are tried as if they had just been parked. Many are spread over the
/// longest pause, and each one's next pause grows from its first. Their times go by the clock and not
/// from the election, or leaders that did not last would all try the same first ones.
fn inherited_pause(now: Moment, earlier: usize) -> (Duration, u32) {
    let Backoff { first, longest } = RETRY_PARKED;
    let spread = INHERITED_RETRIES_APART.as_micros() as u64 * earlier as u64;
    let span = (longest - first).as_micros() as u64;
    let is_among_few = spread < first.as_micros() as u64;
    let spread = if is_among_few { spread } else { (spread + span - now.0 % span) % span };
    let pause = first + Duration::from_micros(spread);
    (pause, (1 + spread / first.as_micros() as u64).ilog2())
}

#[test]
fn an_inherited_send_waits_no_longer_than_any_parked_one_and_its_next_pause_is_longer() {
    assert_eq!(inherited_pause(Moment(7), 0), (RETRY_PARKED.first, 0));
    for earlier in (0..2_000_000).step_by(997) {
        let (pause, failures) = inherited_pause(Moment(7), earlier);
        assert!((RETRY_PARKED.first..=RETRY_PARKED.longest).contains(&pause), "{earlier}");
        assert!(RETRY_PARKED.pause(failures + 1) >= pause, "{earlier}");
    }
}
