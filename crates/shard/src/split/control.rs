//! The messages of a split.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::slots::SlotMap;
use twinrun_proto::stream::TrackedSend;
use twinrun_proto::{ShardId, codec};

use crate::context::Context;
use crate::rows::{Attempt, Layout, Queued};
use crate::sends::Outbox;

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
}

impl Control {
    pub fn send(&self, cx: &mut Context, outbox: &mut Outbox, to: ShardId) -> Result<(), Damaged> {
        outbox.post_control(cx, to, &codec::encode(self))
    }
}

/// Shards are only ever added, so the map with more of them is the newer.
pub fn reroute(cx: &mut Context, routes: SlotMap) -> Result<(), Damaged> {
    if routes.count() > cx.layout().routes.count() {
        cx.set_layout(Layout { routes, owned: cx.layout().owned })?;
    }
    Ok(())
}
