//! Finds the commits that only a recovered parent has, so that its feed gives none of them.
//!
//! The recovery may have committed the last entries of a leader that was cut off, and the parent may have
//! gone on before it learnt of its child. The child keeps its own rows, which undoes the parent's commits
//! to its entities from the place where their two copies of the parent's pages part.
//!
//! The [terms](super::terms) of the two copies show that place. Their last pages are compared too, as
//! release 0.5 recorded no terms.

use std::ops::Range;

use twinrun_proto::commits::{FeedPosition, Undone};
use twinrun_proto::disk::Damaged;
use twinrun_proto::version::Version;
use twinrun_proto::{Seal, ShardId};

use super::page::Commit;
use super::reader::page;
use crate::context::Context;
use crate::rows::{CallPauseKey, PageId, UndoneKey, UnsettledReleaseKey};
use crate::tables::Tables;

/// As many as fit one message with ease. If the copies share no commit on them, all count as undone.
const COMPARED_PAGES: u64 = 128;

/// The number of each page, with a seal for each of its commits.
pub type LastCommits = Vec<(u64, Vec<Seal>)>;

/// A recovered shard may yet learn of a child until a search has found that each slot has one owner.
pub(super) fn may_be_unmarked(cx: &mut Context) -> Result<bool, Damaged> {
    Ok(cx.entry.version >= Version::UNFED_UNDONE_COMMITS
        && (cx.tables.get(&CallPauseKey)?.is_some_and(|it| it.lost_since.is_some())
            || cx.tables.get(&UnsettledReleaseKey)?.is_some()))
}

/// Those on this shard's pages before the one numbered `end`.
pub fn last_commits(cx: &mut Context, end: u64) -> Result<LastCommits, Damaged> {
    let (shard, numbers) = (cx.entry.shard, end.saturating_sub(COMPARED_PAGES)..end);
    numbers.map(|number| Ok((number, seals(cx.tables, PageId { shard, number })?))).collect()
}

/// For a child: the place after the last of its parent's commits that it has too.
pub fn end_of_shared(
    tables: &mut Tables,
    parent: ShardId,
    theirs: LastCommits,
) -> Result<FeedPosition, Damaged> {
    for (number, theirs) in theirs.into_iter().rev() {
        let own = seals(tables, PageId { shard: parent, number })?;
        let read = own.iter().zip(&theirs).take_while(|(own, theirs)| own == theirs).count();
        if read > 0 {
            return Ok(FeedPosition { page: number, read });
        }
    }
    Ok(FeedPosition::START)
}

/// Marks the commits in these places whose entities the shard no longer has.
pub fn mark(cx: &mut Context, places: Range<FeedPosition>) -> Result<(), Damaged> {
    let Some(owned) = cx.layout().owned else { return Ok(()) };
    let mut slot = cx.tables.open(&UndoneKey)?;
    slot.row
        .get_or_insert_default()
        .push(Undone { places, staying: (owned, cx.entry.shape.shards) });
    cx.tables.save(&slot);
    Ok(())
}

/// They cover only what an erasure keeps, as one copy may have been erased before the other.
fn seals(tables: &mut Tables, id: PageId) -> Result<Vec<Seal>, Damaged> {
    let seal = |it: &Commit| Seal::of(&(it.entity, it.version, it.at, it.handler));
    Ok(page(tables, id, |commits| commits.iter().map(seal).collect())?.unwrap_or_default())
}
