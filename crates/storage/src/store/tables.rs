//! The mutable part of a store, which only its lane touches.

use std::mem;
use std::ops::Range;
use std::sync::atomic::Ordering;

use twinrun_proto::disk::{Damaged, Hasher, Key, Row, RowFn, Table};

use super::book::Book;
use super::changes::Changes;
use super::layers::{Layer, Layers, PerTable, is_resident};
use super::live_states::LiveStates;
use super::merge::{Source, merge};
use super::row_map::RowMap;
use super::state_cache::StateCache;
use crate::budget::Share;

pub struct Tables {
    changes: PerTable<Changes>,
    pub states: StateCache,
    book: Book,
    eviction: Option<Eviction>,
}

/// A pass over the resident rows that drops those which were shed.
struct Eviction {
    is_unwanted: RowFn<bool>,
    /// `None` once it has been through the book.
    next_key: Option<Vec<u8>>,
    next_page: usize,
}

impl Tables {
    pub fn new(hasher: Hasher) -> Self {
        let changes = Table::ALL.map(|table| match is_resident(table) {
            true => Changes::default(),
            false if table.is_ordered() => Changes::ordered(),
            false => Changes::searchable(),
        });
        let states = StateCache::complete(hasher, 0);
        Self { changes, states, book: Book::default(), eviction: None }
    }

    /// Reads the book into memory, and the states if they all fit.
    pub fn load(layers: &Layers, share: &mut Share) -> Result<Self, Damaged> {
        let hasher = layers.hasher;
        let mut tables = Self::new(hasher);
        merge(&Layer::sources(&layers.of(Table::Metadata)), hasher, |key, value| {
            if let Some(value) = value {
                tables.book.load(key, value);
            }
            Ok(())
        })?;
        share.set_books_and_changes(tables.memory_of_book_and_changes(), 0);
        tables.states = load_states(layers, share)?;
        share.set_states(tables.states.rows().memory());
        Ok(tables)
    }

    /// `None` if only the layers can tell.
    pub fn get(&self, table: Table, key: Key) -> Option<Option<&[u8]>> {
        match table {
            Table::State => self.states.get(key),
            Table::Ids | Table::History | Table::DatedIds | Table::Ordered | Table::Names => {
                self.changes[table as usize].get(key)
            }
            Table::Metadata => Some(self.book.get(key)),
        }
    }

    pub fn warm(&self, table: Table, hashes: &[u64]) {
        match table {
            Table::State => self.states.rows().warm(hashes),
            _ => self.changes[table as usize].warm(hashes),
        }
    }

    pub fn put(&mut self, table: Table, key: Key, value: Option<&[u8]>) {
        let changes = &mut self.changes[table as usize];
        match (table, value) {
            (Table::Metadata, Some(value)) => return self.book.put(key, value, changes),
            (Table::Metadata, None) => return self.book.remove(key, changes),
            (Table::State, _) => self.states.put(key, value),
            (Table::Ids | Table::History | Table::DatedIds | Table::Ordered | Table::Names, _) => {}
        }
        changes.push(key, value);
    }

    pub fn book(&mut self, keys: Range<&[u8]>, limit: usize) -> Vec<Row> {
        self.book.list(keys, limit, &mut self.changes[Table::Metadata as usize])
    }

    pub fn shed(&mut self, is_unwanted: RowFn<bool>) {
        self.book.settle(&mut self.changes[Table::Metadata as usize]);
        self.eviction = Some(Eviction { is_unwanted, next_key: Some(Vec::new()), next_page: 0 });
    }

    pub fn is_evicting(&self) -> bool {
        self.eviction.is_some()
    }

    pub fn evict(&mut self) {
        let Some(Eviction { is_unwanted, next_key, next_page }) = &mut self.eviction else {
            return;
        };
        if let Some(first) = next_key {
            *next_key =
                self.book.evict(first, |key, value| is_unwanted(Table::Metadata, key, value));
        } else if self.states.shed(*next_page, |key, value| is_unwanted(Table::State, key, value)) {
            *next_page += 1;
        } else {
            self.eviction = None;
        }
    }

    pub fn memory_of_book_and_changes(&self) -> u64 {
        let changes = Table::ALL.map(|table| self.changed_bytes(table));
        (self.book.memory() + changes.iter().sum::<usize>()) as u64
    }

    pub fn changes(&self, table: Table) -> &Changes {
        &self.changes[table as usize]
    }

    pub fn changed_bytes(&self, table: Table) -> usize {
        self.changes[table as usize].bytes()
    }

    pub fn take_changes(&mut self, table: Table) -> Option<Changes> {
        let changes = &mut self.changes[table as usize];
        if table == Table::Metadata {
            self.book.settle(changes);
        } else if table == Table::State && changes.rows() > 0 {
            self.states.begin_generation();
        }
        (changes.rows() > 0).then(|| mem::replace(changes, changes.successor()))
    }
}

fn load_states(layers: &Layers, share: &mut Share) -> Result<StateCache, Damaged> {
    let (hasher, sources) = (layers.hasher, Layer::sources(&layers.of(Table::State)));
    let saved = sources.iter().take_while(|it| matches!(it, Source::Run(_))).count();
    let (runs, frozen) = sources.split_at(saved);
    let LiveStates { rows, bytes } = LiveStates::estimate(runs, hasher, |_, _| false)?;
    layers.state_bytes.store(bytes, Ordering::Relaxed);
    let mut states = StateCache::cold(hasher);
    if share.reserve_states(RowMap::memory_for(rows, bytes)) {
        states = StateCache::complete(hasher, rows as usize);
        merge::<Damaged>(runs, hasher, |key, value| {
            value.inspect(|value| states.load(key, value));
            Ok(())
        })?;
    }
    // A fork starts with changes that are in no run yet.
    merge::<Damaged>(frozen, hasher, |key, value| {
        states.put(key, value);
        Ok(())
    })?;
    states.begin_generation();
    Ok(states)
}
