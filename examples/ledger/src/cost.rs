//! Makes the example's handlers as costly as real ones, for benchmarks.

use std::hint::black_box;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// About a microsecond of work between two readings of the clock, which are system calls.
const ROUNDS: u32 = 2000;

/// The processor time that each copy of a debiting handler spends while it holds the payer.
#[derive(Clone, Copy)]
pub(crate) struct Cost(pub Duration);

impl Cost {
    /// Spends the time, and passes on what the debit gave. Reading a clock behind the runtime's
    /// back is safe only because no value of the handler depends on the reading.
    pub fn after<T>(self, debited: T) -> T {
        if !self.0.is_zero() {
            let until = processor_time() + self.0;
            while processor_time() < until {
                (0..ROUNDS).for_each(|round| _ = black_box(round));
            }
        }
        debited
    }
}

/// Counts only this thread's running time, so a copy that is preempted still does all its work.
fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("processor time is never negative")
}
