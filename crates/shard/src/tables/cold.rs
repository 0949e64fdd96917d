//! States that are on the disk alone. A lane never waits for one: whatever needs it is put off until other
//! threads have read it.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use twinrun_proto::Entity;
use twinrun_proto::disk::{Damaged, Key, Pin, Table};

use super::{KeyRange, Tables};

/// What an entry or a question has found cold.
#[derive(Default)]
pub struct Missed {
    pub states: Vec<Bytes>,
    pub ranges: BTreeMap<Table, Vec<KeyRange>>,
}

impl Missed {
    pub fn is_empty(&self) -> bool {
        self.states.is_empty() && self.ranges.is_empty()
    }
}

impl Tables {
    /// Whether reading this entity's state now waits for no disk. A leader asks before it reads one.
    #[inline]
    pub fn has_state(&mut self, entity: &Entity) -> bool {
        !self.store.has_cold_states() || self.has_state_row(self.hasher.key(name_of(entity)))
    }

    #[inline]
    pub(crate) fn has_state_row(&mut self, key: Key) -> bool {
        self.store.has_state(key) || self.overlay.get(Table::State, key).is_some()
    }

    /// Returns the [ticket](twinrun_proto::disk::Store::fetch).
    pub fn fetch_states<'a>(&mut self, names: impl Iterator<Item = &'a [u8]>, pin: &Pin) -> u64 {
        let keys = Vec::from_iter(names.map(|name| (Table::State, self.hasher.key(name))));
        if keys.is_empty() { 0 } else { self.store.fetch(&keys, pin) }
    }

    /// For a leader's question that is asked again until it is answered. Gives `None` if `read` meets a cold
    /// state, which is then fetched, and stays for as long as the pin does.
    pub fn unless_cold<T>(
        &mut self,
        pin: &Pin,
        read: impl FnOnce(&mut Self) -> Result<T, Damaged>,
    ) -> Result<Option<T>, Damaged> {
        self.store.fetched();
        self.missed = Some(Missed::default());
        let result = read(self);
        let Some(missed) = self.missed.take().filter(|it| !it.is_empty()) else {
            return result.map(Some);
        };
        self.fetch_states(missed.states.iter().map(|name| &name[..]), pin);
        Ok(None)
    }

    /// For an item that is about to read many rows, so that it is put off once and not for each.
    pub(crate) fn require<'a>(
        &mut self,
        rows: impl Iterator<Item = (Table, &'a [u8])> + Clone,
    ) -> Result<(), Damaged> {
        let ordered = rows.clone().filter(|(table, _)| *table == Table::Ordered);
        let of_ordered = self.require_ordered(ordered.map(|(_, key)| key));
        let states = rows.filter(|(table, _)| *table == Table::State);
        states
            .map(|(_, name)| self.require_state(self.hasher.key(name)))
            .fold(of_ordered, Result::and)
    }

    /// Whether the entry that is being applied has needed a row that is not in memory.
    pub(crate) fn has_missed(&self) -> bool {
        self.missed.as_ref().is_some_and(|it| !it.is_empty())
    }

    /// The error only ends the entry early. [`ShardState::try_apply`](crate::ShardState::try_apply) goes by
    /// what was missed, and shows it to nobody.
    #[inline]
    pub(super) fn require_state(&mut self, key: Key) -> Result<(), Damaged> {
        if self.missed.is_some() && !self.has_state_row(key) { self.miss(key) } else { Ok(()) }
    }

    #[cold]
    fn miss(&mut self, key: Key) -> Result<(), Damaged> {
        self.missed.get_or_insert_default().states.push(Bytes::copy_from_slice(key.bytes));
        Err(Damaged("a state is not in memory".into()))
    }
}

fn name_of(entity: &Entity) -> &[u8] {
    entity.as_str().as_bytes()
}

/// Work that waits for states, in the order in which it came.
pub struct AwaitingStates<T> {
    wanted: Vec<Entity>,
    work: VecDeque<T>,
    /// How much of the last work has come since the last poll.
    new: usize,
    /// Whether any of that will not look again for its states.
    needs_all: bool,
    fetches: VecDeque<Fetch>,
    /// Of the work that the last poll has given back.
    arrived: Vec<Pin>,
}

struct Fetch {
    ticket: u64,
    pin: Pin,
    work: usize,
}

impl<T> Default for AwaitingStates<T> {
    fn default() -> Self {
        let (wanted, work, new, needs_all, fetches, arrived) = Default::default();
        Self { wanted, work, new, needs_all, fetches, arrived }
    }
}

impl<T> AwaitingStates<T> {
    /// A poll must follow in the same pass. If the states are large, the work may come back without its own.
    pub fn push(&mut self, entity: Entity, work: T) {
        self.wanted.push(entity);
        self.work.push_back(work);
        self.new += 1;
    }

    /// The same, for work that comes back with all of these.
    pub fn push_for_all(&mut self, entities: impl IntoIterator<Item = Entity>, work: T) {
        self.needs_all = true;
        self.wanted.extend(entities);
        self.work.push_back(work);
        self.new += 1;
    }

    pub fn has_new(&self) -> bool {
        self.new > 0
    }

    pub fn waiting(&self) -> &VecDeque<T> {
        &self.work
    }

    /// Starts to fetch for new work, and gives back the work whose states have come. They stay until
    /// the next poll. The store wakes the lane for the rest.
    #[inline]
    pub fn poll(&mut self, tables: &mut Tables) -> Vec<T> {
        self.arrived.clear();
        if self.work.is_empty() { Vec::new() } else { self.poll_store(tables) }
    }

    fn poll_store(&mut self, tables: &mut Tables) -> Vec<T> {
        if let work @ 1.. = std::mem::take(&mut self.new) {
            let needs_all = std::mem::take(&mut self.needs_all);
            let pin = if needs_all { Pin::default() } else { Pin::lenient() };
            let ticket = tables.fetch_states(self.wanted.iter().map(name_of), &pin);
            self.fetches.push_back(Fetch { ticket, pin, work });
            self.wanted.clear();
        }
        let (fetched, mut count) = (tables.store.fetched(), 0);
        while let Some(Fetch { pin, work, .. }) =
            self.fetches.pop_front_if(|it| it.ticket <= fetched)
        {
            self.arrived.push(pin);
            count += work;
        }
        self.work.drain(..count).collect()
    }
}
