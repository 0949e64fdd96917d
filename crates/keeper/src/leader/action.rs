//! What a leader's parts ask to have sent.

use serde::{Deserialize, Serialize};
use twinrun_proto::ShardId;
use twinrun_proto::client::Reply;
use twinrun_proto::proof::Proven;
use twinrun_proto::stream::{Batch, Receipt, Report, StreamId, TrackedSend};

use crate::lane::Asker;

#[derive(Debug)]
pub enum Action {
    Reply(Asker, Reply),
    /// For the leader of a shard. `silences` counts the times that this has gone unanswered.
    Ask {
        to: ShardId,
        silences: u32,
        message: StreamMessage,
    },
    /// For the leader of a shard, by way of the keeper that last spoke for it.
    Answer {
        to: ShardId,
        message: StreamMessage,
    },
}

/// Between the leaders of two shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StreamMessage {
    Offer(Proven<Batch>),
    Receipt(Proven<Receipt>),
    /// An offer has come before the one that it follows.
    Gap(StreamId),
    /// Asks for reports on those of these sends that have ended.
    Inquiry(Vec<TrackedSend>),
    Report(Box<Proven<Report>>),
}
