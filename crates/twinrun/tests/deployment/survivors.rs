//! Keepers that are gone for good, and keepers that should have been.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{scope, sleep};
use std::time::Duration;

use twinrun_local::{Cluster, Options, Signal};

use crate::support::{
    Http, Traffic, copy_folder, copy_unnoticed, data_dir, eventually, options_in_turn,
    small_cluster, twinrun,
};

/// Enough to reach every shard.
const ACCOUNTS: usize = 40;

/// Copies the disk of a keeper, which is stopped meanwhile.
fn copy_disk(cluster: &mut Cluster, keeper: &str, copier: fn(&Path, &Path)) -> PathBuf {
    let (dir, copy) = (data_dir(cluster, keeper), data_dir(cluster, keeper).with_extension("copy"));
    cluster.kill(keeper).unwrap();
    copier(&dir, &copy);
    cluster.restart(keeper).unwrap();
    cluster.wait_until_ready().unwrap();
    copy
}

/// Replaces a data directory's contents. The folder stays, so its keeper is still at home.
fn roll_back(disk: &Path, older: &Path) {
    for entry in fs::read_dir(disk).unwrap() {
        let path = entry.unwrap().path();
        fs::remove_file(&path).or_else(|_| fs::remove_dir_all(&path)).unwrap();
    }
    copy_folder(&older.join("."), disk);
}

/// Makes each account's deposit number `round`, and checks that none before it was lost.
fn deposit_everywhere(http: &Http, round: usize) {
    for account in 0..ACCOUNTS {
        let (status, body) = http.deposit(&account.to_string(), &round.to_string());
        assert_eq!(
            (status, body["result"]["balance"].as_u64()),
            (200, Some(round as u64)),
            "{body}"
        );
    }
}

fn each_survivor_restarts(keepers: usize, dir: &Path) {
    let options = Options { keepers, workers: 7, shards: Some(5), ..options_in_turn(dir) };
    let mut cluster = Cluster::start(options).unwrap();
    let survivors: Vec<_> = (1..keepers).map(|nth| format!("keeper-{nth}")).collect();
    let mut round = 1;
    deposit_everywhere(&Http::of(cluster.manifest(), "keeper-0"), round);
    let old_disks: Vec<_> =
        survivors.iter().map(|keeper| copy_disk(&mut cluster, keeper, copy_folder)).collect();
    cluster.kill("keeper-0").unwrap();
    sleep(Duration::from_secs(3));

    for way in ["cleanly", "killed", "on an old disk"] {
        for (nth, keeper) in survivors.iter().enumerate() {
            let entrance = Http::of(cluster.manifest(), &survivors[(nth + 1) % survivors.len()]);
            let traffic = Traffic::start(&entrance);
            match way {
                "cleanly" => assert!(cluster.terminate(keeper).unwrap().success()),
                _ => cluster.kill(keeper).unwrap(),
            }
            if way == "on an old disk" {
                roll_back(&data_dir(&cluster, keeper), &old_disks[nth]);
            }
            cluster.restart(keeper).unwrap();
            cluster.wait_until_ready().unwrap();
            round += 1;
            deposit_everywhere(&entrance, round);
            traffic.assert_undisturbed();
        }
    }
}

#[test]
fn with_one_of_three_keepers_dead_for_good_each_other_restarts_and_nothing_is_lost() {
    each_survivor_restarts(3, tempfile::tempdir().unwrap().path());
}

#[test]
fn with_one_of_five_keepers_dead_for_good_each_other_restarts_and_nothing_is_lost() {
    each_survivor_restarts(5, tempfile::tempdir().unwrap().path());
}

/// Deposits through both processes and a third keeper, while the other two are paused in turn.
fn no_version_is_used_twice(cluster: &Cluster, disk: &Path) {
    let twin = cluster.start_twin("keeper-0", disk).unwrap();
    let [first, other] = ["keeper-0", "keeper-1"].map(|it| Http::of(cluster.manifest(), it));
    let (second, is_over) = (first.at(&twin.http), &AtomicBool::new(false));
    eventually("the second process listens", || second.get("/healthz").0 != 0);
    let deposit = |(caller, http): (usize, &Http)| {
        let mut commits = Vec::new();
        // However slow the host is, each caller reaches every account.
        for count in (0..).take_while(|count| *count < 8 || !is_over.load(Ordering::Relaxed)) {
            let account = (count % 8).to_string();
            let (status, body) = http.deposit(&account, &format!("{caller}-{count}"));
            assert_eq!(status, 200, "{body}");
            commits.push((account, body["version"].as_u64().unwrap()));
        }
        commits
    };
    let commits: Vec<_> = scope(|scope| {
        let callers = [&first, &second, &other].into_iter().enumerate();
        let callers: Vec<_> = callers.map(|it| scope.spawn(move || deposit(it))).collect();
        for paused in ["keeper-1", "keeper-2"].repeat(4) {
            cluster.signal(paused, Signal::STOP).unwrap();
            sleep(Duration::from_millis(700));
            cluster.signal(paused, Signal::CONT).unwrap();
        }
        is_over.store(true, Ordering::Relaxed);
        callers.into_iter().flat_map(|caller| caller.join().unwrap()).collect()
    });
    assert_eq!(commits.iter().collect::<BTreeSet<_>>().len(), commits.len());
    assert_eq!(second.get("/healthz").0, 503, "the second process counts for nothing");
    for account in (0..8).map(|it| it.to_string()) {
        let deposits = commits.iter().filter(|(to, _)| *to == account).count();
        assert_eq!([&first, &second].map(|http| http.balance(&account)), [deposits; 2]);
    }
}

/// A peer that has made its link itself keeps that one, so a second process would never hear from it.
/// This way the second process takes over the links, which is the harder case.
fn have_the_first_keeper_dial_its_peers(cluster: &mut Cluster) {
    let peers = ["keeper-1", "keeper-2"];
    peers.iter().for_each(|peer| cluster.signal(peer, Signal::STOP).unwrap());
    cluster.restart("keeper-0").unwrap();
    let first = Http::of(cluster.manifest(), "keeper-0");
    eventually("its lanes have run", || first.get("/metrics").0 == 200);
    peers.iter().for_each(|peer| cluster.signal(peer, Signal::CONT).unwrap());
    cluster.wait_until_ready().unwrap();
}

#[test]
fn a_replaced_keepers_old_machine_boots_again_and_changes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let (mut cluster, old_machine) = (small_cluster(dir.path()), dir.path().join("old"));
    cluster.kill("keeper-0").unwrap();
    fs::rename(data_dir(&cluster, "keeper-0"), &old_machine).unwrap();
    cluster.restart("keeper-0").unwrap();
    cluster.wait_until_ready().unwrap();
    have_the_first_keeper_dial_its_peers(&mut cluster);
    no_version_is_used_twice(&cluster, &old_machine);
    let log = cluster.manifest().node("keeper-0").unwrap().log.with_extension("twin.log");
    assert!(fs::read_to_string(log).unwrap().contains("another disk has replaced this one"));
}

#[test]
fn a_keepers_clone_boots_beside_it_and_changes_nothing() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    let clone = copy_disk(&mut cluster, "keeper-0", copy_unnoticed);
    no_version_is_used_twice(&cluster, &clone);
}

#[test]
fn a_keeper_that_knows_only_dead_founders_rejoins() {
    let dir = tempfile::tempdir().unwrap();
    let founded = small_cluster(dir.path());
    deposit_everywhere(&Http::of(founded.manifest(), "keeper-0"), 1);
    founded.stop();
    let grown = Options { keepers: 6, workers: 7, ..options_in_turn(dir.path()) };
    let mut cluster = Cluster::start(grown).unwrap();
    for founder in ["keeper-0", "keeper-1", "keeper-2"] {
        twinrun(dir.path(), &["node", "--cluster", ".", "drain", founder]).unwrap();
    }
    for founder in ["keeper-0", "keeper-1", "keeper-2"] {
        cluster.kill(founder).unwrap();
        twinrun(dir.path(), &["node", "--cluster", ".", "remove", founder]).unwrap();
    }

    for (round, keeper) in [(2, "keeper-3"), (3, "keeper-4")] {
        cluster.kill(keeper).unwrap();
        match keeper {
            "keeper-3" => fs::write(data_dir(&cluster, keeper).join("view"), "damaged").unwrap(),
            _ => fs::remove_dir_all(data_dir(&cluster, keeper)).unwrap(),
        }
        cluster.restart(keeper).unwrap();
        let http = Http::of(cluster.manifest(), keeper);
        eventually("it has rejoined", || http.get("/healthz").0 == 200);
        deposit_everywhere(&http, round);
        // A keeper is rightly `slow` for as long as one of its shards holds an election.
        eventually("it is up", || http.state_of(keeper) == "up");
    }
}

#[test]
fn recover_does_not_do_without_a_keeper_that_only_the_operator_reaches() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options { shards: Some(4), allow_faults: true, ..options_in_turn(dir.path()) };
    let mut cluster = Cluster::start(options).unwrap();
    let command = |line: &str| {
        let words: Vec<_> = line.split(' ').chain(["--cluster", "."]).collect();
        twinrun(dir.path(), &words)
    };
    let http = Http::of(cluster.manifest(), "keeper-0");
    eventually("the deposit commits", || http.deposit("ann", "first").0 == 200);
    eventually("keeper-1 can stop", || command("node safe-to-stop keeper-1").is_ok());
    cluster.kill("keeper-1").unwrap();
    // With one keeper down, keeper-0 must have all that is confirmed.
    eventually("another commits", || http.deposit("ann", "second").0 == 200);
    cluster.kill("keeper-2").unwrap();
    for keeper in ["keeper-1", "keeper-2"] {
        fs::remove_dir_all(data_dir(&cluster, keeper)).unwrap();
        cluster.restart(keeper).unwrap();
    }
    eventually("the empty keepers wait in each shard and in the directory", || {
        let (_, status) = http.get("/v1/cluster");
        let waiting = status["recovering"].as_array().into_iter().flatten();
        waiting.filter(|replica| replica["keeper"] != "keeper-0").count() == 10
    });
    eventually("keeper-0 is cut off", || {
        command("fault inject keeper-0 cut --peers keeper-1,keeper-2").is_ok()
    });
    eventually("recover says that its order has lapsed", || {
        command("recover --accept-data-loss").unwrap_err().contains("the order has lapsed")
    });

    eventually("the links are mended", || command("fault clear").is_ok());
    eventually("every shard serves", || {
        _ = command("recover --accept-data-loss");
        cluster.waiting_for().unwrap().is_empty()
    });
    assert_eq!(http.balance("ann"), 2);
}

/// The two empty keepers could elect one of themselves.
#[test]
fn recover_does_not_do_without_a_paused_keeper_that_has_the_only_disk() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    let emptied = ["keeper-1", "keeper-2"];
    emptied.iter().for_each(|keeper| cluster.kill(keeper).unwrap());
    for keeper in emptied {
        fs::remove_dir_all(data_dir(&cluster, keeper)).unwrap();
        cluster.restart(keeper).unwrap();
    }
    let recover = |more: &[&str]| {
        twinrun(dir.path(), &[&["recover", "--cluster", "."], more].concat()).unwrap_err()
    };
    eventually("every shard has a plan", || recover(&[]).contains("add --accept-data-loss"));
    cluster.signal("keeper-0", Signal::STOP).unwrap();

    let refusal = recover(&["--accept-data-loss"]);
    assert!(refusal.contains("no answer from keeper-0"), "{refusal}");
    let refusal = recover(&["--accept-data-loss", "--gone", "keeper-0"]);
    assert!(refusal.contains("restore a backup"), "{refusal}");
    for keeper in emptied {
        let log = fs::read_to_string(&cluster.manifest().node(keeper).unwrap().log).unwrap();
        assert!(!log.contains("an operator forces recovery"), "{keeper} got an order");
    }
}

/// An empty keeper cannot say which of the two disks is right, so neither is outvoted.
#[test]
fn recover_fails_while_a_keeper_on_a_disk_from_another_run_keeps_shards_stopped() {
    let dir = tempfile::tempdir().unwrap();
    let mut cluster = small_cluster(dir.path());
    let recover = |more: &str| {
        let line = format!("recover --accept-data-loss --cluster . {more}");
        twinrun(dir.path(), &line.split_whitespace().collect::<Vec<_>>())
    };
    let keepers = ["keeper-0", "keeper-1", "keeper-2"];
    let disks = keepers.map(|keeper| data_dir(&cluster, keeper));
    let http = Http::of(cluster.manifest(), "keeper-0");
    let run_and_stop = |cluster: &mut Cluster, deposits: &[&str]| {
        keepers.iter().for_each(|keeper| cluster.restart(keeper).unwrap());
        cluster.wait_until_ready().unwrap();
        // With keeper-2 down, both of the others must have all that is confirmed.
        cluster.kill("keeper-2").unwrap();
        for key in deposits {
            eventually("the deposit commits", || http.deposit("ann", key).0 == 200);
        }
        keepers[..2].iter().for_each(|keeper| cluster.kill(keeper).unwrap());
    };
    keepers.iter().for_each(|keeper| cluster.kill(keeper).unwrap());
    for disk in &disks {
        copy_unnoticed(disk, &disk.with_extension("copy"));
    }
    run_and_stop(&mut cluster, &["rehearsed"]);
    for disk in &disks {
        fs::rename(disk, disk.with_extension("rehearsed")).unwrap();
        fs::rename(disk.with_extension("copy"), disk).unwrap();
    }
    run_and_stop(&mut cluster, &["first", "second"]);
    disks[1..].iter().for_each(|disk| fs::remove_dir_all(disk).unwrap());
    fs::rename(disks[1].with_extension("rehearsed"), &disks[1]).unwrap();
    keepers.iter().for_each(|keeper| cluster.restart(keeper).unwrap());
    eventually("the two disks are in dispute", || {
        let (_, status) = http.get("/v1/cluster");
        let waiting = status["recovering"].as_array().into_iter().flatten();
        let mut causes = waiting.filter_map(|replica| replica["waits_for"].as_str());
        causes.any(|cause| cause.ends_with("set the wrong one aside"))
    });

    eventually("recover says what stops it", || recover("").unwrap_err().contains("conflict in"));
    eventually("it does without the one that is named", || recover("--gone keeper-1").is_ok());
    eventually("the shard serves", || !http.balance("ann").is_null());
    assert_eq!(http.balance("ann"), 2);
}
