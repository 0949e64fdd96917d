//! Keeps a shard's log for a replica that is away, so that catching up costs what it has missed, and
//! not a copy of the whole store.
//!
//! Any replica may lead when the absent one returns, so each holds its own log. The leader tells
//! them when a voter is absent. Once that one is demoted the membership tells them, until it has caught up.
//! An archive that has fallen behind counts as such a replica, with a time of its own.

use std::time::Duration;

use twinrun_proto::Moment;
use twinrun_proto::disk::Usage;

#[derive(Default)]
pub struct LogHold {
    /// For the replicas and for the archive. Each is set for as long as one is away, even once it has passed. After one compaction that replica
    /// needs a snapshot anyway.
    until: [Option<Moment>; 2],
    /// The size of the keeper's log when the free room was last read, which takes a system call.
    measured_bytes: u64,
}

impl LogHold {
    /// Whether the log is to be kept whole.
    pub fn review(&mut self, now: Moment, are_away: [bool; 2], longest: Duration) -> bool {
        for (until, is_away) in self.until.iter_mut().zip(are_away) {
            *until = is_away.then(|| until.unwrap_or(now + longest));
        }
        self.until.iter().flatten().any(|until| now < *until)
    }

    /// Whether the keeper's whole log has come to take more than half as much as is still free. Shards
    /// share its segments, so room comes back only if all of them let go together.
    pub fn has_outgrown(&mut self, log_bytes: u64, usage: impl FnOnce() -> Option<Usage>) -> bool {
        std::mem::replace(&mut self.measured_bytes, log_bytes) != log_bytes
            && usage().is_some_and(|disk| log_bytes > (disk.size - disk.used) / 2)
    }

    /// Ends the hold until the next absence.
    pub fn give_up(&mut self, now: Moment) {
        tracing::warn!("the disk has no room for the log that an absent replica lacks");
        *self = Self { until: self.until.map(|it| it.and(Some(now))), measured_bytes: 0 };
    }
}

#[test]
fn the_log_outgrows_its_share_with_the_segment_that_passes_half_of_the_free_room() {
    let mut hold = LogHold::default();
    let outgrown = (0..900)
        .find(|bytes| hold.has_outgrown(*bytes, || Some(Usage { used: *bytes, size: 900 })));
    assert_eq!(outgrown, Some(301));
}

#[test]
fn a_keeper_that_has_long_been_away_leaves_the_archive_its_whole_time() {
    let mut hold = LogHold::default();
    let mut is_held = |now, are_away| hold.review(Moment(now), are_away, Duration::from_micros(30));
    assert!(is_held(0, [true, false]) && !is_held(30, [true, false]));
    assert!(is_held(40, [true, true]) && is_held(69, [true, true]) && !is_held(70, [true, true]));
}
