//! Keeps the tests' clusters from starving each other.
//!
//! The runner starts a test for each core, and each test a cluster of ten processes or more. That makes
//! sound nodes miss the second within which an operator's question must be answered.

use std::sync::{Condvar, Mutex};
use std::thread::available_parallelism;

const CORES_FOR_A_CLUSTER: usize = 4;

static TAKEN: Mutex<usize> = Mutex::new(0);
static ONE_HAS_ENDED: Condvar = Condvar::new();

struct Turn;

impl Turn {
    /// It blocks the thread without a runtime, as some tests are within one already.
    fn take() -> Self {
        let turns = available_parallelism().unwrap().get().div_ceil(CORES_FOR_A_CLUSTER);
        *ONE_HAS_ENDED.wait_while(TAKEN.lock().unwrap(), |taken| *taken == turns).unwrap() += 1;
        Self
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        *TAKEN.lock().unwrap() -= 1;
        ONE_HAS_ENDED.notify_one();
    }
}

thread_local! {
    /// A test keeps its turn until its thread ends, so it may start a second cluster.
    static TURN: Turn = Turn::take();
}

pub fn await_turn() {
    TURN.with(|_| {});
}
