//! One budget for a keeper's memory.
//!
//! What cannot leave memory is served first: the books, the changes that wait for the disk, and the
//! locators. Entities' states get the rest. Each store evicts its own, by a clock whose hand all share,
//! so a row's time in memory does not depend on how busy its shard is.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use twinrun_proto::disk::Memory;

/// Open calls, the newest log entries, links, threads and merges are not counted. Together they took about
/// this much on a keeper under full load. A small budget gives them half, and is then overrun.
const UNCOUNTED_BYTES: u64 = 448 << 20;
/// A cache that has evicted for a lap has pages of every size, and the allocator keeps room for each size.
/// Up to this much was then resident. See journal/design/cold-rows.md.
const RESIDENT_PER_COUNTED: f64 = 2.0;
/// This and the next two are shares of the counted bytes.
const LOCATORS_SHARE: f64 = 3.0 / 8.0;
/// With less than this for states, the budget is exceeded.
const LEAST_STATES_SHARE: u64 = 16;
/// Each table of each store gathers changes, and the rows that they name stay in the cache meanwhile.
const SPILLS_PER_STORE: u64 = 16;
/// Stores spill at their full size if the budget has this for each.
const FULL_SPILL_BYTES: u64 = 16 << 20;
const SMALLEST_SPILL_SHARE: u64 = 64;

/// The hand counts laps above this many bits, which are the top ones of a hash.
pub const LAP_BITS: u32 = 32;
pub const LAP: u64 = 1 << LAP_BITS;
/// While states are too many, the hand passes over this many bytes for each that is added. If all rows
/// are in use, it frees nothing for a lap, and the cache grows by one part in so many.
const SWEPT_PER_ADDED: u64 = 8;

#[derive(Default)]
pub struct Budget {
    bytes: u64,
    /// What the counts below may add up to.
    room: u64,
    stores: AtomicU64,
    states: AtomicU64,
    books_and_changes: AtomicU64,
    /// The part of those that is on its way to the disk.
    unsaved: AtomicU64,
    pub locators: AtomicU64,
    hand: AtomicU64,
    pub fetched_states: AtomicU64,
    pub unfetched_states: AtomicU64,
}

impl Budget {
    pub fn new(bytes: u64) -> Self {
        let room = ((bytes - uncounted(bytes)) as f64 / RESIDENT_PER_COUNTED) as u64;
        Self { bytes, room, ..Self::default() }
    }

    pub fn for_locators(&self) -> u64 {
        (self.room as f64 * LOCATORS_SHARE) as u64
    }

    /// What is left of a table's usual spill size.
    pub fn spill_bytes(&self, usual: usize) -> usize {
        let affordable = self.room / SPILLS_PER_STORE / self.stores.load(Relaxed).max(1);
        let share = affordable.clamp(FULL_SPILL_BYTES / SMALLEST_SPILL_SHARE, FULL_SPILL_BYTES);
        (usual as u64 * share / FULL_SPILL_BYTES) as usize
    }

    fn needed(&self) -> u64 {
        // The newest IDs may take more than the locators' share, and only new calls would get them merged.
        let locators = self.locators.load(Relaxed).min(self.for_locators());
        self.books_and_changes.load(Relaxed) + locators + self.room / LEAST_STATES_SHARE
    }

    fn for_states(&self) -> u64 {
        self.room.saturating_sub(self.needed()) + self.room / LEAST_STATES_SHARE
    }

    /// Each store sweeps up to here.
    pub fn hand(&self) -> u64 {
        self.hand.load(Relaxed)
    }

    /// Moves the hand on, if so many new bytes have left too little room.
    pub fn note_added(&self, bytes: u64) {
        let states = self.states.load(Relaxed);
        if states > self.for_states() {
            let swept = u128::from(states.min(bytes * SWEPT_PER_ADDED));
            self.hand.fetch_add(((swept << LAP_BITS) / u128::from(states)) as u64, Relaxed);
        }
    }

    pub fn memory(&self) -> Memory {
        let resident = |counted: u64| (counted as f64 * RESIDENT_PER_COUNTED) as u64;
        Memory {
            budget: self.bytes,
            needed: uncounted(self.bytes) + resident(self.needed()),
            unsaved: resident(self.unsaved.load(Relaxed)),
            states: resident(self.states.load(Relaxed)),
            fetched_states: self.fetched_states.load(Relaxed),
            unfetched_states: self.unfetched_states.load(Relaxed),
        }
    }
}

fn uncounted(budget: u64) -> u64 {
    UNCOUNTED_BYTES.min(budget / 2)
}

/// What one store holds of the budget, until this is dropped.
pub struct Share {
    pub budget: Arc<Budget>,
    states: u64,
    books_and_changes: u64,
    unsaved: u64,
}

impl Share {
    pub fn of(budget: &Arc<Budget>) -> Self {
        budget.stores.fetch_add(1, Relaxed);
        Self { budget: budget.clone(), states: 0, books_and_changes: 0, unsaved: 0 }
    }

    pub fn set_states(&mut self, bytes: u64) {
        replace_term(&self.budget.states, &mut self.states, bytes);
    }

    pub fn set_books_and_changes(&mut self, gathering: u64, frozen: u64) {
        replace_term(
            &self.budget.books_and_changes,
            &mut self.books_and_changes,
            gathering + frozen,
        );
        replace_term(&self.budget.unsaved, &mut self.unsaved, frozen);
    }

    /// Takes room for more states, if there is so much. Stores load side by side.
    pub fn reserve_states(&mut self, bytes: u64) -> bool {
        let room = self.budget.for_states();
        let add = |taken: u64| Some(taken + bytes).filter(|it| *it <= room || bytes == 0);
        let fits = self.budget.states.try_update(Relaxed, Relaxed, add).is_ok();
        self.states += if fits { bytes } else { 0 };
        fits
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.set_states(0);
        self.set_books_and_changes(0, 0);
        self.budget.stores.fetch_sub(1, Relaxed);
    }
}

fn replace_term(sum: &AtomicU64, term: &mut u64, new: u64) {
    sum.fetch_add(new.wrapping_sub(std::mem::replace(term, new)), Relaxed);
}
