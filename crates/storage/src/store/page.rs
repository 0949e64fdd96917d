//! A small hash table whose rows are packed into one allocation.
//!
//! Each row lies in a *cell*, whose size is rounded up. A row that changes size mostly stays in its
//! cell, or else takes one that another row has left, so a page is seldom packed again.

use std::mem;

use bytes::Bytes;
use hashbrown::HashTable;
use twinrun_proto::disk::{Hasher, Key};
use twinrun_proto::prefetch_at;

use super::probe_hint::ProbeHint;
use super::row::{self, Decoded};

/// Longer values get an allocation of their own, so that repacking a page never copies much.
const INLINE_BYTES_MAX: usize = 256;
/// Set in a slot whose packed value is a position in `large`.
const LARGE: u32 = 1 << 31;
/// Set in a slot whose row is known not to exist. Its packed value is empty.
const ABSENT: u32 = 1 << 30;
/// This leaves a slot's three lowest bits for its row's [`Marks`].
const CELL_STEP: usize = 8;
const OFFSET: u32 = ABSENT - CELL_STEP as u32;
const USED: u32 = 4;
const GENERATION: u32 = 3;
/// Ends a list of free cells.
const NO_CELL: u32 = u32::MAX;
const GROWTH_BYTES_MIN: usize = 1024;
const USUAL_ROW_BYTES: usize = 96;

/// What [the cache](super::state_cache) remembers of each row.
#[derive(Clone, Copy, Default)]
pub struct Marks {
    pub is_used: bool,
    /// Below 4. It is 0 for a row that is known to be saved.
    pub generation: u8,
}

impl Marks {
    fn of(slot: u32) -> Self {
        Self { is_used: slot & USED != 0, generation: (slot & GENERATION) as u8 }
    }

    #[inline]
    fn bits(self) -> u32 {
        u32::from(self.is_used) * USED + u32::from(self.generation)
    }
}

/// A value as it is held. `Large` is shared, not copied, when a page splits.
#[derive(Clone, Copy)]
pub enum Value<'a> {
    Absent,
    Small(&'a [u8]),
    Large(&'a Bytes),
}

impl<'a> Value<'a> {
    #[inline]
    pub fn bytes(self) -> Option<&'a [u8]> {
        match self {
            Self::Absent => None,
            Self::Small(value) => Some(value),
            Self::Large(value) => Some(value),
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
    /// For `slots`.
    hint: ProbeHint,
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

    /// `Some(None)` is a row that is known to be absent.
    #[inline]
    pub fn get(&self, key: Key) -> Option<Option<&[u8]>> {
        // The search has decoded the row that it finds, so this keeps the result.
        let mut found = None;
        let slot = self.slots.find(slot_hash(key.hash), |&slot| {
            found.insert(decode(&self.packed, slot)).key == key.bytes
        })?;
        Some(self.value(*slot, &found?).bytes())
    }

    /// Returns whether it holds the row.
    #[inline]
    pub fn mark_used(&mut self, key: Key) -> bool {
        let slot = self.slots.find_mut(slot_hash(key.hash), holds(&self.packed, key));
        slot.map(|slot| *slot |= USED).is_some()
    }

    #[inline]
    pub fn prefetch_slot(&self, hash: u64) {
        self.hint.prefetch(&self.slots, slot_hash(hash));
    }

    /// The first slot that a search for `hash` would try.
    #[inline]
    pub fn likely_slot(&self, hash: u64) -> Option<&u32> {
        self.slots.find(slot_hash(hash), |_| true)
    }

    /// Starts loading the cache lines of a typical row, and does not wait for them.
    #[inline]
    pub fn warm(&self, slot: u32) {
        prefetch_at(self.packed.as_ptr().wrapping_add((slot & OFFSET) as usize), USUAL_ROW_BYTES);
    }

    pub fn iter(&self) -> impl Iterator<Item = (&[u8], Value<'_>, Marks)> {
        self.slots.iter().map(|&slot| {
            let row = decode(&self.packed, slot);
            (row.key, self.value(slot, &row), Marks::of(slot))
        })
    }

    /// If it held the row, returns the length of the value that it had.
    #[inline]
    pub fn put(
        &mut self,
        key: Key,
        value: Option<&[u8]>,
        marks: Marks,
        hasher: Hasher,
    ) -> Option<Option<usize>> {
        let mut replaced = None;
        if let Some(slot) = self.slots.find_mut(slot_hash(key.hash), holds(&self.packed, key)) {
            let old = decode(&self.packed, *slot);
            let (old_bytes, old_cell) = (old.value.map_or(0, <[u8]>::len), cell(old.encoded_bytes));
            *slot = *slot & !(USED | GENERATION) | marks.bits();
            match (*slot & (LARGE | ABSENT), value) {
                (LARGE, Some(value)) if value.len() > INLINE_BYTES_MAX => {
                    let old = &mut self.large[large_position(&old)];
                    return Some(Some(mem::replace(old, Bytes::copy_from_slice(value)).len()));
                }
                (0, Some(value))
                    if value.len() <= INLINE_BYTES_MAX
                        && cell(row::encoded_bytes(key.bytes, value)) == old_cell =>
                {
                    row::overwrite(&mut self.packed[(*slot & OFFSET) as usize..], key.bytes, value);
                    return Some(Some(old_bytes));
                }
                _ => replaced = self.remove(key),
            }
        }
        match value {
            None => self.insert_new(key, Value::Absent, marks, hasher),
            Some(value) if value.len() > INLINE_BYTES_MAX => {
                self.insert_new(key, Value::Large(&Bytes::copy_from_slice(value)), marks, hasher)
            }
            Some(value) => self.insert_new(key, Value::Small(value), marks, hasher),
        }
        replaced
    }

    pub fn insert_new(&mut self, key: Key, value: Value, marks: Marks, hasher: Hasher) {
        let inline = match value {
            Value::Absent => &[][..],
            Value::Small(value) => value,
            Value::Large(_) => &[0; 4],
        };
        // Making room renumbers the large values, so it comes first.
        let offset = self.take_cell(cell(row::encoded_bytes(key.bytes, inline)));
        let room = &mut self.packed[offset as usize..];
        let slot = match value {
            Value::Absent => {
                row::overwrite(room, key.bytes, inline);
                offset | ABSENT
            }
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
        let entry = self.slots.insert_unique(slot_hash(key.hash), slot | marks.bits(), rehash);
        self.hint = ProbeHint::of(&entry);
    }

    /// Returns the length of the value.
    fn remove(&mut self, key: Key) -> Option<Option<usize>> {
        let entry = self.slots.find_entry(slot_hash(key.hash), holds(&self.packed, key)).ok()?;
        let (slot, _) = entry.remove();
        let old = decode(&self.packed, slot);
        let (length, bytes) = (old.value.map(<[u8]>::len), cell(old.encoded_bytes));
        self.garbage += bytes;
        if slot & LARGE != 0 {
            // Its cell is not reused, so that the gaps in `large` count towards packing again.
            return Some(Some(mem::take(&mut self.large[large_position(&old)]).len()));
        }
        let size = bytes / CELL_STEP;
        if self.free.len() <= size {
            self.free.resize(size + 1, NO_CELL);
        }
        let next = mem::replace(&mut self.free[size], slot & OFFSET);
        self.packed[(slot & OFFSET) as usize..][..4].copy_from_slice(&next.to_le_bytes());
        Some(length.filter(|_| slot & ABSENT == 0))
    }

    #[inline]
    fn value<'a>(&'a self, slot: u32, row: &Decoded<'a>) -> Value<'a> {
        match slot & (LARGE | ABSENT) {
            0 => Value::Small(row.value.unwrap_or_default()),
            ABSENT => Value::Absent,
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
        assert!(offset < ABSENT as usize, "a page holds under 1 GiB");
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
                &self.packed[(*slot & OFFSET) as usize..][..cell(row.encoded_bytes)],
            );
            if *slot & LARGE != 0 {
                let position = (large.len() as u32).to_le_bytes();
                row::overwrite(&mut packed[offset..], row.key, &position);
                large.push(mem::take(&mut self.large[large_position(&row)]));
            }
            *slot = offset as u32 | *slot & !OFFSET;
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
    row::decode(&packed[(slot & OFFSET) as usize..]).expect("a slot points at a row")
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
            assert_eq!(page.get(key), model.get(&name).map(Option::as_deref));
            let value = Some(value).filter(|_| rng.random_ratio(9, 10));
            let marks = Marks { is_used: rng.random(), generation: rng.random_range(0..4) };
            let replaced = page.put(key, value.as_deref(), marks, hasher);
            assert_eq!(replaced, model.insert(name, value).map(|old| old.map(|it| it.len())));
        }
        let cells = page.slots.iter().map(|slot| cell(decode(&page.packed, *slot).encoded_bytes));
        assert_eq!((page.packed_bytes(), page.rows()), (cells.sum(), model.len()));
        assert!(page.packed.capacity() < 2 * page.packed_bytes() && page.large.len() < 1000);
    }
}
