//! A rolling upgrade, a rollback, and a finished upgrade, under audited load.
//!
//! The next build is this one with `--next-version`, or else the program in `$TWINRUN_NEXT_BUILD`.

use std::cell::Cell;
use std::fs;
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use twinrun_bench::Bench;
use twinrun_local::{Cluster, Member, Signal};

use crate::{PROGRAM, RATE, funded_on};

#[tokio::test]
async fn an_upgrade_rolls_forward_and_back_and_is_finished_with_no_client_error() {
    let bench = funded_on(13, |options| (options.allow_faults, options.workers) = (true, 7)).await;
    let nodes = bench.site.processes().unwrap().manifest().nodes.clone();
    let is_done = Cell::new(false);
    let load = async {
        while !is_done.get() {
            let tally = bench.steady(RATE, 2).await.unwrap().tally;
            assert!(tally.committed() > 0 && tally.errors.is_empty(), "{:?}", tally.errors);
        }
    };
    let operator = async {
        operate(&bench, &nodes).await;
        is_done.set(true);
    };
    tokio::join!(load, operator);

    let audit = bench.audit().await;
    assert!(audit.passed(), "{:#?}", audit.findings);
    for node in &nodes {
        let log = fs::read_to_string(&node.log).unwrap();
        assert!(!log.contains("damage"), "{log}");
    }
}

async fn operate(bench: &Bench, nodes: &[Member]) {
    let (keeper, others) = nodes.split_first().unwrap();
    roll(bench, nodes, next_build).await;
    roll(bench, nodes, |node| node.argv.clone()).await;
    roll(bench, others, next_build).await;
    let is_refused = |cluster: &mut Cluster| stderr(&finish(cluster)).contains(&keeper.name);
    until(bench, "the last old node holds the upgrade up", is_refused).await;

    roll(bench, &nodes[..1], next_build).await;
    until(bench, "the upgrade is finished", |cluster| finish(cluster).status.success()).await;
    roll(bench, others, next_build).await;

    stop(bench, keeper).await;
    let old = Command::new(&keeper.argv[0]).args(&keeper.argv[1..]).output().unwrap();
    assert!(!old.status.success() && stderr(&old).contains("run a newer build"), "{old:?}");
    start(bench, keeper, &next_build(keeper)).await;
}

fn next_build(node: &Member) -> Vec<String> {
    match std::env::var("TWINRUN_NEXT_BUILD") {
        Ok(program) => [&[program], &node.argv[1..]].concat(),
        Err(_) => [&node.argv[..], &["--next-version".into()]].concat(),
    }
}

async fn roll(bench: &Bench, nodes: &[Member], command: fn(&Member) -> Vec<String>) {
    for node in nodes {
        stop(bench, node).await;
        start(bench, node, &command(node)).await;
    }
}

async fn stop(bench: &Bench, node: &Member) {
    bench.site.processes().unwrap().signal(&node.name, Signal::TERM).unwrap();
    until(bench, "a node stops", |cluster| match &cluster.reap()[..] {
        [] => false,
        [(name, status)] if *name == node.name && status.success() => true,
        ended => panic!("{ended:?}"),
    })
    .await;
}

async fn start(bench: &Bench, node: &Member, command: &[String]) {
    bench.site.processes().unwrap().set_command(&node.name, command);
    bench.site.processes().unwrap().restart(&node.name).unwrap();
    until(bench, "a node is ready", |cluster| cluster.waiting_for().unwrap().is_empty()).await;
}

/// The load needs the cluster's processes too, so they are not held for long.
async fn until(bench: &Bench, what: &str, holds: impl Fn(&mut Cluster) -> bool) {
    let started = Instant::now();
    while !holds(&mut bench.site.processes().unwrap()) {
        assert!(started.elapsed() < Duration::from_secs(60), "gave up waiting: {what}");
        tokio::time::sleep(Duration::from_millis(25)).await;
    }
}

fn finish(cluster: &Cluster) -> Output {
    let mut command = Command::new(PROGRAM);
    command.args(["upgrade", "finish", "--cluster"]).arg(cluster.manifest_file()).output().unwrap()
}

fn stderr(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into()
}
