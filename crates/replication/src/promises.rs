//! How a restarted process shows that its disk holds all that the process before it promised.
//!
//! A disk cannot show by itself that it is not an old one. So each replica keeps its promises in its
//! machine's memory, which outlasts the process and which no copy of the disk takes along. A process
//! whose disk bears them out has forgotten nothing that a peer was told, and may be the same replica.

use twinrun_proto::disk::LogId;
use twinrun_proto::{Incarnation, Seal};

use crate::Log;
use crate::consensus::Consensus;
use crate::membership::DiskId;

/// All that a replica's votes, acknowledgements and verdicts may have said about its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Promises {
    pub disk: DiskId,
    pub incarnation: Incarnation,
    /// It may have voted in this term.
    pub synced_term: u64,
    /// A disk with a later term has been used by another process, whose votes this one must not undo.
    pub latest_term: u64,
    pub synced_entry: LogId,
    /// The tip of its [`Lineage`](crate::Lineage). A rehearsal gives other entries the same IDs.
    pub lineage: Seal,
}

impl Promises {
    pub fn of(consensus: &Consensus, lineage: Seal) -> Self {
        let (me, log) = (consensus.me(), consensus.log());
        Self {
            disk: me.disk,
            incarnation: me.incarnation,
            synced_term: log.durable_term(),
            latest_term: consensus.term(),
            synced_entry: log.id(log.durable()).unwrap_or(log.base()),
            lineage,
        }
    }

    /// Whether a log that has just been opened, and has this lineage, holds all that was promised.
    pub fn are_kept_by(&self, log: &Log, lineage: Seal) -> bool {
        // A checkpoint can reach the disk before the log does. It is committed, so it stands for
        // every earlier entry of any value.
        let holds_entry = log.holds(self.synced_entry) || self.synced_entry < log.base();
        holds_entry
            && log.ballot().disk == self.disk.0
            && log.ballot().term >= self.synced_term
            && log.ballot().term <= self.latest_term
            && lineage == self.lineage
    }
}
