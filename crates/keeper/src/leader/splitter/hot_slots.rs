//! Decides where a shard should split, and whether its size or an idle keeper calls for that.
//! The balancer decides on splits for a busy lane, as it sees all shards.

use twinrun_proto::slots::{Slot, SlotRange};
use twinrun_proto::{Entity, Moment};

use crate::SplitLimits;

/// One invocation in this many is sampled. It is prime, so that no batch size falls in step with it.
const SAMPLE_EVERY: u64 = 17;
const SAMPLES: usize = 512;
const FEWEST_SAMPLES: usize = 32;

/// The rate of a shard's invocations, and a sample of their slots.
pub struct HotSlots {
    /// When the current window began, and the invocations since.
    window: (Moment, u64),
    /// Offsets, written in a ring.
    samples: Vec<u16>,
}

/// What else bears on the decision.
#[derive(Clone, Copy)]
pub struct Conditions {
    pub owned: SlotRange,
    pub state_bytes: u64,
    pub divisible_bytes: u64,
    /// The cluster has more keepers than shards, so some lead nothing.
    pub has_idle_keepers: bool,
}

impl HotSlots {
    pub fn new(now: Moment) -> Self {
        Self { window: (now, 0), samples: Vec::new() }
    }

    pub fn note(&mut self, entity: &Entity, roots: u16) {
        self.window.1 += 1;
        if self.window.1.is_multiple_of(SAMPLE_EVERY) {
            let offset = Slot::of(entity, roots).offset;
            match self.samples.get_mut((self.window.1 / SAMPLE_EVERY) as usize % SAMPLES) {
                Some(oldest) => *oldest = offset,
                None => self.samples.push(offset),
            }
        }
    }

    pub fn window_ends(&self, limits: &SplitLimits) -> Moment {
        self.window.0 + limits.window
    }

    /// `None` too while the window has too few samples to tell.
    pub fn best_cut(&self, owned: SlotRange) -> Option<u16> {
        (self.samples.len() >= FEWEST_SAMPLES)
            .then(|| even_out(&mut self.samples.clone(), owned))?
    }

    /// Ends the window, and gives the offset to split at if the shard should. There are no
    /// conditions while it may not.
    pub fn judge(
        &mut self,
        now: Moment,
        limits: &SplitLimits,
        it: Option<Conditions>,
    ) -> Option<u16> {
        let (began, count) = std::mem::replace(&mut self.window, (now, 0));
        let mut samples = std::mem::take(&mut self.samples);
        let per_second = count as f64 / (now - began).as_secs_f64();
        let it = it?;
        let is_busy = it.has_idle_keepers && per_second >= limits.rate_with_idle_keepers;
        let by_load = is_busy.then(|| even_out(&mut samples, it.owned)).flatten();
        let is_large =
            it.state_bytes >= limits.state_bytes || it.divisible_bytes >= limits.divisible_bytes;
        let by_size = is_large.then(|| it.owned.middle());
        by_load.or(by_size).filter(|offset| it.owned.split_at(*offset).is_some())
    }
}

/// The cut that best halves the load. With one slot that has much of it, that is a cut beside this
/// slot, and the next split cuts on its other side. `None` if no cut relieves the shard of a tenth.
fn even_out(samples: &mut [u16], owned: SlotRange) -> Option<u16> {
    samples.sort_unstable();
    let median = *samples.get(samples.len() / 2)?;
    let smaller_part = |cut: &u16| {
        let below = samples.partition_point(|offset| offset < cut);
        below.min(samples.len() - below)
    };
    let cuts = [median, median.saturating_add(1)].into_iter();
    let best = cuts.filter(|cut| owned.split_at(*cut).is_some()).max_by_key(smaller_part)?;
    (10 * smaller_part(&best) >= samples.len()).then_some(best)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use twinrun_proto::ShardId;

    use super::*;

    const LIMITS: SplitLimits = SplitLimits {
        window: Duration::from_secs(10),
        busy_share: 1.0,
        busy_seconds: 1,
        hot_seconds: 1,
        rate_with_idle_keepers: 10.0,
        state_bytes: 1 << 20,
        divisible_bytes: 1 << 30,
    };

    fn account(number: u64) -> Entity {
        Entity::new("account", &number.to_string()).unwrap()
    }

    fn calm() -> Conditions {
        Conditions {
            owned: SlotRange::whole(ShardId(0)),
            state_bytes: 0,
            divisible_bytes: 0,
            has_idle_keepers: false,
        }
    }

    fn judge(load: impl Iterator<Item = Entity>, conditions: Conditions) -> Option<u16> {
        let mut slots = HotSlots::new(Moment(0));
        load.for_each(|entity| slots.note(&entity, 1));
        slots.judge(slots.window_ends(&LIMITS), &LIMITS, Some(conditions))
    }

    #[test]
    fn a_shard_splits_near_its_middle_when_it_is_large_or_a_keeper_is_idle() {
        for (invocations, conditions, splits) in [
            (9_000, calm(), false),
            (9_000, Conditions { has_idle_keepers: true, ..calm() }, true),
            (50, Conditions { has_idle_keepers: true, ..calm() }, false),
            (0, Conditions { state_bytes: 1 << 20, ..calm() }, true),
            (0, Conditions { divisible_bytes: 1 << 29, ..calm() }, false),
            (0, Conditions { divisible_bytes: 1 << 30, ..calm() }, true),
        ] {
            let offset = judge((0..invocations).map(account), conditions);
            assert_eq!(offset.is_some(), splits, "{invocations}");
            assert!(offset.is_none_or(|it| (28_000..38_000).contains(&it)), "{offset:?}");
        }
    }

    #[test]
    fn a_hot_entity_ends_nearly_alone_and_is_then_left_in_peace() {
        let (hot, mut owned) = (Slot::of(&account(0), 1), calm().owned);
        let load = || (0..200_000).map(|n| account(if n % 2 == 0 { 0 } else { n }));
        let mut splits = 0;
        loop {
            let own = load().filter(|entity| owned.contains(Slot::of(entity, 1)));
            let mut slots = HotSlots::new(Moment(0));
            own.for_each(|entity| slots.note(&entity, 1));
            let Some(offset) = slots.best_cut(owned) else { break };
            let (lower, upper) = owned.split_at(offset).unwrap();
            (owned, splits) = (if lower.contains(hot) { lower } else { upper }, splits + 1);
        }
        assert!(splits <= 2 && owned.count() < 65_536 / 8, "{splits} splits leave {owned}");
    }
}
