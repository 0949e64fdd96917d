//! Keeps the entries of indexes, and knows whether every entity has its own.
//!
//! | Where | What |
//! | --- | --- |
//! | A commit | The entries that its copies have derived from the new state, and attested with it |
//! | The state row | The same. So the next commit knows which rows to delete, and reads none. |
//! | The ordered table | A row for each entry, which is written only together with its state row |
//! | The store's names | The indexes that each entity has its entries in |
//! | The book | A [`Coverage`] for each index, up to which those names have been checked |
//!
//! A commit that leaves an entity without its entries moves the coverage back to it, and only a
//! [check](IndexStep::Check) on each replica moves it on. So nobody's word makes an index complete.

mod coverage;
mod lookup;

use twinrun_proto::Entity;
use twinrun_proto::disk::Damaged;
use twinrun_proto::index::entries::{Derived, Kept, kept_after};
use twinrun_proto::request::RecordRef;

pub use self::coverage::CheckFetch;
pub(crate) use self::coverage::doubt_coverage;
pub use self::lookup::LookupFetch;
use crate::context::Context;
use crate::entry::IndexStep;
use crate::output::Answer;
#[cfg(doc)]
use crate::rows::Coverage;
use crate::tables::State;

pub(crate) fn step(cx: &mut Context, step: IndexStep) -> Result<(), Damaged> {
    match step {
        IndexStep::Lookup(question) => {
            match question.state(cx.tables) {
                // The entry will be applied again. It goes on now, so that it misses the rows of all its
                // lookups at once, and is not put off for each.
                Err(_) if cx.tables.has_missed() => {}
                listed => cx.output.answer(Answer::Listed(listed?)),
            }
            Ok(())
        }
        IndexStep::Check(check) => coverage::check(cx, &check),
    }
}

/// Call this before a state row gets this record, whose commit has these entries.
#[inline]
pub(crate) fn note_write(
    cx: &mut Context,
    entity: &str,
    state: &mut State,
    record: RecordRef,
    entries: &[u8],
) -> Result<(), Damaged> {
    if entries.is_empty() && state.kept_entries.is_empty() && cx.tables.indexed_types()?.is_empty()
    {
        return Ok(());
    }
    replace_entries(cx, entity, state, record, entries)
}

#[inline(never)]
fn replace_entries(
    cx: &mut Context,
    entity: &str,
    state: &mut State,
    record: RecordRef,
    entries: &[u8],
) -> Result<(), Damaged> {
    let derived = Vec::from_iter(Derived::all(Entity::kind_of(entity), entries));
    let kept = kept_after(&state.kept_entries, record, &derived);
    cx.tables.replace_index_rows(entity, Kept::read(&state.kept_entries), Kept::read(&kept));
    if !record.is_deleted() {
        coverage::note_commit(cx, entity, &derived, Kept::read(&kept).ids)?;
    }
    state.kept_entries = kept;
    Ok(())
}

/// Call this before a state row is marked as deleted other than by a commit.
pub(crate) fn erase_entries(cx: &mut Context, entity: &str, state: &mut State) {
    let kept = std::mem::take(&mut state.kept_entries);
    cx.tables.replace_index_rows(entity, Kept::read(&kept), Kept::default());
}
