//! Rows in memory, in a hash table that grows one small page at a time.
//!
//! This is extendible hashing: the top bits of a key's hash choose its page, and a full page splits
//! in two. No call touches more than one page's rows, however many millions the map holds.

use std::ops::{Range, RangeInclusive};

use twinrun_proto::disk::{Hasher, Key};

use super::page::{Marks, Page};

/// What a `hashbrown` table of 2,048 slots holds.
const PAGE_ROWS_MAX: usize = if cfg!(test) { 14 } else { 1792 };
/// If hashes pile up, pages grow past their limit rather than the directory past this.
const DIRECTORY_SLOTS_PER_PAGE_MAX: usize = 64;

/// A row's slot, its lengths and the rest of its cell, on average.
const OVERHEAD_BYTES: u64 = 16;

pub struct RowMap {
    hasher: Hasher,
    /// The page for each value of a hash's top bits. A page's slots are adjacent.
    directory: Vec<u32>,
    pages: Vec<Page>,
    size: Size,
}

#[derive(Default)]
struct Size {
    rows: usize,
    /// Of the keys and values of the rows that exist.
    row_bytes: usize,
    /// Of the keys of the others.
    absent_bytes: usize,
}

impl Size {
    #[inline]
    fn add(&mut self, key: &[u8], value_bytes: Option<usize>) {
        self.rows += 1;
        *self.of_kind(value_bytes) += key.len() + value_bytes.unwrap_or(0);
    }

    #[inline]
    fn remove(&mut self, key: &[u8], value_bytes: Option<usize>) {
        self.rows -= 1;
        *self.of_kind(value_bytes) -= key.len() + value_bytes.unwrap_or(0);
    }

    #[inline]
    fn of_kind(&mut self, value_bytes: Option<usize>) -> &mut usize {
        if value_bytes.is_some() { &mut self.row_bytes } else { &mut self.absent_bytes }
    }
}

impl RowMap {
    /// Starts with enough pages for about `rows`, so that they can be put in hash order.
    pub fn for_rows(hasher: Hasher, rows: usize) -> Self {
        let pages = rows.div_ceil(PAGE_ROWS_MAX).next_power_of_two() as u32;
        let directory: Vec<u32> = (0..pages).collect();
        let pages = directory.iter().map(|_| Page::default()).collect();
        Self { hasher, directory, pages, size: Size::default() }
    }

    pub fn row_bytes(&self) -> u64 {
        self.size.row_bytes as u64
    }

    /// The memory that so many rows take, whose keys and values have this size. Pages keep a sixteenth spare.
    pub fn memory_for(rows: u64, bytes: u64) -> u64 {
        bytes + bytes / 16 + rows * OVERHEAD_BYTES
    }

    pub fn memory(&self) -> u64 {
        let Size { rows, row_bytes, absent_bytes } = self.size;
        Self::memory_for(rows as u64, (row_bytes + absent_bytes) as u64)
    }

    fn slot(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.directory.len() as u128) >> 64) as usize
    }

    fn page(&self, hash: u64) -> usize {
        self.directory[self.slot(hash)] as usize
    }

    /// The number of the page for this hash, and all the hashes that it is for.
    pub fn page_around(&self, hash: u64) -> (usize, RangeInclusive<u64>) {
        let Range { start, end } = self.slots_of_page_at(self.slot(hash));
        let first_of = |slot: usize| ((slot as u128) << 64) / self.directory.len() as u128;
        (self.page(hash), first_of(start) as u64..=(first_of(end) - 1) as u64)
    }

    /// `Some(None)` is a row that is known to be absent.
    #[inline]
    pub fn get(&self, key: Key) -> Option<Option<&[u8]>> {
        self.pages[self.page(key.hash)].get(key)
    }

    /// Returns whether it holds the row.
    #[inline]
    pub fn mark_used(&mut self, key: Key) -> bool {
        let page = self.page(key.hash);
        self.pages[page].mark_used(key)
    }

    /// Finding a row takes a chain of cache misses. This follows all the chains a link at a time,
    /// so that the misses overlap.
    pub fn warm(&self, hashes: &[u64]) {
        let pages = || hashes.iter().map(|hash| (&self.pages[self.page(*hash)], *hash));
        pages().for_each(|(page, hash)| page.prefetch_slot(hash));
        for (page, hash) in pages() {
            page.likely_slot(hash).inspect(|slot| page.warm(**slot));
        }
    }

    pub fn put(&mut self, key: Key, value: Option<&[u8]>, marks: Marks) {
        let mut page = self.page(key.hash);
        if self.pages[page].rows() >= PAGE_ROWS_MAX {
            self.split(key.hash);
            page = self.page(key.hash);
        }
        if let Some(replaced) = self.pages[page].put(key, value, marks, self.hasher) {
            self.size.remove(key.bytes, replaced);
        }
        self.size.add(key.bytes, value.map(<[u8]>::len));
    }

    /// Packs one page again with the rows to which `keep` gives marks. Returns false if there is no such page.
    ///
    /// A page that splits keeps its number and adds one at the end, so a pass misses no row.
    pub fn sift(
        &mut self,
        number: usize,
        mut keep: impl FnMut(Key, &[u8], Marks) -> Option<Marks>,
    ) -> bool {
        let Some(page) = self.pages.get_mut(number) else { return false };
        let mut kept = Vec::with_capacity(page.rows());
        for (key, value, marks) in page.iter() {
            let key = self.hasher.key(key);
            match keep(key, value.bytes().unwrap_or_default(), marks) {
                Some(marks) => kept.push((key, value, marks)),
                None => self.size.remove(key.bytes, value.bytes().map(<[u8]>::len)),
            }
        }
        let bytes = page.packed_bytes() * kept.len() / page.rows().max(1);
        let mut smaller = Page::with_capacity(kept.len(), bytes + bytes / 16);
        for (key, value, marks) in kept {
            smaller.insert_new(key, value, marks, self.hasher);
        }
        *page = smaller;
        true
    }

    fn split(&mut self, hash: u64) {
        let page = self.page(hash);
        if self.slots_of_page_at(self.slot(hash)).len() == 1 {
            if self.directory.len() >= self.pages.len() * DIRECTORY_SLOTS_PER_PAGE_MAX {
                return;
            }
            self.directory = self.directory.iter().flat_map(|&page| [page, page]).collect();
        }
        let slots = self.slots_of_page_at(self.slot(hash));
        let middle = slots.start + slots.len() / 2;

        let full = &self.pages[page];
        let half = || Page::with_capacity(full.rows() * 3 / 4, full.packed_bytes() * 17 / 32);
        let (mut low, mut high) = (half(), half());
        for (key, value, marks) in full.iter() {
            let key = self.hasher.key(key);
            let half = if self.slot(key.hash) < middle { &mut low } else { &mut high };
            half.insert_new(key, value, marks, self.hasher);
        }
        self.directory[middle..slots.end].fill(self.pages.len() as u32);
        self.pages[page] = low;
        self.pages.push(high);
    }

    fn slots_of_page_at(&self, slot: usize) -> Range<usize> {
        let is_same = |other: &&u32| **other == self.directory[slot];
        let (before, after) = self.directory.split_at(slot);
        slot - before.iter().rev().take_while(is_same).count()
            ..slot + after.iter().take_while(is_same).count()
    }
}

#[test]
fn row_bytes_follow_puts_and_removals() {
    let hasher = Hasher { seed: rand::random() };
    let (mut map, key) = (RowMap::for_rows(hasher, 0), hasher.key(b"key"));
    map.put(hasher.key(b"other"), Some(b"stays"), Marks::default());
    for bytes in [Some(9), Some(9), Some(20), Some(1000), Some(2000), None, None, Some(0), None] {
        map.put(key, bytes.map(|bytes| vec![0; bytes]).as_deref(), Marks::default());
        assert_eq!(map.row_bytes(), 10 + bytes.map_or(0, |bytes| 3 + bytes as u64));
    }
}
