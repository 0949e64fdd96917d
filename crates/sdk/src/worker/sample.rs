//! Reads samples of stored data: for an operator who is about to choose this build, and before a
//! restart with a new program counts towards activating it.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use tokio::sync::{SetOnce, oneshot};
use twinrun_client::admin::{Cursor, describe_unreadable};
use twinrun_client::survey::Survey;
use twinrun_client::{Client, ConnectError};
use twinrun_handler::App;
use twinrun_net::shared_check::{self, Verdict};
use twinrun_net::{Node, Purpose, Retries};
use twinrun_proto::admin::ShardAsk;
use twinrun_proto::deployment::Census;
use twinrun_proto::view::View;
use twinrun_proto::{BuildId, ShardId};

use super::threads::{WorkPool, boundary};

const LONGEST_PAUSE: Duration = Duration::from_secs(2);

/// Lets the node read samples. That runs the user's decoders, hooks and migrations, so it is confined.
pub fn install_reader(node: &Node, app: App) -> std::io::Result<()> {
    let threads = WorkPool::new(boundary(None)?)?;
    node.sample_reader().get_or_init(|| {
        Box::new(move |sample| {
            let (app, (tell, told)) = (app.clone(), oneshot::channel());
            let reading = threads.run(move || drop(tell.send(app.read_sample(&sample))));
            Box::pin(async move {
                reading.await;
                told.await.unwrap_or_else(|_| Err("a sample, as its reader stopped".into()))
            })
        })
    });
    Ok(())
}

/// Keeps a worker from joining with a program that could take over and cannot read what is stored.
#[derive(Clone)]
pub struct TakeoverCheck {
    node: Node,
    build: BuildId,
    is_forced: bool,
    refusal: Arc<SetOnce<String>>,
}

impl TakeoverCheck {
    pub fn new(node: Node, build: BuildId, is_forced: bool) -> Self {
        Self { node, build, is_forced, refusal: Arc::default() }
    }

    /// Never returns if the check fails, as the worker then exits with the [refusal](Self::refusal).
    pub async fn run(&self, mut view: Arc<View>) {
        let mut retries = Retries::up_to(LONGEST_PAUSE);
        while !self.is_forced && self.may_take_over(&view) {
            match self.shared_verdict().await {
                Some(Verdict::Passed) => return,
                Some(Verdict::Refused(why)) => {
                    _ = self.refusal.set(why);
                    std::future::pending().await
                }
                Some(Verdict::Incomplete(error)) => {
                    // A shard that is down must not keep workers from the shards that serve. Each
                    // worker sees that for itself, as the fault may lie with the one that checked.
                    if self.is_a_shard_down().await {
                        return tracing::warn!(
                            error,
                            "cannot check this build against all stored data"
                        );
                    }
                    tracing::warn!(error, "this build's check was cut short; trying again");
                }
                None => {}
            }
            retries.wait().await;
            let (dialer, contacts) = (self.node.dialer(), self.node.contacts());
            if let Ok((newer, _)) = Survey::find_view(&dialer, &contacts, LONGEST_PAUSE).await {
                view = newer;
            }
        }
    }

    /// Waits until the check has failed, and gives the error with which the worker exits.
    pub async fn refusal(&self) -> anyhow::Error {
        let (build, why) = (self.build, self.refusal.wait().await);
        anyhow::anyhow!("build {build} cannot use {why}. To join anyway, pass --force-build")
    }

    fn may_take_over(&self, view: &View) -> bool {
        let (worker, build) = (self.node.id(), Some(self.build));
        let is_counted = view.nodes.get(&worker).is_some_and(|known| known.build == build);
        view.builds.active != build
            && view.deploys_by_restart(worker)
            && (!is_counted || view.has_no_active_workers())
    }

    /// Contacts are sorted, so workers meet at the same keeper.
    async fn shared_verdict(&self) -> Option<Verdict> {
        for address in self.node.contacts() {
            if let Ok(keeper) = self.node.dialer().dial(&address, None, Purpose::BuildCheck).await
                && let Some(verdict) = shared_check::ask(keeper, self.build, self.check()).await
            {
                return Some(verdict);
            }
        }
        None
    }

    async fn check(&self) -> Verdict {
        tracing::info!("checking this build against stored data");
        let found = self.first_unreadable().await;
        tracing::info!("this build's check has ended");
        match found {
            Ok(unreadable) => unreadable.map_or(Verdict::Passed, Verdict::Refused),
            Err(error) => Verdict::Incomplete(error.to_string()),
        }
    }

    async fn is_a_shard_down(&self) -> bool {
        // With no keeper in reach, there is nothing to join either.
        let Ok(client) = self.client().await else { return false };
        let (admin, shards) = (client.admin(), 0..client.view().slots.count());
        try_join_all(shards.map(|it| admin.ask_shard(ShardId(it), ShardAsk::Slots))).await.is_err()
    }

    async fn client(&self) -> Result<Client, ConnectError> {
        Client::discover(self.node.dialer(), &self.node.contacts()).await
    }

    async fn first_unreadable(&self) -> anyhow::Result<Option<String>> {
        let read = self.node.sample_reader().get().expect("it is set before the worker joins");
        let admin = self.client().await?.admin();
        let catalog = self.node.catalog().get().expect("it is set before the worker joins");
        let census = Census { readable: catalog.state_schemas.clone(), except: None };
        if let Some(why) = admin.later_schema_underway(self.build, &census.readable).await? {
            return Ok(Some(why));
        }
        let mut later = admin.census(&census).await?;
        // Entities are never deleted, so a type that has been retired must not hold up builds.
        later.retain(|it| census.readable.contains_key(it.example.kind()));
        if let Some(stranded) = describe_unreadable(&later) {
            return Ok(Some(format!("the state of {stranded}")));
        }
        let mut next = Some(Cursor::default());
        while let Some(cursor) = next {
            let page = admin.sample(cursor).await?;
            if let Err(why) = read(page.items).await {
                return Ok(Some(why));
            }
            next = page.next;
        }
        Ok(None)
    }
}
