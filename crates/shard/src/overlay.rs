//! The rows that log entries have changed, until two replicas agree on those entries.
//!
//! Every commit passes through here on every replica, so a change costs no allocation: an entry's
//! keys and values share one buffer.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use hashbrown::HashTable;
use twinrun_proto::Seal;
use twinrun_proto::disk::{Store, Table};

use super::WARM_KEYS;

/// How many stored layers are kept for reuse, and the largest that is.
const SPARES: usize = 8;
const SPARE_BYTES: usize = 256 << 10;

/// A row's table and key, hashed once for all that is done to it.
#[derive(Clone, Copy)]
pub struct Address<'a> {
    pub table: Table,
    pub key: &'a [u8],
    pub hash: Seal,
}

impl<'a> Address<'a> {
    pub fn new(table: Table, key: &'a [u8]) -> Self {
        Self { table, key, hash: Seal(Seal::of_bytes(key).0 ^ table as u64) }
    }
}

struct Change {
    table: Table,
    hash: Seal,
    key: Range<usize>,
    /// `None` deletes the row.
    value: Option<Range<usize>>,
    /// The next entry that changes the same row, which may be this one.
    replaced_in: Option<u64>,
}

/// The changes of one entry.
#[derive(Default)]
struct Layer {
    index: u64,
    buffer: Vec<u8>,
    changes: Vec<Change>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
struct Pointer {
    hash: Seal,
    index: u64,
    change: usize,
}

#[derive(Default)]
pub struct Overlay {
    /// Of consecutive entries.
    layers: VecDeque<Layer>,
    /// The latest change to each row.
    latest: HashTable<Pointer>,
    /// Stored and emptied, newest last. Their memory is still in the processor's cache.
    spares: Vec<Layer>,
}

impl Overlay {
    pub fn begin_entry(&mut self, index: u64) {
        self.layers.push_back(Layer { index, ..self.spares.pop().unwrap_or_default() });
    }

    /// `None` if only the store can tell.
    pub fn get(&self, address: Address) -> Option<Option<&[u8]>> {
        let pointer = self.latest.find(address.hash.0, |p| is_at(&self.layers, p, address))?;
        let layer = layer_of(&self.layers, pointer);
        Some(layer.changes[pointer.change].value.clone().map(|value| &layer.buffer[value]))
    }

    /// Every change to one table, oldest first.
    pub fn changes(&self, table: Table) -> impl Iterator<Item = (&[u8], Option<&[u8]>)> {
        self.layers.iter().flat_map(move |Layer { buffer, changes, .. }| {
            let changes = changes.iter().filter(move |change| change.table == table);
            changes
                .map(|it| (&buffer[it.key.clone()], it.value.clone().map(|value| &buffer[value])))
        })
    }

    /// The rows that the entry being applied has changed so far, once each.
    pub fn changed_by_last_entry(&self) -> impl Iterator<Item = (Table, Bytes)> {
        self.layers.back().into_iter().flat_map(|Layer { buffer, changes, .. }| {
            let latest = changes.iter().filter(|change| change.replaced_in.is_none());
            latest.map(|change| (change.table, Bytes::copy_from_slice(&buffer[change.key.clone()])))
        })
    }

    /// Changes a row to what `write` appends, or deletes it if there is no `write`.
    pub fn put(
        &mut self,
        address: Address,
        write: Option<impl FnOnce(&mut Vec<u8>)>,
    ) -> Option<&[u8]> {
        let Layer { buffer, changes, .. } = self.layers.back_mut().expect("an entry has begun");
        let key = buffer.len()..buffer.len() + address.key.len();
        buffer.extend_from_slice(address.key);
        let value = write.map(|write| {
            write(buffer);
            key.end..buffer.len()
        });
        let Address { table, hash, .. } = address;
        changes.push(Change { table, hash, key, value: value.clone(), replaced_in: None });
        let change = changes.len() - 1;
        self.point_to(self.layers.len() - 1, change);
        value.map(|value| &self.layers[self.layers.len() - 1].buffer[value])
    }

    /// Moves the changes of entries up to `index` into the store.
    pub fn store_through(&mut self, index: u64, store: &mut dyn Store) {
        while let Some(mut layer) = self.layers.pop_front_if(|layer| layer.index <= index) {
            for (change, &Change { hash, replaced_in, .. }) in layer.changes.iter().enumerate() {
                if replaced_in.is_none() {
                    let pointer = Pointer { hash, index: layer.index, change };
                    let found = self.latest.find_entry(hash.0, |p| *p == pointer);
                    found.ok().expect("a change that is not replaced is the latest").remove();
                }
            }
            // A hot row changes many times in one entry, and only the last has to be stored.
            layer.changes.retain(|change| change.replaced_in.is_none_or(|later| later > index));
            layer.store(store);
            if self.spares.len() < SPARES && layer.buffer.capacity() <= SPARE_BYTES {
                layer.buffer.clear();
                layer.changes.clear();
                self.spares.push(layer);
            }
        }
    }

    /// Forgets the changes of entries after `index`.
    pub fn roll_back(&mut self, index: u64) {
        self.layers.retain(|layer| layer.index <= index);
        self.latest.clear();
        for layer in 0..self.layers.len() {
            for change in 0..self.layers[layer].changes.len() {
                self.layers[layer].changes[change].replaced_in = None;
                self.point_to(layer, change);
            }
        }
    }

    /// Makes this the latest change to its row.
    fn point_to(&mut self, layer: usize, change: usize) {
        let Layer { index, buffer, changes } = &self.layers[layer];
        let Change { table, hash, ref key, .. } = changes[change];
        let address = Address { table, key: &buffer[key.clone()], hash };
        let pointer = Pointer { hash, index: *index, change };
        match self.latest.find_mut(hash.0, |p| is_at(&self.layers, p, address)) {
            Some(latest) => {
                let replaced = std::mem::replace(latest, pointer);
                let layer = (replaced.index - self.layers[0].index) as usize;
                self.layers[layer].changes[replaced.change].replaced_in = Some(pointer.index);
            }
            None => _ = self.latest.insert_unique(hash.0, pointer, |pointer| pointer.hash.0),
        }
    }
}

impl Layer {
    fn store(&self, store: &mut dyn Store) {
        let bytes = |range: &Range<usize>| &self.buffer[range.clone()];
        for changes in self.changes.chunks(2 * WARM_KEYS) {
            for table in [Table::State, Table::Ids] {
                let rows = changes.iter().filter(|change| change.table == table);
                store.warm_for_put(table, &mut rows.map(|change| bytes(&change.key)));
            }
            for Change { table, key, value, .. } in changes {
                store.put(*table, bytes(key), value.as_ref().map(bytes));
            }
        }
    }
}

fn layer_of<'a>(layers: &'a VecDeque<Layer>, pointer: &Pointer) -> &'a Layer {
    &layers[(pointer.index - layers[0].index) as usize]
}

fn is_at(layers: &VecDeque<Layer>, pointer: &Pointer, address: Address) -> bool {
    pointer.hash == address.hash && {
        let layer = layer_of(layers, pointer);
        let change = &layer.changes[pointer.change];
        change.table == address.table && layer.buffer[change.key.clone()] == *address.key
    }
}
