//! Memory that is made ready before it is needed.
//!
//! The first touch of a huge page took 7 ms in a virtual machine, and holds up every request on the
//! thread that makes it. So a thread with no requests makes it instead.

#![allow(
    unsafe_code,
    reason = "the pages belong to the allocator, and no reference to them exists"
)]

use std::hint::black_box;
use std::time::Duration;

use rustix::mm::{Advice, madvise};
use rustix::time::{ClockId, clock_gettime};

const HEADROOM_BYTES: usize = 128 << 20;
/// Each step holds a lock on the address space.
const STEP_BYTES: usize = 2 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A process that used less CPU time between two looks is idle, and stays small.
const BUSY: Duration = Duration::from_millis(25);

pub(crate) fn keep() {
    let cpu_time =
        || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default();
    let mut busy_looks = 0;
    loop {
        let before = cpu_time();
        std::thread::sleep(LOOK_EVERY);
        busy_looks = if cpu_time() > before + BUSY { busy_looks + 1 } else { 0 };
        // Starting up is not being busy.
        if busy_looks > 3 {
            prepare();
        }
    }
}

/// Where the allocator would put one large block is where the heap grows next.
fn prepare() {
    let block = black_box(Vec::<u8>::with_capacity(HEADROOM_BYTES));
    let start = block.as_ptr().addr();
    drop(block);
    let steps = start.next_multiple_of(STEP_BYTES)..start + HEADROOM_BYTES - STEP_BYTES;
    for step in steps.step_by(STEP_BYTES) {
        let step = std::ptr::without_provenance_mut(step);
        // SAFETY: this advice changes no content, whoever has the pages by now. If they are not
        // mapped it fails, and then their first user pays, as it would have anyway.
        let _ = unsafe { madvise(step, STEP_BYTES, Advice::LinuxPopulateWrite) };
    }
}
