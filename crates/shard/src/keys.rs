//! Items about an idempotency key that run no handler.

use twinrun_proto::disk::Damaged;
use twinrun_proto::proof::{Concluded, Conclusion, End, Underway, Unused};
use twinrun_proto::request::Cancellation;
use twinrun_proto::{Entity, InvocationId, Seal};

use crate::context::{Context, Halt, ensure};
use crate::output::Answer;
use crate::rows::{DelegationKey, Uncancelled, UncancelledKey};
use crate::{replies, sends};

pub fn recall(
    cx: &mut Context,
    entity: Entity,
    id: InvocationId,
    nonce: Seal,
) -> Result<(), Damaged> {
    let answer = match replies::recall(cx, &entity, id)? {
        Some(conclusion) => {
            let root = entity.shard(cx.entry.shape.shards);
            let sends = sends::progress(cx.tables, root, &conclusion)?;
            Answer::Concluded(entity, Concluded { id, conclusion, sends })
        }
        None => Answer::Unused(Unused { id, nonce }),
    };
    cx.output.answer(answer);
    Ok(())
}

/// A cancelled key has an ID row like any other, so whatever keeps an ID from running twice keeps
/// this one from running at all: through failovers, splits, backups and restores.
pub fn cancel(cx: &mut Context, cancellation: Cancellation) -> Result<(), Halt> {
    ensure(cancellation.is_intact(), "a damaged cancellation")?;
    let (id, entity) = (cancellation.id(), cancellation.entity);
    ensure(cx.layout().owns(&entity), "another shard's entity")?;
    if is_suspended(cx, &entity, id)? {
        let slot = cx.tables.open(&UncancelledKey(&entity))?;
        cx.tables.replace(&slot, Some(&Uncancelled { entity }));
        cx.output.answer(Answer::Underway(Underway { id }));
        return Ok(());
    }
    let mut delegation = cx.tables.open(&DelegationKey(id))?;
    if let Some(row) = &mut delegation.row {
        row.is_uncancelled = true;
        cx.tables.save(&delegation);
        cx.output.answer(Answer::Underway(Underway { id }));
        return Ok(());
    }
    if cx.tables.conclusion(id)?.is_none() {
        let (attempts, (request, orphans)) = (cx.tables.clear_strikes(id)?, Default::default());
        let conclusion = Conclusion { request, attempts, end: End::Cancelled, orphans };
        cx.tables.insert_conclusion(&entity, id, &conclusion, None);
    }
    Ok(recall(cx, entity, id, Seal::default())?)
}

pub fn is_suspended(cx: &mut Context, entity: &Entity, id: InvocationId) -> Result<bool, Damaged> {
    let suspended = cx.tables.hold(entity)?.and_then(|hold| hold.suspended);
    Ok(suspended.is_some_and(|it| it.request.subject.id() == id))
}
