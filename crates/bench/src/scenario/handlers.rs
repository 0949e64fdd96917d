//! Bad handlers beside the ledger. They are the specimens that `twinrun worker --specimens` serves.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use serde_json::Value;
use twinrun_client::admin::DivergenceReport;
use twinrun_client::proto::divergence::Cause;
use twinrun_client::{Ended, Entity, Invocation, Patience};

use super::script::{LENGTH, ONSET, SECONDS};
use super::{Load, Played, Requirement, Script};
use crate::Bench;
use crate::workload::Schedule;

const DRIFTING: [&str; 3] = ["system_clock", "host_name", "set_order"];
/// For each drifting handler.
const INVOCATIONS_PER_S: f64 = 20.0;
/// A worker takes some seconds to give up on a hung handler, and several crews must do so in turn.
const HARMFUL_SECONDS: u32 = 40;

pub async fn nondeterministic(bench: &Bench, load: Load) -> anyhow::Result<Played> {
    let script = Script::new(bench, Schedule::steady(load.rate, load.seconds(SECONDS))).await?;
    let faults = async {
        let count = (LENGTH * INVOCATIONS_PER_S) as u32;
        let calls = (0..count).flat_map(|number| DRIFTING.map(|handler| (handler, number)));
        let call = async |(handler, number)| {
            script.at(ONSET + f64::from(number) / INVOCATIONS_PER_S).await;
            invoke(&script, handler, number).await
        };
        script.at(ONSET).await;
        script.note("nondeterministic handlers are invoked".into());
        let endings = join_all(calls.map(call)).await;
        let diverged = endings.iter().filter(|it| matches!(it, Ok(Ended::Diverged { .. }))).count();
        let measured = format!("{diverged} of {}", endings.len());
        Ok(Requirement::new("each is rejected as diverged", measured, diverged == endings.len()))
    };
    let (measured, rejected) = script.play(faults).await?;
    let reports = script.admin.divergences(usize::MAX).await?.divergences;
    let mut requirements = Vec::from(DRIFTING.map(|handler| reported(handler, &reports)));
    requirements.extend([
        rejected,
        Requirement::none_quarantined(&script.quarantined().await?),
        Requirement::steady_p99(&measured.tally),
        Requirement::no_errors(&measured.tally),
    ]);
    Ok(script.finish(measured, requirements))
}

pub async fn harmful(bench: &Bench, load: Load, handler: &str) -> anyhow::Result<Played> {
    let schedule = Schedule::steady(load.rate, load.seconds(HARMFUL_SECONDS));
    let script = Script::new(bench, schedule).await?;
    let faults = async {
        script.at(ONSET).await;
        script.note(format!("`{handler}` is invoked"));
        let (began, ending) = (Instant::now(), invoke(&script, handler, 0).await);
        script.note("it ends".into());
        let is_final = has_final_answer(handler);
        let (is_stopped, text) = match ending {
            Ok(Ended::Failed { message, .. }) => (is_final, format!("{message:?}")),
            Err(error) => (!is_final && error.to_string().contains("held back"), error.to_string()),
            other => (false, format!("{other:?}")),
        };
        let measured = format!("{text} after {:.1?}", began.elapsed());
        let required = if is_final { "it ends as handler_failed" } else { "it is withheld" };
        Ok(Requirement::new(required, measured, is_stopped))
    };
    let (measured, failed) = script.play(faults).await?;
    let tally = &measured.tally;
    let least = tally.seconds.iter().map(|second| second.committed).min().unwrap_or(0);
    let requirements = vec![
        failed,
        Requirement::new(
            "the pool commits in every second",
            format!("{least} at least"),
            least > 0,
        ),
        Requirement::no_errors(tally),
        Requirement::shown("worst one-second p99", format!("{} ms", tally.worst_second_p99())),
    ];
    Ok(script.finish(measured, requirements))
}

/// A request that hangs is only withheld, so a caller that insists would hang more workers.
fn has_final_answer(handler: &str) -> bool {
    handler != "hang"
}

async fn invoke(script: &Script<'_>, handler: &str, number: u32) -> anyhow::Result<Ended<Value>> {
    let entity = Entity::new("specimen", &format!("{handler}-{number}"))?;
    let key = rand::random::<u64>().to_string();
    let patience = Patience { wait: Duration::from_secs(120), insists: has_final_answer(handler) };
    let client = script.bench.client.with_patience(patience);
    Ok(client.invoke(Invocation::new(entity, handler, &key, &())?).await?)
}

fn reported(handler: &str, reports: &[DivergenceReport]) -> Requirement {
    let what = format!("`{handler}` is reported as nondeterministic, with the call");
    let found =
        reports.iter().filter(|it| it.handler == handler && it.cause == Cause::Handler.label());
    let call = found.filter_map(|report| report.call.as_ref()).next();
    Requirement::new(what, call.map_or("no such report", |call| &call.place), call.is_some())
}
