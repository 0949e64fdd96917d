//! Answers questions about past commits. They are items in the log, like reads.

use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::commits::{
    ColdAsk, DeletedEntities, Extent, FeedAsk, FeedPosition, HistoryAsk, HistoryPart, PastAsk,
    Scan, SpanList, SpansAsk,
};
use twinrun_proto::disk::Damaged;
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, Sealed, Timestamp};

use super::gathered::Gathered;
use super::page::Commit;
use super::reader::{Position, latest};
use super::retention::settled_extents;
use super::{feed, protocol_5, time_index, undone};
use crate::context::Context;
use crate::rows::{PageId, UndoneKey};
use crate::tables::Tables;

pub fn past_commits(cx: &mut Context, asked: PastAsk) -> Result<AdminAnswer, Damaged> {
    match asked {
        PastAsk::History(asked) if !cx.layout().owns(&asked.entity) => Ok(moving()),
        PastAsk::History(asked) => history_part(cx, asked),
        PastAsk::Feed(_) if undone::may_be_unmarked(cx)? => Ok(AdminAnswer::Refused(
            "the feed waits until `twinrun recover` has found which commits stand; if that command \
             has ended, run it again"
                .into(),
        )),
        PastAsk::Feed(asked) => feed_part(cx, asked),
        PastAsk::Deleted(asked) => deleted_among(cx, asked),
        PastAsk::Erasable => Ok(AdminAnswer::Erasable(Sealed::new(cx.tables.erasable()?))),
        PastAsk::Spans(asked @ SpansAsk { origin, page, limit }) => {
            let spans = cx.tables.spans(PageId { shard: origin, number: page }, limit.into())?;
            let extents = settled_extents(cx.tables, cx.entry.shard)?;
            Ok(AdminAnswer::Spans(Sealed::new(SpanList { asked, spans, extents })))
        }
    }
}

fn deleted_among(cx: &mut Context, asked: Vec<Entity>) -> Result<AdminAnswer, Damaged> {
    let mut deleted = Vec::new();
    for entity in &asked {
        if !cx.layout().owns(entity) {
            return Ok(moving());
        } else if cx.tables.is_deleted(entity)? {
            deleted.push(entity.clone());
        }
    }
    Ok(AdminAnswer::Deleted(Sealed::new(DeletedEntities { asked, deleted })))
}

pub fn is_wanted(asked: &HistoryAsk, commit: &Commit) -> bool {
    commit.version <= asked.through && asked.before.is_none_or(|time| commit.at < time)
}

fn history_part(cx: &mut Context, asked: HistoryAsk) -> Result<AdminAnswer, Damaged> {
    let HistoryAsk { entity, limit, .. } = &asked;
    let mut found = Gathered::with_room((*limit).max(1));
    // A leader charges nothing for this question, so it must read no page.
    let start = match asked.through == 0 && cx.entry.version >= Version::UNSEARCHED_EMPTY_HISTORY {
        true => Err(0),
        false => latest(cx.tables, entity, |it| is_wanted(&asked, it))?,
    };
    let missing_through = match start {
        Ok(start) => {
            let next = found.walk(cx.tables, entity, start)?;
            let Position { version, page: PageId { shard: origin, number: page } } = start;
            let (shard, extent) = (cx.entry.shard, cx.tables.extent(origin)?);
            match found.commits.last() {
                Some(oldest) => next.is_none().then_some(oldest.version - 1),
                None if page < extent.kept_from => Some(version),
                None if page < extent.local_from => {
                    return Ok(cold(ColdAsk::History { asked, shard, version, origin, page }));
                }
                None => return Ok(not_kept()),
            }
        }
        Err(version) => Some(version),
    };
    let commits = found.commits;
    Ok(AdminAnswer::History(Sealed::new(HistoryPart { asked, commits, missing_through })))
}

fn feed_part(cx: &mut Context, asked: FeedAsk) -> Result<AdminAnswer, Damaged> {
    let (tables, shard, since) = (&mut *cx.tables, cx.entry.shard, asked.filter.since);
    let seek =
        if cx.entry.version >= Version::TIME_INDEX { time_index::seek } else { protocol_5::seek };
    let extent = tables.extent(shard)?;
    let start = match asked.from {
        FeedPosition::START if since > extent.newest_dropped => {
            FeedPosition { page: seek(tables, shard, since)?.page.max(extent.local_from), read: 0 }
        }
        FeedPosition::START if since > extent.newest_expired => {
            seek_archived(tables, extent, since)?
        }
        from => from,
    };
    let owned = feed::slots(tables)?;
    let mut undone = tables.get(&UndoneKey)?.unwrap_or_default();
    undone.retain(|it| start < it.places.end);
    if start.page >= extent.local_from {
        let part = feed::part(tables, shard, (asked, start), owned, &undone)?;
        return Ok(part.map_or_else(not_kept, |part| AdminAnswer::Feed(Sealed::new(part))));
    }
    Ok(match tables.span_at(PageId { shard, number: start.page })? {
        Some(span) if span.first <= start.page => {
            let scan = match undone.is_empty() {
                true => Scan::Feed { asked, owned },
                false => Scan::FeedBesideUndone { asked, owned, undone },
            };
            cold(ColdAsk::Scan { span, start, scan })
        }
        _ => AdminAnswer::NotFound(
            "the retention policy has expired commits that were asked for".into(),
        ),
    })
}

/// The start of the first archived span that has a commit from this time on.
pub fn seek_archived(
    tables: &mut Tables,
    extent: Extent,
    time: Timestamp,
) -> Result<FeedPosition, Damaged> {
    let early = time_index::bisect(extent.local_from - extent.kept_from, |nth| {
        let page = PageId { shard: extent.origin, number: extent.kept_from + nth };
        Ok(tables.span_at(page)?.is_some_and(|span| span.newest < time))
    })?;
    Ok(FeedPosition { page: extent.kept_from + early, read: 0 })
}

pub fn cold(ask: ColdAsk) -> AdminAnswer {
    AdminAnswer::Cold(Box::new(Sealed::new(ask)))
}

// Verdicts cover these two texts, so they must not change.
pub fn moving() -> AdminAnswer {
    AdminAnswer::Refused("the entity is moving to another shard".into())
}

pub fn not_kept() -> AdminAnswer {
    AdminAnswer::NotFound("the cursor names a commit that is not kept".into())
}
