//! A keeper that is no founder, and so is dialled where the view says, at more than one address.

use std::net::{Shutdown, TcpListener, TcpStream};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{fs, io, thread};

use twinrun_local::{Cluster, Options};

use crate::copies::{deposit_everywhere, listed_address, shown_view};
use crate::support::{
    Http, Running, eventually, free_address, options_in_turn, run_with, small_cluster, twinrun,
};

const MOVER: &str = "keeper-3";

/// Every shard, and the directory, is on keeper-0, keeper-1 and the mover.
fn cluster_with_mover(dir: &Path) -> Cluster {
    small_cluster(dir).stop();
    let grown = Options { keepers: 4, workers: 7, ..options_in_turn(dir) };
    let cluster = Cluster::start(grown).unwrap();
    let drain = ["node", "--cluster", ".", "drain", "keeper-2"];
    eventually("keeper-2 is drained", || twinrun(dir, &drain).is_ok());
    cluster
}

/// Starts the mover on this disk at a new address, and returns once it is healthy there.
fn start_elsewhere(cluster: &Cluster, disk: &Path) -> (Running, String) {
    let (manifest, address, http) = (cluster.manifest(), free_address(), free_address());
    let flags = [
        ("--data-dir", disk.to_str().unwrap()),
        ("--listen", &address),
        ("--advertise", &address),
        ("--http", &http),
    ];
    let process = run_with(manifest.node(MOVER).unwrap(), &flags);
    let http = Http::of(manifest, MOVER).at(&format!("http://{http}"));
    eventually("it is healthy at its new address", || http.get("/healthz").0 == 200);
    (process, address)
}

#[test]
fn a_keeper_that_every_election_needs_comes_back_at_a_new_address() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = cluster_with_mover(dir.path());
    let manifest = cluster.manifest().clone();
    let http = Http::of(&manifest, "keeper-0");
    deposit_everywhere(&http, "before", 1);

    ["keeper-0", "keeper-1", "keeper-2", MOVER].iter().for_each(|it| cluster.kill(it).unwrap());
    ["keeper-0", "keeper-1"].iter().for_each(|keeper| cluster.restart(keeper).unwrap());
    let disk = manifest.node(MOVER).unwrap().data_dir.clone().unwrap();
    let _mover = start_elsewhere(&cluster, &disk);
    deposit_everywhere(&http, "after", 2);
}

#[test]
#[cfg(target_os = "linux")]
fn keepers_that_have_replaced_all_the_founders_meet_at_new_addresses() {
    let dir = tempfile::tempdir().unwrap();
    small_cluster(dir.path()).stop();
    let grown = Options { keepers: 6, workers: 7, ..options_in_turn(dir.path()) };
    let mut cluster = Cluster::start(grown).unwrap();
    let manifest = cluster.manifest().clone();
    let (founders, movers) =
        (["keeper-0", "keeper-1", "keeper-2"], [MOVER, "keeper-4", "keeper-5"]);
    for founder in founders {
        let drain = ["node", "--cluster", ".", "drain", founder];
        eventually("a founder is drained", || twinrun(dir.path(), &drain).is_ok());
    }
    let http = Http::of(&manifest, MOVER);
    deposit_everywhere(&http, "before", 1);

    founders.iter().chain(&movers).for_each(|keeper| cluster.kill(keeper).unwrap());
    let addresses = movers.map(|_| free_address().replace("127.0.0.1", "127.0.0.2"));
    let seeds = addresses.join(",");
    let start = |(keeper, address): (&str, &String)| {
        run_with(manifest.node(keeper).unwrap(), &[("--listen", address), ("--seed", &seeds)])
    };
    let _movers = Vec::from_iter(movers.into_iter().zip(&addresses).map(start));
    let moved = ["disk", "moved", MOVER, "--cluster", ".", "--seed", &seeds];
    eventually("the operator is heard", || twinrun(dir.path(), &moved).is_ok());
    for keeper in movers {
        eventually("they meet", || Http::of(&manifest, keeper).get("/healthz").0 == 200);
    }
    deposit_everywhere(&http, "after", 2);
}

#[test]
fn a_replaced_machine_that_boots_leaves_its_replacement_listed() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = cluster_with_mover(dir.path());
    let manifest = cluster.manifest().clone();
    cluster.kill(MOVER).unwrap();
    let (_replacement, address) = start_elsewhere(&cluster, &dir.path().join("replacement"));
    eventually("keeper-0 lists it", || listed_address(&manifest, MOVER) == address);

    cluster.restart(MOVER).unwrap();
    let log = || fs::read_to_string(&manifest.node(MOVER).unwrap().log).unwrap();
    eventually("the old machine gives way", || {
        log().contains("another process serves as this keeper")
    });
    deposit_everywhere(&Http::of(&manifest, "keeper-0"), "beside", 1);
    assert_eq!(listed_address(&manifest, MOVER), address);
}

#[test]
fn a_view_that_only_one_disk_speaks_for_outranks_no_other() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    let manifest = cluster.manifest().clone();
    assert!(shown_view(&manifest).version > 0);
    ["keeper-0", "keeper-1", "keeper-2"].iter().for_each(|keeper| cluster.kill(keeper).unwrap());
    cluster.restart("keeper-0").unwrap();
    eventually("it is up", || Http::of(&manifest, "keeper-0").get("/healthz").0 != 0);
    // A new keeper, a worker or a client that reaches only this keeper starts from what it is shown.
    assert_eq!(shown_view(&manifest).version, 0);
}

/// Returns an address that leads to `target`, for the connections that are made while it `is_open`.
fn gate(target: String, is_open: Arc<AtomicBool>) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        for near in listener.incoming().flatten().filter(|_| is_open.load(Ordering::Relaxed)) {
            let Ok(far) = TcpStream::connect(&target) else { continue };
            let back = (far.try_clone().unwrap(), near.try_clone().unwrap());
            for (mut from, mut to) in [(near, far), back] {
                thread::spawn(move || {
                    _ = to.set_nodelay(true);
                    _ = io::copy(&mut from, &mut to);
                    _ = to.shutdown(Shutdown::Both);
                });
            }
        }
    });
    address
}

#[test]
fn a_keeper_is_not_healthy_while_nobody_can_dial_it() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = cluster_with_mover(dir.path());
    let manifest = cluster.manifest().clone();
    cluster.kill(MOVER).unwrap();
    let (address, is_open) = (free_address(), Arc::new(AtomicBool::new(true)));
    let listed = gate(address.clone(), is_open.clone());
    let _mover = run_with(
        manifest.node(MOVER).unwrap(),
        &[("--listen", &address), ("--advertise", &listed)],
    );
    let health = || Http::of(&manifest, MOVER).get("/healthz").0;
    eventually("it is healthy behind the gate", || health() == 200);

    is_open.store(false, Ordering::Relaxed);
    eventually("it fails its check", || health() == 503);
    deposit_everywhere(&Http::of(&manifest, "keeper-0"), "beside", 1);
    is_open.store(true, Ordering::Relaxed);
    eventually("it is healthy again", || health() == 200);
}
