use std::collections::BTreeSet;
use std::path::Path;

use serde_json::Value;
use twinrun_local::{Cluster, Options};

use crate::support::{Http, Traffic, eventually, options_in_turn, small_cluster, twinrun};

fn node(dir: &Path, action: &str, name: &str) -> Result<String, String> {
    twinrun(dir, &["node", "--cluster", ".", action, name])
}

/// Founds a cluster on three keepers, and starts it again with more.
fn grown_to(keepers: usize, dir: &Path) -> Cluster {
    let founded = small_cluster(dir);
    assert_eq!(Http::of(founded.manifest(), "keeper-0").deposit("alice", "1").0, 200);
    founded.stop();
    Cluster::start(Options { keepers, workers: 7, ..options_in_turn(dir) }).unwrap()
}

fn holders(http: &Http) -> BTreeSet<String> {
    let replicas = |key| http.get(&format!("/v1/placement/account/{key}")).1["replicas"].take();
    let lists = (0..40).map(replicas).filter_map(|list: Value| serde_json::from_value(list).ok());
    lists.flat_map(|list: Vec<String>| list).collect()
}

#[test]
fn shards_spread_to_new_keepers_and_leave_drained_ones_with_no_error() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = grown_to(6, dir.path());
    let http = Http::of(cluster.manifest(), "keeper-5");
    let traffic = Traffic::start(&http);
    eventually("every keeper holds a shard", || holders(&http).len() == 6);

    let refusal = node(dir.path(), "remove", "keeper-0").unwrap_err();
    assert!(refusal.contains("drain it first"), "{refusal}");
    for founder in ["keeper-0", "keeper-1", "keeper-2"] {
        node(dir.path(), "drain", founder).unwrap();
        node(dir.path(), "safe-to-stop", founder).unwrap();
    }
    let refusal = node(dir.path(), "drain", "keeper-3").unwrap_err();
    assert!(refusal.contains("add one first"), "{refusal}");
    for founder in ["keeper-0", "keeper-1", "keeper-2"] {
        cluster.kill(founder).unwrap();
        node(dir.path(), "remove", founder).unwrap();
    }

    assert_eq!(http.balance("alice"), 1);
    assert_eq!(http.deposit("alice", "1").1["version"], 1, "IDs move with their shard");
    traffic.assert_undisturbed();
}

#[test]
fn a_keeper_is_drained_onto_its_own_machine_only_once_it_has_stopped() {
    let dir = tempfile::tempdir().unwrap();
    let small = Options { workers: 7, shards: Some(4), ..options_in_turn(dir.path()) };
    let mut cluster = Cluster::start(Options { spare_keepers: 1, ..small }).unwrap();
    let http = Http::of(cluster.manifest(), "keeper-0");
    assert_eq!(http.deposit("alice", "1").0, 200);
    cluster.set_machine("keeper-3", "keeper-2").unwrap();
    cluster.restart("keeper-3").unwrap();
    let added = Http::of(cluster.manifest(), "keeper-3");
    eventually("it has joined", || {
        added.get("/healthz").0 == 200 && http.state_of("keeper-3") == "up"
    });

    let refusal = node(dir.path(), "drain", "keeper-2").unwrap_err();
    assert!(refusal.contains("stop it first"), "{refusal}");
    cluster.terminate("keeper-2").unwrap();
    node(dir.path(), "drain", "keeper-2").unwrap();
    assert!(holders(&http).contains("keeper-3"));
    assert_eq!(http.balance("alice"), 1);
}

#[test]
fn a_keeper_may_start_on_the_machine_of_one_with_which_it_no_longer_shares_a_shard() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = grown_to(4, dir.path());
    eventually("it is safe to stop", || node(dir.path(), "safe-to-stop", "keeper-2").is_ok());
    cluster.terminate("keeper-2").unwrap();
    node(dir.path(), "drain", "keeper-2").unwrap();

    // Its saved view still gives it shards.
    cluster.set_machine("keeper-2", "keeper-1").unwrap();
    cluster.restart("keeper-2").unwrap();
    let http = Http::of(cluster.manifest(), "keeper-2");
    eventually("it serves callers", || http.deposit("alice", "2").0 == 200);
}

#[test]
fn a_dead_keepers_shards_regain_three_replicas() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = grown_to(4, dir.path());
    let http = Http::of(cluster.manifest(), "keeper-3");
    let traffic = Traffic::start(&http);
    eventually("it is safe to stop", || {
        holders(&http).len() == 4 && node(dir.path(), "safe-to-stop", "keeper-0").is_ok()
    });

    cluster.kill("keeper-0").unwrap();
    let risk = node(dir.path(), "safe-to-stop", "keeper-1").unwrap_err();
    assert!(risk.contains("keeper-0, which does not answer"), "{risk}");
    node(dir.path(), "drain", "keeper-0").unwrap();

    eventually("another may stop", || node(dir.path(), "safe-to-stop", "keeper-1").is_ok());
    cluster.kill("keeper-1").unwrap();
    assert_eq!(http.balance("alice"), 1);
    traffic.assert_undisturbed();
}
