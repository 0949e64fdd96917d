//! Copies of a keeper, with its credentials: on a disk from a rehearsal, or at another address.

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use twinrun_client::survey::Survey;
use twinrun_local::{Cluster, Manifest, Options, Signal};
use twinrun_net::Dialer;
use twinrun_proto::NodeId;
use twinrun_proto::view::View;

use crate::support::{
    Http, Traffic, copy_unnoticed, eventually, free_address, options_in_turn, run_with,
    small_cluster, twinrun,
};

pub const KEEPERS: [&str; 3] = ["keeper-0", "keeper-1", "keeper-2"];
const ACCOUNTS: [&str; 8] = ["a", "b", "c", "d", "e", "f", "g", "h"];

pub fn deposit_everywhere(http: &Http, key: &str, balance: u64) {
    for account in ACCOUNTS {
        let (status, body) = http.deposit(account, key);
        assert_eq!((status, &body["result"]["balance"]), (200, &balance.into()), "{body}");
    }
}

pub fn restart_keepers(cluster: &mut Cluster) {
    KEEPERS.iter().for_each(|keeper| cluster.kill(keeper).unwrap());
    KEEPERS.iter().for_each(|keeper| cluster.restart(keeper).unwrap());
}

#[test]
fn a_keeper_on_a_disk_from_a_rehearsal_is_refused_and_changes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    let manifest = cluster.manifest().clone();
    let http = Http::of(&manifest, "keeper-0");
    let disk = |keeper: &str| manifest.node(keeper).unwrap().data_dir.clone().unwrap();
    let shelf = |run: &str, keeper: &str| dir.path().join(format!("{run}-{keeper}"));
    deposit_everywhere(&http, "before", 1);

    // The copies run in the place of the originals, so that they need no other addresses.
    KEEPERS.iter().for_each(|keeper| cluster.kill(keeper).unwrap());
    KEEPERS.iter().for_each(|keeper| copy_unnoticed(&disk(keeper), &shelf("production", keeper)));
    for round in 0..5 {
        restart_keepers(&mut cluster);
        cluster.wait_until_ready().unwrap();
        deposit_everywhere(&http, &format!("rehearsal-{round}"), 2 + round);
        for action in ["resume", "pause"] {
            twinrun(dir.path(), &["service", "--cluster", ".", action, "bank"]).unwrap();
        }
    }
    for keeper in KEEPERS {
        cluster.kill(keeper).unwrap();
        fs::rename(disk(keeper), shelf("rehearsal", keeper)).unwrap();
        fs::rename(shelf("production", keeper), disk(keeper)).unwrap();
    }
    restart_keepers(&mut cluster);
    cluster.wait_until_ready().unwrap();
    deposit_everywhere(&http, "after", 2);

    cluster.kill("keeper-2").unwrap();
    fs::remove_dir_all(disk("keeper-2")).unwrap();
    fs::rename(shelf("rehearsal", "keeper-2"), disk("keeper-2")).unwrap();
    let (stray, mut balance) = (Http::of(&manifest, "keeper-2"), 2);
    let log = |keeper| fs::read_to_string(&manifest.node(keeper).unwrap().log).unwrap();
    // It boots beside the two others, and then together with them.
    for booting in [&KEEPERS[2..], &KEEPERS] {
        let traffic = (!booting.contains(&"keeper-0")).then(|| Traffic::start(&http));
        booting.iter().for_each(|keeper| cluster.kill(keeper).unwrap());
        booting.iter().for_each(|keeper| cluster.restart(keeper).unwrap());
        eventually("it is up", || stray.get("/healthz").0 != 0 && http.get("/healthz").0 != 0);
        for _ in 0..3 {
            balance += 1;
            deposit_everywhere(&http, &format!("beside-{balance}"), balance);
        }
        eventually("status gives the reason", || {
            let status = twinrun(dir.path(), &["status", "--cluster", "."]);
            status.unwrap_or_else(|complaint| complaint).contains("another run of the cluster")
        });
        assert_eq!(stray.get("/healthz").0, 503);
        let services = twinrun(dir.path(), &["service", "--cluster", ".", "list"]).unwrap();
        assert!(!services.contains("bank"), "the rehearsal's view has spread: {services}");
        traffic.into_iter().for_each(Traffic::assert_undisturbed);
    }
    assert!(log("keeper-2").contains("disk is from another run of the cluster"));
    assert!(log("keeper-0").contains("log has forked from this one"));
    assert!(KEEPERS.iter().all(|keeper| !log(keeper).contains("rebuilds its store")));

    cluster.kill("keeper-2").unwrap();
    fs::remove_dir_all(disk("keeper-2")).unwrap();
    cluster.restart("keeper-2").unwrap();
    cluster.wait_until_ready().unwrap();
    cluster.kill("keeper-0").unwrap();
    deposit_everywhere(&stray, "repaired", balance + 1);
}

/// The view that keeper-0 gives a newcomer.
pub fn shown_view(manifest: &Manifest) -> Arc<View> {
    let dialer = Dialer::client(&manifest.ca, manifest.token.expose()).unwrap();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let asked = Survey::find_view(&dialer, &manifest.seeds[..1], Duration::ZERO);
    runtime.block_on(asked).unwrap().0
}

pub fn listed_address(manifest: &Manifest, keeper: &str) -> String {
    shown_view(manifest).nodes[&NodeId::of(keeper)].address.clone()
}

#[test]
fn a_second_process_at_another_address_does_not_strand_a_keeper() {
    let dir = tempfile::tempdir().unwrap();
    small_cluster(dir.path()).stop();
    let grown = Options { keepers: 4, workers: 7, ..options_in_turn(dir.path()) };
    let cluster = Cluster::start(grown).unwrap();
    let manifest = cluster.manifest();
    let http = Http::of(manifest, "keeper-0");
    deposit_everywhere(&http, "0", 1);
    eventually("keeper-3 votes in some shard", || {
        let replicas =
            |it| http.get(&format!("/v1/placement/account/{it}")).1["replicas"].to_string();
        (0..40).any(|account| replicas(account).contains("keeper-3"))
            && twinrun(dir.path(), &["node", "--cluster", ".", "safe-to-stop", "keeper-0"]).is_ok()
    });

    // The other keepers dial a founder at the address in their configuration, and any other keeper
    // at the one in the view. A keeper that is paused cannot stand up for itself.
    let cases = [("keeper-1", false), ("keeper-1", true), ("keeper-3", false), ("keeper-3", true)];
    let traffic = Traffic::start(&http);
    for (round, (keeper, is_paused)) in (1..).zip(cases) {
        let (node, own) = (manifest.node(keeper).unwrap(), listed_address(manifest, keeper));
        let (disk, elsewhere) = (dir.path().join(format!("second-{round}")), free_address());
        let (second_http, signal) = (free_address(), |it| cluster.signal(keeper, it).unwrap());
        let flags = [
            ("--data-dir", disk.to_str().unwrap()),
            ("--listen", &elsewhere),
            ("--advertise", &elsewhere),
            ("--http", &second_http),
        ];
        if is_paused {
            signal(Signal::STOP);
        }
        let second = run_with(node, &flags);
        let url = format!("http://{second_http}");
        eventually("the second process is up", || http.at(&url).get("/healthz").0 != 0);
        if is_paused {
            eventually("it is listed", || listed_address(manifest, keeper) == elsewhere);
            signal(Signal::CONT);
        }
        std::thread::sleep(Duration::from_secs(3));
        assert!(is_paused || listed_address(manifest, keeper) == own, "{keeper} was displaced");
        drop(second);

        eventually("the keeper is listed again", || listed_address(manifest, keeper) == own);
        eventually("it is healthy", || Http::of(manifest, keeper).get("/healthz").0 == 200);
        deposit_everywhere(&http, &round.to_string(), 1 + round);
    }
    traffic.assert_undisturbed();
    twinrun(dir.path(), &["backup", "monday", "--cluster", "."]).unwrap();
}
