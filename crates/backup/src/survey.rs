//! One pass over a shard's rows, which checks them and keeps what other shards must be held to.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use twinrun_keeper::image::{Content, Head, Sum, Unacknowledged};
use twinrun_proto::disk::Row;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::positions::Positions;
use twinrun_proto::stream::{Batch, Epoch};
use twinrun_proto::{InvocationId, ShardId};

pub struct Survey {
    pub shard: ShardId,
    pub shards: u16,
    head: Head,
    sum: Sum,
    /// By receiver.
    pub sent: BTreeMap<ShardId, Sent>,
    /// By sender.
    pub received: BTreeMap<ShardId, Received>,
    /// How many sends this shard has taken and not ended.
    pub queued: u64,
    /// The sender and position of each send that this shard declined under release 0.1.
    pub declined: BTreeSet<(ShardId, u64)>,
    pub effects: Vec<EffectKey>,
    pub entities: u64,
    pub ids: u64,
    pub timers: u64,
    pub bytes: u64,
}

/// A sender's rows about one receiver.
#[derive(Default)]
pub struct Sent {
    pub next: u64,
    /// The positions of the sends in its unacknowledged batches.
    pub sends: Vec<u64>,
    /// The positions of its unacknowledged batches that hold no sends.
    pub others: Vec<u64>,
}

/// A receiver's rows about one sender.
#[derive(Default)]
pub struct Received {
    /// The latest stream, and how far it is taken.
    pub latest: Option<(Epoch, u64)>,
    pub released: Positions,
}

impl Sent {
    fn add(&mut self, batch: &Batch) -> anyhow::Result<()> {
        let before = self.sends.len();
        for send in batch.sends() {
            self.sends.push(send?.0.position);
        }
        if self.sends.len() == before {
            self.others.push(batch.first);
        }
        Ok(())
    }
}

impl Survey {
    /// `head` has a valid proof.
    pub fn new(shard: ShardId, shards: u16, head: Head) -> Self {
        let (sum, sent, received, queued, declined, effects) = Default::default();
        let (entities, ids, timers, bytes) = Default::default();
        Self {
            shard,
            shards,
            head,
            sum,
            sent,
            received,
            queued,
            declined,
            effects,
            entities,
            ids,
            timers,
            bytes,
        }
    }

    pub fn add(&mut self, rows: &[Row]) -> anyhow::Result<()> {
        self.sum.add_rows(rows);
        self.note(rows)
    }

    /// For rows whose sum the caller checks.
    pub fn note(&mut self, rows: &[Row]) -> anyhow::Result<()> {
        for row in rows {
            self.bytes += (row.key.len() + row.value.len()) as u64;
            match Content::of(row)? {
                Content::Entity(entity, _) => {
                    let is_at_home = entity.shard(self.shards) == self.shard;
                    ensure!(is_at_home, "{:?} belongs to another shard", entity.as_str());
                    self.entities += 1;
                }
                Content::Id(id) => self.add_id(id),
                Content::Outbound { to, next } => self.sent.entry(to).or_default().next = next,
                Content::Batch(Unacknowledged { batch, .. }) => {
                    self.sent.entry(batch.stream.to).or_default().add(&batch)?
                }
                Content::Inbound { from, stream } => {
                    self.received.entry(from).or_default().latest =
                        Some((stream.epoch, stream.taken));
                }
                Content::Released { from, used } => {
                    self.received.entry(from).or_default().released = used;
                }
                Content::Queued(_) => self.queued += 1,
                Content::Timer(_) => self.timers += 1,
                Content::Effect(effect) => self.effects.push(effect.key),
                Content::Other => {}
            }
        }
        Ok(())
    }

    pub fn finish(self) -> anyhow::Result<Self> {
        ensure!(self.sum == self.head.sum, "its rows are not those that two replicas agreed on");
        Ok(self)
    }

    /// Of sends, only those that did not commit leave their ID behind.
    fn add_id(&mut self, id: InvocationId) {
        self.ids += 1;
        self.declined.extend(id.as_send_to(self.shard));
    }
}
