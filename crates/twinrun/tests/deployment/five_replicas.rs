//! Shards with five replicas, and the way there and back.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use twinrun_local::{Cluster, Options};

use crate::support::{Http, Traffic, data_dir, eventually, options_in_turn, twinrun};

fn command(dir: &Path, line: &str) -> Result<String, String> {
    twinrun(dir, &line.split(' ').chain(["--cluster", "."]).collect::<Vec<_>>())
}

fn five_keepers(dir: &Path, replicas: usize) -> Options {
    let (replicas, shards) = (Some(replicas), Some(2));
    Options { keepers: 5, replicas, zones: 3, workers: 7, shards, ..options_in_turn(dir) }
}

fn await_spares(dir: &Path, faults: &str) {
    let line = format!("every shard can bear {faults}");
    eventually(&line, || command(dir, "status").is_ok_and(|it| it.contains(&line)));
}

fn sizes(http: &Http) -> BTreeSet<usize> {
    let shards = http.get("/v1/cluster").1["shards"].take();
    shards.as_array().unwrap().iter().map(|it| it["replicas"].as_array().unwrap().len()).collect()
}

#[test]
fn a_cluster_grows_to_five_outlives_two_keepers_and_shrinks_without_them_under_load() {
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    let mut cluster = Cluster::start(five_keepers(dir, 3)).unwrap();
    let http = Http::of(cluster.manifest(), "keeper-2");
    let traffic = Traffic::start(&http);
    await_spares(dir, "1 more fault");

    assert_eq!(command(dir, "replicas 5 --wait 120").unwrap().trim(), "every shard has 5 replicas");
    await_spares(dir, "2 more faults");
    assert_eq!(sizes(&http), [5].into());
    let refusal = command(dir, "node drain keeper-0").unwrap_err();
    assert!(refusal.contains("add one first"), "{refusal}");

    cluster.kill("keeper-0").unwrap();
    await_spares(dir, "1 more fault");
    eventually("a second may stop", || command(dir, "node safe-to-stop keeper-3").is_ok());
    cluster.kill("keeper-3").unwrap();

    assert_eq!(command(dir, "replicas 3 --wait 120").unwrap().trim(), "every shard has 3 replicas");
    await_spares(dir, "1 more fault");
    let refusal = command(dir, "replicas 5").unwrap_err();
    assert!(refusal.contains("need 5 keepers that answer"), "{refusal}");
    assert_eq!(command(dir, "audit --wait 60").unwrap().matches("replicas.set").count(), 2);
    traffic.assert_undisturbed();
}

#[test]
fn a_backup_is_restored_onto_five_replicas_of_which_one_is_then_recovered() {
    let (old, new) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let (backup, new) = (old.path().join("backup"), &new.path().join("cluster"));
    let cluster = Cluster::start(five_keepers(old.path(), 5)).unwrap();
    assert_eq!(Http::of(cluster.manifest(), "keeper-0").deposit("ann", "first").0, 200);
    command(old.path(), "backup backup").unwrap();
    cluster.stop();

    let [from, to] = [&backup, new].map(|path| path.to_str().unwrap());
    twinrun(old.path(), &["restore", from, "--copy", "--replicas", "5", "--dir", to]).unwrap();
    let mut cluster = Cluster::start(Options { shards: None, ..five_keepers(new, 5) }).unwrap();
    let http = Http::of(cluster.manifest(), "keeper-4");
    await_spares(new, "2 more faults");
    assert_eq!((sizes(&http), http.balance("ann")), ([5].into(), 1.into()));

    let lost = ["keeper-0", "keeper-1", "keeper-2", "keeper-3"];
    lost.iter().for_each(|keeper| cluster.kill(keeper).unwrap());
    for keeper in lost {
        fs::remove_dir_all(data_dir(&cluster, keeper)).unwrap();
        cluster.restart(keeper).unwrap();
    }
    eventually("recover succeeds", || command(new, "recover --accept-data-loss").is_ok());
    await_spares(new, "2 more faults");
    assert_eq!((sizes(&http), http.balance("ann")), ([5].into(), 1.into()));
}
