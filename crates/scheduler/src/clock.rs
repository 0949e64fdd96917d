//! Time as the scheduler counts it.
//!
//! A keeper that was paused or starved wakes to find every timer overdue, and the answers still
//! unread in its sockets. So timers run on *attentive* time, which stands nearly still whenever the
//! lane is woken later than it asked to be.

use std::time::Duration;

use twinrun_proto::{Moment, Now, Timestamp};

/// Timers are rounded up to a millisecond, so a wake-up this late is still on time.
const TOLERANCE: Duration = Duration::from_millis(2);
/// What a late wake-up counts for, so that a lane which is always late still finds stalls.
const LATE_STEP: Duration = Duration::from_micros(500);

pub struct Clock {
    attentive: Moment,
    real: Now,
    alarm: Moment,
}

impl Clock {
    pub fn new(now: Now) -> Self {
        Self { attentive: now.moment, real: now, alarm: now.moment }
    }

    pub fn advance(&mut self, now: Now) {
        let elapsed = now.moment - self.real.moment;
        let remaining = self.alarm - self.attentive;
        let overslept = elapsed > remaining + TOLERANCE;
        let counted =
            if overslept { remaining.saturating_sub(TOLERANCE) + LATE_STEP } else { elapsed };
        self.attentive = self.attentive + counted;
        self.real = now;
    }

    /// Attentive time. It means nothing outside the scheduler.
    pub fn now(&self) -> Moment {
        self.attentive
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

    /// Whether `deadline` has come. If not, the alarm rings when it does.
    pub fn reached(&mut self, deadline: Moment) -> bool {
        if deadline > self.attentive {
            self.wake_by(deadline);
        }
        deadline <= self.attentive
    }

    pub fn wake_by(&mut self, deadline: Moment) {
        self.alarm = self.alarm.min(deadline);
    }

    pub fn wake_now(&mut self) {
        self.wake_by(self.attentive);
    }

    /// Turns the alarm off if it is ringing. The caller must then look at every deadline again.
    pub fn take_alarm(&mut self) -> bool {
        let ringing = self.alarm <= self.attentive;
        if ringing {
            self.alarm = Moment::NEVER;
        }
        ringing
    }

    /// The alarm, on the lane's own clock.
    pub fn next_wake(&self) -> Moment {
        self.real.moment + (self.alarm - self.attentive)
    }
}
