//! After a failed sync, the page cache holds bytes that the disk lacks. So a start must read the
//! disk. `kill.rs` stages such a failure, which takes root; this test counts what the kernel reads.
//!
//! The count is for the whole process, so no other test may share this binary.

use std::{fs, thread};

use twinrun_proto::ShardId;
use twinrun_proto::disk::{Disk, LogEntry, LogWrite};
use twinrun_storage::{Options, Storage};

const LOG_BYTES: usize = 4 << 20;

fn bytes_read_from_devices() -> usize {
    let counts = fs::read_to_string("/proc/self/io").unwrap();
    counts.lines().find_map(|line| line.strip_prefix("read_bytes: ")?.parse().ok()).unwrap()
}

#[test]
fn a_start_reads_the_log_from_the_device_although_it_is_cached() {
    // The system's folder for temporary files may be in memory.
    let dir = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let open = || Storage::open(dir.path(), Options::default()).unwrap().lane(|| {});
    let data: Vec<u8> = (0..LOG_BYTES).map(|_| rand::random()).collect();
    let entry = LogEntry { index: 1, term: 1, data: data.into() };
    let mut disk = open();
    let ticket = disk.write(vec![(ShardId(0), LogWrite::Append(vec![entry]))]);
    while disk.synced() < ticket {
        thread::yield_now();
    }
    drop(disk);

    let before = bytes_read_from_devices();
    assert_eq!(open().open(ShardId(0)).log, 1..2);
    let read = bytes_read_from_devices() - before;
    assert!(read >= LOG_BYTES, "only {read} bytes came from the device");
}
