//! When each process was killed, which is the only excuse for a payment that nobody reports.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, SystemTime};

/// A worker that lives this long after the bank's answer has reported it. That allows for a pause of
/// the worker, and then an election.
const TIME_TO_REPORT: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct Deaths(BTreeMap<String, Vec<Death>>);

#[derive(Clone)]
struct Death {
    at: SystemTime,
    /// When the next process of that name was started.
    replaced: Option<SystemTime>,
}

impl Deaths {
    pub fn note_kill(&mut self, node: &str, at: SystemTime) {
        self.0.entry(node.into()).or_default().push(Death { at, replaced: None });
    }

    pub fn note_start(&mut self, node: &str, at: SystemTime) {
        for death in self.0.get_mut(node).into_iter().flatten() {
            death.replaced.get_or_insert(at);
        }
    }

    pub fn retain(&mut self, nodes: &[String]) {
        self.0.retain(|node, _| nodes.contains(node));
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether the very process that sent a request, which the bank `held` for this time, died before
    /// it could report the answer. What a process has written can arrive just after its death.
    pub fn silenced_sender(&self, worker: &str, held: &Range<SystemTime>) -> bool {
        let mut deaths = self.0.get(worker).into_iter().flatten();
        let of_sender = deaths.find(|death| death.replaced.is_none_or(|next| next > held.start));
        of_sender.is_some_and(|death| death.at < held.end + TIME_TO_REPORT)
    }
}

#[test]
fn only_the_senders_death_between_its_claim_and_its_report_is_an_excuse() {
    let at = |second| SystemTime::UNIX_EPOCH + Duration::from_secs(second);
    for (worker, killed, started, is_excused) in [
        ("sender", 130, 131, true),
        ("sender", 169, 170, true),
        ("sender", 99, 101, true),
        ("sender", 98, 99, false),
        ("sender", 180, 181, false),
        ("another", 130, 131, false),
    ] {
        let mut deaths = Deaths::default();
        deaths.note_kill(worker, at(killed));
        deaths.note_start(worker, at(started));
        assert_eq!(deaths.silenced_sender("sender", &(at(100)..at(168))), is_excused, "{killed}");
    }
}
