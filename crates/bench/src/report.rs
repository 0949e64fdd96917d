//! A run's figures, as text for people and as JSON.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;

use crate::audit::{Audit, PayoutCounts};
use crate::measure::{Millis, Sample};
use crate::scenario::Requirement;
use crate::workload::{Accounts, Keys, Mix};
use crate::{Bench, LATENCY_GOAL, Measured, sweep};

const FINDINGS_SHOWN: usize = 20;

#[derive(Clone, Debug, Serialize)]
pub struct Figures {
    pub rate: u32,
    pub seconds: usize,
    pub committed_per_s: f64,
    pub p50_ms: Millis,
    pub p99_ms: Millis,
    pub p999_ms: Millis,
    pub max_ms: Millis,
    pub answered_p99_ms: Millis,
    pub worst_second_p99_ms: Millis,
    pub p99_ms_by_handler: BTreeMap<&'static str, Millis>,
    pub longest_wait_ms: Millis,
    pub longest_wait_account: String,
    pub send_lag_p99_ms: Millis,
    pub invocations: u64,
    pub declined: u64,
    pub errors: u64,
    pub errors_by_cause: BTreeMap<String, u64>,
    /// By role, and in all.
    pub cpu_s_per_1000: BTreeMap<String, f64>,
    pub peak_memory_bytes: Sample,
    pub disk_bytes: u64,
}

impl Figures {
    pub fn new(Measured { schedule, tally, usage }: &Measured, accounts: &Accounts) -> Self {
        let (all, seconds) = (tally.invocations(), schedule.rates.len());
        let total = ("total".to_string(), usage.cpu_ms.values().sum());
        let cpu_ms = usage.cpu_ms.clone().into_iter().chain([total]);
        let per_1000 = |ms: u64| (ms as f64 / tally.committed().max(1) as f64 * 1e4).round() / 1e4;
        Self {
            rate: schedule.highest_rate(),
            seconds,
            committed_per_s: (tally.committed() as f64 / seconds as f64 * 10.0).round() / 10.0,
            p50_ms: all.quantile(0.5),
            p99_ms: all.p99(),
            p999_ms: all.quantile(0.999),
            max_ms: all.quantile(1.0),
            answered_p99_ms: all.answered().p99(),
            worst_second_p99_ms: tally.worst_second_p99(),
            p99_ms_by_handler: tally.by_kind.iter().map(|(k, of)| (k.name(), of.p99())).collect(),
            longest_wait_ms: tally.longest_wait.0.into(),
            longest_wait_account: accounts.name(tally.longest_wait.1).into(),
            send_lag_p99_ms: tally.send_lag.p99(),
            invocations: all.count(),
            declined: tally.declined,
            errors: tally.error_count(),
            errors_by_cause: tally.errors.clone(),
            cpu_s_per_1000: cpu_ms.map(|(role, ms)| (role, per_1000(ms))).collect(),
            peak_memory_bytes: usage.peak_memory(),
            disk_bytes: usage.disk_bytes,
        }
    }

    fn errors_in_words(&self) -> String {
        match self.errors {
            0 => "0".into(),
            count => format!("{count} ({})", listed(&self.errors_by_cause, u64::to_string)),
        }
    }

    pub fn summary(&self) -> String {
        let Self { rate, committed_per_s, p50_ms, p99_ms, p999_ms, .. } = self;
        let errors = self.errors_in_words();
        format!(
            "offered {rate:>7}/s  committed {committed_per_s:>7.0}/s  p50 {p50_ms:>6}  \
             p99 {p99_ms:>6}  p99.9 {p999_ms:>6} ms  errors {errors}"
        )
    }
}

fn listed<K: fmt::Display, V>(items: &BTreeMap<K, V>, show: impl Fn(&V) -> String) -> String {
    let items: Vec<_> = items.iter().map(|(key, value)| format!("{key} {}", show(value))).collect();
    items.join(", ")
}

impl fmt::Display for Figures {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { rate, seconds, p50_ms, p99_ms, p999_ms, max_ms, .. } = self;
        let megabytes = |bytes: &u64| (bytes / 1_000_000).to_string();
        let (wait, account) = (self.longest_wait_ms, &self.longest_wait_account);
        let rows = [
            ("committed", format!("{:.0}/s of {rate}/s, for {seconds} s", self.committed_per_s)),
            ("latency, ms", format!("p50 {p50_ms}, p99 {p99_ms}, p99.9 {p999_ms}, max {max_ms}")),
            ("worst second", format!("p99 {} ms", self.worst_second_p99_ms)),
            ("p99 by handler", listed(&self.p99_ms_by_handler, Millis::to_string)),
            ("longest wait", format!("{wait} ms, on {account}")),
            ("sent late by", format!("p99 {} ms", self.send_lag_p99_ms)),
            ("declined", format!("{} of {}", self.declined, self.invocations)),
            ("errors", self.errors_in_words()),
            ("CPU s per 1,000", listed(&self.cpu_s_per_1000, |seconds| format!("{seconds:.3}"))),
            ("memory, MB", listed(&self.peak_memory_bytes, megabytes)),
            ("disk, MB", megabytes(&self.disk_bytes)),
        ];
        rows.iter().try_for_each(|(name, value)| writeln!(f, "{name:<16} {value}"))
    }
}

#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// `ok` or `failed`.
    pub audit: &'static str,
    pub mix: Mix,
    pub keys: Keys,
    pub accounts: u32,
    pub seed: u64,
    pub http: bool,
    pub batches: bool,
    pub copies: u8,
    /// A run that fails its audit has none.
    #[serde(flatten)]
    pub figures: Option<Figures>,
    /// Only if there were several.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub stages: Vec<Figures>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub requirements: Vec<Requirement>,
    pub audited_accounts: usize,
    pub audited_index_entries: usize,
    pub resolved_by_id: usize,
    pub payouts: PayoutCounts,
    pub audit_finding_count: usize,
    /// The first few.
    pub audit_findings: Vec<String>,
}

impl Report {
    pub fn new(bench: &Bench, stages: &[Measured], mut audit: Audit) -> Self {
        let (workload, passed) = (&bench.options.workload, audit.passed());
        let figures = |stage| Figures::new(stage, &workload.accounts);
        let audit_finding_count = audit.findings.len();
        audit.findings.truncate(FINDINGS_SHOWN);
        Self {
            audit: if passed { "ok" } else { "failed" },
            mix: workload.mix,
            keys: workload.keys,
            accounts: workload.accounts.count(),
            seed: workload.seed,
            http: bench.options.http,
            batches: bench.options.batches,
            copies: bench.client.view().shape.copies,
            figures: passed.then(|| figures(sweep::headline(stages))),
            stages: stages.iter().filter(|_| passed && stages.len() > 1).map(figures).collect(),
            requirements: Vec::new(),
            audited_accounts: audit.accounts,
            audited_index_entries: audit.index_entries,
            resolved_by_id: audit.resolved,
            payouts: audit.payouts,
            audit_finding_count,
            audit_findings: audit.findings,
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Some(figures) = &self.figures else {
            writeln!(f, "audit            FAILED, with {} findings", self.audit_finding_count)?;
            return self.audit_findings.iter().try_for_each(|finding| writeln!(f, "  {finding}"));
        };
        if !self.stages.is_empty() {
            let held = figures.p99_ms <= LATENCY_GOAL;
            let which = if held { "The highest rate that" } else { "No rate" };
            writeln!(f, "{which} held p99 within {} ms:", LATENCY_GOAL.0)?;
        }
        let PayoutCounts { paid, refused, listed, .. } = self.payouts;
        let rest = match self.mix {
            Mix::Cards => format!("{} index entries", self.audited_index_entries),
            _ => {
                format!("payouts: {paid} paid, {refused} refused, {listed} listed for an operator")
            }
        };
        writeln!(
            f,
            "{figures}audit            ok: {} balances, {} requests resolved by ID; {rest}",
            self.audited_accounts, self.resolved_by_id
        )?;
        self.requirements.iter().try_for_each(|requirement| writeln!(f, "{requirement}"))
    }
}
