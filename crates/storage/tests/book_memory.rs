//! One test in a process of its own, as it measures the whole process's memory.

use std::time::Duration;
use std::{fs, thread};

use twinrun_proto::ShardId;
use twinrun_proto::disk::{Disk, Table};
use twinrun_storage::{Options, Storage};

fn held_mib() -> u64 {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let held = status.lines().filter(|it| it.starts_with("RssAnon:") || it.starts_with("VmSwap:"));
    held.map(|it| it.split_whitespace().nth(1).unwrap().parse::<u64>().unwrap()).sum::<u64>() >> 10
}

/// A known issue, which the manual lists. Timers and queued sends are rows of the book.
#[test]
#[should_panic(expected = "they are all in memory")]
fn rows_of_the_book_leave_memory_once_they_are_saved() {
    let dir = tempfile::tempdir().unwrap();
    let mut disk = Storage::open(dir.path(), Options::default()).unwrap().lane(|| {});
    let (mut store, before) = (disk.open(ShardId(0)).store, held_mib());
    for batch in 0..16_u32 {
        for row in 0..8192 {
            store.put(Table::Metadata, &(batch * 8192 + row).to_be_bytes(), Some(&[1; 1024]));
        }
        store.checkpoint("head".into());
        while store.is_saving() {
            thread::sleep(Duration::from_millis(1));
        }
    }
    let grown = held_mib().saturating_sub(before);
    assert!(grown < 64, "they are all in memory: 128 MiB of rows take {grown} MiB");
}
