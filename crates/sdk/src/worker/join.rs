//! Finds a worker's cluster, and announces the worker to its directory.

use std::time::Duration;

use twinrun_client::announce;
use twinrun_client::survey::Survey;
use twinrun_net::{Node, Retries};
use twinrun_proto::view;

use super::sample::TakeoverCheck;

const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// A keeper of another history may dial without pause.
const SURVEY_PAUSE: Duration = Duration::from_secs(1);
/// A cluster that has never heard of this worker does not dial it.
const SURVEY_AT_LEAST_EVERY: Duration = Duration::from_secs(30);

/// Tries until the directory has committed the announcement.
pub async fn join(node: Node, description: view::Node, check: TakeoverCheck) {
    let mut retries = Retries::up_to(LONGEST_PAUSE);
    let mut last_complaint = String::new();
    while let Err(error) = announce(&node, description.clone(), |view| check.run(view)).await {
        let complaint = error.to_string();
        if complaint != last_complaint {
            tracing::warn!(error = complaint, "cannot join the cluster yet; still trying");
            last_complaint = complaint;
        }
        tokio::select! {
            () = retries.wait() => {}
            // A keeper that knows this worker can tell it the history, if its seeds cannot.
            () = node.await_stranger(), if node.history().is_none() => {}
        }
    }
    tracing::info!("joined the cluster");
}

/// Returns once this worker's history has no keeper that serves, and another has. That happens when
/// a cluster is founded again with the same credentials, or when the worker met a stray keeper first.
///
/// Meanwhile it joins again whenever the directory has the wrong build for this worker.
pub async fn await_another_history(node: Node, description: view::Node, check: TakeoverCheck) {
    let ours = node.await_history().await;
    loop {
        let _ = tokio::time::timeout(SURVEY_AT_LEAST_EVERY, node.await_stranger()).await;
        let (dialer, contacts) = (node.dialer(), node.contacts());
        let serves = |survey: &Survey, history| {
            survey.best(history).is_some_and(|(_, keeper)| keeper.is_serving())
        };
        let survey =
            Survey::take(&dialer, &contacts, SURVEY_PAUSE, |it| serves(it, Some(ours))).await;
        if serves(&survey, None) && !serves(&survey, Some(ours)) {
            return;
        }
        if survey.best(Some(ours)).is_some_and(|(view, _)| view.has_earlier_build_of(&description))
        {
            let _ = announce(&node, description.clone(), |view| check.run(view)).await;
        }
        tokio::time::sleep(SURVEY_PAUSE).await;
    }
}
