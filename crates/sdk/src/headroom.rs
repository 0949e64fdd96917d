//! Memory that is made ready before it is needed.
//!
//! The first touch of a huge page took 7 ms in a virtual machine, and holds up every request on the
//! thread that makes it. So a thread with no requests makes it instead.

#![allow(
    unsafe_code,
    reason = "the pages belong to the allocator, and no reference to them exists"
)]

use std::collections::BTreeSet;
use std::hint::black_box;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::mm::{Advice, madvise};
use rustix::time::{ClockId, clock_gettime};

/// mimalloc divides its address space into aligned chunks of this size, each for similar blocks.
const CHUNK_BYTES: usize = 32 << 20;
/// Where these would be put is where the heap grows next. Each of the largest needs a free chunk.
const PROBES: [usize; 7] = [1 << 10, 32 << 10, 256 << 10, 2 << 20, 24 << 20, 24 << 20, 24 << 20];
/// Each step holds a lock on the address space.
const STEP_BYTES: usize = 2 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(100);
const IDLE_LOOK_EVERY: Duration = Duration::from_millis(250);
/// An idle process should stay small. One is at work if it uses this much CPU time between two looks,
const BUSY: Duration = Duration::from_millis(60);
/// once its start is over,
const START: Duration = Duration::from_millis(1500);
/// or as soon as it has grown to this size.
const GROWN_BYTES: usize = 128 << 20;

pub(crate) fn keep() {
    wait_for_work();

    let mut prepared = BTreeSet::new();
    loop {
        // The heap grows upwards, and may have passed some chunks since the last look.
        for next in next_chunks() {
            let mut below = (0..=next).rev().step_by(CHUNK_BYTES);
            below.find(|chunk| !prepared.insert(*chunk) || prepare(*chunk).is_err());
        }
        sleep(LOOK_EVERY);
    }
}

fn wait_for_work() {
    let cpu_time =
        || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let started = Instant::now();
    while resident_bytes().is_none_or(|bytes| bytes < GROWN_BYTES) {
        let (has_started, before) = (started.elapsed() > START, cpu_time());
        sleep(IDLE_LOOK_EVERY);
        if has_started && cpu_time() > before + BUSY {
            return;
        }
    }
}

fn resident_bytes() -> Option<usize> {
    let sizes = std::fs::read_to_string("/proc/self/statm").ok()?;
    Some(sizes.split(' ').nth(1)?.parse::<usize>().ok()? * rustix::param::page_size())
}

fn next_chunks() -> [usize; PROBES.len()] {
    let blocks = black_box(PROBES.map(Vec::<u8>::with_capacity));
    blocks.map(|block| block.as_ptr().addr() / CHUNK_BYTES * CHUNK_BYTES)
}

/// Fails where the heap ends.
fn prepare(chunk: usize) -> rustix::io::Result<()> {
    (chunk..chunk + CHUNK_BYTES).step_by(STEP_BYTES).try_for_each(|step| {
        let step = std::ptr::without_provenance_mut(step);
        // SAFETY: this advice changes no content, whoever has the pages by now.
        unsafe { madvise(step, STEP_BYTES, Advice::LinuxPopulateWrite) }
    })
}
