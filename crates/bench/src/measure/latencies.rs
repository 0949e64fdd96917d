//! A histogram in which an error is an infinite latency.

use std::fmt;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize, Serializer};

/// A latency, which may be infinite.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Millis(pub f64);

impl Millis {
    pub const INFINITE: Self = Self(f64::INFINITY);

    pub fn worst(all: impl IntoIterator<Item = Self>) -> Self {
        Self(all.into_iter().fold(0.0, |worst, next| next.0.max(worst)))
    }
}

impl From<Duration> for Millis {
    fn from(duration: Duration) -> Self {
        Self(duration.as_micros() as f64 / 1000.0)
    }
}

impl fmt::Display for Millis {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let decimals = if self.0 < 100.0 { 2 } else { 0 };
        f.pad(&format!("{:.decimals$}", self.0))
    }
}

impl Serialize for Millis {
    /// JSON has no infinity, and `null` would pass as "within the limit" in jq and JavaScript.
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_f64(self.0.min(1e308))
    }
}

/// Quantiles are rounded up, by less than 1%.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(into = "Stored", from = "Stored")]
pub struct Latencies {
    micros: Histogram<u64>,
    errors: u64,
}

impl Default for Latencies {
    fn default() -> Self {
        Self { micros: Histogram::new(2).expect("2 digits are supported"), errors: 0 }
    }
}

impl Latencies {
    pub fn record(&mut self, latency: Duration) {
        self.record_many(latency.as_micros() as u64, 1);
    }

    pub fn record_error(&mut self) {
        self.errors += 1;
    }

    pub fn merge(&mut self, other: &Self) {
        self.micros.add(&other.micros).expect("the histogram grows");
        self.errors += other.errors;
    }

    pub fn sum<'a>(all: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut sum = Self::default();
        all.into_iter().for_each(|next| sum.merge(next));
        sum
    }

    /// Errors included.
    pub fn count(&self) -> u64 {
        self.micros.len() + self.errors
    }

    pub fn errors(&self) -> u64 {
        self.errors
    }

    /// 0 if nothing was recorded.
    pub fn quantile(&self, quantile: f64) -> Millis {
        let rank = (quantile * self.count() as f64).ceil() as u64;
        if rank > self.micros.len() {
            return Millis::INFINITE;
        }
        let mut seen = 0;
        let bucket = self.micros.iter_recorded().find(|bucket| {
            seen += bucket.count_at_value();
            seen >= rank
        });
        Duration::from_micros(bucket.map_or(0, |bucket| bucket.value_iterated_to())).into()
    }

    pub fn p99(&self) -> Millis {
        self.quantile(0.99)
    }

    /// Of the calls that had no error.
    pub fn answered(&self) -> Self {
        Self { errors: 0, ..self.clone() }
    }

    fn record_many(&mut self, micros: u64, count: u64) {
        self.micros.record_n(micros, count).expect("the histogram grows");
    }
}

#[derive(Serialize, Deserialize)]
struct Stored {
    buckets: Vec<(u64, u64)>,
    errors: u64,
}

impl From<Latencies> for Stored {
    fn from(Latencies { micros, errors }: Latencies) -> Self {
        let buckets = micros.iter_recorded().map(|b| (b.value_iterated_to(), b.count_at_value()));
        Self { buckets: buckets.collect(), errors }
    }
}

impl From<Stored> for Latencies {
    fn from(Stored { buckets, errors }: Stored) -> Self {
        let mut latencies = Self { errors, ..Self::default() };
        buckets.into_iter().for_each(|(micros, count)| latencies.record_many(micros, count));
        latencies
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn errors_rank_above_every_latency() {
        let mut latencies = Latencies::default();
        (1..=990).for_each(|micros| latencies.record(Duration::from_micros(micros * 10)));
        (0..10).for_each(|_| latencies.record_error());
        assert!((5.0..5.05).contains(&latencies.quantile(0.5).0));
        assert!((9.9..10.0).contains(&latencies.p99().0));
        assert_eq!(latencies.quantile(0.999), Millis::INFINITE);
        latencies.record_error();
        assert_eq!(latencies.p99(), Millis::INFINITE);
    }

    #[test]
    fn infinity_is_a_large_number_in_json() {
        let text = serde_json::to_string(&Millis::INFINITE).unwrap();
        assert!(serde_json::from_str::<f64>(&text).unwrap() > 1e300);
    }
}
