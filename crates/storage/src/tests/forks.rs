//! Stores that share files, and rows that are shed.

use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

use twinrun_proto::disk::{RowFn, StoreFork, Task};

use super::*;

const CHILD: ShardId = ShardId(8);

fn finish<T>(mut task: Box<dyn Task<T>>) -> T {
    let mut result = None;
    eventually(|| task.poll().unwrap().map(|it| result = Some(it)).is_some());
    result.unwrap()
}

pub fn staged(disk: &mut dyn Disk, fork: &StoreFork) -> Box<dyn Store> {
    finish(disk.stage_fork(CHILD, fork))
}

fn is_odd() -> RowFn<bool> {
    Arc::new(|table, key, _| table.is_divided() && key[0] % 2 == 1)
}

#[test]
fn a_fork_has_the_rows_of_its_moment_in_the_same_files() {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = lane(dir.path());
    let (mut parent, mut rows) = (disk.open(SHARD).store, Rows::new());
    fill(&mut *parent, 0..300, &mut rows);
    save(&mut *parent, "parent");
    fill(&mut *parent, 300..310, &mut rows);
    let (fork, forked) = (parent.fork(), rows.clone());
    fill(&mut *parent, 310..320, &mut rows);

    let mut child = staged(&mut *disk, &fork);
    assert_rows(&mut *child, &forked);
    let is_shared = |run: &PathBuf| run.metadata().is_ok_and(|it| it.nlink() == 2);
    assert!(files(dir.path(), "stores/8/").iter().any(is_shared));
    save(&mut *child, "first");
    // Jobs run in order, so the next checkpoint ends after this check of the linked files.
    child.verify_checkpoint();
    save(&mut *child, "child");
    child.check().unwrap();
    drop((fork, parent, child, disk));

    let mut opened = lane(dir.path()).open(CHILD);
    assert_eq!(opened.head, Some("child".into()));
    assert_rows(&mut *opened.store, &forked);
}

#[test]
fn neither_half_reuses_a_file_that_the_other_still_reads() {
    for parent_goes_on in [false, true] {
        let dir = tempfile::tempdir().unwrap();
        let mut disk = lane(dir.path());
        let (mut parent, mut rows) = (disk.open(SHARD).store, Rows::new());
        fill(&mut *parent, 0..100, &mut rows);
        save(&mut *parent, "parent");
        let fork = parent.fork();
        // The links of a fork that was given up must not take those of the next along.
        let (given_up, mut child) = (staged(&mut *disk, &fork), staged(&mut *disk, &fork));
        drop((given_up, fork));
        save(&mut *child, "child");

        let (busy, idle) = if parent_goes_on { (&mut parent, CHILD) } else { (&mut child, SHARD) };
        for round in 0..30 {
            fill(&mut **busy, round * 100..(round + 2) * 100, &mut Rows::new());
            save(&mut **busy, "later");
        }
        drop((parent, child, disk));
        assert_rows(&mut *lane(dir.path()).open(idle).store, &rows);
    }
}

#[test]
fn shed_rows_leave_memory_and_then_the_files() {
    let dir = tempfile::tempdir().unwrap();
    let (mut store, mut rows) = (lane(dir.path()).open(SHARD).store, Rows::new());
    fill(&mut *store, 0..200, &mut rows);
    let is_odd = is_odd();
    let count = Arc::new({
        let is_odd = is_odd.clone();
        move |table, key: &[u8], value: &[u8]| is_odd(table, key, value).into()
    });
    assert_eq!(finish(store.add_up(&Table::DIVIDED, count)), 100 * Table::DIVIDED.len() as u64);

    let before = store.state_bytes();
    store.shed(is_odd.clone());
    while store.evict() {}
    assert_eq!(store.state_bytes(), before / 2);
    assert_eq!(store.book(&[0][..]..&[u8::MAX][..], usize::MAX).unwrap().len(), 100);

    rows.retain(|(table, key), value| !is_odd(*table, key, value));
    let mut serial = 1000;
    eventually(|| {
        // Only spills set off merges.
        for _ in 0..50 {
            fill(&mut *store, serial..serial + 1, &mut rows);
            serial += 2;
        }
        drain(store.scan()).unwrap() == rows
    });
    assert_rows(&mut *store, &rows);
}
