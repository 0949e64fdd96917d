//! The rows that log entries have changed, until two replicas agree on those entries.
//!
//! Every commit passes through here on every replica, so a change costs no allocation: an entry's
//! keys and values share one buffer. Changes are numbered in order, and each bucket of the index is a
//! chain from its newest change to its oldest. A chain ends at the first number that has been stored,
//! so storing a change takes nothing out of the index.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use twinrun_proto::disk::{Key, Store, Table};
use twinrun_proto::prefetch;

/// How many stored layers are kept for reuse, and the largest that is.
const SPARES: usize = 8;
const SPARE_BYTES: usize = 256 << 10;
const FEWEST_BUCKETS: usize = if cfg!(test) { 2 } else { 256 };
/// How many rows the store fetches together before they are written.
const WARMED_CHANGES: usize = 64;

/// Counts changes from 1, so that an empty bucket's 0 reads as one that has been stored.
type Number = u64;
const NEVER: Number = Number::MAX;

/// The newest change in a bucket, and in the top bits a Bloom filter of the hashes in its chain. Most
/// searches are for a row that is not here, and so end without visiting a change.
#[derive(Clone, Copy, Default)]
struct Bucket(u64);

struct Change {
    hash: u64,
    /// The change before this one in its bucket.
    earlier: Number,
    /// The next change to the same row.
    replaced_by: Number,
    /// The key and the value follow each other in the layer's buffer.
    key_start: u32,
    value: Range<u32>,
    table: Table,
    is_deletion: bool,
}

/// The changes of one entry.
#[derive(Default)]
struct Layer {
    index: u64,
    first: Number,
    buffer: Vec<u8>,
    changes: Vec<Change>,
}

pub struct Overlay {
    /// Of consecutive entries.
    layers: VecDeque<Layer>,
    /// The changes that the layers hold.
    held: Range<Number>,
    /// There is a power of two of them.
    buckets: Vec<Bucket>,
    /// Stored and emptied, newest last. Their memory is still in the processor's cache.
    spares: Vec<Layer>,
}

impl Default for Overlay {
    fn default() -> Self {
        let buckets = vec![Bucket::default(); FEWEST_BUCKETS];
        Self { layers: VecDeque::new(), held: 1..1, buckets, spares: Vec::new() }
    }
}

impl Overlay {
    pub fn begin_entry(&mut self, index: u64) {
        let spare = self.spares.pop().unwrap_or_default();
        self.layers.push_back(Layer { index, first: self.held.end, ..spare });
        if self.buckets.len() > FEWEST_BUCKETS && self.count() < self.buckets.len() / 16 {
            self.reindex();
        }
    }

    /// `None` if only the store can tell.
    #[inline]
    pub fn get(&self, table: Table, key: Key) -> Option<Option<&[u8]>> {
        let (layer, change) = self.find(table, key)?;
        let layer = &self.layers[layer];
        Some(layer.value(&layer.changes[change]))
    }

    pub fn prefetch(&self, hashes: &[u64]) {
        hashes.iter().for_each(|hash| prefetch(&self.buckets[bucket_of(*hash, &self.buckets)]));
    }

    /// Every change to one table, oldest first.
    pub fn changes(&self, table: Table) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.changes_through(table, u64::MAX)
    }

    /// The same, for the entries up to `index`.
    pub fn changes_through(
        &self,
        table: Table,
        index: u64,
    ) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.layers.iter().take_while(move |layer| layer.index <= index).flat_map(move |layer| {
            let changes = layer.changes.iter().filter(move |change| change.table == table);
            changes.map(|change| (layer.key(change).bytes, layer.value(change)))
        })
    }

    /// The rows that the entry being applied has changed so far, once each.
    pub fn changed_by_last_entry(&self) -> impl Iterator<Item = (Table, Bytes)> {
        self.layers.back().into_iter().flat_map(|layer| {
            let latest = layer.changes.iter().filter(|change| change.replaced_by == NEVER);
            latest.map(|change| (change.table, Bytes::copy_from_slice(layer.key(change).bytes)))
        })
    }

    /// Changes a row to what `write` appends, and returns that.
    #[inline]
    pub fn put(&mut self, table: Table, key: Key, write: impl FnOnce(&mut Vec<u8>)) -> &[u8] {
        self.add(table, key, write, false)
    }

    pub fn delete(&mut self, table: Table, key: Key) {
        self.add(table, key, |_| {}, true);
    }

    /// Moves the changes of entries up to `index` into the store.
    pub fn store_through(
        &mut self,
        index: u64,
        store: &mut dyn Store,
        mut before_book_changes: impl FnMut(&mut dyn Store, Key, Option<&[u8]>),
    ) {
        let kept = self.layers.iter().find(|layer| layer.index > index);
        self.held.start = kept.map_or(self.held.end, |layer| layer.first);
        while let Some(mut layer) = self.layers.pop_front_if(|layer| layer.index <= index) {
            layer.store(self.held.start, store, &mut before_book_changes);
            if self.spares.len() < SPARES && layer.buffer.capacity() <= SPARE_BYTES {
                layer.buffer.clear();
                layer.changes.clear();
                self.spares.push(layer);
            }
        }
    }

    /// Forgets the changes of entries after `index`.
    pub fn roll_back(&mut self, index: u64) {
        while let Some(layer) = self.layers.pop_back_if(|layer| layer.index > index) {
            self.held.end = layer.first;
        }
        for change in self.layers.iter_mut().flat_map(|layer| &mut layer.changes) {
            if change.replaced_by >= self.held.end {
                change.replaced_by = NEVER;
            }
        }
        self.reindex();
    }

    #[inline]
    fn add(
        &mut self,
        table: Table,
        key: Key,
        write: impl FnOnce(&mut Vec<u8>),
        is_deletion: bool,
    ) -> &[u8] {
        let (earlier, hash, replaced_by) = (self.index_next_change(table, key), key.hash, NEVER);
        let Layer { buffer, changes, .. } = self.layers.back_mut().expect("an entry has begun");
        let start = buffer.len();
        buffer.extend_from_slice(key.bytes);
        write(buffer);
        let end = u32::try_from(buffer.len()).expect("an entry changes under 4 GiB");
        let (key_start, value) = (start as u32, (start + key.bytes.len()) as u32..end);
        changes.push(Change { hash, earlier, replaced_by, key_start, value, table, is_deletion });
        &buffer[start + key.bytes.len()..]
    }

    /// Returns the change before it in its bucket.
    fn index_next_change(&mut self, table: Table, key: Key) -> Number {
        if self.count() >= self.buckets.len() {
            self.reindex();
        }
        let number = self.held.end;
        if let Some((layer, change)) = self.find(table, key) {
            self.layers[layer].changes[change].replaced_by = number;
        }
        self.held.end += 1;
        let bucket = bucket_of(key.hash, &self.buckets);
        self.buckets[bucket].push(number, key.hash, &self.held)
    }

    /// The latest change to a row, as places among the layers and among that layer's changes.
    #[inline]
    fn find(&self, table: Table, key: Key) -> Option<(usize, usize)> {
        let bucket = self.buckets[bucket_of(key.hash, &self.buckets)];
        let may_hold = bucket.may_hold(key.hash) && bucket.newest() >= self.held.start;
        if may_hold { self.follow_chain(bucket.newest(), table, key) } else { None }
    }

    #[inline(never)]
    fn follow_chain(&self, mut number: Number, table: Table, key: Key) -> Option<(usize, usize)> {
        let mut layers = self.layers.len();
        while number >= self.held.start {
            // Most rows that are found at all are hot, and were changed in the last entry or two.
            while self.layers[layers - 1].first > number {
                layers -= 1;
            }
            let layer = &self.layers[layers - 1];
            let at = (number - layer.first) as usize;
            let change = &layer.changes[at];
            if change.hash == key.hash && change.table == table && layer.key(change) == key {
                return Some((layers - 1, at));
            }
            number = change.earlier;
        }
        None
    }

    #[cold]
    fn reindex(&mut self) {
        self.buckets =
            vec![Bucket::default(); (self.count() + 1).next_power_of_two().max(FEWEST_BUCKETS)];
        let changes = self.layers.iter_mut().flat_map(|layer| &mut layer.changes);
        for (number, change) in self.held.clone().zip(changes) {
            let bucket = bucket_of(change.hash, &self.buckets);
            change.earlier = self.buckets[bucket].push(number, change.hash, &self.held);
        }
    }

    fn count(&self) -> usize {
        (self.held.end - self.held.start) as usize
    }
}

impl Bucket {
    /// A thousand changes a millisecond would take 140 years to outgrow these.
    const NUMBER_BITS: u32 = 52;

    #[inline]
    fn newest(self) -> Number {
        self.0 & ((1 << Self::NUMBER_BITS) - 1)
    }

    #[inline]
    fn may_hold(self, hash: u64) -> bool {
        self.0 & Self::filter_bit(hash) != 0
    }

    /// Starts the chain with this change, and returns the one that it started with.
    #[inline]
    fn push(&mut self, number: Number, hash: u64, held: &Range<Number>) -> Number {
        let earlier = self.newest();
        let filter = if earlier >= held.start { self.0 - earlier } else { 0 };
        self.0 = filter | Self::filter_bit(hash) | number;
        earlier
    }

    #[inline]
    fn filter_bit(hash: u64) -> u64 {
        let bits = u64::from(u64::BITS - Self::NUMBER_BITS);
        1 << Self::NUMBER_BITS << (((hash >> 32) * bits) >> 32)
    }
}

impl Layer {
    #[inline]
    fn key(&self, change: &Change) -> Key<'_> {
        let bytes = &self.buffer[change.key_start as usize..change.value.start as usize];
        Key { hash: change.hash, bytes }
    }

    #[inline]
    fn value(&self, change: &Change) -> Option<&[u8]> {
        let Range { start, end } = change.value;
        (!change.is_deletion).then(|| &self.buffer[start as usize..end as usize])
    }

    /// A hot row changes many times, and only its last change before `end` has to be stored.
    fn store(
        &self,
        end: Number,
        store: &mut dyn Store,
        before_book_changes: &mut impl FnMut(&mut dyn Store, Key, Option<&[u8]>),
    ) {
        for changes in self.changes.chunks(WARMED_CHANGES) {
            let changes = changes.iter().filter(|change| change.replaced_by >= end);
            for table in [Table::Ids, Table::DatedIds, Table::State] {
                let (mut hashes, mut count) = ([0; WARMED_CHANGES], 0);
                for change in changes.clone().filter(|change| change.table == table) {
                    (hashes[count], count) = (change.hash, count + 1);
                }
                store.warm_for_write(table, &hashes[..count]);
            }
            for change in changes {
                let (key, value) = (self.key(change), self.value(change));
                if change.table == Table::Metadata {
                    before_book_changes(store, key, value);
                }
                store.write(change.table, key, value);
            }
        }
    }
}

#[inline]
fn bucket_of(hash: u64, buckets: &[Bucket]) -> usize {
    hash as usize & (buckets.len() - 1)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::rig::MemoryStore;

    #[derive(Clone, Debug)]
    enum Step {
        Entry(Vec<(usize, u8, Option<u8>)>),
        /// These two count the entries that are left in the overlay.
        Store(u64),
        RollBack(u64),
    }

    fn step() -> impl Strategy<Value = Step> {
        let entry = prop::collection::vec((0..2usize, 0..12u8, any::<Option<u8>>()), 0..30);
        prop_oneof![
            3 => entry.prop_map(Step::Entry),
            1 => (0..3u64).prop_map(Step::Store),
            1 => (0..4u64).prop_map(Step::RollBack),
        ]
    }

    /// Several keys share each hash.
    fn key(byte: &u8) -> Key<'_> {
        Key { hash: u64::from(byte % 5) * 0x3333_3333_3333_3333, bytes: std::slice::from_ref(byte) }
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn it_shows_the_latest_rows_and_stores_the_agreed_ones(
            steps in prop::collection::vec(step(), 0..30),
        ) {
            let (mut overlay, mut store) = (Overlay::default(), MemoryStore::default());
            let (mut after_entry, mut stored) = (vec![BTreeMap::new()], 0);
            for step in steps {
                let last = after_entry.len() as u64 - 1;
                match step {
                    Step::Entry(changes) => {
                        overlay.begin_entry(last + 1);
                        let rows = after_entry.push_mut(after_entry[last as usize].clone());
                        for (table, byte, value) in changes {
                            let table = Table::ALL[table];
                            match value {
                                Some(it) => _ = overlay.put(table, key(&byte), |out| out.push(it)),
                                None => overlay.delete(table, key(&byte)),
                            }
                            rows.insert((table, byte), value);
                        }
                    }
                    Step::Store(left) => {
                        stored = last.saturating_sub(left).max(stored);
                        overlay.store_through(stored, &mut store, |_, _, _| {});
                    }
                    Step::RollBack(left) => {
                        overlay.roll_back(stored + left);
                        after_entry.truncate((stored + left) as usize + 1);
                    }
                }
                for (table, byte) in (0..24).map(|n| (Table::ALL[n / 12], n as u8 % 12)) {
                    let row = |rows: &BTreeMap<_, _>| rows.get(&(table, byte)).copied().flatten();
                    let agreed = store.read(table, key(&byte)).unwrap().map(|it| it[0]);
                    let shown = overlay.get(table, key(&byte)).map_or(agreed, |it| Some(it?[0]));
                    prop_assert_eq!(agreed, row(&after_entry[stored as usize]));
                    prop_assert_eq!(shown, row(after_entry.last().unwrap()));
                }
            }
        }
    }
}
