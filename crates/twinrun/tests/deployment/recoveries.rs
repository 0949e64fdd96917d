//! A forced recovery beside a keeper whose view is from before it was replaced.

use std::fs;
use std::path::Path;

use twinrun_local::{Cluster, Options};

use crate::support::{Http, TWINRUN, eventually, twinrun};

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
    let options =
        Options { spare_keepers: 1, workers: 7, shards: Some(2), ..Options::new(TWINRUN, dir) };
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
}
