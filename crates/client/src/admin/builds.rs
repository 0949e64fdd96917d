//! Which builds run handlers.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use serde::Serialize;
use tokio::time::{Instant, sleep};
use twinrun_proto::admin::Health;
use twinrun_proto::view::{Change, Role, Trial};
use twinrun_proto::{BuildId, NodeId, Timestamp};

use super::{Admin, rfc3339};
use crate::Error;

/// How long the keepers get to reach workers that have only just joined.
const FIRST_PING: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Serialize)]
pub struct BuildList {
    /// Oldest first.
    pub builds: Vec<BuildReport>,
}

#[derive(Clone, Debug, Serialize)]
pub struct BuildReport {
    pub id: String,
    /// `active`, `trial`, `previous` or `registered`.
    pub state: &'static str,
    /// The share of entities whose handlers it runs.
    pub percent: u8,
    /// The workers that last joined with it.
    pub workers: usize,
    pub registered: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Deployment {
    /// Run every entity.
    Activate,
    /// Run this percentage of the entities.
    Try(u8),
    /// End its trial or, if it is active, return to the build before.
    RollBack,
}

impl Admin {
    pub async fn builds(&self) -> Result<BuildList, Error> {
        let view = self.directory_view().await?;
        let builds = &view.builds;
        let on_trial = builds.trial.map_or(0, |trial| trial.percent);
        let report = |(since, id): (Timestamp, BuildId)| {
            let (state, percent) = match Some(id) {
                id if id == builds.active => ("active", 100u8.saturating_sub(on_trial)),
                id if id == builds.trial.map(|trial| trial.build) => ("trial", on_trial),
                id if id == builds.previous => ("previous", 0),
                _ => ("registered", 0),
            };
            let workers =
                view.with_role(Role::Worker).filter(|(_, it)| it.build == Some(id)).count();
            BuildReport { id: id.to_string(), state, percent, workers, registered: rfc3339(since) }
        };
        let mut registered: Vec<_> = builds.registered.iter().map(|(id, at)| (*at, *id)).collect();
        registered.sort_unstable();
        Ok(BuildList { builds: registered.into_iter().map(report).collect() })
    }

    /// `build` is a build's ID, or enough of its start to tell it from the others.
    ///
    /// A build is tried or activated only if it can read a [sample](Self::sample) of stored data. A
    /// rollback is not checked, as it may be urgent and is known not to undo a migration.
    pub async fn deploy(&self, build: &str, deployment: Deployment) -> Result<BuildList, Error> {
        self.deploy_or_force(build, deployment, false).await
    }

    /// The same, but with `force` the build need not read the sample.
    pub async fn deploy_or_force(
        &self,
        build: &str,
        deployment: Deployment,
        force: bool,
    ) -> Result<BuildList, Error> {
        let view = self.directory_view().await?;
        let is_meant = |id: &&BuildId| !build.is_empty() && id.to_string().starts_with(build);
        let build = match view.builds.registered.keys().filter(is_meant).collect::<Vec<_>>()[..] {
            [id] => *id,
            [] => {
                return Err(Error::NotFound(format!("no worker has joined with build {build:?}")));
            }
            _ => return Err(Error::bad_request(format!("several builds start with {build:?}"))),
        };
        let is_active = view.builds.active == Some(build);
        let to_run = match deployment {
            Deployment::RollBack => view.builds.previous.filter(|_| is_active),
            Deployment::Activate | Deployment::Try(_) => Some(build).filter(|_| !is_active),
        };
        if let Some(to_run) = to_run {
            let workers = self.check_crew_is_up(to_run).await?;
            let shrinks_trial = matches!((deployment, view.builds.trial),
                (Deployment::Try(percent), Some(trial)) if trial.build == build && percent <= trial.percent);
            if !(force || shrinks_trial || deployment == Deployment::RollBack) {
                self.check_reads_sample(to_run, workers).await?;
            }
        }
        // The checks take time, and a rollback that is made meanwhile must overtake this change.
        let issued_at = self.issued_at.unwrap_or(view.added.revisions.latest);
        let change = match deployment {
            Deployment::Activate => Change::ActivateBuild(build),
            Deployment::Try(percent) => Change::TryBuild(Trial { build, percent }),
            Deployment::RollBack => Change::RollBack(build),
        };
        self.clone().as_of(issued_at).change(change).await?;
        self.builds().await
    }

    /// The directory knows who has joined, but only the keepers know who still answers. Gives those.
    async fn check_crew_is_up(&self, build: BuildId) -> Result<VecDeque<NodeId>, Error> {
        let (id, began) = (Some(build.to_string()), Instant::now());
        loop {
            let cluster = self.cluster().await?;
            let up = cluster.nodes.iter().filter(|it| it.build == id && it.state <= Health::Slow);
            let workers = up.clone().map(|worker| NodeId::of(&worker.name)).collect();
            let up = up.map(|worker| &worker.machine).collect::<BTreeSet<_>>().len();
            if up >= cluster.copies.into() {
                return Ok(workers);
            }
            if began.elapsed() > FIRST_PING {
                return Err(Error::Conflict(format!(
                    "build {build} is up on {up} machines, and one crew needs {}: start its workers",
                    cluster.copies
                )));
            }
            sleep(FIRST_PING / 5).await;
        }
    }
}
