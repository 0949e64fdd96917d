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
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::stream::SendId;
use twinrun_proto::version::Version;

use super::inbox::Inbox;
use super::queue::{Fresh, Received, has_order};
use crate::context::{Context, Halt, ensure};
use crate::in_place::{Line, SendRef};
use crate::rows::{InLine, InLineKey, Key, Queued, QueuedKey};

impl<'e> Inbox<'e> {
    /// For a send to an entity of this shard. A parked one has given up its place, so it waits for none,
    /// and none waits for it.
    #[inline]
    pub fn check_order(&mut self, cx: &mut Context, received: &Received) -> Result<(), Halt> {
        let Received { id, send, .. } = *received;
        if !is_ordered(cx, id, send) || received.parked().is_some() {
            return Ok(());
        }
        let mut next = before(cx, id, received.fresh())?;
        let mut later = id;
        // A new leader runs the rows in the order of their keys. That is the order of their arrival
        // too, unless a forced recovery has set a stream back.
        while let Some(earlier) = next
            && QueuedKey(earlier).bytes() < QueuedKey(later).bytes()
        {
            later = earlier;
            let waits = self.waits(cx, earlier)?;
            ensure(!waits, "a send that passes an earlier one between the same entities")?;
            if cx.entry.version < Version::UNBROKEN_SEND_ORDER
                || self.queue.in_turn.contains(&earlier)
            {
                break;
            }
            next = before(cx, earlier, self.queue.find_fresh(earlier))?;
        }
        // Otherwise each send of a long run would look at all those before it.
        if later != id {
            self.queue.in_turn.insert(id);
        }
        Ok(())
    }

    fn waits(&mut self, cx: &mut Context, id: SendId) -> Result<bool, Damaged> {
        Ok(self.queue.find(cx, id)?.is_some_and(|it| it.parked().is_none()))
    }

    /// Links the sends that this entry leaves in the queue, and unlinks those that it has taken out.
    pub fn finish_lines(&mut self, cx: &mut Context) -> Result<(), Damaged> {
        for at in 0..self.queue.removed_rows.len() {
            let (id, line) = self.queue.removed_rows[at];
            self.leave_line(cx, id, line)?;
        }
        for Fresh { id, send, line, .. } in self.queue.still_fresh() {
            // A new shard queues sends before it has inherited the lines that they would join.
            if is_ordered(cx, *id, send) && cx.layout().owns_name(send.to) {
                join_line(cx, *id, send.to, *line)?;
            }
        }
        Ok(())
    }

    /// For a send whose row was removed or parked. This entry may since have handed its entity over.
    fn leave_line(&mut self, cx: &mut Context, id: SendId, line: Line) -> Result<(), Damaged> {
        let mut earlier =
            unlink(cx, id)?.filter(|_| cx.entry.version >= Version::UNBROKEN_SEND_ORDER);
        while let Some(InLine { send, .. }) = earlier
            && !self.waits(cx, send)?
        {
            earlier = unlink(cx, send)?;
        }
        let last = cx.tables.open_at(Table::Metadata, line.0, InLineKey::decode)?;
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
            let (to, from) = (send.to.as_str(), send.from.as_str());
            let key = InLineKey::Last { to, from }.raw();
            join_line(cx, id, to, Line(cx.tables.hasher().key(&key)))?;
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
fn join_line(cx: &mut Context, id: SendId, to: &str, line: Line) -> Result<(), Damaged> {
    let last = cx.tables.open_hashed::<InLineKey>(line.0)?;
    let own = cx.tables.open(&InLineKey::Before(id))?;
    cx.tables.replace(&own, last.row.as_ref());
    cx.tables.replace(&last, Some(&InLine { send: id, to: Entity::decoded(to) }));
    Ok(())
}

#[inline]
fn is_ordered(cx: &mut Context, id: SendId, send: &SendRef) -> bool {
    cx.entry.version >= Version::CHECKED_SEND_ORDER && has_order(id, send)
}

/// The send before `id` in its line. `fresh` is that send, if this entry took it.
#[inline]
fn before(cx: &mut Context, id: SendId, fresh: Option<&Fresh>) -> Result<Option<SendId>, Damaged> {
    let link = match fresh.map(|it| (it.before.get(), it.line)) {
        Some((Some(in_this_entry), _)) => return Ok(Some(in_this_entry.id)),
        Some((None, Line(last))) => cx.tables.get_hashed::<InLineKey>(last)?,
        None => cx.tables.get(&InLineKey::Before(id))?,
    };
    Ok(link.map(|it| it.send))
}
