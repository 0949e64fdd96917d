//! Decides which workers should send no effects, because theirs fare far worse than their peers' do.
//!
//! A worker can damage requests after their last check, or hold wrong credentials. No other machine
//! sees that, and the service's answers are the only evidence. No one test of them is both quick and
//! certain, so there are two:
//!
//! - A few failures raise a [`suspicion`]. The worker is passed over for a while, and nobody is told.
//!   That is often chance, and costs next to nothing, as any worker can send any effect.
//! - A [`proof`] takes about a dozen. Only then is the worker accused in the log.

mod proof;
mod suspicion;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use twinrun_proto::{Moment, NodeId};

use self::proof::Proofs;
use self::suspicion::Suspicions;
use super::timing::AVOID_SENDER;

/// A sender's offences are forgotten after so many attempts without another.
const PROBATION_ATTEMPTS: u32 = 64;

/// That a sender should be given no effects for a while.
#[derive(Clone, Copy, Debug)]
pub struct Avoidance {
    pub pause: Duration,
    /// Whether chance is ruled out.
    pub is_proven: bool,
}

#[derive(Default)]
pub struct Senders {
    suspicions: Suspicions,
    proofs: Proofs,
    standings: BTreeMap<NodeId, Standing>,
}

#[derive(Default)]
struct Standing {
    avoided_until: Moment,
    /// Whether there is a proof for that.
    is_accused: bool,
    /// How often it has been avoided since it last completed a probation.
    offences: u32,
    probation_left: u32,
}

impl Senders {
    /// Takes the result of one attempt, and says whether its sender should now be avoided.
    pub fn note(&mut self, now: Moment, sender: NodeId, is_success: bool) -> Option<Avoidance> {
        let is_suspect = self.suspicions.note(now, sender, is_success);
        let is_proven = self.proofs.note(sender, is_success);
        let standing = self.standings.entry(sender).or_default();
        standing.probation_left = standing.probation_left.saturating_sub(1);
        if standing.probation_left == 0 && now >= standing.avoided_until {
            standing.offences = 0;
        }
        if !(is_suspect || is_proven) || self.would_be_majority(now, sender, is_proven) {
            return None;
        }
        self.suspicions.forget(sender);
        if is_proven {
            self.proofs.forget(sender);
        }
        let pause = self.standings.get_mut(&sender)?.avoid(now, is_proven);
        Some(Avoidance { pause, is_proven })
    }

    /// If most senders seem bad, the fault is more likely the service's. Those that are only suspected
    /// do not count against a proof, or chance could keep a bad sender in.
    fn would_be_majority(&self, now: Moment, sender: NodeId, is_proven: bool) -> bool {
        let counts = |it: &Standing| now < it.avoided_until && (it.is_accused || !is_proven);
        let others = self.standings.iter().filter(|(id, it)| **id != sender && counts(it));
        2 * (others.count() + 1) > self.standings.len()
    }
}

impl Standing {
    /// Returns how long the sender is avoided from now on.
    fn avoid(&mut self, now: Moment, is_proven: bool) -> Duration {
        // Otherwise these attempts were under way already, or a keeper has missed the message.
        if now >= self.avoided_until {
            self.avoided_until = now + AVOID_SENDER.pause(self.offences);
            (self.offences, self.is_accused) = (self.offences + 1, false);
        }
        self.is_accused |= is_proven;
        self.probation_left = PROBATION_ATTEMPTS;
        self.avoided_until - now
    }
}

/// Adds an item to a queue that keeps only the latest `most`.
fn push<T>(queue: &mut VecDeque<T>, item: T, most: usize) {
    queue.push_back(item);
    if queue.len() > most {
        queue.pop_front();
    }
}
