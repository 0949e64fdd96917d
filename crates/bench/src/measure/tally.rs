//! Counts a stage's replies, second by second and handler by handler.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Latencies, Millis, Watch};
use crate::reply::Reply;
use crate::workload::{Account, Kind, Operation, Schedule};

/// Causes quote the cluster's messages, so they need a bound.
const MAX_CAUSES: usize = 32;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tally {
    warmup: Duration,
    pub seconds: Vec<Second>,
    pub by_kind: BTreeMap<Kind, Latencies>,
    pub declined: u64,
    /// By cause. Unlike the other figures, these include reads and the warm-up.
    pub errors: BTreeMap<String, u64>,
    /// How long "overloaded" took to arrive.
    pub refusals: Latencies,
    /// How late the generator sent. This is part of every latency.
    pub send_lag: Latencies,
    /// The longest that an account waited for an answer of any kind.
    pub longest_wait: (Duration, Account),
    pub watch: Option<Watch>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    /// Of the invocations that were due to be sent in this second.
    pub latencies: Latencies,
    /// Successes that arrived in this second. A cluster that falls behind gets no credit for later.
    pub committed: u64,
}

impl Tally {
    pub fn new(schedule: &Schedule, watch: Option<Watch>) -> Self {
        Self {
            warmup: schedule.warmup(),
            seconds: vec![Second::default(); schedule.rates.len()],
            by_kind: BTreeMap::new(),
            declined: 0,
            errors: BTreeMap::new(),
            refusals: Latencies::default(),
            send_lag: Latencies::default(),
            longest_wait: (Duration::ZERO, 0),
            watch,
        }
    }

    /// Both times count from the start of the warm-up.
    pub fn record(&mut self, operation: &Operation, reply: &Reply, due: Duration, ended: Duration) {
        let waited = ended.saturating_sub(due);
        if let Some(cause) = reply.error() {
            self.count_errors(cause, 1);
        }
        let Some(ended) = ended.checked_sub(self.warmup) else { return };
        if let (Reply::Committed { .. }, Some(second)) =
            (reply, self.seconds.get_mut(ended.as_secs() as usize))
        {
            second.committed += 1;
        }
        let Some(due) = due.checked_sub(self.warmup) else { return };
        let note = |latencies: &mut Latencies| match reply.error() {
            None => latencies.record(waited),
            Some(_) => latencies.record_error(),
        };
        note(self.by_kind.entry(operation.kind).or_default());
        self.longest_wait = self.longest_wait.max((waited, operation.account));
        if matches!(operation.kind, Kind::Read | Kind::Lookup) {
            return;
        }
        let second = (due.as_secs() as usize).min(self.seconds.len() - 1);
        note(&mut self.seconds[second].latencies);
        match reply {
            Reply::Declined => self.declined += 1,
            Reply::Overloaded => self.refusals.record(waited),
            _ => {}
        }
        if let Some(watch) = &mut self.watch {
            let served = matches!(reply, Reply::Committed { .. }).then_some(ended);
            watch.observe(operation, second, served, note);
        }
    }

    pub fn merge(&mut self, other: &Self) {
        for (mine, theirs) in self.seconds.iter_mut().zip(&other.seconds) {
            mine.latencies.merge(&theirs.latencies);
            mine.committed += theirs.committed;
        }
        for (kind, theirs) in &other.by_kind {
            self.by_kind.entry(*kind).or_default().merge(theirs);
        }
        other.errors.iter().for_each(|(cause, count)| self.count_errors(cause, *count));
        self.declined += other.declined;
        self.refusals.merge(&other.refusals);
        self.send_lag.merge(&other.send_lag);
        self.longest_wait = self.longest_wait.max(other.longest_wait);
        if let (Some(mine), Some(theirs)) = (&mut self.watch, &other.watch) {
            mine.merge(theirs);
        }
    }

    pub fn invocations(&self) -> Latencies {
        Latencies::sum(self.seconds.iter().map(|second| &second.latencies))
    }

    pub fn committed(&self) -> u64 {
        self.seconds.iter().map(|second| second.committed).sum()
    }

    pub fn error_count(&self) -> u64 {
        self.errors.values().sum()
    }

    pub fn worst_second_p99(&self) -> Millis {
        Millis::worst(self.seconds.iter().map(|second| second.latencies.p99()))
    }

    fn count_errors(&mut self, cause: &str, count: u64) {
        let full = self.errors.len() >= MAX_CAUSES;
        match self.errors.get_mut(cause) {
            Some(total) => *total += count,
            None => {
                *self.errors.entry(if full { "other" } else { cause }.into()).or_default() += count
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_stall_is_charged_to_the_second_in_which_requests_were_due() {
        let schedule = Schedule::steady(100, 3);
        let (mut tally, mut other) = (Tally::new(&schedule, None), Tally::new(&schedule, None));
        let (deposit, done) =
            (Operation::new(Kind::Deposit, 4, None, 1), Reply::Committed { payout: None });
        let ms = Duration::from_millis;
        tally.record(&deposit, &done, ms(100), ms(900));
        tally.record(&deposit, &done, ms(1500), ms(3500));
        other.record(&deposit, &done, ms(3900), ms(4100));
        other.record(
            &Operation::new(Kind::Read, 4, None, 0),
            &Reply::Overloaded,
            ms(2000),
            ms(2001),
        );
        tally.merge(&other);

        let p99s: Vec<_> =
            tally.seconds.iter().map(|s| (s.latencies.p99().0 / 100.0) as u32).collect();
        assert_eq!(p99s, [20, 0, 2]);
        assert_eq!(tally.seconds.iter().map(|s| s.committed).collect::<Vec<_>>(), [0, 0, 1]);
        assert_eq!(tally.longest_wait, (ms(2000), 4));
        assert_eq!((tally.invocations().count(), tally.error_count()), (2, 1));
    }
}
