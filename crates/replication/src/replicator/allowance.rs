//! How fast a leader sends old entries to a follower that is behind.
//!
//! Reading them takes the leader's own thread. Sent all at once, ten seconds of log would stop
//! every request for over a second.

use twinrun_proto::Moment;

use crate::timing::{CATCH_UP_STEP, CATCH_UP_YIELDS_FOR};

/// What a follower may gain in a step: while the leader has other work, and while it has none.
const BUSY_BYTES: i64 = 6 << 10;
const IDLE_BYTES: i64 = 128 << 10;

#[derive(Default)]
pub struct Allowance {
    /// Negative after an entry that was larger than what was left.
    bytes: i64,
    was_refused: bool,
    next_step: Moment,
    busy_until: Moment,
}

impl Allowance {
    /// How much may be read now, if anything.
    pub fn left(&mut self) -> Option<usize> {
        let left = usize::try_from(self.bytes).ok().filter(|left| *left > 0);
        self.was_refused |= left.is_none();
        left
    }

    pub fn spend(&mut self, bytes: usize) {
        self.bytes -= bytes as i64;
    }

    /// What is logged is allowed twice over, so followers gain however fast the log grows.
    pub fn note_logged(&mut self, now: Moment, bytes: u64) {
        self.earn(2 * bytes as i64);
        self.busy_until = now + CATCH_UP_YIELDS_FOR;
    }

    pub fn top_up(&mut self, now: Moment) {
        self.was_refused = false;
        if now >= self.next_step {
            self.next_step = now + CATCH_UP_STEP;
            self.earn(if now < self.busy_until { BUSY_BYTES } else { IDLE_BYTES });
        }
    }

    pub fn next_wake(&self) -> Moment {
        if self.was_refused { self.next_step } else { Moment::NEVER }
    }

    fn earn(&mut self, bytes: i64) {
        self.bytes = (self.bytes + bytes).min(bytes.max(IDLE_BYTES));
    }
}

#[test]
fn a_busy_leader_sends_little_more_than_it_logs() {
    let mut allowance = Allowance::default();
    let mut sent = 0;
    for ms in 0..100 {
        let now = Moment(1000 * ms);
        allowance.note_logged(now, 5000);
        allowance.top_up(now);
        while allowance.left().is_some() {
            allowance.spend(1000);
            sent += 1000;
        }
        assert_eq!(allowance.next_wake(), now + CATCH_UP_STEP);
    }
    assert!((1_600_000..1_620_000).contains(&sent), "{sent}");
}
