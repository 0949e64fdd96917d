//! Records which leader logged which part of the feed, so that two copies can be compared without their pages.
//!
//! Two logs that both have entries of one leader are equal up to the last of those.

use twinrun_proto::commits::FeedPosition;
use twinrun_proto::disk::Damaged;
use twinrun_proto::version::Version;

use super::feed;
use crate::context::Context;
use crate::rows::{FeedTerm, FeedTermsKey};
use crate::tables::Tables;

/// A copy that is more leaders behind than this can only be compared by its pages.
const KEPT_TERMS: usize = 64;

/// Comes before a term's first change of the open page, which may be to close it.
#[cold]
pub(super) fn note_change(cx: &mut Context) -> Result<(), Damaged> {
    if cx.entry.version < Version::UNFED_UNDONE_COMMITS {
        return Ok(());
    }
    let mut slot = cx.tables.open(&FeedTermsKey)?;
    let terms = slot.row.get_or_insert_default();
    if terms.last().is_none_or(|last| last.term != cx.entry.term) {
        let end = feed::end(cx.tables)?;
        terms.last_mut().into_iter().for_each(|last| last.end = end);
        terms.drain(..terms.len().saturating_sub(KEPT_TERMS - 1));
        terms.push(FeedTerm { term: cx.entry.term, began: cx.entry.at, end });
        cx.tables.save(&slot);
    }
    Ok(())
}

/// Oldest first. The open page must have been flushed.
pub fn until_now(tables: &mut Tables) -> Result<Vec<FeedTerm>, Damaged> {
    let (mut terms, end) = (tables.get(&FeedTermsKey)?.unwrap_or_default(), feed::end(tables)?);
    terms.last_mut().into_iter().for_each(|last| last.end = end);
    Ok(terms)
}

/// The place up to which this shard's feed is that of the log which had these terms.
pub fn end_of_shared(tables: &mut Tables, theirs: &[FeedTerm]) -> Result<FeedPosition, Damaged> {
    let shared = until_now(tables)?.into_iter().filter_map(|own| {
        let same = theirs.iter().find(|it| (it.term, it.began) == (own.term, own.began))?;
        Some(own.end.min(same.end))
    });
    Ok(shared.max().unwrap_or(FeedPosition::START))
}
