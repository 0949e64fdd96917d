//! Far more load than the cluster can take, and then the usual again.

use std::ops::Range;

use super::limits::holding_limit;
use super::{Findings, Requirement, Script};
use crate::measure::{Second, Usage};
use crate::workload::Schedule;
use crate::{LATENCY_GOAL, Measured};

const AT_PEAK: Range<usize> = 3..7;
const FLOOD: Range<usize> = 7..17;
const AFTERMATH: u32 = 7;

pub fn schedule(rate: u32, peak: u32) -> Schedule {
    Schedule::steady(rate, AT_PEAK.start as u32)
        .then(peak, AT_PEAK.len() as u32)
        .then(3 * peak, FLOOD.len() as u32)
        .then(rate, AFTERMATH)
}

pub async fn mark(script: &Script<'_>) -> Findings {
    for (at, what) in [(AT_PEAK.start, "peak"), (FLOOD.start, "3 x peak"), (FLOOD.end, "usual")] {
        script.at(at as f64).await;
        script.note(format!("{what} load"));
    }
    Ok(Vec::new())
}

pub fn judge(Measured { schedule, tally, usage, .. }: &Measured) -> Vec<Requirement> {
    let mean = |seconds: &[Second]| {
        seconds.iter().map(|second| second.committed).sum::<u64>() / seconds.len() as u64
    };
    let peak = mean(&tally.seconds[AT_PEAK]).max(schedule.rates[AT_PEAK.start].into());
    let useful = mean(&tally.seconds[FLOOD]);
    let refused = tally.errors.get("overloaded").copied().unwrap_or(0);
    let others = tally.error_count() - refused;
    let p99s: Vec<_> = tally.seconds.iter().map(|second| second.latencies.p99()).collect();
    let limit = holding_limit(&p99s[..AT_PEAK.start]);
    let recovery = p99s[FLOOD.end..].iter().rposition(|it| *it > limit).map_or(0, |last| last + 1);
    vec![
        Requirement::new(
            "useful throughput above 90% of its peak",
            format!("{useful}/s against {peak}/s"),
            useful * 10 > peak * 9,
        ),
        Requirement::new(
            "the excess gets 429",
            format!("{refused} did, with {others} other errors"),
            refused > 0 && others == 0,
        ),
        Requirement::within("p99 of a 429", tally.refusals.p99(), LATENCY_GOAL),
        memory(usage),
        Requirement::new("p99 recovers within 2 s", format!("{recovery} s"), recovery <= 2),
    ]
}

fn memory(usage: &Usage) -> Requirement {
    let what = "the nodes' memory grows under 25% once queues are full";
    let nodes_mb = |second: usize| {
        let of = |role| usage.memory[second].get(role).copied().unwrap_or(0);
        (of("keeper") + of("worker")) / 1_000_000
    };
    // Queues may fill in the first two seconds, and must not grow after that.
    let (early, late) = (nodes_mb(FLOOD.start + 1), nodes_mb(FLOOD.end - 1));
    if early == 0 {
        return Requirement::shown(what, "not measured, as they run on other machines");
    }
    let measured = format!("{} MB before, then {early} to {late} MB", nodes_mb(FLOOD.start - 1));
    Requirement::new(what, measured, late * 4 < early * 5)
}
