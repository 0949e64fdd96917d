//! Lets replicas check that the sends from one entity to another run in order.
//!
//! The queue's rows are keyed by stream and position, so finding an earlier send between the same two
//! entities would take a scan. Instead each queued send has a row that names the one before it, and
//! each pair of entities one that names its last. A send that leaves while an earlier one still waits
//! keeps its link, until the one behind it leaves too.
//!
//! A turn that is voided wrongly would be voided under every leader. So wherever these rows are
//! missing, as for sends that release 0.3 or earlier has queued, the send may run.

use twinrun_proto::Entity;
use twinrun_proto::disk::Damaged;
use twinrun_proto::stream::SendId;
use twinrun_proto::version::Version;

use super::inbox::Inbox;
use super::queue::{Received, has_order};
use crate::context::{Context, Halt, ensure};
use crate::in_place::SendRef;
use crate::rows::{InLine, InLineKey, Key, Queued, QueuedKey};

impl<'e> Inbox<'e> {
    /// A parked send has given up its place, so it waits for none, and none waits for it.
    #[inline]
    pub fn check_order(&mut self, cx: &mut Context, received: &Received) -> Result<(), Halt> {
        let Received { id, send, .. } = *received;
        if !is_ordered(cx, id, send) || received.parked().is_some() {
            return Ok(());
        }
        let mut next = match received.is_row() {
            true => named_by(cx, &InLineKey::Before(id))?,
            false => self.before(cx, id, send)?,
        };
        let mut later = id;
        // A new leader runs the rows in the order of their keys. That is the order of their arrival
        // too, unless a forced recovery has set a stream back.
        while let Some(before) = next
            && QueuedKey(before).raw() < QueuedKey(later).raw()
        {
            later = before;
            let waits = self.waits(cx, before)?;
            ensure(!waits, "a send that passes an earlier one between the same entities")?;
            if cx.entry.version < Version::UNBROKEN_SEND_ORDER
                || self.queue.in_turn.contains(&before)
            {
                break;
            }
            next = self.before(cx, before, send)?;
        }
        // Otherwise each send of a long run would look at all those before it.
        if later != id {
            self.queue.in_turn.insert(id);
        }
        Ok(())
    }

    /// The send before `id`, which is between the same entities as `send`.
    #[inline]
    fn before(
        &mut self,
        cx: &mut Context,
        id: SendId,
        send: &SendRef,
    ) -> Result<Option<SendId>, Damaged> {
        match self.queue.fresh_before(id) {
            None => named_by(cx, &InLineKey::Before(id)),
            Some(None) => named_by(cx, &last_of(send)),
            Some(in_this_entry) => Ok(in_this_entry),
        }
    }

    fn waits(&mut self, cx: &mut Context, id: SendId) -> Result<bool, Damaged> {
        Ok(self.queue.find(cx, id)?.is_some_and(|it| it.parked().is_none()))
    }

    /// Links the sends that this entry leaves in the queue, and unlinks those that it has taken out.
    pub fn finish_lines(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        for at in 0..self.queue.removed_rows.len() {
            let (id, last) = self.queue.removed_rows[at];
            self.leave_line(cx, id, &last)?;
        }
        for (id, send) in self.queue.still_fresh() {
            if is_ordered(cx, id, send) {
                join_line(cx, id, send.to, send.from)?;
            }
        }
        Ok(())
    }

    /// For a send whose row was removed or parked. This entry may since have handed its entity over.
    fn leave_line(
        &mut self,
        cx: &mut Context,
        id: SendId,
        last: &InLineKey,
    ) -> Result<(), Damaged> {
        let mut earlier =
            unlink(cx, id)?.filter(|_| cx.entry.version >= Version::UNBROKEN_SEND_ORDER);
        while let Some(InLine { send, .. }) = earlier
            && !self.waits(cx, send)?
        {
            earlier = unlink(cx, send)?;
        }
        let last = cx.tables.open_with(last, InLineKey::decode)?;
        if last.row.as_ref().is_some_and(|it| it.send == id) {
            cx.tables.replace(&last, earlier.as_ref());
        } else if let Some(earlier) = earlier {
            cx.tables.insert(&InLineKey::Before(id), &earlier);
        }
        Ok(())
    }
}

/// At a new shard's handover: puts the sends that it has taken so far behind those that it has inherited.
pub fn link_early_sends(cx: &mut Context) -> Result<(), Damaged> {
    if cx.entry.version < Version::UNBROKEN_SEND_ORDER {
        return Ok(());
    }
    for row in cx.tables.book_under(&QueuedKey::prefix_of(cx.entry.shard))? {
        let Queued { id, send, parked, .. } = QueuedKey::decode(&row.value)?;
        if parked.is_none() && send.purpose.is_ordered() && cx.layout().owns(&send.to) {
            join_line(cx, id, send.to.as_str(), send.from.as_str())?;
        }
    }
    Ok(())
}

/// Deletes a send's link to the one before it, and returns that link.
fn unlink(cx: &mut Context, id: SendId) -> Result<Option<InLine>, Damaged> {
    let link = cx.tables.open_with(&InLineKey::Before(id), InLineKey::decode)?;
    cx.tables.delete(&link);
    Ok(link.row)
}

/// For a send that becomes a row, and is not parked.
fn join_line(cx: &mut Context, id: SendId, to: &str, from: &str) -> Result<(), Damaged> {
    let last = cx.tables.open(&InLineKey::Last { to, from })?;
    let own = cx.tables.open(&InLineKey::Before(id))?;
    cx.tables.replace(&own, last.row.as_ref());
    cx.tables.replace(&last, Some(&InLine { send: id, to: Entity::decoded(to) }));
    Ok(())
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
