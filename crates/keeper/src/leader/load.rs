//! How much work a leader keeps open.
//!
//! A burst, such as the requests that gathered during a failover, is let in and drains. A queue that
//! stands is only delay: it adds nothing to throughput, and it outgrows the processor's caches. So
//! while work keeps finishing late the limit shrinks, and otherwise it grows back.

use std::time::Duration;

use twinrun_proto::Moment;

const WINDOW: Duration = Duration::from_millis(50);
/// Work is late if it waited this long for the cluster. Waits for outside services do not count.
const LATE: Duration = Duration::from_millis(50);
/// A window is late if more than one in so many of the things finished in it were.
const LATE_ONE_IN: u32 = 8;
/// Late windows for this long on end are an overload.
const OVERLOAD_AFTER: Duration = Duration::from_millis(400);
/// The limit is never less than its ceiling divided by this.
const FLOOR_DIVISOR: usize = 16;
const AVERAGED_WINDOWS: u32 = 32;

pub struct Load {
    ceiling: usize,
    limit: usize,
    window_ends: Moment,
    finished: u32,
    late: u32,
    /// How many of the late ones waited several times too long.
    very_late: u32,
    late_since: Option<Moment>,
    /// A moving average of `finished`.
    per_window: f64,
    /// How many windows that covers. A new leader must not look idle, or the steward moves others.
    averaged: u32,
}

impl Load {
    pub fn new(ceiling: usize) -> Self {
        let (window_ends, finished, late, very_late, late_since, per_window) = Default::default();
        Self {
            ceiling,
            limit: ceiling,
            window_ends,
            finished,
            late,
            very_late,
            late_since,
            per_window,
            averaged: 0,
        }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn per_second(&self) -> u32 {
        (self.per_window / WINDOW.as_secs_f64()) as u32
    }

    pub fn note_finished(&mut self, waited: Duration) {
        self.finished += 1;
        self.late += u32::from(waited > LATE);
        self.very_late += u32::from(waited > 4 * LATE);
    }

    pub fn poll(&mut self, now: Moment, open: usize) {
        if now < self.window_ends {
            return;
        }
        self.averaged = AVERAGED_WINDOWS.min(self.averaged + 1);
        self.per_window += (f64::from(self.finished) - self.per_window) / f64::from(self.averaged);
        let is_late = self.late * LATE_ONE_IN > self.finished;
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
        let has_lasted = self.late_since.is_some_and(|since| now - since >= OVERLOAD_AFTER);
        // A limit that is in use has been lowered for an overload that is still on.
        let is_shedding = self.limit < self.ceiling && open > self.limit / 2;
        if is_late && (is_shedding || has_lasted) {
            let eighths = if self.very_late * 2 > self.finished { 4 } else { 7 };
            self.limit =
                (self.limit.min(open) / 8 * eighths).max(self.ceiling.div_ceil(FLOOR_DIVISOR));
        } else if is_shedding {
            self.limit += self.limit.div_ceil(16);
        } else {
            self.limit *= 2;
        }
        self.limit = self.limit.min(self.ceiling);
        (self.window_ends, self.finished, self.late, self.very_late) = (now + WINDOW, 0, 0, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run(load: &mut Load, now: &mut Moment, windows: u32, waited: Duration) {
        for _ in 0..windows {
            *now = *now + WINDOW;
            load.note_finished(waited);
            load.poll(*now, if waited > LATE { load.limit() } else { 1 });
        }
    }

    #[test]
    fn a_burst_is_let_in_an_overload_is_cut_and_the_limit_comes_back() {
        let (mut load, mut now) = (Load::new(3200), Moment::default());
        run(&mut load, &mut now, 8, LATE * 2);
        assert_eq!(load.limit(), 3200);
        run(&mut load, &mut now, 40, LATE * 2);
        assert_eq!(load.limit(), 200);
        run(&mut load, &mut now, 5, LATE / 2);
        assert_eq!(load.limit(), 3200);
    }
}
