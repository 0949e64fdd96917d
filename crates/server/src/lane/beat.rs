//! Says when a lane that leads a shard may start its next batches.
//!
//! Each log entry, dispatch and batch of sends has a fixed cost, here and on every node that gets it.
//! So a busy lane starts them on a fixed beat, and they grow with the load while their number does not.
//! The beat does not follow the time that the work takes, or cheaper work would only make smaller batches.

use std::time::{Duration, Instant};

/// The time between two batches of a busy lane.
pub(super) const BEAT: Duration = Duration::from_micros(1500);
/// A lane is busy from this many inputs in a beat. With fewer, the beat is shorter in proportion, so the
/// steps of a lone call do not wait.
const BUSY_INPUTS: u32 = 30;
/// A call that is open for this long after a dispatch waits for something slow, such as a bank.
const IN_MOTION_FOR: Duration = Duration::from_millis(20);

pub(super) struct Beat {
    last: Instant,
    length: Duration,
    inputs: u32,
    in_motion_until: Instant,
}

impl Beat {
    pub fn new(now: Instant) -> Self {
        Self { last: now, length: Duration::ZERO, inputs: 0, in_motion_until: now }
    }

    pub fn next(&self) -> Instant {
        self.last + self.length
    }

    pub fn is_full(&self) -> bool {
        self.length >= BEAT
    }

    /// Whether the lane's open calls are about to bring more inputs.
    pub fn is_in_motion(&self) -> bool {
        self.last < self.in_motion_until
    }

    pub fn note_dispatch(&mut self) {
        self.in_motion_until = self.last + IN_MOTION_FOR;
    }

    pub fn count_input(&mut self) {
        self.inputs += 1;
    }

    /// Batches start now. See [`Lane::stretch`](twinrun_keeper::Lane::stretch).
    pub fn strike(&mut self, now: Instant, stretch: f64) {
        let length = BEAT.mul_f64(stretch) * self.inputs.min(BUSY_INPUTS) / BUSY_INPUTS;
        *self = Self { last: now, length, inputs: 0, ..*self };
    }
}

#[test]
fn heartbeats_do_not_keep_a_lane_in_motion_while_its_calls_wait() {
    let start = Instant::now();
    let mut beat = Beat::new(start);
    beat.note_dispatch();
    for (after, is_in_motion) in
        [(BEAT, true), (IN_MOTION_FOR, false), (IN_MOTION_FOR + BEAT, false)]
    {
        beat.count_input();
        beat.strike(start + after, 1.0);
        assert_eq!(beat.is_in_motion(), is_in_motion, "{after:?}");
    }
    beat.note_dispatch();
    assert!(beat.is_in_motion());
}

#[test]
fn a_lone_input_starts_its_batch_at_once_and_more_load_makes_no_more_batches() {
    let batches_in_a_second = |inputs: u32| {
        let start = Instant::now();
        let mut beat = Beat::new(start);
        let starts_batch = |nth: &u32| {
            let now = start + Duration::from_secs(1) * *nth / inputs;
            beat.count_input();
            (now >= beat.next()).then(|| beat.strike(now, 1.0)).is_some()
        };
        (0..inputs).filter(starts_batch).count()
    };
    assert_eq!(batches_in_a_second(10_000), 10_000);
    let beats = (1.0 / BEAT.as_secs_f64()) as usize;
    for inputs in [40_000, 400_000] {
        assert!(batches_in_a_second(inputs).abs_diff(beats) < 10, "{inputs}");
    }
}
