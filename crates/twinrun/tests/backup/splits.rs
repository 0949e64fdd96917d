//! Shards split while money moves, keepers die and backups are taken.

use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::json;
use tempfile::TempDir;
use twinrun_proto::ShardId;

use crate::cuts::{Load, MONEY};
use crate::site::{Export, Site, by_chance, eventually};

fn shards(site: &Site) -> usize {
    let listed: serde_json::Value = serde_json::from_str(&site.run("shard list --json")).unwrap();
    listed["shards"].as_array().unwrap().len()
}

fn is_ready(site: &Site, keeper: &str) -> bool {
    let url = site.cluster.manifest().node(keeper).unwrap().http.clone().unwrap();
    let agent: ureq::Agent = ureq::Agent::config_builder().proxy(None).build().into();
    agent.get(format!("{url}/healthz")).call().is_ok()
}

#[test]
fn every_backup_taken_during_splits_adds_up_and_its_cluster_finishes_them() {
    let dir = TempDir::new().unwrap();
    let old = Site::start(&dir.path().join("old"), |_| {});
    let (load, is_splitting) = (Load::start(&old), AtomicBool::new(true));
    let mut backups = Vec::new();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for shard in [0, 1, 4, 0, 2, 6] {
                load.await_more();
                old.halve(shard);
            }
            is_splitting.store(false, Ordering::Relaxed);
        });
        while is_splitting.load(Ordering::Relaxed) {
            let backup = dir.path().join(backups.len().to_string());
            old.backup(&backup);
            assert_eq!(Export::of(&backup).money(), MONEY);
            backups.push(backup);
        }
    });
    assert_eq!((shards(&old), old.export().money()), (10, MONEY));
    assert_eq!(load.errors(), 0);
    drop((load, old));

    let is_mid_split = |backup: &&std::path::PathBuf| {
        std::fs::read_to_string(backup.join("manifest.json")).unwrap().contains("\"child\"")
    };
    let backup = backups.iter().rfind(is_mid_split).or(backups.last()).unwrap();
    let new = Site::restore(backup, &dir.path().join("new"), |_| {});
    eventually("it can split again", || {
        new.try_run(&[&"shard", &"split", &"3", &"--at", &"32768"]).is_ok()
    });
    eventually("the sends arrive", || new.export().all("send").is_empty());
    assert_eq!(new.export().money(), MONEY);
}

#[test]
fn a_split_keeps_ids_timers_and_effects_with_their_keys() {
    let dir = TempDir::new().unwrap();
    let mut site = Site::start(dir.path(), |options| options.shards = Some(1));
    let names: Vec<String> = (0..12).map(|number| number.to_string()).collect();
    let payout = json!({"amount": 7, "destination": "elsewhere"});
    site.run("service pause bank");
    for name in &names {
        site.fund(name, 100);
        site.invoke(&format!("account/{name} payout"), "payout", payout.clone());
        site.invoke(&format!("specimen/{name} note_later"), "timer", json!(6000));
    }
    let keys = |site: &Site| {
        let export = site.export();
        let mut keys: Vec<_> =
            export.all("effect").iter().map(|it| it["key"].as_str().unwrap().to_owned()).collect();
        keys.sort();
        keys
    };
    let before = keys(&site);

    for (shard, keeper) in [(0, "keeper-0"), (1, "keeper-1"), (0, "keeper-2")] {
        let count = shards(&site);
        site.runtime
            .block_on(site.client.admin().split(ShardId(shard), site.middle_of(shard)))
            .unwrap();
        site.cluster.restart(keeper).unwrap();
        eventually("the split ends", || shards(&site) > count);
        site.cluster.wait_until_ready().unwrap();
    }
    assert_eq!((shards(&site), keys(&site)), (4, before.clone()));
    before.iter().for_each(|key| _ = site.run(&format!("effects show {key}")));

    site.run("service resume bank");
    eventually("the payouts are paid", || site.export().all("effect").is_empty());
    let mut paid = site.payout_keys();
    paid.sort();
    assert_eq!(paid, before);
    eventually("the timers fire", || {
        site.export().all("timer").is_empty() && site.export().all("send").is_empty()
    });
    let export = site.export();
    assert_eq!(
        export.all("entity").iter().filter(|it| it["state"]["tally"]["later"] == 1).count(),
        12
    );
    for name in &names {
        let repeat = site.invoke(&format!("account/{name} payout"), "payout", payout.clone());
        assert_eq!((&repeat["balance"], site.balance(name)), (&json!(93), 93));
    }
    assert_eq!(site.payouts(), 12);
}

#[test]
fn a_split_ends_while_a_keeper_is_down_and_stops_neither_the_others_nor_backups() {
    let dir = TempDir::new().unwrap();
    let mut site = Site::start(&dir.path().join("old"), |_| {});
    let load = Load::start(&site);
    site.cluster.kill("keeper-2").unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| site.halve(0));
        site.backup(&dir.path().join("meanwhile"));
    });
    assert_eq!(Export::of(&dir.path().join("meanwhile")).money(), MONEY);
    eventually("the survivors are ready", || {
        is_ready(&site, "keeper-0") && is_ready(&site, "keeper-1")
    });
    eventually("every shard has a leader", || !site.run("status --json").contains("no leader"));
    let cancel = site.try_run(&[&"shard", &"split", &"--cancel"]);
    assert!(cancel.unwrap_err().contains("no split is under way"));
    assert_eq!((shards(&site), site.export().money()), (5, MONEY));

    site.cluster.restart("keeper-2").unwrap();
    site.cluster.wait_until_ready().unwrap();
    site.halve(4);
    assert_eq!((shards(&site), site.export().money(), load.errors()), (6, MONEY, 0));
}

#[test]
fn a_split_that_waits_for_two_keepers_is_in_the_status_and_can_be_cancelled() {
    let dir = TempDir::new().unwrap();
    let mut site = Site::start(dir.path(), |it| (it.keepers, it.shards) = (5, Some(5)));
    let view = |site: &Site| site.runtime.block_on(site.client.admin().directory_view()).unwrap();
    let before = view(&site);
    let beside_directory = |shard| {
        let directory = &before.placement[&ShardId::DIRECTORY];
        let keepers = before.replicas(shard).filter(|it| !directory.is_held_by(*it));
        (shard.to_string(), keepers.map(|it| before.name_of(it)).collect::<Vec<_>>())
    };
    let (parent, dead) = before.shards().map(beside_directory).find(|it| it.1.len() == 2).unwrap();
    dead.iter().for_each(|keeper| site.cluster.kill(keeper).unwrap());
    let order = |words: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_twinrun"));
        command.args(["shard", "split", "--wait", "60", "--cluster"]).arg(dir.path()).args(words);
        std::thread::spawn(move || command.output().unwrap())
    };

    let split = order(&[&parent, "--at", "32768"]);
    eventually("the status names the split", || {
        site.run("status --json").contains(&format!("the split of shard {parent} waits"))
    });
    let cancel = order(&["--cancel"]);
    eventually("the cancellation is ordered", || view(&site).splitting.cancellation().is_some());
    dead.iter().for_each(|keeper| site.cluster.restart(keeper).unwrap());
    let [split, cancel] = [split, cancel].map(|it| it.join().unwrap());
    assert!(cancel.status.success(), "{cancel:?}");
    assert!(String::from_utf8_lossy(&split.stderr).contains("was cancelled"), "{split:?}");
    assert_eq!((split.status.success(), shards(&site)), (false, 5));
}

#[test]
fn a_split_must_name_its_slot_and_a_repeat_does_nothing() {
    let dir = TempDir::new().unwrap();
    let site = Site::start(dir.path(), |_| {});
    let unnamed = site.try_run(&[&"shard", &"split", &"0"]).unwrap_err();
    assert!(unnamed.contains("`twinrun shard split 0 --at 32768`"), "{unnamed}");
    let answers = [(); 2].map(|()| site.run("shard split 0 --at 32768"));
    assert_eq!((&answers[0], shards(&site)), (&answers[1], 5));
}

#[test]
fn a_cancelled_split_leaves_its_childs_number_to_the_next_also_after_a_restore() {
    let dir = TempDir::new().unwrap();
    // With fewer shards than keepers, the load would start a split of its own.
    let mut old = Site::start(&dir.path().join("old"), |options| options.shards = Some(3));
    let (load, admin) = (Load::start(&old), old.client.admin());
    // The parent then waits a while for a third fork, before it grants the charter.
    old.cluster.kill("keeper-2").unwrap();
    let mut count = 3;
    // The cancellation races the charter, and must say truly which of them won.
    by_chance("a cancellation is in time", || {
        load.await_more();
        let slot = old.runtime.block_on(admin.split(ShardId(0), old.middle_of(0))).unwrap();
        let is_cancelled = old.runtime.block_on(admin.cancel_split()).is_ok();
        let has_split = old.runtime.block_on(admin.await_split(ShardId(0), slot)).is_ok();
        assert_ne!(is_cancelled, has_split);
        count += u16::from(has_split);
        is_cancelled
    });
    old.cluster.restart("keeper-2").unwrap();
    let backup = dir.path().join("backup");
    old.backup(&backup);
    old.halve(1);
    assert_eq!((old.export().money(), load.errors()), (MONEY, 0));
    drop((load, old));

    let new = Site::restore(&backup, &dir.path().join("new"), |_| {});
    new.halve(1);
    assert_eq!((shards(&new), new.export().money()), (usize::from(count) + 1, MONEY));
}
