//! How fast a lane concludes invocations, and on which entities. Only operators look at this.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::encoded_request::EncodedRequest;
use crate::{Entity, Moment, Name, Seal, ShardId, Timestamp, limits};

/// The upper bound of each latency bucket. One more bucket holds all that is slower.
pub const LATENCY_BOUNDS_US: [u64; 15] = [
    500, 1_000, 2_000, 3_000, 5_000, 7_500, 10_000, 15_000, 20_000, 50_000, 100_000, 300_000,
    1_000_000, 3_000_000, 10_000_000,
];
/// Hot entities are counted over windows of this length.
pub const HOT_WINDOW: Duration = Duration::from_secs(2);
/// Each is some thirty series of metrics, and a handler may send to any name.
const MOST_HANDLERS: usize = 500;
const HOT_SLOTS: usize = 32;
/// So many invocations of a window are counted one by one. The rest are sampled, to spare a busy lane.
const COUNTED_EXACTLY: u64 = 1024;
const SAMPLED_ONE_IN: u64 = 8;
/// 2^64 over the golden ratio. Its multiples spread evenly, so samples fall out of step with any short cycle.
const GOLDEN_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    pub latency: Latency,
    /// Where the time of clients' calls goes, by [`STAGES`],
    pub call_stages: Stages,
    /// and that of the sends which arrive here.
    pub send_stages: Stages,
    /// The busiest entities of the last whole window, each with an estimate of its calls and sends.
    pub hot: Vec<(Entity, u64)>,
    /// The same estimate for each shard that had any.
    pub by_shard: BTreeMap<ShardId, u64>,
    /// How many effects each service has performed, accepted or refused since the process started.
    pub effects_answered: BTreeMap<Name, u64>,
    /// How many attempts at each service's effects have ended with no decision since then.
    pub effects_failed: BTreeMap<Name, u64>,
    pub last_error: Option<LastError>,
    /// By [`EncodedRequest::kind`], since the process started.
    pub by_handler: BTreeMap<Seal, HandlerActivity>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HandlerActivity {
    /// As in `account.deposit`.
    pub name: String,
    /// In the order of [`CallResult::WORDS`].
    pub results: [u64; CallResult::WORDS.len()],
    /// From arrival to a proven outcome.
    pub latency: Latency,
}

/// How an invocation left its leader.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallResult {
    Committed,
    /// A query's.
    Answered,
    /// A send's, whether it committed, bounced or was discarded.
    Delivered,
    Declined,
    Cancelled,
    Failed,
    /// Its copies kept diverging.
    Rejected,
    Refused,
    Unavailable,
}

impl CallResult {
    pub const WORDS: [&str; 9] = [
        "committed",
        "answered",
        "delivered",
        "declined",
        "cancelled",
        "failed",
        "rejected",
        "refused",
        "unavailable",
    ];

    pub fn word(self) -> &'static str {
        Self::WORDS[self as usize]
    }

    pub fn is_error(self) -> bool {
        matches!(self, Self::Failed | Self::Rejected | Self::Refused | Self::Unavailable)
    }
}

/// The entity type and the handler, as in `account.deposit`.
pub fn handler_name(request: &EncodedRequest) -> String {
    [request.entity().kind(), ".", request.handler()].concat()
}

/// The latest invocation that failed, was put off or was refused. It tells an operator why.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastError {
    pub at: Timestamp,
    /// The entity type and the handler, as in `account.deposit`.
    pub handler: String,
    pub message: String,
}

/// From an invocation's arrival at its leader to its reply, since the process started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Latency {
    pub buckets: [u64; LATENCY_BOUNDS_US.len() + 1],
    pub sum_us: u64,
}

/// What an invocation waits for at its leader, in order: its prelude, its entity's turn, its crew, and
/// the proof of its log entry.
pub const STAGES: [&str; 4] = ["prelude", "queue", "crew", "log"];

pub type Stages = [Latency; STAGES.len()];

impl Latency {
    fn record(&mut self, latency: Duration) {
        self.record_micros(u64::try_from(latency.as_micros()).unwrap_or(u64::MAX));
    }

    #[inline]
    fn record_micros(&mut self, micros: u64) {
        self.buckets[LATENCY_BOUNDS_US.partition_point(|bound| *bound < micros)] += 1;
        self.sum_us = self.sum_us.saturating_add(micros);
    }

    pub fn merge(&mut self, other: &Self) {
        self.sum_us = self.sum_us.saturating_add(other.sum_us);
        for (mine, theirs) in self.buckets.iter_mut().zip(other.buckets) {
            *mine = mine.saturating_add(theirs);
        }
    }
}

/// Measures an [`Activity`] in fixed memory.
#[derive(Debug, Default)]
pub struct Meter {
    activity: Activity,
    window: u64,
    /// How many invocations have ended in this window.
    ended: u64,
    contenders: Vec<Contender>,
    by_shard: BTreeMap<ShardId, u64>,
}

/// An entity that may turn out to be hot.
#[derive(Debug)]
struct Contender {
    /// Of its name, and quicker to compare.
    hash: Seal,
    entity: Entity,
    /// It loses its slot when these run out.
    votes: u64,
    /// Its invocations since it took the slot.
    count: u64,
}

impl Meter {
    pub fn record_latency(&mut self, latency: Duration) {
        self.activity.latency.record(latency);
    }

    /// An invocation has a proven outcome, so long after it arrived.
    #[inline]
    pub fn record_outcome(&mut self, request: &EncodedRequest, result: CallResult, took: Duration) {
        let handlers = &mut self.activity.by_handler;
        let has_room = handlers.len() < MOST_HANDLERS;
        let handler = match handlers.entry(request.kind()) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(_) if !has_room => return,
            Entry::Vacant(new) => {
                new.insert(HandlerActivity { name: handler_name(request), ..Default::default() })
            }
        };
        handler.results[result as usize] += 1;
        handler.latency.record(took);
    }

    /// It counts only for a handler that has had an outcome, as a caller may ask for any name.
    pub fn record_turned_away(&mut self, request: &EncodedRequest, result: CallResult) {
        if let Some(handler) = self.activity.by_handler.get_mut(&request.kind()) {
            handler.results[result as usize] += 1;
        }
    }

    /// A call or a send has ended.
    pub fn record_ending(&mut self, now: Moment, shard: ShardId, entity: &Entity) {
        self.turn_window(now);
        self.ended += 1;
        if self.ended <= COUNTED_EXACTLY {
            self.count(shard, entity, 1);
        } else if self.ended.wrapping_mul(GOLDEN_STEP) <= u64::MAX / SAMPLED_ONE_IN {
            self.count(shard, entity, SAMPLED_ONE_IN);
        }
    }

    fn count(&mut self, shard: ShardId, entity: &Entity, count: u64) {
        *self.by_shard.entry(shard).or_default() += count;

        // Misra and Gries: an entity with more than one part in `HOT_SLOTS` always keeps a slot.
        let hash = Seal::of_bytes(entity.as_str().as_bytes());
        if let Some(it) = self.contenders.iter_mut().find(|it| it.hash == hash) {
            (it.votes, it.count) = (it.votes + 1, it.count + count);
        } else if self.contenders.len() < HOT_SLOTS {
            self.contenders.push(Contender { hash, entity: entity.clone(), votes: 1, count });
        } else {
            self.contenders.retain_mut(|it| {
                it.votes -= 1;
                it.votes > 0
            });
        }
    }

    pub fn record_answered_effect(&mut self, service: Name) {
        *self.activity.effects_answered.entry(service).or_default() += 1;
    }

    pub fn record_failed_effect(&mut self, service: Name) {
        *self.activity.effects_failed.entry(service).or_default() += 1;
    }

    pub fn record_error(&mut self, at: Timestamp, request: &EncodedRequest, message: &str) {
        let handler = handler_name(request);
        let message = message[..message.floor_char_boundary(limits::MESSAGE_BYTES)].into();
        self.activity.last_error = Some(LastError { at, handler, message });
    }

    /// An error's text may quote the input of an entity that is now erased.
    pub fn erase_through(&mut self, time: Timestamp) {
        self.activity.last_error.take_if(|error| error.at <= time);
    }

    /// `began` has the start of each stage, and the last one ends `now`.
    pub fn record_stages(&mut self, is_send: bool, began: [Moment; STAGES.len()], now: Moment) {
        let Activity { call_stages, send_stages, .. } = &mut self.activity;
        let stages = if is_send { send_stages } else { call_stages };
        let ends = began.into_iter().skip(1).chain([now]);
        for ((stage, start), end) in stages.iter_mut().zip(began).zip(ends) {
            stage.record_micros(end.0.saturating_sub(start.0));
        }
    }

    pub fn read(&mut self, now: Moment) -> Activity {
        self.turn_window(now);
        self.activity.clone()
    }

    fn turn_window(&mut self, now: Moment) {
        let window = now.0 / HOT_WINDOW.as_micros() as u64;
        if window != self.window {
            let hot = self.contenders.drain(..).map(|it| (it.entity, it.count)).collect();
            let counted = (hot, std::mem::take(&mut self.by_shard));
            (self.activity.hot, self.activity.by_shard) =
                if window == self.window + 1 { counted } else { Default::default() };
            (self.window, self.ended) = (window, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hot_entity_stands_out_for_one_window() {
        let (mut meter, start) = (Meter::default(), Moment(0));
        let house = Entity::new("account", "house").unwrap();
        for n in 0..10_000 {
            let cold = Entity::new("account", &n.to_string()).unwrap();
            let (shard, entity) = if n % 8 == 0 { (0, &house) } else { (1, &cold) };
            meter.record_ending(start, ShardId(shard), entity);
            meter.record_latency(Duration::from_millis(1));
        }
        let activity = meter.read(start + HOT_WINDOW);
        let (hottest, count) = activity.hot.iter().max_by_key(|(_, count)| *count).unwrap();
        assert_eq!(*hottest, house);
        assert!(count.abs_diff(1_250) < 60, "{count}");
        assert_eq!(activity.by_shard[&ShardId(0)], *count);
        assert!(activity.by_shard[&ShardId(1)].abs_diff(8_750) < 60);
        assert_eq!(activity.latency.buckets[1], 10_000, "a bound belongs to its own bucket");
        assert_eq!(meter.read(start + 2 * HOT_WINDOW).hot, []);
    }
}
