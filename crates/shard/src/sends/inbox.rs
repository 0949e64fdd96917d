//! The receiver's side of a stream: it takes batches in order, and keeps each send until it ends.

use std::collections::BTreeSet;

use bumpalo::Bump;
use twinrun_proto::admin::Mark;
use twinrun_proto::commits::Rerun;
use twinrun_proto::disk::{Damaged, Hasher};
use twinrun_proto::effect::EffectKey;
use twinrun_proto::positions::Positions;
use twinrun_proto::proof::{Conclusion, End, Statement};
use twinrun_proto::request::{Bounce, Purpose};
use twinrun_proto::stream::{Epoch, PendingSend, Receipt, Report, SendId, StreamId, TrackedSend};
use twinrun_proto::timer::TimerId;
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, Seal, ShardId, codec, deletion};

use super::by_shard::ByShard;
use super::intake::{Intake, intake};
use super::outbox::{Outbox, first_position};
use super::progress::refusal;
use super::queue::{Queue, Received};
use super::timers;
use super::torn::keep_loss;
use super::{catch_up, disowned, forwarding};
use crate::context::{Context, Halt, ensure};
use crate::in_place::{BatchRef, ContentRef, ProvenBatchRef, SubjectRef};
use crate::output::{AnyStatement, Note, SendNote};
use crate::rows::{
    BookKey, Inbound, InboundKey, Key, Loss, Losses, LossesKey, Parked, ParkedExtra, PastStreamKey,
    Queued, QueuedKey, ReleasedKey, Retry, Side, StrikesKey, Unconfirmed, UnconfirmedKey,
};
use crate::tables::Slot;

/// How many ranges of committed positions a stream's row keeps. A sender that misses the receipts
/// for the others asks about those sends one by one.
const COMMITTED_RANGES: usize = 64;

/// How far the streams from each shard have been taken. It is kept from one entry to the next.
#[derive(Default)]
pub struct Cursors(ByShard<Open>);

/// The streams from one shard.
struct Open {
    from: ShardId,
    slot: Slot<Inbound>,
    is_changed: bool,
}

/// The sends to this shard, while one entry is applied.
pub struct Inbox<'e> {
    cursors: &'e mut ByShard<Open>,
    pub queue: Queue<'e>,
    /// Stated last, as the sender can use a report only after the receipt for its batch.
    reports: Vec<Report>,
}

impl<'e> Inbox<'e> {
    pub fn new(Cursors(cursors): &'e mut Cursors, arena: &'e Bump, hasher: Hasher) -> Self {
        Self { cursors, queue: Queue::new(arena, hasher), reports: Vec::new() }
    }

    /// The queued send that a turn claims to have run.
    #[inline]
    pub fn find_send(
        &mut self,
        cx: &mut Context,
        id: SendId,
        subject: &SubjectRef,
    ) -> Result<Received<'e>, Halt> {
        let received =
            self.queue.find(cx, id)?.ok_or(Halt::Void("the send is not in the queue"))?;
        ensure(subject.is_request_of(received.send), "another request than the send")?;
        let may_run = received.parked().is_none_or(|parked| parked.retry != Retry::Never);
        ensure(may_run, "a send that may have had effects")?;
        Ok(received)
    }

    pub fn find_queued(
        &mut self,
        cx: &mut Context,
        id: SendId,
    ) -> Result<Option<Received<'e>>, Damaged> {
        self.queue.find(cx, id)
    }

    /// Whether any queued send that is not parked passes this test. It reads the whole queue.
    pub fn has_waiting(
        &mut self,
        cx: &mut Context,
        is_it: impl Fn(&PendingSend) -> bool,
    ) -> Result<bool, Damaged> {
        for row in cx.tables.book_under(&[QueuedKey::PREFIX])? {
            let Queued { send, parked, .. } = QueuedKey::decode(&row.value)?;
            if parked.is_none() && is_it(&send) {
                return Ok(true);
            }
        }
        Ok(self.queue.still_fresh().any(|it| is_it(&it.send.to_pending())))
    }

    /// Those that a send is about, whether it waits or is parked. It reads the whole queue.
    pub fn queued_effects(&mut self, cx: &mut Context) -> Result<BTreeSet<EffectKey>, Damaged> {
        let fresh = self.queue.still_fresh().filter_map(|it| it.send.purpose.effect());
        let mut effects = BTreeSet::from_iter(fresh);
        for row in cx.tables.book_under(&[QueuedKey::PREFIX])? {
            effects.extend(QueuedKey::decode(&row.value)?.send.purpose.effect());
        }
        Ok(effects)
    }

    /// Ends a send that has committed, or that had nothing to do.
    #[inline]
    pub fn end_committed(&mut self, cx: &mut Context, received: &Received) -> Result<(), Damaged> {
        self.queue.remove(cx, received);
        cx.output.note(SendNote::Ended(received.id));
        if !self.add_to_receipts(cx, received.id)? {
            self.report(received, None);
        }
        Ok(())
    }

    /// Ends a direct send that has committed, and tells its sender only at [`Self::confirm`].
    #[cold]
    pub fn end_unconfirmed(
        &mut self,
        cx: &mut Context,
        received: &Received,
        awaited: Vec<(ShardId, u64)>,
    ) {
        let Received { id, send, .. } = *received;
        self.queue.remove(cx, received);
        let (from, to) = (Entity::decoded(send.from), Entity::decoded(send.to));
        cx.tables.insert(
            &UnconfirmedKey(id),
            &Unconfirmed { send: TrackedSend { id, from, to }, awaited },
        );
        cx.output.note(SendNote::Ended(id));
        cx.output.note(Note::Unconfirmed(id));
    }

    pub fn confirm(&mut self, cx: &mut Context, send: TrackedSend) -> Result<(), Damaged> {
        if !self.add_to_receipts(cx, send.id)? {
            self.reports.push(Report { send, refusal: None });
        }
        Ok(())
    }

    /// Returns false if no more receipts are made for this committed send's stream.
    #[inline]
    fn add_to_receipts(&mut self, cx: &mut Context, id: SendId) -> Result<bool, Damaged> {
        let open = self.cursor(cx, id.stream.from)?;
        let is_own = id.stream.to == cx.entry.shard;
        let row = open.slot.row.as_mut().filter(|row| is_own && row.epoch == id.stream.epoch);
        let Some(row) = row else { return Ok(false) };
        row.committed.insert(id.position);
        open.is_changed = true;
        Ok(true)
    }

    /// Ends a send for good, without a commit.
    pub fn end_rejected(
        &mut self,
        cx: &mut Context,
        outbox: &mut Outbox,
        received: &Received,
        conclusion: &Conclusion,
    ) -> Result<(), Damaged> {
        let mut reason = refusal(&conclusion.end).unwrap_or_default();
        if received.send.bounce.is_some() {
            // A bounce would refund what an inline effect may have paid. The copies let such a send
            // decline only if every one was refused, and otherwise only an operator can tell.
            let Conclusion { end, orphans, .. } = conclusion;
            let may_have_paid = !orphans.is_empty() && !matches!(end, End::Declined { .. });
            if may_have_paid && cx.entry.version >= Version::PARKED_PAID_SENDS {
                reason.extend(orphans.iter().map(|it| format!("; effect {it} may have happened")));
                let mark = Mark(cx.entry.index);
                let mut parked = Parked::new(format!("{reason}; mark {mark}"), Retry::Never);
                if cx.entry.version >= Version::MARK_FIELDS {
                    parked.extras.set(ParkedExtra::Mark(mark));
                }
                self.set_aside(cx, received, parked);
                return Ok(());
            }
            cx.tables.insert(&received.id.invocation(), conclusion);
        }
        self.bounce_or_strand(cx, outbox, received, reason)
    }

    /// If this send has just been parked, only an operator will have it tried again.
    pub fn stop_retrying(&mut self, cx: &mut Context, id: SendId) -> Result<(), Damaged> {
        if let Some(received) = self.queue.find(cx, id)?
            && let Some(parked) = received.parked().filter(|it| it.retry == Retry::Automatic)
        {
            self.queue.mark_parked(
                cx,
                &received,
                Parked { retry: Retry::OnRequest, ..parked.clone() },
            );
            timers::note_parked(cx, &received)?;
        }
        Ok(())
    }

    pub fn cancel_timer(
        &mut self,
        cx: &mut Context,
        of: &Entity,
        id: TimerId,
    ) -> Result<(), Damaged> {
        // An operator may have retried it since, and its leader may then be running it.
        if let Some(send) = timers::cancel(cx, of, id)?
            && let Some(received) = self.queue.find(cx, send)?
            && received.parked().is_some_and(|it| it.retry != Retry::Automatic)
        {
            cx.tables.clear_strikes(send.invocation())?;
            self.end_committed(cx, &received)?;
        }
        Ok(())
    }

    /// Lets later sends pass this one, which is tried again from time to time.
    pub fn park(&mut self, cx: &mut Context, id: SendId, reason: String) -> Result<(), Damaged> {
        if let Some(received) = self.queue.find(cx, id)? {
            // This try has had its outcome, and each later one has its own count of divergences.
            cx.tables.remove(&StrikesKey(id.invocation()))?;
            self.retry_later(cx, &received, reason)?;
        }
        Ok(())
    }

    /// Parks a send whose try has had no outcome. Its divergences stand, so that it does not go on
    /// with the machines of its last crew.
    pub fn put_off(&mut self, cx: &mut Context, id: SendId, reason: String) -> Result<(), Damaged> {
        if cx.entry.version < Version::PARKED_PAID_SENDS {
            return self.park(cx, id, reason);
        }
        if let Some(received) = self.queue.find(cx, id)? {
            self.retry_later(cx, &received, reason)?;
        }
        Ok(())
    }

    /// Gives the sends that this entry has taken their rows now, for an item that changes all such rows.
    pub fn store_fresh_sends(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        self.finish_lines(cx)?;
        self.queue.finish_entry(cx);
        self.queue = Queue::new(self.queue.arena(), cx.tables.hasher());
        Ok(())
    }

    /// Writes and states what the entry's items have gathered.
    pub fn finish_entry(&mut self, cx: &mut Context) {
        self.queue.finish_entry(cx);
        self.cursors.take_touched(|Open { from, slot, is_changed }| {
            if let Some(row) = slot.row.as_mut().filter(|_| std::mem::take(is_changed)) {
                state_receipt(cx, *from, row);
                row.committed.trim(row.floor, COMMITTED_RANGES);
                cx.tables.save_and_keep(slot);
            }
        });
        for report in self.reports.drain(..) {
            cx.output.declare(AnyStatement::Report(Box::new(report)));
        }
    }

    /// Takes a batch. If it holds a message for the shard itself, the caller must act on that.
    pub fn accept(
        &mut self,
        cx: &mut Context,
        outbox: &mut Outbox,
        proven: &ProvenBatchRef<'e>,
    ) -> Result<(), Halt> {
        let batch = &proven.batch;
        let stream = batch.stream;
        ensure(stream.to == cx.entry.shard && proven.is_valid(), "an unproven batch")?;
        let intake = intake(*batch, |stream| self.taken(cx, stream))?;
        ensure(matches!(intake, Intake::Next | Intake::AfterLoss), "a batch out of turn")?;
        self.advance(cx, batch, intake)?;

        let used = match stream.epoch {
            Epoch::RELEASED => Some(cx.tables.get(&ReleasedKey(stream.from))?.unwrap_or_default()),
            _ => None,
        };
        let rerun = catch_up::rerun_of_sends_from(cx, stream.from)?;
        for send in batch.sends() {
            let (id, mut send) = send?;
            if send.is_disowned() {
                let mut send = disowned::unmarked(send.to_pending());
                rerun.inspect(|it| it.mark(&mut send.cause));
                forwarding::park_for_operator(cx, outbox, (id, send), forwarding::MAY_LACK_COMMIT)?;
                continue;
            }
            let stale = Rerun::if_stale(send.cause);
            if let Some(mark) = stale {
                send = send.marked(mark.with_staleness(false), self.queue.arena());
            }
            if let Some(lasting) = send.rerun_elsewhere().filter(|_| stream.from != stream.to) {
                send = send.marked(lasting, self.queue.arena());
            }
            if let Some(rerun) = rerun {
                send = send.marked(rerun, self.queue.arena());
            }
            if stale.is_some() && disowned::follows_lost_sends(cx, stream)? {
                let repeat = (id, send.to_pending());
                forwarding::park_for_operator(cx, outbox, repeat, forwarding::MAY_REPEAT)?;
                continue;
            }
            if used.is_some() {
                // The release may have suspended it on an inline effect, and it can now resume.
                cx.output.note(Note::Wake(Entity::decoded(send.to)));
            }
            // Its sender or this shard has lost commits, and with them a part of a split.
            let layout = cx.layout();
            if layout.owned.is_some() && !layout.owns_name(send.to) {
                forwarding::forward(cx, outbox, id, send.to_pending())?;
                continue;
            }
            self.queue.push(id, send);
            if used.as_ref().is_some_and(|used| used.contains(id.position)) {
                self.end_as_released(cx, outbox, id)?;
            }
        }
        Ok(())
    }

    /// Moves the cursor past a batch, and lists any positions on which the two shards disagree.
    fn advance(
        &mut self,
        cx: &mut Context,
        batch: &BatchRef,
        intake: Intake,
    ) -> Result<(), Damaged> {
        let BatchRef { stream, first, floor, .. } = *batch;
        let open = self.cursor(cx, stream.from)?;
        let reached = match &open.slot.row {
            Some(before) => before.taken,
            None => reached_without_a_batch(cx, stream.from)?.min(first),
        };
        if reached > first {
            list_loss(cx, batch, first..reached, Side::Sender)?;
        } else if intake == Intake::AfterLoss && (reached < first || open.slot.row.is_some()) {
            list_loss(cx, batch, reached..first, Side::Receiver)?;
        }
        if let Some(past) = open.slot.row.take_if(|before| before.epoch != stream.epoch) {
            // Sends of this entry may have committed in it, and its sender must learn that it is taken.
            state_receipt(cx, stream.from, &past);
            let slot = cx.tables.open(&PastStreamKey(StreamId { epoch: past.epoch, ..stream }))?;
            cx.tables.replace(&slot, Some(&past.taken));
        }
        let (epoch, taken) = (stream.epoch, batch.end());
        let new = || Inbound { epoch, taken, floor, committed: Positions::default() };
        let row = open.slot.row.get_or_insert_with(new);
        (row.taken, row.floor, open.is_changed) = (taken, floor, true);
        if !matches!(batch.content, ContentRef::Sends(_)) {
            row.committed.insert_range(first..taken);
        }
        Ok(())
    }

    /// Release 0.1 ran this send, and stopped before its sender had acted on the receipt.
    fn end_as_released(
        &mut self,
        cx: &mut Context,
        outbox: &mut Outbox,
        id: SendId,
    ) -> Result<(), Damaged> {
        let Some(received) = self.queue.find(cx, id)? else { return Ok(()) };
        match refusal_of(cx, id)? {
            Some(reason) => self.bounce_or_strand(cx, outbox, &received, reason),
            None => self.end_committed(cx, &received),
        }
    }

    /// For a send that will never run again.
    pub fn bounce_or_strand(
        &mut self,
        cx: &mut Context,
        outbox: &mut Outbox,
        received: &Received,
        reason: String,
    ) -> Result<(), Damaged> {
        let PendingSend { from, to, handler, body, bounce: Some(bounce), .. } =
            received.send.to_pending()
        else {
            self.set_aside(cx, received, Parked::new(reason, Retry::Never));
            return timers::note_parked(cx, received);
        };
        self.end_undelivered(cx, received, reason.clone());
        let cause = received.send.cause(cx.entry.version).map(|it| it.text(to.as_str()));
        outbox.post(
            cx,
            &PendingSend {
                body: codec::encode(&Bounce { to: to.clone(), handler, body, reason }),
                from: to,
                to: from,
                handler: bounce,
                purpose: Purpose::Bounce,
                bounce: None,
                cause,
                is_direct: false,
            },
        )?;
        cx.output.tally.bounced += 1;
        Ok(())
    }

    pub fn end_undelivered(&mut self, cx: &mut Context, received: &Received, reason: String) {
        self.queue.remove(cx, received);
        cx.output.note(SendNote::Ended(received.id));
        self.report(received, Some(reason));
    }

    /// A cancelled timer ends instead, as no build may ever be able to run it. So does a restore's
    /// deletion of an entity that has no state, and a lookup that is called off.
    fn retry_later(
        &mut self,
        cx: &mut Context,
        received: &Received,
        reason: String,
    ) -> Result<(), Damaged> {
        let send = received.send;
        if cx.tables.is_cancelled_timer(send.to, send.purpose)?
            || cx.entry.version >= Version::CALLED_OFF_LOOKUPS
                && cx.tables.is_called_off_lookup(send.purpose)?
            || send.handler == deletion::HANDLER
                && cx.tables.record(&Entity::decoded(send.to))?.is_some_and(|it| it.is_tombstone())
        {
            cx.tables.clear_strikes(received.id.invocation())?;
            return self.end_committed(cx, received);
        }
        self.set_aside(cx, received, Parked::new(reason, Retry::Automatic));
        Ok(())
    }

    pub fn set_aside(&mut self, cx: &mut Context, received: &Received, parked: Parked) {
        self.queue.mark_parked(cx, received, parked);
        cx.output.note(SendNote::Parked(received.id));
    }

    fn report(&mut self, Received { id, send, .. }: &Received, refusal: Option<String>) {
        if send.is_direct {
            let (from, to) = (Entity::decoded(send.from), Entity::decoded(send.to));
            self.reports.push(Report { send: TrackedSend { id: *id, from, to }, refusal });
        }
    }

    /// A sender asks only about a send that was taken. So one that is neither queued nor on record
    /// as refused or lost has committed, unless the shard that took it is still passing it on.
    pub fn report_again(
        &mut self,
        cx: &mut Context,
        outbox: &mut Outbox,
        send: TrackedSend,
    ) -> Result<(), Damaged> {
        let SendId { stream, position } = send.id;
        if cx.layout().routes.shard_of(&send.to) != cx.entry.shard
            || self.queue.find(cx, send.id)?.is_some()
            || cx.tables.is_unconfirmed(send.id)?
        {
            return Ok(());
        }
        // A shard inherits sends only from older ones. This one went to a child that may still hold it.
        if stream.to > cx.entry.shard && cx.entry.version >= Version::TRACED_SENDS {
            return Ok(());
        }
        let mut refusal = refusal_of(cx, send.id)?;
        if stream.to != cx.entry.shard
            && refusal.is_none()
            && cx.entry.version >= Version::TRACED_SENDS
        {
            return forwarding::trace(cx, outbox, send);
        }
        if stream.to == cx.entry.shard && refusal.is_none() {
            let Losses(losses) = cx.tables.get(&LossesKey(stream.from))?.unwrap_or_default();
            let has_it = |it: &&Loss| it.side == Side::Receiver && it.positions.contains(&position);
            refusal = losses.iter().find(has_it).map(Loss::describe);
            if refusal.is_none() && position >= self.taken(cx, stream)? {
                if !self.is_lost_by_both_ends(cx, &send)? {
                    return Ok(());
                }
                refusal =
                    Some(format!("shard {} lost commits, and with them this send", stream.to));
            }
        }
        self.reports.push(Report { send, refusal });
        Ok(())
    }

    /// For a send that this shard has not taken. If the stream's sender has lost it too, only a child of
    /// that shard can ask about it, and no range has its position. It will never come, as the sender has
    /// delivered all that it had, and has gone on to another stream.
    fn is_lost_by_both_ends(
        &mut self,
        cx: &mut Context,
        send: &TrackedSend,
    ) -> Result<bool, Damaged> {
        let StreamId { from, epoch, .. } = send.id.stream;
        Ok(cx.entry.version >= Version::REPORTED_TORN_SENDS
            && cx.layout().routes.shard_of(&send.from) != from
            && catch_up::has_ended_with(cx, from)?
            && self.cursor(cx, from)?.slot.row.as_ref().is_some_and(|it| it.epoch != epoch))
    }

    /// For a send that is known not to be on its way here.
    pub fn report_traced(&mut self, cx: &mut Context, send: TrackedSend) -> Result<(), Damaged> {
        if self.queue.find(cx, send.id)?.is_none() {
            let refusal = refusal_of(cx, send.id)?;
            self.reports.push(Report { send, refusal });
        }
        Ok(())
    }

    pub fn reacknowledge(&mut self, cx: &mut Context, stream: StreamId) -> Result<(), Halt> {
        ensure(stream.to == cx.entry.shard, "another shard's stream")?;
        let open = self.cursor(cx, stream.from)?;
        if open.slot.row.as_ref().is_some_and(|row| row.epoch == stream.epoch) {
            open.is_changed = true;
        } else {
            let (taken, committed) = (self.taken(cx, stream)?, Positions::default());
            cx.output.declare(AnyStatement::Receipt(Receipt { stream, taken, committed }));
        }
        Ok(())
    }

    fn taken(&mut self, cx: &mut Context, stream: StreamId) -> Result<u64, Damaged> {
        match &self.cursor(cx, stream.from)?.slot.row {
            Some(latest) if latest.epoch == stream.epoch => Ok(latest.taken),
            _ => Ok(cx.tables.get(&PastStreamKey(stream))?.unwrap_or(0)),
        }
    }

    #[inline]
    fn cursor(&mut self, cx: &mut Context, from: ShardId) -> Result<&mut Open, Damaged> {
        self.cursors.touch(from, || {
            Ok(Open { from, slot: cx.tables.open(&InboundKey(from))?, is_changed: false })
        })
    }
}

fn state_receipt(
    cx: &mut Context,
    from: ShardId,
    Inbound { epoch, taken, committed, .. }: &Inbound,
) {
    let stream = StreamId { from, to: cx.entry.shard, epoch: *epoch };
    cx.output.declare_sealed(Seal::of(&(Receipt::TAG, stream, taken, committed)), || {
        AnyStatement::Receipt(Receipt { stream, taken: *taken, committed: committed.clone() })
    });
}

/// The first position that this shard has not used, of a sender that it has taken no batch from.
fn reached_without_a_batch(cx: &mut Context, from: ShardId) -> Result<u64, Damaged> {
    let used = cx.tables.get(&ReleasedKey(from))?.unwrap_or_default();
    let start = first_position(from, cx.entry.shape.shards);
    Ok(used.ranges().first().filter(|it| it.start == start).map_or(start, |it| it.end))
}

fn list_loss(
    cx: &mut Context,
    found_in: &BatchRef,
    positions: std::ops::Range<u64>,
    side: Side,
) -> Result<(), Damaged> {
    let found_at = found_in.stream.at(found_in.first);
    keep_loss(cx, Loss { found_at, positions, side, is_listed: true, since: cx.entry.at })
}

fn refusal_of(cx: &mut Context, id: SendId) -> Result<Option<String>, Damaged> {
    Ok(cx.tables.get(&id.invocation())?.and_then(|conclusion| refusal(&conclusion.end)))
}
