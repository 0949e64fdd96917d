//! When a restore stops the cluster that it replaces.

use std::fs;
use std::path::Path;

use twinrun_archive::{Later, Recovery};

use crate::archive::{archived, await_archive, restore, sorted_files, start};
use crate::site::{Site, eventually};

#[test]
fn a_restore_that_cannot_write_its_cluster_fences_nothing() {
    let (_dir, archive, site) = start("24h");
    await_archive(&site);
    // Not even root can make a folder there.
    let refused = restore(&archive, Path::new("/proc/new"), &["--replaces"]).unwrap_err();
    assert!(refused.contains("/proc/new"), "{refused}");
    await_archive(&site);
}

#[test]
fn a_cluster_stops_although_it_wins_every_race_for_the_next_cut() {
    let (dir, archive, site) = start("24h");
    await_archive(&site);
    let mut recovery = Recovery::plan(archive.to_str().unwrap(), None, None).unwrap();
    await_archive(&site);
    drop(site);
    recovery.replace(Later::List).unwrap();

    // The cluster goes on as if the fence had come too late, and then sees the rest that was written.
    let timeline = sorted_files(&archive).remove(0);
    let records = sorted_files(&timeline.join("cuts/000000/000"));
    fs::remove_file(records.iter().rfind(|it| !it.to_str().unwrap().contains('#')).unwrap())
        .unwrap();
    let [request, away] = [&*timeline, dir.path()].map(|it| it.join("fence-request"));
    fs::rename(&request, &away).unwrap();
    let mut site = Site::start(&dir.path().join("old"), archived(&archive, "24h"));
    await_archive(&site);
    fs::rename(&away, &request).unwrap();
    let mut stopped = 0;
    eventually("the keepers stop", || {
        stopped += site.cluster.reap().len();
        stopped == 3
    });
}
