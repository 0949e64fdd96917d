//! Makes a restored sender forget how a send ended, if its receiver is to run that send again.
//!
//! A sender that misses a cut's marker is copied later than its receiver. It may by then have logged a
//! receipt or a report for a send that is still queued in the receiver's copy, and that can now end otherwise.

use twinrun_proto::dated::KeyId;
use twinrun_proto::disk::Damaged;

use super::progress::{is_pending, sends_of};
use crate::context::Context;
use crate::output::SendNote;
use crate::rows::{Outstanding, OutstandingKey, UndeliveredKey, UnendedSend};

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
