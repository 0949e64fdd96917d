//! Passes on a send that comes to a shard after its entity has left, which takes a forced recovery.
//!
//! If only the sender has lost commits, it has forgotten the split, and the send is new. If this shard
//! has, it may have taken the send before, and the entity's new owner may have run it. The send keeps
//! its ID, so that the owner knows one that it still has, and can tell the sender how it ends.

use twinrun_proto::disk::{Damaged, TERMS_PER_RECOVERY};
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::{PendingSend, SendId};
use twinrun_proto::version::Version;

use super::control::Control;
use crate::context::Context;
use crate::output::SendNote;
use crate::rows::{Parked, Queued, QueuedKey, Retry};
use crate::sends::Outbox;

const MAY_HAVE_RUN: &str = "it may have run already, as the shard that held its entity before a split \
    has lost commits: look at the entity's history, and then retry or discard it";

pub fn forward(
    cx: &mut Context,
    outbox: &mut Outbox,
    id: SendId,
    send: PendingSend,
) -> Result<(), Damaged> {
    if cx.entry.version < Version::THIRD {
        return outbox.post(cx, &PendingSend { is_direct: false, ..send }).map(drop);
    }
    // It tells of a row that this shard has given away. The owner tells its entity from its own.
    if matches!(send.purpose, Purpose::Outcome(_) | Purpose::Repair(_)) {
        return Ok(());
    }
    let parked = (cx.entry.term >= TERMS_PER_RECOVERY)
        .then(|| Parked { reason: MAY_HAVE_RUN.into(), retry: Retry::OnRequest });
    pass_on(cx, outbox, Box::new(Queued { id, send, since: cx.entry.at, parked }))
}

pub(super) fn take(
    cx: &mut Context,
    outbox: &mut Outbox,
    queued: Box<Queued>,
) -> Result<(), Damaged> {
    let (id, layout) = (queued.id, cx.layout());
    if layout.owned.is_some() && !layout.owns(&queued.send.to) {
        return pass_on(cx, outbox, queued);
    }
    // A send that has committed leaves no row. One that was refused leaves its conclusion.
    if cx.tables.size_of(&QueuedKey(id))? == 0 && cx.tables.size_of(&id.invocation())? == 0 {
        cx.tables.insert(&QueuedKey(id), &*queued);
        cx.output.note(match queued.parked {
            Some(_) => SendNote::Parked(id),
            None => SendNote::RetryOne(id),
        });
    }
    Ok(())
}

fn pass_on(cx: &mut Context, outbox: &mut Outbox, queued: Box<Queued>) -> Result<(), Damaged> {
    let owner = cx.layout().routes.shard_of(&queued.send.to);
    Control::Forward(queued).send(cx, outbox, owner)
}
