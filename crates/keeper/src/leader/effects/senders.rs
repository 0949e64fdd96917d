//! Finds the workers whose effects on one service fare far worse than their peers' do.
//!
//! A worker can damage requests after their last check, or hold wrong credentials. No other machine
//! sees that, and the service's answers are the only evidence.
//!
//! Each failure is a test of its sender, and a busy service has hundreds a second, so any fixed
//! significance level would accuse sound workers sooner or later. The level is therefore divided by
//! the number of recent tests (Bonferroni's correction), which bounds false accusations in each hour
//! at any rate. A sender is compared only with what its peers sent during the same time, so that a
//! change in the service itself is not held against the first worker to meet it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use twinrun_proto::{Moment, NodeId};

use super::timing::{AVOID_SENDER, FAILURES_FADE, SENDER_PATIENCE};

/// How many of a sender's latest attempts it is judged by, at most.
const OWN_ATTEMPTS: usize = 64;
/// The significance level that all the tests within [`FAILURES_FADE`] share.
const SIGNIFICANCE: f64 = 0.01;
/// When a service starts to fail, most of the hour's tests are yet to come. So each failure of a
/// peer during a sender's latest attempts is taken to announce this many, or one a minute.
const TESTS_FORESEEN: f64 = 60.0;
/// A sender with so few attempts within [`SENDER_PATIENCE`] has no evidence to spare.
const FEW_ATTEMPTS: usize = 4;
/// Each further attempt in that time multiplies the level by this,
const STRICTER: f64 = 0.5;
/// down to this share of it. Below that, `OWN_ATTEMPTS` might not hold enough evidence.
const STRICTEST: f64 = 1e-6;

#[derive(Default)]
pub struct Senders {
    /// Of all senders, since the coordinator took office.
    total: Tally,
    /// Counts each failure as one, and as exponentially less with its age at `last_failure`.
    recent_failures: f64,
    last_failure: Moment,
    records: BTreeMap<NodeId, Record>,
}

#[derive(Default)]
struct Record {
    attempts: VecDeque<Attempt>,
    avoided_until: Moment,
    offences: u32,
}

struct Attempt {
    is_success: bool,
    heard: Moment,
    total_before: Tally,
}

#[derive(Clone, Copy, Default)]
struct Tally {
    failures: u64,
    attempts: u64,
}

impl Senders {
    /// Returns how long this sender should be avoided, if at all.
    pub fn note(&mut self, now: Moment, sender: NodeId, is_success: bool) -> Option<Duration> {
        let is_far_worse = !is_success && self.test(now, sender);
        let own = &mut self.records.entry(sender).or_default().attempts;
        if own.len() == OWN_ATTEMPTS {
            own.pop_front();
        }
        own.push_back(Attempt { is_success, heard: now, total_before: self.total });
        self.total.count(is_success);
        if is_far_worse { self.avoid(now, sender) } else { None }
    }

    /// Whether a sender that has just failed is far worse than its peers. That failure is the reason
    /// for the test, so it is no evidence. Counting it would understate the chance of bad luck.
    fn test(&mut self, now: Moment, sender: NodeId) -> bool {
        let elapsed = now - std::mem::replace(&mut self.last_failure, now);
        let fade = (-elapsed.div_duration_f64(FAILURES_FADE)).exp();
        self.recent_failures = self.recent_failures * fade + 1.0;
        let record = self.records.entry(sender).or_default();
        let foreseen = TESTS_FORESEEN * record.failures_of_peers(self.total) as f64;
        let level = SIGNIFICANCE / self.recent_failures.max(foreseen) * record.strictness(now);

        // Its trouble may have begun with any of its failures.
        let mut own = Tally::default();
        record.attempts.iter().rev().any(|first| {
            own.count(first.is_success);
            let all = self.total.since(first.total_before);
            !first.is_success && chance_of(own, all) < level
        })
    }

    fn avoid(&mut self, now: Moment, sender: NodeId) -> Option<Duration> {
        // If most senders seem bad, the fault is more likely the service's.
        let others =
            self.records.iter().filter(|(id, it)| **id != sender && now < it.avoided_until);
        if 2 * (others.count() + 1) > self.records.len() {
            return None;
        }
        let record = self.records.get_mut(&sender)?;
        record.attempts.clear();
        // Otherwise these attempts were under way already, or a keeper has missed the message.
        if now >= record.avoided_until {
            record.avoided_until = now + AVOID_SENDER.pause(record.offences);
            record.offences += 1;
        }
        Some(record.avoided_until - now)
    }
}

impl Record {
    fn failures_of_peers(&self, total: Tally) -> u64 {
        let all = self.attempts.front().map_or(0, |it| total.since(it.total_before).failures);
        all - self.attempts.iter().filter(|it| !it.is_success).count() as u64
    }

    /// A busy sender gives evidence quickly, so it can be held to a far stricter level and still be
    /// found in time.
    fn strictness(&self, now: Moment) -> f64 {
        let recent = self.attempts.iter().filter(|it| now - it.heard < SENDER_PATIENCE).count();
        STRICTER.powi(recent.saturating_sub(FEW_ATTEMPTS) as i32).max(STRICTEST)
    }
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
