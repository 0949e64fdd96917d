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
//! Each half then sheds the other's rows. A split may be cancelled until the charter. For a child
//! that an earlier release founded empty, `copy` takes the place of the first two phases.
//! If either half loses commits, `salvage` ends the split. Both of those fill the child by a copy, to
//! which `archived` adds the way to the history that has left the disks.
//!
//! # Why this is safe
//!
//! - **The child begins once.** Its log starts with the charter, of which the parent's log has one at
//!   most. `docs/internals/splits.md` has the argument for its votes.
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

mod archived;
mod child;
mod copy;
mod fork;
mod forwarded;
mod handover;
mod parent;
mod salvage;
mod shed;
#[cfg(test)]
mod tests;
mod transfer;

use twinrun_proto::ShardId;
use twinrun_proto::disk::Damaged;

pub(crate) use self::child::{leave_parent, note_searched};
pub(crate) use self::parent::{Parent, StoreWork};
pub use self::salvage::{heirs, later_heirs};
pub use self::shed::SurplusSum;
use crate::context::{Context, Halt};
pub use crate::entry::split::{ChildReport, Listed, SalvageStep, ShedReport, Step, Surplus};
use crate::history;
use crate::output::Note;
pub use crate::rows::{
    Attempt, CancellationKey, Charter, CharterKey, ChildReplica, ForkId, Home, IdRow, Inheritance,
    InheritanceKey, KeptKey, Layout, LayoutKey, Phase, SalvageKey, Splitting, SplittingKey,
};
use crate::rows::{ParentsEndsKey, Side};
use crate::sends::{Control, Inbox, Outbox, torn};

/// Acts on a message in a batch that this entry has taken.
pub(crate) fn receive(
    cx: &mut Context,
    (inbox, outbox): (&mut Inbox, &mut Outbox),
    from: ShardId,
    message: Control,
) -> Result<(), Damaged> {
    match message {
        Control::Rows(rows) => child::inherit(cx, from, rows),
        Control::Reroute(routes) => {
            if routes.count() > cx.layout().routes.count() {
                // A directory that has lost commits can order two splits with one child's number.
                let mut slot = cx.tables.open(&SplittingKey)?;
                if slot.row.as_ref().is_some_and(|it| matches!(it.phase, Phase::Forking(_))) {
                    fork::abandon(cx, outbox, &mut slot.row)?;
                    cx.tables.save(&slot);
                }
            }
            transfer::reroute(cx, routes)?;
            Control::Rerouted.send(cx, outbox, from)
        }
        Control::Rerouted => handover::note_rerouted(cx, from),
        Control::Adopt(routes) => child::adopt(cx, outbox, from, routes),
        Control::Claim(attempt) => copy::note_claim(cx, from, attempt),
        Control::Claimed(attempt) => {
            cx.output.note(Note::Cleared(from, attempt));
            archived::send(cx, outbox, from)?;
            copy::note_claimed(cx, attempt)
        }
        Control::ArchivedSpans(spans) => archived::take(cx, from, *spans),
        Control::Disown => copy::note_disowned(cx, from),
        Control::Forward(queued) => forwarded::take(cx, outbox, queued),
        Control::Trace(send) => forwarded::follow_trace(cx, inbox, outbox, send),
        Control::Stranded => {
            cx.output.note(Note::Stranded(from));
            Ok(())
        }
        Control::Clear(attempt) if cx.layout().owned.is_some() => {
            salvage::tell_of_kept_rows(cx, outbox, from)?;
            Control::Claimed(attempt).send(cx, outbox, from)
        }
        Control::Clear(attempt) => copy::start_clearing(cx, Some((from, attempt))),
        Control::Enquire(attempt) => {
            salvage::tell_of_kept_rows(cx, outbox, from)?;
            Control::Answered(attempt).send(cx, outbox, from)
        }
        Control::Answered(attempt) => {
            cx.output.note(Note::Cleared(from, attempt));
            Ok(())
        }
        Control::StreamsEnded(of, ends) => {
            cx.tables.open(&ParentsEndsKey(of)).map(|slot| cx.tables.replace(&slot, Some(&ends)))
        }
        Control::YourStreamsEnded(ends) => salvage::note_lost_ends(cx, ends),
        Control::LastCommits(_) if cx.layout().owned.is_none() => Ok(()),
        Control::LastCommits(theirs) => {
            let end = history::undone::end_of_shared(cx.tables, from, theirs)?;
            Control::SharedUntil(end).send(cx, outbox, from)
        }
        Control::SharedUntil(end) => salvage::note_shared_commits(cx, end),
        Control::KeptByChild { recoveries, sent, taken } => {
            torn::list_if_lost_here_too(cx, outbox, (from, recoveries), (sent, taken))
        }
        Control::LostHereToo(positions) => {
            torn::list(cx, from, positions, Side::BothBesideChildOf(cx.entry.shard))
        }
        Control::KeepsRows => salvage::note_kept_rows(cx, from),
        Control::Erase(_)
        | Control::DeleteAgain(_)
        | Control::Recovered(_)
        | Control::Unended(_)
        | Control::Shared(_)
        | Control::CaughtUp(_) => unreachable!("it is not about a split"),
        Control::Forget => salvage::forget(cx),
        Control::AdoptSalvaged(routes) => salvage::adopt(cx, inbox, outbox, routes),
    }
}

pub(crate) fn step(
    cx: &mut Context,
    parent: &mut Parent,
    outbox: &mut Outbox,
    history: &mut history::Writer,
    step: Step,
) -> Result<(), Halt> {
    match cx.layout().owned.is_some() || matches!(step, Step::Salvage(_)) {
        true => parent.step(cx, outbox, history, step),
        false => copy::clearing_step(cx, outbox, step),
    }
}
