//! One pass over a shard's rows, which checks them and keeps what other shards must be held to.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::ensure;
use twinrun_keeper::image::{Content, Head, Phase, Sum, Unacknowledged};
use twinrun_proto::disk::Row;
use twinrun_proto::effect::EffectKey;
use twinrun_proto::order::Policies;
use twinrun_proto::positions::Positions;
use twinrun_proto::slots::{Slot, SlotMap, SlotRange, Split};
use twinrun_proto::stream::{Batch, Epoch, SendId};
use twinrun_proto::{Entity, ShardId};
use twinrun_shard::history::FeedEnd;
use twinrun_shard::rows::{OutstandingKey, TimerName, UnendedSend};
use twinrun_shard::split::Home;

use crate::parts::{Decided, is_listed};

pub struct Survey {
    pub shard: ShardId,
    pub shards: u16,
    pub head: Head,
    sum: Sum,
    /// It has seen no batches, so those from `acknowledged` on are taken to be there.
    pub is_outline: bool,
    /// By receiver.
    pub sent: BTreeMap<ShardId, Sent>,
    /// By sender.
    pub received: BTreeMap<ShardId, Received>,
    /// The sender and position of each send that this shard declined under release 0.1.
    pub declined: BTreeSet<(ShardId, u64)>,
    pub bytes: u64,
    pub feed_end: FeedEnd,
    pub policies: Option<Policies>,
    /// The slots that its rows say that it owns.
    pub owned: Option<SlotRange>,
    /// The child of its latest split, unless that is over.
    pub child: Option<ShardId>,
    /// That split, if its child has no charter, so that nothing depends on the child yet.
    pub fork: Option<Split>,
    /// That split, if it can no longer be cancelled and has not ended.
    pub handover: Option<Split>,
    /// What it holds if the cut lies before the handover of a split that is under way, and if after.
    /// The row that tells which may come last.
    pub sides: [Holdings; 2],
}

/// The rows that a shard answers for. During and after a split it also has rows of the other half.
#[derive(Default)]
pub struct Holdings {
    pub slots: Option<SlotRange>,
    /// How many sends it has taken and not ended.
    pub queued: u64,
    /// The parts of atomic calls that it has taken and not stored.
    pub decided: Vec<Decided>,
    /// The direct sends in its queue.
    pub unended: Vec<UnendedSend>,
    /// Its own direct sends that were taken, and of whose end it has yet to hear.
    pub outstanding: BTreeSet<OutstandingKey>,
    pub effects: Vec<EffectKey>,
    /// The entities that a suspended invocation holds.
    pub suspended: Vec<Entity>,
    pub entities: u64,
    pub ids: u64,
    pub timers: u64,
    /// Those among them that can be cancelled.
    pub unfired_timers: Vec<TimerName>,
    /// The timers whose sends are among `queued`.
    pub fired_timers: Vec<TimerName>,
    /// The timers that no stored commit has cancelled.
    pub live_timers: BTreeSet<TimerName>,
    /// The distant timers that one has, and whose rows may still be there.
    pub cancelled_timers: Vec<TimerName>,
}

/// Whether a row belongs to the shard that holds these slots.
pub(crate) fn answers_for(
    (shard, slots): (ShardId, Option<SlotRange>),
    home: Home,
    content: &Content,
) -> bool {
    match (slots, content) {
        (Some(slots), _) => !home.has_left(slots),
        (None, Content::Queued(queued)) => queued.id.stream.to == shard,
        (None, _) => home == Home::Shard,
    }
}

impl Holdings {
    fn includes(&self, shard: ShardId, home: Home, content: &Content) -> bool {
        answers_for((shard, self.slots), home, content)
    }

    fn add(&mut self, content: &Content) -> anyhow::Result<()> {
        match content {
            Content::Entity(_, record) => self.entities += u64::from(!record.is_tombstone()),
            Content::Id(_) => self.ids += 1,
            Content::Queued(queued) if is_listed(queued.send.purpose, queued.parked.is_some()) => {
                self.queued += 1;
                self.fired_timers.extend(TimerName::of_send(&queued.send));
                self.unended.extend(UnendedSend::of(queued));
            }
            Content::Queued(step) => self.decided.extend(Decided::in_send(&step.send)?),
            Content::Suspended(entity) => self.suspended.push(entity.clone()),
            Content::Timer(timer) => {
                self.timers += 1;
                self.unfired_timers.extend(timer.name());
            }
            Content::LiveTimer(timer) => _ = self.live_timers.insert(*timer),
            Content::CancelledTimer(timer) => self.cancelled_timers.push(*timer),
            Content::Effect(effect) => self.effects.push(effect.key),
            Content::Outstanding(send) => _ = self.outstanding.insert((*send).into()),
            Content::Outbound { .. }
            | Content::Batch(_)
            | Content::Inbound { .. }
            | Content::Released { .. }
            | Content::Owned(_)
            | Content::Splitting { .. }
            | Content::Policies(_)
            | Content::Other => {}
        }
        Ok(())
    }
}

/// A sender's rows about one receiver.
#[derive(Default)]
pub struct Sent {
    pub next: u64,
    pub acknowledged: u64,
    /// The positions of the sends in its unacknowledged batches.
    pub sends: Vec<u64>,
    /// The other positions in those batches.
    pub others: Vec<u64>,
    /// The parts of atomic calls among them.
    pub decided: Vec<(u64, Decided)>,
    /// The timers among the sends, by position.
    pub fired_timers: BTreeMap<u64, TimerName>,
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
        for send in batch.sends() {
            let (SendId { position, .. }, send) = send?;
            let list =
                if send.purpose.is_step_of_call() { &mut self.others } else { &mut self.sends };
            list.push(position);
            self.fired_timers.extend(TimerName::of_send(&send).map(|timer| (position, timer)));
            self.decided.extend(Decided::in_send(&send)?.map(|part| (position, part)));
        }
        if batch.sends().next().is_none() {
            self.others.push(batch.first);
        }
        Ok(())
    }
}

impl Survey {
    /// `head` has a valid proof.
    pub fn new(shard: ShardId, slots: &SlotMap, split: Option<Split>, head: Head) -> Self {
        let mut after = slots.clone();
        split.inspect(|split| _ = after.split(split.parent, split.offset));
        let side = |map: &SlotMap| Holdings { slots: map.range_of(shard), ..Holdings::default() };
        let (shards, sides) = (slots.roots(), [side(slots), side(&after)]);
        let owned = (shard.0 < shards).then(|| SlotRange::whole(shard));
        let (sum, sent, received, declined, bytes, child) = Default::default();
        let feed_end = FeedEnd::new(shard);
        Self {
            shard,
            shards,
            head,
            sum,
            is_outline: false,
            sent,
            received,
            declined,
            bytes,
            feed_end,
            policies: None,
            owned,
            child,
            fork: None,
            handover: None,
            sides,
        }
    }

    /// For a shard of a [`Cut`](crate::cut::Cut), which has checked that one side fits.
    pub fn held(&self) -> &Holdings {
        &self.sides[usize::from(self.sides[0].slots != self.owned)]
    }

    pub fn owns(&self, entity: &Entity) -> bool {
        self.held().slots.is_some_and(|slots| slots.contains(Slot::of(entity, self.shards)))
    }

    pub fn holds(&self, row: &Row, content: &Content) -> anyhow::Result<bool> {
        Ok(self.held().includes(self.shard, self.home(row)?, content))
    }

    pub fn add(&mut self, rows: &[Row]) -> anyhow::Result<()> {
        self.sum.add_rows(rows);
        self.note(rows)
    }

    /// For the rows of an [`Outline`](twinrun_proto::archive::Outline).
    pub fn of_outline(mut self, rows: &[Row]) -> anyhow::Result<Self> {
        self.is_outline = true;
        self.note(rows).map(|()| self)
    }

    /// For rows whose sum the caller checks.
    pub fn note(&mut self, rows: &[Row]) -> anyhow::Result<()> {
        for row in rows {
            self.bytes += (row.key.len() + row.value.len()) as u64;
            self.feed_end.note(row)?;
            let (home, content) = (self.home(row)?, Content::of(row)?);
            let mut sides =
                self.sides.iter_mut().filter(|it| it.includes(self.shard, home, &content));
            sides.try_for_each(|side| side.add(&content))?;
            match content {
                Content::Entity(entity, _) => {
                    let root = Slot::of(&entity, self.shards).root;
                    // A child may have yet to delete what it got from a split that was cancelled.
                    let is_at_home = self.sides[0].slots.is_none_or(|it| it.root == root);
                    ensure!(is_at_home, "{:?} belongs to another shard", entity.as_str());
                }
                // Of sends, only those that did not commit leave their ID behind.
                Content::Id(id) => self.declined.extend(id.as_send_to(self.shard)),
                Content::Policies(policies) => self.policies = Some(policies),
                Content::Owned(slots) => self.owned = slots,
                Content::Splitting { child, offset, phase } => {
                    use Phase::{Adopting, CatchingUp, Draining, Forking, Rerouting};
                    let split = Some(Split { parent: self.shard, child, offset });
                    self.child = Some(child);
                    match phase {
                        Forking(_) => self.fork = split,
                        CatchingUp | Rerouting { .. } | Draining { .. } | Adopting { .. } => {
                            self.handover = split
                        }
                        _ => {}
                    }
                }
                Content::Outbound { to, stream } => {
                    let sent = self.sent.entry(to).or_default();
                    (sent.acknowledged, sent.next) = (stream.acknowledged, stream.next);
                }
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
                _ => {}
            }
        }
        Ok(())
    }

    pub fn finish(self) -> anyhow::Result<Self> {
        ensure!(self.sum == self.head.sum, "its rows are not those that two replicas agreed on");
        Ok(self)
    }

    fn home(&self, row: &Row) -> anyhow::Result<Home> {
        // Working it out means decoding the row once more, which a shard that never split is spared.
        if self.sides[1].slots == Some(SlotRange::whole(self.shard)) {
            return Ok(Home::Both);
        }
        Ok(Home::of(row.table, &row.key, Some(&row.value), self.shards)?)
    }
}
