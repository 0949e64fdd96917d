//! The book's rows in memory.
//!
//! Most live for milliseconds, or change many times in one. So a row starts in a small hash table,
//! and enters the ordered map and the list of changes only if it is still there when either is
//! needed.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use smallvec::SmallVec;
use twinrun_proto::disk::{Key, Row, Table};

use super::changes::Changes;

/// These two bound the memory of the recent rows, and the time to settle them.
const RECENT_ROWS_MAX: usize = if cfg!(test) { 8 } else { 2048 };
const RECENT_VALUE_BYTES_MAX: usize = if cfg!(test) { 100 } else { 4096 };

/// How many rows one call of [`Book::evict`] looks at.
const EVICTED_ROWS_MAX: usize = if cfg!(test) { 4 } else { 256 };

type OwnedKey = SmallVec<[u8; 24]>;

#[derive(Default)]
pub struct Book {
    /// They hide any settled row with the same key.
    recent: HashTable<Recent>,
    settled: BTreeMap<OwnedKey, Vec<u8>>,
}

struct Recent {
    hash: u64,
    key: OwnedKey,
    value: Vec<u8>,
}

impl Book {
    /// Adds a row that is on disk already.
    pub fn load(&mut self, key: &[u8], value: &[u8]) {
        self.settled.insert(OwnedKey::from_slice(key), value.to_vec());
    }

    pub fn get(&self, key: Key) -> Option<&[u8]> {
        let recent = self.recent.find(key.hash, has(key)).map(|row| &row.value);
        recent.or_else(|| self.settled.get(key.bytes)).map(Vec::as_slice)
    }

    pub fn put(&mut self, key: Key, value: &[u8], changes: &mut Changes) {
        match self.recent.entry(key.hash, has(key), |row| row.hash) {
            Entry::Occupied(row) => value.clone_into(&mut row.into_mut().value),
            Entry::Vacant(room) => {
                let (hash, key) = (key.hash, OwnedKey::from_slice(key.bytes));
                room.insert(Recent { hash, key, value: value.to_vec() });
            }
        }
        if self.recent.len() > RECENT_ROWS_MAX || value.len() > RECENT_VALUE_BYTES_MAX {
            self.settle(changes);
        }
    }

    pub fn remove(&mut self, key: Key, changes: &mut Changes) {
        if let Ok(row) = self.recent.find_entry(key.hash, has(key)) {
            row.remove();
        }
        if self.settled.remove(key.bytes).is_some() {
            changes.push(key, None);
        }
    }

    pub fn settle(&mut self, changes: &mut Changes) {
        for Recent { hash, key, value } in self.recent.drain() {
            changes.push(Key { hash, bytes: &key }, Some(&value));
            self.settled.insert(key, value);
        }
    }

    /// Drops those of a few rows from the key `first` on that `is_unwanted` picks, and returns the
    /// key to go on from. Recent rows were written since the others were shed, and are wanted.
    pub fn evict(
        &mut self,
        first: &[u8],
        is_unwanted: impl Fn(&[u8], &[u8]) -> bool,
    ) -> Option<Vec<u8>> {
        let mut rows = self.settled.range::<[u8], _>((Bound::Included(first), Bound::Unbounded));
        let some = rows.by_ref().take(EVICTED_ROWS_MAX);
        let gone: Vec<_> = some.filter(|(k, v)| is_unwanted(k, v)).map(|it| it.0.clone()).collect();
        let next = rows.next().map(|(key, _)| key.to_vec());
        gone.iter().for_each(|key| _ = self.settled.remove(key));
        next
    }

    pub fn list(&mut self, keys: Range<&[u8]>, limit: usize, changes: &mut Changes) -> Vec<Row> {
        self.settle(changes);
        let rows = self.settled.range::<[u8], _>((Bound::Included(keys.start), Bound::Unbounded));
        let rows = rows.take_while(|(key, _)| key.as_slice() < keys.end).take(limit);
        let to_row = |(key, value): (&OwnedKey, &Vec<u8>)| Row {
            table: Table::Metadata,
            key: key.to_vec().into(),
            value: value.clone().into(),
        };
        rows.map(to_row).collect()
    }
}

fn has(key: Key) -> impl Fn(&Recent) -> bool {
    move |row| row.hash == key.hash && *row.key == *key.bytes
}
