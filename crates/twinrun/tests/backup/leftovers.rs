//! A deleted entity's data in files that belong to no replica.

use std::fs;
use std::io::Write;
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::process::Command;

use serde_json::json;
use tempfile::TempDir;

use crate::deletion::{ANN, files_with};
use crate::site::{Site, eventually};

/// Gives the name and the folder of a keeper that has the text.
fn register_ann(site: &Site) -> (String, PathBuf) {
    site.invoke("person/ann register", "a", json!(ANN));
    let view = site.client.view();
    let holder = view.replicas(view.shard_of(&"person/ann".parse().unwrap())).next();
    let name = view.name_of(holder.unwrap()).to_string();
    let folder = site.cluster.manifest().node(&name).unwrap().data_dir.clone().unwrap();
    eventually("it has the text", || !files_with(&folder, ANN).is_empty());
    (name, folder)
}

fn erase_ann(site: &Site) {
    site.run("delete person/ann");
    site.run("retention --erase-within 4s");
}

#[test]
fn an_erasure_reaches_a_keeper_that_holds_no_shard() {
    let dir = TempDir::new().unwrap();
    let site = Site::start(dir.path(), |options| (options.keepers, options.shards) = (4, Some(1)));
    let (keeper, _) = register_ann(&site);
    site.run(&format!("node drain {keeper}"));
    erase_ann(&site);
    eventually("no file has the text", || files_with(dir.path(), ANN).is_empty());
}

#[test]
fn no_draft_that_a_crash_has_left_outlives_an_erasure() {
    let dir = TempDir::new().unwrap();
    let mut site = Site::start(dir.path(), |options| options.shards = Some(1));
    let (keeper, folder) = register_ann(&site);
    site.cluster.kill(&keeper).unwrap();
    // This stands for divergence reports that were being saved.
    fs::write(folder.join(".tmpa1B2c3"), ANN).unwrap();
    site.cluster.restart(&keeper).unwrap();
    site.cluster.wait_until_ready().unwrap();
    erase_ann(&site);
    eventually("no file has the text", || files_with(dir.path(), ANN).is_empty());
}

/// Those shards may be the last copy of another timeline, so no keeper opens or deletes them.
#[test]
fn the_status_names_the_shards_that_a_keeper_has_set_aside_once_an_erasure_has_missed_them() {
    let dir = TempDir::new().unwrap();
    let mut site = Site::start(dir.path(), |options| options.shards = Some(1));
    let (keeper, folder) = register_ann(&site);
    site.cluster.kill(&keeper).unwrap();
    let entries = twinrun_files::list(&folder).unwrap().into_iter();
    entries
        .filter(|it| !twinrun_files::is_dir(it).unwrap())
        .for_each(|it| fs::remove_file(it).unwrap());
    site.cluster.restart(&keeper).unwrap();
    site.cluster.wait_until_ready().unwrap();

    let is_named = || site.run("status").contains("no erasure reaches the folder unowned-");
    assert!(!is_named());
    erase_ann(&site);
    let is_set_aside = |file: &PathBuf| file.to_str().unwrap().contains("/unowned-");
    eventually("the replicas are purged", || files_with(dir.path(), ANN).iter().all(is_set_aside));
    eventually("the status warns", is_named);
    let aside = twinrun_files::list(&folder).unwrap().into_iter().filter(is_set_aside);
    aside.for_each(|it| fs::remove_dir_all(it).unwrap());
    assert!(!is_named() && files_with(dir.path(), ANN).is_empty());
}

#[test]
fn the_next_command_deletes_what_an_export_that_was_killed_has_left() {
    let (dir, scratch) = (TempDir::new().unwrap(), TempDir::new().unwrap());
    let site = Site::start(dir.path(), |options| options.shards = Some(1));
    register_ann(&site);
    // Its output is full and nobody reads it, so the export cannot end.
    let (mut output, _reader) = UnixStream::pair().unwrap();
    output.set_nonblocking(true).unwrap();
    while output.write(&[0; 4096]).is_ok() {}
    output.set_nonblocking(false).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_twinrun"));
    command.args(["export", "--wait", "60", "--cluster"]).arg(dir.path());
    let mut export =
        command.env("TMPDIR", scratch.path()).stdout(OwnedFd::from(output)).spawn().unwrap();
    let has_cut =
        |folder: &PathBuf| twinrun_files::exists(&folder.join("data/cut/manifest.json")).unwrap();
    let folders = || twinrun_files::list(scratch.path()).unwrap();
    eventually("it has taken its cut", || folders().iter().any(has_cut));
    let run_another = || {
        let mut command = Command::new(env!("CARGO_BIN_EXE_twinrun"));
        assert!(
            command.arg("key").env("TMPDIR", scratch.path()).output().unwrap().status.success()
        );
    };
    run_another();
    assert!(folders().iter().any(has_cut), "a running export has lost its folder");
    export.kill().unwrap();
    export.wait().unwrap();
    run_another();
    assert!(folders().is_empty(), "its scratch folder is left");
}
