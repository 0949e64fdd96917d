//! The questions that protocol 4 logged. Nobody asks them now, but a log that has one must replay to
//! the same verdict, and that covers the answer.

use bytes::Bytes;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::commits::protocol_4::{Commits, CommitsAsk, Scope};
use twinrun_proto::commits::{FeedFilter, FeedPosition};
use twinrun_proto::disk::Damaged;
use twinrun_proto::{Entity, Sealed, Timestamp, codec};

use super::answers::{moving, not_kept};
use super::feed;
use super::gathered::Gathered;
use super::reader::{Position, latest};
use crate::context::Context;

/// Where to go on, and whether that is the end. `None` if the question's `from` leads nowhere.
type Next = Option<(Bytes, bool)>;

pub fn commits_of_protocol_4(cx: &mut Context, asked: CommitsAsk) -> Result<AdminAnswer, Damaged> {
    let mut found = Gathered::with_room(asked.limit.max(1));
    let next = match &asked.of {
        Scope::Entity { entity, .. } if !cx.layout().owns(entity) => return Ok(moving()),
        Scope::Entity { entity, before } => {
            of_entity(cx, entity, *before, &asked.from, &mut found)?
        }
        Scope::Shard => of_shard(cx, &asked.from, &mut found)?,
    };
    let Some((next, is_at_end)) = next else { return Ok(not_kept()) };
    let (commits, owned) = (found.commits, cx.layout().owned);
    Ok(AdminAnswer::Commits(Sealed::new(Commits { asked, commits, next, is_at_end, owned })))
}

fn of_entity(
    cx: &mut Context,
    entity: &Entity,
    before: Option<Timestamp>,
    from: &[u8],
    found: &mut Gathered,
) -> Result<Next, Damaged> {
    let start = match codec::decode::<Position>(from) {
        Ok(position) => Some(position),
        _ if !from.is_empty() => return Ok(None),
        _ => latest(cx.tables, entity, |it| before.is_none_or(|time| it.at < time))?.ok(),
    };
    let Some(start) = start else { return Ok(Some((Bytes::new(), true))) };
    Ok(match found.walk(cx.tables, entity, start)? {
        Some(next) => (next != start).then(|| (codec::encode(&next), false)),
        None => Some((Bytes::new(), true)),
    })
}

fn of_shard(cx: &mut Context, from: &[u8], found: &mut Gathered) -> Result<Next, Damaged> {
    let from = if from.is_empty() { Ok(FeedPosition::START) } else { codec::decode(from) };
    let Ok(from) = from else { return Ok(None) };
    let stop = feed::scan(cx.tables, cx.entry.shard, from, (&FeedFilter::default(), &[]), found)?;
    Ok(stop.map(|(next, is_at_end)| (codec::encode(&next), is_at_end)))
}
