//! Keeps the tests' clusters from starving each other.
//!
//! The runner starts a test for each core, and each test a cluster of ten processes or more. That makes
//! sound nodes miss the second within which an operator's question must be answered.

use std::sync::LazyLock;
use std::thread::available_parallelism;

use tokio::sync::{Semaphore, SemaphorePermit};

const CORES_FOR_A_CLUSTER: usize = 4;

static TURNS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(available_parallelism().unwrap().get().div_ceil(CORES_FOR_A_CLUSTER))
});

thread_local! {
    /// A test keeps its turn until its thread ends, so it may start a second cluster.
    static TURN: SemaphorePermit<'static> = {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        runtime.block_on(TURNS.acquire()).unwrap()
    };
}

pub fn await_turn() {
    TURN.with(|_| {});
}
