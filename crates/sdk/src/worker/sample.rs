//! Reads samples of stored data: for an operator who is about to choose this build, and before a
//! restart with a new program counts towards activating it.

use std::sync::Arc;

use tokio::sync::{SetOnce, oneshot};
use twinrun_client::Client;
use twinrun_client::admin::{Cursor, describe_unreadable};
use twinrun_handler::App;
use twinrun_net::Node;
use twinrun_proto::BuildId;
use twinrun_proto::deployment::Census;
use twinrun_proto::view::View;

use super::threads::{WorkPool, boundary};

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
    pub async fn run(&self, view: Arc<View>) {
        let is_new = view.builds.active != Some(self.build);
        if self.is_forced || !is_new || !view.deploys_by_restart(self.node.id()) {
            return;
        }
        match self.first_unreadable().await {
            Ok(None) => {}
            Ok(Some(why)) => {
                _ = self.refusal.set(why);
                std::future::pending().await
            }
            // A shard that is down must not keep workers from the shards that serve.
            Err(error) => tracing::warn!(%error, "cannot check this build against all stored data"),
        }
    }

    /// Waits until the check has failed, and gives the error with which the worker exits.
    pub async fn refusal(&self) -> anyhow::Error {
        let (build, why) = (self.build, self.refusal.wait().await);
        anyhow::anyhow!("build {build} cannot use {why}. To join anyway, pass --force-build")
    }

    async fn first_unreadable(&self) -> anyhow::Result<Option<String>> {
        let read = self.node.sample_reader().get().expect("it is set before the worker joins");
        let admin = Client::discover(self.node.dialer(), &self.node.contacts()).await?.admin();
        let catalog = self.node.catalog().get().expect("it is set before the worker joins");
        let census = Census { readable: catalog.state_schemas.clone(), except: None };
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
