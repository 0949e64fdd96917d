//! Rows in memory, in a hash table that grows one small page at a time.
//!
//! This is extendible hashing: the top bits of a key's hash choose its page, and a full page splits
//! in two. No call touches more than one page's rows, however many millions the map holds.

use std::ops::Range;

use twinrun_proto::disk::{Hasher, Key, VisitRow};

use super::page::Page;

/// What a `hashbrown` table of 2,048 slots holds.
const PAGE_ROWS_MAX: usize = if cfg!(test) { 14 } else { 1792 };
/// If hashes pile up, pages grow past their limit rather than the directory past this.
const DIRECTORY_SLOTS_PER_PAGE_MAX: usize = 64;
/// About as many cache misses as a core overlaps.
const WARMED_TOGETHER: usize = 32;

pub struct RowMap {
    hasher: Hasher,
    /// The page for each value of a hash's top bits. A page's slots are adjacent.
    directory: Vec<u32>,
    pages: Vec<Page>,
    /// Of all keys and values.
    row_bytes: usize,
}

impl RowMap {
    /// Starts with enough pages for about `rows`, so that they can be put in hash order.
    pub fn for_rows(hasher: Hasher, rows: usize) -> Self {
        let pages = rows.div_ceil(PAGE_ROWS_MAX).next_power_of_two() as u32;
        let directory: Vec<u32> = (0..pages).collect();
        let pages = directory.iter().map(|_| Page::default()).collect();
        Self { hasher, directory, pages, row_bytes: 0 }
    }

    pub fn row_bytes(&self) -> u64 {
        self.row_bytes as u64
    }

    fn slot(&self, hash: u64) -> usize {
        ((u128::from(hash) * self.directory.len() as u128) >> 64) as usize
    }

    fn page(&self, hash: u64) -> usize {
        self.directory[self.slot(hash)] as usize
    }

    #[inline]
    pub fn get(&self, key: Key) -> Option<&[u8]> {
        self.pages[self.page(key.hash)].get(key)
    }

    /// Finding a row takes a chain of cache misses. This follows all the chains a link at a time,
    /// so that the misses overlap.
    pub fn warm(&self, hashes: &[u64]) {
        for hashes in hashes.chunks(WARMED_TOGETHER) {
            let mut chains = [(&self.pages[0], None); WARMED_TOGETHER];
            let chains = &mut chains[..hashes.len()];
            for ((page, _), &hash) in chains.iter_mut().zip(hashes) {
                *page = &self.pages[self.page(hash)];
            }
            for ((page, slot), &hash) in chains.iter_mut().zip(hashes) {
                *slot = page.likely_slot(hash);
            }
            for (page, slot) in chains {
                slot.inspect(|&&slot| page.warm(slot));
            }
        }
    }

    pub fn put(&mut self, key: Key, value: &[u8]) {
        let mut page = self.page(key.hash);
        if self.pages[page].rows() >= PAGE_ROWS_MAX {
            self.split(key.hash);
            page = self.page(key.hash);
        }
        let replaced = self.pages[page].put(key, value, self.hasher);
        self.row_bytes += key.bytes.len() + value.len();
        self.row_bytes -= replaced.map_or(0, |bytes| key.bytes.len() + bytes);
    }

    pub fn remove(&mut self, key: Key) {
        let page = self.page(key.hash);
        self.row_bytes -= self.pages[page].remove(key).map_or(0, |bytes| key.bytes.len() + bytes);
    }

    /// Shows `visit` the rows of one page. Returns false if there is no such page.
    pub fn visit(&self, number: usize, visit: &mut VisitRow) -> bool {
        let Some(page) = self.pages.get(number) else { return false };
        page.iter().for_each(|(key, value)| visit(key, value.bytes()));
        true
    }

    /// Drops the rows of one page that `is_unwanted` picks. Returns false if there is no such page.
    ///
    /// A page that splits keeps its number and adds one at the end, so a pass misses no row.
    pub fn evict(&mut self, number: usize, is_unwanted: impl Fn(&[u8], &[u8]) -> bool) -> bool {
        let Some(page) = self.pages.get_mut(number) else { return false };
        let (gone, kept): (Vec<_>, Vec<_>) =
            page.iter().partition(|(key, value)| is_unwanted(key, value.bytes()));
        if !gone.is_empty() {
            self.row_bytes -= gone.iter().map(|(k, v)| k.len() + v.bytes().len()).sum::<usize>();
            let bytes = page.packed_bytes() * kept.len() / page.rows();
            let mut smaller = Page::with_capacity(kept.len(), bytes + bytes / 16);
            for (key, value) in kept {
                smaller.insert_absent(self.hasher.key(key), value, self.hasher);
            }
            *page = smaller;
        }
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
        for (key, value) in full.iter() {
            let key = self.hasher.key(key);
            let half = if self.slot(key.hash) < middle { &mut low } else { &mut high };
            half.insert_absent(key, value, self.hasher);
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
    map.put(hasher.key(b"other"), b"stays");
    for bytes in [Some(9), Some(9), Some(20), Some(1000), Some(2000), None, None, Some(0), None] {
        match bytes {
            Some(bytes) => map.put(key, &vec![0; bytes]),
            None => map.remove(key),
        }
        assert_eq!(map.row_bytes(), 10 + bytes.map_or(0, |bytes| 3 + bytes as u64));
    }
}
