//! The book's rows in memory.
//!
//! Most live for milliseconds, or change many times in one. So a row starts in a small hash table,
//! and enters the ordered map and the list of changes only if it is still there when either is
//! needed.

use std::collections::{BTreeMap, btree_map};
use std::ops::{Bound, Range};

use hashbrown::HashTable;
use hashbrown::hash_table::Entry;
use smallvec::SmallVec;
use twinrun_proto::disk::{Key, Row, Table};

use super::changes::Changes;

/// These two bound the memory of the recent rows, and the time to settle them.
const RECENT_ROWS_MAX: usize = if cfg!(test) { 8 } else { 2048 };
const RECENT_BYTES_MAX: usize = if cfg!(test) { 200 } else { 4 << 20 };

/// How many rows one call of [`Book::evict`] looks at.
const EVICTED_ROWS_MAX: usize = if cfg!(test) { 4 } else { 256 };

/// What a settled row takes beside its key and value, in nodes that are about two thirds full.
const OVERHEAD_BYTES: usize = 96;

type OwnedKey = SmallVec<[u8; 24]>;

#[derive(Default)]
pub struct Book {
    /// They hide any settled row with the same key.
    recent: HashTable<Recent>,
    /// Of their values.
    recent_bytes: usize,
    settled: Settled,
}

#[derive(Default)]
struct Settled {
    /// Each with its key's hash.
    rows: BTreeMap<OwnedKey, (u64, Box<[u8]>)>,
    /// One for each row. Most searches are for a row that is not there, and need not go down the tree.
    hashes: HashTable<u64>,
    /// Of the keys and values.
    row_bytes: usize,
}

struct Recent {
    hash: u64,
    key: OwnedKey,
    value: Vec<u8>,
}

impl Book {
    /// Adds a row that is on disk already.
    pub fn load(&mut self, key: Key, value: &[u8]) {
        self.settled.insert(Recent::new(key, value));
    }

    pub fn memory(&self) -> usize {
        self.recent_bytes + self.settled.row_bytes + self.settled.rows.len() * OVERHEAD_BYTES
    }

    pub fn get(&self, key: Key) -> Option<&[u8]> {
        let recent = self.recent.find(key.hash, has(key)).map(|row| &row.value[..]);
        recent.or_else(|| self.settled.get(key))
    }

    pub fn put(&mut self, key: Key, value: &[u8], changes: &mut Changes) {
        match self.recent.entry(key.hash, has(key), |row| row.hash) {
            Entry::Occupied(row) => {
                self.recent_bytes -= row.get().value.len();
                value.clone_into(&mut row.into_mut().value);
            }
            Entry::Vacant(room) => _ = room.insert(Recent::new(key, value)),
        }
        self.recent_bytes += value.len();
        if self.recent.len() > RECENT_ROWS_MAX || self.recent_bytes > RECENT_BYTES_MAX {
            self.settle(changes);
        }
    }

    pub fn remove(&mut self, key: Key, changes: &mut Changes) {
        if let Ok(row) = self.recent.find_entry(key.hash, has(key)) {
            self.recent_bytes -= row.remove().0.value.len();
        }
        if self.settled.remove(key) {
            changes.push(key, None);
        }
    }

    pub fn settle(&mut self, changes: &mut Changes) {
        self.recent_bytes = 0;
        for row in self.recent.drain() {
            changes.push(Key { hash: row.hash, bytes: &row.key }, Some(&row.value));
            self.settled.insert(row);
        }
    }

    /// Drops those of a few rows from the key `first` on that `is_unwanted` picks, and returns the
    /// key to go on from. Recent rows were written since the others were shed, and are wanted.
    pub fn evict(
        &mut self,
        first: &[u8],
        is_unwanted: impl Fn(&[u8], &[u8]) -> bool,
    ) -> Option<Vec<u8>> {
        let mut rows = self.settled.from(first);
        let some = rows.by_ref().take(EVICTED_ROWS_MAX);
        let gone = some.filter(|(key, (_, value))| is_unwanted(key, value));
        let gone: Vec<_> = gone.map(|(key, (hash, _))| (*hash, key.clone())).collect();
        let next = rows.next().map(|(key, _)| key.to_vec());
        for (hash, key) in gone {
            self.settled.remove(Key { hash, bytes: &key });
        }
        next
    }

    pub fn list(&mut self, keys: Range<&[u8]>, limit: usize, changes: &mut Changes) -> Vec<Row> {
        self.settle(changes);
        let rows = self.settled.from(keys.start);
        let rows = rows.take_while(|(key, _)| key.as_slice() < keys.end).take(limit);
        let to_row = |(key, (_, value)): (&OwnedKey, &(u64, Box<[u8]>))| Row {
            table: Table::Metadata,
            key: key.to_vec().into(),
            value: value.clone().into(),
        };
        rows.map(to_row).collect()
    }
}

impl Recent {
    fn new(key: Key, value: &[u8]) -> Self {
        Self { hash: key.hash, key: OwnedKey::from_slice(key.bytes), value: value.to_vec() }
    }
}

impl Settled {
    fn get(&self, key: Key) -> Option<&[u8]> {
        self.hashes.find(key.hash, |hash| *hash == key.hash)?;
        self.rows.get(key.bytes).map(|(_, value)| &value[..])
    }

    fn from(&self, first: &[u8]) -> btree_map::Range<'_, OwnedKey, (u64, Box<[u8]>)> {
        self.rows.range::<[u8], _>((Bound::Included(first), Bound::Unbounded))
    }

    fn insert(&mut self, Recent { hash, key, value }: Recent) {
        let key_bytes = key.len();
        self.row_bytes += key_bytes + value.len();
        match self.rows.insert(key, (hash, value.into())) {
            Some((_, replaced)) => self.row_bytes -= key_bytes + replaced.len(),
            None => _ = self.hashes.insert_unique(hash, hash, |hash| *hash),
        }
    }

    /// Returns whether there was such a row.
    fn remove(&mut self, key: Key) -> bool {
        let Ok(hash) = self.hashes.find_entry(key.hash, |hash| *hash == key.hash) else {
            return false;
        };
        let Some((_, value)) = self.rows.remove(key.bytes) else { return false };
        self.row_bytes -= key.bytes.len() + value.len();
        hash.remove();
        true
    }
}

fn has(key: Key) -> impl Fn(&Recent) -> bool {
    move |row| row.hash == key.hash && *row.key == *key.bytes
}
