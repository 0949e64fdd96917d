//! Spares a full shard the work of refusing.
//!
//! A leader must decode a request and look its ID up before it may refuse it, and it serves reads
//! whatever its load. So while a shard keeps saying that it is full, a client sends it a little more
//! than it finishes, and refuses the rest itself.

use std::collections::BTreeMap;
use std::time::Duration;

use twinrun_proto::{Moment, ShardId};

/// A shard that has not said so for this long is no longer taken to be full.
const FULL_FOR: Duration = Duration::from_millis(30);
/// Credit is counted in such parts of a call. Each call that ends earns one part more.
const PARTS: u32 = 8;
const MOST_CREDIT: u32 = 256 * PARTS;

#[derive(Default)]
pub(super) struct Throttle(BTreeMap<ShardId, Full>);

#[derive(Default)]
struct Full {
    until: Moment,
    credit: u32,
}

impl Throttle {
    pub fn note_full(&mut self, shard: ShardId, now: Moment) {
        self.0.entry(shard).or_default().until = now + FULL_FOR;
    }

    pub fn note_ended(&mut self, shard: ShardId) {
        if let Some(full) = self.0.get_mut(&shard) {
            full.credit = MOST_CREDIT.min(full.credit + PARTS + 1);
        }
    }

    /// Whether [`Self::admits`] would say no. The clock is read only if it matters.
    pub fn refuses(&self, shard: ShardId, now: impl FnOnce() -> Moment) -> bool {
        self.0.get(&shard).is_some_and(|full| full.credit < PARTS && now() < full.until)
    }

    /// Whether an invocation or a read may be sent now. If so, it is counted.
    pub fn admits(&mut self, shard: ShardId, now: Moment) -> bool {
        match self.0.get_mut(&shard) {
            Some(full) if now < full.until => {
                full.credit.checked_sub(PARTS).map(|left| full.credit = left).is_some()
            }
            _ => true,
        }
    }
}

#[test]
fn a_full_shard_gets_a_little_more_than_it_finishes_and_only_for_a_while() {
    let (mut throttle, full, now) = (Throttle::default(), ShardId(3), Moment(1_000_000));
    throttle.note_full(full, now);
    (0..80).for_each(|_| throttle.note_ended(full));
    assert_eq!((0..500).filter(|_| throttle.admits(full, now)).count(), 90);
    assert!(throttle.refuses(full, || now) && !throttle.refuses(full, || now + FULL_FOR));
    assert!(!throttle.refuses(ShardId(4), || now) && throttle.admits(ShardId(4), now));
    assert!(throttle.admits(full, now + FULL_FOR));
}
