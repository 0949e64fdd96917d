//! What the directory's leader does for all shards' effects: it shares out the permits of services
//! that have a limit, and compares the workers that send effects.
//!
//! None of it is logged. A new coordinator learns it all from the shards within a second. While
//! there is none, effects on services with a limit wait, and all others go on.
//!
//! A shard's requests stay open at their service while the shard has no leader. So its last count
//! stands until it gives another, and one that has given none may be using the whole limit.

use std::collections::BTreeMap;
use std::time::Duration;

use twinrun_proto::view::ServicePolicy;
use twinrun_proto::{Moment, Name, NodeId, ShardId};

use super::senders::Senders;
use super::timing::{COORDINATOR_WARMUP, PERMIT_RETRY, WAITING_LAPSES};
use crate::peer::effects::{Demand, Grant};

/// The share of a second's permits that can be saved up.
const BURST: f64 = 0.05;

pub struct Coordinator {
    took_office: Moment,
    limits: BTreeMap<Name, Limit>,
    senders: BTreeMap<Name, Senders>,
}

/// A token bucket for the rate, and each shard's share of the concurrency.
#[derive(Default)]
struct Limit {
    tokens: f64,
    refilled: Moment,
    shards: BTreeMap<ShardId, Share>,
    poll_at: Moment,
}

#[derive(Default)]
struct Share {
    number: (u64, u64),
    /// `None` until its first demand.
    heard: Option<Moment>,
    /// How many polls it has not answered.
    polls: u32,
    /// As last reported, plus what was granted since.
    in_flight: u32,
    is_waiting: bool,
    last_served: Moment,
}

impl Coordinator {
    pub fn new(now: Moment) -> Self {
        Self { took_office: now, limits: BTreeMap::new(), senders: BTreeMap::new() }
    }

    /// The shards to ask what they have in flight, each with its number of unanswered polls. Call this
    /// before each grant, as that waits for the word of all these `shards`.
    pub fn poll(
        &mut self,
        now: Moment,
        service: &Name,
        shards: impl Iterator<Item = ShardId>,
    ) -> Vec<(ShardId, u32)> {
        let limit = self.limits.entry(service.clone()).or_default();
        // Any other shard keeps its share, as a split's child serves before the directory lists it.
        for shard in shards {
            limit.shards.entry(shard).or_default();
        }
        if now < limit.poll_at {
            return Vec::new();
        }
        limit.poll_at = now + PERMIT_RETRY;
        let silent = limit.shards.iter_mut().filter(|(_, share)| {
            share.heard.is_none_or(|heard| share.in_flight > 0 && now - heard > 2 * PERMIT_RETRY)
        });
        let count = |(shard, share): (&ShardId, &mut Share)| {
            share.polls += 1;
            (*shard, share.polls - 1)
        };
        silent.map(count).collect()
    }

    /// Gives nothing for a demand that a later one has overtaken.
    pub fn grant(&mut self, now: Moment, policy: ServicePolicy, demand: Demand) -> Option<Grant> {
        let Demand { service, shard, number, wanted, in_flight } = demand;
        let limit = self.limits.entry(service.clone()).or_default();
        let share = limit.shards.entry(shard).or_default();
        if number <= share.number {
            return None;
        }
        *share = Share {
            number,
            heard: Some(now),
            polls: 0,
            in_flight,
            is_waiting: wanted > 0,
            ..*share
        };
        let is_warm = now - self.took_office >= COORDINATOR_WARMUP;
        let permits = if is_warm { limit.take(now, policy, shard, wanted) } else { 0 };
        Some(Grant { service, number, permits })
    }

    /// Returns the workers that should send no effects, and for how long.
    pub fn compare_senders(
        &mut self,
        now: Moment,
        service: Name,
        results: &[(NodeId, bool)],
    ) -> Vec<(NodeId, Duration)> {
        let senders = self.senders.entry(service).or_default();
        let judge = |&(sender, is_success)| Some((sender, senders.note(now, sender, is_success)?));
        results.iter().filter_map(judge).collect()
    }
}

impl Limit {
    fn take(&mut self, now: Moment, policy: ServicePolicy, shard: ShardId, wanted: u32) -> u32 {
        let counts = self.shards.values().map(|share| share.heard.map(|_| share.in_flight));
        let in_flight = counts.sum::<Option<u32>>().unwrap_or(u32::MAX);
        let room = policy.max_in_flight.map_or(u32::MAX, |most| most.saturating_sub(in_flight));
        let available = policy.max_per_s.map_or(room, |rate| room.min(self.refill(now, rate)));

        // Equal parts for the shards that wait, and the rest to those that have waited longest.
        let own = (self.shards[&shard].last_served, shard);
        let waiting = self.shards.iter().filter(|(_, it)| {
            it.is_waiting && it.heard.is_some_and(|heard| now - heard < WAITING_LAPSES)
        });
        let count = waiting.clone().count().max(1) as u32;
        let rank = waiting.filter(|(id, it)| (it.last_served, **id) < own).count() as u32;
        let permits = wanted.min(available / count + u32::from(rank < available % count));

        if let Some(share) = self.shards.get_mut(&shard).filter(|_| permits > 0) {
            (share.in_flight, share.last_served) = (share.in_flight + permits, now);
            share.is_waiting = permits < wanted;
            self.tokens = (self.tokens - f64::from(permits)).max(0.0);
        }
        permits
    }

    /// The burst is taken out of the rate, so that no second holds more than the limit.
    fn refill(&mut self, now: Moment, per_s: u32) -> u32 {
        let burst = (f64::from(per_s) * BURST).max(1.0);
        let elapsed = now - std::mem::replace(&mut self.refilled, now);
        let added = elapsed.as_secs_f64() * (f64::from(per_s) - burst + 1.0);
        self.tokens = (self.tokens + added).min(burst);
        self.tokens as u32
    }
}
