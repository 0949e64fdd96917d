//! One shard's rows, in memory until a checkpoint of them is saved.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::{Bound, Range};
use std::sync::Arc;

use bytes::Bytes;
use rand::Rng;
use rand::seq::IteratorRandom;
use twinrun_proto::disk::{
    Damaged, Expiry, Key, Pin, RangeRows, Row, RowFn, Scan, Store, StoreFork, Table, Task, Walk,
    rows_in_ranges,
};
use twinrun_proto::fault::{Hit, Pattern};
use twinrun_proto::listing::name_row;
use twinrun_proto::{Seal, ShardId, Timestamp};

use super::cache::Cache;
use super::{Damage, Drive, SharedDrive};
use crate::Dice;

#[derive(Clone, Default)]
pub struct Rows([BTreeMap<Bytes, Result<Bytes, Damaged>>; Table::ALL.len()]);

impl Rows {
    pub fn of(rows: &[Row]) -> Self {
        let mut tables = Self::default();
        for Row { table, key, value } in rows.iter().cloned() {
            tables.write(table, key, Some(value));
        }
        tables
    }

    fn write(&mut self, table: Table, key: Bytes, value: Option<Bytes>) {
        if table == Table::State {
            self.write(
                Table::Names,
                key.clone(),
                name_row(value.as_deref()).map(Bytes::copy_from_slice),
            );
        }
        match value {
            Some(value) => self.0[table as usize].insert(key, Ok(value)),
            None => self.0[table as usize].remove(&key),
        };
    }

    pub fn values(&self) -> impl Iterator<Item = (Table, &Bytes)> {
        let tables = Table::ALL.into_iter().zip(&self.0);
        tables.flat_map(|(table, rows)| rows.values().flatten().map(move |value| (table, value)))
    }

    pub fn keys(&self, table: Table) -> impl Iterator<Item = &Bytes> {
        self.0[table as usize].keys()
    }

    pub fn damage(&mut self, damage: Damage, dice: &mut Dice) {
        let table = &mut self.0[dice.random_range(0..Table::AGREED.len())];
        let Some((key, Ok(value))) = table.iter().choose(dice) else { return };
        let flip = Hit { ms: 0, pattern: Pattern::Bit, dice: dice.random() };
        let (key, flipped) = (key.clone(), flip.corrupt(value));
        match damage {
            Damage::MissingRow => table.remove(&key),
            Damage::WrongRow => table.insert(key, Ok(flipped)),
            _ => table.insert(key, Err(Damaged("a row fails its checksum".into()))),
        };
    }
}

pub struct Checkpoint {
    pub shard: ShardId,
    pub rows: Rows,
    pub head: Bytes,
    /// Its store is saving for as long as this is held.
    saving: Arc<()>,
}

impl Checkpoint {
    /// Dropping a store cancels its checkpoint.
    pub fn is_wanted(&self) -> bool {
        Arc::strong_count(&self.saving) > 1
    }
}

pub struct VirtualStore {
    drive: SharedDrive,
    shard: ShardId,
    rows: Rows,
    saving: Arc<()>,
    /// Its checkpoint ran into damage, and will never end.
    is_spoiled: bool,
    is_unwanted: Option<RowFn<bool>>,
    must_evict: bool,
    /// From the last ticket whose fetch has ended to the last that was given out.
    fetches: Range<u64>,
    polls: u64,
    /// `None` if all states fit in memory.
    cache: Option<Cache>,
}

impl VirtualStore {
    pub fn new(drive: SharedDrive, shard: ShardId, rows: Rows) -> Self {
        let cache = drive.lock().cached_states.map(Cache::new);
        Self {
            cache,
            drive,
            shard,
            rows,
            saving: Arc::new(()),
            is_spoiled: false,
            is_unwanted: None,
            must_evict: false,
            fetches: 0..0,
            polls: 0,
        }
    }
}

fn row(table: Table, (key, value): (&Bytes, &Result<Bytes, Damaged>)) -> Result<Row, Damaged> {
    Ok(Row { table, key: key.clone(), value: value.clone()? })
}

impl Store for VirtualStore {
    fn read(
        &mut self,
        table: Table,
        Key { bytes: key, .. }: Key,
    ) -> Result<Option<Cow<'_, [u8]>>, Damaged> {
        self.check()?;
        if table == Table::State && self.cache.as_ref().is_some_and(|it| !it.has(key)) {
            panic!("a lane waits for the disk to read {:?}", String::from_utf8_lossy(key));
        }
        let row = self.rows.0[table as usize].get(key);
        row.map(|row| row.as_deref().map(Cow::Borrowed).map_err(Clone::clone)).transpose()
    }

    fn write(&mut self, table: Table, Key { bytes: key, .. }: Key, value: Option<&[u8]>) {
        if let Some(cache) = self.cache.as_mut().filter(|_| table == Table::State) {
            cache.put(key);
        }
        self.rows.write(table, Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice));
    }

    fn reads_often(&self) -> bool {
        self.drive.lock().fetches_ids
    }

    fn has_cold_states(&self) -> bool {
        self.cache.is_some()
    }

    fn has_state(&mut self, key: Key) -> bool {
        self.is_spoiled || self.cache.as_ref().is_none_or(|cache| cache.has(key.bytes))
    }

    fn fetch(&mut self, keys: &[(Table, Key)], pin: &Pin) -> u64 {
        self.fetches.end += u64::from(!keys.is_empty());
        if let Some(cache) = &mut self.cache {
            let states = keys.iter().filter(|(table, _)| *table == Table::State);
            cache.fetch(states.map(|(_, key)| key.bytes), pin);
        }
        self.fetches.end
    }

    fn fetched(&mut self) -> u64 {
        self.polls += 1;
        if self.polls.is_multiple_of(3) {
            // Whoever has polled earlier in this pass is still to hear of it.
            self.drive.lock().owes_wake |= self.cache.is_some() && !self.fetches.is_empty();
            self.fetches.start = self.fetches.end;
            self.cache.iter_mut().for_each(Cache::end_fetches);
        }
        self.drive.lock().owes_wake |= !self.fetches.is_empty();
        self.fetches.start
    }

    fn state_bytes(&self) -> u64 {
        let rows = self.rows.0[Table::State as usize].iter();
        // A real store keeps no shed row in memory.
        let is_shed =
            |key: &[u8]| self.is_unwanted.as_ref().is_some_and(|it| it(Table::State, key, &[]));
        let rows = rows.filter(|(key, _)| !is_shed(key));
        rows.map(|(key, row)| (key.len() + row.as_ref().map_or(0, Bytes::len)) as u64).sum()
    }

    fn book(&mut self, keys: Range<&[u8]>, limit: usize) -> Result<Vec<Row>, Damaged> {
        let lost = self.drive.lock().rows_to_lose.take_if(|(shard, _)| *shard == self.shard);
        if let Some((_, prefix)) = lost {
            self.rows.0[Table::Metadata as usize].retain(|key, _| key[0] != prefix);
        }
        let from = (Bound::Included(keys.start), Bound::Unbounded);
        let rows = self.rows.0[Table::Metadata as usize].range::<[u8], _>(from);
        let rows = rows.take_while(|(key, _)| **key < keys.end).take(limit);
        rows.map(|held| row(Table::Metadata, held)).collect()
    }

    fn scan_picked(&mut self, tables: &[Table], is_picked: RowFn<bool>) -> Box<dyn Scan> {
        let of_table = |table: &Table| {
            let (table, rows) = (*table, &self.rows.0[*table as usize]);
            rows.iter().map(move |held| row(table, held))
        };
        let is_kept = |row: &Result<Row, _>| {
            row.as_ref().map_or(true, |it| is_picked(it.table, &it.key, &it.value))
        };
        let mut rows = Vec::from_iter(tables.iter().flat_map(of_table).filter(is_kept));
        rows.reverse();
        Box::new(VirtualScan { drive: self.drive.clone(), rows, calls: 0 })
    }

    fn ranges(
        &mut self,
        table: Table,
        keys: &[Range<Bytes>],
        _: Walk,
    ) -> Result<RangeRows, Damaged> {
        panic!("a lane waits for the disk to read {keys:?} of {table:?}")
    }

    fn ranges_apart(
        &mut self,
        table: Table,
        keys: &[Range<Bytes>],
        walk: Walk,
    ) -> Box<dyn Task<RangeRows>> {
        let rows = &mut self.rows.0[table as usize];
        if self.drive.lock().table_to_lose.take_if(|it| *it == (self.shard, table)).is_some() {
            rows.clear();
        }
        let within = |keys: &Range<Bytes>| rows.range(keys.clone()).map(|it| row(table, it));
        let (drive, found) = (self.drive.clone(), Some(rows_in_ranges(keys, walk, within)));
        let polls_left = drive.lock().salt().0 % 4;
        Box::new(RangeRead { drive, found, polls_left })
    }

    fn checkpoint(&mut self, head: Bytes) {
        assert!(!self.is_saving(), "a checkpoint was started while another was being saved");
        let (shard, rows, saving) = (self.shard, self.rows.clone(), self.saving.clone());
        let mut drive = self.drive.lock();
        self.is_spoiled = shard != ShardId::DIRECTORY && drive.checkpoints_to_spoil > 0;
        if self.is_spoiled {
            drive.checkpoints_to_spoil -= 1;
        } else {
            drive.checkpoints.push_back(Checkpoint { shard, rows, head, saving });
        }
    }

    fn is_saving(&self) -> bool {
        self.is_spoiled || Arc::strong_count(&self.saving) > 1
    }

    fn check(&self) -> Result<(), Damaged> {
        if self.is_spoiled { Err(Damaged("a merge found damage".into())) } else { Ok(()) }
    }

    fn is_congested(&self) -> bool {
        self.drive.lock().is_full
    }

    fn fork(&mut self) -> StoreFork {
        Arc::new(self.rows.clone())
    }

    fn shed(&mut self, is_unwanted: RowFn<bool>) {
        (self.is_unwanted, self.must_evict) = (Some(is_unwanted), true);
    }

    /// Real files hold rows of many dates, so each replica keeps others of the expired ones.
    fn expire(&mut self, table: Table, expiry: Expiry) {
        let salt = self.drive.lock().salt();
        self.rows.0[table as usize].retain(|key, _| {
            Seal::of_bytes(key).then(salt).0.is_multiple_of(3)
                || table.date_of(key) >= Some(expiry.before)
        });
    }

    fn drop_history(&mut self, is_dropped: Option<RowFn<bool>>, _: Option<u32>) {
        let Some(is_dropped) = is_dropped else { return };
        let salt = self.drive.lock().salt();
        self.rows.0[Table::History as usize].retain(|key, _| {
            Seal::of_bytes(key).then(salt).0.is_multiple_of(3)
                || !is_dropped(Table::History, key, &[])
        });
    }

    /// Real merges drop rows at times of their own, so each replica keeps others of them.
    fn evict(&mut self) -> bool {
        let Some(is_unwanted) =
            self.is_unwanted.as_ref().filter(|_| std::mem::take(&mut self.must_evict))
        else {
            return false;
        };
        let salt = self.drive.lock().salt();
        for (table, rows) in Table::ALL.into_iter().zip(&mut self.rows.0) {
            rows.retain(|key, value| {
                Seal::of_bytes(key).then(salt).0.is_multiple_of(3)
                    || !value.as_ref().is_ok_and(|value| is_unwanted(table, key, value))
            });
        }
        false
    }

    /// This store keeps no old versions, so only the dropped rows are left to go.
    fn begin_purge(&mut self, _: Timestamp, is_dropped: RowFn<bool>) -> bool {
        for (table, rows) in Table::ALL.into_iter().zip(&mut self.rows.0) {
            rows.retain(|key, value| !value.as_ref().is_ok_and(|it| is_dropped(table, key, it)));
        }
        true
    }

    fn scan(&mut self) -> Box<dyn Scan> {
        let tables = Table::AGREED.into_iter().zip(&self.rows.0);
        let mut rows: Vec<_> =
            tables.flat_map(|(table, rows)| rows.iter().map(move |r| row(table, r))).collect();
        // A scan promises no order, so each has its own.
        let salt = self.drive.lock().salt();
        rows.sort_by_cached_key(|row| row.as_ref().ok().map(|r| Seal::of_bytes(&r.key).then(salt)));
        Box::new(VirtualScan { drive: self.drive.clone(), rows, calls: salt.0 % 8 })
    }
}

struct VirtualScan {
    drive: SharedDrive,
    rows: Vec<Result<Row, Damaged>>,
    calls: u64,
}

impl Scan for VirtualScan {
    fn next(&mut self, max_bytes: usize) -> Result<Option<Vec<Row>>, Damaged> {
        if self.rows.is_empty() {
            return Ok(None);
        }
        self.calls += 1;
        let is_ready = !self.calls.is_multiple_of(8);
        self.drive.lock().owes_wake |= !is_ready;
        let (mut rows, mut bytes) = (Vec::new(), 0);
        while let Some(row) = self.rows.pop_if(|_| is_ready && bytes < max_bytes).transpose()? {
            bytes += row.key.len() + row.value.len();
            rows.push(row);
        }
        Ok(Some(rows))
    }
}

/// It takes a few polls.
struct RangeRead {
    drive: SharedDrive,
    found: Option<Result<RangeRows, Damaged>>,
    polls_left: u64,
}

impl Task<RangeRows> for RangeRead {
    fn poll(&mut self) -> Result<Option<RangeRows>, Damaged> {
        self.polls_left = self.polls_left.saturating_sub(1);
        self.drive.lock().owes_wake |= self.polls_left > 0;
        self.found.take_if(|_| self.polls_left == 0).transpose()
    }
}

/// A fork on its way into memory, which takes a few polls.
pub struct Loading {
    store: Option<VirtualStore>,
    polls_left: u64,
}

impl Loading {
    pub fn start(drive: &SharedDrive, shard: ShardId, fork: &StoreFork) -> Self {
        let rows: &Rows = fork.downcast_ref().expect("a virtual store made the fork");
        let polls_left = drive.lock().salt().0 % 4;
        Self { store: Some(VirtualStore::new(drive.clone(), shard, rows.clone())), polls_left }
    }
}

impl Task<Box<dyn Store>> for Loading {
    fn poll(&mut self) -> Result<Option<Box<dyn Store>>, Damaged> {
        self.polls_left = self.polls_left.saturating_sub(1);
        Ok(self.store.take_if(|_| self.polls_left == 0).map(|store| Box::new(store) as _))
    }
}

impl Drive {
    /// Differs between disks and moments, and draws nothing from the simulation's dice.
    fn salt(&self) -> Seal {
        Seal::of(&self.lanes.values().map(|queue| queue.synced).sum::<u64>())
    }
}
