//! Tells a child that is filled by a copy about the history that has left its parent's disks.
//!
//! Such a child gets only the pages that the parent still has, and counts those into spans of its own.
//! Without the parent's archived spans, it would have no way to its entities' earlier commits.

use twinrun_proto::ShardId;
use twinrun_proto::commits::Extent;
use twinrun_proto::disk::{Damaged, Table};

use crate::context::Context;
use crate::rows::{ExtentKey, Inheritance, InheritanceKey, PageId, SpanKey};
use crate::sends::{ArchivedSpans, Control, Outbox};

/// This many take a small part of a batch.
const SPANS_PER_MESSAGE: usize = if cfg!(test) { 2 } else { 1024 };

/// For a child that has deleted its rows. The parent moves no more history until the child has its slots.
pub(super) fn send(cx: &mut Context, outbox: &mut Outbox, child: ShardId) -> Result<(), Damaged> {
    for extent in Vec::from_iter(cx.tables.all::<ExtentKey>()?) {
        let mut first = 0;
        loop {
            let from = PageId { shard: extent.origin, number: first };
            let mut spans = cx.tables.spans(from, SPANS_PER_MESSAGE)?;
            spans.retain(|span| span.archived_by.is_some());
            let next = spans.last().map(|last| last.end).filter(|end| *end < extent.local_from);
            let message = Box::new(ArchivedSpans { extent, first, spans });
            Control::ArchivedSpans(message).send(cx, outbox, child)?;
            let Some(next) = next else { break };
            first = next;
        }
    }
    Ok(())
}

pub(super) fn take(
    cx: &mut Context,
    parent: ShardId,
    ArchivedSpans { extent, first, spans }: ArchivedSpans,
) -> Result<(), Damaged> {
    if cx.layout().owned.is_some()
        || cx.tables.get(&InheritanceKey)? != Some(Inheritance::From(parent))
    {
        return Ok(());
    }
    let local =
        PageId { shard: extent.origin, number: cx.tables.extent(extent.origin)?.local_from };
    // Rows that the child has dropped cannot come back, as only some stores still have them. And if it
    // has lost the commits that deleted its rows, hiding those would leave them in its sum.
    if extent.local_from < local.number
        || extent.local_from > local.number
            && cx.tables.get_raw(Table::History, &local.key())?.is_some()
    {
        return Ok(());
    }
    for span in cx.tables.spans(PageId { shard: extent.origin, number: first }, usize::MAX)? {
        cx.tables.remove(&SpanKey::of(&span))?;
    }
    spans.iter().try_for_each(|span| cx.tables.set_span(span))?;
    let (open_sum, open_bytes) = Default::default();
    let Extent { local_from, newest_dropped: newest_closed, .. } = extent;
    let (open_from, counted) = (local_from, local_from);
    cx.tables.set_extent(&Extent {
        open_from,
        counted,
        newest_closed,
        open_sum,
        open_bytes,
        ..extent
    })
}
