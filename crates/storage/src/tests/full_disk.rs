use std::sync::atomic::Ordering::Relaxed;

use super::log::ModelLog;
use super::*;

fn set_full(storage: &Storage, is_full: bool) {
    storage.shared.volume.refuses_writes.store(is_full, Relaxed);
}

#[test]
fn writes_and_checkpoints_wait_for_room() {
    let dir = tempfile::tempdir().unwrap();
    let storage = open(dir.path());
    let mut disk = storage.lane(|| {});
    let mut store = disk.open(SHARD).store;
    let entries = vec![entry(1, 1, 500), entry(2, 1, 500)];
    let mut rows = Rows::new();

    set_full(&storage, true);
    let ticket = disk.write(vec![(SHARD, LogWrite::Append(entries.clone()))]);
    fill(&mut *store, 0..200, &mut rows);
    store.checkpoint("head".into());
    eventually(|| disk.is_full() && !disk.has_room_for_log());
    assert_eq!(drain(store.scan()).as_ref(), Ok(&rows));
    assert_eq!(store.get(Table::Ids, &filler(1, 16)), Ok(Some(filler(!1, 40).to_vec().into())));
    assert_eq!((disk.synced(), store.is_saving(), store.is_congested()), (0, true, true));

    set_full(&storage, false);
    eventually(|| disk.synced() == ticket && !store.is_saving() && !disk.is_full());
    assert!(!store.is_congested());
    drop((store, disk, storage));
    let mut disk = lane(dir.path());
    assert_eq!(ModelLog::read(&mut *disk, SHARD).entries, entries);
    assert_eq!(drain(disk.open(SHARD).store.scan()), Ok(rows));
}

#[test]
fn closing_on_a_full_disk_keeps_what_was_saved() {
    let dir = tempfile::tempdir().unwrap();
    let storage = open(dir.path());
    let mut disk = storage.lane(|| {});
    let mut store = disk.open(SHARD).store;
    let mut rows = Rows::new();
    write(&mut disk, SHARD, LogWrite::Append(vec![entry(1, 1, 100)]));
    fill(&mut *store, 0..50, &mut rows);
    save(&mut *store, "saved");

    set_full(&storage, true);
    disk.write(vec![(SHARD, LogWrite::Append(vec![entry(2, 1, 5000)]))]);
    fill(&mut *store, 50..100, &mut Rows::new());
    store.checkpoint("never saved".into());
    eventually(|| disk.is_full());
    drop((store, disk, storage));

    let mut disk = lane(dir.path());
    assert_eq!(ModelLog::read(&mut *disk, SHARD).entries, [entry(1, 1, 100)]);
    let mut opened = disk.open(SHARD);
    assert_eq!((opened.head, drain(opened.store.scan())), (Some("saved".into()), Ok(rows)));
}

#[test]
#[ignore = "fills the file system of TWINRUN_SMALL_DIR, which should be a tmpfs of a few MiB"]
fn a_real_file_system_fills_and_recovers() {
    let dir = tempfile::tempdir_in(std::env::var("TWINRUN_SMALL_DIR").unwrap()).unwrap();
    let mut disk = lane(dir.path());
    let mut rows = Rows::new();
    let mut store = disk.open(SHARD).store;
    fill(&mut *store, 0..20, &mut rows);
    save(&mut *store, "first");
    write(&mut *disk, SHARD, LogWrite::Append(vec![entry(1, 1, 100)]));
    drop((store, disk));

    let ballast = dir.path().join("ballast");
    let error = fs::write(&ballast, vec![1; 64 << 20]).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::StorageFull);
    let mut disk = lane(dir.path());
    assert!(disk.is_full());
    let mut store = disk.open(SHARD).store;
    let ticket = disk.write(vec![(SHARD, LogWrite::Append(vec![entry(2, 1, 100_000)]))]);
    fill(&mut *store, 20..200, &mut rows);
    store.checkpoint("second".into());
    thread::sleep(Duration::from_millis(300));
    assert_eq!((disk.synced(), store.is_saving()), (0, true));

    fs::remove_file(ballast).unwrap();
    eventually(|| disk.synced() == ticket && !store.is_saving() && !disk.is_full());
    drop((store, disk));
    let mut disk = lane(dir.path());
    assert_eq!(ModelLog::read(&mut *disk, SHARD).entries.len(), 2);
    assert_eq!(drain(disk.open(SHARD).store.scan()), Ok(rows));
}
