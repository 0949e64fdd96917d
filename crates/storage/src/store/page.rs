//! A small hash table whose rows are packed into one allocation.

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
const GROWTH_BYTES_MIN: usize = 1024;

/// A value as it is held. `Large` is shared, not copied, when a page splits.
#[derive(Clone, Copy)]
pub enum Value<'a> {
    Small(&'a [u8]),
    Large(&'a Bytes),
}

#[derive(Default)]
pub struct Page {
    /// Each row's offset in `packed`.
    slots: HashTable<u32>,
    packed: Vec<u8>,
    /// Bytes of `packed` that belong to no row.
    garbage: usize,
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

    pub fn get(&self, key: Key) -> Option<&[u8]> {
        let slot = self.slots.find(slot_hash(key.hash), holds(&self.packed, key))?;
        Some(match self.row(*slot).1 {
            Value::Small(value) => value,
            Value::Large(value) => value,
        })
    }

    /// The first slot that a search for `hash` would try.
    pub fn likely_slot(&self, hash: u64) -> Option<&u32> {
        self.slots.find(slot_hash(hash), |_| true)
    }

    /// Loads the cache lines of a typical row.
    pub fn warm(&self, slot: u32) {
        let start = (slot & !LARGE) as usize;
        black_box([start, start + 63].map(|at| self.packed[at.min(self.packed.len() - 1)]));
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Value<'_>)> {
        self.slots.iter().map(|&slot| self.row(slot))
    }

    fn row(&self, slot: u32) -> (&[u8], Value<'_>) {
        let row = decode(&self.packed, slot);
        let value = match slot & LARGE {
            0 => Value::Small(row.value.unwrap_or_default()),
            _ => Value::Large(&self.large[large_position(&row)]),
        };
        (row.key, value)
    }

    /// Returns the length of the value that it replaces.
    pub fn put(&mut self, key: Key, value: &[u8], hasher: Hasher) -> Option<usize> {
        let mut replaced = None;
        if let Some(&slot) = self.slots.find(slot_hash(key.hash), holds(&self.packed, key)) {
            let old = decode(&self.packed, slot);
            if slot & LARGE == 0 && old.value.map(<[u8]>::len) == Some(value.len()) {
                let end = slot as usize + old.encoded_bytes;
                self.packed[end - value.len()..end].copy_from_slice(value);
                return Some(value.len());
            }
            replaced = self.remove(key);
        }
        if value.len() > INLINE_BYTES_MAX {
            self.insert_absent(key, Value::Large(&Bytes::copy_from_slice(value)), hasher);
        } else {
            self.insert_absent(key, Value::Small(value), hasher);
        }
        replaced
    }

    pub fn insert_absent(&mut self, key: Key, value: Value, hasher: Hasher) {
        // Making room renumbers the large values, so it comes first.
        let value_bytes = if let Value::Small(value) = value { value.len() } else { 4 };
        self.make_room(row::OVERHEAD_BYTES_MAX + key.bytes.len() + value_bytes);
        let slot = pack(&mut self.packed, &mut self.large, key.bytes, value);
        let rehash = |&slot: &u32| slot_hash(hasher.key(decode(&self.packed, slot).key).hash);
        self.slots.insert_unique(slot_hash(key.hash), slot, rehash);
    }

    /// Returns the length of the value.
    pub fn remove(&mut self, key: Key) -> Option<usize> {
        let entry = self.slots.find_entry(slot_hash(key.hash), holds(&self.packed, key)).ok()?;
        let (slot, _) = entry.remove();
        let old = decode(&self.packed, slot);
        self.garbage += old.encoded_bytes;
        match slot & LARGE {
            0 => old.value.map(<[u8]>::len),
            _ => Some(mem::take(&mut self.large[large_position(&old)]).len()),
        }
    }

    /// Grows by a sixteenth at a time: doubling would waste a third of all memory.
    fn make_room(&mut self, bytes: usize) {
        if self.packed.capacity() - self.packed.len() >= bytes {
            return;
        }
        let spare = bytes + (self.packed_bytes() / 16).max(GROWTH_BYTES_MIN);
        if self.garbage < self.packed.len() / 32 {
            return self.packed.reserve_exact(spare);
        }
        let mut packed = Vec::with_capacity(self.packed_bytes() + spare);
        let mut large = Vec::new();
        let mut slots = mem::take(&mut self.slots);
        for slot in &mut slots {
            let (key, value) = self.row(*slot);
            *slot = pack(&mut packed, &mut large, key, value);
        }
        *self = Self { slots, packed, garbage: 0, large };
    }
}

fn pack(packed: &mut Vec<u8>, large: &mut Vec<Bytes>, key: &[u8], value: Value) -> u32 {
    assert!(packed.len() < LARGE as usize, "a page holds under 2 GiB");
    let offset = packed.len() as u32;
    match value {
        Value::Small(value) => {
            row::append(packed, key, Some(value));
            offset
        }
        Value::Large(value) => {
            row::append(packed, key, Some(&(large.len() as u32).to_le_bytes()));
            large.push(value.clone());
            offset | LARGE
        }
    }
}

fn large_position(row: &Decoded) -> usize {
    let position = row.value.and_then(<[u8]>::first_chunk).expect("a large row holds a position");
    u32::from_le_bytes(*position) as usize
}

#[inline]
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
