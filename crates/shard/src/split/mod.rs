//! Hands the upper part of a shard's slots to a new shard, while both serve.
//!
//! The directory adds the child as an empty shard. All the rest travels on the ordinary streams
//! between shards, which are ordered, proven and taken exactly once. So every step is a log entry
//! of one shard, and a crash of anything only delays the next one.
//!
//! | [`Phase`] of the parent | What happens | It ends when |
//! | --- | --- | --- |
//! | `Claiming` | The child deletes whatever an earlier attempt has sent it, and from then on takes rows only from this parent. Each new leader starts again here. | The child has answered. |
//! | `Copying` | The leader lists every row. The replicas send the child those that move, and from now on every change to them. | The list adds up to the store's sum. |
//! | `Rerouting` | Every shard is told to address the child, which queues those sends. Each answers on its stream to the parent, behind its last send for the moving slots. | All have answered. The parent *releases* the slots. |
//! | `Draining` | The parent waits until all that it sent before the release has been taken. | It tells the child to *adopt* the slots. |
//! | `Adopting` | | The child has taken that message. |
//! | `Pruning` | The parent deletes the rows that have moved. | |
//!
//! An operator may cancel a split until `Rerouting`, when other shards first hear of it. The parent
//! then goes to `Cancelling`, and tells the child to delete its rows. Once the child has taken that
//! message, the directory may give it to another parent.
//!
//! # Why this is safe
//!
//! - **One owner.** Adoption follows from the parent's log after the release. A shard runs and reads
//!   only entities that it owns, and [`Tables`](crate::Tables) hides the book's rows of all others.
//! - **Nothing is left behind.** A row is either changed after the split began, or is in the
//!   leader's list, which cannot omit a row and still add up. Replicas read the values themselves.
//! - **Nothing stale is inherited.** The child's leader lists the rows to delete in the same way, and
//!   the parent copies only after the child has answered its latest claim.
//! - **Sends keep their order.** Those to a moving entity are in the parent's queue before the
//!   release, and the child runs inherited sends before its own. Those from a moving entity have been
//!   taken before the child can make the next.
//!
//! The moving slots serve nobody from the release to the adoption, which takes a few round trips.

mod child;
mod control;
mod forwarding;
mod parent;
#[cfg(test)]
mod tests;

use twinrun_proto::disk::Damaged;
use twinrun_proto::{ShardId, codec};

use self::control::Control;
pub(crate) use self::forwarding::{forward, trace};
pub(crate) use self::parent::Parent;
use crate::context::{Context, Halt};
pub use crate::entry::split::{Listed, Step};
use crate::history;
pub use crate::rows::{
    Attempt, CancellationKey, Home, IdRow, Inheritance, InheritanceKey, Layout, LayoutKey, Phase,
    Splitting, SplittingKey,
};
use crate::sends::{Inbox, Outbox};

/// Acts on a message in a batch that this entry has taken.
pub(crate) fn receive(
    cx: &mut Context,
    (inbox, outbox): (&mut Inbox, &mut Outbox),
    from: ShardId,
    message: &[u8],
) -> Result<(), Damaged> {
    match codec::decode(message).map_err(|it| Damaged(format!("a proven batch: {it}")))? {
        Control::Rows(rows) => child::inherit(cx, from, rows),
        Control::Reroute(routes) => {
            control::reroute(cx, routes)?;
            Control::Rerouted.send(cx, outbox, from)
        }
        Control::Rerouted => parent::note_rerouted(cx, from),
        Control::Adopt(routes) => child::adopt(cx, from, routes),
        Control::Claim(attempt) => child::note_claim(cx, from, attempt),
        Control::Claimed(attempt) => parent::note_claimed(cx, attempt),
        Control::Disown => child::note_disowned(cx, from),
        Control::Forward(queued) => forwarding::take(cx, outbox, queued),
        Control::Trace(send) => forwarding::follow_trace(cx, inbox, outbox, send),
    }
}

pub(crate) fn step(
    cx: &mut Context,
    parent: &mut Parent,
    outbox: &mut Outbox,
    history: &mut history::Writer,
    step: Step,
) -> Result<(), Halt> {
    match cx.layout().owned {
        Some(_) => parent.step(cx, outbox, history, step),
        None => child::clearing_step(cx, outbox, step),
    }
}
