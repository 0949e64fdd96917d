use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;

use super::*;

fn write_everything(dir: &Path) {
    let mut disk = lane(dir);
    let mut store = disk.open(SHARD).store;
    write(&mut *disk, SHARD, LogWrite::Append(vec![entry(1, 1, 100)]));
    fill(&mut *store, 0..50, &mut Rows::new());
    save(&mut *store, "head");
}

/// Every file and folder inside `dir`.
fn inside(dir: &Path) -> Vec<PathBuf> {
    let folders = ["log", "stores", "stores/7"].map(|folder| dir.join(folder));
    files(dir, "").into_iter().chain(folders).collect()
}

#[track_caller]
fn assert_private(dir: &Path) {
    for path in inside(dir) {
        let mode = path.metadata().unwrap().permissions().mode();
        assert_eq!(mode & 0o077, 0, "{path:?} has mode {mode:o}");
    }
}

#[test]
fn nothing_in_a_shared_directory_is_open_to_others() {
    let dir = tempfile::tempdir().unwrap();
    let share = |path: &Path| fs::set_permissions(path, Permissions::from_mode(0o755)).unwrap();
    share(dir.path());
    write_everything(dir.path());
    assert_private(dir.path());

    // As a copy leaves them that did not keep their modes.
    inside(dir.path()).iter().for_each(|path| share(path));
    assert_eq!(lane(dir.path()).open(SHARD).head, Some("head".into()));
    assert_private(dir.path());
}

#[test]
fn a_directory_opens_under_a_parent_that_cannot_be_listed() {
    let parent = tempfile::tempdir().unwrap();
    let dir = parent.path().join("data");
    fs::create_dir(&dir).unwrap();
    let set_mode = |mode| fs::set_permissions(&parent, Permissions::from_mode(mode)).unwrap();
    set_mode(0o111);
    let opened = without_privileges(|| Storage::open(dir, Options::default()).map(drop));
    set_mode(0o700);
    opened.unwrap();
}

#[test]
fn a_purge_of_the_log_deletes_the_segments_that_a_recovery_set_aside() {
    let dir = tempfile::tempdir().unwrap();
    write_everything(dir.path());
    let set_aside = dir.path().join("log/0000000000000009.damaged");
    fs::write(&set_aside, "ann.smith@example.com").unwrap();
    let mut disk = lane(dir.path());
    assert!(fs::read(&set_aside).is_ok());
    disk.purge_log();
    eventually(|| fs::read(&set_aside).is_err());
}
