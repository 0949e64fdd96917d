//! Whether this lane should lead. An unfit one hands over, and campaigns late.

use std::collections::VecDeque;
use std::time::Duration;

use twinrun_proto::Moment;
use twinrun_replication::Health;
use twinrun_replication::timing::LEVEL_WITHIN;

use crate::round_trips::RoundTrip;

/// How long a lane that found its own data wrong stays unfit. It doubles with each repeat.
const FIRST_PENALTY: Duration = Duration::from_secs(10);
const LONGEST_PENALTY: Duration = Duration::from_secs(24 * 3600);
/// For this long after it was last caught, a lane is taken to be corrupt still.
const JUST_CAUGHT: Duration = Duration::from_secs(1);
/// How long a lane that has been a slow leader is given no shard back.
const FIRST_BACKOFF: Duration = Duration::from_secs(5);
/// A [`Backoff`] grows to this at most, and starts afresh once it has not been needed for as long.
const LONGEST_BACKOFF: Duration = Duration::from_secs(600);
/// A disk is only as slow as its quickest sync in this long, so that one hiccup moves no leader.
const SYNC_MEMORY: Duration = Duration::from_millis(400);
/// A single sync counts once it has taken this long. Saving a large store can hold one up for half as long,
/// and the two followers prove entries meanwhile.
const HUNG_SYNC: Duration = Duration::from_millis(1200);
/// Stalls and peaks of delay count against a process for this long.
const STALL_MEMORY: Duration = Duration::from_secs(3);
/// Fewer stalls than this say little of the next.
const LASTING_STALLS: usize = 3;

/// A wait that doubles with each repeat.
#[derive(Default)]
struct Backoff {
    ends: Moment,
    span: Duration,
}

impl Backoff {
    /// Returns false if it is under way already, and then does not prolong it.
    fn begin(&mut self, now: Moment, shortest: Duration) -> bool {
        if now < self.ends {
            return false;
        }
        let doubled =
            if now - self.ends < LONGEST_BACKOFF { self.span * 2 } else { Duration::ZERO };
        self.span = doubled.clamp(shortest, LONGEST_BACKOFF);
        self.ends = now + self.span;
        true
    }
}

#[derive(Default)]
pub struct Fitness {
    unfit_until: Moment,
    offences: u32,
    last_offence: Option<Moment>,
    caught_at: Option<Moment>,
    /// After a client's complaint, which proves nothing. One who only complains so moves the lead ever
    /// more seldom. Ignoring repeats would leave a corrupt lane leading.
    distrust: Backoff,
    after_slow_term: Backoff,
    pub round_trip: RoundTrip,
    /// The most that a sync and a round trip have taken of late, and when.
    peak: (Duration, Moment),
    /// In the last full window and in the present one.
    quickest_sync: (Duration, Duration),
    window_ends: Moment,
    /// How long a write has waited, if one still does.
    longest_wait: Duration,
    /// When each recent stall of the process ended, and how long it was.
    stalls: VecDeque<(Moment, Duration)>,
    pub is_draining: bool,
}

impl Fitness {
    pub fn is_fit(&self, now: Moment) -> bool {
        !self.is_draining && now >= self.unfit_until
    }

    pub fn is_distrusted(&self, now: Moment) -> bool {
        now < self.distrust.ends
    }

    /// What a replica tells its leader, and goes by itself.
    pub fn health(&self, now: Moment, is_fit: bool) -> Health {
        let fitness = match self.caught_at.is_some_and(|at| now - at < JUST_CAUGHT) {
            true => twinrun_replication::Fitness::Caught,
            false if is_fit => twinrun_replication::Fitness::Fit,
            false => twinrun_replication::Fitness::Unfit,
        };
        let recent = self.stalls.iter().filter(|(ended, _)| now - *ended <= STALL_MEMORY);
        let stalled = recent.clone().map(|(_, span)| *span).sum();
        let delay = self.sync_time()
            + self.round_trip.lasting
            + if recent.count() >= LASTING_STALLS { stalled } else { Duration::ZERO };
        let ms = |span: Duration| span.as_millis().try_into().unwrap_or(u16::MAX);
        let (delay_ms, peak_delay_ms) = (ms(delay), ms(self.peak.0 + stalled));
        let is_backed_off = now < self.after_slow_term.ends;
        Health { fitness, delay_ms, peak_delay_ms, is_backed_off, ..Health::default() }
    }

    /// No leader finds a replica level whose disk is slower than this.
    pub fn could_be_promoted(&self) -> bool {
        self.sync_time() < LEVEL_WITHIN
    }

    /// The lane was slow when it handed a shard over, or was deposed.
    pub fn note_slow_term(&mut self, now: Moment) {
        if self.after_slow_term.begin(now, FIRST_BACKOFF) {
            let (wait, sync, round_trip) =
                (self.after_slow_term.span, self.sync_time(), self.round_trip.lasting);
            tracing::info!(?wait, ?sync, ?round_trip, "a slow leader stays out of the lead");
        }
    }

    /// One fault often shows in several places at once, and those count as one offence.
    pub fn blame_self(&mut self, now: Moment) {
        self.caught_at = Some(now);
        if self.last_offence.is_none_or(|last| now - last > FIRST_PENALTY) {
            (self.offences, self.last_offence) = (self.offences.saturating_add(1), Some(now));
        }
        let span = (FIRST_PENALTY * (1 << (self.offences - 1).min(16))).min(LONGEST_PENALTY);
        self.unfit_until = self.unfit_until.max(now + span);
    }

    /// Returns false if it was distrusted already, which the complaint does not prolong.
    pub fn note_distrust(&mut self, now: Moment) -> bool {
        self.distrust.begin(now, FIRST_PENALTY)
    }

    /// `took` is how long a sync that has just ended took.
    pub fn note_disk(
        &mut self,
        now: Moment,
        took: Option<Duration>,
        oldest_unsynced: Option<Moment>,
    ) {
        if let Some(took) = took {
            let (_, quickest) = self.quickest_sync;
            self.quickest_sync.1 = quickest.min(took);
            if now >= self.window_ends {
                (self.quickest_sync, self.window_ends) = ((quickest, took), now + SYNC_MEMORY);
            }
            self.longest_wait = Duration::ZERO;
        }
        if let Some(since) = oldest_unsynced {
            self.longest_wait = self.longest_wait.max(now - since);
        }
        let delay = self.sync_time() + self.round_trip.peak;
        if delay >= self.peak.0 || now - self.peak.1 > STALL_MEMORY {
            self.peak = (delay, now);
        }
    }

    pub fn note_stall(&mut self, now: Moment, span: Duration) {
        while self.stalls.pop_front_if(|(ended, _)| now - *ended > STALL_MEMORY).is_some() {}
        self.stalls.push_back((now, span));
    }

    /// How long a sync takes here. Whether that is slow depends on what it takes elsewhere.
    fn sync_time(&self) -> Duration {
        let quickest = self.quickest_sync.0.min(self.quickest_sync.1);
        if self.longest_wait > HUNG_SYNC { self.longest_wait } else { quickest }
    }
}
