//! An error from the system is neither damage nor absence.

use std::fs::Permissions;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::process::Command;

use super::*;
use crate::directory::{OLDEST_FORMAT, format_line};

/// Holds one of each thing that a start would raise or delete.
fn used_directory() -> tempfile::TempDir {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = lane(dir.path());
    let mut store = disk.open(SHARD).store;
    for index in 1..=6 {
        write(&mut *disk, SHARD, LogWrite::Append(vec![entry(index, 1, 3000)]));
    }
    fill(&mut *store, 0..2, &mut Rows::new());
    save(&mut *store, "head");
    drop((store, disk));
    fs::write(dir.path().join("format"), format_line(OLDEST_FORMAT)).unwrap();
    for litter in ["log/00000000000000ff.segment", "stores/0000000000000001.spare"] {
        fs::write(dir.path().join(litter), [0; 64]).unwrap();
    }
    dir
}

fn contents(dir: &Path) -> Vec<(Vec<u8>, PathBuf)> {
    files(dir, "").into_iter().map(|path| (fs::read(&path).unwrap(), path)).collect()
}

/// Keeps each file and folder from one start in turn.
fn assert_each_start_fails(hide: impl Fn(&Path), show: impl Fn(&Path), cause: &str) {
    let dir = used_directory();
    let (dir, before) = (dir.path(), contents(dir.path()));
    let needed = ["format", ".segment", "manifest", ".run"].map(|part| files(dir, part)).concat();
    for path in needed.into_iter().chain(["log", "stores", "stores/7"].map(|it| dir.join(it))) {
        hide(&path);
        let opened = without_privileges(|| Storage::open(dir, Options::default()).map(drop));
        show(&path);
        let name = path.to_str().unwrap();
        let error = opened.expect_err(name).to_string();
        assert!(error.contains(name) && error.contains(cause), "{name}: {error}");
        assert!(contents(dir) == before, "a start without {name} changed a file");
    }
    let opened = lane(dir).open(SHARD);
    assert_eq!((opened.log, opened.head), (1..7, Some("head".into())));
}

#[test]
fn a_file_that_may_not_be_read_stops_the_start_and_nothing_changes() {
    let set_mode =
        |mode| move |path: &Path| fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
    assert_each_start_fails(set_mode(0), set_mode(0o700), "Permission denied");
}

#[test]
fn a_link_to_a_missing_volume_stops_the_start_and_nothing_changes() {
    let elsewhere = tempfile::tempdir().unwrap();
    let kept = elsewhere.path().join("kept");
    let hide = |path: &Path| {
        fs::rename(path, &kept).unwrap();
        symlink(elsewhere.path().join("unmounted"), path).unwrap();
    };
    let show = |path: &Path| {
        fs::remove_file(path).unwrap();
        fs::rename(&kept, path).unwrap();
    };
    assert_each_start_fails(hide, show, "which is missing");
}

/// The first page of a process's memory is not mapped, so reading it gives a real `EIO`.
#[cfg(target_os = "linux")]
#[test]
fn a_read_that_the_device_fails_ends_the_process_and_is_not_damage() {
    const DIR: &str = "TWINRUN_TEST_FAILING_DIR";
    if let Some(dir) = std::env::var_os(DIR).map(PathBuf::from) {
        let mut store = lane(&dir).stage(SHARD);
        fill(&mut *store, 0..2, &mut Rows::new());
        save(&mut *store, "head");
        let run = &files(&dir, ".run")[0];
        fs::remove_file(run).unwrap();
        symlink("/proc/self/mem", run).unwrap();
        store.verify_checkpoint();
        return eventually(|| store.check().is_err());
    }
    let dir = tempfile::tempdir().unwrap();
    let mut keeper = Command::new(std::env::current_exe().unwrap());
    keeper.args(["a_read_that_the_device_fails", "--nocapture"]).env(DIR, dir.path());
    let output = keeper.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.code() == Some(1) && said.contains(".run: Input/output"), "{output:?}");
}
