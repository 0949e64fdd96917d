//! After a loss, an undated key that has no outcome may have run, and every command says so.

use std::ffi::OsStr;
use std::path::Path;
use std::process::Command;

use serde_json::{Value, json};
use tempfile::TempDir;

use crate::lost_commits::{end_recovery, lose_two_disks};
use crate::site::{PROGRAM, Site, eventually, twinrun};

const ADVICE: &str = "`twinrun retention --undated-keys accept`";
const OPEN: i32 = 75;
const EXPIRED: i32 = 11;

/// The exit status of a command that is repeated while it is put off for any other cause than the doubt.
fn status_of(cluster: &Path, words: &str) -> i32 {
    let mut status = OPEN;
    eventually(words, || {
        let mut command = Command::new(PROGRAM);
        command.current_dir(cluster).args(words.split(' ')).args(["--cluster", ".", "--wait", "1"]);
        let output = command.output().unwrap();
        status = output.status.code().unwrap();
        let said = [output.stdout, output.stderr].concat();
        status != OPEN || String::from_utf8_lossy(&said).contains(ADVICE)
    });
    status
}

fn deposit(cluster: &Path, key: &str) -> i32 {
    status_of(cluster, &format!(r#"invoke account/ann deposit {{"amount":1}} --key {key}"#))
}

fn is_in_doubt(site: &Site) -> bool {
    let retention: Value = serde_json::from_str(&site.run("retention --json")).unwrap();
    let is_in_doubt = retention["undated_keys_in_doubt"] == true;
    assert_eq!(site.run("retention").contains(ADVICE), is_in_doubt);
    eventually("the status agrees", || site.run("status").contains(ADVICE) == is_in_doubt);
    is_in_doubt
}

/// The cluster has the key "kept", and may have lost any other.
fn check_doubt_until_accepted(site: &Site, cluster: &Path) {
    std::fs::write(cluster.join("file.csv"), "key,amount\nrow,1\n").unwrap();
    let commands = ["invoke account/ann deposit --file file.csv", "delete account/nobody"];
    // Neither a refusal, which says that nothing ran, nor any other order ends the doubt.
    site.run("retention --undated-keys refuse --keep-keys 1d");
    assert!(is_in_doubt(site));
    assert_eq!(["kept", "paid", "new"].map(|key| deposit(cluster, key)), [0, OPEN, OPEN]);
    assert_eq!(commands.map(|it| status_of(cluster, it)), [OPEN; 2]);
    assert_eq!(status_of(cluster, "get account/ann --key paid"), OPEN);
    assert_eq!(status_of(cluster, "cancel account/ann paid"), EXPIRED);

    site.accept_undated_keys();
    assert!(!is_in_doubt(site));
    assert_eq!(["kept", "paid", "new"].map(|key| deposit(cluster, key)), [0, EXPIRED, 0]);
    assert_eq!(commands.map(|it| status_of(cluster, it)), [0; 2]);
    assert_eq!(status_of(cluster, "cancel account/ann paid"), EXPIRED);
    assert_eq!(status_of(cluster, "cancel account/ann unused"), 0);
    assert_eq!(site.balance("ann"), 3);
}

fn restore(kind: &str, backup: &dyn AsRef<OsStr>, dir: &Path) -> Site {
    twinrun(&[&"restore", &kind, backup, &"--dir", &dir]).unwrap();
    Site::start_unattended(dir, |_| {})
}

#[test]
fn undated_keys_wait_for_an_operator_after_a_restore_but_not_in_a_copy() {
    let dir = TempDir::new().unwrap();
    let [old, new, copy, backup, in_doubt] =
        ["old", "new", "copy", "backup", "in-doubt"].map(|it| dir.path().join(it));
    let site = Site::start(&old, |_| {});
    site.invoke("account/ann deposit", "kept", json!({"amount": 1}));
    site.backup(&backup);
    site.invoke("account/ann deposit", "paid", json!({"amount": 1}));
    drop(site);

    let site = restore("--replaces", &backup, &new);
    assert_eq!(deposit(&new, "paid"), OPEN, "no order is needed to begin the doubt");
    site.backup(&in_doubt);
    check_doubt_until_accepted(&site, &new);
    drop(site);

    let site = restore("--copy", &in_doubt, &copy);
    assert_eq!((is_in_doubt(&site), deposit(&copy, "new")), (false, 0));
}

#[test]
fn a_forced_recovery_doubts_undated_keys_and_withdraws_declarations() {
    let dir = TempDir::new().unwrap();
    let mut site = Site::start(dir.path(), |options| options.shards = Some(1));
    site.run("service deduplicates bank --for 3600");
    site.invoke("account/ann deposit", "kept", json!({"amount": 1}));
    // Whichever two replicas proved those, all three now have them.
    site.cluster.signal("keeper-1", twinrun_local::Signal::STOP).unwrap();
    site.run("service limit bank --in-flight 5");
    site.cluster.signal("keeper-1", twinrun_local::Signal::CONT).unwrap();
    site.cluster.kill("keeper-2").unwrap();
    site.run("service deduplicates bank --for 0");
    site.invoke("account/ann deposit", "paid", json!({"amount": 1}));
    lose_two_disks(&mut site, dir.path());
    end_recovery(&mut site);

    let listed: Value = serde_json::from_str(&site.run("service --json")).unwrap();
    assert_eq!(listed["services"]["bank"]["deduplicates_for_s"], Value::Null);
    assert_eq!(listed["services"]["bank"]["max_in_flight"], 5);
    check_doubt_until_accepted(&site, dir.path());
}
