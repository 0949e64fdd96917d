//! Passes on a send that comes to a shard after its entity has left, which takes a forced recovery.
//!
//! If only the sender has lost commits, it has forgotten the split, and the send is new. If this shard
//! has, it may have taken the send before, and the entity's new owner may have run it. The send keeps
//! its ID, so that the owner knows one that it still has, and can tell the sender how it ends.
//! A child that has no slots yet has run nothing, and gets its rows as they were before the send came.
//!
//! The owner cannot tell such a send that has yet to arrive from one that it has inherited and committed.
//! So before it reports on either, it sends a *trace* along the way that the send would take.

use twinrun_proto::ShardId;
use twinrun_proto::disk::{Damaged, TERMS_PER_RECOVERY};
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::{PendingSend, SendId, TrackedSend};
use twinrun_proto::version::Version;

use super::{Control, Outbox};
use crate::context::Context;
use crate::output::SendNote;
use crate::rows::{Parked, Queued, QueuedKey, Retry};

const MAY_HAVE_RUN: &str = "it may have run already, as the shard that held its entity before a split \
    has lost commits: look at the entity's history, and then retry or discard it";
pub(super) const MAY_REPEAT: &str = "it may have run already, as a replaced leader made it, and the next \
    one's commits are lost: look at the entity's history, and then retry or discard it";
pub(super) const MAY_LACK_COMMIT: &str = "its sender may lack the commit that made it, as a forced recovery has \
    undone a split: retry it if the sender's history has it and the receiver's does not, and else discard it";
/// The sender asks again and again, which must not fill the stream to a shard that is down.
const UNTAKEN_BEFORE_TRACE: u64 = 1 << 14;

/// Whether a send is parked because a forced recovery may have repeated it, or lost the commit that made it.
pub fn may_have_run(parked: &Parked) -> bool {
    [MAY_HAVE_RUN, MAY_REPEAT, MAY_LACK_COMMIT].contains(&&*parked.reason)
}

/// Whether a send is parked only because the child of a split may have run it.
pub fn is_parked_for_child(parked: &Parked) -> bool {
    parked.reason == MAY_HAVE_RUN
}

pub fn may_lack_commit(parked: &Parked) -> bool {
    parked.reason == MAY_LACK_COMMIT
}

/// Has the owner of its receiver, which may be this shard, keep a send for an operator.
pub fn park_for_operator(
    cx: &mut Context,
    outbox: &mut Outbox,
    (id, send): (SendId, PendingSend),
    reason: &str,
) -> Result<(), Damaged> {
    let parked = Some(Parked::new(reason.into(), Retry::OnRequest));
    let queued = Box::new(Queued { id, send, since: cx.entry.at, parked });
    if cx.layout().owned.is_some() && !cx.layout().owns(&queued.send.to) {
        return pass_on(cx, outbox, queued);
    }
    cx.tables.insert(&QueuedKey(id), &*queued);
    cx.output.note(SendNote::Parked(id));
    Ok(())
}

pub fn forward(
    cx: &mut Context,
    outbox: &mut Outbox,
    id: SendId,
    send: PendingSend,
) -> Result<(), Damaged> {
    tracing::debug!("a send comes to a shard that its entity has left");
    if cx.entry.version < Version::TRACED_SENDS {
        return outbox.post(cx, &PendingSend { is_direct: false, ..send }).map(drop);
    }
    if send.purpose.effect().is_some() && cx.entry.version < Version::SALVAGED_SENDS {
        return Ok(());
    }
    // A step of a loan names its loan and its version, so the owner can tell a repeat by itself.
    let parked = (cx.entry.term >= TERMS_PER_RECOVERY && send.purpose != Purpose::Loan)
        .then(|| Parked::new(MAY_HAVE_RUN.into(), Retry::OnRequest));
    if cx.entry.term >= TERMS_PER_RECOVERY {
        tracing::debug!("a recovered shard passes a send on");
    }
    pass_on(cx, outbox, Box::new(Queued { id, send, since: cx.entry.at, parked }))
}

/// For a send that another shard has taken, and of which this one has no row.
pub fn trace(cx: &mut Context, outbox: &mut Outbox, send: TrackedSend) -> Result<(), Damaged> {
    let taker = send.id.stream.to;
    send_trace(cx, outbox, Box::new(send), taker)
}

pub fn send_trace(
    cx: &mut Context,
    outbox: &mut Outbox,
    send: Box<TrackedSend>,
    to: ShardId,
) -> Result<(), Damaged> {
    let untaken = outbox.unacknowledged(cx, to)?;
    match untaken.end - untaken.start < UNTAKEN_BEFORE_TRACE {
        true => Control::Trace(send).send(cx, outbox, to),
        false => Ok(()),
    }
}

pub fn pass_on(cx: &mut Context, outbox: &mut Outbox, queued: Box<Queued>) -> Result<(), Damaged> {
    let owner = cx.layout().routes.shard_of(&queued.send.to);
    Control::Forward(queued).send(cx, outbox, owner)
}
