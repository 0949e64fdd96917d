//! Brings a worker from one table of shared data to another.

use serde::{Deserialize, Serialize};

use super::{SharedState, SharedTable, SharedType};
use crate::limits::BATCH_BYTES;
use crate::{Entity, Seal};

/// A message is closed at this size. One from each lane of a keeper must fit in a link's queue together.
const PART_BYTES: usize = BATCH_BYTES / 4;

/// One of the messages that together make the table with the digest `to` from the one with `from`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SharedUpdate {
    pub from: Seal,
    pub to: Seal,
    erased: Seal,
    /// In the first message only.
    types: Vec<SharedType>,
    removed: Vec<Entity>,
    states: Vec<SharedState>,
}

impl SharedUpdate {
    pub fn between(from: &SharedTable, to: &SharedTable) -> Vec<Self> {
        let blank = || {
            let (types, removed, states) = Default::default();
            Self {
                from: from.digest(),
                to: to.digest(),
                erased: to.erased(),
                types,
                removed,
                states,
            }
        };
        let is_gone = |it: &&SharedState| to.state(it.entity.as_str()).is_none();
        let removed = from.states_not_in(to).filter(is_gone).map(|it| it.entity.clone()).collect();
        let mut last = Self { types: to.types().to_vec(), removed, ..blank() };
        let (mut updates, mut bytes) = (Vec::new(), 0);
        for state in to.states_not_in(from) {
            if bytes >= PART_BYTES {
                updates.push(std::mem::replace(&mut last, blank()));
                bytes = 0;
            }
            bytes += state.bytes();
            last.states.push(state.clone());
        }
        updates.push(last);
        updates
    }

    /// Whether it is so large that nothing should be sent behind it until it has arrived.
    pub fn is_full(&self) -> bool {
        self.states.iter().map(SharedState::bytes).sum::<usize>() >= PART_BYTES
    }

    /// Whether it is the first of its messages.
    pub fn is_first(&self) -> bool {
        !self.types.is_empty()
    }
}

/// A table that some of its messages have made so far.
pub struct Updating(SharedTable);

impl Updating {
    pub fn from(base: &SharedTable) -> Self {
        Self(base.without_types())
    }

    /// Gives the table once its content has the promised digest. So one that has been damaged on its
    /// way, or of which a message is lost, is never given.
    pub fn take(&mut self, update: SharedUpdate) -> Option<SharedTable> {
        let (Self(table), SharedUpdate { to, erased, types, removed, states, .. }) = (self, update);
        table.set_erased(erased);
        types.into_iter().for_each(|it| table.set_type(it));
        removed.iter().for_each(|entity| table.remove_record(entity));
        for state in states.into_iter().filter(SharedState::is_intact) {
            table.remove_record(&state.entity);
            table.add(state);
        }
        (table.digest() == to).then(|| table.clone())
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;

    use super::*;
    use crate::request::Record;
    use crate::{Timestamp, codec};

    fn state(key: usize, stamp: u64, bytes: Option<usize>) -> SharedState {
        let entity = Entity::new("rates", &key.to_string()).unwrap();
        let value = |bytes| Bytes::from(vec![b'1'; bytes]);
        let record = bytes.map(|it| Record::new(&entity, stamp, 1, Timestamp(0), value(it)));
        SharedState { entity, stamp, record }
    }

    fn table(states: impl IntoIterator<Item = SharedState>) -> SharedTable {
        let mut table = SharedTable::default();
        table.set_type(SharedType::whole("rates".into()));
        states.into_iter().for_each(|it| table.add(it));
        table
    }

    fn updated(base: &SharedTable, updates: Vec<SharedUpdate>) -> Option<SharedTable> {
        let mut updating = Updating::from(base);
        updates.into_iter().find_map(|it| updating.take(it))
    }

    #[test]
    fn an_update_holds_only_what_has_changed_and_leaves_the_earlier_table_as_it_was() {
        let before = table((0..1000).map(|key| state(key, 1, Some(10))));
        let mut after = before.clone();
        for (key, bytes) in [(3, Some(20)), (4, None)] {
            after.remove(&state(key, 1, Some(10)));
            after.add(state(key, 2, bytes));
        }
        let updates = SharedUpdate::between(&before, &after);
        assert!(codec::encode(&updates).len() < 150);

        let made = updated(&before, updates).unwrap();
        assert_eq!(made.state("rates/3"), Some(&state(3, 2, Some(20))));
        assert_eq!((made.state("rates/4"), made.bytes()), (None, after.bytes()));
        assert_eq!(before.state("rates/4"), Some(&state(4, 1, Some(10))));
        let back = updated(&made, SharedUpdate::between(&after, &before)).unwrap();
        assert_eq!(back.digest(), before.digest());
    }

    #[test]
    fn an_entity_that_comes_and_goes_leaves_another_digest_and_takes_no_room() {
        let (empty, mut after) = (table([]), table([state(1, 1, Some(10))]));
        after.remove(&state(1, 1, Some(10)));
        assert_eq!(after.digest(), empty.digest());
        after.add(state(1, 2, None));
        assert!(after.digest() != empty.digest() && after.bytes() == 0);
    }

    #[test]
    fn a_large_table_comes_in_parts_and_is_of_no_use_without_each() {
        let large = table((0..100).map(|key| state(key, 1, Some(30_000))));
        let mut updates = SharedUpdate::between(SharedTable::EMPTY, &large);
        assert_eq!(updates.len(), 12);
        assert!(updated(SharedTable::EMPTY, updates.clone()).is_some());
        updates.remove(1);
        assert!(updated(SharedTable::EMPTY, updates).is_none());
    }

    #[test]
    fn no_flipped_bit_gives_a_wrong_table() {
        let sound = table([state(1, 1, Some(3)), state(2, 5, None)]);
        let encoded = codec::encode(&SharedUpdate::between(SharedTable::EMPTY, &sound)[0]);
        for bit in 0..encoded.len() * 8 {
            let mut flipped = encoded.to_vec();
            flipped[bit / 8] ^= 1 << (bit % 8);
            let Ok(update) = codec::decode(&flipped) else { continue };
            if let Some(made) = updated(SharedTable::EMPTY, vec![update]) {
                assert_eq!(made.state("rates/1"), sound.state("rates/1"), "bit {bit}");
                assert_eq!(made.types(), sound.types(), "bit {bit}");
            }
        }
    }
}
