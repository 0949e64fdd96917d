//! The mutable part of a store, which only its lane touches.

use std::mem;
use std::ops::Range;

use twinrun_proto::disk::{Damaged, Hasher, Key, Row, RowFn, Table, VisitRow};

use super::book::Book;
use super::changes::Changes;
use super::layers::{Layer, Layers, PerTable, is_resident};
use super::merge::{Source, merge};
use super::row_map::RowMap;

pub struct Tables {
    changes: PerTable<Changes>,
    state: RowMap,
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
        Self { changes, state: RowMap::for_rows(hasher, 0), book: Book::default(), eviction: None }
    }

    /// Reads the resident tables into memory.
    pub fn load(layers: &Layers) -> Result<Self, Damaged> {
        let hasher = layers.hasher;
        let mut tables = Self::new(hasher);
        let state = Layer::sources(&layers.of(Table::State));
        // Between half and all of the stored rows are live.
        let rows = state.iter().map(Source::rows).sum::<u64>() * 2 / 3;
        tables.state = RowMap::for_rows(hasher, rows as usize);
        merge(&state, hasher, |key, value| {
            if let Some(value) = value {
                tables.state.put(key, value);
            }
            Ok(())
        })?;
        merge(&Layer::sources(&layers.of(Table::Metadata)), hasher, |key, value| {
            if let Some(value) = value {
                tables.book.load(key, value);
            }
            Ok(())
        })?;
        Ok(tables)
    }

    /// `None` if only the layers can tell.
    pub fn get(&self, table: Table, key: Key) -> Option<Option<&[u8]>> {
        match table {
            Table::State => Some(self.state.get(key)),
            Table::Ids | Table::History | Table::DatedIds | Table::Ordered => {
                self.changes[table as usize].get(key)
            }
            Table::Metadata => Some(self.book.get(key)),
        }
    }

    pub fn warm(&self, table: Table, hashes: &[u64]) {
        match table {
            Table::State => self.state.warm(hashes),
            _ => self.changes[table as usize].warm(hashes),
        }
    }

    pub fn put(&mut self, table: Table, key: Key, value: Option<&[u8]>) {
        let changes = &mut self.changes[table as usize];
        match (table, value) {
            (Table::Metadata, Some(value)) => return self.book.put(key, value, changes),
            (Table::Metadata, None) => return self.book.remove(key, changes),
            (Table::State, Some(value)) => self.state.put(key, value),
            (Table::State, None) => self.state.remove(key),
            (Table::Ids | Table::History | Table::DatedIds | Table::Ordered, _) => {}
        }
        changes.push(key, value);
    }

    pub fn book(&mut self, keys: Range<&[u8]>, limit: usize) -> Vec<Row> {
        self.book.list(keys, limit, &mut self.changes[Table::Metadata as usize])
    }

    pub fn visit_state(&self, part: usize, visit: &mut VisitRow) -> bool {
        self.state.visit(part, visit)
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
        } else if self.state.evict(*next_page, |key, value| is_unwanted(Table::State, key, value)) {
            *next_page += 1;
        } else {
            self.eviction = None;
        }
    }

    pub fn state_bytes(&self) -> u64 {
        self.state.row_bytes()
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
        }
        (changes.rows() > 0).then(|| mem::replace(changes, changes.successor()))
    }
}
