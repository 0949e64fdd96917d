//! How fast a leader sends old entries to a follower that is behind.
//!
//! Reading them takes the leader's own thread. Sent all at once, ten seconds of log stopped every
//! request for over a second.

use std::cell::Cell;
use std::time::Duration;

use twinrun_proto::Moment;

const STEP: Duration = Duration::from_millis(1);
/// What a follower may gain in a step: while the leader has other work, and while it has none.
const BUSY_BYTES: i64 = 6 << 10;
const IDLE_BYTES: i64 = 128 << 10;
/// A leader is busy for so long after it last logged anything.
const BUSY_FOR: Duration = Duration::from_millis(20);

#[derive(Default)]
pub struct Allowance {
    /// Negative after an entry that was larger than what was left.
    bytes: Cell<i64>,
    was_refused: Cell<bool>,
    next_step: Moment,
    busy_until: Moment,
}

impl Allowance {
    /// How much may be read now, if anything.
    pub fn left(&self) -> Option<usize> {
        let left = usize::try_from(self.bytes.get()).ok().filter(|left| *left > 0);
        self.was_refused.set(self.was_refused.get() || left.is_none());
        left
    }

    pub fn spend(&self, bytes: usize) {
        self.bytes.set(self.bytes.get() - bytes as i64);
    }

    /// What is logged is allowed twice over, so followers gain however fast the log grows.
    pub fn note_logged(&mut self, now: Moment, bytes: usize) {
        self.earn(2 * bytes as i64);
        self.busy_until = now + BUSY_FOR;
    }

    /// Returns whether a read that was refused should be tried again.
    pub fn poll(&mut self, now: Moment) -> bool {
        if now >= self.next_step {
            self.next_step = now + STEP;
            self.earn(if now < self.busy_until { BUSY_BYTES } else { IDLE_BYTES });
        }
        self.bytes.get() > 0 && self.was_refused.take()
    }

    pub fn next_wake(&self) -> Moment {
        if self.was_refused.get() { self.next_step } else { Moment::NEVER }
    }

    fn earn(&mut self, bytes: i64) {
        self.bytes.set((self.bytes.get() + bytes).min(bytes.max(IDLE_BYTES)));
    }
}

#[test]
fn a_busy_leader_sends_little_more_than_it_logs() {
    let mut allowance = Allowance::default();
    let mut sent = 0;
    for ms in 0..100 {
        let now = Moment(1000 * ms);
        allowance.note_logged(now, 5000);
        assert_eq!(allowance.poll(now), ms > 0);
        while allowance.left().is_some() {
            allowance.spend(1000);
            sent += 1000;
        }
        assert_eq!(allowance.next_wake(), now + STEP);
    }
    assert!((1_600_000..1_620_000).contains(&sent), "{sent}");
}
