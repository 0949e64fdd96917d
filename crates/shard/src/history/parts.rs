//! Finds the parts of atomic calls, and the sequels of invocations, among the commits that a shard holds.

use std::ops::Range;

use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::atomic::search::{Call, FoundCall, Identity, KeptParts, SearchAnswer, Sequel};
use twinrun_proto::commits::{Cause, ColdAsk, FeedPosition, Scan};
use twinrun_proto::disk::Damaged;
use twinrun_proto::{Entity, Sealed, ShardId, Timestamp};

use super::answers::{cold, seek_archived};
use super::page::Commit;
use super::reader::{Pages, page};
use super::time_index;
use crate::context::Context;
use crate::rows::{CallPauseKey, PageId};
use crate::tables::Tables;

/// Bounds how long one answer keeps a leader from its other work, and with that the answer's size.
const PAGES_AT_ONCE: u64 = 256;

/// Those that were decided from the time `since` on, in the pages of `shard` from `first` on. That is
/// this shard, or one that it has inherited pages from.
pub fn parts_of_calls(
    cx: &mut Context,
    shard: ShardId,
    since: Timestamp,
    first: Option<u64>,
) -> Result<AdminAnswer, Damaged> {
    let tables = &mut *cx.tables;
    let extent = tables.extent(shard)?;
    let first = match first {
        Some(first) => first.max(extent.kept_from),
        None if since > extent.newest_dropped => {
            let end = PageId { shard, number: u64::MAX };
            time_index::seek_before(tables, end, since)?.max(extent.local_from)
        }
        None => seek_archived(tables, extent, since)?.page,
    };
    if let Some(span) =
        tables.span_at(PageId { shard, number: first })?.filter(|it| it.archived_by.is_some())
    {
        let (start, scan) = (FeedPosition { page: first, read: 0 }, Scan::PartsOfCalls { since });
        return Ok(cold(ColdAsk::Scan { span, start, scan }));
    }
    let end = first.saturating_add(PAGES_AT_ONCE);
    let next = page(tables, PageId { shard, number: end }, |_| end)?;
    let lost_since = tables.get(&CallPauseKey)?.and_then(|pause| pause.lost_since);
    let answer = parts_in(tables, shard, first..end, (since, lost_since), next)?;
    Ok(AdminAnswer::CallSearch(Sealed::new(answer)))
}

/// From `lost_since` on, a commit counts as a sequel even on the entity that was invoked. It may be a
/// bounce, which is then all that remains of a lost invocation.
pub fn parts_in(
    pages: &mut impl Pages,
    shard: ShardId,
    numbers: Range<u64>,
    (since, lost_since): (Timestamp, Option<Timestamp>),
    next: Option<u64>,
) -> Result<SearchAnswer, Damaged> {
    let sequel = |commit: &Commit| {
        let cause = Cause::parse(commit.cause.filter(|_| commit.at >= since)?, commit.entity);
        let counts =
            cause.origin != Some(commit.entity) || lost_since.is_some_and(|it| commit.at >= it);
        counts.then(|| Sequel::of(cause, commit.at, commit.entity, Some(commit.version)))?
    };
    let part = |commit: &Commit| {
        let call = Identity::split_off(commit.handler).1;
        let Identity { decision, id } = call.filter(|it| it.decision.at >= since)?;
        // A part whose shard has lost its delegation has no token, and belongs to the same call.
        let cause = commit.cause.map(Cause::without_token);
        let cause = cause.map(|text| Cause::parse(text, commit.entity).text(""));
        let parts = vec![(Entity::decoded(commit.entity), commit.version)];
        Some(FoundCall::new(id, KeptParts { call: Call { decision, cause }, parts }))
    };
    let (mut found, mut sequels) = (Vec::new(), Vec::new());
    for number in numbers {
        page(pages, PageId { shard, number }, |all| {
            found.extend(all.iter().filter_map(part));
            sequels.extend(all.iter().filter_map(sequel));
        })?;
    }
    Ok(SearchAnswer::Parts { found, sequels, next })
}

/// The time of the shard's last commit, or else the beginning of time.
pub fn last_commit_at(tables: &mut Tables, shard: ShardId) -> Result<Timestamp, Damaged> {
    last_commit_before(tables, shard, FeedPosition { page: u64::MAX, read: 0 })
}

/// The same for the commits before a place. Those that have left the disks count only if all lie before it.
pub fn last_commit_before(
    tables: &mut Tables,
    shard: ShardId,
    end: FeedPosition,
) -> Result<Timestamp, Damaged> {
    let extent = tables.extent(shard)?;
    for number in (extent.local_from..=tables.last()?.min(end.page)).rev() {
        let count = if number == end.page { end.read } else { usize::MAX };
        let last = |all: &[Commit]| all.iter().take(count).next_back().map(|it| it.at);
        if let Some(at) = page(tables, PageId { shard, number }, last)?.flatten() {
            return Ok(at);
        }
    }
    Ok(if extent.local_from <= end.page { extent.newest_dropped } else { Timestamp::default() })
}
