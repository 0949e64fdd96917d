//! Paces one shard's effects on one service, by the service's answers.
//!
//! Effects normally go out as they come. A pace is set when the service says that it is busy, when
//! it keeps failing, and when a backlog is released. It falls with each period in which the service
//! pushes back, grows with each in which it does not, and is lifted once nothing waits.

use std::time::Duration;

use twinrun_proto::Moment;
use twinrun_proto::admin::WaitReason;
use twinrun_shard::AttemptResult;

use super::timing::{
    CAUTION, DRAIN_RATE, LEAST_DRAIN_RATE, LONGEST_HOLD, PACE_BURST, PACE_MEMORY, PACE_PERIOD,
    PROBE_RATE, RAMP_START,
};

/// The circuit breaker opens after so many failures with no success between them.
const FAILURES: u32 = 16;
/// What the pace is multiplied by in one period.
const CUT: f64 = 0.7;
const CAUTIOUS_GROWTH: f64 = 1.05;
const GROWTH: f64 = 1.5;
/// A pace leaves this much room above the rate of new effects, so that a backlog always shrinks.
const HEADROOM: f64 = 1.25;

pub struct Pacer {
    /// How many shards share the service.
    shards: f64,
    /// Effects a second, or `None` if they are not paced.
    rate: Option<f64>,
    /// When the next effect may go.
    next: Moment,
    period: Period,
    /// Decisive answers a second, in the period before.
    answer_rate: f64,
    last_busy: Option<Moment>,
    failures: u32,
}

#[derive(Default)]
struct Period {
    began: Moment,
    issued: u32,
    answered: u32,
    was_cut: bool,
}

impl Pacer {
    pub fn new(now: Moment) -> Self {
        let period = Period { began: now, ..Period::default() };
        Self {
            shards: 1.0,
            rate: None,
            next: now,
            period,
            answer_rate: 0.0,
            last_busy: None,
            failures: 0,
        }
    }

    /// Starts again from a low pace, unless the pace is lower already.
    pub fn ramp_up(&mut self, now: Moment) {
        self.rate = Some(self.rate.unwrap_or(f64::MAX).min(self.start_rate()));
        self.next = self.next.max(now);
    }

    /// Call this before taking an allowance. `is_behind` says that effects wait for the pace.
    pub fn poll(&mut self, now: Moment, shards: u16, is_behind: bool) {
        self.shards = shards.max(1).into();
        let elapsed = now - self.period.began;
        if elapsed < PACE_PERIOD {
            return;
        }
        let ended = std::mem::replace(&mut self.period, Period { began: now, ..Period::default() });
        self.answer_rate = f64::from(ended.answered) / elapsed.as_secs_f64();
        let Some(rate) = self.rate.filter(|_| !ended.was_cut && !self.is_open()) else { return };
        if is_behind {
            let growth = if self.was_busy_within(now, CAUTION) { CAUTIOUS_GROWTH } else { GROWTH };
            let drain = (DRAIN_RATE / self.shards).max(LEAST_DRAIN_RATE);
            let new_effects = f64::from(ended.issued) / elapsed.as_secs_f64();
            self.rate = Some((rate * growth).min(HEADROOM * new_effects + drain));
        } else if !self.was_busy_within(now, PACE_MEMORY) && self.next <= now {
            self.rate = None;
        }
    }

    /// How many effects may go now.
    pub fn allowance(&self, now: Moment) -> usize {
        match self.rate {
            _ if now < self.next => 0,
            None => usize::MAX,
            Some(rate) => 1 + ((now - self.next).min(PACE_BURST).as_secs_f64() * rate) as usize,
        }
    }

    /// The pace, rounded up, if there is one.
    pub fn per_second(&self) -> Option<usize> {
        self.rate.map(|rate| rate.ceil() as usize)
    }

    pub fn ready_at(&self) -> Moment {
        self.next
    }

    /// Why effects would have to wait for it.
    pub fn reason(&self, now: Moment) -> Option<WaitReason> {
        self.rate.map(|_| match () {
            () if self.is_open() => WaitReason::CircuitOpen,
            () if self.was_busy_within(now, PACE_MEMORY) => WaitReason::ServiceBusy,
            () => WaitReason::RampUp,
        })
    }

    pub fn note_issued(&mut self) {
        self.period.issued += 1;
    }

    pub fn note_claimed(&mut self, now: Moment) {
        if let Some(rate) = self.rate {
            let unused = (now - self.next).saturating_sub(PACE_BURST);
            self.next = self.next + unused + Duration::from_secs_f64(1.0 / rate);
        }
    }

    pub fn note_result(&mut self, now: Moment, result: AttemptResult) {
        match result {
            AttemptResult::Succeeded | AttemptResult::Refused | AttemptResult::Reported => {
                self.period.answered += u32::from(result != AttemptResult::Reported);
                if self.is_open() {
                    (self.rate, self.next) = (Some(self.start_rate()), now);
                }
                self.failures = 0;
            }
            AttemptResult::Busy(pause) => {
                self.next = self.next.max(now + pause.min(LONGEST_HOLD));
                self.last_busy = Some(now);
                // One excess brings many such answers, and counts once.
                if !std::mem::replace(&mut self.period.was_cut, true) {
                    let first = self.answer_rate.max(self.start_rate());
                    self.rate = Some(self.rate.map_or(first, |rate| (rate * CUT).max(PROBE_RATE)));
                }
            }
            AttemptResult::Failed { is_repeat: true } => {}
            AttemptResult::Failed { is_repeat: false } => {
                self.failures = self.failures.saturating_add(1);
                if self.failures == FAILURES {
                    tracing::warn!("a service's circuit breaker opens");
                    self.rate = Some(PROBE_RATE);
                }
            }
        }
    }

    /// Whether an attempt has failed since the service last answered, or it has lately been busy.
    pub fn is_failing(&self, now: Moment) -> bool {
        self.failures > 0 || self.was_busy_within(now, PACE_MEMORY)
    }

    fn is_open(&self) -> bool {
        self.failures >= FAILURES
    }

    fn was_busy_within(&self, now: Moment, span: Duration) -> bool {
        self.last_busy.is_some_and(|at| now - at < span)
    }

    fn start_rate(&self) -> f64 {
        (RAMP_START / self.shards).max(2.0 * PROBE_RATE)
    }
}
