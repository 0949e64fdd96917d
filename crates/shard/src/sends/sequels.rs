//! Tells a [search](crate::call_search) which invocations the waiting sends go back to.
//!
//! No history shows a send that has yet to run, and the commit that made it may be lost.

use bytes::Bytes;
use twinrun_proto::Timestamp;
use twinrun_proto::atomic::search::{SearchAnswer, Sequel};
use twinrun_proto::commits::Cause;
use twinrun_proto::disk::{Damaged, Row};
use twinrun_proto::stream::{Content, PendingSend};

use super::Control;
use super::disowned::is_disowned;
use super::forwarding::may_lack_commit;
use crate::context::Context;
use crate::rows::{BatchKey, BookKey, Key, Queued, QueuedKey, Unacknowledged};

/// Bounds an answer's size, and how long it keeps the replicas from their other work.
const SENDS_AT_ONCE: usize = 2048;
const ROWS_AT_ONCE: usize = 64;

/// Each send with the time since which it waits.
type Waiting = Vec<(Timestamp, PendingSend)>;

/// Reads the queue and then the streams, which is the way that a bounce takes.
pub fn waiting_sequels(
    cx: &mut Context,
    since: Timestamp,
    mut after: Bytes,
) -> Result<SearchAnswer, Damaged> {
    let (mut sequels, mut read) = (Vec::new(), 0);
    for prefix in [QueuedKey::PREFIX, BatchKey::PREFIX] {
        while after.first() <= Some(&prefix) {
            let first = [&after[..], &[0]].concat().max(vec![prefix]);
            let rows = cx.tables.book_between(&first[..]..&[prefix + 1][..], ROWS_AT_ONCE)?;
            if rows.is_empty() {
                break;
            }
            for row in rows {
                for (at, send) in sends_in(cx, &row)? {
                    let cause = Cause::of_send(&send, cx.entry.version).filter(|_| at >= since);
                    // The search counts the steps of atomic calls as their parts.
                    let cause = cause.filter(|_| !send.purpose.is_step_of_call());
                    sequels.extend(cause.and_then(|it| Sequel::of(it, at, send.to.as_str(), None)));
                    read += 1;
                }
                after = row.key;
                if read >= SENDS_AT_ONCE {
                    return Ok(SearchAnswer::Sends { sequels, next: Some(after) });
                }
            }
        }
    }
    Ok(SearchAnswer::Sends { sequels, next: None })
}

/// It leaves out the sends that a recovered parent has disowned, as those never run by themselves.
fn sends_in(cx: &Context, row: &Row) -> Result<Waiting, Damaged> {
    let of_queued = |Queued { send, since, parked, .. }| {
        Vec::from_iter((!parked.as_ref().is_some_and(may_lack_commit)).then_some((since, send)))
    };
    if row.key[0] == QueuedKey::PREFIX {
        let queued = QueuedKey::decode(&row.value)?;
        // The rows of a split's other half are only in some replicas' stores.
        let is_own = match cx.layout().owned {
            Some(_) => cx.layout().owns(&queued.send.to),
            None => queued.id.stream.to == cx.entry.shard,
        };
        return Ok(if is_own { of_queued(queued) } else { Vec::new() });
    }
    let Unacknowledged { batch, since, .. } = BatchKey::decode(&row.value)?;
    if let Content::Control(message) = &batch.content
        && let Control::Forward(queued) = Control::decode(message)?
    {
        return Ok(of_queued(*queued));
    }
    let sends = batch.sends().flatten().filter(|(_, send)| !is_disowned(send));
    Ok(sends.map(|(_, send)| (since, send)).collect())
}
