//! How a follower brings its log into line with its leader's.

use twinrun_proto::NodeId;
use twinrun_proto::disk::{LogEntry, LogId};

use crate::message::Ack;
use crate::{Log, entry};

/// What a replica knows of the leader of its term.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Follower {
    pub leader: Option<NodeId>,
    /// The log is the leader's up to here.
    matched: u64,
    /// Entries that would replace newer ones. They wait until they reach beyond this log, by when
    /// they include the votes that entitle them to. So no log ever becomes less up to date.
    staged: Vec<LogEntry>,
}

/// The follower lacks the entry that the leader's entries follow.
pub struct Mismatch;

impl Follower {
    /// Takes entries that have passed [`entry::check`]. Returns the first index written, if any.
    pub fn append(
        &mut self,
        log: &mut Log,
        after: LogId,
        mut entries: Vec<LogEntry>,
    ) -> Result<Option<u64>, Mismatch> {
        if self.staged.last().map(entry::id) == Some(after) {
            self.staged.append(&mut entries);
        } else if log.holds(after) {
            let shared = entries.iter().take_while(|it| log.holds(entry::id(it))).count();
            entries.drain(..shared);
            self.matched = self.matched.max(after.index + shared as u64);
            if !entries.is_empty() {
                self.staged = entries;
            }
        } else {
            return Err(Mismatch);
        }
        if self.staged.first().is_some_and(|first| first.index <= log.committed().index) {
            self.staged.clear();
            return Err(Mismatch);
        }
        if self.staged.last().is_none_or(|last| entry::id(last) < log.last()) {
            return Ok(None);
        }
        let first = self.staged[0].index;
        log.append(std::mem::take(&mut self.staged));
        self.matched = log.last().index;
        Ok(Some(first))
    }

    /// The last entry that is both the leader's and on this disk.
    pub fn durable(&self, log: &Log) -> u64 {
        // A snapshot can reach the disk before the first ballot, which has the disk's ID. If the leader
        // listed that ID and a power cut then lost it, this disk would count as a replaced one.
        if log.is_term_durable() { self.matched.min(log.durable()) } else { 0 }
    }

    pub fn ack(&self, log: &Log) -> Ack {
        let received = self.staged.last().map_or(self.matched, |last| last.index);
        Ack::Accepted { received, durable: self.durable(log), is_staging: !self.staged.is_empty() }
    }

    /// Says where the leader should try next, after a [`Mismatch`].
    pub fn conflict(log: &Log, after: LogId, round: u8) -> Ack {
        let committed = log.committed();
        let shared = log.last_not_after(after).filter(|id| id.index > committed.index);
        Ack::Conflict { round, hint: shared.unwrap_or(committed), is_committed: shared.is_none() }
    }
}
