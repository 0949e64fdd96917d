//! Holds a copy to its rate.

use std::num::NonZeroU64;
use std::sync::Mutex;
use std::time::Duration;

use tokio::time::Instant;

/// Spaces the shards' requests out evenly, and saves nothing up for a burst.
pub struct Pace {
    bytes_per_second: NonZeroU64,
    next: Mutex<Instant>,
}

impl Pace {
    pub fn new(bytes_per_second: NonZeroU64) -> Self {
        Self { bytes_per_second, next: Mutex::new(Instant::now()) }
    }

    pub fn turn_after(&self, bytes: usize) -> Instant {
        let cost = Duration::from_secs_f64(bytes as f64 / self.bytes_per_second.get() as f64);
        let mut next = self.next.lock().expect("nothing panics under this lock");
        *next = Instant::now().max(*next + cost);
        *next
    }
}
