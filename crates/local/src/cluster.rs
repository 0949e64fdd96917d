//! The running processes.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{Child, ExitStatus};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use rustix::io::retry_on_intr;
use rustix::process::{Pid, Signal, WaitId, WaitIdOptions, kill_process, waitid};
use twinrun_net::provision::{Folder, private_folder};

use crate::cores::Dealer;
use crate::plan::{Plan, config_folder, log_file};
use crate::ports::Ports;
use crate::process::Kind;
use crate::{Manifest, Member, Options, founding, process, readiness};

const MOCKS: &str = "mocks";
const POLL: Duration = Duration::from_millis(25);
const READY_TIME: Duration = Duration::from_secs(180);
/// How long workers get to finish their open effects when the cluster stops.
const DRAIN_TIME: Duration = Duration::from_secs(3);

/// Dropping it kills every process that it started.
pub struct Cluster {
    dir: PathBuf,
    manifest: Manifest,
    /// By name. A child stays here until it is reaped, so its pid cannot be another process's.
    running: BTreeMap<String, Child>,
    published: bool,
    /// Until some keeper has a history, this must found the cluster.
    needs_founding: bool,
    dealer: Option<Dealer>,
    _ports: Ports,
    lock: File,
}

impl Cluster {
    /// Returns once the cluster answers requests and `cluster.json` is written.
    pub fn start(options: Options) -> anyhow::Result<Self> {
        let mut cluster = Self::launch(options)?;
        cluster.wait_until_ready()?;
        Ok(cluster)
    }

    /// Starts the processes and returns at once. Then poll [`Cluster::waiting_for`].
    pub fn launch(options: Options) -> anyhow::Result<Self> {
        options.check()?;
        let dir = std::path::absolute(&options.dir)?;
        private_folder(&dir.join("logs"))?;
        let lock = File::open(&dir)?;
        ensure!(lock.try_lock().is_ok(), "a cluster is already running in {}", dir.display());
        let Plan { manifest, mocks, ports } = Plan::prepare(&options, &dir)?;

        let (running, needs_founding) = (BTreeMap::new(), !founding::has_keeper_data(&dir)?);
        let (dealer, published) = (options.takes_cores.then(Dealer::start).flatten(), false);
        let mut cluster =
            Self { dir, manifest, running, published, needs_founding, dealer, _ports: ports, lock };
        // Whoever waits for this file must not find the last start's.
        twinrun_files::if_present(&cluster.manifest_file(), fs::remove_file)?;
        if let Some(argv) = mocks {
            let log = log_file(&cluster.dir, MOCKS);
            cluster.spawn(MOCKS, &argv, &log)?;
        }
        let manifest = cluster.manifest.clone();
        for node in manifest.keepers().take(options.keepers).chain(manifest.workers()) {
            cluster.restart(&node.name)?;
        }
        Ok(cluster)
    }

    /// Writes the configuration and credentials, and starts nothing. Gives the configuration's folder.
    pub fn configure(options: &Options) -> anyhow::Result<(Folder, Manifest)> {
        options.check()?;
        let dir = std::path::absolute(&options.dir)?;
        private_folder(&dir)?;
        Ok((config_folder(&dir), Plan::prepare(options, &dir)?.manifest))
    }

    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Holds the configuration, the credentials and the tokens.
    pub fn config_folder(&self) -> Folder {
        config_folder(&self.dir)
    }

    /// The path of `cluster.json`.
    pub fn manifest_file(&self) -> PathBuf {
        self.dir.join("cluster.json")
    }

    /// The name and pid of each process that has not been seen to exit. One may be `mocks`.
    pub fn processes(&self) -> impl Iterator<Item = (&str, u32)> {
        self.running.iter().map(|(name, child)| (name.as_str(), child.id()))
    }

    /// Running nodes that do not serve yet. The first time that there are none, `cluster.json` is
    /// written. A process that has exited by itself is an error.
    pub fn waiting_for(&mut self) -> anyhow::Result<Vec<String>> {
        if let Some((name, status)) = self.reap().pop() {
            let log = log_file(&self.dir, &name);
            bail!("{name} ended ({status}). {} ends with:\n{}", log.display(), last_lines(&log));
        }
        if self.needs_founding {
            self.needs_founding = !founding::try_to_found(&self.manifest)?;
        }
        let nodes = self.manifest.nodes.iter();
        let running: Vec<&Member> =
            nodes.filter(|it| self.running.contains_key(&it.name)).collect();
        let unready = readiness::unready(&self.manifest, &running);
        if unready.is_empty() && !self.published {
            self.manifest.write(&self.manifest_file())?;
            self.published = true;
        }
        Ok(unready)
    }

    pub fn wait_until_ready(&mut self) -> anyhow::Result<()> {
        let started = Instant::now();
        loop {
            let unready = self.waiting_for()?.join(", ");
            if unready.is_empty() {
                return Ok(());
            }
            ensure!(started.elapsed() < READY_TIME, "not serving after {READY_TIME:?}: {unready}");
            sleep(POLL);
        }
    }

    /// Such as [`Signal::STOP`], [`Signal::CONT`] or [`Signal::TERM`]. A stop has taken effect when this returns.
    pub fn signal(&self, name: &str, signal: Signal) -> anyhow::Result<()> {
        let child = self.running.get(name).with_context(|| format!("{name} is not running"))?;
        let pid = Pid::from_child(child);
        kill_process(pid, signal)?;
        if signal == Signal::STOP {
            // Each thread stops only when it next runs, and until then can still vote or answer.
            let stopped = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
            retry_on_intr(|| waitid(WaitId::Pid(pid), stopped))?;
        }
        Ok(())
    }

    /// Sends SIGKILL, if the node still runs, and waits until it is gone.
    pub fn kill(&mut self, name: &str) -> anyhow::Result<()> {
        if let Some(mut child) = self.running.remove(name) {
            child.kill()?;
            child.wait()?;
            self.tell_dealer();
        }
        Ok(())
    }

    /// Sends SIGTERM, and waits until the node has drained and exited.
    pub fn terminate(&mut self, name: &str) -> anyhow::Result<ExitStatus> {
        self.signal(name, Signal::TERM)?;
        let mut child = self.running.remove(name).expect("it took the signal");
        self.tell_dealer();
        Ok(child.wait()?)
    }

    /// Changes the command with which a node is started from now on.
    pub fn set_command(&mut self, name: &str, argv: &[String]) {
        let nodes = self.manifest.nodes.iter_mut();
        nodes.filter(|node| node.name == name).for_each(|node| node.argv = argv.to_vec());
    }

    /// Changes the machine on which a node says that it runs, from its next start.
    pub fn set_machine(&mut self, name: &str, machine: &str) -> anyhow::Result<()> {
        let mut argv = self.manifest.node(name)?.argv.clone();
        let flag =
            argv.iter().position(|word| word == "--machine").context("it has no --machine")?;
        argv[flag + 1] = machine.into();
        self.set_command(name, &argv);
        Ok(())
    }

    /// Kills the node if it runs, and starts it again. It does not wait until the node serves.
    pub fn restart(&mut self, name: &str) -> anyhow::Result<()> {
        let Member { argv, log, .. } = self.manifest.node(name)?.clone();
        self.kill(name)?;
        let pid = self.spawn(name, &argv, &log)?;
        let nodes = self.manifest.nodes.iter_mut();
        nodes.filter(|node| node.name == name).for_each(|node| node.pid = pid);
        if self.published { self.manifest.write(&self.manifest_file()) } else { Ok(()) }
    }

    /// The processes that have exited since the last call, other than by [`Cluster::kill`].
    pub fn reap(&mut self) -> Vec<(String, ExitStatus)> {
        let mut ended = Vec::new();
        self.running.retain(|name, child| {
            let status = child.try_wait().ok().flatten();
            ended.extend(status.map(|status| (name.clone(), status)));
            status.is_none()
        });
        self.tell_dealer();
        ended
    }

    /// Lets the workers finish their open effects, and then ends everything. The keepers are not
    /// drained: none is left to hand over to, and all that they acknowledged is on disk.
    pub fn stop(mut self) {
        self.drain_workers();
    }

    /// Lets the workers finish their open effects, and starts each again. It does not wait until they serve.
    pub fn restart_workers(&mut self) -> anyhow::Result<()> {
        self.drain_workers();
        let names = Vec::from_iter(self.manifest.workers().map(|it| it.name.clone()));
        names.iter().try_for_each(|name| self.restart(name))
    }

    fn drain_workers(&mut self) {
        for worker in self.manifest.workers() {
            let _ = self.signal(&worker.name, Signal::TERM);
            let _ = self.signal(&worker.name, Signal::CONT);
        }
        let started = Instant::now();
        while started.elapsed() < DRAIN_TIME
            && self.manifest.workers().any(|worker| self.running.contains_key(&worker.name))
        {
            sleep(POLL);
            self.reap();
        }
    }

    fn spawn(&mut self, name: &str, argv: &[String], log: &Path) -> anyhow::Result<u32> {
        let cores = self.dealer.as_ref().map(|it| &it.all);
        let child = process::spawn(argv, log, self.kind_of(name), cores)?;
        let pid = child.id();
        self.running.insert(name.into(), child);
        self.tell_dealer();
        Ok(pid)
    }

    fn kind_of(&self, name: &str) -> Kind {
        match self.manifest.nodes.iter().find(|node| node.name == name) {
            Some(Member { data_dir: Some(_), .. }) => Kind::Keeper,
            Some(_) => Kind::Worker,
            None => Kind::Mocks,
        }
    }

    fn tell_dealer(&self) {
        if let Some(dealer) = &self.dealer {
            dealer.follow(self.processes().map(|(name, pid)| (pid, self.kind_of(name))).collect());
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.running.values_mut().for_each(|child| drop(child.kill()));
        self.running.values_mut().for_each(|child| drop(child.wait()));
        // Closing is not enough while another thread's child, not yet executed, shares the file.
        let _ = self.lock.unlock();
    }
}

fn last_lines(log: &Path) -> String {
    let text = fs::read_to_string(log).unwrap_or_default();
    let lines: Vec<&str> = text.lines().collect();
    lines[lines.len().saturating_sub(8)..].join("\n")
}
