//! Spares a full shard the work of refusing.
//!
//! A leader must decode a request and look its ID up before it may refuse it.
//! So while a shard keeps saying that it is full for a handler, a client sends it a little
//! more of that handler's calls and of reads than it finishes, and refuses the rest itself. The calls of other
//! handlers still have room there, and are all sent. A full entity is treated likewise, for one handler's calls.

use std::collections::BTreeMap;
use std::time::Duration;

use twinrun_proto::encoded_request::EncodedRequest;
use twinrun_proto::{Moment, Seal, ShardId};

/// A shard that has not said so for this long is no longer taken to be full.
const FULL_FOR: Duration = Duration::from_millis(30);
/// A slow shard is given so many times as long as its refusal took, as it cannot say so again sooner,
const ROUND_TRIPS: u32 = 8;
/// up to this. A caller with nothing open earns no credit, and is shut out for that long.
const LONGEST_FULL: Duration = Duration::from_millis(300);
/// Credit is counted in such parts of a call. Each call that ends earns one part more.
const PARTS: u32 = 8;
const MOST_CREDIT: u32 = 256 * PARTS;

#[derive(Default)]
pub(super) struct Throttle(BTreeMap<ShardId, Full>);

/// The kind of an invocation's handler, or `None` for a read.
pub(super) type Handler = Option<Seal>;

#[derive(Default)]
struct Full {
    until: BTreeMap<Handler, Moment>,
    credit: u32,
}

impl Full {
    fn covers(&self, handler: Handler, now: Moment) -> bool {
        self.until.get(&handler).is_some_and(|until| now < *until)
    }
}

impl Throttle {
    pub fn note_full(&mut self, shard: ShardId, handler: Handler, sent: Moment, now: Moment) {
        let until = &mut self.0.entry(shard).or_default().until;
        until.retain(|_, until| now < *until);
        until.extend([handler, None].map(|it| (it, full_until(sent, now))));
    }

    pub fn note_ended(&mut self, shard: ShardId, handler: Handler) {
        if let Some(full) = self.0.get_mut(&shard).filter(|it| it.until.contains_key(&handler)) {
            full.credit = MOST_CREDIT.min(full.credit + PARTS + 1);
        }
    }

    /// Whether [`Self::admits`] would say no to anything. The clock is read only if it matters.
    pub fn refuses(&self, shard: ShardId, now: impl FnOnce() -> Moment) -> bool {
        self.0.get(&shard).is_some_and(|full| full.credit < PARTS && full.covers(None, now()))
    }

    /// Whether an invocation or a read may be sent now. If so, it is counted.
    pub fn admits(&mut self, shard: ShardId, handler: Handler, now: Moment) -> bool {
        match self.0.get_mut(&shard) {
            Some(full) if full.covers(handler, now) => {
                full.credit.checked_sub(PARTS).map(|left| full.credit = left).is_some()
            }
            _ => true,
        }
    }
}

/// By handler and entity: until when it is taken to be full, and its credit.
#[derive(Default)]
pub(super) struct FullEntities(BTreeMap<(Seal, Seal), (Moment, u32)>);

impl FullEntities {
    pub fn note_full(&mut self, call: &EncodedRequest, sent: Moment, now: Moment) {
        if !self.0.contains_key(&owners(call)) {
            self.0.retain(|_, (until, _)| now < *until);
        }
        self.0.entry(owners(call)).or_default().0 = full_until(sent, now);
    }

    #[inline]
    pub fn note_ended(&mut self, call: &EncodedRequest) {
        if let Some((_, credit)) = self.0.get_mut(&owners(call)) {
            *credit = MOST_CREDIT.min(*credit + PARTS + 1);
        }
    }

    /// Whether this call may be sent now. If so, it is counted.
    #[inline]
    pub fn admits(&mut self, call: &EncodedRequest, now: Moment) -> bool {
        match self.0.get_mut(&owners(call)) {
            Some((until, credit)) if now < *until => {
                credit.checked_sub(PARTS).map(|left| *credit = left).is_some()
            }
            _ => true,
        }
    }
}

fn full_until(sent: Moment, now: Moment) -> Moment {
    now + ((now - sent) * ROUND_TRIPS).clamp(FULL_FOR, LONGEST_FULL)
}

fn owners(call: &EncodedRequest) -> (Seal, Seal) {
    (call.kind(), call.entity_hash())
}

#[test]
fn a_full_shard_gets_a_little_more_than_it_finishes_and_only_for_a_while() {
    let (mut throttle, full, now) = (Throttle::default(), ShardId(3), Moment(1_000_000));
    let (pay, deposit) = (Some(Seal(1)), Some(Seal(2)));
    throttle.note_full(full, pay, now, now);
    (0..80).for_each(|_| [pay, deposit].into_iter().for_each(|it| throttle.note_ended(full, it)));
    assert_eq!((0..500).filter(|_| throttle.admits(full, pay, now)).count(), 90);
    assert!(throttle.admits(full, deposit, now) && !throttle.admits(full, None, now));
    assert!(throttle.refuses(full, || now) && !throttle.refuses(full, || now + FULL_FOR));
    assert!(!throttle.refuses(ShardId(4), || now) && throttle.admits(ShardId(4), pay, now));
    assert!(throttle.admits(full, pay, now + FULL_FOR));
}

#[test]
fn a_slow_shard_is_taken_to_be_full_until_it_can_have_said_so_again() {
    let (mut throttle, full, sent) = (Throttle::default(), ShardId(3), Moment(1_000_000));
    let round_trip = Duration::from_millis(80);
    throttle.note_full(full, None, sent, sent + round_trip);
    assert!(throttle.refuses(full, || sent + 3 * round_trip));
    assert!(!throttle.refuses(full, || sent + round_trip + LONGEST_FULL));
}
