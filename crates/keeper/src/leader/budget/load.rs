//! How much work a leader keeps open.
//!
//! A queue inside the cluster adds nothing to throughput. It outgrows the processor's caches, and holds up
//! refusals and heartbeats. So while work finishes late the limit shrinks, and otherwise it grows back.
//! That refuses no burst, as calls beyond the limit first wait in line.
//!
//! Refusing work cannot shorten a slow network's round trips, so they do not make work late. They
//! are read off the quickest thing that this leader has ever finished. A more recent measure would
//! grow with the queue on a host that is short of processors, and each queue would excuse a longer one.

use std::mem;
use std::time::Duration;

use twinrun_proto::Moment;

use crate::leader::timing::{LATE, LOAD_WINDOW};

/// The network's share is this many times the quickest wait. A send takes more round trips than that
/// did, and they are slower under load.
const NETWORK_FACTOR: u32 = 3;
/// A window is late if more than one in so many of the things finished in it were.
const LATE_ONE_IN: u32 = 8;
/// The limit is never less than its ceiling divided by this.
const FLOOR_DIVISOR: usize = 16;
const AVERAGED_WINDOWS: u32 = 32;

pub struct Load {
    ceiling: usize,
    limit: usize,
    window: Window,
    quickest: Option<Duration>,
    /// A moving average of how much a window finishes.
    per_window: f64,
    /// How many windows that covers. A new leader must not look idle, or the balancer moves others.
    averaged: u32,
}

#[derive(Default)]
struct Window {
    ends: Moment,
    finished: u32,
    late: u32,
    /// How many of the late ones waited several times too long.
    very_late: u32,
}

impl Load {
    pub fn new(ceiling: usize) -> Self {
        let (window, quickest, per_window, averaged) = Default::default();
        Self { ceiling, limit: ceiling, window, quickest, per_window, averaged }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn per_second(&self) -> u32 {
        (self.per_window / LOAD_WINDOW.as_secs_f64()) as u32
    }

    pub fn note_finished(&mut self, waited: Duration) {
        let quickest = self.quickest.map_or(waited, |before| before.min(waited));
        self.quickest = Some(quickest);
        let late = LATE + quickest * NETWORK_FACTOR;
        self.window.finished += 1;
        self.window.late += u32::from(waited > late);
        self.window.very_late += u32::from(waited > 4 * late);
    }

    /// Returns whether a window has ended.
    pub fn poll(&mut self, now: Moment, open: usize) -> bool {
        if now < self.window.ends {
            return false;
        }
        let next = Window { ends: now + LOAD_WINDOW, ..Window::default() };
        let Window { finished, late, very_late, .. } = mem::replace(&mut self.window, next);
        self.averaged = AVERAGED_WINDOWS.min(self.averaged + 1);
        self.per_window += (f64::from(finished) - self.per_window) / f64::from(self.averaged);

        let is_late = late * LATE_ONE_IN > finished;
        // A limit that is in use has been lowered for an overload that is still on.
        let is_shedding = self.limit < self.ceiling && open > self.limit / 2;
        if is_late {
            let eighths = if very_late * 2 > finished { 4 } else { 7 };
            // A passing stall must not leave a busy shard less than it needs for its usual rate.
            let floor = self.ceiling.div_ceil(FLOOR_DIVISOR).max(self.per_window as usize / 2);
            self.limit = (self.limit.min(open) / 8 * eighths).max(floor);
        } else if is_shedding {
            self.limit += self.limit.div_ceil(16);
        } else {
            self.limit *= 2;
        }
        self.limit = self.limit.min(self.ceiling);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(load: &mut Load, now: &mut Moment, windows: u32, waited: Duration) {
        for _ in 0..windows {
            *now = *now + LOAD_WINDOW;
            load.note_finished(waited);
            load.poll(*now, if waited > LATE { load.limit() } else { 1 });
        }
    }

    #[test]
    fn an_overload_is_cut_and_the_limit_comes_back() {
        let (mut load, mut now) = (Load::new(3200), Moment::default());
        run(&mut load, &mut now, 1, Duration::from_millis(1));
        run(&mut load, &mut now, 40, LATE * 2);
        assert_eq!(load.limit(), 200);
        run(&mut load, &mut now, 5, LATE / 2);
        assert_eq!(load.limit(), 3200);
    }

    /// The mean limit once it has settled, for a leader that is offered more than it can finish.
    fn limit_in_overload(per_second: u32, network: Duration) -> usize {
        let (mut load, mut now) = (Load::new(16_384), Moment::default());
        run(&mut load, &mut now, 1, network);
        let window = |_| {
            now = now + LOAD_WINDOW;
            let open = load.limit();
            load.note_finished(network.max(Duration::from_secs(open as u64) / per_second));
            load.poll(now, open);
            open
        };
        let limits: Vec<usize> = (0..2000).map(window).collect();
        limits[1000..].iter().sum::<usize>() / 1000
    }

    #[test]
    fn a_slow_network_is_kept_full() {
        // It holds 3,000 at that pace.
        let limit = limit_in_overload(30_000, Duration::from_millis(100));
        assert!((3000..12_000).contains(&limit), "{limit}");
    }

    #[test]
    fn a_queue_that_stands_never_becomes_the_usual_wait() {
        let limit = limit_in_overload(50_000, Duration::from_millis(1));
        assert!((2000..3000).contains(&limit), "{limit}");
    }

    #[test]
    fn a_starved_host_stays_at_the_floor() {
        assert_eq!(limit_in_overload(5000, Duration::from_millis(1)), 1024);
    }
}
