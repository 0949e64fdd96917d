//! Makes a sender forget how a send ended, if its receiver is to run that send again.
//!
//! A sender that misses a cut's marker is copied later than its receiver. It may by then have logged a
//! receipt or a report for a send that is still queued in the receiver's copy, and that can now end otherwise.
//! The same holds for the queue of a receiver that has lost commits in a forced recovery.

use twinrun_proto::ShardId;
use twinrun_proto::dated::KeyId;
use twinrun_proto::disk::Damaged;

use super::progress::{is_pending, sends_of};
use super::{Control, Outbox};
use crate::context::Context;
use crate::output::SendNote;
use crate::rows::{Outstanding, OutstandingKey, QueuedKey, UndeliveredKey, UnendedSend};

const SENDS_PER_MESSAGE: usize = 64;

/// Names a recovered shard's queued sends, ahead of any bounce of them. Every shard is told, as this one
/// may have lost the splits that moved their senders.
pub fn announce(cx: &mut Context, outbox: &mut Outbox, shards: u16) -> Result<(), Damaged> {
    let queued = cx.tables.all_applied::<QueuedKey>()?;
    let own = queued.iter().filter(|it| cx.layout().owns(&it.send.to));
    let unended = Vec::from_iter(own.filter_map(UnendedSend::of));
    for sends in unended.chunks(SENDS_PER_MESSAGE) {
        for to in (0..shards.max(cx.layout().routes.count())).map(ShardId) {
            Control::Unended(sends.to_vec()).send(cx, outbox, to)?;
        }
    }
    Ok(())
}

pub fn reopen_own(cx: &mut Context, mut sends: Vec<UnendedSend>) -> Result<(), Damaged> {
    sends.retain(|it| cx.layout().owns(&it.send.from));
    sends.into_iter().try_for_each(|it| reopen(cx, it))
}

pub fn reopen(cx: &mut Context, unended: UnendedSend) -> Result<(), Damaged> {
    let UnendedSend { send, handler, idempotency_key } = unended;
    let key = OutstandingKey::from(send.id);
    // A forced recovery may have lost its commit, and then its position may be another send's.
    let made_by = cx.tables.sized_conclusion(KeyId::of(&send.from, &idempotency_key))?;
    let is_known = made_by.is_some_and(|(it, _)| sends_of(&it).any(|made| made == key));
    if is_known && !is_pending(cx.tables, key)? {
        cx.tables.remove(&UndeliveredKey(key))?;
        cx.tables.insert(&key, &Outstanding { send, handler });
        cx.output.note(SendNote::Outstanding(key));
    }
    Ok(())
}
