//! Poisson arrivals, as from many callers who know nothing of each other.

use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::Exp1;
use serde::{Deserialize, Serialize};

use super::mix::Dealer;
use super::{Operation, Workload};

/// The invocations offered in each second of a stage.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Schedule {
    /// Seconds at the first rate that come before the measured ones. They are audited too.
    pub warmup: u32,
    pub rates: Vec<u32>,
}

impl Schedule {
    pub fn steady(rate: u32, seconds: u32) -> Self {
        Self { warmup: 1, rates: Vec::new() }.then(rate, seconds)
    }

    #[must_use]
    pub fn then(mut self, rate: u32, seconds: u32) -> Self {
        self.rates.extend((0..seconds).map(|_| rate));
        self
    }

    pub fn highest_rate(&self) -> u32 {
        self.rates.iter().copied().max().unwrap_or(0)
    }

    /// With the warm-up.
    pub fn length(&self) -> Duration {
        self.warmup() + Duration::from_secs(self.rates.len() as u64)
    }

    pub fn warmup(&self) -> Duration {
        Duration::from_secs(self.warmup.into())
    }
}

/// One thread's operations, each with its time from the start of the warm-up.
pub struct Arrivals {
    dealer: Dealer,
    rng: ChaCha8Rng,
    /// Operations in each second, reads and warm-up included.
    rates: Vec<f64>,
    now: f64,
}

impl Arrivals {
    /// Streams with different numbers are independent, and `share` is this one's part of the rate.
    pub fn new(workload: &Workload, schedule: &Schedule, stream: u64, share: f64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(workload.seed);
        // Stream 0 picks the hot accounts.
        rng.set_stream(stream + 1);
        let scale = share * workload.arrivals_per_invocation();
        let warmup = schedule.rates.iter().take(1).cycle().take(schedule.warmup as usize);
        let rates = warmup.chain(&schedule.rates).map(|rate| f64::from(*rate) * scale).collect();
        Self { dealer: Dealer::new(workload), rng, rates, now: 0.0 }
    }
}

impl Iterator for Arrivals {
    type Item = (Duration, Operation);

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            let second = self.now.floor();
            let next =
                self.now + self.rng.sample::<f64, _>(Exp1) / self.rates.get(second as usize)?;
            // The process has no memory, so it may start afresh with each second's rate.
            self.now = next.min(second + 1.0);
            if next < second + 1.0 {
                return Some((Duration::from_secs_f64(next), self.dealer.deal(&mut self.rng)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Accounts, Kind, Mix};
    use super::*;

    #[test]
    fn each_second_gets_its_rate_with_reads_on_top() {
        let workload = Workload::new(Mix::Halvard, Accounts::new("a", 100).unwrap(), 5);
        let schedule = Schedule::steady(20_000, 1).then(0, 1).then(80_000, 1);
        let mut counts = [0.0_f64; 4];
        for stream in 0..2 {
            for (at, operation) in Arrivals::new(&workload, &schedule, stream, 0.5) {
                counts[at.as_secs() as usize] += f64::from(operation.kind != Kind::Read);
            }
        }
        for (found, expected) in counts.into_iter().zip([20_000.0, 20_000.0, 0.0, 80_000.0]) {
            assert!((found - expected).abs() <= expected * 0.02, "{counts:?}");
        }
    }
}
