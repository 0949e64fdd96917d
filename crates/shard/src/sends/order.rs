//! Lets replicas check that the sends from one entity to another run in order.
//!
//! The queue's rows are keyed by stream and position, so finding an earlier send between the same two
//! entities would take a scan. Instead each queued send has a row that names the one before it, and
//! each pair of entities one that names its last.
//!
//! A turn that is voided wrongly would be voided under every leader. So wherever these rows are
//! missing, as for sends that an earlier release has queued, the send may run.

use twinrun_proto::Entity;
use twinrun_proto::disk::Damaged;
use twinrun_proto::stream::{Epoch, SendId};
use twinrun_proto::version::Version;

use super::inbox::Inbox;
use super::queue::Received;
use crate::context::{Context, Halt, ensure};
use crate::in_place::SendRef;
use crate::rows::{InLine, InLineKey, Key, QueuedKey};

impl<'e> Inbox<'e> {
    /// A parked send has given up its place, so it waits for none, and none waits for it.
    #[inline]
    pub fn check_order(&mut self, cx: &mut Context, received: &Received) -> Result<(), Halt> {
        let Received { id, send, .. } = *received;
        if !is_ordered(cx, id, send) || received.parked().is_some() {
            return Ok(());
        }
        let before = match (received.is_row(), self.queue.fresh_before(id)) {
            (true, _) => named_by(cx, &InLineKey::Before(id))?,
            (false, None) => named_by(cx, &last_of(send))?,
            (false, in_this_entry) => in_this_entry,
        };
        // A new leader runs the rows in the order of their keys. That is the order of their arrival
        // too, unless a forced recovery has set a stream back.
        let Some(before) = before.filter(|it| QueuedKey(*it).raw() < QueuedKey(id).raw()) else {
            return Ok(());
        };
        let waits = self.queue.find(cx, before)?.is_some_and(|it| it.parked().is_none());
        ensure(!waits, "a send that passes an earlier one between the same entities")
    }

    /// Links the sends that this entry leaves in the queue, and unlinks those that it has taken out.
    pub fn finish_lines(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        for (id, last) in &self.queue.removed_rows {
            leave_line(cx, *id, last)?;
        }
        for (id, send) in self.queue.still_fresh() {
            if is_ordered(cx, id, send) {
                join_line(cx, id, send)?;
            }
        }
        Ok(())
    }
}

/// For a send that becomes a row, and is not parked.
fn join_line(cx: &mut Context, id: SendId, send: &SendRef) -> Result<(), Damaged> {
    let last = cx.tables.open(&last_of(send))?;
    let own = cx.tables.open(&InLineKey::Before(id))?;
    cx.tables.replace(&own, last.row.as_ref());
    cx.tables.replace(&last, Some(&InLine { send: id, to: Entity::decoded(send.to) }));
    Ok(())
}

/// For a send whose row was removed or parked. This entry may since have handed its entity over.
fn leave_line(cx: &mut Context, id: SendId, last: &InLineKey) -> Result<(), Damaged> {
    cx.tables.remove(&InLineKey::Before(id))?;
    let last = cx.tables.open_with(last, InLineKey::decode)?;
    if last.row.as_ref().is_some_and(|it| it.send == id) {
        cx.tables.delete(&last);
    }
    Ok(())
}

/// Release 0.1 ran its sends in any order.
#[inline]
pub(super) fn has_order(id: SendId, send: &SendRef) -> bool {
    send.purpose.is_ordered() && id.stream.epoch != Epoch::RELEASED
}

/// A new shard queues sends before it has inherited the lines that they would join.
#[inline]
fn is_ordered(cx: &mut Context, id: SendId, send: &SendRef) -> bool {
    cx.entry.version >= Version::CHECKED_SEND_ORDER
        && has_order(id, send)
        && cx.layout().owns_name(send.to)
}

fn last_of<'a>(send: &SendRef<'a>) -> InLineKey<'a> {
    InLineKey::Last { to: send.to, from: send.from }
}

fn named_by(cx: &mut Context, key: &InLineKey) -> Result<Option<SendId>, Damaged> {
    Ok(cx.tables.get(key)?.map(|it| it.send))
}
