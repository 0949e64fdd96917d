//! What a restore keeps of the audit log.

use serde_json::Value;
use tempfile::TempDir;
use twinrun_local::Signal;

use crate::deletion::files_with;
use crate::site::{Site, eventually, twinrun};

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
    let actions = Vec::from_iter(after.iter().map(|it| &it["action"]));
    assert_eq!(actions, ["handler.pause", "restore", "retention.edit"]);
    assert_eq!(after[..1], before);
    assert!(history.contains(before[0]["token"].as_str().unwrap()));
    assert_eq!(new.run("history account/ann"), history);
}

#[test]
fn keepers_that_have_heard_no_worker_give_a_backup_with_its_audit_log_but_no_export() {
    let dir = TempDir::new().unwrap();
    let (home, backup) = (dir.path().join("old"), dir.path().join("backup"));
    let mut old = Site::start(&home, |options| options.shards = Some(1));
    old.fund("ann", 1);
    let manifest = old.cluster.manifest().clone();
    let views = manifest.keepers().map(|it| it.data_dir.as_ref().unwrap().join("view"));
    for (view, worker) in views.zip(manifest.workers()) {
        eventually("it has saved a worker", || !files_with(&view, &worker.name).is_empty());
    }
    manifest.workers().for_each(|it| old.cluster.signal(&it.name, Signal::STOP).unwrap());
    manifest.keepers().for_each(|it| old.cluster.kill(&it.name).unwrap());
    manifest.keepers().for_each(|it| old.cluster.restart(&it.name).unwrap());
    eventually("the keepers take a change", || {
        old.try_run(&[&"retention", &"--keep-history", &"77d"]).is_ok()
    });
    eventually("shard 0 has the record", || {
        old.runtime
            .block_on(old.client.admin().uncopied_audit_records())
            .is_ok_and(|it| it.is_empty())
    });
    old.backup(&backup);
    for command in ["export", "audit"] {
        eventually("it names the cause", || {
            let answer = twinrun(&[&command, &"--cluster", &home, &"--wait", &"1"]);
            answer
                .expect_err("disks that may have been replaced give data")
                .contains("start a worker")
        });
    }
    manifest.workers().for_each(|it| old.cluster.kill(&it.name).unwrap());
    drop(old);

    let log = Site::restore(&backup, &dir.path().join("new"), |_| {}).run("audit");
    assert!(log.contains("keep_history_s"), "{log}");
}
