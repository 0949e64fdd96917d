//! Takes old dated rows out of a shard without reading them.
//!
//! Each entry adds its dated rows to the sums of their [`Bucket`]s. Dropping a bucket subtracts its sum
//! from the shard's. From then on reads and scans leave its rows out, so it does not matter when each
//! replica's store deletes their files.

use std::sync::Arc;

use smallvec::SmallVec;
use twinrun_proto::dated::KeyId;
use twinrun_proto::disk::{Damaged, Expiry, RowFn, Table};
use twinrun_proto::time::Date;

use super::Tables;
use crate::rows::{BookKey, Bucket, BucketKey, KeyWindow, KeyWindowKey, PoliciesKey, decode};
use crate::sum::Sum;

/// How many buckets, and how many groups of files, the time for which keys are kept is divided into.
/// A row outlives that time by up to one of each.
const BUCKETS: u32 = 32;
const FILE_PERIODS: u32 = 8;

/// What the entry that is being applied has added to the sum, by the date of the rows.
pub(super) struct DatedChanges(SmallVec<[(Date, Sum); 2]>);

impl DatedChanges {
    pub fn new() -> Self {
        Self(SmallVec::new())
    }

    #[inline]
    pub fn note(&mut self, date: Date, old_digest: u64, new_digest: u64) {
        let at = self.0.binary_search_by_key(&date, |(date, _)| *date).unwrap_or_else(|at| {
            self.0.insert(at, (date, Sum::default()));
            at
        });
        self.0[at].1.replace(old_digest, new_digest);
    }
}

/// The first of `buckets`, which are in order, that can go without any row of this date or later. Also
/// gives a date that is after all their rows, and after none of the other buckets'.
pub fn due_buckets(buckets: &[Bucket], before: Date) -> Option<(&[Bucket], Date)> {
    let (mut due, mut end) = (None, Date::default());
    for (at, bucket) in buckets.iter().enumerate().take_while(|(_, it)| it.newest < before) {
        end = end.max(bucket.newest.plus(1));
        if buckets.get(at + 1).is_none_or(|next| next.start >= end) {
            due = Some((&buckets[..=at], end));
        }
    }
    due
}

impl Tables {
    #[inline]
    pub fn key_window(&mut self) -> Result<KeyWindow, Damaged> {
        self.key_window.map_or_else(|| self.load_key_window(), Ok)
    }

    /// Whether this key is too old to start.
    #[inline]
    pub fn has_expired(&mut self, key: KeyId) -> Result<bool, Damaged> {
        key.date.map_or(Ok(false), |date| Ok(date < self.key_window()?.floor))
    }

    /// Tells the store which files it may drop. One that cannot read that fails its next scan.
    pub fn let_store_expire(&mut self) {
        if let Ok(window) = self.get_agreed(&KeyWindowKey) {
            let KeyWindow { keep_s, dropped_before: before, .. } = window.unwrap_or_default();
            let period_s = keep_s.div_ceil(FILE_PERIODS);
            self.store.expire(Table::DatedIds, Expiry { before, period_s });
        }
        if let (Ok(dropped), Ok(policies)) = (self.dropped_history(), self.get_agreed(&PoliciesKey))
        {
            self.store
                .drop_history(dropped, policies.and_then(|it| it.retention.history_period_s()));
        }
    }

    pub(crate) fn set_key_window(&mut self, window: KeyWindow) -> Result<(), Damaged> {
        if window != self.key_window()? {
            let slot = self.open(&KeyWindowKey)?;
            self.replace(&slot, Some(&window));
            self.key_window = Some(window);
        }
        Ok(())
    }

    /// Refuses the keys before `floor` from now on, and drops the buckets that hold no others.
    pub(crate) fn expire_keys(&mut self, floor: Date) -> Result<(), Damaged> {
        let mut window = self.key_window()?;
        window.floor = window.floor.max(floor);
        self.fill_buckets()?;
        let rows = self.book_under(&[BucketKey::PREFIX])?;
        let buckets = rows.iter().map(|row| decode(&row.value)).collect::<Result<Vec<_>, _>>()?;
        if let Some((due, end)) = due_buckets(&buckets, floor) {
            for bucket in due {
                self.remove(&BucketKey::at(bucket.start))?;
                self.sum.replace(bucket.sum.0, 0);
            }
            window.dropped_before = window.dropped_before.max(end);
        }
        self.set_key_window(window)
    }

    /// Call this when an entry has written its last dated row.
    pub(crate) fn finish_dated_rows(&mut self) -> Result<(), Damaged> {
        if self.dated_changes.0.is_empty() {
            return Ok(());
        }
        self.fill_buckets()
    }

    /// Picks the agreed rows that have been dropped, if there can be any.
    pub(crate) fn dropped_rows(&mut self) -> Result<Option<RowFn<bool>>, Damaged> {
        let Some(window) = self.get_agreed(&KeyWindowKey)? else { return Ok(None) };
        Ok(Some(Arc::new(move |table, key, _| window.has_dropped(table, key))))
    }

    #[inline]
    pub(super) fn is_dropped(&mut self, table: Table, key: &[u8]) -> Result<bool, Damaged> {
        if table == Table::History {
            return self.has_dropped_history(key);
        }
        Ok(table.is_dated() && self.key_window()?.has_dropped(table, key))
    }

    /// A split's child must refuse what its parent has forgotten. It has buckets of its own, and drops
    /// those by itself.
    pub(super) fn inherit_key_window(&mut self, parents: KeyWindow) -> Result<(), Damaged> {
        let KeyWindow { floor, dropped_before, .. } = self.key_window()?;
        let floor = floor.max(parents.floor);
        let dropped_by_parent = parents.dropped_by_parent.max(parents.dropped_before);
        self.set_key_window(KeyWindow { floor, dropped_before, dropped_by_parent, ..parents })
    }

    #[cold]
    fn load_key_window(&mut self) -> Result<KeyWindow, Damaged> {
        let window = self.get(&KeyWindowKey)?.unwrap_or_default();
        Ok(*self.key_window.insert(window))
    }

    fn fill_buckets(&mut self) -> Result<(), Damaged> {
        // With powers of two, the buckets of different policies nest, and form no chain of overlaps.
        let period_s = self.key_window()?.keep_s.div_ceil(2 * BUCKETS).next_power_of_two();
        for (date, sum) in std::mem::take(&mut self.dated_changes.0) {
            let start = date.minus(date.0 % period_s);
            let mut slot = self.open(&BucketKey::at(start))?;
            let bucket =
                slot.row.get_or_insert(Bucket { start, newest: date, sum: Sum::default() });
            bucket.newest = bucket.newest.max(date);
            bucket.sum.replace(0, sum.0);
            self.save(&slot);
        }
        Ok(())
    }
}

impl KeyWindow {
    #[inline]
    fn has_dropped(&self, table: Table, key: &[u8]) -> bool {
        table.date_of(key).is_some_and(|date| date < self.dropped_before)
    }
}
