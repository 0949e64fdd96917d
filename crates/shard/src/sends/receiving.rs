//! The receiver's side of a stream: it takes batches in order, and keeps each send until it ends.

use std::rc::Rc;

use serde::{Deserialize, Serialize};
use twinrun_proto::commits::Cause;
use twinrun_proto::disk::Damaged;
use twinrun_proto::positions::Positions;
use twinrun_proto::proof::{Conclusion, End, Proven};
use twinrun_proto::request::{Bounce, Purpose, Subject};
use twinrun_proto::stream::{
    Batch, Content, Epoch, PendingSend, Receipt, Report, SendId, StreamId, TrackedSend,
};
use twinrun_proto::{ShardId, codec};

use super::rows::{
    Inbound, InboundKey, Loss, Losses, LossesKey, Parked, PastStreamKey, Queued, QueuedKey,
    ReleasedKey, Retry, Side,
};
use super::{Intake, SendNote, intake};
use crate::apply::{Applying, Halt, ensure};
use crate::rows::StrikesKey;
use crate::tables::Slot;
use crate::turns::refusal;
use crate::{AnyStatement, Note};

/// How many ranges of committed positions a stream's row keeps. A sender that misses the receipts
/// for the others asks about those sends one by one.
const COMMITTED_RANGES: usize = 64;

/// Log items about sends to this shard.
#[derive(Debug, Serialize, Deserialize)]
pub enum Receiving {
    /// Takes a batch. It comes before the turns of its sends, and usually in the same entry.
    Accept(Proven<Batch>),
    /// States a stream's receipt again.
    Reacknowledge(StreamId),
    /// States how a direct send ended, if it has.
    Report(Box<TrackedSend>),
    /// Sets aside a send that ended without an outcome.
    Park { send: SendId, reason: String },
}

/// The streams from one shard, while an entry is applied.
pub(super) struct Open {
    from: ShardId,
    slot: Slot<Inbound>,
    is_changed: bool,
}

/// The sends that this entry has taken, by stream and then in order. Those that have not ended when
/// the entry does become rows.
#[derive(Default)]
pub(super) struct Fresh(Vec<(StreamId, Vec<FreshSend>)>);

type FreshSend = (u64, Option<Rc<Queued>>);

impl Fresh {
    fn push(&mut self, queued: Queued) {
        let SendId { stream, position } = queued.id;
        let at = self.0.iter().rposition(|(id, _)| *id == stream);
        let (_, sends) = match at {
            Some(at) => &mut self.0[at],
            None => self.0.push_mut((stream, Vec::with_capacity(32))),
        };
        sends.push((position, Some(Rc::new(queued))));
    }

    fn find(&mut self, id: SendId) -> Option<&mut Option<Rc<Queued>>> {
        let (_, sends) = self.0.iter_mut().find(|(stream, _)| *stream == id.stream)?;
        let at = sends.binary_search_by_key(&id.position, |(position, _)| *position).ok()?;
        Some(&mut sends[at].1).filter(|send| send.is_some())
    }
}

/// A send that is in this shard's queue.
pub(crate) struct Received {
    queued: Rc<Queued>,
    /// `None` if this entry has taken it.
    slot: Option<Box<Slot<Queued>>>,
}

impl Received {
    pub fn id(&self) -> SendId {
        self.queued.id
    }

    pub fn send(&self) -> &PendingSend {
        &self.queued.send
    }

    pub fn parked(&self) -> Option<&Parked> {
        self.queued.parked.as_ref()
    }

    /// A decline or a failure would only recur. A divergence may be the fault of the machines.
    pub fn bounces_on(&self, end: &End) -> bool {
        self.send().bounce.is_some() && matches!(end, End::Declined { .. } | End::Failed { .. })
    }
}

impl Applying<'_> {
    pub fn receiving(&mut self, item: Receiving) -> Result<(), Halt> {
        match item {
            Receiving::Accept(batch) => self.accept(&batch)?,
            Receiving::Reacknowledge(stream) => self.reacknowledge(stream)?,
            Receiving::Report(send) => self.report_again(*send)?,
            Receiving::Park { send, reason } => self.park(send, reason)?,
        }
        Ok(())
    }

    /// The queued send that a turn claims to have run.
    pub fn find_send(&mut self, id: SendId, subject: &Subject) -> Result<Received, Halt> {
        let received = self.queued(id)?.ok_or(Halt::Void("the send is not in the queue"))?;
        let Queued { send, parked, .. } = &*received.queued;
        let is_same = subject.entity == send.to
            && subject.purpose() == Some(send.purpose)
            && subject.seal == send.request_seal(id);
        ensure(is_same, "another request than the send")?;
        let may_run = parked.as_ref().is_none_or(|parked| parked.retry != Retry::Never);
        ensure(may_run, "a send that may have had effects")?;
        Ok(received)
    }

    /// Ends a send for good. One that had nothing to do has no conclusion.
    pub fn end_send(
        &mut self,
        received: &Received,
        conclusion: Option<Conclusion>,
    ) -> Result<(), Damaged> {
        let Some((reason, conclusion)) = conclusion.and_then(|it| Some((refusal(&it.end)?, it)))
        else {
            self.dequeue(received);
            self.note(SendNote::Ended(received.id()));
            return self.count_committed(received.id(), received.send());
        };
        if received.send().bounce.is_some() {
            self.tables.insert(&received.id().invocation(), &conclusion);
        }
        self.bounce_or_strand(received, reason)
    }

    /// If this send has just been parked, only an operator will have it tried again.
    pub fn stop_retrying(&mut self, id: SendId) -> Result<(), Damaged> {
        if let Some(received) = self.queued(id)?
            && let Some(parked) = received.parked().filter(|it| it.retry == Retry::Automatic)
        {
            self.mark_parked(&received, Parked { retry: Retry::OnRequest, ..parked.clone() });
        }
        Ok(())
    }

    /// Lets later sends pass this one, which is tried again from time to time.
    pub fn park(&mut self, id: SendId, reason: String) -> Result<(), Damaged> {
        if let Some(received) = self.queued(id)? {
            // Each later try has its own count of divergences.
            self.tables.remove(&StrikesKey(id.invocation()))?;
            self.set_aside(&received, Parked { reason, retry: Retry::Automatic });
        }
        Ok(())
    }

    pub(super) fn finish_receiving(&mut self) {
        for (_, sends) in std::mem::take(&mut self.streams.fresh.0) {
            for queued in sends.into_iter().filter_map(|(_, send)| send) {
                self.tables.insert(&QueuedKey(queued.id), &queued);
            }
        }
        for Open { from, mut slot, is_changed } in std::mem::take(&mut self.streams.inbound) {
            if let Some(row) = slot.row.as_mut().filter(|_| is_changed) {
                self.state_receipt(from, row);
                row.committed.trim(row.floor, COMMITTED_RANGES);
                self.tables.save(&slot);
            }
        }
    }

    fn accept(&mut self, proven: &Proven<Batch>) -> Result<(), Halt> {
        let batch = &proven.statement;
        let stream = batch.stream;
        ensure(stream.to == self.shard && proven.is_valid(stream.from), "an unproven batch")?;
        let intake = intake(batch, |stream| self.taken(stream))?;
        ensure(matches!(intake, Intake::Next | Intake::AfterLoss), "a batch out of turn")?;
        self.advance(batch, intake)?;

        if let Content::Control(message) = &batch.content {
            return Ok(self.control(stream.from, message)?);
        }
        let used = match stream.epoch {
            Epoch::RELEASED => self.tables.get(&ReleasedKey(stream.from))?.unwrap_or_default(),
            _ => Positions::default(),
        };
        for send in batch.sends() {
            let (id, send) = send.map_err(|error| Damaged(format!("a proven batch: {error}")))?;
            if stream.epoch == Epoch::RELEASED {
                // The release may have suspended it on an inline effect, and it can now resume.
                self.notes.push(Note::Wake(send.to.clone()));
            }
            // Its sender has lost commits, and with them the news of a split.
            if self.layout.owned.is_some() && !self.layout.owns(&send.to) {
                self.post(&PendingSend { is_direct: false, ..send })?;
                continue;
            }
            self.streams.fresh.push(Queued { id, send, since: self.at, parked: None });
            if used.contains(id.position) {
                self.end_as_released(id)?;
            }
        }
        Ok(())
    }

    /// Moves the cursor past a batch, and lists any positions on which the two shards disagree.
    fn advance(&mut self, batch: &Batch, intake: Intake) -> Result<(), Damaged> {
        let Batch { stream, first, floor, .. } = *batch;
        let at = self.inbound(stream.from)?;
        let mut before = self.streams.inbound[at].slot.row.take();
        let reached = match &before {
            Some(before) => before.taken,
            None => self.reached_without_a_batch(stream.from)?.min(first),
        };
        if reached > first {
            self.list_loss(batch, first..reached, Side::Sender)?;
        } else if intake == Intake::AfterLoss && (reached < first || before.is_some()) {
            self.list_loss(batch, reached..first, Side::Receiver)?;
        }
        if let Some(past) = before.take_if(|before| before.epoch != stream.epoch) {
            // Sends of this entry may have committed in it, and its sender must learn that it is taken.
            self.state_receipt(stream.from, &past);
            let slot =
                self.tables.open(&PastStreamKey(StreamId { epoch: past.epoch, ..stream }))?;
            self.tables.replace(&slot, Some(&past.taken));
        }
        let mut committed = before.map(|before| before.committed).unwrap_or_default();
        if !matches!(batch.content, Content::Sends(_)) {
            committed.insert_range(batch.positions());
        }
        let open = &mut self.streams.inbound[at];
        open.slot.row = Some(Inbound { epoch: stream.epoch, taken: batch.end(), floor, committed });
        open.is_changed = true;
        Ok(())
    }

    /// The first position that this shard has not used, of a sender that it has taken no batch from.
    fn reached_without_a_batch(&mut self, from: ShardId) -> Result<u64, Damaged> {
        let used = self.tables.get(&ReleasedKey(from))?.unwrap_or_default();
        let start = super::first_position(from, self.shape.shards);
        Ok(used.ranges().first().filter(|it| it.start == start).map_or(start, |it| it.end))
    }

    fn list_loss(
        &mut self,
        found_in: &Batch,
        positions: std::ops::Range<u64>,
        side: Side,
    ) -> Result<(), Damaged> {
        let found_at = found_in.stream.at(found_in.first);
        let loss = Loss { found_at, positions, side, is_listed: true, since: self.at };
        tracing::error!(loss = loss.describe(), "sends are lost");
        let mut slot = self.tables.open(&LossesKey(found_at.stream.from))?;
        slot.row.get_or_insert_default().0.push(loss);
        self.tables.save(&slot);
        Ok(())
    }

    /// Release 0.1 ran this send, and stopped before its sender had acted on the receipt.
    fn end_as_released(&mut self, id: SendId) -> Result<(), Damaged> {
        let Some(received) = self.queued(id)? else { return Ok(()) };
        match self.refusal_of(id)? {
            Some(reason) => self.bounce_or_strand(&received, reason),
            None => self.end_send(&received, None),
        }
    }

    /// For a send that will never run again.
    pub(super) fn bounce_or_strand(
        &mut self,
        received: &Received,
        reason: String,
    ) -> Result<(), Damaged> {
        let PendingSend { from, to, handler, body, bounce: Some(bounce), .. } =
            received.send().clone()
        else {
            self.set_aside(received, Parked { reason, retry: Retry::Never });
            return Ok(());
        };
        self.end_undelivered(received, reason.clone());
        let cause = Cause::of_send(received.send(), self.version).map(|it| it.text(&to));
        self.post(&PendingSend {
            body: codec::encode(&Bounce { to: to.clone(), handler, body, reason }),
            from: to,
            to: from,
            handler: bounce,
            purpose: Purpose::Bounce,
            bounce: None,
            cause,
            is_direct: false,
        })?;
        Ok(())
    }

    pub(super) fn end_undelivered(&mut self, received: &Received, reason: String) {
        self.dequeue(received);
        self.note(SendNote::Ended(received.id()));
        self.report(received.id(), received.send(), Some(reason));
    }

    fn set_aside(&mut self, received: &Received, parked: Parked) {
        self.mark_parked(received, parked);
        self.note(SendNote::Parked(received.id()));
    }

    pub(super) fn mark_parked(&mut self, received: &Received, parked: Parked) {
        // A send that is tried again and parked for the same reason changes no row.
        if received.queued.parked.as_ref() != Some(&parked) {
            self.dequeue(received);
            let queued = Queued { parked: Some(parked), ..(*received.queued).clone() };
            self.tables.insert(&QueuedKey(queued.id), &queued);
        }
    }

    fn dequeue(&mut self, received: &Received) {
        match &received.slot {
            Some(slot) => self.tables.replace(slot, None),
            None => _ = self.streams.fresh.find(received.id()).map(Option::take),
        }
    }

    fn count_committed(&mut self, id: SendId, send: &PendingSend) -> Result<(), Damaged> {
        let (at, is_own) = (self.inbound(id.stream.from)?, id.stream.to == self.shard);
        let open = &mut self.streams.inbound[at];
        match open.slot.row.as_mut().filter(|row| is_own && row.epoch == id.stream.epoch) {
            Some(row) => {
                row.committed.insert(id.position);
                open.is_changed = true;
            }
            // No more receipts are made for its stream.
            None => self.report(id, send, None),
        }
        Ok(())
    }

    fn report(&mut self, id: SendId, send: &PendingSend, refusal: Option<String>) {
        if send.is_direct {
            let send = TrackedSend { id, from: send.from.clone(), to: send.to.clone() };
            self.streams.reports.push(AnyStatement::Report(Box::new(Report { send, refusal })));
        }
    }

    /// A sender asks only about a send that was taken. So one that is neither queued nor on record
    /// as refused or lost has committed.
    fn report_again(&mut self, send: TrackedSend) -> Result<(), Damaged> {
        let SendId { stream, position } = send.id;
        if self.shard_of(&send.to) != self.shard || self.queued(send.id)?.is_some() {
            return Ok(());
        }
        let mut refusal = self.refusal_of(send.id)?;
        if stream.to == self.shard && refusal.is_none() {
            let Losses(losses) = self.tables.get(&LossesKey(stream.from))?.unwrap_or_default();
            let has_it = |it: &&Loss| it.side == Side::Receiver && it.positions.contains(&position);
            refusal = losses.iter().find(has_it).map(Loss::describe);
            if refusal.is_none() && position >= self.taken(stream)? {
                return Ok(());
            }
        }
        self.streams.reports.push(AnyStatement::Report(Box::new(Report { send, refusal })));
        Ok(())
    }

    fn refusal_of(&mut self, id: SendId) -> Result<Option<String>, Damaged> {
        Ok(self.tables.get(&id.invocation())?.and_then(|conclusion| refusal(&conclusion.end)))
    }

    fn reacknowledge(&mut self, stream: StreamId) -> Result<(), Halt> {
        ensure(stream.to == self.shard, "another shard's stream")?;
        let at = self.inbound(stream.from)?;
        let open = &mut self.streams.inbound[at];
        if open.slot.row.as_ref().is_some_and(|row| row.epoch == stream.epoch) {
            open.is_changed = true;
        } else {
            let (taken, committed) = (self.taken(stream)?, Positions::default());
            self.declare(AnyStatement::Receipt(Receipt { stream, taken, committed }));
        }
        Ok(())
    }

    fn state_receipt(&mut self, from: ShardId, row: &Inbound) {
        let stream = StreamId { from, to: self.shard, epoch: row.epoch };
        self.declare(AnyStatement::Receipt(Receipt {
            stream,
            taken: row.taken,
            committed: row.committed.clone(),
        }));
    }

    pub(super) fn queued(&mut self, id: SendId) -> Result<Option<Received>, Damaged> {
        if let Some(Some(queued)) = self.streams.fresh.find(id) {
            return Ok(Some(Received { queued: queued.clone(), slot: None }));
        }
        let mut slot = self.tables.open(&QueuedKey(id))?;
        Ok(slot
            .row
            .take()
            .map(|queued| Received { queued: Rc::new(queued), slot: Some(slot.into()) }))
    }

    fn taken(&mut self, stream: StreamId) -> Result<u64, Damaged> {
        let at = self.inbound(stream.from)?;
        match &self.streams.inbound[at].slot.row {
            Some(latest) if latest.epoch == stream.epoch => Ok(latest.taken),
            _ => Ok(self.tables.get(&PastStreamKey(stream))?.unwrap_or(0)),
        }
    }

    /// Opens the streams from a shard, and returns their place among the open ones.
    fn inbound(&mut self, from: ShardId) -> Result<usize, Damaged> {
        if let Some(at) = self.streams.inbound.iter().position(|open| open.from == from) {
            return Ok(at);
        }
        let slot = self.tables.open(&InboundKey(from))?;
        self.streams.inbound.push(Open { from, slot, is_changed: false });
        Ok(self.streams.inbound.len() - 1)
    }
}
