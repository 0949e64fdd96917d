//! What a leader knows of one follower's log.

use twinrun_proto::disk::LogId;

use crate::Log;
use crate::membership::ReplicaId;
use crate::message::Ack;

/// How much may be on its way to a follower's disk. It bounds what a slow one holds in memory.
const WINDOW_BYTES: u64 = 4 << 20;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct FollowerProgress {
    /// The process that last answered for the node. All else is about that process.
    pub replica: Option<ReplicaId>,
    pub durable: u64,
    /// The last entry sent, or taken to be there already.
    pub sent: u64,
    /// The window counts from here.
    drained: u64,
    /// A conflict from an earlier round is about entries that have been sent again since.
    pub round: u8,
    needs_snapshot: bool,
}

impl FollowerProgress {
    /// Hopes that the follower holds the log up to `sent`.
    pub fn new(sent: u64) -> Self {
        Self { replica: None, durable: 0, sent, drained: sent, round: 0, needs_snapshot: false }
    }

    /// Returns the follower's hint if this log cannot continue from it.
    pub fn record(&mut self, log: &Log, from: ReplicaId, ack: Ack) -> Option<LogId> {
        let is_new = self.replica != Some(from);
        if is_new {
            *self = Self { replica: Some(from), ..Self::new(self.sent) };
        }
        match ack {
            Ack::Accepted { received, durable, is_staging } if received <= log.last().index => {
                self.durable = self.durable.max(durable.min(received));
                self.drained = self.drained.max(if is_staging { received } else { durable });
                self.sent = self.sent.max(received);
                self.needs_snapshot &= received < log.base().index;
                None
            }
            Ack::Conflict { round, hint, is_committed } if round == self.round || is_new => {
                let shared = log.last_not_after(hint).filter(|id| !is_committed || *id == hint);
                (self.round, self.needs_snapshot) = (self.round.wrapping_add(1), shared.is_none());
                self.sent = shared.map_or(0, |id| id.index);
                self.drained = self.sent;
                self.needs_snapshot.then_some(hint)
            }
            _ => None,
        }
    }

    /// The entry that the next append follows. For a follower that the log no longer reaches, that
    /// is the last one, which draws a conflict and so shows where the follower stands.
    pub fn next_after(&self, log: &Log) -> LogId {
        log.id(self.sent).filter(|_| !self.needs_snapshot).unwrap_or(log.last())
    }

    pub fn has_more_to_send(&self, log: &Log) -> bool {
        self.next_after(log) < log.last()
            && log.bytes_between(self.drained, self.sent) < WINDOW_BYTES
    }
}
