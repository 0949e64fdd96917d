//! Limits how often something with a fixed cost is done, so that work gathers into batches under load.

use std::time::{Duration, Instant};

/// A token bucket. Its burst lets the few steps of a lone call pass without a pause.
#[derive(Clone, Copy, Debug)]
pub struct Throttle {
    interval: Duration,
    /// When the bucket is full again.
    full_at: Option<Instant>,
}

impl Throttle {
    const BURST: u32 = 8;

    pub fn new(interval: Duration) -> Self {
        Self { interval, full_at: None }
    }

    pub fn set_interval(&mut self, interval: Duration) {
        self.interval = interval;
    }

    /// When there is next a token, if there is none now.
    pub fn blocked_until(&self, now: Instant) -> Option<Instant> {
        let at = self.full_at?.checked_sub(self.interval * (Self::BURST - 1))?;
        (at > now && !self.interval.is_zero()).then_some(at)
    }

    pub fn spend(&mut self, now: Instant) {
        self.spend_for(now, self.interval);
    }

    /// For a step that is to use up more time than the interval.
    pub fn spend_for(&mut self, now: Instant, time: Duration) {
        // Steps that were taken without a token run up no debt, or one pause would pay for them all.
        let last_token = now + self.interval * (Self::BURST - 1);
        self.full_at = Some(self.full_at.map_or(now, |at| at.clamp(now, last_token)) + time);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    /// How many of 1,000 tries pass, if they come `apart`.
    fn passed(apart: Duration) -> usize {
        let (mut throttle, start) = (Throttle::new(MILLISECOND), Instant::now());
        let passes = |nth: &u32| {
            let now = start + apart * *nth;
            throttle.blocked_until(now).is_none().then(|| throttle.spend(now)).is_some()
        };
        (0..1000).filter(passes).count()
    }

    #[test]
    fn only_a_stream_that_is_faster_than_the_interval_waits() {
        assert_eq!(passed(MILLISECOND), 1000);
        assert_eq!(passed(Duration::ZERO), 8);
        assert_eq!(passed(MILLISECOND / 10), 8 + 99);
    }

    /// A lane passes without a rest while it follows, and begins to rest once it leads.
    #[test]
    fn steps_that_did_not_wait_are_not_made_up_for_later() {
        let (mut throttle, mut now) = (Throttle::new(MILLISECOND), Instant::now());
        for _ in 0..10_000 {
            now += MILLISECOND;
            throttle.spend_for(now, MILLISECOND * 2);
        }
        assert_eq!(throttle.blocked_until(now).map(|at| at - now), Some(MILLISECOND * 2));
    }
}
