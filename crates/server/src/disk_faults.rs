//! The injected faults that act on the log's syncs.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::Duration;

use twinrun_proto::fault::{FaultKind, Faults, Hit};
use twinrun_storage::Options;

pub(crate) fn storage_options(faults: Faults) -> Options {
    let wait = |hit: Hit| std::thread::sleep(Duration::from_millis(hit.ms.try_into().unwrap_or(0)));
    let before_sync = move |file: &File, unsynced: Range<u64>| {
        faults.chance(FaultKind::SlowDisk, None).map(wait);
        let Some(hit) = faults.chance(FaultKind::FailedSync, None) else { return Ok(()) };
        wait(hit);
        // A device may fail any part of a write, and take the parts after it.
        let length = unsynced.end - unsynced.start;
        let start = hit.dice % length;
        file.write_all_at(&vec![0; (length - start).min(4096) as usize], unsynced.start + start)?;
        Err(io::Error::other("the failed_sync fault was injected"))
    };
    Options { before_sync: Some(Arc::new(before_sync)), ..Options::default() }
}
