//! What the two ends of a stream want sent, before it has an address.

use std::ops::Range;

use twinrun_proto::proof::{Proof, Proven};
use twinrun_proto::stream::Batch;
use twinrun_proto::{Seal, ShardId};

use crate::peer::streams::StreamMessage;

#[derive(Debug)]
pub enum Outgoing {
    Offer {
        silences: u32,
        batch: Box<Proven<Batch>>,
    },
    Confirmation {
        to: ShardId,
        positions: Range<u64>,
        seal: Seal,
        proof: Proof,
    },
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
