//! The quick test of a sender, for which two to six failures are enough. On a service that often
//! refuses, some sound sender fails it every few minutes.

use std::collections::{BTreeMap, VecDeque};

use twinrun_proto::{Moment, NodeId};

use super::push;
use crate::leader::effects::timing::FAILURES_FADE;

/// How many of a sender's latest attempts it is judged by.
const OWN_ATTEMPTS: usize = 8;
/// How many of everyone's latest attempts it is compared with.
const PEER_ATTEMPTS: usize = 64;
/// Fewer failures mean nothing, however well the peers do.
const LEAST_FAILURES: usize = 2;
/// A sender is suspected if the chance of faring so badly at its peers' failure rate is below this.
/// Each failure is one such test, so if there are several a second they share it.
const CHANCE: f64 = 0.001;

#[derive(Default)]
pub struct Suspicions {
    /// Counts each failure as one, and as exponentially less with its age at `last_failure`.
    recent_failures: f64,
    last_failure: Moment,
    /// Whether each of the latest attempts succeeded.
    of_all: VecDeque<(NodeId, bool)>,
    of_each: BTreeMap<NodeId, VecDeque<bool>>,
}

impl Suspicions {
    /// Returns whether this attempt makes its sender a suspect.
    pub fn note(&mut self, now: Moment, sender: NodeId, is_success: bool) -> bool {
        push(&mut self.of_all, (sender, is_success), PEER_ATTEMPTS);
        let own = self.of_each.entry(sender).or_default();
        push(own, is_success, OWN_ATTEMPTS);
        if is_success {
            return false;
        }
        let elapsed = now - std::mem::replace(&mut self.last_failure, now);
        let fade = (-elapsed.div_duration_f64(FAILURES_FADE)).exp();
        self.recent_failures = self.recent_failures * fade + 1.0;
        let failures_per_s = self.recent_failures / FAILURES_FADE.as_secs_f64();
        // It is squared because, among many tests, some meet peers that have had a lucky run.
        let level = CHANCE / failures_per_s.max(1.0).powi(2);

        let own = tally(own.iter().copied());
        let peers = self.of_all.iter().filter(|(peer, _)| *peer != sender).map(|(_, it)| *it);
        own.0 >= LEAST_FAILURES && chance_of(own, tally(peers)) < level
    }

    /// Drops the attempts of a sender that is being avoided, so that they neither count twice nor
    /// hide another bad sender.
    pub fn forget(&mut self, sender: NodeId) {
        self.of_all.retain(|(peer, _)| *peer != sender);
        self.of_each.remove(&sender);
    }
}

/// The failures, and all attempts.
fn tally(successes: impl Iterator<Item = bool>) -> (usize, usize) {
    successes.fold((0, 0), |(failures, all), it| (failures + usize::from(!it), all + 1))
}

/// Bounds the chance of so many failures from above, by the ways to choose them.
fn chance_of((failures, attempts): (usize, usize), peers: (usize, usize)) -> f64 {
    // The half failure keeps a short record of successes from counting as a perfect one.
    let rate = (peers.0 as f64 + 0.5) / (peers.1 as f64 + 1.0);
    (0..failures).map(|i| rate * (attempts - i) as f64 / (i + 1) as f64).product()
}
