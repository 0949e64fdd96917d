//! How much of its time a lane works, or has work and waits for a core.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_proto::Moment;

/// The shares are measured anew after this long.
const WINDOW: Duration = Duration::from_millis(50);
/// A lane whose inputs come at random has a standing queue from about this share on.
const FULL_SHARE: f64 = 0.85;
/// The lasting share follows about so many windows.
const LASTING_WINDOWS: f64 = 10.0;

/// What is seen to hold work up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Pressure {
    None,
    /// Work waits for a core, here or at the workers. It then needs large batches more than ever.
    ShortOfCores,
    /// The lane works all the time.
    FullLane,
}

#[derive(Default)]
pub struct BusyShare {
    since: Moment,
    waited: Duration,
    worked: Duration,
    /// Of the last whole window.
    waiting_share: f64,
    working_share: f64,
    /// A moving average of the working share.
    lasting_share: f64,
}

impl BusyShare {
    pub fn add(&mut self, now: Moment, waited: Duration, worked: Duration) {
        self.waited += waited;
        self.worked += worked;
        if now - self.since >= WINDOW {
            let [waiting_share, working_share] =
                [self.waited, self.worked].map(|it| it.div_duration_f64(now - self.since));
            let weight = (now - self.since).div_duration_f64(WINDOW) / LASTING_WINDOWS;
            let lasting_share =
                self.lasting_share + (working_share - self.lasting_share) * weight.min(1.0);
            *self =
                Self { since: now, waiting_share, working_share, lasting_share, ..Self::default() };
        }
    }

    /// The share of the last second or so in which it has worked.
    pub fn lasting(&self) -> f64 {
        self.lasting_share
    }

    pub fn pressure(&self) -> Pressure {
        if self.working_share >= FULL_SHARE {
            Pressure::FullLane
        } else if self.waiting_share + self.working_share >= FULL_SHARE {
            Pressure::ShortOfCores
        } else {
            Pressure::None
        }
    }
}
