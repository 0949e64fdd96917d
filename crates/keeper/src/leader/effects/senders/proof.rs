//! The certain test of a sender.
//!
//! A sender is compared only with what its peers sent during the same time, so that a change in the
//! service itself is not held against the first worker to meet it.

use std::collections::{BTreeMap, VecDeque};

use twinrun_proto::NodeId;

use super::push;

/// How many of a sender's latest attempts it is judged by, at most.
const OWN_ATTEMPTS: usize = 64;
/// Each failure is a test of its sender. At 1,000 failures a second, a sound sender reaches this
/// significance level about once in 30 years.
const SIGNIFICANCE: f64 = 1e-12;

#[derive(Default)]
pub struct Proofs {
    /// Of all senders, since the coordinator took office.
    total: Tally,
    attempts: BTreeMap<NodeId, VecDeque<Attempt>>,
}

struct Attempt {
    is_success: bool,
    total_before: Tally,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    failures: u64,
    attempts: u64,
}

impl Proofs {
    /// Returns whether this attempt's sender is far worse than its peers, beyond chance.
    pub fn note(&mut self, sender: NodeId, is_success: bool) -> bool {
        let own = self.attempts.entry(sender).or_default();
        // This failure is the reason for the test, so it is no evidence. Counting it would
        // understate the chance of bad luck.
        let is_proven = !is_success && is_far_worse(own, self.total);
        push(own, Attempt { is_success, total_before: self.total }, OWN_ATTEMPTS);
        self.total.count(is_success);
        is_proven
    }

    /// Drops the attempts of a sender that has been accused, so that they do not count twice.
    pub fn forget(&mut self, sender: NodeId) {
        self.attempts.remove(&sender);
    }
}

/// A sender's trouble may have begun with any of its failures, so each is tried as the first.
fn is_far_worse(attempts: &VecDeque<Attempt>, total: Tally) -> bool {
    let mut own = Tally::default();
    attempts.iter().rev().any(|first| {
        own.count(first.is_success);
        !first.is_success && chance_of(own, total.since(first.total_before)) < SIGNIFICANCE
    })
}

impl Tally {
    fn count(&mut self, is_success: bool) {
        self.failures += u64::from(!is_success);
        self.attempts += 1;
    }

    fn since(self, earlier: Self) -> Self {
        Self {
            failures: self.failures - earlier.failures,
            attempts: self.attempts - earlier.attempts,
        }
    }
}

/// The chance that `own` has so many of the failures in `all`, which includes it, if they fall at
/// random. This bounds Fisher's exact test from above, by the ways to choose the failed attempts.
fn chance_of(own: Tally, all: Tally) -> f64 {
    let ratio = |above: u64, below: u64| above as f64 / below as f64;
    let factor = |i| ratio(own.attempts - i, i + 1) * ratio(all.failures - i, all.attempts - i);
    (0..own.failures).map(factor).product()
}
