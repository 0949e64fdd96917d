//! Makes the example's handlers as costly as real ones, for benchmarks.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::hint::black_box;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use twinrun_sdk::Context;

use crate::Account;

/// About a microsecond of work between two readings of the clock, which are system calls.
const ROUNDS: u32 = 2000;

/// The processor time that each copy of a debiting handler spends while it holds the payer.
#[derive(Clone, Copy)]
pub(crate) struct Cost {
    pub time: Duration,
    /// Only one invocation in so many spends it. Its key decides, so all its copies do.
    pub one_in: u64,
}

impl Cost {
    /// Spends the time, and passes on what the debit gave. Reading a clock behind the runtime's
    /// back is safe only because no value of the handler depends on the reading.
    pub fn after<T>(self, cx: &Context<Account>, debited: T) -> T {
        if !self.time.is_zero() && self.falls_on(cx) {
            let until = processor_time() + self.time;
            while processor_time() < until {
                (0..ROUNDS).for_each(|round| _ = black_box(round));
            }
        }
        debited
    }

    fn falls_on(self, cx: &Context<Account>) -> bool {
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(cx.idempotency_key());
        hash.is_multiple_of(self.one_in)
    }
}

/// Counts only this thread's running time, so a copy that is preempted still does all its work.
fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("processor time is never negative")
}
