//! The active build's handlers. Only its workers know them.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tokio::sync::Semaphore;
use twinrun_proto::admin::{AdminAnswer, AdminAsk, NodeAsk};
use twinrun_proto::catalog::Catalog;
use twinrun_proto::view::Role;
use twinrun_proto::{BuildId, Name, NodeId};

use super::faults::RELAY_TIME;
use super::{Admin, ask};
use crate::calls::Destination;
use crate::{Error, Patience};

/// Workers that are asked at once, so that one which is down costs no time.
const AT_ONCE: usize = 3;
/// A search asks twice as many more workers after each such time, as most may be silent.
const WIDENING: Duration = Duration::from_millis(50);

impl Admin {
    /// The public handlers of the active build, or `None` if no build is active yet.
    pub async fn catalog(&self) -> Result<Option<Catalog>, Error> {
        let Some(build) = self.view().await?.builds.active else { return Ok(None) };
        self.catalog_of(build).await.map(Some)
    }

    pub(super) async fn catalog_of(&self, build: BuildId) -> Result<Catalog, Error> {
        let (relay, view) = (self.prompt_keeper().await?, self.client.view());
        let workers = view.with_role(Role::Worker).filter(|(_, node)| node.build == Some(build));
        let mut answers = stagger(workers.map(|(worker, _)| self.ask_worker(relay, worker)));
        while let Some(answer) = answers.next().await {
            // A worker may have restarted with another build since it joined.
            if let Some(catalog) = answer.filter(|it| it.build == build) {
                return Ok(catalog);
            }
        }
        Err(Error::Unavailable(format!("no worker of the build {build} answers")))
    }

    /// Succeeds only if a worker lists the name. It follows the change, which must work
    /// while no worker answers, and for a build that is yet to be deployed.
    pub(super) async fn check_changed_name(
        &self,
        (what, name): (&str, &str),
        names: fn(&Catalog) -> &[Name],
    ) -> Result<(), Error> {
        let mut is_known = None;
        let search = async |is_known: &mut Option<bool>| {
            let Ok(relay) = self.prompt_keeper().await else { return };
            let view = self.client.view();
            let workers = view.with_role(Role::Worker);
            let mut answers = stagger(workers.map(|(worker, _)| self.ask_worker(relay, worker)));
            while *is_known != Some(true)
                && let Some(answer) = answers.next().await
            {
                let lists = |catalog| names(&catalog).iter().any(|it| **it == *name);
                *is_known = answer.map(lists).or(*is_known);
            }
        };
        // Workers that are only slow get further rounds. The change itself may have used half the wait.
        let rounds = self.client.patience().wait.div_duration_f32(2 * RELAY_TIME) as u32;
        let mut pace = tokio::time::interval(RELAY_TIME);
        for _ in 0..rounds.max(1) {
            pace.tick().await;
            _ = tokio::time::timeout(RELAY_TIME, search(&mut is_known)).await;
            if is_known.is_some() {
                break;
            }
        }
        let finding = match is_known {
            Some(true) => return Ok(()),
            Some(false) => "no worker that answered has",
            None => "no worker answered, so none is known to have",
        };
        Err(Error::NotFound(format!(
            "{finding} a {what} named {name:?}. The change is kept, and holds for any worker that \
             has one. If the name is misspelt, undo it and give the right one"
        )))
    }

    async fn ask_worker(&self, relay: NodeId, worker: NodeId) -> Option<Catalog> {
        let client = self.client.with_patience(Patience::yielding(RELAY_TIME));
        let question = AdminAsk::Node(worker, NodeAsk::Catalog);
        match ask(&client, Destination::Keeper(relay), question).await {
            Ok(AdminAnswer::Catalog(catalog)) => Some(catalog),
            _ => None,
        }
    }
}

/// Gives each answer as it comes. A question starts once an earlier one has ended, or once it has
/// waited its time, so that neither dead workers nor silent ones hold up the others.
fn stagger<F: Future>(
    questions: impl Iterator<Item = F>,
) -> FuturesUnordered<impl Future<Output = F::Output>> {
    let places = Arc::new(Semaphore::new(AT_ONCE));
    let start = |(nth, question): (usize, F)| {
        let (places, wait) = (places.clone(), WIDENING * (nth / AT_ONCE + 1).ilog2());
        async move {
            let _place = tokio::time::timeout(wait, places.acquire()).await;
            question.await
        }
    };
    questions.enumerate().map(start).collect()
}

#[cfg(test)]
mod tests {
    use tokio::time::{Instant, sleep};

    use super::*;

    /// When the last of 12 workers is asked, on a virtual clock.
    async fn time_to_last(each_takes: Duration) -> Duration {
        let began = Instant::now();
        let question = |_| async {
            let asked = began.elapsed();
            sleep(each_takes).await;
            asked
        };
        stagger((0..12).map(question)).collect::<Vec<_>>().await.into_iter().max().unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn neither_dead_workers_nor_silent_ones_hold_up_the_search() {
        assert_eq!(time_to_last(Duration::from_millis(1)).await, Duration::from_millis(3));
        assert_eq!(time_to_last(RELAY_TIME).await, 2 * WIDENING);
    }
}
