//! Far more load than the cluster can take, and then the usual again.

use std::ops::Range;

use super::{Load, Played, Requirement, Script};
use crate::measure::{Millis, Second};
use crate::workload::Schedule;
use crate::{Bench, LATENCY_GOAL, Measured, sweep};

const AT_PEAK: Range<usize> = 3..7;
const FLOOD: Range<usize> = 7..17;
const AFTERMATH: u32 = 7;

pub async fn play(bench: &Bench, load: Load) -> anyhow::Result<Played> {
    let capacity = sweep::capacity(bench, load.rate).await?;
    let schedule = Schedule::steady(load.rate, AT_PEAK.start as u32)
        .then(capacity, AT_PEAK.len() as u32)
        .then(3 * capacity, FLOOD.len() as u32)
        .then(load.rate, AFTERMATH);
    let script = Script::new(bench, schedule).await?;
    let marks = async {
        for (at, what) in [(AT_PEAK.start, "peak"), (FLOOD.start, "3 x peak"), (FLOOD.end, "usual")]
        {
            script.at(at as f64).await;
            script.note(format!("{what} load"));
        }
        Ok(())
    };
    let (measured, ()) = script.play(marks).await?;
    let Measured { tally, usage, .. } = &measured;
    let mean = |seconds: &[Second]| {
        seconds.iter().map(|second| second.committed).sum::<u64>() / seconds.len() as u64
    };
    let (peak, useful) =
        (mean(&tally.seconds[AT_PEAK]).max(capacity.into()), mean(&tally.seconds[FLOOD]));
    let refused = tally.errors.get("overloaded").copied().unwrap_or(0);
    let others = tally.error_count() - refused;
    let nodes_mb = |second: usize| {
        let of = |role| usage.memory[second].get(role).copied().unwrap_or(0);
        (of("keeper") + of("worker")) / 1_000_000
    };
    // Queues may fill in the first two seconds, and must not grow after that.
    let (early, late) = (nodes_mb(FLOOD.start + 1), nodes_mb(FLOOD.end - 1));
    let slow = |second: &Second| second.latencies.p99() > LATENCY_GOAL;
    let recovery = tally.seconds[FLOOD.end..].iter().rposition(slow).map_or(0, |last| last + 1);
    let requirements = vec![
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
        Requirement::within("p99 of a 429", tally.refusals.p99(), Millis(100.0)),
        Requirement::new(
            "the nodes' memory grows under 25% once queues are full",
            format!("{} MB before, then {early} to {late} MB", nodes_mb(FLOOD.start - 1)),
            late * 4 < early * 5,
        ),
        Requirement::new("p99 recovers within 2 s", format!("{recovery} s"), recovery <= 2),
    ];
    Ok(script.finish(measured, requirements))
}
