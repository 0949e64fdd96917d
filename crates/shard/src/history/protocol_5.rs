//! How protocol 5 searched the feed for a time. It can miss commits, but a log that has such a
//! question must replay to the same verdict, and that covers the answer.

use std::time::Duration;

use twinrun_proto::commits::FeedPosition;
use twinrun_proto::disk::Damaged;
use twinrun_proto::{ShardId, Timestamp};

use super::page::Commit;
use super::reader::{Pages, page};
use crate::rows::PageId;
use crate::tables::Tables;

/// Pages are only roughly in the order of time: clocks differ, and a commit is dated before it waits
/// for its crew. So the search for a time starts this much earlier.
const DISORDER: Duration = Duration::from_secs(30);

pub fn seek(tables: &mut Tables, shard: ShardId, time: Timestamp) -> Result<FeedPosition, Damaged> {
    let (mut low, mut high) = (0, tables.last()?);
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
