//! The first workers of a restored cluster check their build against its data.

use std::fs;

use serde_json::json;
use twinrun_local::Cluster;

use crate::site::{Site, eventually, options, twinrun};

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
    let mut cluster = Cluster::launch(unfit).unwrap();
    // A worker joins unchecked while a shard has no leader, so it starts once all have one.
    let workers = Vec::from_iter(cluster.manifest().workers().cloned());
    workers.iter().for_each(|worker| cluster.kill(&worker.name).unwrap());
    cluster.wait_until_ready().unwrap();
    eventually("every shard serves", || twinrun(&[&"export", &"--cluster", &new]).is_ok());
    cluster.restart(&workers[0].name).unwrap();
    eventually("the worker exits", || cluster.reap().iter().any(|it| it.0 == workers[0].name));
    let log = fs::read_to_string(&workers[0].log).unwrap();
    assert!(log.contains("vault/full") && log.contains("--force-build"), "{log}");
    drop(cluster);
    Site::start(&new, |_| {}).run("get vault/full");
}
