//! Keeps the sums of history's spans, by which old pages leave a shard without being read.
//!
//! A row is in a span's sum exactly if its page is below its origin's `counted`. Dropping a span
//! subtracts that sum from the shard's. From then on reads and scans leave its rows out, so it does not
//! matter when each replica's store deletes their files.

use std::collections::BTreeMap;
use std::sync::Arc;

use twinrun_proto::commits::{Extent, Span};
use twinrun_proto::disk::{Damaged, RowFn, Table};
use twinrun_proto::{Seal, ShardId};

use super::Tables;
use crate::rows::{ExtentKey, Key, PageId, SpanKey, decode};

impl Tables {
    pub fn extent(&mut self, origin: ShardId) -> Result<Extent, Damaged> {
        Ok(self.get(&ExtentKey(origin))?.unwrap_or(Extent::new(origin)))
    }

    pub(crate) fn set_extent(&mut self, extent: &Extent) -> Result<(), Damaged> {
        let slot = self.open_with(&ExtentKey(extent.origin), |_| Ok(*extent))?;
        self.replace(&slot, Some(extent));
        Ok(())
    }

    /// Up to `limit` spans of one origin, from the one that has this page or else follows it.
    pub(crate) fn spans(&mut self, from: PageId, limit: usize) -> Result<Vec<Span>, Damaged> {
        let key = |end| SpanKey::ending_at(from.shard, end).raw();
        let (first, last) = (key(from.number.saturating_add(1)), key(u64::MAX));
        self.book_between(&first..&last, limit)?.iter().map(|row| decode(&row.value)).collect()
    }

    pub(crate) fn span_at(&mut self, page: PageId) -> Result<Option<Span>, Damaged> {
        Ok(self.spans(page, 1)?.pop())
    }

    pub(crate) fn set_span(&mut self, span: &Span) -> Result<(), Damaged> {
        let slot = self.open(&SpanKey::of(span))?;
        self.replace(&slot, Some(span));
        Ok(())
    }

    /// Is told what a change to a row of history has added to the shard's sum.
    pub(super) fn note_history_change(&mut self, key: &[u8], added: Seal) -> Result<(), Damaged> {
        let Some(page) = PageId::of_row(key) else { return Ok(()) };
        let extent = self.extent(page.shard)?;
        if page.number >= extent.counted {
            return Ok(());
        } else if page.number >= extent.open_from {
            return self.set_extent(&Extent { open_sum: extent.open_sum + added, ..extent });
        }
        let span = self.span_at(page)?.ok_or_else(|| Damaged("a page is in no span".into()))?;
        self.set_span(&Span { seal: span.seal + added, ..span })
    }

    #[cold]
    pub(super) fn has_dropped_history(&mut self, key: &[u8]) -> Result<bool, Damaged> {
        let Some(page) = PageId::of_row(key) else { return Ok(false) };
        Ok(page.number < self.extent(page.shard)?.local_from)
    }

    /// Picks the agreed rows of history that have been dropped, if there are any.
    pub(crate) fn dropped_history(&mut self) -> Result<Option<RowFn<bool>>, Damaged> {
        let extents = self.all::<ExtentKey>()?.filter(|it| it.local_from > 0);
        let floors = BTreeMap::from_iter(extents.map(|it| (it.origin, it.local_from)));
        if floors.is_empty() {
            return Ok(None);
        }
        Ok(Some(Arc::new(move |table, key, _| {
            let is_below = |it: PageId| floors.get(&it.shard).is_some_and(|at| it.number < *at);
            table == Table::History && PageId::of_row(key).is_some_and(is_below)
        })))
    }
}
