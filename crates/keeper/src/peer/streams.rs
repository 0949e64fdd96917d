//! What the leaders of two shards tell each other.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use twinrun_proto::atomic::loan::{Parties, Signal};
use twinrun_proto::positions::Positions;
use twinrun_proto::proof::{Proof, Proven};
use twinrun_proto::stream::{Batch, Receipt, Report, TrackedSend};
use twinrun_proto::{Seal, Sealed, ShardId};

/// From the leader of one shard to that of another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub from: ShardId,
    pub to: ShardId,
    pub message: StreamMessage,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StreamMessage {
    /// A batch that is logged and not yet proven, with the seal that it was given then.
    Announcement(Batch, Seal),
    /// With the call that waits for each send, by the send's distance from the start of the batch.
    Offer(Box<Proven<Batch>>, Waiters),
    /// An offer that does not repeat its batch, which was announced with this seal.
    Confirmation(Seal, Proof, Waiters),
    /// With the positions whose callers have been given it.
    Receipt(Proven<Receipt>, Positions),
    /// An offer has come before the one that it follows, or a confirmation without its announcement.
    Gap,
    /// Asks for reports on those of these sends that have ended.
    Inquiry(Vec<TrackedSend>),
    Report(Box<Proven<Report>>),
    /// The sender has a large backlog of sends that multiply.
    Flooded,
    Loans(Sealed<Vec<(Parties, Signal)>>),
}

pub type Waiters = SmallVec<[(u64, Caller); 2]>;

/// A client's call, as every keeper knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub name: Seal,
    pub number: u64,
}
