//! Bad handlers beside the ledger. They are the specimens that `twinrun worker --specimens` serves.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use serde_json::Value;
use twinrun_client::admin::DivergenceReport;
use twinrun_client::proto::divergence::Cause;
use twinrun_client::{Ended, Entity, Invocation, Patience};

use super::script::{LENGTH, ONSET};
use super::{Findings, Requirement, Script};

const DRIFTING: [&str; 3] = ["system_clock", "host_name", "set_order"];
/// For each drifting handler.
const INVOCATIONS_PER_S: f64 = 20.0;

pub async fn nondeterministic(script: &Script<'_>) -> Findings {
    let count = (LENGTH * INVOCATIONS_PER_S) as u32;
    let calls = (0..count).flat_map(|number| DRIFTING.map(|handler| (handler, number)));
    let call = async |(handler, number)| {
        script.at(ONSET + f64::from(number) / INVOCATIONS_PER_S).await;
        matches!(invoke(script, handler, number).await, Ok(Ended::Diverged { .. }))
    };
    script.at(ONSET).await;
    script.note("nondeterministic handlers are invoked".into());
    let rejected =
        Requirement::all("each is rejected as diverged", join_all(calls.map(call)).await);
    script.end().await;
    let reports = script.admin.divergences(usize::MAX).await?.divergences;
    let mut findings = Vec::from(DRIFTING.map(|handler| reported(handler, &reports)));
    findings.extend([rejected, Requirement::none_quarantined(&script.quarantined().await?)]);
    Ok(findings)
}

pub async fn harmful(script: &Script<'_>, handler: &str) -> Findings {
    script.at(ONSET).await;
    script.note(format!("`{handler}` is invoked"));
    let (began, ending) = (Instant::now(), invoke(script, handler, 0).await);
    script.note("it ends".into());
    let (failed, text) = match ending {
        Ok(Ended::Failed { message, .. }) => (true, format!("{message:?}")),
        other => (false, format!("{other:?}")),
    };
    let measured = format!("{text} after {:.1?}", began.elapsed());
    Ok(vec![Requirement::new("it ends as handler_failed", measured, failed)])
}

async fn invoke(script: &Script<'_>, handler: &str, number: u32) -> anyhow::Result<Ended<Value>> {
    let entity = Entity::new("specimen", &format!("{handler}-{number}"))?;
    let key = rand::random::<u64>().to_string();
    let client = script.bench.client.with_patience(Patience::insisting(Duration::from_secs(120)));
    Ok(client.invoke(Invocation::new(entity, handler, &key, &())?).await?)
}

fn reported(handler: &str, reports: &[DivergenceReport]) -> Requirement {
    let what = format!("`{handler}` is reported as nondeterministic, with the call");
    let found =
        reports.iter().filter(|it| it.handler == handler && it.cause == Cause::Handler.label());
    let call = found.filter_map(|report| report.call.as_ref()).next();
    Requirement::new(what, call.map_or("no such report", |call| &call.place), call.is_some())
}
