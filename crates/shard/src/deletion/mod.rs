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
mod rows;
mod search;

use twinrun_proto::audit::Operation;
use twinrun_proto::deletion::{HANDLER, NO_STATE, TOMBSTONE};
use twinrun_proto::disk::Damaged;
use twinrun_proto::outcome::{Commit, Ending, Outcome};
use twinrun_proto::request::Record;
use twinrun_proto::{Entity, Seal, Timestamp, TokenId, codec};

use self::due::Due;
pub(crate) use self::rows::erase_reply;
pub use self::search::Search;
use self::search::is_settled;
use crate::audit;
use crate::context::Context;
use crate::entry::Erasure;
use crate::history::Writer;
use crate::in_place::CommitRef;
use crate::rows::{Deletion, DeletionKey, ErasedKey, Layout, Links, LoanKey};
use crate::sends::{Control, Outbox};

/// Call this before a commit whose record is marked as deleted is added to the history.
#[cold]
pub(crate) fn begin(
    cx: &mut Context,
    outbox: &mut Outbox,
    (entity, token): (Entity, Option<&str>),
    commit: &CommitRef,
    links: &mut Links,
) -> Result<(), Damaged> {
    if commit.handler == HANDLER {
        links.clear();
        let token = token.and_then(TokenId::decoded);
        audit::record(cx, Operation::of_deletion(&entity, commit.record.version, token))?;
    }
    let deletion = Deletion { at: cx.entry.at.0, entity, version: commit.record.version };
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

/// Repeats a deletion that came after the cut which this cluster was restored to. No handler runs.
pub(crate) fn delete_again(
    cx: &mut Context,
    outbox: &mut Outbox,
    history: &mut Writer,
    entity: &Entity,
) -> Result<(), Damaged> {
    if !cx.layout().owns(entity) {
        // The message goes round until a split's child has adopted the slot.
        let Layout { routes, owned } = cx.layout();
        let next =
            if owned.is_some() { routes.shard_of(entity) } else { routes.slot_of(entity).root };
        return Control::DeleteAgain(entity.clone()).send(cx, outbox, next);
    }
    // A part that is on its way belongs to a call that has committed, so it must be stored first.
    let mut slot = cx.tables.open(&LoanKey(entity.as_str()))?;
    if let Some(loan) = &mut slot.row {
        loan.ends_in_deletion = true;
        cx.tables.save(&slot);
        return Ok(());
    }
    let (version, at) = cx.tables.record(entity)?.map(|it| (it.version, it.at)).unwrap_or_default();
    let record = Record::new(entity, version + 1, TOMBSTONE, at.max(cx.entry.at), NO_STATE.into());
    let (events, result, sends, effects, findings) = Default::default();
    let commit =
        Commit { record, handler: HANDLER.into(), events, result, sends, effects, findings };
    let outcome =
        codec::encode(&Outcome { ending: Ending::Commit(commit), calls: Seal::default() });
    let arena = bumpalo::Bump::new();
    let commit = CommitRef::of(&outcome, &arena).expect("it was just encoded");

    let located = cx.tables.locate(entity);
    let mut state = cx.tables.state(located)?;
    begin(cx, outbox, (entity.clone(), None), &commit, &mut state.links)?;
    history.append(cx, entity.as_str(), None, &commit, &mut state.links)?;
    cx.tables.replace_state(located, &state, commit.encoded_record);
    Ok(())
}
