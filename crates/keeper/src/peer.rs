//! Messages between keepers' lanes.

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use twinrun_proto::admin::CutId;
use twinrun_proto::client::Leadership;
use twinrun_proto::disk::{LogEntry, Row};
use twinrun_proto::view::{Change, View};
use twinrun_proto::{NodeId, Seal, Sealed, ShardId};

use crate::directory::Census;
use crate::leader::{EffectMessage, StreamMessage};
use crate::machine::Head;

/// Opaque to the shell, which only carries it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PeerMessage(pub(crate) Peer);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Peer {
    /// Between the replicas of one shard.
    Replica(Envelope, ReplicaMessage),
    /// From the leader of one shard to that of another.
    Stream {
        from: ShardId,
        to: ShardId,
        message: StreamMessage,
    },
    /// Announces a new leader, or redirects an offer or a change.
    /// Sealed, as one with a damaged term would outrank every later one.
    Leader(Sealed<Leadership>),
    /// For the directory's leader, which answers `Changed`.
    Change {
        number: u64,
        change: Box<Change>,
    },
    Changed {
        number: u64,
    },
    /// For the directory's leader.
    Census(Census),
    /// Whichever of the two has the newer view sends it to the other.
    ViewVersion(u64),
    View {
        view: Arc<View>,
        seal: Seal,
    },
    /// The marker of a backup's cut. What the sender says after it is not in the cut.
    /// Sealed because it is passed on: damaged markers would each start a cut, and never die out.
    Cut(Sealed<CutId>),
    /// For this shard's leader, about the limits and senders of effects.
    Effects(ShardId, EffectMessage),
    /// This worker should send no effects for so long.
    AvoidSender(Sealed<(NodeId, Duration)>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub shard: ShardId,
    /// Of the placement that the sender knows.
    pub epoch: u64,
    /// Drawn afresh each time that the sender may have forgotten something.
    pub life: Life,
    /// Whether the sender would make a good leader.
    pub fit: bool,
    /// How long a sync takes on its disk.
    pub sync_ms: u16,
    /// From a leader: it has proven an entry of its own term and takes requests.
    pub serving: bool,
    /// From a leader: it has no work, and sends heartbeats rarely.
    pub quiet: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life(pub u64);

pub use twinrun_proto::disk::LogId as Mark;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ReplicaMessage {
    Raft(RaftMessage),
    /// A follower's verdicts on consecutive entries of this term.
    Verdicts {
        term: u64,
        entries: Vec<EntryVerdicts>,
    },
    /// The leader has waited long for the verdicts after this index.
    RepeatVerdicts {
        after: u64,
    },
    /// The leader of this term has left the group.
    Abdicate {
        term: u64,
    },
    /// The replicas disagree, or this one served bad rows: apply the overlay again and scrub.
    Recheck,
    /// The leader's log starts after this entry. A follower without it needs a snapshot.
    LogStartsAfter(Mark),

    /// A replica that may have forgotten something asks where its peers stand. Its life is the nonce.
    Hello,
    Standing {
        to: Life,
        term: u64,
        last: Mark,
        /// The last entry that is on its disk.
        synced: Mark,
    },
    /// This life is not the one that last said hello from its seat, so it must say hello again.
    Stranger(Life),
    Fetch {
        after: Mark,
    },
    Fetched {
        after: Mark,
        term: u64,
        found: Found,
    },

    /// Asks for a snapshot from this chunk on. Chunk 0 starts one, at `min_index` or later.
    Pull {
        session: u64,
        chunk: u64,
        min_index: u64,
    },
    Chunk(Box<Chunk>),
    NoSnapshot {
        session: u64,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EntryVerdicts {
    pub index: u64,
    pub digest: Seal,
    pub on_digest: Seal,
    /// One for each thing that the entry said.
    pub on_said: Vec<Seal>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Found {
    /// Empty at the end of the log.
    Entries(Vec<LogEntry>),
    /// This log does not hold the asker's entry.
    Conflict,
    /// This log starts after the given entry, which is later than the asker's.
    StartsAfter(Mark),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Chunk {
    pub session: u64,
    pub number: u64,
    pub head: Head,
    /// `None` after the last rows.
    pub rows: Option<Vec<Row>>,
}

/// The parts of a `raft` message that are used, in our own versioned encoding.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RaftMessage {
    pub kind: RaftKind,
    pub term: u64,
    /// The entry before `entries`, a candidate's last entry, or the index that is acknowledged.
    pub mark: Mark,
    pub entries: Vec<LogEntry>,
    pub commit: u64,
    /// With the index at which to probe next, if an append is rejected.
    pub rejected: Option<u64>,
    /// Only in elections. See [`RaftMessage::vote_seal`].
    pub seal: Option<Seal>,
}

impl RaftMessage {
    /// One flipped bit in a vote could elect a replica that lacks committed entries. Other messages
    /// need no seal: entries carry their own, and no reply rests on an acknowledgement alone.
    pub fn vote_seal(&self, shard: ShardId) -> Option<Seal> {
        use RaftKind::{PreVote, PreVoteResponse, Vote, VoteResponse};
        let Self { kind, term, mark, commit, rejected, .. } = self;
        matches!(kind, PreVote | PreVoteResponse | Vote | VoteResponse)
            .then(|| Seal::of(&(shard, kind, term, mark, commit, rejected)))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RaftKind {
    Append,
    AppendResponse,
    Heartbeat,
    HeartbeatResponse,
    PreVote,
    PreVoteResponse,
    Vote,
    VoteResponse,
    TimeoutNow,
}
