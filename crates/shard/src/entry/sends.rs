//! Log items about the streams between shards.

use serde::{Deserialize, Serialize};
use twinrun_proto::ShardId;
use twinrun_proto::proof::Proven;
use twinrun_proto::stream::{Batch, Epoch, Receipt, Report, SendId, StreamId, TrackedSend};

/// Log items about this shard's own sends.
#[derive(Debug, Serialize, Deserialize)]
pub enum Sending {
    /// A leader's first item.
    Epoch(Epoch),
    /// Adds a [probe](twinrun_proto::stream::Content::Probe) to the stream to this shard.
    Probe(ShardId),
    /// States batches again, for a leader that holds no proof of them: the one at `first`, and more
    /// until they hold this many sends or bytes.
    Restate { to: ShardId, first: u64, sends: u64, bytes: usize },
    /// Forgets the batches that end at or before `through`, if the receipt shows them taken.
    Acknowledge { receipt: Proven<Receipt>, through: u64 },
    /// Ends an outstanding send.
    Settle(Box<Proven<Report>>),
}

/// Log items about sends to this shard.
#[derive(Debug, Serialize, Deserialize)]
pub enum Receiving {
    /// Takes a batch. It comes before the turns of its sends, and usually in the same entry.
    Accept(Proven<Batch>),
    /// States a stream's receipt again.
    Reacknowledge(StreamId),
    /// States how a direct send ended, if it has.
    Report(Box<TrackedSend>),
    /// Sets aside a send that ended without an outcome.
    Park { send: SendId, reason: String },
}
