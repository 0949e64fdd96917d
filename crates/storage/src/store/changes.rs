//! The puts and deletions that a table has had since it was last frozen, in the order they came.
//!
//! Appending touches no cold memory. Sorting, and dropping what was overwritten, is left to the
//! background threads.

use std::hint::black_box;

use bytes::Bytes;
use hashbrown::HashTable;
use twinrun_proto::disk::Key;

use super::row::{self, Decoded};

const CHUNK_BYTES: usize = if cfg!(test) { 512 } else { 64 << 10 };
const ROWS_PER_BLOCK: usize = 256;

#[derive(Default)]
pub struct Changes {
    /// Encoded rows. A chunk never grows, so nothing is ever copied twice.
    chunks: Vec<Vec<u8>>,
    entries: Vec<Entry>,
    /// Each key's latest entry. Only for a table that is not resident.
    latest: Option<HashTable<Slot>>,
    bytes: usize,
    expected_rows: usize,
}

#[derive(Clone, Copy)]
struct Entry {
    hash: u64,
    chunk: u32,
    offset: u32,
    bytes: u32,
}

/// Holds part of the hash, so that the table can grow without visiting the rows.
struct Slot {
    short_hash: u32,
    /// In `entries`.
    position: u32,
}

impl Changes {
    pub fn searchable() -> Self {
        Self { latest: Some(HashTable::new()), ..Self::default() }
    }

    /// An empty list of the same kind, whose table need not grow if the load stays the same, even
    /// if a checkpoint has cut this one short.
    pub fn successor(&self) -> Self {
        let expected_rows = self.rows().max(self.expected_rows * 3 / 4);
        let latest = self.latest.as_ref().map(|_| HashTable::with_capacity(expected_rows));
        Self { latest, expected_rows, ..Self::default() }
    }

    /// Counts overwritten rows too.
    pub fn rows(&self) -> usize {
        self.entries.len()
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn push(&mut self, key: Key, value: Option<&[u8]>) {
        let needed = row::OVERHEAD_BYTES_MAX + key.bytes.len() + value.map_or(0, <[u8]>::len);
        if self.chunks.last().is_none_or(|chunk| chunk.capacity() - chunk.len() < needed) {
            // Chunks start small, for the sake of the many shards that are nearly idle.
            self.chunks.push(Vec::with_capacity(needed.max(self.bytes.min(CHUNK_BYTES))));
        }
        let last = self.chunks.len() - 1;
        let chunk = &mut self.chunks[last];
        let offset = chunk.len();
        row::append(chunk, key.bytes, value);
        let bytes = chunk.len() - offset;
        self.bytes += bytes + size_of::<Entry>();

        let position = self.entries.len() as u32;
        let (chunk, offset, bytes) = (last as u32, offset as u32, bytes as u32);
        self.entries.push(Entry { hash: key.hash, chunk, offset, bytes });
        if let Some(mut latest) = self.latest.take() {
            let short_hash = key.hash as u32;
            let rehash = |slot: &Slot| widen(slot.short_hash);
            let entry = latest.entry(widen(short_hash), |slot| self.holds(slot, key), rehash);
            entry.insert(Slot { short_hash, position });
            self.latest = Some(latest);
        }
    }

    /// `Some(None)` is a deletion.
    pub fn get(&self, key: Key) -> Option<Option<&[u8]>> {
        let latest = self.latest.as_ref().expect("a resident table's changes are never searched");
        let slot = latest.find(widen(key.hash as u32), |slot| self.holds(slot, key))?;
        Some(self.row(&self.entries[slot.position as usize]).value)
    }

    pub fn warm(&self, hashes: &[u64]) {
        let Some(latest) = &self.latest else { return };
        for &hash in hashes {
            black_box(latest.find(widen(hash as u32), |_| true));
        }
    }

    fn holds(&self, slot: &Slot, key: Key) -> bool {
        slot.short_hash == key.hash as u32
            && self.row(&self.entries[slot.position as usize]).key == key.bytes
    }

    fn encoded(&self, entry: &Entry) -> &[u8] {
        &self.chunks[entry.chunk as usize][entry.offset as usize..][..entry.bytes as usize]
    }

    fn row(&self, entry: &Entry) -> Decoded<'_> {
        row::decode(self.encoded(entry)).expect("an entry points at a row")
    }

    /// Every change, encoded and in hash order. Among equal hashes the latest comes first.
    ///
    /// Dropping the overwritten ones here would miss the cache for one row after another, where
    /// copying a block's rows lets the misses overlap.
    pub fn sorted_blocks(&self) -> impl Iterator<Item = Bytes> {
        let mut entries: Vec<Entry> = self.entries.iter().rev().copied().collect();
        entries.sort_by_key(|entry| entry.hash);
        (0..entries.len()).step_by(ROWS_PER_BLOCK).map(move |start| {
            let block = entries[start..].iter().take(ROWS_PER_BLOCK);
            block.map(|entry| self.encoded(entry)).collect::<Vec<_>>().concat().into()
        })
    }
}

fn widen(short_hash: u32) -> u64 {
    u64::from(short_hash) << 32 | u64::from(short_hash)
}

#[test]
fn keys_with_one_hash_stay_apart() {
    let key = |bytes: &'static str| Key { hash: 5, bytes: bytes.as_bytes() };
    let mut changes = Changes::searchable();
    for (name, value) in [("b", "old"), ("a", "only"), ("b", "new")] {
        changes.push(key(name), Some(value.as_bytes()));
    }
    let found = ["a", "b", "c"].map(|name| changes.get(key(name)));
    assert_eq!(found, [Some(Some(&b"only"[..])), Some(Some(b"new")), None]);
    let latest_first = "\x01\x04bnew\x01\x05aonly\x01\x04bold";
    assert_eq!(changes.sorted_blocks().collect::<Vec<_>>(), [latest_first]);
}
