//! How long a scheduler waits for a worker before it acts.
//!
//! A spare costs one more copy and loses nothing, so one is sent early. Giving up on a worker's
//! lookups repeats them, so that waits for a lag which no healthy worker shows. Giving up on
//! a whole crew means probing all that it held, so each time makes it wait longer for the next.

use std::time::Duration;

use twinrun_proto::Moment;

use crate::budget::Budget;
use crate::timing::{
    DOUBLING_LASTS, LEAST_FOR_LOOKUPS, LEAST_PATIENCE, LONGEST_ROUND_TRIP, MORE_FOR_CREWS,
    MOST_FOR_CREWS, MOST_PATIENCE,
};

const DOUBLINGS_FOR_CREWS: u32 = 4;
/// Patience settles where this share of the dispatches gets a spare,
const SPARE_SHARE: f64 = 0.02;
/// by steps of this much at each spare.
const STEP: f64 = 1.0 / 32.0;
/// The hard limit while it settles: a share of the dispatches, a burst, and a trickle each second.
const SPARE_LIMIT: (f64, f64, f64) = (0.1, 32.0, 20.0);

pub struct Patience {
    for_copies: Duration,
    /// A lag that is unusual even for a busy pool.
    unusual: Duration,
    /// Well over that unless the pool is calm, as the slowest of many copies passes it many times a second.
    for_chains: Duration,
    /// How long a batch takes to be answered, apart from its handlers.
    round_trip: Duration,
    spares: Budget,
    /// When every silent crew so far is forgotten.
    wary_until: Moment,
}

impl Patience {
    pub fn new() -> Self {
        let spares = Budget::new(SPARE_LIMIT.1, SPARE_LIMIT.2);
        Self {
            for_copies: LEAST_PATIENCE,
            unusual: LEAST_PATIENCE,
            for_chains: LEAST_PATIENCE,
            round_trip: Duration::ZERO,
            spares,
            wary_until: Moment::default(),
        }
    }

    /// How far a copy may lag behind its crew.
    pub fn for_copies(&self) -> Duration {
        self.for_copies
    }

    /// How far a copy may lag before all of a hot entity's open runs are begun again.
    pub fn for_chains(&self) -> Duration {
        self.for_chains
    }

    /// How long after a message is sent its answer is late.
    pub fn for_answers(&self) -> Duration {
        self.round_trip + self.for_copies
    }

    pub fn note_round_trip(&mut self, took: Duration) {
        self.round_trip = (self.round_trip * 15 + took.min(LONGEST_ROUND_TRIP)) / 16;
    }

    /// How long a worker that is performing lookups may ignore a ping.
    pub fn for_lookups(&self) -> Duration {
        LEAST_FOR_LOOKUPS.max(4 * self.unusual)
    }

    /// How long a whole crew may ignore a ping. It has hung, or its handlers compute for that long.
    pub fn for_crews(&self, doublings: u32) -> Duration {
        ((self.for_lookups() + MORE_FOR_CREWS) * (1 << doublings)).min(MOST_FOR_CREWS)
    }

    /// An attempt keeps those that it started with, so that one hang counts once.
    pub fn doublings(&self, now: Moment) -> u32 {
        (self.wary_until - now).as_secs().div_ceil(DOUBLING_LASTS.as_secs()) as u32
    }

    pub fn note_silent_crew(&mut self, now: Moment, doublings: u32) {
        let span = DOUBLING_LASTS * DOUBLINGS_FOR_CREWS.min(doublings + 1);
        self.wary_until = self.wary_until.max(now + span);
    }

    /// Takes each worker's worst recent lag. The median rises when all are busy, and a few bad
    /// workers cannot raise it.
    pub fn observe(&mut self, mut peaks: Vec<Duration>) {
        peaks.sort_unstable();
        let median = peaks.get(peaks.len() / 2).copied().unwrap_or_default();
        self.unusual = (median * 3 / 2).clamp(LEAST_PATIENCE, MOST_PATIENCE);
        self.for_chains = (median * 6).clamp(LEAST_PATIENCE, MOST_PATIENCE);
        self.scale(1.0);
    }

    pub fn count_dispatch(&mut self) {
        self.spares.earn(SPARE_LIMIT.0);
        if self.for_copies > LEAST_PATIENCE {
            self.scale(1.0 - STEP * SPARE_SHARE);
        }
    }

    /// Whether a copy that may yet answer can be given a spare.
    pub fn allows_spare(&mut self, now: Moment) -> bool {
        self.scale(1.0 + STEP);
        self.spares.spend(now)
    }

    fn scale(&mut self, factor: f64) {
        self.for_copies = self.for_copies.mul_f64(factor).clamp(LEAST_PATIENCE, self.unusual);
    }
}
