//! The machine's clocks, as protocol logic sees them.

use std::time::{Duration, Instant, SystemTime};

use twinrun_proto::fault::{FaultKind, Faults};
use twinrun_proto::{Moment, Now, Timestamp};

/// Applies the `clock_skew` fault to every wall-clock reading.
#[derive(Clone)]
pub struct Clock {
    started: Instant,
    faults: Faults,
}

impl Clock {
    pub fn new(faults: Faults) -> Self {
        Self { started: Instant::now(), faults }
    }

    pub fn now(&self) -> Now {
        let wall = Timestamp(0) + SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let skew_ms = self.faults.chance(FaultKind::ClockSkew, None).map_or(0, |hit| hit.ms);
        let wall = Timestamp(wall.0.saturating_add_signed(skew_ms.saturating_mul(1000)));
        Now { moment: self.moment(), wall }
    }

    #[inline]
    pub fn moment(&self) -> Moment {
        Moment(0) + self.started.elapsed()
    }

    /// The instant to sleep until. [`Moment::NEVER`] gives one that is a century away.
    pub fn instant(&self, moment: Moment) -> Instant {
        const CENTURY: Duration = Duration::from_secs(100 * 365 * 86_400);
        self.started + (moment - Moment(0)).min(CENTURY)
    }
}
