//! Time as the scheduler counts it.
//!
//! A keeper that was paused or starved wakes to find every timer overdue, and the answers still
//! unread in its sockets. So timers count only *running* time, which stands nearly still whenever the
//! thread is woken later than it asked to be.

use std::time::Duration;

use twinrun_proto::limits::CLOCK_SKEW;
use twinrun_proto::{Moment, Now, Timestamp};

use crate::timing::{LATE_WAKE_COUNTS, WAKE_TOLERANCE};

pub struct Clock {
    running: Moment,
    real: Now,
    alarm: Moment,
}

impl Clock {
    pub fn new(now: Now) -> Self {
        Self { running: now.moment, real: now, alarm: now.moment }
    }

    pub fn advance(&mut self, now: Now) {
        let elapsed = now.moment - self.real.moment;
        let remaining = self.alarm - self.running;
        let overslept = elapsed > remaining + WAKE_TOLERANCE;
        let counted = if overslept {
            remaining.saturating_sub(WAKE_TOLERANCE) + LATE_WAKE_COUNTS
        } else {
            elapsed
        };
        self.running = self.running + counted;
        self.real = now;
    }

    /// Running time. It means nothing outside the scheduler.
    pub fn now(&self) -> Moment {
        self.running
    }

    pub fn monotonic(&self) -> Moment {
        self.real.moment
    }

    pub fn wall(&self) -> Timestamp {
        self.real.wall
    }

    /// Whether another machine's clock could have read `reading` at some time in the last `span`.
    pub fn believes(&self, reading: Timestamp, span: Duration) -> bool {
        let earliest = Timestamp(self.wall().0.saturating_sub(span.as_micros() as u64));
        reading.is_near(reading.clamp(earliest, self.wall()))
    }

    /// Whether a machine that gave `reading` in answer to a ping would also accept this keeper's
    /// dispatches. It judges those when they arrive, so their way there counts against the keeper.
    pub fn is_accepted_by(&self, reading: Timestamp, round_trip: Duration) -> bool {
        // Beyond this, it was more likely that one answer which was slow.
        const LONGEST_WAY: Duration = Duration::from_millis(500);
        // A dispatch may take this much longer than a ping did.
        const SLACK: Duration = Duration::from_millis(50);
        let later = reading + round_trip.min(LONGEST_WAY) + SLACK;
        self.believes(reading, round_trip) && later - self.wall() <= CLOCK_SKEW
    }

    /// Whether `deadline` has come. If not, the alarm rings when it does.
    pub fn reached(&mut self, deadline: Moment) -> bool {
        if deadline > self.running {
            self.wake_by(deadline);
        }
        deadline <= self.running
    }

    pub fn wake_by(&mut self, deadline: Moment) {
        self.alarm = self.alarm.min(deadline);
    }

    pub fn wake_now(&mut self) {
        self.wake_by(self.running);
    }

    /// Turns the alarm off if it is ringing. The caller must then look at every deadline again.
    pub fn take_alarm(&mut self) -> bool {
        let ringing = self.alarm <= self.running;
        if ringing {
            self.alarm = Moment::NEVER;
        }
        ringing
    }

    /// The alarm, on the caller's clock.
    pub fn next_wake(&self) -> Moment {
        self.real.moment + (self.alarm - self.running)
    }
}
