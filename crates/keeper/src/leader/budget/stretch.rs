//! How much a leader stretches its beat, so that its batches do not shrink as shards multiply.
//!
//! In each beat a shard makes a batch of sends for every other, and each batch has its own rows, proof and
//! receipt. With four times the shards, it takes four times as long to gather batches of the same size.
//! That wait is worth it only while something is short of time. So the stretch grows under
//! [`Pressure`], and slowly goes back without it.

use std::time::Duration;

use crate::busy_share::Pressure;
use crate::leader::timing::LATER_FOR_EACH_BEAT;

/// The beat and the limits on lateness were chosen for so many shards.
const TUNED_FOR: f64 = 6.0;
/// A call takes about five beats, so a longer one would be a delay that its caller notices.
const LONGEST: f64 = 4.0;
/// For each window. It takes 0.3 s of pressure to reach the longest, and 7 s to go back.
const GROWTH: f64 = 1.25;
const DECAY: f64 = 0.99;

#[derive(Clone, Copy)]
pub struct Stretch {
    factor: f64,
    longest: f64,
}

impl Stretch {
    pub const PLAIN: Self = Self { factor: 1.0, longest: 1.0 };

    pub fn factor(self) -> f64 {
        self.factor
    }

    /// How much longer work may take before it is late.
    pub(super) fn added_wait(self) -> Duration {
        LATER_FOR_EACH_BEAT.mul_f64(self.factor - 1.0)
    }

    /// A guess doubles a stream's messages, and is run twice if its proof is late.
    pub fn allows_guesses(self) -> bool {
        self.factor < 2.0
    }

    pub fn note_shards(&mut self, shards: u16) {
        self.longest = (f64::from(shards) / TUNED_FOR).clamp(1.0, LONGEST);
    }

    pub(super) fn end_window(&mut self, pressure: Pressure) {
        let step = if pressure == Pressure::None { DECAY } else { GROWTH };
        self.factor = (self.factor * step).clamp(1.0, self.longest);
    }
}

#[test]
fn only_lasting_pressure_among_many_shards_stretches_the_beat() {
    for (shards, pressed, calm, factor) in
        [(6, 50, 0, 1.0), (12, 50, 0, 2.0), (96, 50, 0, 4.0), (24, 1, 0, 1.25), (24, 50, 140, 1.0)]
    {
        let mut stretch = Stretch::PLAIN;
        stretch.note_shards(shards);
        (0..pressed).for_each(|_| stretch.end_window(Pressure::FullLane));
        (0..calm).for_each(|_| stretch.end_window(Pressure::None));
        assert_eq!(stretch.factor(), factor, "{shards} shards, {pressed} and {calm} windows");
    }
}
