//! Drops stored replies. An ID's row is never deleted, so its key never runs again.
//!
//! A row names neither its entity nor its time. So a commit's row is found through the history, and
//! is rewritten. Until then, and for a decline for good, the reply is withheld when it is asked for.

use twinrun_proto::commits::Cause;
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::proof::{Conclusion, End};
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, InvocationId, codec};

use crate::context::Context;
use crate::history::Commit;
use crate::rows::{DeletionKey, IdRow, Refused, ReplyHorizonKey};

/// Stores how a client's invocation ended without a commit.
pub fn store_refusal(
    cx: &mut Context,
    entity: &Entity,
    id: InvocationId,
    conclusion: &Conclusion,
) -> Result<(), Damaged> {
    let mut refused = None;
    if cx.entry.version >= Version::SECOND && has_text(&conclusion.end) {
        let version = cx.tables.state(cx.tables.locate(entity))?.version;
        refused = Some(Refused { version, at: cx.entry.at });
    }
    cx.tables.insert_conclusion(entity, id, conclusion, refused);
    Ok(())
}

/// The stored conclusion, without its reply if that may no longer be given.
pub fn recall(
    cx: &mut Context,
    entity: &Entity,
    id: InvocationId,
) -> Result<Option<Conclusion>, Damaged> {
    let Some(conclusion) = cx.tables.conclusion(id)? else { return Ok(None) };
    let (version, is_old) = match conclusion.end {
        End::Committed { version, .. } => (version, false),
        ref end if has_text(end) => {
            let row = cx.tables.get_raw(Table::Ids, &id.0)?.unwrap_or_default();
            let horizon = cx.tables.get(&ReplyHorizonKey)?.unwrap_or_default();
            let refused = IdRow::refused(IdRow::split(&row)?.1);
            refused.map_or((0, false), |it| (it.version, it.at < horizon))
        }
        _ => return Ok(Some(conclusion)),
    };
    let is_gone = is_old || cx.tables.get(&DeletionKey(entity))?.is_some_and(|it| version < it);
    Ok(Some(if is_gone { dropped(conclusion) } else { conclusion }))
}

/// Rewrites the rows of those of these commits that clients invoked on this shard's entities.
pub fn drop_all<'a>(
    cx: &mut Context,
    commits: impl Iterator<Item = &'a Commit<'a>>,
) -> Result<(), Damaged> {
    let invoked = |commit: &Commit| {
        let cause = Cause::parse(commit.cause()?, commit.entity);
        let is_own = cause.origin.is_none_or(|origin| origin == commit.entity);
        let id = || InvocationId::of_name(commit.entity, cause.idempotency_key);
        (is_own && cx.layout().owns_name(commit.entity)).then(|| (id(), commit.version))
    };
    let ids: Vec<_> = commits.filter_map(invoked).collect();
    cx.tables.warm(Table::Ids, ids.iter().map(|(id, _)| &id.0[..]));
    for (id, commit) in ids {
        let Some(row) = cx.tables.get_raw(Table::Ids, &id.0)? else { continue };
        let (conclusion, tail) = IdRow::split(&row)?;
        // A timer's commit names the key that set the timer, whose own commit is another.
        if matches!(conclusion.end, End::Committed { version, .. } if version == commit) {
            let stub = [&codec::encode(&dropped(conclusion))[..], tail].concat();
            cx.tables.replace_bytes(Table::Ids, &id.0, Some(&row), Some(&stub));
        }
    }
    Ok(())
}

fn has_text(end: &End) -> bool {
    matches!(end, End::Declined { .. } | End::Failed { .. })
}

fn dropped(conclusion: Conclusion) -> Conclusion {
    let has_committed = matches!(conclusion.end, End::Committed { .. });
    Conclusion { end: End::Dropped { has_committed }, ..conclusion }
}
