//! Files that could keep what a store or the log has erased.

use std::collections::BTreeSet;
use std::sync::Arc;

use twinrun_proto::Timestamp;

use super::*;

const SECRET: &[u8] = b"ann.smith@example.com";

fn files_with_the_secret(dir: &Path) -> Vec<PathBuf> {
    let has_it = |bytes: Vec<u8>| bytes.windows(SECRET.len()).any(|part| part == SECRET);
    files(dir, "").into_iter().filter(|path| fs::read(path).is_ok_and(has_it)).collect()
}

/// Erases the secret, and takes the store through a purge as far as its checkpoint.
fn rewrite(store: &mut dyn Store) {
    store.put(Table::State, b"ann", Some(b"erased"));
    assert!(store.begin_purge(Timestamp(1), Arc::new(|_, _, _| false)));
    eventually(|| !store.is_rewriting());
    save(store, "purged");
}

fn store_the_secret(disk: &mut dyn Disk) -> Box<dyn Store> {
    let mut store = disk.open(SHARD).store;
    store.put(Table::State, b"ann", Some(SECRET));
    save(&mut *store, "head");
    store
}

#[test]
fn a_store_is_found_without_its_log_until_it_is_removed() {
    let dir = tempfile::tempdir().unwrap();
    store_the_secret(&mut *lane(dir.path()));
    let mut disk = lane(dir.path());
    assert_eq!(disk.shards(), [SHARD].into());
    disk.remove(SHARD, Default::default());
    assert_eq!(disk.shards(), BTreeSet::new());
    drop(disk);
    assert_eq!(lane(dir.path()).shards(), BTreeSet::new());
    assert_eq!(files_with_the_secret(dir.path()), [] as [PathBuf; 0]);
}

#[test]
fn a_purge_waits_for_the_files_that_a_reader_keeps() {
    let dir = tempfile::tempdir().unwrap();
    let mut store = store_the_secret(&mut *lane(dir.path()));
    let reader = store.fork();
    rewrite(&mut *store);
    assert!(store.has_unpurged_files() && !files_with_the_secret(dir.path()).is_empty());

    drop(reader);
    eventually(|| !store.has_unpurged_files());
    store.finish_purge(Timestamp(1));
    save(&mut *store, "later");
    assert_eq!(files_with_the_secret(dir.path()), [] as [PathBuf; 0]);
}

#[test]
fn a_shard_that_leaves_takes_its_spare_files_along() {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = lane(dir.path());
    let mut store = store_the_secret(&mut *disk);
    rewrite(&mut *store);
    eventually(|| !store.has_unpurged_files());
    assert!(files(dir.path(), ".spare").contains(&files_with_the_secret(dir.path())[0]));

    drop(store);
    disk.remove(SHARD, Default::default());
    // Its saver takes its jobs in order.
    save(&mut *disk.open(SHARD).store, "back");
    assert_eq!(files_with_the_secret(dir.path()), [] as [PathBuf; 0]);
}

#[test]
fn a_start_deletes_the_retired_segments_that_a_kill_has_left() {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = lane(dir.path());
    let secret = LogEntry { index: 1, term: 1, data: SECRET.into() };
    write(&mut *disk, SHARD, LogWrite::Append(vec![secret, entry(2, 1, 5000)]));
    let first = files_with_the_secret(dir.path()).remove(0);
    let content = fs::read(&first).unwrap();
    write(&mut *disk, SHARD, LogWrite::Compact(2));
    disk.purge_log();
    eventually(|| !disk.is_purging_log());
    assert_eq!(files_with_the_secret(dir.path()), [] as [PathBuf; 0]);
    drop(disk);

    fs::write(first, content).unwrap();
    let _disk = lane(dir.path());
    assert_eq!(files_with_the_secret(dir.path()), [] as [PathBuf; 0]);
}

#[test]
fn a_folder_that_was_set_aside_is_named_until_it_is_deleted() {
    let dir = tempfile::tempdir().unwrap();
    fs::create_dir(dir.path().join("unowned-5")).unwrap();
    let disk = lane(dir.path());
    assert_eq!(disk.set_aside(), ["unowned-5"]);
    fs::remove_dir(dir.path().join("unowned-5")).unwrap();
    assert!(disk.set_aside().is_empty());
}
