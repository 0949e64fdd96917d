//! Gathers pages into spans.

use twinrun_proto::commits::{Extent, Span};
use twinrun_proto::disk::{Damaged, Table};
use twinrun_proto::{Seal, ShardId, Timestamp};

use super::time_index;
use crate::rows::{ExtentKey, PageId};
use crate::sum::{key_seal, row_digest};
use crate::tables::Tables;

/// A span is closed at this size. It is one object in the archive, which a reader fetches whole, and
/// it costs a row in memory while it is on the disks.
const SPAN_BYTES: u64 = if cfg!(test) { 100 << 10 } else { 2 << 20 };
/// Bounds how long one entry reads the pages of an earlier release.
const COUNTED_AT_ONCE: usize = 64;

/// The shards whose pages this one may have, oldest first.
pub fn origins(tables: &mut Tables, shard: ShardId) -> Result<Vec<ShardId>, Damaged> {
    let layout = tables.layout()?;
    let parent = |child: &ShardId| layout.routes.origin_of(*child).map(|(parent, _)| parent);
    let mut origins = Vec::from_iter(std::iter::successors(Some(shard), parent));
    origins.reverse();
    Ok(origins)
}

/// Is told of each page that has become full, with what its row has added to the shard's sum.
pub fn note_page(
    tables: &mut Tables,
    (page, now): (PageId, Timestamp),
    (digest, bytes): (Seal, usize),
) -> Result<(), Damaged> {
    let mut slot = tables.open(&ExtentKey(page.shard))?;
    let extent = slot.row.get_or_insert(Extent::new(page.shard));
    if extent.counted == page.number {
        add_page(tables, extent, (digest, bytes), now)?;
        tables.save(&slot);
    }
    Ok(())
}

pub fn has_uncounted(tables: &mut Tables, extent: &Extent) -> Result<bool, Damaged> {
    let page = PageId { shard: extent.origin, number: extent.counted };
    tables.read_bytes(Table::History, &page.key(), |row| row.is_some())
}

/// Reads some of the pages that were not counted as they were written.
pub fn count(tables: &mut Tables, extent: &mut Extent, now: Timestamp) -> Result<(), Damaged> {
    for _ in 0..COUNTED_AT_ONCE {
        let (mut digest, mut bytes) = (Seal::default(), 0);
        for key in (PageId { shard: extent.origin, number: extent.counted }).row_keys() {
            tables.read_bytes(Table::History, &key, |row| {
                digest = digest + Seal(row_digest(key_seal(Table::History, &key), row));
                bytes += row.map_or(0, <[u8]>::len);
            })?;
            if bytes == 0 {
                return Ok(());
            }
        }
        add_page(tables, extent, (digest, bytes), now)?;
        if extent.open_bytes == 0 {
            break;
        }
    }
    Ok(())
}

fn add_page(
    tables: &mut Tables,
    extent: &mut Extent,
    (digest, bytes): (Seal, usize),
    now: Timestamp,
) -> Result<(), Damaged> {
    extent.counted += 1;
    extent.open_sum = extent.open_sum + digest;
    extent.open_bytes += bytes as u64;
    if extent.open_bytes >= SPAN_BYTES { close(tables, extent, now) } else { Ok(()) }
}

/// Makes a span of the open one, unless that is empty.
pub fn close(tables: &mut Tables, extent: &mut Extent, now: Timestamp) -> Result<(), Damaged> {
    let Extent { origin, open_from: first, counted: end, open_sum: seal, .. } = *extent;
    if first < end {
        let newest = extent.newest_closed.max(time_index::latest_in(tables, origin, first..end)?);
        let (oldest, (level, page_before, archived_by)) = (newest, Default::default());
        let span =
            Span { origin, first, end, newest, oldest, level, seal, page_before, archived_by };
        tables.set_span(&span)?;
        (extent.open_from, extent.newest_closed, extent.opened_at) = (end, newest, now);
        (extent.open_sum, extent.open_bytes) = Default::default();
    }
    Ok(())
}
