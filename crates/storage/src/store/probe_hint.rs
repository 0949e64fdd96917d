//! Prefetches what a search of a `hashbrown` table will read first.
//!
//! The library has no such call. A search waits for a control byte and then for a slot, and a loop of
//! searches overlaps few of those misses.

use hashbrown::HashTable;
use hashbrown::hash_table::OccupiedEntry;
use twinrun_proto::prefetch_at;

/// Where a table's control bytes begin. Its slots lie below them, in the opposite order. It is only ever
/// prefetched from, so another layout would cost time and no more.
#[derive(Clone, Copy, Default)]
pub struct ProbeHint(usize);

impl ProbeHint {
    /// Take it again after each insertion, which may have moved the table.
    #[inline]
    pub fn of<T>(entry: &OccupiedEntry<T>) -> Self {
        Self(std::ptr::from_ref(entry.get()).addr() + (entry.bucket_index() + 1) * size_of::<T>())
    }

    #[inline]
    pub fn prefetch<T>(self, table: &HashTable<T>, hash: u64) {
        for address in self.first_reads(table, hash) {
            prefetch_at(std::ptr::without_provenance(address), 1);
        }
    }

    /// The addresses of the control byte and the slot.
    #[inline]
    fn first_reads<T>(self, table: &HashTable<T>, hash: u64) -> [usize; 2] {
        let bucket = hash as usize & (table.num_buckets() - 1);
        [self.0 + bucket, self.0.wrapping_sub((bucket + 1) * size_of::<T>())]
    }
}

#[test]
fn it_names_the_slot_that_a_hash_gets_in_an_empty_table() {
    let mut table = HashTable::with_capacity(1000);
    let hint = ProbeHint::of(&table.insert_unique(5, 5_u64, |it| *it));
    let slot = std::ptr::from_ref(table.insert_unique(777, 777, |it| *it).get()).addr();
    assert_eq!(hint.first_reads(&table, 777)[1], slot);
}
