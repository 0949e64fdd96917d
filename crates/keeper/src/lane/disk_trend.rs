//! Tells how long a keeper's disk will last.

use std::collections::VecDeque;
use std::time::Duration;

use twinrun_proto::Moment;
use twinrun_proto::disk::Usage;

const SAMPLE_EVERY: Duration = Duration::from_secs(60);
/// Fewer would show only how the log fills after a start.
const SAMPLES_MIN: usize = 30;
const SAMPLES_MAX: usize = 6 * 60;

#[derive(Default)]
pub struct DiskTrend {
    /// Oldest first.
    samples: VecDeque<Usage>,
    sample_at: Moment,
}

impl DiskTrend {
    #[inline]
    pub fn poll(&mut self, now: Moment, usage: impl FnOnce() -> Option<Usage>) {
        if now >= self.sample_at {
            self.sample_at = now + SAMPLE_EVERY;
            self.samples.extend(usage());
            self.samples.drain(..self.samples.len().saturating_sub(SAMPLES_MAX));
        }
    }

    /// `None` if the disk is not filling, or has not been watched for long enough.
    ///
    /// Merges and expiry make the use go up and down, so this compares the least of the first third of
    /// the samples with the least of the last third.
    pub fn time_until_full(&self) -> Option<Duration> {
        let (count, third) = (self.samples.len(), self.samples.len() / 3);
        let last = self.samples.back().filter(|_| count >= SAMPLES_MIN)?;
        let least = |from| self.samples.range(from..from + third).map(|it| it.used).min();
        let growth = least(count - third)?.checked_sub(least(0)?)?;
        let periods = last.size.saturating_sub(last.used) as f64 / growth as f64;
        let period = SAMPLE_EVERY * (count - third) as u32;
        Duration::try_from_secs_f64(periods * period.as_secs_f64()).ok()
    }
}

#[test]
fn a_disk_fills_by_its_growth_and_not_by_its_ups_and_downs() {
    let minutes_left = |minutes: u64, used: fn(u64) -> u64| {
        let mut trend = DiskTrend::default();
        for minute in 0..minutes {
            let now = Moment::default() + SAMPLE_EVERY * minute as u32;
            trend.poll(now, || Some(Usage { used: used(minute), size: 100_000 }));
        }
        trend.time_until_full().map(|time| (time.as_secs_f64() / 60.0).round())
    };
    assert_eq!(minutes_left(1001, |minute| 10 * minute + minute % 8 * 500), Some(9000.0));
    assert_eq!(minutes_left(1000, |minute| minute % 8 * 500), None);
    assert_eq!(minutes_left(1000, |minute| 10 * minute.min(600)), None);
    assert_eq!(minutes_left(20, |minute| 10 * minute), None);
}
