//! The cluster under test: one that this process starts and owns, or one that was running.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use parking_lot::{Mutex, MutexGuard};
use serde::Deserialize;
use tempfile::TempDir;
use twinrun_client::Access;
use twinrun_local::{Cluster, Options};

use crate::measure::Meter;
use crate::progress::showing;

const READY_TIME: Duration = Duration::from_secs(180);

pub struct Site {
    access: Access,
    keeper_urls: Vec<String>,
    banks: Vec<String>,
    /// Only a cluster of our own can be paused and killed.
    own: Option<Mutex<Cluster>>,
    file: PathBuf,
    /// After `own`, so that the processes are gone before their files are removed.
    _scratch: Option<TempDir>,
}

/// What a cluster file may have beside its [`Access`]. One for real machines may have none of it.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Description {
    services: BTreeMap<String, String>,
    nodes: Vec<Node>,
}

#[derive(Default, Deserialize)]
#[serde(default)]
struct Node {
    role: String,
    pid: u32,
    http: Option<String>,
    data_dir: Option<PathBuf>,
    argv: Vec<String>,
}

/// Has a cluster's workers serve the handlers that test the runtime, beside the ledger.
pub fn serve_specimens(options: &mut Options) {
    options.allow_faults = true;
    options.worker_args.push("--specimens".into());
}

impl Description {
    fn read(file: &Path) -> anyhow::Result<Self> {
        let text = std::fs::read(file)?;
        serde_json::from_slice(&text).with_context(|| format!("cannot use {}", file.display()))
    }
}

impl Site {
    pub fn attach(file: &Path) -> anyhow::Result<Self> {
        let access = Access::read(file)?;
        let Description { mut services, nodes } = Description::read(file)?;
        Ok(Self {
            access,
            keeper_urls: nodes.into_iter().filter_map(|node| node.http).collect(),
            banks: services.remove("bank").into_iter().collect(),
            own: None,
            file: file.into(),
            _scratch: None,
        })
    }

    /// Starts a cluster whose data stays in `options.dir`.
    pub async fn start(options: Options) -> anyhow::Result<Self> {
        let (mut cluster, started) = (Cluster::launch(options)?, Instant::now());
        // Polled from here, so that an interrupt is heard and the processes are dropped.
        let ready = async {
            while let unready = cluster.waiting_for()?.join(", ")
                && !unready.is_empty()
            {
                ensure!(started.elapsed() < READY_TIME, "these nodes do not serve: {unready}");
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
            Ok(())
        };
        showing(|_| "starting the cluster".into(), ready).await?;
        let mut site = Self::attach(&cluster.manifest_file())?;
        site.own = Some(Mutex::new(cluster));
        Ok(site)
    }

    /// Starts a cluster in a new temporary folder, which goes when the site does.
    pub async fn start_scratch(options: Options) -> anyhow::Result<Self> {
        let scratch = TempDir::with_prefix("twinrun-").context("cannot make a temporary folder")?;
        let mut site = Self::start(Options { dir: scratch.path().into(), ..options }).await?;
        site._scratch = Some(scratch);
        Ok(site)
    }

    /// Replaces the bank that the cluster file names, unless `urls` is empty.
    #[must_use]
    pub fn with_banks(mut self, urls: impl IntoIterator<Item = String>) -> Self {
        let urls: Vec<_> = urls.into_iter().collect();
        if !urls.is_empty() {
            self.banks = urls;
        }
        self
    }

    pub fn access(&self) -> Access {
        self.access.clone()
    }

    pub fn cluster_file(&self) -> &Path {
        &self.file
    }

    pub fn keeper_urls(&self) -> Vec<String> {
        self.keeper_urls.clone()
    }

    pub fn banks(&self) -> anyhow::Result<&[String]> {
        ensure!(!self.banks.is_empty(), "the audit needs the bank's log; pass --bank URL");
        Ok(&self.banks)
    }

    pub fn processes(&self) -> anyhow::Result<MutexGuard<'_, Cluster>> {
        Ok(self.own.as_ref().context("this needs a cluster that the bench started")?.lock())
    }

    pub(crate) fn meter(&self) -> anyhow::Result<Meter> {
        let mut meter = Meter::new()?;
        for Node { role, pid, argv, data_dir, .. } in Description::read(&self.file)?.nodes {
            meter.include(&role, pid, Some(&argv), data_dir);
        }
        if let Ok(cluster) = self.processes() {
            let mocks = cluster.processes().filter(|(name, _)| *name == "mocks");
            mocks.for_each(|(role, pid)| meter.include(role, pid, None, None));
        }
        Ok(meter)
    }
}

impl Drop for Site {
    /// A cluster hides the loss of a node from its callers, and it must not stay hidden here.
    fn drop(&mut self) {
        for (name, status) in self.own.iter_mut().flat_map(|cluster| cluster.get_mut().reap()) {
            eprintln!("note: {name} ended during the run ({status})");
        }
    }
}
