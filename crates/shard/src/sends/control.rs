//! The messages of splits, deletions, recoveries and shared data, which travel on the streams.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::commits::{Extent, FeedPosition, Span};
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::shared::{SharedState, SharedType};
use twinrun_proto::slots::SlotMap;
use twinrun_proto::stream::TrackedSend;
use twinrun_proto::{Entity, Seal, ShardId, codec};

use super::Outbox;
use crate::context::Context;
use crate::rows::{Attempt, Deletion, ParentsEnds, Queued, UnendedSend};

/// What shards tell each other, in order with their sends.
#[derive(Debug, Serialize, Deserialize)]
pub enum Control {
    /// To the child: rows to write, or to delete.
    Rows(Vec<(Table, Bytes, Option<Bytes>)>),
    /// To every shard.
    Reroute(SlotMap),
    /// To the parent: no send for the moving slots follows on this stream.
    Rerouted,
    /// To the child.
    Adopt(SlotMap),
    /// To the child: delete what you have inherited, and take rows from the sender alone.
    Claim(Attempt),
    /// To the parent: that is done.
    Claimed(Attempt),
    /// To the child: the split is cancelled.
    Disown,
    /// To an entity's owner: a send that came to a shard which the entity has left.
    Forward(Box<Queued>),
    /// To the shard that took a send, and from there to the entity's owner, behind any `Forward` of it.
    Trace(Box<TrackedSend>),
    /// To the parent: the sender has no slots, and needs a salvage.
    Stranded,
    /// To the child: every row is about to come again.
    Forget,
    /// To the child: nothing more will come, whatever it has lost.
    AdoptSalvaged(SlotMap),
    /// To the child: as `Claim`, for a salvage. One that has its slots only answers.
    Clear(Attempt),
    /// To the parent, ahead of the answer to `Clear`: the sender has its slots, and keeps its rows.
    KeepsRows,
    /// To every shard: an entity of the sender is deleted.
    Erase(Deletion),
    /// To an entity's owner: a restore in the middle of its handover has brought it back.
    DeleteAgain(Entity),
    /// To a child that has deleted its rows, ahead of the new ones.
    ArchivedSpans(Box<ArchivedSpans>),
    /// To every shard: the sender has lost commits, and goes on in this term.
    Recovered(u64),
    /// The answer to that. The lost commits cannot have taken the sends that follow it.
    CaughtUp(u64),
    /// To the child, ahead of `Adopt`: where the streams and the feed of the sender, or of an ancestor, ended at its release.
    StreamsEnded(ShardId, ParentsEnds),
    /// To the parent, behind `KeepsRows`: those positions.
    YourStreamsEnded(ParentsEnds),
    /// To every shard: these direct sends are in the queue of a shard that has lost commits.
    Unended(Vec<UnendedSend>),
    /// To the child, ahead of `Clear`. One that has its slots answers.
    LastCommits(Vec<(u64, Vec<Seal>)>),
    /// To the parent: the sender has your commits before this place.
    SharedUntil(FeedPosition),
    /// To every shard: the positions that the sender lost in this recovery, and its child has kept.
    KeptByChild {
        recoveries: u64,
        sent: Range<u64>,
        taken: Range<u64>,
    },
    /// The answer to that: those of the taken positions that the sender has lost too.
    LostHereToo(Range<u64>),
    /// To a child's descendant, in place of `Clear`: say if you keep your rows, and delete none.
    Enquire(Attempt),
    /// The last answer to that.
    Answered(Attempt),
    Shared(SharedMessage),
}

/// What shards tell each other of shared data.
#[derive(Debug, Serialize, Deserialize)]
pub enum SharedMessage {
    /// A type's news never comes ahead of the states that it vouches for.
    News { states: Vec<SharedState>, types: Vec<SharedType> },
    /// Send all your copies, unless your table has this digest.
    Compare { question: Seal, digest: Seal },
    /// Follows those copies.
    Compared { question: Seal },
}

/// Takes the place of the child's spans of one origin, from the page `first` on.
#[derive(Debug, Serialize, Deserialize)]
pub struct ArchivedSpans {
    pub extent: Extent,
    pub first: u64,
    pub spans: Vec<Span>,
}

impl Control {
    pub fn decode(message: &[u8]) -> Result<Self, Damaged> {
        codec::decode(message).map_err(|it| Damaged(format!("a proven batch: {it}")))
    }

    pub fn send(&self, cx: &mut Context, outbox: &mut Outbox, to: ShardId) -> Result<(), Damaged> {
        outbox.post_control(cx, to, &codec::encode(self))
    }
}
