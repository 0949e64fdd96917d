//! Serves a TypeScript project, and makes each save of it the active build.

use std::path::{Path, PathBuf};

use tokio::sync::watch;
use twinrun_client::admin::Deployment;
use twinrun_client::{Access, Client};
use twinrun_local::Cluster;
use twinrun_script::{Bundle, Watch};

use super::POLL;
use crate::script::write_worker;

pub struct Reloader {
    /// What the workers run.
    pub program: PathBuf,
    serving: Bundle,
    saved: watch::Receiver<Bundle>,
}

impl Reloader {
    pub fn start(entry: &Path, dir: &Path) -> anyhow::Result<Self> {
        let (serving, program) = (Bundle::build(entry)?, dir.join("worker"));
        twinrun_net::provision::private_folder(dir)?;
        write_worker(&serving, None, &program)?;
        let (bundles, (save, saved)) = (Watch::start(entry)?, watch::channel(serving.clone()));
        std::thread::spawn(move || bundles.for_each(|it| drop(save.send_replace(it))));
        Ok(Self { program, serving, saved })
    }

    /// Waits for a save that changes the handlers.
    pub async fn next_change(&mut self) -> Bundle {
        while self.saved.changed().await.is_ok() {
            let saved = self.saved.borrow_and_update();
            if *saved != self.serving {
                return saved.clone();
            }
        }
        std::future::pending().await
    }

    /// A build that does not load, or that fails the check against stored data, leaves the last in place.
    pub async fn reload(&mut self, cluster: &mut Cluster, bundle: Bundle) -> anyhow::Result<()> {
        if let Err(error) = write_worker(&bundle, None, &self.program) {
            eprintln!("error: {error:#}\nthe last build still serves");
            return Ok(());
        }
        cluster.restart_workers()?;
        let Err(error) = self.activate(cluster).await else {
            self.serving = bundle;
            return Ok(());
        };
        eprintln!("error: {error:#}\nreturning to the last build");
        self.serving.pack(None, &self.program)?;
        cluster.restart_workers()?;
        self.activate(cluster).await
    }

    /// Waits until every worker has joined with the program. That alone activates it, unless an operator
    /// has ever chosen a build.
    pub async fn activate(&self, cluster: &mut Cluster) -> anyhow::Result<()> {
        let build = twinrun_sdk::build_of(&self.program)?.to_string();
        let admin = Client::connect(&Access::read(cluster.manifest_file())?).await?.admin();
        let workers = cluster.manifest().workers().count();
        let joined = loop {
            let is_ready = cluster.waiting_for()?.is_empty();
            let mut builds = admin.builds().await?.builds.into_iter();
            match builds.find(|it| it.id == build && it.workers >= workers) {
                Some(joined) if is_ready => break joined,
                _ => tokio::time::sleep(POLL).await,
            }
        };
        if joined.state != "active" {
            admin.deploy(&build, Deployment::Activate).await?;
        }
        println!("build {build} is active");
        Ok(())
    }
}
