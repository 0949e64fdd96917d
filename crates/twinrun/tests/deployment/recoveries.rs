//! A forced recovery beside a keeper that has been replaced.

use std::fs;
use std::path::Path;

use twinrun_local::{Cluster, Options};

use crate::support::{
    Http, data_dir, eventually, free_address, options_in_turn, run_with, small_cluster, twinrun,
};

const EMPTIED: [&str; 2] = ["keeper-0", "keeper-1"];
const REPLACED: &str = "keeper-2";
const NEWCOMER: &str = "keeper-3";

fn command(dir: &Path, line: &str) -> Result<String, String> {
    twinrun(dir, &line.split(' ').chain(["--cluster", "."]).collect::<Vec<_>>())
}

fn address_of(cluster: &Cluster, keeper: &str) -> String {
    let argv = &cluster.manifest().node(keeper).unwrap().argv;
    argv.iter().skip_while(|word| *word != "--listen").nth(1).unwrap().clone()
}

/// Returns once both wait in each shard and in the directory.
fn start_on_empty_disks(cluster: &mut Cluster) {
    for keeper in EMPTIED {
        let node = cluster.manifest().node(keeper).unwrap();
        fs::remove_dir_all(node.data_dir.as_ref().unwrap()).unwrap();
        cluster.restart(keeper).unwrap();
    }
    let http = Http::of(cluster.manifest(), EMPTIED[0]);
    eventually("the empty keepers wait", || {
        let (_, status) = http.get("/v1/cluster");
        let waiting = status["recovering"].as_array().into_iter().flatten();
        waiting.filter(|it| EMPTIED.iter().any(|keeper| it["keeper"] == *keeper)).count() == 6
    });
}

/// Only the newcomer has the second deposit, and the three founders have a view that lacks it.
fn founders_that_have_forgotten_a_newcomer(dir: &Path) -> Cluster {
    let options = Options { spare_keepers: 1, workers: 7, shards: Some(2), ..options_in_turn(dir) };
    let mut cluster = Cluster::start(options).unwrap();
    let http = Http::of(cluster.manifest(), "keeper-0");
    eventually("the deposit commits", || http.deposit("ann", "first").0 == 200);
    eventually("keeper-2 can stop", || command(dir, "node safe-to-stop keeper-2").is_ok());
    cluster.kill(REPLACED).unwrap();
    cluster.restart(NEWCOMER).unwrap();
    eventually("the newcomer has joined", || !http.state_of(NEWCOMER).is_null());
    eventually("the shards have moved", || command(dir, "node drain keeper-2 --wait 60").is_ok());
    eventually("keeper-1 can stop", || command(dir, "node safe-to-stop keeper-1").is_ok());
    cluster.kill("keeper-1").unwrap();
    // With one keeper down, the newcomer must have all that is confirmed.
    eventually("another commits", || http.deposit("ann", "second").0 == 200);
    cluster.kill("keeper-0").unwrap();
    cluster.kill(NEWCOMER).unwrap();

    cluster.restart(REPLACED).unwrap();
    start_on_empty_disks(&mut cluster);
    cluster.restart(NEWCOMER).unwrap();
    cluster
}

/// The cluster's file has only the founders as seeds.
#[test]
fn recover_misses_a_keeper_that_no_seed_knows_of_and_then_goes_on_from_its_log() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = founders_that_have_forgotten_a_newcomer(dir.path());
    eventually("recover misses the newcomer", || {
        let refusal = command(dir.path(), "recover --accept-data-loss").unwrap_err();
        refusal.contains("no answer from keeper-3")
    });
    let seeds = [REPLACED, NEWCOMER].map(|keeper| address_of(&cluster, keeper)).join(",");
    let recover = format!("recover --accept-data-loss --seed {seeds}");
    eventually("recover succeeds", || command(dir.path(), &recover).is_ok());
    let http = Http::of(cluster.manifest(), NEWCOMER);
    eventually("the shard serves", || !http.balance("ann").is_null());
    assert_eq!(http.balance("ann"), 2);
    let log = command(dir.path(), "audit --wait 60").unwrap();
    let recoveries = log.lines().filter(|line| line.contains(" recover "));
    assert_eq!(recoveries.clone().count(), 3, "{log}");
    assert!(
        recoveries.clone().any(|line| line.contains(" admin:")) && log.contains("node.drain"),
        "{log}"
    );
}

/// The replacement has the keeper's address, and its old machine has the only copy of a deposit.
#[test]
fn recover_does_not_choose_between_two_processes_of_one_keeper() {
    let dir = tempfile::tempdir().unwrap();
    let (mut cluster, returned) = (small_cluster(dir.path()), dir.path().join("returned"));
    let http = Http::of(cluster.manifest(), "keeper-1");
    eventually("the deposit commits", || http.deposit("ann", "first").0 == 200);
    eventually("keeper-0 can stop", || command(dir.path(), "node safe-to-stop keeper-0").is_ok());
    cluster.kill("keeper-0").unwrap();
    eventually("another commits", || http.deposit("ann", "second").0 == 200);
    ["keeper-1", REPLACED].iter().for_each(|keeper| cluster.kill(keeper).unwrap());
    fs::remove_dir_all(data_dir(&cluster, "keeper-1")).unwrap();
    fs::rename(data_dir(&cluster, REPLACED), &returned).unwrap();
    ["keeper-0", "keeper-1", REPLACED].iter().for_each(|keeper| cluster.restart(keeper).unwrap());
    let (listed, elsewhere) = (address_of(&cluster, REPLACED), free_address());
    let plan = |seed: &str| command(dir.path(), &format!("recover --seed {listed},{seed}"));
    eventually("one process may have two addresses", || {
        plan(&listed.replace("127.0.0.1", "localhost")).unwrap_err().contains("add --accept")
    });

    let flags = [
        ("--data-dir", returned.to_str().unwrap()),
        ("--listen", &elsewhere),
        ("--advertise", &elsewhere),
        ("--http", &free_address()),
    ];
    let node = cluster.manifest().node(REPLACED).unwrap().clone();
    let old_machine = run_with(&node, &flags);
    eventually("recover refuses", || {
        let refusal = plan(&elsewhere).unwrap_err();
        ["two processes", &listed, &elsewhere].iter().all(|it| refusal.contains(it))
    });

    drop(old_machine);
    cluster.kill(REPLACED).unwrap();
    let _old_machine = run_with(&node, &flags[..1]);
    eventually("every shard serves", || {
        _ = command(dir.path(), "recover --accept-data-loss");
        http.get("/healthz").0 == 200
    });
    assert_eq!(http.balance("ann"), 2);
}

#[test]
fn a_feed_cursor_from_after_a_lost_split_expires() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options { shards: Some(2), ..options_in_turn(dir.path()) };
    let (mut cluster, run) = (Cluster::start(options).unwrap(), |it: &str| command(dir.path(), it));
    let http = Http::of(cluster.manifest(), "keeper-0");
    eventually("the deposit commits", || http.deposit("ann", "first").0 == 200);
    eventually("keeper-2 can stop", || run("node safe-to-stop keeper-2").is_ok());
    cluster.kill(REPLACED).unwrap();
    let (disk, old_disk) = (data_dir(&cluster, REPLACED), dir.path().join("old"));
    fs::rename(&disk, &old_disk).unwrap();
    cluster.restart(REPLACED).unwrap();
    eventually("the shard splits", || run("shard split 0 --at 100 --wait 60").is_ok());
    // Only the child has a later commit, so no other shard's answer shows the loss.
    let has_moved = |it: &String| http.get(&format!("/v1/placement/account/{it}")).1["shard"] == 2;
    eventually("the child commits", || {
        let account = (0..20).map(|nth| nth.to_string()).find(has_moved);
        account.is_some_and(|it| http.deposit(&it, "lost").0 == 200)
    });
    let feed = run("changes --wait 60").unwrap();
    let last: serde_json::Value = serde_json::from_str(feed.lines().last().unwrap()).unwrap();

    EMPTIED.iter().chain([&REPLACED]).for_each(|keeper| cluster.kill(keeper).unwrap());
    fs::remove_dir_all(&disk).unwrap();
    fs::rename(old_disk, disk).unwrap();
    EMPTIED.iter().for_each(|keeper| fs::remove_dir_all(data_dir(&cluster, keeper)).unwrap());
    EMPTIED.iter().chain([&REPLACED]).for_each(|keeper| cluster.restart(keeper).unwrap());
    eventually("recover succeeds", || run("recover --accept-data-loss").is_ok());
    let refusal = run(&format!("changes --wait 60 --cursor {}", last["cursor"].as_str().unwrap()));
    assert!(refusal.as_ref().is_err_and(|it| it.contains("lost in a recovery")), "{refusal:?}");
}
