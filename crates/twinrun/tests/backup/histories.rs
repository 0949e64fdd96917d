//! Every restore starts a history of its own.

use std::fs;
use std::path::Path;

use serde_json::json;
use tempfile::TempDir;
use twinrun_local::Cluster;
use twinrun_net::provision::Folder;

use crate::refusals::restore_keeper;
use crate::site::{Site, options};

const KEEPERS: [&str; 3] = ["keeper-0", "keeper-1", "keeper-2"];

fn restore(backup: &Path, folder: &Folder, dir: &Path, keeper: &str) {
    let _ = fs::remove_dir_all(dir.join(keeper));
    restore_keeper(backup, folder, keeper, &dir.join(keeper)).unwrap();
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
