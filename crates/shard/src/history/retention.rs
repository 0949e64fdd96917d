//! Takes old spans off a shard: those that have expired, and those that the archive has.

use std::time::Duration;

use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::commits::{Extent, Relocation, Span};
use twinrun_proto::disk::Damaged;
use twinrun_proto::retention::Retention;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::{Sealed, ShardId, TimelineId, Timestamp};

use super::{Writer, feed, spans};
use crate::context::{Context, Halt};
use crate::rows::{OpenPageKey, PageId, Phase, PoliciesKey, SalvageKey, SpanKey, SplittingKey};
use crate::tables::Tables;

/// What is to be done about one origin's pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Due {
    /// Counting takes many steps.
    pub counts: bool,
    closes: bool,
    expires: bool,
}

/// The time, and what a policy makes of it.
#[derive(Clone, Copy)]
struct Schedule {
    now: Timestamp,
    span_period: Duration,
    keep: Option<Duration>,
}

/// Bounds the rows that one entry deletes after a policy has been shortened.
const EXPIRED_AT_ONCE: usize = 256;

impl Schedule {
    /// `None` if history never leaves the disks.
    fn new(retention: Retention, now: Timestamp) -> Option<Self> {
        let seconds = |count: u32| Duration::from_secs(count.into());
        let span_period = seconds(retention.history_period_s()?);
        Some(Self { now, span_period, keep: retention.history_expires_after_s().map(seconds) })
    }

    fn has_expired(self, span: &Span) -> bool {
        self.keep.is_some_and(|keep| self.now - span.newest > keep)
    }

    fn due(self, tables: &mut Tables, shard: ShardId, extent: &Extent) -> Result<Due, Damaged> {
        let counts = spans::has_uncounted(tables, extent)?;
        let has_pages = extent.open_from < extent.counted;
        // No more pages come from an ancestor.
        let is_ripe = match extent.origin == shard {
            true if self.now - extent.opened_at < self.span_period => false,
            true => has_pages || tables.get(&OpenPageKey)?.is_some_and(|it| !it.commits.is_empty()),
            false => has_pages,
        };
        let expires = oldest_span(tables, extent)?.is_some_and(|span| self.has_expired(&span));
        Ok(Due { counts, closes: is_ripe && !counts, expires })
    }
}

/// What [`tend`] would do now under this policy, if anything.
pub fn due(
    tables: &mut Tables,
    shard: ShardId,
    retention: Retention,
    now: Timestamp,
) -> Result<Option<Due>, Damaged> {
    // This spares most shards the rest.
    if retention.history_period_s().is_none() {
        return Ok(None);
    }
    let Some(schedule) = schedule(tables, retention, now)? else { return Ok(None) };
    let mut most = Due::default();
    for extent in settled_extents(tables, shard)? {
        most = most.max(schedule.due(tables, shard, &extent)?);
    }
    Ok(Some(most).filter(|it| *it != Due::default()))
}

/// Counts pages, closes spans and expires them, as far as each is due.
///
/// The time is that of two machines, and the replica's own policy must agree with the leader's. So
/// nothing that is wrong with the leader can expire a commit more than some seconds early.
pub fn tend(
    cx: &mut Context,
    writer: &mut Writer,
    retention: Retention,
    time: WitnessedTime,
) -> Result<(), Halt> {
    let (shard, now) = (cx.entry.shard, time.get().ok_or(Halt::Void("an unwitnessed time"))?);
    let Some(schedule) = schedule(cx.tables, retention, now)? else { return Ok(()) };
    for mut extent in settled_extents(cx.tables, shard)? {
        let due = schedule.due(cx.tables, shard, &extent)?;
        if due.counts {
            spans::count(cx.tables, &mut extent, now)?;
        } else if due.closes {
            if extent.origin == shard {
                writer.close_page(cx)?;
                writer.flush(cx);
                extent = cx.tables.extent(shard)?;
            }
            spans::close(cx.tables, &mut extent, now)?;
        }
        let from = PageId { shard: extent.origin, number: extent.kept_from };
        let oldest = cx.tables.spans(from, if due.expires { EXPIRED_AT_ONCE } else { 0 })?;
        for span in oldest.iter().take_while(|span| schedule.has_expired(span)) {
            if span.archived_by.is_none() {
                drop_rows(cx.tables, &mut extent, span)?;
            }
            cx.tables.remove(&SpanKey::of(span))?;
            (extent.kept_from, extent.newest_expired) = (span.end, span.newest);
        }
        cx.tables.set_extent(&extent)?;
    }
    Ok(())
}

pub fn relocate(cx: &mut Context, sealed: Sealed<Relocation>) -> Result<AdminAnswer, Damaged> {
    let extents = settled_extents(cx.tables, cx.entry.shard)?;
    let is_done = match sealed.open().filter(|_| !extents.is_empty()) {
        Some(Relocation::Archived { span, timeline }) => {
            archive(cx.tables, extents, span, timeline)?
        }
        Some(Relocation::Merged { parts, index, timeline }) => {
            match Span::merged(&parts, index, timeline) {
                Some(merged) => merge(cx.tables, &parts, merged)?,
                None => false,
            }
        }
        None => false,
    };
    Ok(match is_done {
        true => AdminAnswer::Done,
        false => AdminAnswer::Refused("that history has changed, or its shard is splitting".into()),
    })
}

/// Spans go strictly in order, those of ancestors first. So all that precedes an archived commit of
/// an entity is archived too, and a reader never has to come back to the disks.
fn archive(
    tables: &mut Tables,
    extents: Vec<Extent>,
    span: Span,
    timeline: TimelineId,
) -> Result<bool, Damaged> {
    for mut extent in extents {
        if extent.local_from < extent.counted || spans::has_uncounted(tables, &extent)? {
            let next = PageId { shard: extent.origin, number: extent.local_from };
            if tables.span_at(next)? != Some(span) {
                break;
            }
            let page_before = extent.last_dropped;
            drop_rows(tables, &mut extent, &span)?;
            tables.set_span(&Span { page_before, archived_by: Some(timeline), ..span })?;
            tables.set_extent(&extent)?;
            return Ok(true);
        }
    }
    Ok(false)
}

fn merge(tables: &mut Tables, parts: &[Span], merged: Span) -> Result<bool, Damaged> {
    let found = tables.spans(PageId { shard: merged.origin, number: merged.first }, parts.len())?;
    let is_current = found == parts && parts.iter().all(|part| part.archived_by.is_some());
    if is_current {
        parts.iter().try_for_each(|part| tables.remove(&SpanKey::of(part)))?;
        tables.set_span(&merged)?;
    }
    Ok(is_current)
}

fn drop_rows(tables: &mut Tables, extent: &mut Extent, span: &Span) -> Result<(), Damaged> {
    let last = PageId { shard: span.origin, number: span.end - 1 };
    extent.last_dropped = feed::seal_of(tables, last, usize::MAX)?;
    (extent.local_from, extent.newest_dropped) = (span.end, span.newest);
    tables.sum.replace(span.seal.0, 0);
    Ok(())
}

/// A change of policy reaches the leader's view and the shard's rows at different times, and the
/// longer holds.
fn schedule(
    tables: &mut Tables,
    leaders: Retention,
    now: Timestamp,
) -> Result<Option<Schedule>, Damaged> {
    let logged = tables.get(&PoliciesKey)?.and_then(|it| Schedule::new(it.retention, now)?.keep);
    let longer = |it: Schedule| Schedule { keep: it.keep.zip(logged).map(|(a, b)| a.max(b)), ..it };
    Ok(Schedule::new(leaders, now).map(longer))
}

fn oldest_span(tables: &mut Tables, extent: &Extent) -> Result<Option<Span>, Damaged> {
    tables.span_at(PageId { shard: extent.origin, number: extent.kept_from })
}

/// Oldest first. There are none while pages may be on their way to a child, as it must get them all.
pub fn settled_extents(tables: &mut Tables, shard: ShardId) -> Result<Vec<Extent>, Damaged> {
    if tables.layout()?.owned.is_none()
        || tables.get(&SplittingKey)?.is_some_and(|it| it.phase != Phase::Adopted)
        || tables.get(&SalvageKey)?.is_some_and(|it| it.is_under_way)
    {
        return Ok(Vec::new());
    }
    spans::origins(tables, shard)?.into_iter().map(|origin| tables.extent(origin)).collect()
}
