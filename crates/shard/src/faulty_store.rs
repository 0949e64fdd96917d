//! Injects faults into what is read from a store, so that the logic above it knows nothing of them.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use twinrun_proto::Entity;
use twinrun_proto::disk::{Damaged, Hasher, Key, Row, RowFn, Scan, Store, StoreFork, Table, Task};
use twinrun_proto::fault::FaultKind::{FlipState, ForgetId, StaleState};
use twinrun_proto::fault::Faults;
use twinrun_proto::slots::Slot;
use twinrun_proto::view::Shape;

use crate::in_place::{self, Cursor};
use crate::rows::IdRow;

/// How many earlier rows the `stale_state` fault remembers.
const EARLIER_ROWS: usize = 10_000;

pub struct FaultyStore {
    store: Box<dyn Store>,
    shape: Shape,
    faults: Faults,
    earlier: BTreeMap<Entity, Vec<u8>>,
}

impl FaultyStore {
    pub fn new(store: Box<dyn Store>, shape: Shape, faults: Faults) -> Self {
        Self { store, shape, faults, earlier: BTreeMap::new() }
    }

    /// Overwrites the row, which stays damaged until the replica repairs it.
    #[cold]
    fn damage_state(&mut self, key: Key) -> Result<(), Damaged> {
        let entity = str::from_utf8(key.bytes).ok().and_then(|name| name.parse::<Entity>().ok());
        let row = self.store.read(Table::State, key)?.map(Cow::into_owned);
        let (Some(entity), Some(row)) = (entity, row) else { return Ok(()) };
        let mut links = Cursor(&row);
        if in_place::record(&mut links).is_none() {
            return Ok(());
        }
        if let Some(hit) = self.faults.chance(FlipState, Some(&entity)) {
            let record = hit.corrupt(links.since(Cursor(&row)));
            self.store.write(Table::State, key, Some(&[&record, links.0].concat()));
        } else if self.faults.chance(StaleState, Some(&entity)).is_some() {
            // Failing a remembered one, the oldest valid value of any entity is its absence.
            let earlier = self.earlier.remove(&entity).filter(|earlier| *earlier != row);
            self.store.write(Table::State, key, earlier.as_deref());
        } else if self.earlier.len() < EARLIER_ROWS {
            self.earlier.entry(entity).or_insert(row);
        }
        Ok(())
    }

    /// An ID's row names only its entity's slot, so a fault on one entity covers that whole slot.
    #[cold]
    fn forgets(&mut self, key: Key) -> Result<bool, Damaged> {
        let Some(row) = self.store.read(Table::Ids, key)? else { return Ok(false) };
        let offset = IdRow::offset(key.bytes, &row);
        let mut targets = self.faults.list().into_iter().filter_map(|it| it.fault.entity);
        let entity = targets.find(|it| Some(Slot::of(it, self.shape.shards).offset) == offset);
        Ok(self.faults.chance(ForgetId, entity.as_ref()).is_some())
    }
}

// A method that this left to its default would silently bypass the real store.
#[deny(clippy::missing_trait_methods)]
impl Store for FaultyStore {
    fn read(&mut self, table: Table, key: Key) -> Result<Option<Cow<'_, [u8]>>, Damaged> {
        let is_armed = |kind| self.faults.is_armed(kind);
        if table == Table::State && (is_armed(FlipState) || is_armed(StaleState)) {
            self.damage_state(key)?;
        } else if table == Table::Ids && is_armed(ForgetId) && self.forgets(key)? {
            return Ok(None);
        }
        self.store.read(table, key)
    }

    fn get(&mut self, table: Table, key: &[u8]) -> Result<Option<Cow<'_, [u8]>>, Damaged> {
        self.store.get(table, key)
    }

    fn put(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) {
        self.store.put(table, key, value);
    }

    fn hasher(&self) -> Hasher {
        self.store.hasher()
    }

    fn write(&mut self, table: Table, key: Key, value: Option<&[u8]>) {
        self.store.write(table, key, value);
    }

    fn warm(&mut self, table: Table, hashes: &[u64]) {
        self.store.warm(table, hashes);
    }

    fn warm_for_write(&mut self, table: Table, hashes: &[u64]) {
        self.store.warm_for_write(table, hashes);
    }

    fn book(&mut self, keys: Range<&[u8]>, limit: usize) -> Result<Vec<Row>, Damaged> {
        self.store.book(keys, limit)
    }

    fn checkpoint(&mut self, head: Bytes) {
        self.store.checkpoint(head);
    }

    fn is_saving(&self) -> bool {
        self.store.is_saving()
    }

    fn would_free_room(&self) -> bool {
        self.store.would_free_room()
    }

    fn check(&self) -> Result<(), Damaged> {
        self.store.check()
    }

    fn is_congested(&self) -> bool {
        self.store.is_congested()
    }

    fn state_bytes(&self) -> u64 {
        self.store.state_bytes()
    }

    fn scan(&mut self) -> Box<dyn Scan> {
        self.store.scan()
    }

    fn fork(&mut self) -> StoreFork {
        self.store.fork()
    }

    fn add_up(&mut self, term: RowFn<u64>) -> Box<dyn Task<u64>> {
        self.store.add_up(term)
    }

    fn shed(&mut self, is_unwanted: RowFn<bool>) {
        self.store.shed(is_unwanted);
    }

    fn evict(&mut self) -> bool {
        self.store.evict()
    }
}
