//! Two clusters that share credentials, names and addresses are still never taken for one.

use std::fs;
use std::path::Path;
use std::thread::sleep;
use std::time::Duration;

use twinrun_local::{Cluster, Options};

use crate::support::{
    Http, Traffic, eventually, free_address, options_in_turn, run_with, small_cluster, twinrun,
};

const FOUNDERS: [&str; 3] = ["keeper-0", "keeper-1", "keeper-2"];
/// Far longer than three empty keepers took to found a cluster when they could.
const A_WHILE: Duration = Duration::from_secs(2);

fn found(dir: &Path) -> Result<String, String> {
    twinrun(dir, &["found", "--cluster", ".", "--wait", "60", "--without-archive"])
}

fn data_dir<'a>(cluster: &'a Cluster, keeper: &str) -> &'a Path {
    cluster.manifest().node(keeper).unwrap().data_dir.as_ref().unwrap()
}

fn restart_empty(cluster: &mut Cluster, keepers: &[&str]) {
    keepers.iter().for_each(|keeper| cluster.kill(keeper).unwrap());
    for keeper in keepers {
        let _ = fs::remove_dir_all(data_dir(cluster, keeper));
        cluster.restart(keeper).unwrap();
    }
}

#[test]
fn empty_founders_wait_for_one_command_which_cannot_be_repeated() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    let http = Http::of(cluster.manifest(), "keeper-1");
    assert_eq!(http.deposit("alice", "1").0, 200);
    assert!(found(dir.path()).unwrap_err().contains("already founded"));
    assert_eq!(http.balance("alice"), 1);

    restart_empty(&mut cluster, &FOUNDERS);
    sleep(A_WHILE);
    assert_eq!(http.get("/healthz").0, 0);
    let waiting = twinrun(dir.path(), &["status", "--cluster", "."]).unwrap_err();
    assert!(waiting.contains("waits for `twinrun found`"), "{waiting}");
    let reader = ["found", "--cluster", ".", "--token-file", "config/tokens/invoke.token"];
    assert!(twinrun(dir.path(), &reader).unwrap_err().contains("admin scope"));
    cluster.kill("keeper-2").unwrap();
    let early = twinrun(dir.path(), &["found", "--cluster", ".", "--wait", "0"]).unwrap_err();
    assert!(early.contains("keeper-2 does not answer"), "{early}");

    cluster.restart("keeper-2").unwrap();
    let unarchived = twinrun(dir.path(), &["found", "--cluster", ".", "--wait", "60"]).unwrap_err();
    assert!(unarchived.contains("no keeper has an archive"), "{unarchived}");
    let outcomes = std::thread::scope(|scope| {
        [(); 4].map(|()| scope.spawn(|| found(dir.path()))).map(|it| it.join().unwrap())
    });
    assert_eq!(outcomes.iter().filter(|it| it.is_ok()).count(), 1, "{outcomes:?}");
    // The workers still have the first history, and restart to take this one.
    eventually("the new cluster serves", || http.deposit("bob", "1").0 == 200);
    assert_eq!(http.get("/v1/entities/account/alice").0, 404);
}

#[test]
fn nothing_is_founded_while_two_founders_share_a_machine() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    cluster.set_machine("keeper-2", "keeper-1").unwrap();
    restart_empty(&mut cluster, &FOUNDERS);
    let refusal = found(dir.path()).unwrap_err();
    assert!(refusal.contains("both on machine keeper-1"), "{refusal}");

    cluster.set_machine("keeper-2", "another").unwrap();
    cluster.restart("keeper-2").unwrap();
    found(dir.path()).unwrap();
}

#[test]
fn a_keeper_that_moves_to_the_machine_of_a_peer_stops() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    cluster.terminate("keeper-1").unwrap();
    cluster.set_machine("keeper-1", "host-7").unwrap();
    cluster.restart("keeper-1").unwrap();
    cluster.wait_until_ready().unwrap();

    cluster.terminate("keeper-2").unwrap();
    cluster.set_machine("keeper-2", "host-7").unwrap();
    let log = cluster.manifest().node("keeper-2").unwrap().log.clone();
    fs::write(&log, "").unwrap();
    cluster.restart("keeper-2").unwrap();
    assert_stops(&mut cluster, "keeper-2", "is also on machine host-7");
    let log = fs::read_to_string(&log).unwrap();
    assert!(!log.contains("draining"), "it served first: {log}");

    cluster.set_machine("keeper-2", "another").unwrap();
    cluster.restart("keeper-2").unwrap();
    cluster.wait_until_ready().unwrap();
}

/// A keeper drains only if its replicas have been running.
#[test]
fn a_keeper_that_moves_to_the_machine_of_a_peer_which_is_starting_never_serves() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    ["keeper-1", "keeper-2"].iter().for_each(|keeper| cluster.kill(keeper).unwrap());
    cluster.set_machine("keeper-2", "keeper-1").unwrap();
    let log = cluster.manifest().node("keeper-2").unwrap().log.clone();
    fs::write(&log, "").unwrap();
    cluster.restart("keeper-2").unwrap();
    let misplaced = Http::of(cluster.manifest(), "keeper-2");
    eventually("it is up", || misplaced.get("/healthz").0 != 0);

    cluster.restart("keeper-1").unwrap();
    assert_stops(&mut cluster, "keeper-2", "is also on machine keeper-1");
    assert!(!fs::read_to_string(&log).unwrap().contains("draining"), "it served first");
}

#[test]
fn keepers_that_exchange_their_machines_go_on_serving() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    FOUNDERS.iter().for_each(|keeper| cluster.kill(keeper).unwrap());
    cluster.set_machine("keeper-1", "keeper-2").unwrap();
    cluster.set_machine("keeper-2", "keeper-1").unwrap();
    FOUNDERS.iter().for_each(|keeper| cluster.restart(keeper).unwrap());
    for keeper in ["keeper-1", "keeper-2"] {
        let log = &cluster.manifest().node(keeper).unwrap().log;
        // A keeper asks its peer after each refusal, and before the next.
        eventually("it has been refused twice", || {
            fs::read_to_string(log).unwrap().matches("they share a shard").count() >= 2
        });
        let http = Http::of(cluster.manifest(), keeper);
        eventually("it serves", || http.deposit("alice", keeper).0 == 200);
    }
}

fn assert_stops_at_the_change(cluster: &mut Cluster, keeper: &str) {
    assert_stops(cluster, keeper, "has changed since this keeper started");
}

/// Returns once the keeper has ended by itself, and has said why.
fn assert_stops(cluster: &mut Cluster, keeper: &str, why: &str) {
    eventually("the keeper stops", || {
        cluster.reap();
        cluster.processes().all(|(name, _)| name != keeper)
    });
    let log = fs::read_to_string(&cluster.manifest().node(keeper).unwrap().log).unwrap();
    assert!(log.contains(why), "{log}");
}

#[test]
fn nothing_is_founded_over_disks_that_were_mounted_late() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    let http = Http::of(cluster.manifest(), "keeper-1");
    assert_eq!(http.deposit("alice", "1").0, 200);
    FOUNDERS.iter().for_each(|keeper| cluster.kill(keeper).unwrap());
    let volume = |keeper: &str| dir.path().join(format!("volume-of-{keeper}"));
    for keeper in FOUNDERS {
        fs::rename(data_dir(&cluster, keeper), volume(keeper)).unwrap();
        cluster.restart(keeper).unwrap();
    }
    eventually("every keeper waits", || {
        let waiting = twinrun(dir.path(), &["status", "--cluster", "."]).unwrap_err();
        waiting.matches("waits for `twinrun found`").count() == FOUNDERS.len()
    });

    FOUNDERS.iter().for_each(|it| fs::rename(volume(it), data_dir(&cluster, it)).unwrap());
    twinrun(dir.path(), &["found", "--cluster", ".", "--wait", "1", "--without-archive"])
        .unwrap_err();
    FOUNDERS.iter().for_each(|keeper| assert_stops_at_the_change(&mut cluster, keeper));
    FOUNDERS.iter().for_each(|keeper| cluster.restart(keeper).unwrap());
    cluster.wait_until_ready().unwrap();
    assert_eq!(http.balance("alice"), 1);
}

fn mount_empty_volume(cluster: &Cluster, keeper: &str) {
    let disk = data_dir(cluster, keeper);
    let other = disk.with_extension("other");
    fs::create_dir(&other).unwrap();
    // A mount swaps the two in one step, and leaves no moment at which the path leads nowhere.
    let (here, flags) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
    rustix::fs::renameat_with(here, disk, here, &other, flags).unwrap();
}

#[test]
fn a_serving_keeper_stops_when_another_disk_takes_the_place_of_its_own() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    mount_empty_volume(&cluster, "keeper-0");
    assert_stops_at_the_change(&mut cluster, "keeper-0");
}

#[test]
fn a_keeper_that_waits_with_data_stops_when_another_disk_takes_the_place_of_its_own() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    FOUNDERS.iter().for_each(|keeper| cluster.kill(keeper).unwrap());
    // With no view it waits for its peers, as a restored keeper does.
    for file in ["owner", "view"] {
        _ = fs::remove_file(data_dir(&cluster, "keeper-0").join(file));
    }
    let log = cluster.manifest().node("keeper-0").unwrap().log.clone();
    fs::write(&log, "").unwrap();
    cluster.restart("keeper-0").unwrap();
    eventually("the keeper waits", || {
        fs::read_to_string(&log).unwrap().contains("has no cluster to join yet")
    });

    mount_empty_volume(&cluster, "keeper-0");
    assert_stops_at_the_change(&mut cluster, "keeper-0");
    assert_eq!(fs::read_dir(data_dir(&cluster, "keeper-0")).unwrap().count(), 0);
}

#[test]
fn removed_founders_with_empty_disks_found_no_second_cluster() {
    let dir = tempfile::tempdir().unwrap();
    let founded = small_cluster(dir.path());
    assert_eq!(Http::of(founded.manifest(), "keeper-0").deposit("alice", "1").0, 200);
    founded.stop();
    let grown = Options { keepers: 6, workers: 7, ..options_in_turn(dir.path()) };
    let mut cluster = Cluster::start(grown).unwrap();
    for founder in FOUNDERS {
        twinrun(dir.path(), &["node", "--cluster", ".", "drain", founder]).unwrap();
    }
    for founder in FOUNDERS {
        cluster.kill(founder).unwrap();
        twinrun(dir.path(), &["node", "--cluster", ".", "remove", founder]).unwrap();
    }

    restart_empty(&mut cluster, &FOUNDERS);
    // Their only seeds are the founders.
    (0..7).for_each(|n| cluster.restart(&format!("worker-{n}")).unwrap());
    sleep(A_WHILE);
    for founder in FOUNDERS {
        let status = Http::of(cluster.manifest(), founder).get("/v1/entities/account/alice").0;
        assert_ne!(status, 404, "{founder} has founded a second cluster");
    }
    assert!(found(dir.path()).unwrap_err().contains("already founded"));
    let http = Http::of(cluster.manifest(), "keeper-5");
    assert_eq!(http.deposit("alice", "2").1["result"]["balance"], 2);
}

#[test]
fn a_keeper_of_an_earlier_cluster_with_the_same_credentials_changes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    // Its view is then far newer than the next cluster's, and ends with the bank paused.
    for _ in 0..20 {
        for action in ["resume", "pause"] {
            twinrun(dir.path(), &["service", "--cluster", ".", action, "bank"]).unwrap();
        }
    }
    cluster.kill("keeper-0").unwrap();
    let earlier = dir.path().join("earlier");
    fs::rename(data_dir(&cluster, "keeper-0"), &earlier).unwrap();
    restart_empty(&mut cluster, &FOUNDERS);
    found(dir.path()).unwrap();
    let http = Http::of(cluster.manifest(), "keeper-1");
    eventually("the new cluster serves", || http.deposit("alice", "1").0 == 200);
    cluster.wait_until_ready().unwrap();

    // It boots beside its namesake, and then in its place.
    let (node, traffic) =
        (cluster.manifest().node("keeper-0").unwrap().clone(), Traffic::start(&http));
    let disk = ("--data-dir", earlier.to_str().unwrap());
    let beside =
        run_with(&node, &[disk, ("--listen", &free_address()), ("--http", &free_address())]);
    sleep(A_WHILE);
    drop(beside);
    cluster.terminate("keeper-0").unwrap();
    let _instead = run_with(&node, &[disk]);
    let stray = Http::of(cluster.manifest(), "keeper-0");
    eventually("it is up, and not healthy", || stray.get("/healthz").0 == 503);
    cluster.restart("worker-0").unwrap();
    for _ in 0..10 {
        let read = twinrun(dir.path(), &["get", "--cluster", ".", "account/alice"]).unwrap();
        assert!(read.contains("balance"), "{read}");
    }
    eventually("the worker is back", || http.state_of("worker-0") == "up");
    traffic.assert_undisturbed();
    let services = twinrun(dir.path(), &["service", "--cluster", ".", "list"]).unwrap();
    assert!(!services.contains("bank"), "the earlier view has spread: {services}");
    assert_eq!(stray.get("/healthz").0, 503);
    eventually("a history has two pages", || http.deposit("alice", "2").0 == 200);
    // It must not call the cursors of the cluster that serves expired.
    std::thread::scope(|scope| {
        for path in ["/v1/changes?limit=1", "/v1/entities/account/alice/history?limit=1"] {
            let next = http.get(path).1["next"].as_str().unwrap().to_owned();
            let stray = &stray;
            scope.spawn(move || assert_eq!(stray.get(&format!("{path}&cursor={next}")).0, 503));
        }
    });
}
