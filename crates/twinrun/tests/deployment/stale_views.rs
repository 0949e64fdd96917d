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

/// A dry run makes the same checks, and can do no harm if a busy host keeps a keeper from answering.
fn await_refusal(cluster: &Cluster, dir: &Path) {
    let seeds = [EMPTIED[0], EMPTIED[1], REPLACED, NEWCOMER].map(|it| address_of(cluster, it));
    eventually("recover names the newcomer and the keepers that have forgotten it", || {
        command(dir, &format!("recover --seed {}", seeds.join(","))).is_err_and(|why| {
            why.contains("shards have moved to keeper-3")
                && why.contains("keeper-0, keeper-1, keeper-2. Stop them all")
                && why.contains(&format!("`--seed {}`", seeds[3]))
        })
    });
}

#[test]
fn recover_refuses_a_view_from_before_a_move_and_its_advice_loses_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = founders_that_have_forgotten_a_newcomer(dir.path());
    await_refusal(&cluster, dir.path());

    cluster.kill(REPLACED).unwrap();
    for keeper in EMPTIED {
        cluster.kill(keeper).unwrap();
        let mut argv = cluster.manifest().node(keeper).unwrap().argv.clone();
        argv.extend(["--seed".into(), address_of(&cluster, NEWCOMER)]);
        cluster.set_command(keeper, &argv);
    }
    start_on_empty_disks(&mut cluster);
    cluster.restart(REPLACED).unwrap();
    let http = Http::of(cluster.manifest(), NEWCOMER);
    eventually("the replaced keeper answers", || {
        http.state_of(REPLACED).as_str().is_some_and(|state| state != "down")
    });
    let seed = address_of(&cluster, NEWCOMER);
    let recover = format!("recover --accept-data-loss --keeper {NEWCOMER} --seed {seed}");
    eventually("every shard has a leader", || {
        _ = command(dir.path(), &recover);
        let (_, status) = http.get("/v1/cluster");
        status["shards"].as_array().is_some_and(|all| all.iter().all(|it| it["leader"].is_string()))
    });
    eventually("the shard serves", || !http.balance("ann").is_null());
    assert_eq!(http.balance("ann"), 2);
}

/// The cluster's file has only the founders as seeds.
#[test]
#[should_panic(expected = "it would do without the newcomer")]
fn known_issue_recover_finds_a_keeper_that_no_seed_knows_of() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = founders_that_have_forgotten_a_newcomer(dir.path());
    await_refusal(&cluster, dir.path());
    let said = command(dir.path(), "recover").unwrap_err();
    assert!(said.contains("shards have moved to keeper-3"), "it would do without the newcomer");
}
