//! Keeps a shard's log for a replica that is away, so that catching up costs what it has missed, and
//! not a copy of the whole store.
//!
//! Any replica may lead when the absent one returns, so each holds its own log. The membership tells
//! them all when to: a replica loses its vote soon after it falls silent, and gets it back only once it
//! has caught up.

use std::time::Duration;

use twinrun_proto::Moment;

#[derive(Default)]
pub struct LogHold {
    /// Set for as long as a replica is away, even once it has passed. After one compaction that replica
    /// needs a snapshot anyway.
    until: Option<Moment>,
}

impl LogHold {
    /// Whether the log is to be kept whole.
    pub fn review(&mut self, now: Moment, is_any_away: bool, longest: Duration) -> bool {
        self.until = is_any_away.then(|| self.until.unwrap_or(now + longest));
        self.until.is_some_and(|until| now < until)
    }

    /// Ends the hold until the next absence.
    pub fn give_up(&mut self, now: Moment) {
        tracing::warn!("the disk has no room for the log that an absent replica lacks");
        self.until = Some(now);
    }
}
