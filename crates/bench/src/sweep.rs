//! Finds the highest rate at which p99 stays within the goal.

use crate::report::Figures;
use crate::{Bench, LATENCY_GOAL, Measured};

/// The search ends when the rates that held and failed are this close.
const PRECISION: f64 = 1.06;
const GROWTH: f64 = 1.5;
const LOWEST_RATE: u32 = 100;

impl Measured {
    pub fn is_sustained(&self) -> bool {
        self.tally.invocations().p99() <= LATENCY_GOAL
    }
}

/// The stage that a run is judged by: the fastest that was sustained, or else the slowest.
pub fn headline(stages: &[Measured]) -> &Measured {
    let rate = |stage: &&Measured| stage.schedule.highest_rate();
    let sustained = stages.iter().filter(|stage| stage.is_sustained()).max_by_key(rate);
    sustained.or(stages.iter().min_by_key(rate)).expect("a run has a stage")
}

/// Runs one stage, says how it went, and lets the cluster settle.
pub async fn step(bench: &Bench, rate: u32, seconds: u32) -> anyhow::Result<Measured> {
    let measured = bench.steady(rate, seconds).await?;
    eprintln!("{}", Figures::new(&measured, &bench.books.accounts).summary());
    bench.auditor().resolve_doubts().await?;
    Ok(measured)
}

pub async fn search(bench: &Bench, first: u32, seconds: u32) -> anyhow::Result<Vec<Measured>> {
    let (mut bounds, mut next, mut stages) = (Bounds::default(), Some(first), Vec::new());
    while let Some(rate) = next {
        let measured = step(bench, rate, seconds).await?;
        next = bounds.narrow(rate, measured.is_sustained());
        stages.push(measured);
    }
    Ok(stages)
}

/// The most that the cluster commits in a second, at any latency.
pub async fn capacity(bench: &Bench, first: u32) -> anyhow::Result<u32> {
    let (mut rate, mut most) = (first.max(LOWEST_RATE), 0);
    loop {
        let committed = (step(bench, rate, 2).await?.tally.committed() / 2) as u32;
        most = most.max(committed);
        if f64::from(committed) < 0.9 * f64::from(rate) {
            return Ok(most);
        }
        rate = (f64::from(rate) * GROWTH) as u32;
    }
}

#[derive(Default)]
struct Bounds {
    held: Option<f64>,
    failed: Option<f64>,
}

impl Bounds {
    /// Returns the rate to try next.
    fn narrow(&mut self, rate: u32, sustained: bool) -> Option<u32> {
        *(if sustained { &mut self.held } else { &mut self.failed }) = Some(rate.into());
        let next = match (self.held, self.failed) {
            (Some(held), Some(failed)) if failed / held <= PRECISION => return None,
            (Some(held), Some(failed)) => (held * failed).sqrt(),
            (Some(held), None) => (held * GROWTH).max(LOWEST_RATE.into()),
            (None, _) => f64::from(rate) / 2.0,
        };
        Some(next.round() as u32).filter(|next| *next >= LOWEST_RATE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn highest(first: u32, capacity: u32) -> Option<f64> {
        let (mut bounds, mut next) = (Bounds::default(), Some(first));
        while let Some(rate) = next {
            next = bounds.narrow(rate, rate <= capacity);
        }
        bounds.held
    }

    #[test]
    fn closes_in_from_either_side() {
        for first in [1, 20_000, 900_000] {
            assert!(
                (123_000.0 / PRECISION..=123_000.0).contains(&highest(first, 123_000).unwrap())
            );
        }
        assert_eq!(highest(20_000, 0), None);
    }
}
