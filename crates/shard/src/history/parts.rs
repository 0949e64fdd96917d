//! Finds the parts of atomic calls among a shard's own commits.

use twinrun_proto::atomic::search::{Call, Decision, KeptParts, SearchAnswer};
use twinrun_proto::commits::Cause;
use twinrun_proto::disk::Damaged;
use twinrun_proto::{Entity, ShardId, Timestamp};

use super::feed::open_page;
use super::page::Commit;
use super::reader::page;
use super::time_index;
use crate::rows::PageId;
use crate::tables::Tables;

/// Bounds how long one answer keeps a leader from its other work, and with that the answer's size.
const PAGES_AT_ONCE: u64 = 256;

/// Those that were decided from the time `since` on, in the pages from `first` on.
pub fn parts_of_calls(
    tables: &mut Tables,
    shard: ShardId,
    since: Timestamp,
    first: Option<u64>,
) -> Result<SearchAnswer, Damaged> {
    let first = match first {
        Some(first) => first,
        None => time_index::seek(tables, shard, since)?.page,
    };
    let (next, end) = (first.saturating_add(PAGES_AT_ONCE), open_page(tables)? + 1);
    let part = |commit: &Commit| {
        let decision = Decision::split_off(commit.handler).1.filter(|it| it.at >= since)?;
        let cause = commit.cause.map(|text| Cause::parse(text, commit.entity).text(""));
        let parts = vec![(Entity::decoded(commit.entity), commit.version)];
        Some(KeptParts { call: Call { decision, cause }, parts })
    };
    let mut found = Vec::new();
    for number in first..next.min(end) {
        page(tables, PageId { shard, number }, |all| found.extend(all.iter().filter_map(part)))?;
    }
    Ok(SearchAnswer::Parts { found, next: (next < end).then_some(next) })
}

/// The time of the shard's last commit, or else the beginning of time.
pub fn last_commit_at(tables: &mut Tables, shard: ShardId) -> Result<Timestamp, Damaged> {
    for number in (0..=open_page(tables)?).rev() {
        let last = page(tables, PageId { shard, number }, |all| all.last().map(|it| it.at))?;
        if let Some(at) = last.flatten() {
            return Ok(at);
        }
    }
    Ok(Timestamp::default())
}
