//! What a run did, and the verdict on it.

use std::collections::{BTreeMap, HashSet};
use std::fmt;

use serde::Serialize;
use twinrun_check::{Answer, History, Operation};

use super::Options;
use super::findings::Findings;
use super::nemesis::Harm;

#[derive(Debug, Serialize)]
pub struct Report {
    pub seed: u64,
    pub seconds: u64,
    pub copies: usize,
    /// IDs that reached their outcome.
    pub invocations: usize,
    pub invocations_per_s: u64,
    /// Every exchange about an ID, repeats and recalls included, by its answer.
    pub answers: BTreeMap<&'static str, u64>,
    pub reads: usize,
    /// Those that committed.
    pub atomic_payments: usize,
    pub reads_of_several: usize,
    pub feed_commits: usize,
    pub bank_requests: usize,
    /// Payouts that were listed as unknown, and settled from the bank's log.
    pub settled: usize,
    #[serde(flatten)]
    pub harm: Harm,
    pub violations: u64,
    /// The first few violations.
    pub details: Vec<String>,
}

impl Report {
    pub(super) fn new(options: &Options, history: &History, harm: Harm, found: &Findings) -> Self {
        let checked = twinrun_check::check(history);
        let mut details = found.described();
        details.extend(checked.violations.iter().map(ToString::to_string));
        let mut answers = BTreeMap::new();
        history.calls.iter().for_each(|call| *answers.entry(kind(&call.answer)).or_default() += 1);
        let ended = history.calls.iter().filter(|call| call.answer.is_final());
        let invocations = ended.map(|call| &call.key).collect::<HashSet<_>>().len();
        let paid = history.calls.iter().filter(|call| {
            matches!(
                (&call.operation, &call.answer),
                (Operation::Pay { .. }, Answer::Committed { .. })
            )
        });
        Self {
            seed: options.seed,
            seconds: options.duration.as_secs(),
            copies: history.copies,
            invocations,
            invocations_per_s: (invocations as f64 / options.duration.as_secs_f64()) as u64,
            answers,
            reads: history.reads.len(),
            atomic_payments: paid.map(|call| &call.key).collect::<HashSet<_>>().len(),
            reads_of_several: history.snapshots.len(),
            feed_commits: history.feed.as_ref().map_or(0, Vec::len),
            bank_requests: history.bank.len(),
            settled: history.settlements.len(),
            harm,
            violations: found.count() + checked.failures.values().sum::<u64>(),
            details,
        }
    }
}

fn kind(answer: &Answer) -> &'static str {
    match answer {
        Answer::Committed { delivered: false, .. } => "committed_with_send_pending",
        Answer::Committed { commit, .. } if commit.attempts > 1 => "committed_on_retry",
        Answer::Committed { .. } => "committed",
        Answer::Declined { .. } => "declined",
        Answer::Diverged { .. } => "diverged",
        Answer::Failed => "handler_failed",
        Answer::Cancelled => "cancelled",
        Answer::Underway => "too_late_to_cancel",
        Answer::Expired => "key_expired",
        Answer::KeyReused => "key_reused",
        Answer::NotRun => "overloaded",
        Answer::Unused => "not_found",
        Answer::Unknown => "unavailable",
    }
}

fn counts<K: fmt::Display>(
    f: &mut fmt::Formatter<'_>,
    title: &str,
    counts: &BTreeMap<K, u64>,
) -> fmt::Result {
    writeln!(f, "{} {title}", counts.values().sum::<u64>())?;
    counts.iter().try_for_each(|(name, count)| writeln!(f, "{count:>12}  {name}"))
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { seed, seconds, copies, invocations, invocations_per_s, harm, .. } = self;
        writeln!(f, "seed {seed}, {seconds} s, {copies} copies")?;
        writeln!(f, "{invocations} invocations ended, {invocations_per_s} a second")?;
        counts(f, "answers checked", &self.answers)?;
        writeln!(f, "{} reads and {} bank requests checked", self.reads, self.bank_requests)?;
        let Self { atomic_payments, reads_of_several, feed_commits, .. } = self;
        writeln!(f, "{atomic_payments} atomic payments and {reads_of_several} reads of several")?;
        writeln!(f, "{feed_commits} commits read from the change feed")?;
        writeln!(f, "{} unknown payouts settled", self.settled)?;
        counts(f, "process faults", &harm.process_faults)?;
        counts(f, "other faults", &harm.other_faults)?;
        counts(f, "corruptions fired", &harm.corruptions)?;
        writeln!(f, "{} quarantines", harm.quarantines)?;
        writeln!(f, "the slowest recovery of a keeper took {:.1} s", harm.slowest_recovery_s)?;
        self.details.iter().try_for_each(|detail| writeln!(f, "{detail}"))?;
        write!(f, "{} violations", self.violations)
    }
}
