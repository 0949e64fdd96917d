//! Bounds what is stored for each handler, service and receiving shard.
//!
//! A committed send must be delivered, so the only place to refuse one is before its sender commits:
//!
//! > A turn that stores more than it ends does not commit while one of those that it adds to is full.
//!
//! One that only passes its work on may fill twice the quota, and one that stores nothing always runs.
//! Sends keep their order, so a held one may be what keeps a heap full. It may then fill twice the quota too.
//!
//! Batches are never refused, as two full shards would then wait for each other. A shard tells the others
//! how full it is instead.

use std::collections::BTreeMap;

use twinrun_proto::disk::Damaged;
use twinrun_proto::outcome::{Ending, Outcome};
use twinrun_proto::{Moment, ShardId, codec};
use twinrun_shard::{Addressee, Tables, stored_bytes};

use crate::env::Env;
use crate::leader::timing::FILLS_HOLD_FOR;
use crate::peer::streams::Fills;

/// How many rows a new leader counts in one flush, so that a backlog cannot stall its lane.
const COUNTED_AT_A_TIME: usize = 4096;
/// A lack of memory leaves at least one such part of the quota.
const LEAST_SHARE: u64 = 16;

/// Decides how much of the quota a turn may fill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// Half, so that neither a batch nor a handler that multiplies gets a caller refused.
    Background,
    /// All. It is a call, or a send that a caller waits for.
    Awaited,
    /// Twice as much. It is a bounce, an outcome or a repair, it stores no more than it ends, or the
    /// sends of a full heap wait behind it.
    Owed,
}

/// What is stored for one addressee in one shard.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Heap {
    pub shard: ShardId,
    pub addressee: Addressee,
}

/// A turn that an agreed outcome would end.
pub struct Turn<'a> {
    pub shard: ShardId,
    pub urgency: Urgency,
    /// Its own send, and the effect of an outcome, with what each counts for. A call ends nothing.
    pub ends: Vec<(Addressee, u64)>,
    pub outcome: &'a [u8],
}

/// Why a turn may not commit.
pub struct Excess {
    pub heap: Heap,
    pub urgency: Urgency,
    pub bytes: u64,
}

#[derive(Default)]
pub struct Quota {
    /// This shard's, and those that other shards have told of, each with when that is no longer believed.
    fills: BTreeMap<ShardId, (Fills, Moment)>,
    /// While a keeper lacks memory, the quota is lowered so that the largest heap is full.
    lowered_to: Option<u64>,
    is_counting: bool,
    /// Whether any turn could be held.
    is_tight: bool,
    has_told_others: bool,
}

impl Urgency {
    fn share_of(self, quota: u64) -> u64 {
        match self {
            Self::Background => quota / 2,
            Self::Awaited => quota,
            Self::Owed => quota.saturating_mul(2),
        }
    }
}

impl Fills {
    fn room(&self, addressee: &Addressee, urgency: Urgency) -> u64 {
        let bytes = self.bytes.get(addressee).copied().unwrap_or(self.quota / 4);
        urgency.share_of(self.quota).saturating_sub(bytes)
    }

    fn full_for(&self, urgency: Urgency) -> impl Iterator<Item = &Addressee> {
        self.bytes.keys().filter(move |it| self.room(it, urgency) == 0)
    }
}

impl Quota {
    pub fn poll(
        &mut self,
        now: Moment,
        shard: ShardId,
        policy: u64,
        lacks_memory: bool,
        tables: &mut Tables,
    ) -> Result<(), Damaged> {
        self.is_counting = !tables.count_more_sends(COUNTED_AT_A_TIME)?;
        let largest = tables.stored_sends().map(|(_, bytes)| bytes).max().unwrap_or(0);
        self.lowered_to = (lacks_memory && !self.is_counting)
            .then(|| self.lowered_to.unwrap_or(largest.saturating_mul(2)));
        let quota = self.lowered_to.map_or(policy, |it| it.clamp(policy / LEAST_SHARE, policy));
        let large = tables.stored_sends().filter(|(_, bytes)| *bytes >= quota / 4);
        let bytes = large.map(|(addressee, bytes)| (addressee.clone(), bytes)).collect();
        self.fills.insert(shard, (Fills { quota, bytes }, Moment::NEVER));
        self.fills.retain(|_, (_, until)| now < *until);
        self.is_tight =
            self.fills.values().any(|(it, _)| it.full_for(Urgency::Background).next().is_some());
        Ok(())
    }

    pub fn next_wake(&self, now: Moment) -> Moment {
        if self.is_counting { now } else { Moment::NEVER }
    }

    /// What the other shards should be told now, if anything.
    pub fn news_for_others(&mut self, shard: ShardId) -> Option<Fills> {
        let (own, _) = self.fills.get(&shard)?;
        let had_news = std::mem::replace(&mut self.has_told_others, !own.bytes.is_empty());
        (had_news || self.has_told_others).then(|| own.clone())
    }

    /// The next poll acts on it.
    pub fn note_fills(&mut self, now: Moment, of_other_shard: ShardId, fills: Fills) {
        self.fills.insert(of_other_shard, (fills, now + FILLS_HOLD_FOR));
    }

    #[inline]
    pub fn is_tight(&self) -> bool {
        self.is_tight
    }

    /// Whether timers should stay on the disk for now, although they are due.
    pub fn lacks_memory_for_timers(&self, shard: ShardId) -> bool {
        self.lowered_to.is_some()
            && self
                .full_for(shard, Urgency::Background)
                .any(|it| matches!(it, Addressee::Handler(_)))
    }

    pub fn full_for(&self, shard: ShardId, urgency: Urgency) -> impl Iterator<Item = &Addressee> {
        self.fills.get(&shard).into_iter().flat_map(move |(fills, _)| fills.full_for(urgency))
    }

    /// How many bytes turns of this urgency can add to a heap for certain.
    pub fn room(&self, heap: &Heap, urgency: Urgency) -> u64 {
        self.fills.get(&heap.shard).map_or(u64::MAX, |(it, _)| it.room(&heap.addressee, urgency))
    }

    pub fn excess_of(&self, env: &Env, turn: Turn) -> Option<Excess> {
        let mut growth = Growth::default();
        growth.add_outcome(env, &turn, turn.outcome);
        for (own, bytes) in &turn.ends {
            growth.total = growth.total.saturating_sub(*bytes);
            // Work that only takes the place of what it ends must go on, or full heaps would wait for
            // each other or for themselves.
            if growth.by_addressee.get(own).is_none_or(|made| made <= bytes) {
                growth.heaps.retain(|heap, _| heap.addressee != *own);
            }
        }
        // Without any mark, a cycle would pass its growth through a heap that drains, and gather it in the next.
        let urgency = if growth.total > 0 { turn.urgency } else { Urgency::Owed };
        let full = growth.heaps.into_iter().find(|(heap, _)| self.room(heap, urgency) == 0);
        full.map(|(heap, bytes)| Excess { heap, urgency, bytes })
    }
}

/// What a turn stores in all, for each handler and service, and in each heap through which that will pass.
#[derive(Default)]
struct Growth {
    total: u64,
    by_addressee: BTreeMap<Addressee, u64>,
    heaps: BTreeMap<Heap, u64>,
}

impl Growth {
    fn add_outcome(&mut self, env: &Env, turn: &Turn, outcome: &[u8]) {
        let commit = match codec::decode(outcome).map(|outcome: Outcome| outcome.ending) {
            Ok(Ending::Commit(commit)) => commit,
            Ok(Ending::Joint(joint)) => {
                let parts = joint.parts.iter().chain([&joint.own]);
                return parts.for_each(|part| self.add_outcome(env, turn, &part.outcome));
            }
            _ => return,
        };
        let here = |addressee| Heap { shard: turn.shard, addressee };
        for send in &commit.sends {
            let is_distant = send.delay.is_some_and(|it| it >= env.config.tuning.distant_delay);
            if is_distant || send.cancelled_timer().is_some() {
                continue;
            }
            let shard = env.view.shard_of(&send.to);
            let addressee = Addressee::handler(&send.to, &send.handler);
            let as_timer = send.delay.filter(|_| shard != turn.shard).map(|_| addressee.clone());
            let heaps =
                [here(Addressee::Shard(shard)), Heap { shard, addressee: addressee.clone() }];
            self.add(addressee, send.body.len(), heaps.into_iter().chain(as_timer.map(here)));
        }
        for effect in commit.effects {
            // A service's outage refuses no call for as long as the keepers have memory.
            let service = Addressee::Service(effect.service);
            let heap = (!turn.ends.is_empty()).then(|| here(service.clone()));
            self.add(service, effect.request.len() + effect.memo.len(), heap);
        }
    }

    fn add(&mut self, to: Addressee, body: usize, heaps: impl IntoIterator<Item = Heap>) {
        let bytes = stored_bytes(body);
        self.total += bytes;
        *self.by_addressee.entry(to).or_default() += bytes;
        heaps.into_iter().for_each(|heap| *self.heaps.entry(heap).or_default() += bytes);
    }
}
