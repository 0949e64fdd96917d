use std::fs;

use crate::support::{Http, Traffic, eventually, small_cluster};

#[test]
fn every_node_restarts_in_turn_with_no_client_error() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    let manifest = cluster.manifest().clone();
    for node in &manifest.nodes {
        let entrance = if node.name == "keeper-0" { "keeper-1" } else { "keeper-0" };
        let traffic = Traffic::start(&Http::of(&manifest, entrance));
        assert!(cluster.terminate(&node.name).unwrap().success());
        let log = fs::read_to_string(&node.log).unwrap();
        assert!(!log.contains("stopping before the peers"), "{} did not drain", node.name);
        cluster.restart(&node.name).unwrap();
        cluster.wait_until_ready().unwrap();
        traffic.assert_undisturbed();
    }
}

#[test]
fn a_keeper_serves_while_its_log_cannot_be_written() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    let manifest = cluster.manifest().clone();
    let log = &manifest.node("keeper-0").unwrap().log;
    fs::remove_file(log).unwrap();
    std::os::unix::fs::symlink("/dev/full", log).unwrap();
    cluster.restart("keeper-0").unwrap();
    let entrance = Http::of(&manifest, "keeper-0");
    eventually("keeper-0 serves", || {
        assert_eq!(cluster.reap(), []);
        entrance.get("/healthz").0 == 200
    });
}
