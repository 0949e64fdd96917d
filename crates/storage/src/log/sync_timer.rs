//! How slow the disk is, as opposed to how much it has been given to do.
//!
//! A keeper whose disk is slower than its peers' hands over its shards. If the time for a batch's
//! bytes counted, a burst of large writes would look the same, and would chase the lead round.

use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// What any sound disk can write.
const BYTES_PER_S: f64 = 100e6;

#[derive(Default)]
pub struct SyncTimer(Mutex<Times>);

#[derive(Default)]
struct Times {
    last: Duration,
    /// When a disk with no latency would have finished the batch in hand.
    due: Option<Instant>,
}

impl SyncTimer {
    pub fn start(&self, now: Instant, bytes: usize) {
        self.0.lock().due = Some(now + Duration::from_secs_f64(bytes as f64 / BYTES_PER_S));
    }

    pub fn stop(&self, now: Instant) {
        let mut times = self.0.lock();
        times.last = times.due.take().map_or(times.last, |due| now - due);
    }

    /// Of the latest batch, or of the one in hand if that has taken longer already.
    pub fn latency(&self, now: Instant) -> Duration {
        let times = self.0.lock();
        times.due.map_or(times.last, |due| times.last.max(now - due))
    }
}

#[test]
fn the_time_for_a_batchs_bytes_is_not_held_against_the_disk() {
    let ms = Duration::from_millis;
    for (bytes, took, latency) in [(0, 50, 50), (4_000_000, 30, 0), (4_000_000, 90, 50)] {
        let (timer, start) = (SyncTimer::default(), Instant::now());
        timer.start(start, bytes);
        assert_eq!(timer.latency(start + ms(took)), ms(latency), "while it lasts");
        timer.stop(start + ms(took));
        assert_eq!(timer.latency(start + ms(9000)), ms(latency), "afterwards");
    }
}
