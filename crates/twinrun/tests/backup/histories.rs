//! Every restore starts a history of its own.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use serde_json::json;
use tempfile::TempDir;
use twinrun_local::Cluster;
use twinrun_net::provision::Folder;

use crate::refusals::{restore_keeper, restore_keeper_as};
use crate::site::{Site, eventually, options};

const KEEPERS: [&str; 3] = ["keeper-0", "keeper-1", "keeper-2"];

fn restore(backup: &Path, folder: &Folder, dir: &Path, keeper: &str) {
    let _ = fs::remove_dir_all(dir.join(keeper));
    restore_keeper(backup, folder, keeper, &dir.join(keeper)).unwrap();
}

fn history(site: &Site) -> twinrun_proto::TimelineId {
    site.client.view().history
}

#[test]
fn keepers_restored_from_different_backups_refuse_each_other() {
    let dir = TempDir::new().unwrap();
    let at = |name: &str| dir.path().join(name);
    let old = Site::start(&at("old"), |_| {});
    old.fund("alice", 100);
    old.backup(&at("monday"));
    old.invoke("account/alice transfer", "rent", json!({"to": "bob", "amount": 30}));
    old.backup(&at("tuesday"));
    drop(old);

    let (folder, _) = Cluster::configure(&options(&at("new"))).unwrap();
    for (keeper, backup) in KEEPERS.into_iter().zip(["monday", "monday", "tuesday"]) {
        restore(&at(backup), &folder, &at("new"), keeper);
    }
    let refusal = Cluster::start(options(&at("new"))).err().unwrap().to_string();
    assert!(refusal.contains("must never be mixed"), "{refusal}");

    // A copy and a replacement would give one effect two keys.
    fs::remove_dir_all(at("new/keeper-2")).unwrap();
    restore_keeper_as("--copy", &at("monday"), &folder, "keeper-2", &at("new/keeper-2")).unwrap();
    let refusal = Cluster::start(options(&at("new"))).err().unwrap().to_string();
    assert!(refusal.contains("with --copy"), "{refusal}");

    restore(&at("monday"), &folder, &at("new"), "keeper-2");
    let mut new = Site::start(&at("new"), |_| {});
    assert_eq!([new.balance("alice"), new.balance("bob")], [100, 0]);

    // Nor does it join once the others have started.
    new.cluster.kill("keeper-2").unwrap();
    restore(&at("tuesday"), &folder, &at("new"), "keeper-2");
    new.cluster.restart("keeper-2").unwrap();
    let refusal = new.cluster.wait_until_ready().unwrap_err().to_string();
    assert!(refusal.contains("must never be mixed"), "{refusal}");
    assert_eq!([new.balance("alice"), new.balance("bob")], [100, 0]);
}

#[test]
fn a_cluster_does_not_start_on_one_restored_disk() {
    let dir = TempDir::new().unwrap();
    let (backup, home) = (dir.path().join("backup"), dir.path().join("cluster"));
    let old = Site::start(&dir.path().join("old"), |_| {});
    old.fund("alice", 100);
    old.backup(&backup);
    drop(old);
    let (folder, _) = Cluster::configure(&options(&home)).unwrap();
    restore(&backup, &folder, &home, "keeper-0");
    let refusal = Cluster::start(options(&home)).err().expect("it has started").to_string();
    assert!(refusal.contains("only one restored keeper"), "{refusal}");

    restore(&backup, &folder, &home, "keeper-1");
    assert_eq!(Site::start(&home, |_| {}).balance("alice"), 100);
}

#[test]
fn a_restored_cluster_does_not_start_while_two_founders_share_a_machine() {
    let dir = TempDir::new().unwrap();
    let (backup, home) = (dir.path().join("backup"), dir.path().join("cluster"));
    let old = Site::start(&dir.path().join("old"), |_| {});
    old.fund("alice", 100);
    old.backup(&backup);
    drop(old);
    let (folder, _) = Cluster::configure(&options(&home)).unwrap();
    let mut site = Site::start(&home, |_| {});
    for keeper in KEEPERS {
        site.cluster.kill(keeper).unwrap();
        restore(&backup, &folder, &home, keeper);
    }
    site.cluster.set_machine("keeper-2", "keeper-1").unwrap();
    KEEPERS.iter().for_each(|keeper| site.cluster.restart(keeper).unwrap());
    let refusal = site.cluster.wait_until_ready().unwrap_err().to_string();
    assert!(refusal.contains("both on machine keeper-1"), "{refusal}");

    drop(site);
    assert_eq!(Site::start(&home, |_| {}).balance("alice"), 100);
}

#[test]
fn only_the_effects_of_a_clients_invocation_have_the_same_key_after_a_restore() {
    let dir = TempDir::new().unwrap();
    let at = |name: &str| dir.path().join(name);
    // Gives the keys of a client's payout and of a timer's.
    let pay = |site: &Site, amount: u64| {
        site.run("service resume *");
        site.invoke("account/a payout", "same", json!({"amount": 1, "destination": "elsewhere"}));
        eventually("the client's is paid", || site.payouts() == 1);
        site.invoke("specimen/s wire_later", "same", json!(amount));
        eventually("the timer's is paid", || site.payouts() == 2);
        <[String; 2]>::try_from(site.payout_keys()).unwrap()
    };
    let mut seen = Vec::new();
    for (name, amount) in [("unrelated", 1), ("old", 2)] {
        let site = Site::start(&at(name), |_| {});
        site.fund("a", 100);
        site.backup(&at(&format!("{name}.backup")));
        seen.push((history(&site), pay(&site, amount)));
    }
    // Both restores have the same backup, configuration and credentials.
    let (folder, _) = Cluster::configure(&options(&at("new"))).unwrap();
    for amount in [3, 4] {
        KEEPERS.iter().for_each(|it| restore(&at("old.backup"), &folder, &at("new"), it));
        let site = Site::start(&at("new"), |_| {});
        seen.push((history(&site), pay(&site, amount)));
    }

    let histories: BTreeSet<_> = seen.iter().map(|(history, _)| history).collect();
    let keys = |nth: usize| seen.iter().map(|(_, keys)| &keys[nth]).collect::<BTreeSet<_>>().len();
    assert_eq!((histories.len(), keys(0), keys(1)), (4, 2, 4), "{seen:?}");
    assert!(seen[2..].iter().all(|(_, keys)| keys[0] == seen[1].1[0]), "{seen:?}");
}

#[test]
fn a_restored_keeper_does_not_join_an_earlier_restore_of_the_same_backup() {
    let dir = TempDir::new().unwrap();
    let at = |name: &str| dir.path().join(name);
    Site::start(&at("old"), |_| {}).backup(&at("backup"));
    let (folder, _) = Cluster::configure(&options(&at("new"))).unwrap();
    let restore = |keeper| restore(&at("backup"), &folder, &at("new"), keeper);

    KEEPERS.into_iter().for_each(restore);
    let drill = Site::start(&at("new"), |_| {});
    drill.run("service resume *");
    let drills_history = history(&drill);
    drop(drill);

    KEEPERS[..2].iter().copied().for_each(restore);
    let refusal = Cluster::start(options(&at("new"))).err().unwrap().to_string();
    assert!(refusal.contains("began without this restored disk"), "{refusal}");

    restore(KEEPERS[2]);
    let new = Site::start(&at("new"), |_| {});
    assert_ne!(history(&new), drills_history);
    assert!(new.client.view().policy("bank").paused);
}

#[test]
fn a_restore_keeps_the_paused_handlers_and_the_retention_and_refuses_keys_that_may_be_lost() {
    let dir = TempDir::new().unwrap();
    let at = |name: &str| dir.path().join(name);
    let old = Site::start(&at("old"), |_| {});
    old.fund("alice", 100);
    old.run("handler pause account/credit");
    old.submit("account/alice transfer", "rent", json!({"to": "bob", "amount": 30}));
    eventually("the debit commits", || old.balance("alice") == 70);
    old.run("retention --keep-keys 30d");
    old.run("sends quota --mb 77");
    let [saved, lost] = [(); 2].map(|()| twinrun_client::new_key());
    let deposit = |key| format!(r#"invoke account/carol deposit {{"amount":5}} --key {key}"#);
    old.run(&deposit(&saved));
    old.backup(&at("backup"));
    old.run(&deposit(&lost));
    drop(old);

    let new = Site::restore(&at("backup"), &at("new"), |_| {});
    assert!(new.run("retention").contains("30d"));
    assert!(new.run("sends quota").contains("77 MiB"));
    new.run(&deposit(&saved));
    let repeat =
        new.try_run(&[&"invoke", &"account/carol", &"deposit", &r#"{"amount":5}"#, &"-k", &lost]);
    assert!(repeat.unwrap_err().to_string().contains("has expired"));
    assert_eq!(new.balance("carol"), 5);
    assert!(new.run("handler").contains("account/credit"));
    eventually("the credit is listed", || new.run("sends").contains("account/bob"));
    assert_eq!(new.balance("bob"), 0);
    new.run("handler resume account/credit");
    eventually("the credit arrives", || new.balance("bob") == 30);
}
