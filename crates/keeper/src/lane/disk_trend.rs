//! Tells how long a keeper's disk will last, and what fills it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use twinrun_proto::Moment;
use twinrun_proto::disk::{Table, Usage};
use twinrun_proto::disk_use::{DiskPart, DiskUse, PartUse};

use crate::replica::Replica;

const SAMPLE_EVERY: Duration = Duration::from_secs(60);
/// Fewer would show only how the log fills after a start.
const SAMPLES_MIN: usize = 30;
const SAMPLES_MAX: usize = 6 * 60;
const DAY_S: f64 = 86_400.0;

pub struct Sample {
    /// Of the whole disk.
    pub usage: Usage,
    /// Of one lane's stores.
    pub parts: BTreeMap<DiskPart, u64>,
}

pub fn bytes_by_part<'a>(replicas: impl Iterator<Item = &'a Replica>) -> BTreeMap<DiskPart, u64> {
    let mut parts = BTreeMap::new();
    for replica in replicas {
        for table in Table::ALL {
            *parts.entry(DiskPart::of(table)).or_default() += replica.table_bytes(table);
        }
    }
    parts
}

#[derive(Default)]
pub struct DiskTrend {
    /// Oldest first.
    samples: VecDeque<Sample>,
    sample_at: Moment,
}

impl DiskTrend {
    #[inline]
    pub fn poll(&mut self, now: Moment, sample: impl FnOnce() -> Option<Sample>) {
        if now >= self.sample_at {
            self.sample_at = now + SAMPLE_EVERY;
            self.samples.extend(sample());
            self.samples.drain(..self.samples.len().saturating_sub(SAMPLES_MAX));
        }
    }

    /// `None` if the disk is not filling, or has not been watched for long enough.
    pub fn time_until_full(&self) -> Option<Duration> {
        let Usage { used, size } = self.samples.back()?.usage;
        let growth = self.growth_per_second(|it| it.usage.used)?;
        Duration::try_from_secs_f64(size.saturating_sub(used) as f64 / growth).ok()
    }

    pub fn disk_use(&self, present: BTreeMap<DiskPart, u64>) -> DiskUse {
        let with_growth = |(part, bytes)| {
            let growth = self.growth_per_second(|it| it.parts.get(&part).copied().unwrap_or(0));
            (
                part,
                PartUse { bytes, growth_per_day: (growth.unwrap_or(0.0) * DAY_S).round() as u64 },
            )
        };
        present.into_iter().map(with_growth).collect()
    }

    /// Merges and expiry make the use go up and down, so this compares the least of the first third of
    /// the samples with the least of the last third.
    fn growth_per_second(&self, bytes: impl Fn(&Sample) -> u64) -> Option<f64> {
        let count = Some(self.samples.len()).filter(|count| *count >= SAMPLES_MIN)?;
        let third = count / 3;
        let least = |from| self.samples.range(from..from + third).map(&bytes).min();
        let growth = least(count - third)?.checked_sub(least(0)?)?;
        Some(growth as f64 / (SAMPLE_EVERY * (count - third) as u32).as_secs_f64())
    }
}

#[test]
fn each_part_has_its_own_growth() {
    let mut trend = DiskTrend::default();
    let parts =
        |minute: u64| BTreeMap::from([(DiskPart::History, 10 * minute), (DiskPart::States, 500)]);
    for minute in 0..60 {
        let (now, usage) = (Moment::default() + SAMPLE_EVERY * minute, Usage { used: 0, size: 1 });
        trend.poll(now, || Some(Sample { usage, parts: parts(minute.into()) }));
    }
    let found = trend.disk_use(parts(60));
    assert_eq!(found[&DiskPart::History], PartUse { bytes: 600, growth_per_day: 14_400 });
    assert_eq!(found[&DiskPart::States], PartUse { bytes: 500, growth_per_day: 0 });
}

#[test]
fn a_disk_fills_by_its_growth_and_not_by_its_ups_and_downs() {
    let minutes_left = |minutes: u64, used: fn(u64) -> u64| {
        let mut trend = DiskTrend::default();
        for minute in 0..minutes {
            let now = Moment::default() + SAMPLE_EVERY * minute as u32;
            let usage = Usage { used: used(minute), size: 100_000 };
            trend.poll(now, || Some(Sample { usage, parts: BTreeMap::new() }));
        }
        trend.time_until_full().map(|time| (time.as_secs_f64() / 60.0).round())
    };
    assert_eq!(minutes_left(1001, |minute| 10 * minute + minute % 8 * 500), Some(9000.0));
    assert_eq!(minutes_left(1000, |minute| minute % 8 * 500), None);
    assert_eq!(minutes_left(1000, |minute| 10 * minute.min(600)), None);
    assert_eq!(minutes_left(20, |minute| 10 * minute), None);
}
