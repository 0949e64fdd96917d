//! Has the store look up the keys and states of log entries before they are applied, so that applying does
//! not wait for the disk.
//!
//! It names only what comes in numbers. An entry that needs any other cold state
//! [finds that out](crate::ShardState::try_apply) by itself, at the price of being applied again.

use std::collections::VecDeque;

use twinrun_proto::Entity;
use twinrun_proto::dated::KeyId;
use twinrun_proto::disk::{Damaged, Pin, Table};

use crate::arena::with_arena;
use crate::entry::{Atomic, Item, KeyStep};
use crate::in_place::{Decoded, ItemRef};
use crate::tables::{Missed, RangeFetch, Tables};

/// It only decides when entries are applied, so it does no harm if some have since been replaced.
#[derive(Default)]
pub struct Lookahead {
    /// The last entry whose keys were asked for.
    seen: u64,
    /// The index and the ticket of each entry whose keys are on their way.
    awaited: VecDeque<(u64, u64)>,
    /// Each keeps an entry's rows in memory until it has been applied.
    pins: VecDeque<(u64, Pin)>,
    /// The same for the ranges that the next entry has missed.
    ranges: Vec<(u64, RangeFetch)>,
    awaits_ranges: bool,
}

impl Lookahead {
    /// Takes the indexes and payloads of the entries that follow the last one applied. A leader gives none,
    /// as it has read their rows itself.
    pub fn fetch<'a>(
        &mut self,
        tables: &mut Tables,
        applied: u64,
        entries: impl Iterator<Item = (u64, &'a [u8])>,
    ) -> Result<(), Damaged> {
        while self.pins.pop_front_if(|(index, _)| *index <= applied).is_some() {}
        self.ranges.retain(|(index, _)| *index > applied);
        if tables.store.reads_often() || tables.store.has_cold_states() {
            let seen = self.seen;
            for (index, payload) in entries.filter(|(index, _)| *index > seen) {
                let pin = Pin::lenient();
                self.awaited.push_back((index, fetch_named(tables, index, payload, &pin)?));
                self.pins.push_back((index, pin));
                self.seen = index;
            }
        }
        self.poll(tables)
    }

    /// For the next entry. All that it has missed stays pinned, so each try comes further than the last.
    pub(crate) fn fetch_missed(
        &mut self,
        tables: &mut Tables,
        (index, payload): (u64, &[u8]),
        missed: &Missed,
    ) -> Result<(), Damaged> {
        let pin = Pin::default();
        let of_named = fetch_named(tables, index, payload, &pin)?;
        let of_missed = tables.fetch_states(missed.states.iter().map(|name| &name[..]), &pin);
        self.awaited.push_front((index, of_named.max(of_missed)));
        self.pins.push_front((index, pin));
        for (table, keys) in &missed.ranges {
            self.ranges.push((index, tables.fetch_missed_ranges(*table, keys)));
        }
        self.poll(tables)
    }

    /// Whether this entry should wait. The store wakes the lane when that may have changed.
    pub fn holds_back(&self, index: u64) -> bool {
        self.awaits_ranges || self.awaited.front().is_some_and(|(first, _)| *first <= index)
    }

    fn poll(&mut self, tables: &mut Tables) -> Result<(), Damaged> {
        while self.awaited.pop_front_if(|(_, ticket)| *ticket <= tables.store.fetched()).is_some() {
        }
        self.awaits_ranges = match self.ranges.last() {
            Some((_, fetch)) => !tables.has_fetched(fetch)?,
            None => false,
        };
        Ok(())
    }
}

/// An entry that cannot be read gets no fetch, and fails when it is applied.
fn fetch_named(tables: &mut Tables, index: u64, payload: &[u8], pin: &Pin) -> Result<u64, Damaged> {
    with_arena(|arena| {
        let Ok(Decoded::Current(entry)) = Decoded::read(index, payload, tables.hasher(), arena)
        else {
            return Ok(0);
        };
        let (mut keys, mut states) = (Vec::new(), Vec::new());
        for item in &entry.items {
            match item {
                ItemRef::Turns(_, turns) => {
                    let calls = turns.iter().filter(|it| it.subject.idempotency_key().is_some());
                    keys.extend(calls.map(|turn| turn.subject.id.key_id()));
                    states.extend(turns.iter().map(|turn| turn.subject.entity));
                }
                ItemRef::Read { entity, .. } => states.push(*entity),
                ItemRef::Decoded(item) => {
                    keys.extend(key_of(item));
                    states.extend(entity_of(item).map(|entity| tables.locate(entity)));
                }
                ItemRef::Accept(_) => {}
            }
        }
        states.dedup_by_key(|entity| entity.hash);
        tables.warm_hashed(Table::State, &Vec::from_iter(states.iter().map(|it| it.hash)));
        states.retain(|entity| !tables.has_state_row(entity.address().key));
        let of_states = tables.fetch_states(states.iter().map(|it| it.name.as_bytes()), pin);
        Ok(match tables.store.reads_often() {
            true => tables.fetch_conclusions(keys.into_iter())?.max(of_states),
            false => of_states,
        })
    })
}

/// The entity whose state an item reads, if it is of a kind that comes in numbers.
fn entity_of(item: &Item) -> Option<&Entity> {
    match item {
        Item::Recall { entity, .. }
        | Item::Keys(
            KeyStep::Recall { entity, .. }
            | KeyStep::RecallWithin { entity, .. }
            | KeyStep::Repeat { entity, .. },
        )
        | Item::Atomic(Atomic::Lend { entity, .. }) => Some(entity),
        item => item.candidate().map(|candidate| &candidate.subject.entity),
    }
}

/// The key that an item looks up, if it is of a kind that comes in numbers.
fn key_of(item: &Item) -> Option<KeyId> {
    match item {
        Item::Recall { id, .. } => Some(KeyId { id: *id, date: None }),
        Item::Keys(
            KeyStep::Recall { key, .. }
            | KeyStep::RecallWithin { key, .. }
            | KeyStep::Repeat { key, .. },
        ) => Some(*key),
        Item::Cancel(cancellation) | Item::Keys(KeyStep::CancelWithin { cancellation, .. }) => {
            Some(cancellation.key_id())
        }
        Item::Atomic(Atomic::Delegate { hosted, .. }) => Some(hosted.request.subject.key_id()),
        _ => None,
    }
}
