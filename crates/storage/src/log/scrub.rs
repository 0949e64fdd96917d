//! Reads the log from time to time as a restart would.
//!
//! A restart cuts every shard's log at the first damaged record, even at one that nothing needs. If
//! nobody looked until then, damage could gather on all of a shard's keepers.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender};
use std::time::Duration;

use parking_lot::Mutex;

use super::index::Index;
use super::segment::{self, Segment};
use super::writer::Job;
use crate::{damage, threads, volume};

/// The pause between two segments, which leaves the disk to the writer.
const PACE: Duration = Duration::from_millis(100);

pub struct Scrub {
    pub index: Arc<Mutex<Index>>,
    pub writer: Sender<Job>,
    pub interval: Duration,
}

impl Scrub {
    /// Nothing is sent on `closed`, which only ends the pauses.
    pub fn run(self, closed: Receiver<()>) {
        threads::give_way();
        let outlasts = |pause| closed.recv_timeout(pause) == Err(RecvTimeoutError::Timeout);
        while outlasts(self.interval) {
            let numbers = self.index.lock().segment_numbers();
            for number in numbers {
                self.check(number);
                if !outlasts(PACE.min(self.interval)) {
                    return;
                }
            }
        }
    }

    fn check(&self, number: u64) {
        let durable = || self.index.lock().durable_part(number);
        let Some((segment, end)) = durable() else { return };
        match is_whole(&segment, end) {
            Ok(true) => {}
            // A segment that has left the log meanwhile may have been renamed.
            Ok(false) if durable().is_none() => {}
            Ok(false) => {
                damage::report!(path = ?segment.path, "log segment {number:x} is damaged, and is replaced");
                _ = self.writer.send(Job::Vacate(number));
            }
            Err(error) => tracing::warn!(%error, "cannot scrub log segment {number:x}"),
        }
    }
}

fn is_whole(segment: &Segment, end: u64) -> io::Result<bool> {
    let bytes = volume::reread(&segment.path, |_| 0..end)?;
    let contents = bytes.and_then(|bytes| segment::parse(&bytes, segment.number));
    Ok(contents.is_some_and(|it| (it.end.salt, it.end.offset) == (segment.salt, end)))
}
