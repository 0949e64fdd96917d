//! A build with a new schema is tried, activated and rolled back, under load.

use std::cell::Cell;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tempfile::TempDir;
use twinrun_client::admin::Deployment;
use twinrun_client::{Cancel, Client, Committed, Error, Invocation, Patience, Query};
use twinrun_net::provision::{CERTIFICATE_DAYS, Folder};
use twinrun_proto::Entity;
use twinrun_proto::admin::Health;
use twinrun_proto::view::Role;
use twinrun_specimens::evolving::{Counted, Purse};

pub use crate::another_build::another_build;
use crate::lab::{Lab, committed};
use crate::rollback::refusal;

const TWINRUN: &str = env!("CARGO_BIN_EXE_twinrun");
const CALLERS: usize = 32;
pub const WORKERS: usize = 6;

/// Workers that run [`another_build`].
pub struct NewWorkers {
    processes: Vec<Child>,
    _dir: TempDir,
}

impl NewWorkers {
    pub fn start(lab: &Lab) -> Self {
        let dir = TempDir::new().unwrap();
        let program = another_build(dir.path());
        let folder = Folder::at(lab.cluster.manifest_file().with_file_name("config"));
        let bank = format!("bank={}", lab.cluster.manifest().services["bank"]);
        let start = |n| {
            let name = format!("new-{n}");
            folder.issue(Role::Worker, &name, &[], CERTIFICATE_DAYS).unwrap();
            Command::new(&program)
                .args(["worker", "--allow-faults", "--specimens", "--next-schema"])
                .args(["--listen", "127.0.0.1:0", "--machine", &name, "--service", &bank])
                .args(["--config".into(), folder.config_file()])
                .args(["--credentials".into(), folder.credentials_file(&name)])
                .stderr(Stdio::null())
                .spawn()
                .unwrap()
        };
        Self { processes: (0..WORKERS).map(start).collect(), _dir: dir }
    }
}

impl Drop for NewWorkers {
    fn drop(&mut self) {
        for process in &mut self.processes {
            let _ = process.kill().and_then(|()| process.wait());
        }
    }
}

/// Adds coins to a purse of its own, and resends each under one key until it commits.
#[derive(Default)]
struct Caller {
    coins: Cell<u64>,
    schema: Cell<u32>,
    /// Its last answer was that the build is older than the state.
    is_turned_away: Cell<bool>,
}

impl Caller {
    async fn run(&self, client: &Client, purse: Entity, stop: &Cell<bool>) {
        let client = client.clone().with_patience(Patience::yielding(Duration::from_secs(60)));
        while !stop.get() || self.is_turned_away.get() {
            let next = self.coins.get() + 1;
            let add = Invocation::new(purse.clone(), "add", &next.to_string(), &()).unwrap();
            match client.invoke::<Counted>(add).await {
                Ok(ended) => {
                    let Committed { result, version, .. } = committed(ended);
                    assert_eq!((result.coins, version), (next, next), "{purse}");
                    assert!(result.schema >= self.schema.replace(result.schema), "{purse}");
                    self.coins.set(next);
                    self.is_turned_away.set(false);
                }
                Err(Error::Unavailable(why)) if why.contains("has schema 2") => {
                    assert_eq!(self.schema.get(), 2, "{purse}: {why}");
                    self.is_turned_away.set(true);
                }
                Err(error) => panic!("{purse}: {error}"),
            }
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    }
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let started = Instant::now();
    while !holds().await {
        assert!(started.elapsed() < Duration::from_secs(120), "never happened: {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

/// Waits until each caller has committed again or, if `or_refused`, is being turned away.
async fn all_move_on(callers: &[Caller], or_refused: bool) {
    for caller in callers {
        let goal = caller.coins.get() + 3;
        let moved =
            async || caller.coins.get() >= goal || or_refused && caller.is_turned_away.get();
        eventually("a caller moves on", moved).await;
    }
}

/// Runs a command, as an operator would.
pub async fn operate(lab: &Lab, command: &str) -> Value {
    serde_json::from_str(&output_of(lab, &format!("{command} --json --wait 60")).await).unwrap()
}

pub async fn output_of(lab: &Lab, command: &str) -> String {
    let mut twinrun = tokio::process::Command::new(TWINRUN);
    twinrun.env("TWINRUN_CLUSTER", lab.cluster.manifest_file()).args(command.split(' '));
    let output = twinrun.output().await.unwrap();
    assert!(output.status.success(), "{command}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

async fn listed(lab: &Lab, what: &str, command: &str) -> Vec<Value> {
    serde_json::from_value(operate(lab, command).await[what].take()).unwrap()
}

/// Gives the ID of the build that [`NewWorkers`] run, once they have all joined.
pub async fn await_new_build(lab: &Lab) -> String {
    let newest = async || listed(lab, "builds", "build").await.pop().unwrap();
    eventually("the new workers have joined", async || {
        let build = newest().await;
        build["state"] == "registered" && build["workers"] == WORKERS
    })
    .await;
    newest().await["id"].as_str().unwrap().to_owned()
}

pub async fn invoke<R: DeserializeOwned + std::fmt::Debug>(
    lab: &Lab,
    entity: Entity,
    handler: &str,
    input: impl Serialize,
) -> Committed<R> {
    let invocation = Invocation::new(entity, handler, handler, &input).unwrap();
    committed(lab.client.invoke(invocation).await.unwrap())
}

pub fn purse(key: impl ToString) -> Entity {
    Entity::new("purse", &key.to_string()).unwrap()
}

async fn stored(lab: &Lab, key: impl ToString) -> Option<u64> {
    lab.client.get::<Purse<2>>(&purse(key)).await.unwrap().map(|it| it.state.stored)
}

async fn try_on_a_share(lab: &Lab, callers: &[Caller], build: &str) {
    let migrated = || callers.iter().filter(|caller| caller.schema.get() == 2).count();
    all_move_on(callers, false).await;
    assert_eq!(migrated(), 0, "a build ran before it was chosen");

    operate(lab, &format!("build try {build} --percent 30")).await;
    eventually("the trial begins", async || migrated() > 0).await;
    all_move_on(callers, false).await;
    assert!(migrated() < CALLERS * 2 / 3, "{} of {CALLERS} are on trial", migrated());
    let misread = lab.client.query::<bool>(Query::new(purse(0), "count", &()).unwrap()).await;
    assert!(matches!(misread, Err(Error::Shape { commit: None, .. })), "{misread:?}");
    for (n, caller) in callers.iter().enumerate() {
        eventually("a query runs on the same build as its entity's other handlers", async || {
            let ended = lab.client.query(Query::new(purse(n), "count", &()).unwrap()).await;
            committed::<Counted>(ended.unwrap()).result.schema == caller.schema.get()
        })
        .await;
    }

    for deployment in [Deployment::RollBack, Deployment::Try(1)] {
        let why = refusal(lab, build, deployment).await;
        assert!(why.contains("of schema 2"), "{why}");
    }
    operate(lab, "build rollback --force").await;
    // The repeat of a command whose answer was lost must mean the same build.
    operate(lab, "build rollback").await;
    eventually("the old build turns away just the purses that were tried", async || {
        callers.iter().all(|caller| caller.is_turned_away.get() == (caller.schema.get() == 2))
    })
    .await;
    all_move_on(callers, true).await;
}

/// The bank is paused, so that one payout waits inline and one waits to be sent.
async fn activate_with_work_open(lab: &Lab, callers: &[Caller], build: &str) {
    let account = |key| Entity::new("account", key).unwrap();
    let payout = |destination| json!({"amount": 3, "destination": destination});
    operate(lab, "service pause bank").await;
    for key in ["inline", "refunded"] {
        invoke::<Value>(lab, account(key), "deposit", json!({"amount": 10})).await;
    }
    invoke::<Value>(lab, account("refunded"), "payout", payout("refuse")).await;
    invoke::<()>(lab, purse("early giver"), "give", ("timed", 3000)).await;

    let inline = invoke::<Value>(lab, account("inline"), "payout_now", payout("iban"));
    let (inline, ()) = tokio::join!(inline, async {
        let pending = async || listed(lab, "effects", "effects list --state pending").await;
        eventually("both payouts wait", async || pending().await.len() == 2).await;
        operate(lab, &format!("build activate {build}")).await;
        eventually("every purse has migrated", async || {
            callers.iter().all(|caller| caller.schema.get() == 2 && !caller.is_turned_away.get())
        })
        .await;
        operate(lab, "service resume bank").await;
    });
    assert_eq!(inline.result, json!({"balance": 7, "outcome": "paid"}));
    assert!(inline.copies.iter().all(|name| name.starts_with("worker-")), "{inline:?}");
    eventually("the refused payout is refunded", async || {
        let state = lab.client.get::<Value>(&account("refunded")).await.unwrap().unwrap();
        (state.version, &state.state["balance"]) == (3, &json!(10))
    })
    .await;
    eventually("the timer rings", async || stored(lab, "timed").await.is_some()).await;
}

async fn roll_back_and_forward(lab: &Lab, callers: &[Caller], build: &str) {
    let first = invoke::<Counted>(lab, purse("receiver"), "add", ()).await;
    assert_eq!(first.result, Counted { coins: 1, schema: 2 });
    operate(lab, "build rollback --force").await;
    eventually("the old build turns away every purse", async || {
        callers.iter().all(|caller| caller.is_turned_away.get())
    })
    .await;
    let fresh = invoke::<Counted>(lab, purse("fresh"), "add", ()).await;
    assert_eq!(fresh.result, Counted { coins: 1, schema: 1 });
    invoke::<()>(lab, purse("late giver"), "give", ("receiver", 1)).await;
    eventually("the send is parked", async || listed(lab, "sends", "sends").await.len() == 1).await;
    assert_eq!(stored(lab, "receiver").await, Some(Purse::<2>::COIN));

    operate(lab, &format!("build activate {build}")).await;
    eventually("the send arrives", async || listed(lab, "sends", "sends").await.is_empty()).await;
    all_move_on(callers, false).await;
}

#[tokio::test]
async fn a_schema_change_is_tried_activated_and_rolled_back_under_load() {
    let lab = Lab::start(WORKERS, &[]).await;
    let callers: Vec<Caller> = (0..CALLERS).map(|_| Caller::default()).collect();
    let stop = Cell::new(false);
    let load = callers.iter().enumerate().map(|(n, it)| it.run(&lab.client, purse(n), &stop));
    let (_, _new_workers) = tokio::join!(join_all(load), async {
        let new_workers = NewWorkers::start(&lab);
        let build = await_new_build(&lab).await;
        try_on_a_share(&lab, &callers, &build).await;
        activate_with_work_open(&lab, &callers, &build).await;
        roll_back_and_forward(&lab, &callers, &build).await;
        stop.set(true);
        new_workers
    });

    for (n, caller) in callers.iter().enumerate() {
        assert_eq!(stored(&lab, n).await, Some(caller.coins.get() * Purse::<2>::COIN));
    }
    assert_eq!(stored(&lab, "receiver").await, Some(2 * Purse::<2>::COIN));
    assert_eq!(lab.client.get_raw(&purse("timed")).await.unwrap().unwrap().version, 1);
    assert_eq!(lab.counter("divergences").await, 0);
}

#[tokio::test]
async fn a_build_whose_workers_are_down_cannot_be_chosen() {
    let lab = Lab::start(WORKERS, &[]).await;
    let (new_workers, admin) = (NewWorkers::start(&lab), lab.client.admin());
    let newest = async || admin.builds().await.unwrap().builds.pop().unwrap();
    eventually("the new workers have joined", async || {
        let build = newest().await;
        (build.state, build.workers) == ("registered", WORKERS)
    })
    .await;
    drop(new_workers);
    eventually("they are known to be down", async || {
        let nodes = admin.cluster().await.unwrap().nodes;
        nodes.iter().filter(|node| node.state == Health::Down).count() == WORKERS
    })
    .await;

    for deployment in [Deployment::Activate, Deployment::Try(5)] {
        let error = admin.deploy(&newest().await.id, deployment).await.unwrap_err();
        assert!(error.to_string().contains("is up on 0 machines"), "{error}");
    }
    assert_eq!(newest().await.state, "registered");
}

#[tokio::test]
async fn a_client_that_outlives_a_deployment_knows_its_new_types() {
    let lab = Lab::start_with(WORKERS, &[]).await;
    let reader = Client::from_cluster_file(lab.cluster.manifest_file()).await.unwrap();
    let _new_workers = NewWorkers::start(&lab);
    let build = await_new_build(&lab).await;
    for client in [&lab.client, &reader] {
        let error = client.cancel::<Value>(&purse("early"), "k").await;
        assert!(matches!(error, Err(Error::Refused { .. })), "{error:?}");
    }
    operate(&lab, &format!("build activate {build}")).await;
    assert_eq!(lab.client.cancel::<Value>(&purse("new"), "k").await, Ok(Cancel::Done));
    assert_eq!(reader.admin().check_type(&purse("new")).await, Ok(()));

    invoke::<Counted>(&lab, purse("kept"), "add", ()).await;
    let why = refusal(&lab, &build, Deployment::RollBack).await;
    assert!(why.contains("purse/kept"), "the old build lacks its type: {why}");
    operate(&lab, "build rollback --force").await;
    lab.client.admin().directory_view().await.unwrap();
    assert_eq!(lab.client.cancel::<Value>(&purse("kept"), "k").await, Ok(Cancel::Done));
}

#[tokio::test]
async fn a_cancellation_that_is_refused_for_its_type_leaves_the_key_unused() {
    let lab = Lab::start_with(WORKERS, &[]).await;
    let client = lab.client.with_patience(Patience::insisting(Duration::from_secs(60)));
    let refusal = client.cancel::<Value>(&purse("early"), "k").await;
    assert!(matches!(refusal, Err(Error::Refused { .. })), "{refusal:?}");
    assert_eq!(client.recall::<Value>(&purse("early"), "k").await, Ok(None));
}

#[tokio::test]
async fn a_worker_is_not_safe_to_stop_while_a_trial_needs_it() {
    let lab = Lab::start(WORKERS, &[]).await;
    let (_new_workers, admin) = (NewWorkers::start(&lab), lab.client.admin());
    let build = await_new_build(&lab).await;
    assert_eq!(admin.risks_of_stopping("new-0").await, Ok(Vec::new()));

    operate(&lab, &format!("build try {build} --percent 50")).await;
    let risks = admin.risks_of_stopping("new-0").await.unwrap();
    assert!(risks.concat().contains("two crews need 6"), "{risks:?}");
}
