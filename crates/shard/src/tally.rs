//! Counts invocations by how they ended. No verdict covers it.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use twinrun_proto::disk::LogId;
use twinrun_proto::proof::End;

use crate::Applied;

const TERM_ENDS_KEPT: usize = 64;

/// The last entry that a replica has stored of each recent term. It is not saved, and neither are
/// the counts that it serves.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct TermEnds(Vec<LogId>);

impl TermEnds {
    fn note(&mut self, stored: LogId) {
        self.0.pop_if(|last| last.term == stored.term);
        self.0.push(stored);
        self.0.drain(..self.0.len().saturating_sub(TERM_ENDS_KEPT));
    }

    fn cover(&self, entry: &Applied) -> bool {
        self.0.iter().any(|end| end.term == entry.term && entry.index <= end.index)
    }
}

/// Counts the endings in the last term that a replica has led. It outlasts the replica's store.
#[derive(Default)]
pub(crate) struct Counting {
    led_term: Option<u64>,
    /// A store that is rebuilt stores some entries twice.
    counted_through: u64,
    pub untaken: Tally,
    pub term_ends: TermEnds,
}

impl Counting {
    pub fn note_stored(&mut self, entry: &Applied) {
        self.term_ends.note(LogId { term: entry.term, index: entry.index });
        self.count(entry);
    }

    /// For entries that this replica will never store, and another may have.
    pub fn note_stored_elsewhere<'a>(
        &mut self,
        entries: impl Iterator<Item = &'a Applied>,
        theirs: TermEnds,
    ) {
        entries.filter(|entry| theirs.cover(entry)).for_each(|entry| self.count(entry));
        self.term_ends = theirs;
    }

    pub fn note_leading(&mut self, term: u64) {
        // A forced recovery can take a log back.
        (self.led_term, self.counted_through) = (Some(term), 0);
    }

    fn count(&mut self, entry: &Applied) {
        if self.led_term == Some(entry.term) && entry.index > self.counted_through {
            self.untaken += entry.tally;
            self.counted_through = entry.index;
        }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub committed: u64,
    pub declined: u64,
    pub failed: u64,
    pub rejected: u64,
    pub bounced: u64,
}

impl Tally {
    pub(crate) fn count(&mut self, end: &End) {
        match end {
            End::Committed { .. } => self.committed += 1,
            End::Declined { .. } => self.declined += 1,
            End::Failed { .. } => self.failed += 1,
            End::Diverged { .. } => self.rejected += 1,
            End::Cancelled | End::Erased { .. } => {}
        }
    }
}

impl AddAssign for Tally {
    fn add_assign(&mut self, other: Self) {
        self.committed += other.committed;
        self.declined += other.declined;
        self.failed += other.failed;
        self.rejected += other.rejected;
        self.bounced += other.bounced;
    }
}
