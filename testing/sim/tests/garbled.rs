//! No message that decodes can crash a keeper, a worker or a client, or make it hoard memory.

use std::alloc::System;

use cap::Cap;
use twinrun_sim::{Plan, run};

/// Past this, an allocation fails and the test aborts.
#[global_allocator]
static ALLOCATOR: Cap<System> = Cap::new(System, 256 << 20);

#[test]
fn garbled_messages_crash_nothing() {
    let garbled = |seed| run(Plan::fuzzing(seed)).0.marks.get("fault: garbled").copied();
    assert!((0..100).filter_map(garbled).sum::<u64>() > 10_000);
}

#[test]
fn mutated_frames_log_entries_and_snapshots_crash_nothing() {
    twinrun_sim::fuzz::run_mutations(1000);
}
