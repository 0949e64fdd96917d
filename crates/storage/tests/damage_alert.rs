//! One test in a process of its own, as the time of the last damage is the whole process's.

use std::{fs, thread};

use twinrun_proto::ShardId;
use twinrun_proto::disk::{Disk, LogEntry, LogWrite};
use twinrun_storage::{Options, Storage, last_damage};

#[test]
fn a_kill_before_a_segments_header_is_written_is_not_damage() {
    let dir = tempfile::tempdir().unwrap();
    let open = || Storage::open(dir.path(), Options::default()).unwrap().lane(|| {});
    let mut disk = open();
    let entry = LogEntry { index: 1, term: 1, data: "paid".into() };
    let ticket = disk.write(vec![(ShardId(0), LogWrite::Append(vec![entry]))]);
    while disk.synced() < ticket {
        thread::yield_now();
    }
    drop(disk);

    let segment = |number: u64| dir.path().join(format!("log/{number:016x}.segment"));
    let reused = fs::read(segment(1)).unwrap();
    for (left, is_damage) in [(vec![0; 4096], false), (reused, false), (vec![7; 4096], true)] {
        fs::write(segment(2), left).unwrap();
        assert_eq!(open().open(ShardId(0)).log, 1..2);
        assert_eq!(last_damage() > 0, is_damage);
    }
}
