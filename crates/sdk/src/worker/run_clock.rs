//! The time as a thread that runs handlers reads it, after each of them.

use std::cell::Cell;
use std::time::Duration;

use twinrun_net::Clock;
use twinrun_proto::Now;

/// The wall clock is read this often, and follows the monotonic one in between. A jump of it is then
/// seen as if it had come this much later.
const WALL_READING_LASTS: Duration = Duration::from_micros(100);

pub struct RunClock {
    clock: Clock,
    reading: Cell<Now>,
}

impl RunClock {
    pub fn new(clock: Clock) -> Self {
        Self { reading: Cell::new(clock.now()), clock }
    }

    #[inline]
    pub fn now(&self) -> Now {
        let (moment, read) = (self.clock.moment(), self.reading.get());
        let passed = moment - read.moment;
        if passed < WALL_READING_LASTS {
            return Now { moment, wall: read.wall + passed };
        }
        self.reading.set(self.clock.now());
        self.reading.get()
    }
}
