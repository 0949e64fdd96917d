//! The first workers of a restored cluster check their build against its data.

use std::fs;

use serde_json::json;
use twinrun_local::Cluster;

use crate::archive::sorted_files;
use crate::site::{Site, options, twinrun};

#[test]
fn a_build_that_cannot_read_the_restored_state_does_not_join() {
    let dir = tempfile::tempdir().unwrap();
    let [old, backup, new] = ["old", "backup", "new"].map(|name| dir.path().join(name));
    let site = Site::start(&old, |_| {});
    site.invoke("vault/full fill", "fill", json!([5000, 0]));
    site.backup(&backup);
    drop(site);
    twinrun(&[&"restore", &"--replaces", &backup, &"--dir", &new]).unwrap();

    let mut unfit = options(&new);
    unfit.worker_args.push("--next-schema".into());
    assert!(Cluster::start(unfit).is_err(), "its workers have joined");
    let mut logs = sorted_files(&new.join("logs")).into_iter().flat_map(fs::read_to_string);
    assert!(logs.any(|it| it.contains("vault/full") && it.contains("--force-build")));
    Site::start(&new, |_| {}).run("get vault/full");
}
