//! Answers questions about past commits. They are items in the log, like reads.

use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::commits::{FeedAsk, FeedPart, FeedPosition, HistoryAsk, HistoryPart, PastAsk};
use twinrun_proto::disk::Damaged;
use twinrun_proto::version::Version;
use twinrun_proto::{Sealed, Timestamp};

use super::gathered::Gathered;
use super::page::Commit;
use super::reader::latest;
use super::{feed, protocol_5, time_index};
use crate::context::Context;

pub fn past_commits(cx: &mut Context, asked: PastAsk) -> Result<AdminAnswer, Damaged> {
    match asked {
        PastAsk::History(asked) if !cx.layout().owns(&asked.entity) => Ok(moving()),
        PastAsk::History(asked) => history_part(cx, asked),
        PastAsk::Feed(asked) => feed_part(cx, asked),
    }
}

fn history_part(cx: &mut Context, asked: HistoryAsk) -> Result<AdminAnswer, Damaged> {
    let HistoryAsk { entity, through, before, limit } = &asked;
    let is_wanted = |it: &Commit| it.version <= *through && before.is_none_or(|time| it.at < time);
    let mut found = Gathered::with_room((*limit).max(1));
    let missing_through = match latest(cx.tables, entity, is_wanted)? {
        Ok(start) => {
            let next = found.walk(cx.tables, entity, start)?;
            let Some(oldest) = found.commits.last() else { return Ok(not_kept()) };
            next.is_none().then_some(oldest.version - 1)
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
    let start = match asked.from {
        FeedPosition::START if since > Timestamp(0) => seek(tables, shard, since)?,
        from => from,
    };
    let mut found = Gathered::with_room(asked.limit);
    let Some((next, is_at_end)) = feed::scan(tables, shard, start, &asked.filter, &mut found)?
    else {
        return Ok(not_kept());
    };
    let from_mark = feed::mark(tables, shard, asked.from)?;
    let next_mark = if next == asked.from { from_mark } else { feed::mark(tables, shard, next)? };
    let (commits, owned) = (found.commits, feed::slots(tables)?);
    let part = FeedPart { asked, from_mark, commits, next, next_mark, is_at_end, owned };
    Ok(AdminAnswer::Feed(Sealed::new(part)))
}

// Verdicts cover these two texts, so they must not change.
pub fn moving() -> AdminAnswer {
    AdminAnswer::Refused("the entity is moving to another shard".into())
}

pub fn not_kept() -> AdminAnswer {
    AdminAnswer::NotFound("the cursor names a commit that is not kept".into())
}
