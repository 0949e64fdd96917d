//! When each process was killed, which is the only excuse for a payment that nobody reports.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, SystemTime};

/// What a worker logs, with the effect's key, once a keeper has committed its report of a late answer.
const REPORTED: &str = "a late answer has been reported";
/// A worker that has not reported this long after the bank's answer is at fault, whether or not it then
/// dies. That allows for a pause of the worker, and then an election.
const TIME_TO_REPORT: Duration = Duration::from_secs(10);

#[derive(Clone, Default)]
pub struct Deaths {
    by_node: BTreeMap<String, Vec<Death>>,
    /// The lines of the workers' logs that say that a report is committed.
    reports: Vec<String>,
    /// For each effect, the workers that were seen to hold its claim, in order, and when each last was.
    senders: BTreeMap<String, Vec<(String, SystemTime)>>,
}

#[derive(Clone)]
struct Death {
    at: SystemTime,
    /// When the next process of that name was started.
    replaced: Option<SystemTime>,
}

impl Deaths {
    pub fn note_kill(&mut self, node: &str, at: SystemTime) {
        self.by_node.entry(node.into()).or_default().push(Death { at, replaced: None });
    }

    pub fn note_start(&mut self, node: &str, at: SystemTime) {
        for death in self.by_node.get_mut(node).into_iter().flatten() {
            death.replaced.get_or_insert(at);
        }
    }

    pub fn retain(&mut self, nodes: &[String]) {
        self.by_node.retain(|node, _| nodes.contains(node));
    }

    pub fn note_log(&mut self, log: &str) {
        self.reports.extend(log.lines().filter(|line| line.contains(REPORTED)).map(String::from));
    }

    /// `worker` had the effect's latest claim at some time since `at`.
    pub fn note_sender(&mut self, effect: String, worker: String, at: SystemTime) {
        let senders = self.senders.entry(effect).or_default();
        senders.pop_if(|(last, _)| *last == worker);
        senders.push((worker, at));
    }

    pub fn is_empty(&self) -> bool {
        self.by_node.is_empty()
    }

    /// Whether the very process that sent an effect, which the bank `held` for this time, died before
    /// it had reported the answer. What a process has written can arrive just after its death.
    ///
    /// The cluster names only the `last` sender, which may have made a repeat while the bank held the
    /// first request. So the first that was seen during that time is taken, if any was.
    pub fn silenced_sender(&self, last: &str, effect: &str, held: &Range<SystemTime>) -> bool {
        let mut seen = self.senders.get(effect).into_iter().flatten();
        let worker = seen.find(|(_, at)| *at > held.start).map_or(last, |(worker, _)| worker);
        let mut deaths = self.by_node.get(worker).into_iter().flatten();
        let of_sender = deaths.find(|death| death.replaced.is_none_or(|next| next > held.start));
        of_sender.is_some_and(|death| death.at < held.end + TIME_TO_REPORT)
            && !self.reports.iter().any(|line| line.contains(effect))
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
        let excuses = |deaths: &Deaths| deaths.silenced_sender("sender", "e1", &(at(100)..at(168)));
        deaths.note_log(&format!("WARN {REPORTED} effect=e2\nINFO another line effect=e1\n"));
        assert_eq!(excuses(&deaths), is_excused, "{killed}");
        // A death after the report is no excuse, however soon it follows the answer.
        deaths.note_log(&format!("WARN {REPORTED} effect=e1\n"));
        assert!(!excuses(&deaths), "{killed}");
    }
}

#[test]
fn the_death_of_a_worker_that_sent_an_earlier_or_a_later_attempt_is_no_excuse() {
    let at = |second| SystemTime::UNIX_EPOCH + Duration::from_secs(second);
    for (killed, is_excused) in [("earlier", false), ("sender", true), ("later", false)] {
        let mut deaths = Deaths::default();
        for (worker, second) in [("earlier", 99), ("sender", 101), ("sender", 129), ("later", 131)]
        {
            deaths.note_sender("e1".into(), worker.into(), at(second));
        }
        deaths.note_kill(killed, at(140));
        assert_eq!(
            deaths.silenced_sender("later", "e1", &(at(100)..at(168))),
            is_excused,
            "{killed}"
        );
    }
}
