//! One pass over a shard's rows, which checks them and keeps what other shards must be held to.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use twinrun_keeper::image::{Content, Head, Inbox, SendKey, Sum};
use twinrun_proto::disk::Row;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::{InvocationId, ShardId};

pub struct Survey {
    pub shard: ShardId,
    shards: u16,
    head: Head,
    sum: Sum,
    /// By receiver.
    pub next_positions: BTreeMap<ShardId, u64>,
    /// The sends that have no receipt yet.
    pub outbox: BTreeSet<SendKey>,
    /// By sender.
    pub inboxes: BTreeMap<ShardId, Inbox>,
    /// The sender and position of each send that this shard has declined.
    pub declined: BTreeSet<(ShardId, u64)>,
    pub effects: Vec<EffectKey>,
    pub entities: u64,
    pub ids: u64,
    pub timers: u64,
    pub bytes: u64,
}

impl Survey {
    /// `head` has a valid proof.
    pub fn new(shard: ShardId, shards: u16, head: Head) -> Self {
        let (sum, next_positions, outbox, inboxes, declined, effects) = Default::default();
        let (entities, ids, timers, bytes) = Default::default();
        Self {
            shard,
            shards,
            head,
            sum,
            next_positions,
            outbox,
            inboxes,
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
                Content::NextPosition { to, position } => {
                    self.next_positions.insert(to, position);
                }
                Content::FullBlocks { from, blocks } => {
                    self.inboxes.entry(from).or_default().full = blocks;
                }
                Content::Block { from, number, block } => {
                    self.inboxes.entry(from).or_default().blocks.insert(number, block);
                }
                Content::Send(parcel) => _ = self.outbox.insert(SendKey::of(&parcel.request)),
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
