//! Whether this lane should lead. An unfit one hands over, and campaigns late.

use std::collections::VecDeque;
use std::time::Duration;

use twinrun_proto::Moment;
use twinrun_replication::Health;

/// How long a lane that found its own data wrong stays unfit. It doubles with each repeat.
const FIRST_PENALTY: Duration = Duration::from_secs(10);
const LONGEST_PENALTY: Duration = Duration::from_secs(24 * 3600);
/// For this long after it was last caught, a lane is taken to be corrupt still.
const JUST_CAUGHT: Duration = Duration::from_secs(1);
/// The same after a client's complaint, which proves nothing. It doubles too, so that one who only
/// complains moves the lead ever more seldom. Ignoring repeats would leave a corrupt lane leading.
const LONGEST_DISTRUST: Duration = Duration::from_secs(600);
/// A disk is only as slow as its quickest sync in this long, so that one hiccup moves no leader.
const SYNC_MEMORY: Duration = Duration::from_millis(400);
/// Stalls count against a process for this long.
const STALL_MEMORY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Fitness {
    unfit_until: Moment,
    offences: u32,
    last_offence: Option<Moment>,
    caught_at: Option<Moment>,
    /// When the last complaint's penalty ends, and how long it is.
    distrust: (Moment, Duration),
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
        now < self.distrust.0
    }

    /// What a replica tells its leader, and goes by itself.
    pub fn health(&self, now: Moment, is_fit: bool) -> Health {
        let fitness = match self.caught_at.is_some_and(|at| now - at < JUST_CAUGHT) {
            true => twinrun_replication::Fitness::Caught,
            false if is_fit => twinrun_replication::Fitness::Fit,
            false => twinrun_replication::Fitness::Unfit,
        };
        let recent = self.stalls.iter().filter(|(ended, _)| now - *ended <= STALL_MEMORY);
        let stalls = recent.clone().count().try_into().unwrap_or(u8::MAX);
        let stalled = recent.map(|(_, span)| *span).sum();
        let ms = |span: Duration| span.as_millis().try_into().unwrap_or(u16::MAX);
        let (sync_ms, stall_ms) = (ms(self.sync_time()), ms(stalled));
        Health { fitness, sync_ms, stalls, stall_ms, ..Health::default() }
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
        if self.is_distrusted(now) {
            return false;
        }
        let (ended, last) = self.distrust;
        let doubled = if now - ended < LONGEST_DISTRUST { last * 2 } else { Duration::ZERO };
        let span = doubled.clamp(FIRST_PENALTY, LONGEST_DISTRUST);
        self.distrust = (now + span, span);
        true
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
    }

    pub fn note_stall(&mut self, now: Moment, span: Duration) {
        while self.stalls.pop_front_if(|(ended, _)| now - *ended > STALL_MEMORY).is_some() {}
        self.stalls.push_back((now, span));
    }

    /// How long a sync takes here. Whether that is slow depends on what it takes elsewhere.
    fn sync_time(&self) -> Duration {
        let quickest = self.quickest_sync.0.min(self.quickest_sync.1);
        if self.longest_wait > SYNC_MEMORY { self.longest_wait } else { quickest }
    }
}
