//! The sender's side of a stream: it numbers sends, keeps their batches, and logs what became of them.

use std::collections::BTreeMap;
use std::ops::Range;

use twinrun_proto::disk::Damaged;
use twinrun_proto::limits::BATCH_BYTES;
use twinrun_proto::positions::Positions;
use twinrun_proto::proof::Proven;
use twinrun_proto::stream::{
    Batch, Epoch, PendingSend, Predecessor, Receipt, Report, SendId, StreamId, TrackedSend,
};
use twinrun_proto::{Entity, ShardId, codec};

use super::by_shard::ByShard;
use crate::context::{Context, Halt, ensure};
use crate::entry::Sending;
use crate::in_place::{BatchRef, ContentRef, Cursor, Put, SendRef, malformed};
use crate::output::{AnyStatement, SendNote};
use crate::rows::{
    BatchKey, EpochKey, Outbound, OutboundKey, Outstanding, OutstandingKey, Unacknowledged,
    UndeliveredKey, UndeliveredRow,
};
use crate::tables::Slot;

/// A batch is closed at either size, so that a burst can be paced.
const BATCH_SENDS: u64 = 256;
const BATCH_CONTENT_BYTES: usize = BATCH_BYTES / 4;
/// The most room that a stream keeps for its next batch.
const KEPT_CONTENT_BYTES: usize = 16 << 10;

/// This shard's streams. It is kept from one entry to the next.
#[derive(Default)]
pub struct Outbox {
    streams: ByShard<Open>,
    /// The commits of loans that wait for their returns, by receiver and sender.
    pub(super) held: BTreeMap<(Entity, Entity), PendingSend>,
}

/// The stream to one shard.
struct Open {
    id: StreamId,
    /// It has the row as it was last written.
    slot: Slot<Outbound>,
    row: Outbound,
    /// The sends that follow `row.next`, and how many they are.
    content: Vec<u8>,
    length: u64,
}

/// Where the streams from this shard start, in a cluster that was founded with `roots` shards.
///
/// A conclusion names a send by its receiver and its position alone, and moves to a new shard in a
/// split. So each new shard numbers its sends apart from those of its ancestors.
pub fn first_position(shard: ShardId, roots: u16) -> u64 {
    if shard.0 < roots { 0 } else { u64::from(shard.0) << 48 }
}

impl Outbox {
    pub fn apply(&mut self, cx: &mut Context, item: Sending) -> Result<(), Halt> {
        match item {
            Sending::Epoch(epoch) => self.begin_epoch(cx, epoch)?,
            Sending::Probe(to) => self.post_alone(cx, to, ContentRef::Probe)?,
            Sending::Restate { to, first, sends, bytes } => {
                self.restate(cx, to, first, sends, bytes)?
            }
            Sending::Acknowledge { receipt, through } => self.acknowledge(cx, &receipt, through)?,
            Sending::Settle(report) => settle_send(cx, *report)?,
        }
        Ok(())
    }

    /// Gives a send the next position in the stream to its receiver.
    pub fn post(&mut self, cx: &mut Context, send: &PendingSend) -> Result<SendId, Damaged> {
        self.post_encoded(cx, send.to.as_str(), |out| codec::encode_into(send, out))
    }

    /// `write` appends a [`PendingSend`] to the entity `to`.
    #[inline]
    pub fn post_encoded(
        &mut self,
        cx: &mut Context,
        to: &str,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> Result<SendId, Damaged> {
        let to = cx.layout().routes.shard_of_name(to.as_bytes());
        let open = self.stream(cx, to)?;
        let id = open.id.at(open.row.next + open.length);
        open.content.put_varint(open.length);
        write(&mut open.content);
        open.length += 1;
        if open.length == BATCH_SENDS || open.content.len() >= BATCH_CONTENT_BYTES {
            open.close_batch(cx);
        }
        Ok(id)
    }

    pub fn post_control(
        &mut self,
        cx: &mut Context,
        to: ShardId,
        message: &[u8],
    ) -> Result<(), Damaged> {
        self.post_alone(cx, to, ContentRef::Control(message))
    }

    /// The positions of the stream to this shard that the log holds no receipt for.
    pub fn unacknowledged(&self, cx: &mut Context, to: ShardId) -> Result<Range<u64>, Damaged> {
        if let Some(open) = self.streams.get(to) {
            return Ok(open.row.acknowledged..open.row.next + open.length);
        }
        Ok(cx.tables.get(&OutboundKey(to))?.map_or(0..0, |row| row.acknowledged..row.next))
    }

    /// Deletes a stream of which no batch was ever offered, so that it can begin again.
    pub fn discard_stream(&mut self, cx: &mut Context, to: ShardId) -> Result<(), Damaged> {
        self.flush(cx);
        *self = Self::default();
        let mut first = cx.tables.get(&OutboundKey(to))?.map_or(0, |row| row.acknowledged);
        while let Some(Unacknowledged { batch, .. }) = cx.tables.get(&BatchKey { to, first })? {
            cx.tables.remove(&BatchKey { to, first })?;
            first = batch.end();
        }
        cx.tables.remove(&OutboundKey(to))
    }

    /// Writes and states what has been posted so far. Every entry ends with this.
    pub fn flush(&mut self, cx: &mut Context) {
        self.streams.for_each_touched(|open| open.close_batch(cx));
        self.streams.take_touched(|Open { slot, row, .. }| {
            if slot.row.replace(*row) != Some(*row) {
                cx.tables.save_and_keep(slot);
            }
        });
    }

    /// Adds a batch of one position that holds no send.
    fn post_alone(
        &mut self,
        cx: &mut Context,
        to: ShardId,
        content: ContentRef,
    ) -> Result<(), Damaged> {
        let open = self.stream(cx, to)?;
        open.close_batch(cx);
        add_batch(cx, open.id, &mut open.row, 1, content);
        Ok(())
    }

    fn begin_epoch(&mut self, cx: &mut Context, epoch: Epoch) -> Result<(), Damaged> {
        self.post_held(cx)?;
        self.flush(cx);
        let slot = cx.tables.open(&EpochKey)?;
        cx.tables.replace(&slot, Some(&epoch));
        // The streams that are open belong to the epoch before.
        *self = Self::default();
        Ok(())
    }

    fn restate(
        &mut self,
        cx: &mut Context,
        to: ShardId,
        first: u64,
        mut sends: u64,
        mut bytes: usize,
    ) -> Result<(), Damaged> {
        let floor = self.stream(cx, to)?.row.acknowledged;
        let mut first = first.max(floor);
        while let Some(Unacknowledged { batch, .. }) = cx.tables.get(&BatchKey { to, first })? {
            first = batch.end();
            sends = sends.saturating_sub(batch.length);
            bytes = bytes.saturating_sub(batch.bytes());
            cx.output.declare(AnyStatement::Batch(Batch { floor, ..batch }));
            if sends == 0 || bytes == 0 {
                break;
            }
        }
        cx.output.note(SendNote::Restated(to));
        Ok(())
    }

    fn acknowledge(
        &mut self,
        cx: &mut Context,
        receipt: &Proven<Receipt>,
        through: u64,
    ) -> Result<(), Halt> {
        let Receipt { stream, taken, ref committed } = receipt.statement;
        ensure(receipt.is_valid(stream.to) && stream.from == cx.entry.shard, "a false receipt")?;
        let (to, mut settled) = (stream.to, Positions::default());
        let first = &mut self.stream(cx, to)?.row.acknowledged;
        while *first < through.min(taken) {
            let mut outstanding = Vec::new();
            let slot = cx.tables.open_with(&BatchKey { to, first: *first }, |row| {
                let batch = BatchRef::read(&mut Cursor(row)).ok_or_else(|| malformed("a batch"))?;
                if !committed.covers(batch.first..batch.end()) {
                    for send in batch.sends() {
                        let (id, send) = send?;
                        if send.is_direct && !committed.contains(id.position) {
                            outstanding.push(outstanding_row(id, send));
                        }
                    }
                }
                Ok((batch.stream, batch.end()))
            })?;
            // After lost commits, a receipt can reach past the end of its stream in this log.
            let Some((_, end)) = slot.row.filter(|(of, _)| *of == stream) else { break };
            for row in outstanding {
                let key = OutstandingKey::from(row.send.id);
                cx.tables.insert(&key, &row);
                cx.output.note(SendNote::Outstanding(key));
                settled.insert_range(*first..key.position);
                *first = key.position + 1;
            }
            settled.insert_range(*first..end);
            *first = end;
            cx.tables.delete(&slot);
        }
        cx.output.note(SendNote::Settled { to, positions: settled });
        Ok(())
    }

    #[inline]
    fn stream(&mut self, cx: &mut Context, to: ShardId) -> Result<&mut Open, Damaged> {
        self.streams.touch(to, || {
            let (from, epoch) = (cx.entry.shard, cx.tables.get(&EpochKey)?);
            let id = StreamId { from, to, epoch: epoch.unwrap_or(Epoch::RELEASED) };
            let slot = cx.tables.open(&OutboundKey(to))?;
            let next = first_position(from, cx.entry.shape.shards);
            let row = slot.row.unwrap_or(Outbound { acknowledged: next, next, epoch: None });
            Ok(Open { id, slot, row, content: Vec::new(), length: 0 })
        })
    }
}

impl Open {
    fn close_batch(&mut self, cx: &mut Context) {
        if self.length > 0 {
            let length = std::mem::take(&mut self.length);
            add_batch(cx, self.id, &mut self.row, length, ContentRef::Sends(&self.content));
            self.content.clear();
            self.content.shrink_to(KEPT_CONTENT_BYTES);
        }
    }
}

fn add_batch(
    cx: &mut Context,
    stream: StreamId,
    row: &mut Outbound,
    length: u64,
    content: ContentRef,
) {
    let predecessor = match row.epoch.replace(stream.epoch) {
        None => Predecessor::None,
        Some(epoch) if epoch == stream.epoch => Predecessor::SameEpoch,
        Some(epoch) => Predecessor::Epoch(epoch),
    };
    let (first, floor) = (row.next, row.acknowledged);
    row.next += length;
    let batch = BatchRef { stream, predecessor, first, length, floor, content };
    let (key, since) = (BatchKey { to: stream.to, first }, cx.entry.at);
    let kept = cx.tables.insert_with(&key, |out| batch.put_unacknowledged(since, out));
    cx.output.declare_sealed(BatchRef::seal_in_row(kept), || AnyStatement::Batch(batch.to_batch()));
}

fn outstanding_row(id: SendId, send: SendRef) -> Outstanding {
    let (from, to) = (Entity::decoded(send.from), Entity::decoded(send.to));
    Outstanding { send: TrackedSend { id, from, to }, handler: send.handler.into() }
}

fn settle_send(cx: &mut Context, report: Proven<Report>) -> Result<(), Halt> {
    // A shard reports only on sends to entities that it holds, so any shard's proof will do.
    ensure(report.is_valid(report.proof.place.shard), "a false report")?;
    let Report { send, refusal } = report.statement;
    let key = OutstandingKey::from(send.id);
    let mut slot = cx.tables.open(&key)?;
    let Some(Outstanding { handler, .. }) = slot.row.take_if(|row| row.send == send) else {
        return Ok(());
    };
    cx.tables.save(&slot);
    if let Some(reason) = refusal {
        cx.tables.insert(&UndeliveredKey(key), &UndeliveredRow { to: send.to, handler, reason });
    }
    let mut positions = Positions::default();
    positions.insert(key.position);
    cx.output.note(SendNote::Settled { to: key.to, positions });
    Ok(())
}
