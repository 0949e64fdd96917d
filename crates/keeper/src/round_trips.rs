//! Times the round trip from this keeper to its peers, of which each commit that it leads waits for one.
//!
//! A probe queues like any other message, on the link and in the lane, so it shows a slow link and a slow
//! processor alike. Only the first answer counts, so a slow peer does not make this keeper look slow.
//!
//! An overloaded shard slows its leader's lane too, and would slow the next leader's. So the time in a
//! lane counts only as far as every lane with work is that slow, including one that leads nothing.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use twinrun_proto::{Moment, ShardId};

const PROBE_EVERY: Duration = Duration::from_millis(100);
/// So many are remembered.
const PROBES: usize = 5;
/// A lane that has logged nothing for this long sends none.
const IDLE_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Default)]
pub struct RoundTrip {
    /// All the probes but one have taken at least this long. It is zero until there are enough.
    pub lasting: Duration,
    /// All but one have taken at most this long. When the whole network slows down, this rises first, so
    /// followers say so before their leader finds itself slow.
    pub peak: Duration,
}

/// What one lane's probes show.
#[derive(Clone, Copy)]
pub struct Finding {
    whole: RoundTrip,
    /// As [`RoundTrip::lasting`], without the lane's own passes.
    on_link: Duration,
    leads: bool,
}

/// What each lane that has work has found. One for each keeper process.
#[derive(Clone, Default)]
pub struct RoundTrips(Arc<Mutex<BTreeMap<u16, Finding>>>);

impl RoundTrips {
    /// Returns the keeper's round trip.
    pub(crate) fn report(&self, lane: u16, found: Option<Finding>) -> RoundTrip {
        let mut lanes = self.0.lock().expect("a keeper does not outlive a panic");
        match found {
            Some(found) => lanes.insert(lane, found),
            None => lanes.remove(&lane),
        };
        let least = |time: fn(&Finding) -> _| lanes.values().map(time).min().unwrap_or_default();
        let lasting = match lanes.values().all(|it| it.leads) {
            true => least(|it| it.on_link),
            false => least(|it| it.whole.lasting),
        };
        RoundTrip { lasting, peak: least(|it| it.whole.peak) }
    }
}

struct Probe {
    sent: Moment,
    answered: Option<Moment>,
    /// The first and the last of the later passes that found no answer.
    missed: Option<(Moment, Moment)>,
}

/// One lane's probes.
#[derive(Default)]
pub struct LinkProbe {
    /// The newest first.
    probes: VecDeque<Probe>,
    next_at: Moment,
    logged: Option<(ShardId, Moment)>,
}

impl LinkProbe {
    pub fn note_logged(&mut self, shard: ShardId, now: Moment) {
        self.logged = Some((shard, now));
    }

    /// For each pass, after its inputs. Returns whether the next probe is due.
    pub fn poll(&mut self, now: Moment) -> bool {
        let unanswered = self.probes.iter_mut().take_while(|it| it.answered.is_none());
        for probe in unanswered.filter(|it| it.sent < now) {
            probe.missed.get_or_insert((now, now)).1 = now;
        }
        now >= self.next_wake()
    }

    pub fn next_wake(&self) -> Moment {
        if self.logged.is_some() { self.next_at } else { Moment::NEVER }
    }

    /// Returns the shard whose other replicas are to be sent a probe now, unless the lane is idle.
    pub fn begin(&mut self, now: Moment) -> Option<ShardId> {
        self.next_at = now.next_multiple_of(PROBE_EVERY);
        self.probes.push_front(Probe { sent: now, answered: None, missed: None });
        self.probes.truncate(PROBES + 1);
        if self.logged.take_if(|(_, at)| now - *at > IDLE_AFTER).is_some() {
            self.probes.clear();
        }
        self.logged.map(|(shard, _)| shard)
    }

    pub fn note_answer(&mut self, sent: Moment, now: Moment) {
        if let Some(probe) = self.probes.iter_mut().find(|it| it.sent == sent) {
            probe.answered.get_or_insert(now);
        }
    }

    /// Of the probes before the one that has just begun. One with no answer counts with its age.
    pub fn finding(&self, now: Moment, leads: bool) -> Option<Finding> {
        let whole = self.summarise(|it| it.answered.unwrap_or(now) - it.sent)?;
        let on_link =
            self.summarise(|it| it.missed.map_or(Duration::ZERO, |(first, last)| last - first))?;
        Some(Finding { whole, on_link: on_link.lasting, leads })
    }

    fn summarise(&self, time: impl Fn(&Probe) -> Duration) -> Option<RoundTrip> {
        let mut times: Vec<_> = self.probes.iter().skip(1).map(time).collect();
        times.sort_unstable();
        let lasting = if times.len() == PROBES { times[1] } else { Duration::ZERO };
        Some(RoundTrip { lasting, peak: *times.get(times.len().saturating_sub(2))? })
    }
}

#[test]
fn a_keeper_is_as_slow_as_its_quickest_lane_that_has_work() {
    let keeper = RoundTrips::default();
    let report = |lane, ms: Option<u64>, leads| {
        let whole = ms.map(Duration::from_millis).map(|it| RoundTrip { lasting: it, peak: it });
        let found = whole.map(|whole| Finding { whole, on_link: Duration::from_millis(1), leads });
        keeper.report(lane, found).lasting.as_millis()
    };
    assert_eq!(report(0, Some(200), true), 1);
    assert_eq!(report(1, Some(50), false), 50);
    assert_eq!(report(2, Some(3), true), 3);
    assert_eq!(report(2, None, true), 50);
}
