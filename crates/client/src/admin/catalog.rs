//! The active build's handlers. Only its workers know them.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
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
        let mut answers = self.ask_workers(relay, workers.map(|(id, _)| id).collect());
        while let Some(answer) = answers.next().await {
            // A worker may have restarted with another build since it joined.
            if let Some(catalog) = answer.filter(|it| it.build == build) {
                return Ok(catalog);
            }
        }
        Err(Error::Unavailable(format!("no worker of the build {build} answers")))
    }

    /// Fails if workers answer and none of them lists the name. It follows the change, which must work
    /// while no worker answers, and for a build that is yet to be deployed.
    pub(super) async fn check_changed_name(
        &self,
        (what, name): (&str, &str),
        names: fn(&Catalog) -> &[Name],
    ) -> Result<(), Error> {
        let mut is_known = None;
        let search = async {
            let Ok(relay) = self.prompt_keeper().await else { return };
            let workers: Vec<_> =
                self.client.view().with_role(Role::Worker).map(|(id, _)| id).collect();
            let mut answers = self.ask_workers(relay, workers);
            while is_known != Some(true)
                && let Some(answer) = answers.next().await
            {
                let lists = |catalog| names(&catalog).iter().any(|it| **it == *name);
                is_known = answer.map(lists).or(is_known);
            }
        };
        _ = tokio::time::timeout(RELAY_TIME, search).await;
        if is_known != Some(false) {
            return Ok(());
        }
        Err(Error::NotFound(format!(
            "no worker that answered has a {what} named {name:?}. The change is kept, but it has \
             no effect until one does. If the name is misspelt, undo it and give the right one"
        )))
    }

    /// Gives each worker's answer as it comes, so that silent ones hold up no other.
    fn ask_workers(
        &self,
        relay: NodeId,
        workers: Vec<NodeId>,
    ) -> FuturesUnordered<impl Future<Output = Option<Catalog>>> {
        let ask = move |(nth, worker): (usize, NodeId)| async move {
            tokio::time::sleep(WIDENING * (nth / AT_ONCE + 1).ilog2()).await;
            self.ask_worker(relay, worker).await
        };
        workers.into_iter().enumerate().map(ask).collect()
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
