//! Tells a line that callers keep making longer from one that will drain.
//!
//! How long a line has stood cannot tell them apart. A burst or a stall leaves a long one that is gone
//! a moment later, and a small excess makes each call late for seconds before its line is as long.
//! But only an overload keeps setting new records while nothing holds the shard up.
//!
//! An overload is seldom one line's. Once the first is cut, the others get its room and stop growing,
//! but they do not drain. So while the shard refuses calls, a line that stays late although it moves
//! counts as growing.

use std::time::Duration;

use super::timing::{LATE, LOAD_WINDOW, LONGEST_STALL, OVERLOAD_AFTER};

/// A record beats the last by one part in so many. So the line of a caller who keeps a fixed number of
/// calls open sets few, however long it lasts.
const MARGIN: usize = 16;

/// Of one line, since it was last empty.
#[derive(Default)]
pub struct Growth {
    record: usize,
    /// All the shard's calls, when that was set.
    calls: usize,
    /// Of its first call, at the end of the last window.
    waited: Duration,
    /// The windows in which it grew, and the shard was not to blame.
    rising_for: Duration,
}

/// The whole shard at the end of a window.
#[derive(Clone, Copy)]
pub struct Window {
    /// In lines or started.
    pub calls: usize,
    pub has_stalled: bool,
    pub is_refusing: bool,
}

impl Growth {
    /// Takes the line's length at the end of a window, and how long its first call has waited.
    pub fn is_overload(&mut self, length: usize, waited: Duration, shard: Window) -> bool {
        // The wait in a burst, or in a line that has had no turn, grows nearly as fast as the clock.
        let moves = waited < std::mem::replace(&mut self.waited, waited) + LOAD_WINDOW / 2;
        let stands = shard.is_refusing && !shard.has_stalled && moves && waited >= LATE;
        if !(self.sets_record(length, shard.calls) || stands) {
            return false;
        }
        if shard.has_stalled {
            return waited >= LONGEST_STALL;
        }
        self.rising_for += LOAD_WINDOW;
        self.rising_for >= OVERLOAD_AFTER && waited >= LATE
    }

    fn sets_record(&mut self, length: usize, calls: usize) -> bool {
        if length <= self.record + self.record / MARGIN {
            return false;
        }
        self.record = length;
        // After a stall, a line grows while the calls that had started drain. The two together do not.
        calls > std::mem::replace(&mut self.calls, calls)
    }
}
