//! Which builds run handlers.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use serde::Serialize;
use tokio::time::{Instant, sleep};
use twinrun_proto::admin::Health;
use twinrun_proto::view::{Change, Role};
use twinrun_proto::{BuildId, NodeId, Timestamp};

use super::handover::Plan;
use super::{Admin, Deployment, rfc3339};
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
    /// It gives `Conflict` if a build would take over an entity of a [later schema](Self::census) than
    /// its own, or cannot read a [sample](Self::sample) of stored data.
    pub async fn deploy(&self, build: &str, deployment: Deployment) -> Result<BuildList, Error> {
        self.deploy_or_force(build, deployment, false).await
    }

    /// The same, but with `force` nothing is checked against stored data, and the audit log says so.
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
        let plan = Plan::new(&view.builds, build, deployment);
        let mut workers = Vec::new();
        // A forced end of a trial asks nothing of the active build, which runs already.
        for handover in
            plan.handovers.iter().filter(|it| !force || view.builds.active != Some(it.to))
        {
            workers.push(self.check_crew_is_up(handover.to).await?);
        }
        // The checks take time, and a rollback that is made meanwhile must overtake this change.
        let issued_at = view.added.revisions.latest.min(self.issued_at.unwrap_or(u64::MAX));
        let admin = self.clone().as_of(issued_at);
        match force {
            true => admin.change(Change::Force(build, deployment)).await?,
            false => admin.hand_over((&view, issued_at), &plan, workers).await?,
        }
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
