//! The two kinds of time. Protocol logic never reads a clock: it is handed a [`Now`].

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{MachineId, Seal};

/// A wall-clock reading, in microseconds since the Unix epoch. It can be skewed, and can jump.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Timestamp(#[serde(with = "crate::word")] pub u64);

impl Timestamp {
    pub fn from_unix_seconds(seconds: u64) -> Self {
        Self::default() + Duration::from_secs(seconds)
    }

    pub fn unix_seconds(self) -> u64 {
        (self - Self::default()).as_secs()
    }

    /// The first later time that is a whole number of periods after the epoch. For a day, that is the
    /// next midnight in UTC.
    ///
    /// # Panics
    /// If the period is under a microsecond.
    #[must_use]
    pub fn next_multiple_of(self, period: Duration) -> Self {
        Self(self.0 - self.0 % (Self::default() + period).0) + period
    }

    /// Whether two machines' readings are close enough for either to be believed.
    pub fn is_near(self, other: Self) -> bool {
        Duration::from_micros(self.0.abs_diff(other.0)) <= crate::limits::CLOCK_SKEW
    }
}

/// A wall-clock time in whole seconds since the Unix epoch, by which stored rows expire.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Date(pub u32);

impl Date {
    pub const MAX: Self = Self(u32::MAX);

    pub fn of(time: Timestamp) -> Self {
        Self((time.0 / 1_000_000).try_into().unwrap_or(u32::MAX))
    }

    #[must_use]
    pub fn plus(self, seconds: u32) -> Self {
        Self(self.0.saturating_add(seconds))
    }

    #[must_use]
    pub fn minus(self, seconds: u32) -> Self {
        Self(self.0.saturating_sub(seconds))
    }
}

/// What one machine's wall clock once read, sealed by a worker on that machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReading {
    pub machine: MachineId,
    pub wall: Timestamp,
    seal: Seal,
}

impl ClockReading {
    pub fn new(machine: MachineId, wall: Timestamp) -> Self {
        Self { machine, wall, seal: Seal::of_words([machine.0.into(), wall.0]) }
    }

    pub fn is_intact(&self) -> bool {
        *self == Self::new(self.machine, self.wall)
    }
}

/// A leader's timestamp, with readings from two machines that bear it out.
///
/// At most one of the two has a wrong clock, and the other's reading is in the past. So the
/// timestamp is at most [`CLOCK_SKEW`](crate::limits::CLOCK_SKEW) ahead of the true time, whatever
/// the leader's own clocks do. A replica checks that without reading any clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessedTime {
    pub at: Timestamp,
    pub readings: [ClockReading; 2],
}

impl WitnessedTime {
    /// This machine's time if two of these readings bear it out, or else one that two of them agree on.
    /// Each comes with the moment at which it arrived.
    pub fn among(
        readings: impl Iterator<Item = (ClockReading, Moment)> + Clone,
        now: Now,
    ) -> Option<Self> {
        // Each reading, and what its clock should read by now.
        let clocks = readings.map(|(read, arrived)| (read, read.wall + (now.moment - arrived)));
        let witness = |at: Timestamp| {
            // Replicas check the reading itself, as this keeper's monotonic clock may be wrong too.
            let agrees = |(read, by_now): &(ClockReading, Timestamp)| {
                read.wall.is_near(at) && by_now.is_near(at)
            };
            let mut attestors = clocks.clone().filter(agrees).map(|(read, _)| read);
            let first = attestors.next()?;
            let second = attestors.find(|other| other.machine != first.machine)?;
            Some(Self { at, readings: [first, second] })
        };
        witness(now.wall).or_else(|| clocks.clone().find_map(|(_, by_now)| witness(by_now)))
    }

    /// `None` if the readings do not bear it out.
    pub fn get(&self) -> Option<Timestamp> {
        let [first, second] = self.readings;
        let agrees = |reading: ClockReading| reading.is_intact() && reading.wall.is_near(self.at);
        (first.machine != second.machine && agrees(first) && agrees(second)).then_some(self.at)
    }

    /// A time on which two made-up machines agree, for tests.
    pub fn agreed(at: Timestamp) -> Self {
        Self { at, readings: [0, 1].map(|machine| ClockReading::new(MachineId(machine), at)) }
    }
}

/// A monotonic reading, in microseconds since this process started. Timeouts use these.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Moment(pub u64);

impl Moment {
    pub const NEVER: Self = Self(u64::MAX);

    /// The next tick of a grid. Timers that share a grid share their wake-ups.
    #[must_use]
    pub fn next_multiple_of(self, period: Duration) -> Self {
        Self((self.0 + 1).next_multiple_of(period.as_micros() as u64))
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    pub moment: Moment,
    pub wall: Timestamp,
}

macro_rules! saturating_arithmetic {
    ($time:ty) => {
        impl Add<Duration> for $time {
            type Output = Self;

            fn add(self, span: Duration) -> Self {
                Self(self.0.saturating_add(span.as_micros().try_into().unwrap_or(u64::MAX)))
            }
        }

        /// Zero if `earlier` is in fact later.
        impl Sub for $time {
            type Output = Duration;

            fn sub(self, earlier: Self) -> Duration {
                Duration::from_micros(self.0.saturating_sub(earlier.0))
            }
        }
    };
}

saturating_arithmetic!(Timestamp);
saturating_arithmetic!(Moment);
