//! The states that are in memory.
//!
//! It is *complete* until it first evicts a row, and a row that it lacks is then absent. After that the
//! store is *cold*, and only the runs can tell. One rule keeps answers right: **a row leaves only once its last
//! change is in a run.** So the changes that wait for the disk are never searched. An absent row is cached too.
//!
//! Eviction is a clock that goes through the hashes in order, a page at a time.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::Weak;

use twinrun_proto::disk::{Hasher, Key, Pin};

use super::page::Marks;
use super::row_map::RowMap;
use crate::budget::{LAP, LAP_BITS};

/// A row remembers which list of changes it was last in by one of so many numbers, from 1 on.
const GENERATIONS: u8 = 3;
/// About as many rows as one call sweeps, which takes a tenth of a millisecond.
const SWEPT_ROWS: usize = 1500;

pub struct StateCache {
    rows: RowMap,
    is_cold: bool,
    /// Of the changes that are gathering.
    generation: u8,
    has_changes: bool,
    /// The hashes of the rows that each pin keeps.
    pins: VecDeque<(Weak<()>, Vec<u64>)>,
    /// How far it has followed the keeper's.
    hand: Option<u64>,
}

impl StateCache {
    pub fn complete(hasher: Hasher, expected_rows: usize) -> Self {
        let rows = RowMap::for_rows(hasher, expected_rows);
        Self {
            rows,
            is_cold: false,
            generation: 1,
            has_changes: false,
            pins: VecDeque::new(),
            hand: None,
        }
    }

    pub fn cold(hasher: Hasher) -> Self {
        Self { is_cold: true, ..Self::complete(hasher, 0) }
    }

    pub fn is_cold(&self) -> bool {
        self.is_cold
    }

    pub fn rows(&self) -> &RowMap {
        &self.rows
    }

    /// `None` if only the runs can tell.
    #[inline]
    pub fn get(&self, key: Key) -> Option<Option<&[u8]>> {
        self.rows.get(key).or((!self.is_cold).then_some(None))
    }

    /// Whether [`Self::get`] can tell. The row then outlasts the hand's next visit.
    #[inline]
    pub fn has(&mut self, key: Key) -> bool {
        !self.is_cold || self.rows.mark_used(key)
    }

    #[inline]
    pub fn put(&mut self, key: Key, value: Option<&[u8]>) {
        self.has_changes = true;
        self.rows.put(key, value, Marks { is_used: self.is_cold, generation: self.generation });
    }

    /// Adds a row of the runs to a cache that is being filled.
    pub fn load(&mut self, key: Key, value: &[u8]) {
        self.rows.put(key, Some(value), Marks::default());
    }

    /// Takes what the runs said of a row that has been pinned since before they were asked. If it has been
    /// written meanwhile, it is therefore still here.
    pub fn admit(&mut self, key: Key, value: Option<&[u8]>) {
        if !self.has(key) {
            self.rows.put(key, value, Marks { is_used: true, generation: 0 });
        }
    }

    pub fn pin(&mut self, pin: &Pin, hashes: Vec<u64>) {
        while self.pins.pop_front_if(|(pin, _)| pin.strong_count() == 0).is_some() {}
        self.pins.push_back((pin.watch(), hashes));
    }

    /// The changes so far have been frozen.
    pub fn begin_generation(&mut self) {
        (self.generation, self.has_changes) = (self.generation % GENERATIONS + 1, false);
    }

    /// Drops the rows of one page that `is_unwanted` picks, saved or not, as nothing reads them again.
    /// Returns false if there is no such page.
    pub fn shed(&mut self, page: usize, is_unwanted: impl Fn(&[u8], &[u8]) -> bool) -> bool {
        let keep =
            |key: Key, value: &[u8], marks| (!is_unwanted(key.bytes, value)).then_some(marks);
        self.rows.sift(page, keep)
    }

    /// Follows the keeper's hand over a few pages. `frozen` lists of changes are not yet in runs.
    /// Returns whether it is still behind.
    pub fn sweep(&mut self, keepers_hand: u64, frozen: impl Fn() -> usize) -> bool {
        let mut rows = 0;
        loop {
            // A third lap would find nothing more.
            let hand = self.hand.get_or_insert(keepers_hand);
            *hand = (*hand).max(keepers_hand.saturating_sub(2 * LAP));
            let (page, hashes) = self.rows.page_around(*hand << LAP_BITS);
            let end = *hand - *hand % LAP + (hashes.end() >> LAP_BITS) + 1;
            if end > keepers_hand || rows >= SWEPT_ROWS {
                return end <= keepers_hand;
            }
            *hand = end;
            rows += self.sweep_page(page, hashes, frozen()) + 1;
        }
    }

    /// Returns how many rows it had.
    fn sweep_page(&mut self, page: usize, hashes: RangeInclusive<u64>, frozen: usize) -> usize {
        self.pins.retain(|(pin, _)| pin.strong_count() > 0);
        let pinned = self.pins.iter().flat_map(|(_, all)| all).filter(|it| hashes.contains(it));
        let mut pinned = Vec::from_iter(pinned.copied());
        pinned.sort_unstable();
        // Numbers come round again, so an old row may pass for an unsaved one until the next freeze.
        let mut is_unsaved = [false; 1 + GENERATIONS as usize];
        let mut generation = self.generation;
        is_unsaved[usize::from(generation)] = self.has_changes;
        for _ in 0..frozen {
            generation = (generation + GENERATIONS - 2) % GENERATIONS + 1;
            is_unsaved[usize::from(generation)] = true;
        }
        let mut rows = 0;
        self.rows.sift(page, |key, _, Marks { is_used, generation }| {
            let is_unsaved = is_unsaved[usize::from(generation)];
            let leaves = !is_unsaved && !is_used && pinned.binary_search(&key.hash).is_err();
            (rows, self.is_cold) = (rows + 1, self.is_cold || leaves);
            let generation = if is_unsaved { generation } else { 0 };
            (!leaves).then_some(Marks { is_used: false, generation })
        });
        rows
    }
}
