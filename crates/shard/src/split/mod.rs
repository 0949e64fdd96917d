//! Hands the upper part of a shard's slots to a new shard, while both serve.
//!
//! The child starts from a fork of the parent's store, which each keeper makes on its own disk. All
//! the rest travels on the ordinary streams between shards, which are ordered, proven and taken
//! exactly once. So every step is a log entry of one shard, and a crash only delays the next one.
//!
//! | [`Phase`] of the parent | What happens | It ends when |
//! | --- | --- | --- |
//! | `Forking` | Each replica forks its store as it was just before this phase's entry, and the child's replica on that keeper saves the fork. From that entry on, every change to a moving row is queued for the child. | Two report the fork saved, and the parent logs the [`Charter`]. Failing that, it forks again. |
//! | `CatchingUp` | The charter's voters elect a leader. The child deletes the parent's streams from its rows, and takes the queued changes. | The child keeps up. |
//! | `Rerouting` | Every shard is told to address the child, which queues those sends. Each answers on its stream to the parent, behind its last send for the moving slots. | All have answered. The parent *releases* the slots. |
//! | `Draining` | The parent waits until all that it sent before the release has been taken. | It tells the child to *adopt* the slots. |
//! | `Adopting` | | The child has taken that message. |
//!
//! Each half then sheds the other's rows. A split may be cancelled until the charter. One that
//! release 0.2 ordered has a child that was founded empty, so `Copying` takes the place of the first
//! two phases, and lists every row. If either half loses commits, `salvage` ends the split.
//!
//! # Why this is safe
//!
//! - **The child begins once.** Its log starts with the charter, of which the parent's log has one at
//!   most. `docs/splits.md` has the argument for its votes.
//! - **Nothing is left behind.** A row is in the fork, or has changed since and is on the stream. The
//!   charter names the fork by a sum that the parent's replicas agreed on, and the scrub checks it.
//! - **Nothing stale is inherited.** A new fork or a cancellation deletes the queued changes, and no
//!   leader offers any before the charter.
//! - **One owner.** Adoption follows from the parent's log after the release. A shard runs and reads
//!   only entities that it owns, and [`Tables`](crate::Tables) hides the book's rows of all others.
//! - **Sends keep their order.** Those to a moving entity are in the parent's queue before the
//!   release, and the child runs inherited sends before its own. Those from a moving entity have been
//!   taken before the child can make the next.
//!
//! The moving slots serve nobody from the release to the adoption, which takes a few round trips.

mod child;
mod control;
mod fork;
mod parent;
mod salvage;
mod shed;
#[cfg(test)]
mod tests;

use twinrun_proto::disk::Damaged;
use twinrun_proto::{ShardId, codec};

pub(crate) use self::child::leave_parent;
use self::control::Control;
pub use self::fork::SAVED_FORKS_MIN;
pub(crate) use self::parent::{Parent, StoreWork};
pub use self::salvage::heirs;
pub use self::shed::SurplusSum;
use crate::context::Context;
pub use crate::entry::split::{ChildReport, Listed, SalvageStep, ShedReport, Step, Surplus};
use crate::history;
use crate::output::Note;
pub use crate::rows::{
    CancellationKey, Charter, CharterKey, ChildReplica, ForkId, IdRow, KeptKey, Layout, LayoutKey,
    Phase, RowOwner, Salvage, SalvageKey, Splitting, SplittingKey,
};
use crate::sends::Outbox;

/// Acts on a message in a batch that this entry has taken.
pub(crate) fn receive(
    cx: &mut Context,
    outbox: &mut Outbox,
    from: ShardId,
    message: &[u8],
) -> Result<(), Damaged> {
    match codec::decode(message).map_err(|it| Damaged(format!("a proven batch: {it}")))? {
        Control::Rows(rows) => child::inherit(cx, rows),
        Control::Reroute(routes) => {
            control::reroute(cx, routes)?;
            Control::Rerouted.send(cx, outbox, from)
        }
        Control::Rerouted => parent::note_rerouted(cx, from),
        Control::Adopt(routes) => child::adopt(cx, from, routes),
        Control::Erase(erasure) => history::deletion::add(cx, erasure),
        Control::Stranded => {
            cx.output.note(Note::Stranded(from));
            Ok(())
        }
        Control::Forget => salvage::forget(cx),
        Control::AdoptSalvaged(routes) => salvage::adopt(cx, routes),
    }
}

/// `to` wrote pages that this shard has inherited.
pub(crate) fn ask_to_erase(
    cx: &mut Context,
    outbox: &mut Outbox,
    to: ShardId,
    erasure: crate::rows::Erasure,
) -> Result<(), Damaged> {
    Control::Erase(erasure).send(cx, outbox, to)
}
