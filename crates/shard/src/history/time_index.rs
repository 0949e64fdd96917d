//! Finds where a time begins in a shard's feed.
//!
//! Pages are not in the order of time: clocks differ, and a commit is dated before it waits for its
//! crew, which may take as long as an outage. So each *block* of pages has a row with the latest time
//! of any commit up to its end. Those times only rise, and can be bisected.

use std::ops::Range;

use twinrun_proto::commits::{Extent, FeedFilter, FeedPosition};
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::{ShardId, Timestamp, codec};

use super::page::Commit;
use super::reader::{Pages, page};
use crate::rows::{BLOCK_PAGES, PageId, decode};
use crate::tables::Tables;

/// Earlier releases wrote no index, so each new block also makes up for some of theirs.
const BLOCKS_AT_ONCE: usize = 4;

/// The latest time in the block that is being written, if this has been told of every commit in it.
/// That spares reading the block again. After a restart or a rollback, the next block is the first known.
#[derive(Default)]
pub struct OpenBlock(Option<Timestamp>);

impl OpenBlock {
    #[inline]
    pub fn note_commit(&mut self, at: Timestamp) {
        self.0 = self.0.map(|latest| latest.max(at));
    }
}

/// Is told of each page that has become full.
pub fn extend(
    tables: &mut Tables,
    PageId { shard, number }: PageId,
    open: &mut OpenBlock,
) -> Result<(), Damaged> {
    if !(number + 1).is_multiple_of(BLOCK_PAGES) {
        return Ok(());
    }
    let known = open.0.replace(Timestamp::default());
    let newest = number / BLOCK_PAGES;
    let mut time_before = |block: u64| match block.checked_sub(1) {
        Some(before) => latest_time(tables, shard, before),
        None => Ok(Some(tables.extent(shard)?.newest_dropped)),
    };
    let first = match time_before(newest)? {
        Some(_) => newest,
        None => bisect(newest, |block| Ok(time_before(block + 1)?.is_some()))?,
    };
    let mut latest = time_before(first)?.unwrap_or_default();
    for block in (first..=newest).take(BLOCKS_AT_ONCE) {
        latest = latest.max(match known.filter(|_| block == newest) {
            Some(known) => known,
            None => read_latest_in(tables, shard, block * BLOCK_PAGES..(block + 1) * BLOCK_PAGES)?,
        });
        let row = codec::encode(&latest);
        tables.put_raw(Table::History, &key(shard, block), Some(&row))?;
    }
    Ok(())
}

/// No commit in these full pages is later than this, and one in them or before them has this time.
pub fn latest_in(
    tables: &mut Tables,
    shard: ShardId,
    pages: Range<u64>,
) -> Result<Timestamp, Damaged> {
    // The last page's own block may have no row yet.
    let last_block = (pages.end - 1) / BLOCK_PAGES;
    let indexed =
        last_block.checked_sub(1).map_or(Ok(None), |it| latest_time(tables, shard, it))?;
    let first = indexed.map_or(pages.start, |_| pages.start.max(last_block * BLOCK_PAGES));
    Ok(read_latest_in(tables, shard, first..pages.end)?.max(indexed.unwrap_or_default()))
}

/// It leaves out the pages that have been dropped.
fn read_latest_in(
    tables: &mut Tables,
    shard: ShardId,
    pages: Range<u64>,
) -> Result<Timestamp, Damaged> {
    let Extent { local_from, counted, .. } = tables.extent(shard)?;
    let mut numbers = pages.start.max(local_from)..pages.end;
    numbers.try_fold(Timestamp::default(), |latest, number| {
        let of_page =
            |commits: &[Commit]| commits.iter().map(Commit::latest_time).fold(latest, Ord::max);
        page(tables, PageId { shard, number }, of_page)?
            // A salvage may take pages from a child after it has counted them.
            .or((number < counted).then_some(latest))
            .ok_or_else(|| Damaged("a page of history is missing".into()))
    })
}

/// A place that lies before every commit from this time on.
pub fn seek(tables: &mut Tables, shard: ShardId, time: Timestamp) -> Result<FeedPosition, Damaged> {
    let open = tables.last()?;
    // A reader that starts now needs no index, which may be far from complete.
    if time == FeedFilter::NOW {
        return Ok(FeedPosition { page: open, read: 0 });
    }
    Ok(FeedPosition { page: seek_before(tables, PageId { shard, number: open }, time)?, read: 0 })
}

/// The same, as a page among those before `end`. That may lie beyond the last one that the shard has.
pub fn seek_before(tables: &mut Tables, end: PageId, time: Timestamp) -> Result<u64, Damaged> {
    let is_early = |block| Ok(latest_time(tables, end.shard, block)?.is_some_and(|it| it < time));
    Ok(BLOCK_PAGES * bisect(end.number / BLOCK_PAGES, is_early)?)
}

/// The first of so many blocks of which `holds` is false, as it must be of all that follow.
pub fn bisect(
    blocks: u64,
    mut holds: impl FnMut(u64) -> Result<bool, Damaged>,
) -> Result<u64, Damaged> {
    let (mut low, mut high) = (0, blocks);
    while low < high {
        let middle = low.midpoint(high);
        (low, high) = if holds(middle)? { (middle + 1, high) } else { (low, middle) };
    }
    Ok(low)
}

fn latest_time(
    tables: &mut Tables,
    shard: ShardId,
    block: u64,
) -> Result<Option<Timestamp>, Damaged> {
    let extent = tables.extent(shard)?;
    if (block + 1) * BLOCK_PAGES <= extent.local_from {
        return Ok(Some(extent.newest_dropped));
    }
    tables.read_bytes(Table::History, &key(shard, block), |row| row.map(decode))?.transpose()
}

fn key(shard: ShardId, block: u64) -> Vec<u8> {
    PageId { shard, number: block * BLOCK_PAGES }.block_key()
}
