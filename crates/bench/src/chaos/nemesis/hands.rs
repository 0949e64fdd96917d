//! The nemesis's reach into the cluster. Each act is written to `logs/nemesis.log`.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::Write;
use std::ops::Deref;
use std::path::PathBuf;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail};
use parking_lot::Mutex;
use rand::Rng;
use twinrun_client::admin::{Admin, rfc3339, wall_clock};
use twinrun_client::calls::Destination;
use twinrun_client::proto::admin::{AdminAnswer, AdminAsk, NodeAsk};
use twinrun_client::proto::fault::{Fault, FiredFault};
use twinrun_client::proto::view::Role;
use twinrun_client::proto::{NodeId, Timestamp};
use twinrun_client::{Answer, Client, Patience, Question};
use twinrun_local::{Manifest, Signal};

use super::Dice;
use crate::Site;
use crate::chaos::TIME_TO_FINISH;

pub struct Hands<'a> {
    pub site: &'a Site,
    pub admin: Admin,
    client: Client,
    manifest: Manifest,
    /// Nodes that an episode has picked.
    taken: Mutex<BTreeSet<String>>,
    /// Each kill of a node, and when it was.
    pub killed: Mutex<Vec<(String, Timestamp)>>,
    diary: File,
}

/// A node that no other episode picks until this is dropped.
pub struct Victim<'a> {
    name: String,
    taken: &'a Mutex<BTreeSet<String>>,
}

impl Deref for Victim<'_> {
    type Target = str;

    fn deref(&self) -> &str {
        &self.name
    }
}

impl Drop for Victim<'_> {
    fn drop(&mut self) {
        self.taken.lock().remove(&self.name);
    }
}

impl<'a> Hands<'a> {
    pub fn new(site: &'a Site, client: &Client) -> anyhow::Result<Self> {
        let manifest = site.processes()?.manifest().clone();
        let diary = File::create(manifest.nodes[0].log.with_file_name("nemesis.log"))?;
        let (admin, taken, killed) = (client.admin(), Mutex::default(), Mutex::default());
        let client = client.with_patience(Patience::yielding(Duration::from_secs(2)));
        Ok(Self { site, admin, client, manifest, taken, killed, diary })
    }

    pub fn names(&self, role: Role) -> Vec<String> {
        let nodes = self.manifest.nodes.iter().filter(|node| node.role == role);
        nodes.map(|node| node.name.clone()).collect()
    }

    /// The nodes on the machine of this name.
    pub fn nodes_on(&self, machine: &str) -> Vec<String> {
        let is_there = |argv: &[String]| argv.windows(2).any(|pair| pair == ["--machine", machine]);
        let nodes = self.manifest.nodes.iter().filter(|node| is_there(&node.argv));
        nodes.map(|node| node.name.clone()).collect()
    }

    pub fn data_dir(&self, keeper: &str) -> anyhow::Result<PathBuf> {
        self.manifest.node(keeper)?.data_dir.clone().context("only a keeper has a disk")
    }

    /// Rolls once whoever is taken, so that one track's choices do not shift with another's timing.
    pub fn pick(&self, role: Role, dice: &mut Dice) -> Victim<'_> {
        let mut names = self.names(role);
        let first = dice.0.random_range(0..names.len());
        names.rotate_left(first);
        let free = names.into_iter().find(|name| self.taken.lock().insert(name.clone()));
        Victim { name: free.expect("there are more nodes than tracks"), taken: &self.taken }
    }

    /// Holds a keeper. Only one track picks keepers, so no other episode has it.
    pub fn take(&self, name: String) -> Victim<'_> {
        self.taken.lock().insert(name.clone());
        Victim { name, taken: &self.taken }
    }

    pub fn note(&self, act: std::fmt::Arguments<'_>) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        _ = writeln!(&self.diary, "{} {act}", rfc3339(Timestamp(now.as_micros() as u64)));
    }

    pub fn signal(&self, node: &str, signal: Signal) -> anyhow::Result<()> {
        self.note(format_args!("{node}: {signal:?}"));
        self.site.processes()?.signal(node, signal)
    }

    /// All get the signal before any is waited for, so that none outlives another by much.
    pub fn kill(&self, nodes: &[&str]) -> anyhow::Result<()> {
        self.killed.lock().extend(nodes.iter().map(|node| (node.to_string(), wall_clock())));
        nodes.iter().try_for_each(|node| self.signal(node, Signal::KILL))?;
        nodes.iter().try_for_each(|node| self.site.processes()?.kill(node))
    }

    pub fn start(&self, node: &str) -> anyhow::Result<()> {
        self.note(format_args!("{node}: start"));
        self.site.processes()?.restart(node)
    }

    pub async fn inject(&self, node: &str, fault: Fault) -> anyhow::Result<()> {
        self.note(format_args!("{node}: {fault:?}"));
        self.ask(node, NodeAsk::Inject(fault)).await.map(drop)
    }

    /// Clears a node's faults, and tells how often each had fired.
    pub async fn heal(&self, node: &str) -> anyhow::Result<Vec<FiredFault>> {
        let AdminAnswer::Faults(faults) = self.ask(node, NodeAsk::Faults).await? else {
            bail!("{node} did not list its faults");
        };
        self.ask(node, NodeAsk::ClearFaults).await?;
        let fired: u64 = faults.iter().map(|fault| fault.fired).sum();
        self.note(format_args!("{node}: healed, after {fired} fired"));
        Ok(faults)
    }

    /// A worker is asked through a keeper that no episode holds: one that is paused would pass the
    /// order on when it woke.
    async fn ask(&self, node: &str, ask: NodeAsk) -> anyhow::Result<AdminAnswer> {
        let (keepers, deadline) = (self.names(Role::Keeper), Instant::now() + TIME_TO_FINISH);
        loop {
            let free = || keepers.iter().find(|keeper| !self.taken.lock().contains(*keeper));
            let relay = keepers.iter().find(|keeper| *keeper == node).or_else(free);
            let keeper = NodeId::of(relay.context("every keeper is in an episode")?);
            let ask = Box::new(AdminAsk::Node(NodeId::of(node), ask.clone()));
            let question = Question::Admin(Destination::Keeper(keeper), ask);
            match self.client.ask(question).await {
                Ok(Answer::Admin(answer))
                    if matches!(*answer, AdminAnswer::Done | AdminAnswer::Faults(_)) =>
                {
                    return Ok(*answer);
                }
                other if Instant::now() > deadline => bail!("{node} takes no orders: {other:?}"),
                _ => tokio::time::sleep(Duration::from_millis(50)).await,
            }
        }
    }
}
