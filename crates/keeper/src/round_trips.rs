//! Times the round trip from this keeper to its peers, of which each commit that it leads waits for one.
//!
//! A probe queues like any other message, on the link and in the lane, so it shows a slow link and a slow
//! processor alike. Only the first answer counts, so a slow peer does not make this keeper look slow. And
//! only the quickest lane that has work counts, so neither does one busy shard.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use twinrun_proto::{Moment, ShardId};

const PROBE_EVERY: Duration = Duration::from_millis(100);
/// So many are remembered.
const PROBES: usize = 5;
/// A lane that has logged nothing for this long sends none.
const IDLE_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct RoundTrip {
    /// All the probes but one have taken at least this long. It is zero until there are enough.
    pub lasting: Duration,
    /// All but one have taken at most this long. When the whole network slows down, this rises first, so
    /// followers say so before their leader finds itself slow.
    pub peak: Duration,
}

/// What each lane that has work has found. One for each keeper process.
#[derive(Clone, Default)]
pub struct RoundTrips(Arc<Mutex<BTreeMap<u16, RoundTrip>>>);

impl RoundTrips {
    /// Returns the keeper's round trip.
    pub(crate) fn report(&self, lane: u16, found: Option<RoundTrip>) -> RoundTrip {
        let mut lanes = self.0.lock().expect("a keeper does not outlive a panic");
        match found {
            Some(found) => lanes.insert(lane, found),
            None => lanes.remove(&lane),
        };
        lanes.values().copied().min().unwrap_or_default()
    }
}

/// One lane's probes.
#[derive(Default)]
pub struct LinkProbe {
    /// When each was sent, and how long its first answer took.
    probes: VecDeque<(Moment, Option<Duration>)>,
    next_at: Moment,
    logged: Option<(ShardId, Moment)>,
}

impl LinkProbe {
    pub fn note_logged(&mut self, shard: ShardId, now: Moment) {
        self.logged = Some((shard, now));
    }

    pub fn is_due(&self, now: Moment) -> bool {
        self.logged.is_some() && now >= self.next_at
    }

    pub fn next_wake(&self) -> Moment {
        if self.logged.is_some() { self.next_at } else { Moment::NEVER }
    }

    /// Returns the shard whose other replicas are to be sent a probe now, unless the lane is idle.
    pub fn begin(&mut self, now: Moment) -> Option<ShardId> {
        self.next_at = now.next_multiple_of(PROBE_EVERY);
        self.probes.push_front((now, None));
        self.probes.truncate(PROBES + 1);
        if self.logged.take_if(|(_, at)| now - *at > IDLE_AFTER).is_some() {
            self.probes.clear();
        }
        self.logged.map(|(shard, _)| shard)
    }

    pub fn note_answer(&mut self, sent: Moment, now: Moment) {
        if let Some((_, took)) = self.probes.iter_mut().find(|(at, _)| *at == sent) {
            took.get_or_insert(now - sent);
        }
    }

    /// Of the probes before the one that has just begun. One with no answer counts with its age.
    pub fn round_trip(&self, now: Moment) -> Option<RoundTrip> {
        let earlier = self.probes.iter().skip(1);
        let mut times: Vec<_> = earlier.map(|(sent, took)| took.unwrap_or(now - *sent)).collect();
        times.sort_unstable();
        let lasting = if times.len() == PROBES { times[1] } else { Duration::ZERO };
        Some(RoundTrip { lasting, peak: *times.get(times.len().saturating_sub(2))? })
    }
}

#[test]
fn a_keeper_is_as_slow_as_its_quickest_lane_that_has_work() {
    let of = |ms| RoundTrip { lasting: Duration::from_millis(ms), peak: Duration::from_millis(ms) };
    let keeper = RoundTrips::default();
    assert_eq!(keeper.report(0, Some(of(1))), of(1));
    assert_eq!(keeper.report(1, Some(of(50))), of(1));
    assert_eq!(keeper.report(0, None), of(50));
}
