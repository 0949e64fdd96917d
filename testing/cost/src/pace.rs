//! The core of one lane or worker, on which its passes can take virtual time.
//!
//! That shows what a thread that falls behind does to the others, although all share one real core.

use std::time::Duration;

pub const TICK: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Core {
    /// How far its work reaches beyond the start of this tick.
    ahead: Duration,
}

impl Core {
    pub fn tick(&mut self) {
        self.ahead = self.ahead.saturating_sub(TICK);
    }

    /// Until then it starts no pass, and the outputs of its last one do not leave.
    pub fn is_free_within_tick(&self) -> bool {
        self.ahead < TICK
    }

    pub fn spend(&mut self, time: Duration) {
        self.ahead += time;
    }
}
