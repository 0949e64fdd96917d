//! Wakes an open loop's thread when its next request is due.

use std::time::{Duration, Instant};

use tokio::task::yield_now;
use twinrun_mocks::Alarm;

/// The system would overshoot a shorter sleep by too much.
const SHORTEST_NAP: Duration = Duration::from_micros(200);

pub struct Beat {
    start: Instant,
    turn: Duration,
    alarm: Alarm,
    woke: Instant,
}

impl Beat {
    /// `rate` is the thread's highest.
    pub fn new(start: Instant, rate: f64, least_turn: Duration) -> std::io::Result<Self> {
        // A write to a socket costs as much as several requests, so a busy thread lets some gather.
        // Their wait counts as latency. A turn is 0.5 ms at 60,000 a second, and 1 ms at 250,000.
        let turn = Duration::from_micros(2 * rate.sqrt() as u64).max(least_turn);
        Ok(Self { start, turn, alarm: Alarm::new()?, woke: Instant::now() })
    }

    /// Gives the time at which it has woken. Both times count from the start.
    pub async fn wait_for(&mut self, next: Duration) -> Duration {
        let (due, turn, woke) = (self.start + next, self.turn, self.woke);
        if due <= woke {
            yield_now().await;
        } else if turn >= SHORTEST_NAP && due < woke + turn {
            // A thread that naps is not waiting on its sockets, so no reply has to wake it.
            yield_now().await;
            std::thread::sleep(turn.saturating_sub(woke.elapsed()));
            yield_now().await;
        } else {
            self.alarm.sleep_until(due.max(woke + turn)).await;
        }
        self.woke = Instant::now();
        self.woke - self.start
    }
}
