//! The verbs in which faults are written, and the record of when each was done.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::bail;
use futures_util::future::join_all;
use parking_lot::Mutex;
use twinrun_client::admin::{Admin, FaultOrder};
use twinrun_client::calls::Destination;
use twinrun_client::proto::NodeId;
use twinrun_client::proto::admin::{AdminAnswer, AdminAsk, NodeAsk};
use twinrun_client::proto::view::{Role, View};
use twinrun_client::{Answer, Patience, Question};
use twinrun_local::Signal;

use super::{Played, Requirement};
use crate::workload::Schedule;
use crate::{Bench, Measured, Stage};

/// The second in which a fault starts. The ones before it show the healthy cluster.
pub const ONSET: f64 = 4.0;
/// How long a passing fault lasts.
pub const LENGTH: f64 = 10.0;
/// Long enough to show the recovery too.
pub const SECONDS: u32 = 18;

#[derive(Clone, Debug)]
pub struct Event {
    pub at_s: f64,
    pub what: String,
}

pub struct Script<'a> {
    pub bench: &'a Bench,
    pub admin: Admin,
    pub stage: Stage,
    events: Mutex<Vec<Event>>,
}

impl<'a> Script<'a> {
    pub async fn new(bench: &'a Bench, schedule: Schedule) -> anyhow::Result<Self> {
        let admin = bench.client.admin();
        admin.directory_view().await?;
        let schedule = Schedule { warmup: bench.options.warm_up, ..schedule };
        Ok(Self { bench, admin, stage: bench.prepare(schedule).await?, events: Mutex::default() })
    }

    /// Runs the load and `faults` side by side, until both have ended.
    pub async fn play<T>(
        &self,
        faults: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<(Measured, T)> {
        tokio::try_join!(self.bench.run(&self.stage), faults)
    }

    pub fn finish(&self, measured: Measured, requirements: Vec<Requirement>) -> Played {
        Played { measured, events: self.events.lock().clone(), requirements }
    }

    pub async fn at(&self, second: f64) {
        tokio::time::sleep_until((self.stage.zero() + Duration::from_secs_f64(second)).into())
            .await;
    }

    pub fn now(&self) -> f64 {
        self.stage.zero().elapsed().as_secs_f64()
    }

    pub fn is_running(&self) -> bool {
        self.now() < self.stage.schedule.rates.len() as f64
    }

    pub fn note(&self, what: String) {
        self.events.lock().push(Event { at_s: self.now(), what });
    }

    /// The names of all nodes in this role, in a fixed order.
    pub fn nodes(&self, role: Role) -> Vec<String> {
        nodes(&self.bench.client.view(), role)
    }

    pub fn victim(&self, role: Role) -> String {
        victim(self.bench, role)
    }

    pub async fn pause(&self, node: &str, length: Duration) -> anyhow::Result<()> {
        self.bench.site.processes()?.signal(node, Signal::STOP)?;
        tokio::time::sleep(length).await;
        self.bench.site.processes()?.signal(node, Signal::CONT)
    }

    /// Only sends the signal: waiting for a large process to go would hold up the measuring.
    pub fn kill(&self, node: &str) -> anyhow::Result<()> {
        self.note(format!("{node} killed"));
        self.bench.site.processes()?.signal(node, Signal::KILL)
    }

    /// Returns when it was asked for, which is no later than when it took hold.
    pub async fn inject(&self, order: FaultOrder) -> anyhow::Result<Instant> {
        let asked = Instant::now();
        self.admin.inject(&order).await?;
        Ok(asked)
    }

    /// How often faults have fired on this worker. Asking all nodes would take too long to time by.
    pub async fn fired(&self, worker: &str) -> anyhow::Result<u64> {
        let relay = NodeId::of(&self.nodes(Role::Keeper)[0]);
        let ask = Box::new(AdminAsk::Node(NodeId::of(worker), NodeAsk::Faults));
        let answer =
            self.bench.client.ask(Question::Admin(Destination::Keeper(relay), ask)).await?;
        match &answer {
            Answer::Admin(answer) if let AdminAnswer::Faults(faults) = &**answer => {
                Ok(faults.iter().map(|fault| fault.fired).sum())
            }
            other => bail!("{worker} did not list its faults: {other:?}"),
        }
    }

    pub async fn counters(&self) -> anyhow::Result<BTreeMap<String, u64>> {
        Ok(self.admin.cluster().await?.counters)
    }

    /// The workers that the directory holds in quarantine.
    pub async fn quarantined(&self) -> anyhow::Result<Vec<String>> {
        let view = self.admin.directory_view().await?;
        let mut workers = nodes(&view, Role::Worker);
        workers.retain(|worker| is_quarantined(&view, worker));
        Ok(workers)
    }

    /// Whether every lane of every keeper has heard of it.
    pub async fn is_quarantined_everywhere(&self, worker: &str) -> bool {
        let client = self.bench.client.with_patience(Patience::yielding(Duration::from_secs(1)));
        let view = client.view();
        let keepers = view.with_role(Role::Keeper);
        let answers =
            join_all(keepers.map(|(id, _)| client.ask(Question::View(Destination::Keeper(id)))));
        let knows =
            |answer: &_| matches!(answer, Ok(Answer::View(view)) if is_quarantined(view, worker));
        answers.await.iter().all(knows)
    }
}

/// The seed picks it.
pub fn victim(bench: &Bench, role: Role) -> String {
    let mut nodes = nodes(&bench.client.view(), role);
    nodes.swap_remove(bench.options.workload.seed as usize % nodes.len())
}

fn nodes(view: &View, role: Role) -> Vec<String> {
    view.with_role(role).map(|(_, node)| node.name.to_string()).collect()
}

fn is_quarantined(view: &View, worker: &str) -> bool {
    view.nodes.values().any(|node| node.name == worker && view.is_quarantined(node.machine_id()))
}
