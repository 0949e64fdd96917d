//! What a restore keeps of the audit log.

use serde_json::Value;
use tempfile::TempDir;

use crate::site::Site;

#[test]
fn a_restored_cluster_has_the_audit_log_with_its_own_restore_and_the_tokens_of_old_commits() {
    let records = |site: &Site| {
        site.run("audit --json").parse::<Value>().unwrap()["records"].as_array().unwrap().clone()
    };
    let dir = TempDir::new().unwrap();
    let (old, backup) = (Site::start(&dir.path().join("old"), |_| {}), dir.path().join("backup"));
    old.fund("ann", 1);
    old.run("handler pause account/close");
    old.backup(&backup);
    let (before, history) = (records(&old), old.run("history account/ann"));
    drop(old);

    let new = Site::restore(&backup, &dir.path().join("new"), |_| {});
    let after = records(&new);
    assert_eq!(Vec::from_iter(after.iter().map(|it| &it["action"])), ["handler.pause", "restore"]);
    assert_eq!(after[..1], before);
    assert!(history.contains(before[0]["token"].as_str().unwrap()));
    assert_eq!(new.run("history account/ann"), history);
}
