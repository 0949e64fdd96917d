//! When a restore stops the cluster that it replaces.

use std::path::Path;

use crate::archive::{await_archive, restore, start};

#[test]
fn a_restore_that_cannot_write_its_cluster_fences_nothing() {
    let (_dir, archive, site) = start("24h");
    await_archive(&site);
    // Not even root can make a folder there.
    let refused = restore(&archive, Path::new("/proc/new"), &["--replaces"]).unwrap_err();
    assert!(refused.contains("/proc/new"), "{refused}");
    await_archive(&site);
}
