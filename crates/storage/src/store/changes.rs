//! The puts and deletions that a table has had since it was last frozen, in the order they came.
//!
//! Appending touches no cold memory. Sorting, and dropping what was overwritten, is left to the
//! background threads.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::hint::black_box;
use std::ops::Bound;

use bytes::Bytes;
use hashbrown::HashTable;
use smallvec::SmallVec;
use twinrun_proto::disk::{Damaged, Direction, Hasher, Key};

use super::ordered::{Change, Start};
use super::probe_hint::ProbeHint;
use super::row::{self, Decoded};

const CHUNK_BYTES: usize = if cfg!(test) { 512 } else { 64 << 10 };
/// About what the saver needs to sort one row.
const SORTING_BYTES: usize = 24;
/// What a row takes in `by_key`, whose nodes are half full at worst.
const ORDERING_BYTES: usize = 96;
const ROWS_PER_BLOCK: usize = 256;

#[derive(Default)]
pub struct Changes {
    /// Encoded rows. A chunk never grows, so nothing is ever copied twice.
    chunks: Vec<Vec<u8>>,
    /// Each key's latest row. Only for a table that is not resident.
    latest: Option<HashTable<Slot>>,
    /// The same, for an ordered table.
    by_key: Option<BTreeMap<SmallVec<[u8; 32]>, RowOffset>>,
    /// For `latest`.
    hint: ProbeHint,
    rows: usize,
    /// Of the keys as they were written, so that one that is damaged in memory is never saved.
    hash_sum: u64,
    bytes: usize,
    expected_rows: usize,
}

/// Where a row starts. Later rows have greater places. A row that is longer than [`CHUNK_BYTES`] has
/// a chunk to itself, so every offset is below that.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct RowOffset {
    chunk: u16,
    offset: u16,
}

/// Holds part of the hash, so that the table can grow without visiting the rows.
struct Slot {
    short_hash: u32,
    place: RowOffset,
}

impl Changes {
    pub fn searchable() -> Self {
        Self { latest: Some(HashTable::new()), ..Self::default() }
    }

    pub fn ordered() -> Self {
        Self { by_key: Some(BTreeMap::new()), ..Self::default() }
    }

    /// An empty list of the same kind, whose table need not grow if the load stays the same, even
    /// if a checkpoint has cut this one short.
    pub fn successor(&self) -> Self {
        let expected_rows = self.rows().max(self.expected_rows * 3 / 4);
        let latest = self.latest.as_ref().map(|_| HashTable::with_capacity(expected_rows));
        let by_key = self.by_key.as_ref().map(|_| BTreeMap::new());
        Self { latest, by_key, expected_rows, ..Self::default() }
    }

    /// Counts overwritten rows too.
    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    #[inline]
    pub fn push(&mut self, key: Key, value: Option<&[u8]>) {
        let needed = row::OVERHEAD_BYTES_MAX + key.bytes.len() + value.map_or(0, <[u8]>::len);
        let has_room = |chunk: &Vec<u8>| chunk.len() + needed <= chunk.capacity().min(CHUNK_BYTES);
        if !self.chunks.last().is_some_and(has_room) {
            // Chunks start small, for the sake of the many shards that are nearly idle.
            self.chunks.push(Vec::with_capacity(needed.max(self.bytes.min(CHUNK_BYTES))));
        }
        let last = self.chunks.len() - 1;
        let chunk = &mut self.chunks[last];
        let offset = chunk.len();
        row::append(chunk, key.bytes, value);
        self.bytes += chunk.len() - offset + SORTING_BYTES;
        (self.rows, self.hash_sum) = (self.rows + 1, self.hash_sum.wrapping_add(key.hash));

        if let Some(latest) = &mut self.latest {
            let (short_hash, place) = (key.hash as u32, RowOffset::new(last, offset));
            let rehash = |slot: &Slot| widen(slot.short_hash);
            let entry = latest.entry(widen(short_hash), |it| it.holds(key, &self.chunks), rehash);
            self.hint = ProbeHint::of(&entry.insert(Slot { short_hash, place }));
        } else if let Some(by_key) = &mut self.by_key {
            by_key.insert(SmallVec::from_slice(key.bytes), RowOffset::new(last, offset));
            self.bytes += ORDERING_BYTES - SORTING_BYTES;
        }
    }

    /// `Some(None)` is a deletion.
    pub fn get(&self, key: Key) -> Option<Option<&[u8]>> {
        if let Some(by_key) = &self.by_key {
            return Some(by_key.get(key.bytes)?.row(&self.chunks).value);
        }
        let latest = self.latest.as_ref().expect("a resident table's changes are never searched");
        let slot = latest.find(widen(key.hash as u32), |slot| slot.holds(key, &self.chunks))?;
        Some(slot.place.row(&self.chunks).value)
    }

    pub fn is_in_key_order(&self) -> bool {
        self.by_key.is_some()
    }

    /// The latest change of each key [from a bound](Start) on, if it [has that order](Self::is_in_key_order).
    pub fn in_key_order(
        &self,
        Start { bound, direction }: Start,
    ) -> impl Iterator<Item = Change> + use<'_> {
        let by_key = self.by_key.as_ref().expect("only an ordered table has ranges");
        let places = match direction {
            Direction::Ascending => (Bound::Included(bound), Bound::Unbounded),
            Direction::Descending => (Bound::Unbounded, Bound::Excluded(bound)),
        };
        direction.along(by_key.range::<[u8], _>(places)).map(|(_, place)| {
            let Decoded { key, value, .. } = place.row(&self.chunks);
            (Bytes::copy_from_slice(key), value.map(Bytes::copy_from_slice))
        })
    }

    pub fn warm(&self, hashes: &[u64]) {
        let Some(latest) = &self.latest else { return };
        for &hash in hashes {
            self.hint.prefetch(latest, widen(hash as u32));
        }
    }

    /// Every change, encoded and in hash order. Among equal hashes the latest comes first.
    ///
    /// Dropping the overwritten ones here would miss the cache for one row after another, where
    /// copying a block's rows lets the misses overlap.
    pub fn sorted_blocks(&self, hasher: Hasher) -> Result<impl Iterator<Item = Bytes>, Damaged> {
        let mut rows = Vec::with_capacity(self.rows);
        for (number, chunk) in self.chunks.iter().enumerate() {
            let mut offset = 0;
            while let Some(Decoded { key, encoded_bytes, .. }) = row::decode(&chunk[offset..]) {
                rows.push((
                    hasher.key(key).hash,
                    RowOffset::new(number, offset),
                    encoded_bytes as u32,
                ));
                offset += encoded_bytes;
            }
        }
        if rows.iter().fold(0, |sum, (hash, ..)| hash.wrapping_add(sum)) != self.hash_sum {
            return Err(Damaged("a store's keys have changed in memory".into()));
        }
        rows.sort_unstable_by_key(|(hash, ..)| *hash);
        for same in rows.chunk_by_mut(|one, next| one.0 == next.0) {
            same.sort_unstable_by_key(|(_, place, _)| Reverse(*place));
        }
        Ok((0..rows.len()).step_by(ROWS_PER_BLOCK).map(move |start| {
            let block = rows[start..].iter().take(ROWS_PER_BLOCK);
            let encoded =
                block.map(|(_, place, bytes)| &place.onwards(&self.chunks)[..*bytes as usize]);
            // Copying is too long a loop for the processor to run far ahead in.
            let warm = |row: &&[u8]| _ = black_box([row[0], row[row.len() - 1]]);
            encoded.inspect(warm).collect::<Vec<_>>().concat().into()
        }))
    }
}

impl RowOffset {
    #[inline]
    fn new(chunk: usize, offset: usize) -> Self {
        let chunk = chunk.try_into().expect("changes are frozen long before they reach 2 GiB");
        Self { chunk, offset: offset as u16 }
    }

    fn onwards(self, chunks: &[Vec<u8>]) -> &[u8] {
        &chunks[usize::from(self.chunk)][self.offset.into()..]
    }

    fn row(self, chunks: &[Vec<u8>]) -> Decoded<'_> {
        row::decode(self.onwards(chunks)).expect("a slot points at a row")
    }
}

impl Slot {
    #[inline]
    fn holds(&self, key: Key, chunks: &[Vec<u8>]) -> bool {
        self.short_hash == key.hash as u32 && self.place.row(chunks).key == key.bytes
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
}

#[test]
fn a_keys_latest_change_is_sorted_first_whichever_chunk_it_is_in() {
    let (mut changes, hasher) = (Changes::searchable(), Hasher { seed: 1 });
    let values = [1, CHUNK_BYTES, 2, 3, CHUNK_BYTES / 2, CHUNK_BYTES / 2, 0].map(|it| vec![7; it]);
    for value in &values {
        changes.push(hasher.key(b"key"), Some(value));
        assert_eq!(changes.get(hasher.key(b"key")), Some(Some(&value[..])));
    }
    let mut latest_first = Vec::new();
    values.iter().rev().for_each(|value| row::append(&mut latest_first, b"key", Some(value)));
    assert_eq!(changes.sorted_blocks(hasher).unwrap().collect::<Vec<_>>(), [latest_first]);
    changes.chunks[0][3] ^= 1;
    assert!(changes.sorted_blocks(hasher).is_err());
}
