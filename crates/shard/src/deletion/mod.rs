//! Erases the past of deleted entities.
//!
//! | Step | What happens |
//! | --- | --- |
//! | The deletion commits | The entity's links are cut, and its replies are withheld. Every shard is told, as any may have its pages from a split, or its state from a loan. |
//! | [`Search`] | Later, each shard's leader looks through all its rows, for many deletions at once. So no index is kept for this. |
//! | [`Erasure::Rows`] | Each replica erases the rows that were found. It goes by its own list of deletions, so a leader cannot have a living entity erased. |
//! | [`Erasure::End`] | The deletions leave that list, and each replica purges its files of the rows' old versions. |
//!
//! What was in flight may commit on a deleted entity. Each such commit is erased in the same way.

mod due;
mod repeated;
mod rows;
mod search;

use twinrun_proto::audit::Operation;
use twinrun_proto::commits::Cause;
use twinrun_proto::deletion::HANDLER;
use twinrun_proto::disk::Damaged;
use twinrun_proto::{Entity, Timestamp, TokenId};

use self::due::Due;
pub(crate) use self::repeated::{HELD_TIMER, close_again, send_to_handler};
pub(crate) use self::rows::erase_reply;
pub use self::search::Search;
use self::search::is_settled;
use crate::audit;
use crate::context::Context;
use crate::entry::Erasure;
use crate::history::Writer;
use crate::in_place::CommitRef;
use crate::output::Note;
use crate::rows::{Deletion, DeletionKey, ErasedKey, Links};
use crate::sends::{Control, Outbox};

/// Call this before a commit whose record is marked as deleted is added to the history.
#[cold]
pub(crate) fn begin(
    cx: &mut Context,
    outbox: &mut Outbox,
    (entity, cause): (Entity, Option<Cause>),
    commit: &CommitRef,
    links: &mut Links,
) -> Result<(), Damaged> {
    if commit.handler == HANDLER {
        links.clear();
        if let Some(cause) = cause {
            cx.output.note(Note::Deleted(entity.clone(), cause.text(entity.as_str())));
        }
        let token = cause.and_then(|it| TokenId::decoded(it.token?));
        audit::record(
            cx,
            Operation::of_deletion(&entity, commit.record.version, token, cx.entry.version),
        )?;
    }
    await_erasure(cx, outbox, entity, commit.record.version)
}

fn await_erasure(
    cx: &mut Context,
    outbox: &mut Outbox,
    entity: Entity,
    version: u64,
) -> Result<(), Damaged> {
    let deletion = Deletion { at: cx.entry.at.0, entity, version };
    cx.tables.await_erasure(&deletion)?;
    // A child that these routes lack gets the row from its parent, as this message is ahead of `Rerouted`.
    let (own, message) = (cx.entry.shard, Control::Erase(deletion));
    let mut others = cx.layout().routes.shards().filter(|shard| *shard != own);
    others.try_for_each(|shard| message.send(cx, outbox, shard))
}

pub(crate) fn apply(cx: &mut Context, history: &mut Writer, item: Erasure) -> Result<(), Damaged> {
    match item {
        _ if !is_settled(cx.tables)? => {}
        Erasure::Rows { deletions, rows } => {
            let mut listed = Vec::new();
            for deletion in &deletions {
                listed.extend(cx.tables.get(&DeletionKey(deletion))?);
            }
            let due = Due::new(&listed);
            for (table, key) in rows {
                rows::erase(cx, history, &due, table, &key)?;
            }
        }
        Erasure::End(deletions) => {
            deletions.iter().try_for_each(|it| cx.tables.remove(&DeletionKey(it)))?;
            let slot = cx.tables.open(&ErasedKey)?;
            let later = Timestamp(slot.row.unwrap_or_default().0 + 1).max(cx.entry.at);
            cx.tables.replace(&slot, Some(&later));
        }
    }
    Ok(())
}
