//! Finds the workers whose effects on one service fare far worse than their peers' do.
//!
//! A worker can damage requests after their last check, or hold wrong credentials. No other machine
//! sees that, and the service's answers are the only evidence. Avoiding a sound sender costs next to
//! nothing, as any worker can send any effect, so the test is quick rather than certain.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use twinrun_proto::{Moment, NodeId};

use super::timing::AVOID_SENDER;

/// How many of a sender's latest attempts it is judged by.
const OWN_ATTEMPTS: usize = 8;
/// How many of everyone's latest attempts it is compared with.
const PEER_ATTEMPTS: usize = 64;
/// Fewer failures prove nothing, however well the peers do.
const LEAST_FAILURES: usize = 2;
/// A sender is avoided if the chance of faring so badly at its peers' failure rate is below this.
const CHANCE: f64 = 0.001;

#[derive(Default)]
pub struct Senders {
    latest: VecDeque<(NodeId, bool)>,
    records: BTreeMap<NodeId, Record>,
}

#[derive(Default)]
struct Record {
    successes: VecDeque<bool>,
    avoided_until: Moment,
    offences: u32,
}

impl Senders {
    /// Returns how long this sender should be avoided, if at all.
    pub fn note(&mut self, now: Moment, sender: NodeId, is_success: bool) -> Option<Duration> {
        push(&mut self.latest, (sender, is_success), PEER_ATTEMPTS);
        let own = &mut self.records.entry(sender).or_default().successes;
        push(own, is_success, OWN_ATTEMPTS);
        let peers = self.latest.iter().filter(|(peer, _)| *peer != sender).map(|(_, it)| *it);
        if is_success || !is_far_worse(tally(own.iter().copied()), tally(peers)) {
            return None;
        }
        // If most senders seem bad, the fault is more likely the service's.
        let others =
            self.records.iter().filter(|(id, it)| **id != sender && now < it.avoided_until);
        if 2 * (others.count() + 1) > self.records.len() {
            return None;
        }
        self.latest.retain(|(peer, _)| *peer != sender);
        let record = self.records.get_mut(&sender)?;
        record.successes.clear();
        // Otherwise these attempts were under way already, or a keeper has missed the message.
        if now >= record.avoided_until {
            record.avoided_until = now + AVOID_SENDER.pause(record.offences);
            record.offences += 1;
        }
        Some(record.avoided_until - now)
    }
}

fn push<T>(queue: &mut VecDeque<T>, item: T, most: usize) {
    queue.push_back(item);
    if queue.len() > most {
        queue.pop_front();
    }
}

/// The failures, and all attempts.
fn tally(successes: impl Iterator<Item = bool>) -> (usize, usize) {
    successes.fold((0, 0), |(failures, all), it| (failures + usize::from(!it), all + 1))
}

/// Bounds the chance of so many failures from above, by the ways to choose them.
fn is_far_worse((failures, attempts): (usize, usize), peers: (usize, usize)) -> bool {
    // The half failure keeps a short record of successes from counting as a perfect one.
    let rate = (peers.0 as f64 + 0.5) / (peers.1 as f64 + 1.0);
    let chance: f64 =
        (0..failures).map(|i| rate * (attempts - i) as f64 / (i + 1) as f64).product();
    failures >= LEAST_FAILURES && chance < CHANCE
}
