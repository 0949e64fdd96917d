//! Reads the ordered tables, whose rows are on the disk.
//!
//! A *fetch* has another thread copy some ranges into memory, and every later write to them updates the copy.
//! An entry that reads any other range is [put off](crate::ShardState::try_apply) until that has been fetched.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::{Arc, Weak};

use bytes::Bytes;
pub use twinrun_proto::disk::after;
use twinrun_proto::disk::{Damaged, RangeRows, Row, Table, Task, Walk};
use twinrun_proto::listing::name_row;

use super::Tables;
use super::overlay::Overlay;
use crate::sum::row_digest;

pub type KeyRange = Range<Bytes>;

/// Its ranges stay in memory for as long as this is kept.
#[derive(Clone)]
pub struct RangeFetch(Arc<()>);

pub(crate) struct RangeCopy {
    holder: Weak<()>,
    table: Table,
    /// Their ends by their starts.
    ranges: BTreeMap<Bytes, Bytes>,
    /// As the store has them. `None` is a row that has been deleted since the fetch began.
    rows: BTreeMap<Bytes, Option<Bytes>>,
    /// Until it has ended.
    task: Option<Box<dyn Task<RangeRows>>>,
    walk: Walk,
    /// The last key that it has, if it was cut short.
    last: Option<Bytes>,
}

impl RangeCopy {
    fn poll(&mut self) -> Result<bool, Damaged> {
        if let Some(task) = &mut self.task
            && let Some(found) = task.poll().transpose()
        {
            self.task = None;
            let RangeRows { rows, last } = found.inspect_err(|_| self.ranges.clear())?;
            for Row { key, value, .. } in rows {
                self.rows.entry(key).or_insert(Some(value));
            }
            self.last = last;
        }
        Ok(self.task.is_none())
    }

    /// The end of the range that has this key, or else of one before it.
    fn end_for(&self, key: &[u8]) -> Option<&Bytes> {
        let up_to_key = (Bound::Unbounded, Bound::Included(key));
        self.ranges.range::<[u8], _>(up_to_key).next_back().map(|(_, end)| end)
    }

    fn spans(&self, table: Table, keys: &KeyRange) -> bool {
        self.table == table && self.end_for(&keys.start).is_some_and(|end| keys.end <= *end)
    }

    fn covers(&self, table: Table, keys: &KeyRange) -> bool {
        self.task.is_none()
            && self.spans(table, keys)
            && self
                .last
                .as_ref()
                .is_none_or(|last| self.walk.direction.split(keys.clone(), last)[1].is_empty())
    }
}

/// What the overlay's entries up to `index` do to an ordered table, oldest first.
fn changes(
    overlay: &Overlay,
    table: Table,
    index: u64,
) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
    let is_derived = table == Table::Names;
    let written = overlay.changes_through(if is_derived { Table::State } else { table }, index);
    written.map(move |(key, value)| (key, if is_derived { name_row(value) } else { value }))
}

fn only(key: &[u8]) -> KeyRange {
    Bytes::copy_from_slice(key)..after(key)
}

impl Tables {
    /// Begins to copy these ranges into memory, or as much of them as a read of about `max_bytes` gives.
    pub(crate) fn fetch_ranges(
        &mut self,
        table: Table,
        keys: Vec<KeyRange>,
        max_bytes: usize,
    ) -> RangeFetch {
        self.fetch_walk(table, keys, Walk::ascending(max_bytes))
    }

    /// The same, from either end.
    pub(crate) fn fetch_walk(
        &mut self,
        table: Table,
        mut keys: Vec<KeyRange>,
        walk: Walk,
    ) -> RangeFetch {
        self.range_copies.retain(|copy| copy.holder.strong_count() > 0);
        keys.retain(|keys| !keys.is_empty());
        keys.sort_by(|a, b| a.start.cmp(&b.start));
        keys.dedup_by(|next, kept| {
            let overlaps = next.start <= kept.end;
            if overlaps && next.end > kept.end {
                kept.end = next.end.clone();
            }
            overlaps
        });
        let task = (!keys.is_empty()).then(|| self.store.ranges_apart(table, &keys, walk));
        let (fetch, ranges) =
            (Arc::new(()), keys.into_iter().map(|it| (it.start, it.end)).collect());
        let (holder, rows) = (Arc::downgrade(&fetch), BTreeMap::new());
        self.range_copies.push(RangeCopy { holder, table, ranges, rows, task, walk, last: None });
        RangeFetch(fetch)
    }

    /// Whether this fetch and all earlier ones have ended. The store wakes the lane when that may have changed.
    pub fn has_fetched(&mut self, fetch: &RangeFetch) -> Result<bool, Damaged> {
        let (place, mut have_ended) = (self.place_of(fetch), true);
        for copy in &mut self.range_copies[..=place] {
            have_ended &= copy.poll()?;
        }
        Ok(have_ended)
    }

    /// For the ranges that an entry has missed. Some may be on their way already.
    pub(crate) fn fetch_missed_ranges(&mut self, table: Table, missed: &[KeyRange]) -> RangeFetch {
        let is_coming = |keys: &KeyRange| {
            let mut copies = self.range_copies.iter();
            copies.any(|copy| {
                copy.walk.max_bytes == usize::MAX && copy.task.is_some() && copy.spans(table, keys)
            })
        };
        self.fetch_ranges(
            table,
            missed.iter().filter(|it| !is_coming(it)).cloned().collect(),
            usize::MAX,
        )
    }

    /// For ranges that a later entry will read. They stay until two more have been asked for, so an
    /// entry that is applied a second time still finds its own.
    pub(crate) fn fetch_ahead(&mut self, keys: Vec<KeyRange>) {
        self.fetched_ahead = [
            Some(self.fetch_ranges(Table::Ordered, keys, usize::MAX)),
            self.fetched_ahead[0].take(),
        ];
    }

    pub fn has_fetched_ahead(&mut self) -> Result<bool, Damaged> {
        self.fetched_ahead[0].clone().map_or(Ok(true), |fetch| self.has_fetched(&fetch))
    }

    /// The last key of a fetch that has ended, if it was cut short.
    pub fn last_fetched(&self, fetch: &RangeFetch) -> Option<Bytes> {
        self.copy_of(fetch).last.clone()
    }

    /// The agreed rows that a fetch has found, whoever they belong to.
    pub(crate) fn fetched_rows(
        &self,
        fetch: &RangeFetch,
    ) -> impl Iterator<Item = (&Bytes, &Bytes)> {
        let RangeCopy { rows, last, .. } = self.copy_of(fetch);
        let rows =
            rows.iter().take_while(move |(key, _)| last.as_ref().is_none_or(|it| *key <= it));
        rows.filter_map(|(key, value)| Some((key, value.as_ref()?)))
    }

    fn copy_of(&self, fetch: &RangeFetch) -> &RangeCopy {
        &self.range_copies[self.place_of(fetch)]
    }

    fn place_of(&self, fetch: &RangeFetch) -> usize {
        let is_held = |it: &RangeCopy| it.holder.as_ptr() == Arc::as_ptr(&fetch.0);
        self.range_copies.iter().position(is_held).expect("a fetch does not outlive its tables")
    }

    /// Call this before the overlay stores the entries up to `index`.
    #[inline]
    pub(super) fn update_range_copies(&mut self, index: u64) {
        self.range_copies.retain(|copy| copy.holder.strong_count() > 0);
        for copy in &mut self.range_copies {
            for (key, value) in changes(&self.overlay, copy.table, index) {
                if copy.end_for(key).is_some_and(|end| key < end) {
                    copy.rows
                        .insert(Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice));
                }
            }
        }
    }

    /// The rows in the ranges `stored`, whoever they belong to, with those of the overlay's changes that
    /// `is_wanted` picks by their keys.
    pub(crate) fn ordered_rows(
        &mut self,
        table: Table,
        stored: &[KeyRange],
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> Result<BTreeMap<Bytes, Bytes>, Damaged> {
        let mut rows = self.stored_ranges(table, stored)?;
        for (key, value) in changes(&self.overlay, table, u64::MAX).filter(|it| is_wanted(it.0)) {
            match value {
                Some(it) => rows.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(it)),
                None => rows.remove(key),
            };
        }
        Ok(rows)
    }

    /// The rows in one range as the overlay shows them, whoever they belong to.
    pub(crate) fn rows_within(
        &mut self,
        table: Table,
        keys: &KeyRange,
    ) -> Result<BTreeMap<Bytes, Bytes>, Damaged> {
        self.ordered_rows(table, std::slice::from_ref(keys), |key| {
            keys.start <= key && key < keys.end
        })
    }

    /// See [`Tables::require`].
    pub(super) fn require_ordered<'a>(
        &mut self,
        keys: impl Iterator<Item = &'a [u8]>,
    ) -> Result<(), Damaged> {
        let unchanged =
            keys.filter(|key| self.overlay.get(Table::Ordered, self.hasher.key(key)).is_none());
        let ranges = Vec::from_iter(unchanged.map(only));
        if self.missed.is_some() {
            self.stored_ranges(Table::Ordered, &ranges).map(drop)
        } else {
            Ok(())
        }
    }

    #[cold]
    pub(super) fn ordered_row(&mut self, key: &[u8]) -> Result<Option<Bytes>, Damaged> {
        if let Some(value) = self.overlay.get(Table::Ordered, self.hasher.key(key)) {
            return Ok(value.map(Bytes::copy_from_slice));
        }
        Ok(self.stored_ranges(Table::Ordered, &[only(key)])?.remove(key))
    }

    pub(crate) fn range_copy_with(&self, table: Table, keys: &KeyRange) -> Option<&RangeCopy> {
        // A copy is kept up to date for as long as it is in the list, even if nobody holds it.
        self.range_copies.iter().find(|copy| copy.covers(table, keys))
    }

    fn stored_ranges(
        &mut self,
        table: Table,
        ranges: &[KeyRange],
    ) -> Result<BTreeMap<Bytes, Bytes>, Damaged> {
        self.range_copies.iter_mut().try_for_each(|copy| copy.poll().map(drop))?;
        let (mut rows, mut missed) = (BTreeMap::new(), Vec::new());
        for keys in ranges.iter().filter(|keys| !keys.is_empty()) {
            let Some(copy) = self.range_copy_with(table, keys) else {
                missed.push(keys.clone());
                continue;
            };
            let copied = copy.rows.range(keys.clone());
            rows.extend(copied.filter_map(|(key, value)| Some((key.clone(), value.clone()?))));
        }
        if !missed.is_empty() {
            if let Some(of_entry) = &mut self.missed {
                of_entry.ranges.entry(table).or_default().extend(missed);
                // As with a cold state, nobody is shown this.
                return Err(Damaged("a range is not in memory".into()));
            }
            let read = self.store.ranges(table, &missed, Walk::WHOLE)?.rows;
            rows.extend(read.into_iter().map(|row| (row.key, row.value)));
        }
        Ok(rows)
    }

    /// What this row of the ordered table adds to the shard's sum.
    pub(crate) fn digest_of_ordered(&self, key: &[u8], value: &[u8]) -> u64 {
        row_digest(self.address(Table::Ordered, key).seal, Some(value))
    }

    /// Deletes a row that is known to have this digest, without reading it.
    pub(crate) fn delete_ordered(&mut self, key: &[u8], digest: u64) {
        self.write_row(self.address(Table::Ordered, key), digest, None::<&()>);
    }
}
