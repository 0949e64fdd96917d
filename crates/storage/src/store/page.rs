//! A small hash table whose rows are packed into one allocation.
//!
//! Each row lies in a *cell*, whose size is rounded up. A row that changes size mostly stays in its
//! cell, or else takes one that another row has left, so a page is seldom packed again.

use std::hint::black_box;
use std::mem;

use bytes::Bytes;
use hashbrown::HashTable;
use twinrun_proto::disk::{Hasher, Key};

use super::row::{self, Decoded};

/// Longer values get an allocation of their own, so that repacking a page never copies much.
const INLINE_BYTES_MAX: usize = 256;
/// Set in a slot whose packed value is a position in `large`.
const LARGE: u32 = 1 << 31;
const CELL_STEP: usize = 8;
/// Ends a list of free cells.
const NO_CELL: u32 = u32::MAX;
const GROWTH_BYTES_MIN: usize = 1024;

/// A value as it is held. `Large` is shared, not copied, when a page splits.
#[derive(Clone, Copy)]
pub enum Value<'a> {
    Small(&'a [u8]),
    Large(&'a Bytes),
}

impl<'a> Value<'a> {
    #[inline]
    pub fn bytes(self) -> &'a [u8] {
        match self {
            Self::Small(value) => value,
            Self::Large(value) => value,
        }
    }
}

/// A lookup needs only the first fields, which share a cache line.
#[derive(Default)]
#[repr(C, align(64))]
pub struct Page {
    /// Each row's offset in `packed`.
    slots: HashTable<u32>,
    packed: Vec<u8>,
    /// Bytes of `packed` that belong to no row.
    garbage: usize,
    /// By size, the first free cell. Each starts with the offset of the next.
    free: Vec<u32>,
    large: Vec<Bytes>,
}

impl Page {
    pub fn with_capacity(rows: usize, packed_bytes: usize) -> Self {
        let (slots, packed) = (HashTable::with_capacity(rows), Vec::with_capacity(packed_bytes));
        Self { slots, packed, ..Self::default() }
    }

    pub fn rows(&self) -> usize {
        self.slots.len()
    }

    pub fn packed_bytes(&self) -> usize {
        self.packed.len() - self.garbage
    }

    #[inline]
    pub fn get(&self, key: Key) -> Option<&[u8]> {
        // The search has decoded the row that it finds, so this keeps the result.
        let mut found = None;
        let slot = self.slots.find(slot_hash(key.hash), |&slot| {
            found.insert(decode(&self.packed, slot)).key == key.bytes
        })?;
        Some(self.value(*slot, &found?).bytes())
    }

    /// The first slot that a search for `hash` would try.
    #[inline]
    pub fn likely_slot(&self, hash: u64) -> Option<&u32> {
        self.slots.find(slot_hash(hash), |_| true)
    }

    /// Loads the cache lines of a typical row.
    #[inline]
    pub fn warm(&self, slot: u32) {
        let start = (slot & !LARGE) as usize;
        black_box([start, start + 63].map(|at| self.packed[at.min(self.packed.len() - 1)]));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Value<'_>)> {
        self.slots.iter().map(|&slot| {
            let row = decode(&self.packed, slot);
            (row.key, self.value(slot, &row))
        })
    }

    /// Returns the length of the value that it replaces.
    #[inline]
    pub fn put(&mut self, key: Key, value: &[u8], hasher: Hasher) -> Option<usize> {
        let (is_large, mut replaced) = (value.len() > INLINE_BYTES_MAX, None);
        if let Some(&slot) = self.slots.find(slot_hash(key.hash), holds(&self.packed, key)) {
            let old = decode(&self.packed, slot);
            let (old_bytes, old_cell) = (old.value.map_or(0, <[u8]>::len), cell(old.encoded_bytes));
            let was_large = slot & LARGE != 0;
            if was_large && is_large {
                let old = &mut self.large[large_position(&old)];
                return Some(mem::replace(old, Bytes::copy_from_slice(value)).len());
            }
            if !was_large && !is_large && cell(row::encoded_bytes(key.bytes, value)) == old_cell {
                row::overwrite(&mut self.packed[slot as usize..], key.bytes, value);
                return Some(old_bytes);
            }
            replaced = self.remove(key);
        }
        if is_large {
            self.insert_absent(key, Value::Large(&Bytes::copy_from_slice(value)), hasher);
        } else {
            self.insert_absent(key, Value::Small(value), hasher);
        }
        replaced
    }

    pub fn insert_absent(&mut self, key: Key, value: Value, hasher: Hasher) {
        let inline = if let Value::Small(value) = value { value } else { &[0; 4] };
        // Making room renumbers the large values, so it comes first.
        let offset = self.take_cell(cell(row::encoded_bytes(key.bytes, inline)));
        let room = &mut self.packed[offset as usize..];
        let slot = match value {
            Value::Small(value) => {
                row::overwrite(room, key.bytes, value);
                offset
            }
            Value::Large(value) => {
                row::overwrite(room, key.bytes, &(self.large.len() as u32).to_le_bytes());
                self.large.push(value.clone());
                offset | LARGE
            }
        };
        let rehash = |&slot: &u32| slot_hash(hasher.key(decode(&self.packed, slot).key).hash);
        self.slots.insert_unique(slot_hash(key.hash), slot, rehash);
    }

    /// Returns the length of the value.
    pub fn remove(&mut self, key: Key) -> Option<usize> {
        let entry = self.slots.find_entry(slot_hash(key.hash), holds(&self.packed, key)).ok()?;
        let (slot, _) = entry.remove();
        let old = decode(&self.packed, slot);
        let (length, bytes) = (old.value.map(<[u8]>::len), cell(old.encoded_bytes));
        self.garbage += bytes;
        if slot & LARGE != 0 {
            // Its cell is not reused, so that the gaps in `large` count towards packing again.
            return Some(mem::take(&mut self.large[large_position(&old)]).len());
        }
        let size = bytes / CELL_STEP;
        if self.free.len() <= size {
            self.free.resize(size + 1, NO_CELL);
        }
        let next = mem::replace(&mut self.free[size], slot);
        self.packed[slot as usize..][..4].copy_from_slice(&next.to_le_bytes());
        length
    }

    #[inline]
    fn value<'a>(&'a self, slot: u32, row: &Decoded<'a>) -> Value<'a> {
        match slot & LARGE {
            0 => Value::Small(row.value.unwrap_or_default()),
            _ => Value::Large(&self.large[large_position(row)]),
        }
    }

    fn take_cell(&mut self, bytes: usize) -> u32 {
        if let Some(first) = self.free.get_mut(bytes / CELL_STEP).filter(|it| **it != NO_CELL) {
            let next = self.packed[*first as usize..].first_chunk().expect("a cell has 8 bytes");
            self.garbage -= bytes;
            return mem::replace(first, u32::from_le_bytes(*next));
        }
        if self.packed.capacity() - self.packed.len() < bytes {
            self.make_room(bytes);
        }
        let offset = self.packed.len();
        assert!(offset < LARGE as usize, "a page holds under 2 GiB");
        self.packed.resize(offset + bytes, 0);
        offset as u32
    }

    /// Grows by a sixteenth at a time: doubling would waste a third of all memory.
    #[cold]
    fn make_room(&mut self, bytes: usize) {
        let spare = bytes + (self.packed_bytes() / 16).max(GROWTH_BYTES_MIN);
        if self.garbage < self.packed.len() / 16 {
            return self.packed.reserve_exact(spare);
        }
        let (mut packed, mut large) = (Vec::with_capacity(self.packed_bytes() + spare), Vec::new());
        for slot in &mut self.slots {
            let (row, offset) = (decode(&self.packed, *slot), packed.len());
            packed.extend_from_slice(
                &self.packed[(*slot & !LARGE) as usize..][..cell(row.encoded_bytes)],
            );
            if *slot & LARGE != 0 {
                let position = (large.len() as u32).to_le_bytes();
                row::overwrite(&mut packed[offset..], row.key, &position);
                large.push(mem::take(&mut self.large[large_position(&row)]));
            }
            *slot = offset as u32 | *slot & LARGE;
        }
        (self.packed, self.large, self.garbage) = (packed, large, 0);
        self.free.clear();
    }
}

/// The size of the cell for a row of this size.
#[inline]
fn cell(encoded_bytes: usize) -> usize {
    encoded_bytes.next_multiple_of(CELL_STEP)
}

fn large_position(row: &Decoded) -> usize {
    let position = row.value.and_then(<[u8]>::first_chunk).expect("a large row holds a position");
    u32::from_le_bytes(*position) as usize
}

#[inline(always)]
fn decode(packed: &[u8], slot: u32) -> Decoded<'_> {
    row::decode(&packed[(slot & !LARGE) as usize..]).expect("a slot points at a row")
}

fn holds(packed: &[u8], key: Key) -> impl Fn(&u32) -> bool {
    move |&slot| decode(packed, slot).key == key.bytes
}

/// A page's keys share the top bits of their hashes, and `hashbrown` relies on those differing.
fn slot_hash(hash: u64) -> u64 {
    hash.rotate_left(32)
}

#[test]
fn rows_that_keep_changing_size_are_kept_and_take_bounded_room() {
    use rand::{Rng, SeedableRng};

    for longest in [60, 300] {
        let (mut page, hasher) = (Page::default(), Hasher { seed: 1 });
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut model = std::collections::BTreeMap::new();
        for step in 0..100_000 {
            let name = [rng.random::<u8>()];
            let (key, value) = (hasher.key(&name), vec![step as u8; rng.random_range(0..longest)]);
            assert_eq!(page.get(key), model.get(&name).map(Vec::as_slice));
            let (replaced, expected) = match rng.random_ratio(1, 10) {
                true => (page.remove(key), model.remove(&name)),
                false => (page.put(key, &value, hasher), model.insert(name, value)),
            };
            assert_eq!(replaced, expected.map(|it| it.len()));
        }
        let cells = page.slots.iter().map(|slot| cell(decode(&page.packed, *slot).encoded_bytes));
        assert_eq!((page.packed_bytes(), page.rows()), (cells.sum(), model.len()));
        assert!(page.packed.capacity() < 2 * page.packed_bytes() && page.large.len() < 1000);
    }
}
