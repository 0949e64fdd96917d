//! A shard's part of the change feed: its own pages, in order.

use std::time::Duration;

use twinrun_proto::commits::{FeedAsk, FeedPosition};
use twinrun_proto::disk::Damaged;
use twinrun_proto::{ShardId, Timestamp};

use super::gathered::Gathered;
use super::page::Commit;
use super::reader::{page, parse};
use crate::rows::{KeptPagesKey, OpenPage, OpenPageKey, PageId};
use crate::tables::Tables;

/// Pages are only roughly in the order of time: clocks differ, and a commit is dated before it waits
/// for its crew. So the search for a time starts this much earlier.
const DISORDER: Duration = Duration::from_secs(30);

/// Where the shard's next commit goes.
pub fn end(tables: &mut Tables) -> Result<FeedPosition, Damaged> {
    tables.get(&OpenPageKey)?.map_or(Ok(FeedPosition::START), |open| open.end())
}

/// Where to read for this question, or `None` if a commit that it wants has been dropped.
pub fn start(
    tables: &mut Tables,
    shard: ShardId,
    asked: &FeedAsk,
) -> Result<Option<FeedPosition>, Damaged> {
    let (kept, since) = (tables.get(&KeptPagesKey(shard))?.unwrap_or_default(), asked.filter.since);
    let oldest = FeedPosition { page: kept.first(), read: 0 };
    Ok(match asked.from {
        FeedPosition::START if since > Timestamp(0) => match kept.dropped {
            Some(dropped) if dropped.latest >= since => None,
            _ => Some(seek(tables, shard, since)?),
        },
        FeedPosition::START if asked.is_beginning => Some(oldest),
        from if kept.dropped.is_some_and(|dropped| dropped.end == from) => Some(oldest),
        from => (from.page >= oldest.page).then_some(from),
    })
}

/// Gathers the commits from `from` on. Gives where it stopped, and whether that is the end, or
/// `None` if the shard has no such place.
pub fn scan(
    tables: &mut Tables,
    shard: ShardId,
    from: FeedPosition,
    is_wanted: impl Fn(&Commit) -> bool,
    found: &mut Gathered,
) -> Result<Option<(FeedPosition, bool)>, Damaged> {
    let (open, mut at) = (open_page(tables)?, from);
    while at.page <= open {
        let length = page(tables, PageId { shard, number: at.page }, |commits| {
            for commit in commits.iter().skip(at.read) {
                if found.is_full() {
                    break;
                } else if is_wanted(commit) {
                    found.add(commit);
                }
                at.read += 1;
            }
            commits.len()
        })?;
        let length = match length {
            None if at.page < open => return Err(Damaged("a page of history is missing".into())),
            length => length.unwrap_or(0),
        };
        found.pages += 1;
        if at.read > length {
            break;
        } else if at.page == open || found.is_full() {
            return Ok(Some((at, at.page == open && at.read == length)));
        }
        at = FeedPosition { page: at.page + 1, read: 0 };
    }
    Ok(None)
}

/// A place that lies before the commits from this time on. A page that was dropped counts as early.
pub fn seek(tables: &mut Tables, shard: ShardId, time: Timestamp) -> Result<FeedPosition, Damaged> {
    let (mut low, mut high) = (0, open_page(tables)?);
    let mut is_early = |number| {
        let are_early = |commits: &[Commit]| commits.iter().all(|it| time - it.at > DISORDER);
        Ok(page(tables, PageId { shard, number }, are_early)?.unwrap_or(true))
    };
    while low < high {
        let middle = low.midpoint(high);
        if is_early(middle)? {
            low = middle + 1
        } else {
            high = middle
        }
        if low == high {
            // Pages that are full of long-suspended invocations may have misled the search.
            for earlier in
                (1..u64::BITS).map_while(|bits| high.checked_sub(1 << bits)).collect::<Vec<_>>()
            {
                if !is_early(earlier)? {
                    (low, high) = (0, earlier);
                }
            }
        }
    }
    Ok(FeedPosition { page: low, read: 0 })
}

impl OpenPage {
    pub(super) fn end(&self) -> Result<FeedPosition, Damaged> {
        Ok(FeedPosition { page: self.id.number, read: parse(&self.commits)?.len() })
    }
}

fn open_page(tables: &mut Tables) -> Result<u64, Damaged> {
    Ok(tables.get(&OpenPageKey)?.map_or(0, |page| page.id.number))
}
