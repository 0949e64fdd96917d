//! Keeps an effect from being claimed until the archive has it.
//!
//! A restore makes every effect in its cut unknown, claimed or not. So it is enough that a cut holds
//! the entry that issued the effect: whatever was sent is then either booked or listed.

use twinrun_proto::Timestamp;
use twinrun_proto::archive::{Archived, CLAIM_LEASE};
use twinrun_proto::view::View;
use twinrun_shard::rows::EffectRow;

#[derive(Default)]
pub struct ArchiveGate {
    /// The index of the entry that the leader is acting on.
    pub proven: u64,
    archived: Archived,
    /// As of the last review.
    open_below: u64,
}

impl ArchiveGate {
    /// Only a cut in the leader's own term is known to hold the effects that it has inherited.
    pub fn note_archived(&mut self, term: u64, archived: Archived) {
        if archived.through.term == term {
            self.archived = self.archived.max(archived);
        }
    }

    pub fn review(&mut self, now: Timestamp, view: &View) {
        self.open_below = match self.archived.restorable_to {
            _ if !view.retention.archive => u64::MAX,
            Some(at) if now < at + CLAIM_LEASE => self.archived.through.index + 1,
            _ => 0,
        };
    }

    /// How far the archive must reach for a row that has just been read. One that has had a claim has
    /// passed this gate before.
    pub fn index_needed_by(&self, row: &EffectRow) -> u64 {
        if row.last_sender.is_some() { 0 } else { self.proven }
    }

    pub fn admits(&self, needed: u64) -> bool {
        needed < self.open_below
    }
}
