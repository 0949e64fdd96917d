//! A worker that computes wrong answers.

use std::time::{Duration, Instant};

use twinrun_client::admin::FaultOrder;
use twinrun_client::proto::fault::FaultKind;
use twinrun_client::proto::view::Role;

use super::script::{LENGTH, ONSET, SECONDS};
use super::{Load, Played, Requirement, Script};
use crate::Bench;
use crate::measure::Millis;
use crate::workload::Schedule;

const POLL: Duration = Duration::from_millis(10);
const RARE: f64 = 1e-4;

/// Both times count from before the fault was injected and up to the poll that saw the change, so
/// they err on the long side.
pub async fn constant(bench: &Bench, load: Load) -> anyhow::Result<Played> {
    let script = Script::new(bench, Schedule::steady(load.rate, load.seconds(SECONDS))).await?;
    let worker = script.victim(Role::Worker);
    let faults = async {
        script.at(ONSET).await;
        let before = script.counters().await?;
        script.note(format!("{worker} corrupts every write"));
        let began = script.inject(FaultOrder::new(&worker, FaultKind::FlipWrite)).await?;
        let (quarantined, last_work) =
            tokio::join!(until_quarantined(&script, &worker), last_work(&script, &worker));
        let since = |at: Option<Instant>| at.map_or(Millis::INFINITE, |at| (at - began).into());
        let after = script.counters().await?;
        let count = |name: &str| after[name].saturating_sub(before[name]);
        let extra = extra_executions(&script, count);
        Ok(vec![
            Requirement::within("its last new work", since(last_work?), Millis(100.0)),
            Requirement::within("quarantined everywhere", since(quarantined), Millis(1000.0)),
            Requirement::new(
                "extra executions under 1% over 10 s",
                format!("{extra:.3}%"),
                extra < 1.0,
            ),
            Requirement::shown("divergences", count("divergences")),
        ])
    };
    let (measured, mut requirements) = script.play(faults).await?;
    requirements
        .extend([Requirement::no_errors(&measured.tally), innocents(&script, &worker).await?]);
    Ok(script.finish(measured, requirements))
}

pub async fn rare(bench: &Bench, load: Load) -> anyhow::Result<Played> {
    // Long enough for about ten flips, were the worker left alone.
    let view = bench.client.view();
    let in_crews = f64::from(view.shape.copies) / view.with_role(Role::Worker).count() as f64;
    let seconds = (ONSET + 10.0 / (f64::from(load.rate) * in_crews * RARE)) as u32;
    let schedule = Schedule::steady(load.rate, load.seconds(seconds.clamp(SECONDS, 600)));
    let script = Script::new(bench, schedule).await?;
    let worker = script.victim(Role::Worker);
    let faults = async {
        script.at(ONSET).await;
        script.note(format!("{worker} corrupts 1 write in 10,000"));
        let order = FaultOrder::new(&worker, FaultKind::FlipWrite);
        script.inject(FaultOrder { rate: RARE, ..order }).await?;
        Ok(until_quarantined(&script, &worker).await.is_some())
    };
    let (measured, quarantined) = script.play(faults).await?;
    let divergences = script.counters().await?["divergences"];
    let state = if quarantined { "quarantined" } else { "still at work" };
    let requirements = vec![
        Requirement::new(
            "quarantined by its third divergence",
            format!("{state} after {divergences}"),
            quarantined && divergences <= 3,
        ),
        Requirement::shown("their causes, oldest first", causes(&script).await?),
        Requirement::no_errors(&measured.tally),
        innocents(&script, &worker).await?,
    ];
    Ok(script.finish(measured, requirements))
}

/// `None` if the load ends first.
async fn until_quarantined(script: &Script<'_>, worker: &str) -> Option<Instant> {
    while script.is_running() {
        if script.is_quarantined_everywhere(worker).await {
            script.note(format!("{worker} quarantined"));
            return Some(Instant::now());
        }
        tokio::time::sleep(POLL).await;
    }
    None
}

/// The fault fires on every write, so its count shows when the worker last ran a handler.
async fn last_work(script: &Script<'_>, worker: &str) -> anyhow::Result<Option<Instant>> {
    let (mut fired, mut last) = (0, None);
    while script.now() < ONSET + LENGTH {
        let now = script.fired(worker).await?;
        if now > fired {
            (fired, last) = (now, Some(Instant::now()));
        }
        tokio::time::sleep(if script.now() < ONSET + 1.0 { POLL } else { 20 * POLL }).await;
    }
    Ok(last)
}

/// In percent of the copies that the finished handlers needed.
fn extra_executions(script: &Script<'_>, count: impl Fn(&str) -> u64) -> f64 {
    let finished = count("committed") + count("declined") + count("failed");
    let needed = finished * u64::from(script.bench.client.view().shape.copies);
    (count("executions") as f64 / needed as f64 - 1.0) * 100.0
}

async fn causes(script: &Script<'_>) -> anyhow::Result<String> {
    let reports = script.admin.divergences(10).await?.divergences;
    Ok(reports.iter().rev().map(|report| report.cause).collect::<Vec<_>>().join(", "))
}

async fn innocents(script: &Script<'_>, guilty: &str) -> anyhow::Result<Requirement> {
    let mut others = script.quarantined().await?;
    others.retain(|worker| worker != guilty);
    Ok(Requirement::none_quarantined(&others))
}
