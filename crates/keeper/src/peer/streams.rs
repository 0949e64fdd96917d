//! What the leaders of two shards tell each other.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use twinrun_proto::atomic::loan::{Parties, Signal};
use twinrun_proto::positions::Positions;
use twinrun_proto::proof::{Proof, Proven};
use twinrun_proto::stream::{Batch, Receipt, Report, SendId, TrackedSend};
use twinrun_proto::{Entity, Seal, Sealed, ShardId};
use twinrun_shard::Addressee;

use super::postings::{PostingsAnswer, PostingsQuery};
use crate::busy_share::Pressure;
use crate::callers::Caller;

pub type Waiters = SmallVec<[(u64, Caller); 2]>;

/// A shard's heaps that have a quarter of its quota or more.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Fills {
    pub quota: u64,
    pub bytes: BTreeMap<Addressee, u64>,
}

/// From the leader of one shard to that of another.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Envelope {
    pub from: ShardId,
    pub to: ShardId,
    /// See [`ViewTrust::run`](crate::view_trust::ViewTrust::run).
    pub run: Seal,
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
    /// Asks for reports on those of these sends that have ended. With the time on the asker's clock,
    /// if a caller may be waiting to hear of the others.
    Inquiry(Vec<TrackedSend>, Option<u64>),
    /// Those of an inquiry's sends that have not ended, with that inquiry's time.
    Queued(Vec<SendId>, u64),
    Report(Box<Proven<Report>>),
    /// How much of its quota the sender has stored, in place of what it said before.
    Fills(Fills),
    /// Requests for loans, recalls and invitations.
    Loans(Sealed<Vec<(Parties, Signal)>>),
    PostingsQuery(Sealed<PostingsQuery>),
    PostingsAnswer(Sealed<PostingsAnswer>),
    /// These entities of the sender are far behind with their sends.
    FarBehind(Vec<Entity>),
    /// Follows the offers on their link, with the time on the asker's clock. Its answer shows that
    /// they are no longer on their way.
    Ping(u64),
    Pong(u64),
    /// This makes the sender's work late.
    Pressed(Pressure),
}

impl Envelope {
    /// Whether it may be large or one of very many, or must not pass those that are.
    pub fn is_bulk(&self) -> bool {
        use StreamMessage::*;
        !matches!(self.message, Receipt(..) | Gap | Pong(_) | Fills(_) | FarBehind(_) | Pressed(_))
    }
}
