//! The sender's side of a stream: it numbers sends, keeps their batches, and logs what became of them.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::disk::Damaged;
use twinrun_proto::limits::BATCH_BYTES;
use twinrun_proto::positions::Positions;
use twinrun_proto::proof::Proven;
use twinrun_proto::stream::{
    Batch, Content, Epoch, PendingSend, Predecessor, Receipt, Report, SendId, StreamId, TrackedSend,
};
use twinrun_proto::{ShardId, codec};

use super::SendNote;
use super::rows::{
    BatchKey, EpochKey, Outbound, OutboundKey, Outstanding, OutstandingKey, Unacknowledged,
    UndeliveredKey, UndeliveredRow,
};
use crate::AnyStatement;
use crate::apply::{Applying, Halt, ensure};
use crate::in_place::Put;
use crate::tables::Slot;

/// A batch is closed at either size, so that a burst can be paced.
const BATCH_SENDS: u64 = 256;
const BATCH_CONTENT_BYTES: usize = BATCH_BYTES / 4;

/// Log items about this shard's own sends.
#[derive(Debug, Serialize, Deserialize)]
pub enum Sending {
    /// A leader's first item.
    Epoch(Epoch),
    /// Adds a [`Content::Probe`] to the stream to this shard.
    Probe(ShardId),
    /// States batches again, for a leader that holds no proof of them: the one at `first`, and more
    /// until they hold this many sends or bytes.
    Restate { to: ShardId, first: u64, sends: u64, bytes: usize },
    /// Forgets the batches that end at or before `through`, if the receipt shows them taken.
    Acknowledge { receipt: Proven<Receipt>, through: u64 },
    /// Ends an outstanding send.
    Settle(Box<Proven<Report>>),
}

/// The stream to one shard, while an entry is applied.
pub(super) struct Open {
    to: ShardId,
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

impl Applying<'_> {
    pub fn sending(&mut self, item: Sending) -> Result<(), Halt> {
        match item {
            Sending::Epoch(epoch) => self.begin_epoch(epoch)?,
            Sending::Probe(to) => self.post_alone(to, Content::Probe)?,
            Sending::Restate { to, first, sends, bytes } => {
                self.restate(to, first, sends, bytes)?
            }
            Sending::Acknowledge { receipt, through } => self.acknowledge(&receipt, through)?,
            Sending::Settle(report) => self.settle_send(*report)?,
        }
        Ok(())
    }

    /// Gives a send the next position in the stream to its receiver.
    pub(crate) fn post(&mut self, send: &PendingSend) -> Result<SendId, Damaged> {
        self.post_encoded(self.shard_of(&send.to), |out| codec::encode_into(send, out))
    }

    /// `write` appends a [`PendingSend`].
    pub(super) fn post_encoded(
        &mut self,
        to: ShardId,
        write: impl FnOnce(&mut Vec<u8>),
    ) -> Result<SendId, Damaged> {
        let at = self.outbound(to)?;
        let stream = self.stream_to(to);
        let open = &mut self.streams.outbound[at];
        let id = stream.at(open.row.next + open.length);
        // Growing from nothing would copy the first few sends several times.
        if open.length == 0 {
            open.content.reserve(512);
        }
        open.content.put_varint(open.length);
        write(&mut open.content);
        open.length += 1;
        if open.length == BATCH_SENDS || open.content.len() >= BATCH_CONTENT_BYTES {
            self.close_batch(at);
        }
        Ok(id)
    }

    pub(crate) fn post_control(&mut self, to: ShardId, message: Bytes) -> Result<(), Damaged> {
        self.post_alone(to, Content::Control(message))
    }

    /// The positions of the stream to this shard that the log holds no receipt for.
    pub(crate) fn unacknowledged(&mut self, to: ShardId) -> Result<Range<u64>, Damaged> {
        if let Some(open) = self.streams.outbound.iter().find(|open| open.to == to) {
            return Ok(open.row.acknowledged..open.row.next + open.length);
        }
        Ok(self.tables.get(&OutboundKey(to))?.map_or(0..0, |row| row.acknowledged..row.next))
    }

    pub(crate) fn finish_sending(&mut self) {
        for at in 0..self.streams.outbound.len() {
            self.close_batch(at);
        }
        for Open { slot, row, .. } in self.streams.outbound.drain(..) {
            if slot.row != Some(row) {
                self.tables.replace(&slot, Some(&row));
            }
        }
    }

    /// Adds a batch of one position that holds no send.
    fn post_alone(&mut self, to: ShardId, content: Content) -> Result<(), Damaged> {
        let at = self.outbound(to)?;
        self.close_batch(at);
        self.add_batch(at, 1, content);
        Ok(())
    }

    fn begin_epoch(&mut self, epoch: Epoch) -> Result<(), Damaged> {
        self.finish_sending();
        let slot = self.tables.open(&EpochKey)?;
        self.tables.replace(&slot, Some(&epoch));
        self.streams.epoch = Some(epoch);
        Ok(())
    }

    fn restate(
        &mut self,
        to: ShardId,
        first: u64,
        mut sends: u64,
        mut bytes: usize,
    ) -> Result<(), Damaged> {
        let at = self.outbound(to)?;
        let floor = self.streams.outbound[at].row.acknowledged;
        let mut first = first.max(floor);
        while let Some(Unacknowledged { batch, .. }) = self.tables.get(&BatchKey { to, first })? {
            first = batch.end();
            sends = sends.saturating_sub(batch.length);
            bytes = bytes.saturating_sub(batch.bytes());
            self.declare(AnyStatement::Batch(Batch { floor, ..batch }));
            if sends == 0 || bytes == 0 {
                break;
            }
        }
        self.note(SendNote::Restated(to));
        Ok(())
    }

    fn acknowledge(&mut self, receipt: &Proven<Receipt>, through: u64) -> Result<(), Halt> {
        let Receipt { stream, taken, ref committed } = receipt.statement;
        ensure(receipt.is_valid(stream.to) && stream.from == self.shard, "a false receipt")?;
        let (to, at) = (stream.to, self.outbound(stream.to)?);
        let mut settled = Positions::default();
        let mut first = self.streams.outbound[at].row.acknowledged;
        while first < through.min(taken) {
            let slot = self.tables.open(&BatchKey { to, first })?;
            // After lost commits, a receipt can reach past the end of its stream in this log.
            let Some(Unacknowledged { batch, .. }) =
                slot.row.as_ref().filter(|row| row.batch.stream == stream)
            else {
                break;
            };
            let mut from = first;
            if !committed.covers(batch.positions()) {
                for send in batch.sends() {
                    let (id, send) = send.map_err(|error| Damaged(format!("a batch: {error}")))?;
                    if send.is_direct && !committed.contains(id.position) {
                        self.keep_outstanding(id, send);
                        settled.insert_range(from..id.position);
                        from = id.position + 1;
                    }
                }
            }
            first = batch.end();
            settled.insert_range(from..first);
            self.tables.replace(&slot, None);
        }
        self.streams.outbound[at].row.acknowledged = first;
        self.note(SendNote::Settled { to, positions: settled });
        Ok(())
    }

    fn keep_outstanding(&mut self, id: SendId, PendingSend { from, to, handler, .. }: PendingSend) {
        let row = Outstanding { send: TrackedSend { id, from, to }, handler };
        self.tables.insert(&OutstandingKey::from(id), &row);
        self.note(SendNote::Outstanding(id.into()));
    }

    fn settle_send(&mut self, report: Proven<Report>) -> Result<(), Halt> {
        // A shard reports only on sends to entities that it holds, so any shard's proof will do.
        ensure(report.is_valid(report.proof.place.shard), "a false report")?;
        let Report { send, refusal } = report.statement;
        let key = OutstandingKey::from(send.id);
        let mut slot = self.tables.open(&key)?;
        let Some(Outstanding { handler, .. }) = slot.row.take_if(|row| row.send == send) else {
            return Ok(());
        };
        self.tables.save(&slot);
        if let Some(reason) = refusal {
            self.tables
                .insert(&UndeliveredKey(key), &UndeliveredRow { to: send.to, handler, reason });
        }
        let mut positions = Positions::default();
        positions.insert(key.position);
        self.note(SendNote::Settled { to: key.to, positions });
        Ok(())
    }

    fn close_batch(&mut self, at: usize) {
        let open = &mut self.streams.outbound[at];
        if open.length > 0 {
            let content = Content::Sends(std::mem::take(&mut open.content).into());
            let length = std::mem::take(&mut open.length);
            self.add_batch(at, length, content);
        }
    }

    fn add_batch(&mut self, at: usize, length: u64, content: Content) {
        let stream = self.stream_to(self.streams.outbound[at].to);
        let row = &mut self.streams.outbound[at].row;
        let predecessor = match row.epoch.replace(stream.epoch) {
            None => Predecessor::None,
            Some(epoch) if epoch == stream.epoch => Predecessor::SameEpoch,
            Some(epoch) => Predecessor::Epoch(epoch),
        };
        let (first, floor) = (row.next, row.acknowledged);
        row.next += length;
        let batch = Batch { stream, predecessor, first, length, floor, content };
        let kept = Unacknowledged { batch, since: self.at, parked: None };
        self.tables.insert(&BatchKey { to: stream.to, first }, &kept);
        self.declare(AnyStatement::Batch(kept.batch));
    }

    fn stream_to(&self, to: ShardId) -> StreamId {
        StreamId { from: self.shard, to, epoch: self.streams.epoch.unwrap_or(Epoch::RELEASED) }
    }

    /// Opens the stream to a shard, and returns its place among the open ones.
    fn outbound(&mut self, to: ShardId) -> Result<usize, Damaged> {
        if let Some(at) = self.streams.outbound.iter().position(|open| open.to == to) {
            return Ok(at);
        }
        if self.streams.epoch.is_none() {
            self.streams.epoch = self.tables.get(&EpochKey)?;
        }
        let slot = self.tables.open(&OutboundKey(to))?;
        let next = first_position(self.shard, self.shape.shards);
        let row = slot.row.unwrap_or(Outbound { acknowledged: next, next, epoch: None });
        self.streams.outbound.push(Open { to, slot, row, content: Vec::new(), length: 0 });
        Ok(self.streams.outbound.len() - 1)
    }
}
