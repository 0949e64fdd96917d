//! Takes a send or a trace that an entity's earlier owner has passed on.

use twinrun_proto::disk::Damaged;
use twinrun_proto::request::Purpose;
use twinrun_proto::stream::TrackedSend;
use twinrun_proto::version::Version;

use crate::context::Context;
use crate::output::SendNote;
use crate::rows::{Queued, QueuedKey};
use crate::sends::forwarding::{is_parked_for_child, pass_on, send_trace};
use crate::sends::{Inbox, Outbox};

pub(super) fn take(
    cx: &mut Context,
    outbox: &mut Outbox,
    mut queued: Box<Queued>,
) -> Result<(), Damaged> {
    let (id, layout) = (queued.id, cx.layout());
    if layout.owned.is_some() && !layout.owns(&queued.send.to) {
        return pass_on(cx, outbox, queued);
    }
    if layout.owned.is_none() && cx.entry.version >= Version::SALVAGED_SENDS {
        queued.parked.take_if(|it| is_parked_for_child(it));
    } else if queued.send.purpose.effect().is_some() {
        // This shard has kept its own row of the effect, and tells the entity from that.
        return Ok(());
    } else if queued.send.purpose == Purpose::Hosted
        && queued.parked.as_ref().is_some_and(is_parked_for_child)
        && cx.entry.version >= Version::MARKED_RERUNS
    {
        // This shard may have run the call. Its caller's inquiry ends it as lost, unless it has an end.
        tracing::debug!("a delegation that may have run is dropped");
        return Ok(());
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

pub(super) fn follow_trace(
    cx: &mut Context,
    inbox: &mut Inbox,
    outbox: &mut Outbox,
    send: Box<TrackedSend>,
) -> Result<(), Damaged> {
    if cx.tables.is_unconfirmed(send.id)? {
        return Ok(());
    }
    let layout = cx.layout();
    let owner = layout.routes.shard_of(&send.to);
    // A taker that holds the entity has forgotten the split, and knows nothing of how the send ended.
    if layout.owns(&send.to) && send.id.stream.to != cx.entry.shard {
        inbox.report_traced(cx, *send)
    } else if layout.owned.is_some() && owner != cx.entry.shard {
        send_trace(cx, outbox, send, owner)
    } else {
        Ok(())
    }
}
