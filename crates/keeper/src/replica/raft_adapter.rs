//! Translates between our types and those of the `raft` crate.

use std::cell::Cell;

use raft::eraftpb::{ConfState, Entry, HardState, Message, MessageType, Snapshot};
use raft::{GetEntriesContext, RaftState, Storage, StorageError};
use twinrun_proto::disk::LogEntry;
use twinrun_proto::view::REPLICAS;

use super::catch_up::Allowance;
use super::log::Log;
use crate::peer::{Mark, RaftKind, RaftMessage};

const KINDS: [(RaftKind, MessageType); 9] = [
    (RaftKind::Append, MessageType::MsgAppend),
    (RaftKind::AppendResponse, MessageType::MsgAppendResponse),
    (RaftKind::Heartbeat, MessageType::MsgHeartbeat),
    (RaftKind::HeartbeatResponse, MessageType::MsgHeartbeatResponse),
    (RaftKind::PreVote, MessageType::MsgRequestPreVote),
    (RaftKind::PreVoteResponse, MessageType::MsgRequestPreVoteResponse),
    (RaftKind::Vote, MessageType::MsgRequestVote),
    (RaftKind::VoteResponse, MessageType::MsgRequestVoteResponse),
    (RaftKind::TimeoutNow, MessageType::MsgTimeoutNow),
];

/// Raft keeps 0 for "nobody".
pub fn raft_id(seat: usize) -> u64 {
    seat as u64 + 1
}

pub fn seat_of(raft_id: u64) -> Option<usize> {
    raft_id.checked_sub(1).map(|seat| seat as usize)
}

pub fn to_raft(from: usize, to: usize, message: RaftMessage) -> Message {
    let RaftMessage { kind, term, mark, entries, commit, rejected, seal: _ } = message;
    let (_, msg_type) = KINDS.into_iter().find(|pair| pair.0 == kind).expect("all are listed");
    Message {
        msg_type,
        from: raft_id(from),
        to: raft_id(to),
        term,
        log_term: mark.term,
        index: mark.index,
        entries: entries.into_iter().map(entry_to_raft).collect(),
        commit,
        reject: rejected.is_some(),
        reject_hint: rejected.unwrap_or(0),
        ..Message::default()
    }
}

/// With the seat that it is for.
pub fn from_raft(message: Message) -> Option<(usize, RaftMessage)> {
    let (kind, _) = KINDS.into_iter().find(|pair| pair.1 == message.msg_type)?;
    let ours = RaftMessage {
        kind,
        term: message.term,
        mark: Mark { term: message.log_term, index: message.index },
        entries: message.entries.into_iter().map(entry_from_raft).collect(),
        commit: message.commit,
        rejected: message.reject.then_some(message.reject_hint),
        seal: None,
    };
    Some((seat_of(message.to)?, ours))
}

pub fn entry_from_raft(entry: Entry) -> LogEntry {
    LogEntry { index: entry.index, term: entry.term, data: entry.data }
}

fn entry_to_raft(LogEntry { index, term, data }: LogEntry) -> Entry {
    Entry { index, term, data, ..Entry::default() }
}

pub struct RaftStorage {
    pub log: Log,
    /// The last index known to be committed when Raft was started.
    pub commit: u64,
    /// An entry that could not be read for a follower.
    pub damaged: Cell<Option<u64>>,
    /// New entries never come from here, so this paces only followers that are behind.
    pub allowance: Allowance,
}

impl Storage for RaftStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let (ballot, commit) = (self.log.ballot(), self.commit);
        let hard = HardState { term: ballot.term, vote: ballot.vote, commit, ..Default::default() };
        Ok(RaftState::new(hard, ConfState::from(((0..REPLICAS).map(raft_id), []))))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        context: GetEntriesContext,
    ) -> raft::Result<Vec<Entry>> {
        // Only a read for a follower needs the content, and it is the only one that may fail. The
        // others look for membership changes, of which there are none, or list committed entries,
        // which are applied by proof instead.
        if !context.can_async() {
            let term = |index| self.log.term(index).unwrap_or_default();
            let stub = |index| Entry { index, term: term(index), ..Entry::default() };
            return Ok((low..high).map(stub).collect());
        }
        let allowed = self.allowance.left().ok_or(StorageError::LogTemporarilyUnavailable)?;
        match self.log.read(low, high, allowed.min(max_size.into().unwrap_or(u64::MAX) as usize)) {
            Ok(entries) => {
                self.allowance.spend(entries.iter().map(|entry| entry.data.len()).sum());
                Ok(entries.into_iter().map(entry_to_raft).collect())
            }
            Err(_) => {
                self.damaged.set(Some(low));
                Err(StorageError::LogTemporarilyUnavailable.into())
            }
        }
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        self.log.term(index).ok_or(StorageError::Unavailable.into())
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.base().index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.last().index)
    }

    /// A follower that needs a snapshot leaves Raft and pulls one in chunks.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
