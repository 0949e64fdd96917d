//! Has the store look up the keys of log entries before a follower applies them, so that applying does not
//! wait for the disk. A leader has fetched its keys as their calls arrived.

use std::collections::VecDeque;

use twinrun_proto::dated::KeyId;
use twinrun_proto::disk::Damaged;

use crate::arena::with_arena;
use crate::entry::{Atomic, Item, KeyStep};
use crate::in_place::{Decoded, ItemRef};
use crate::tables::Tables;

/// It only decides when entries are applied, so it does no harm if some have since been replaced.
#[derive(Default)]
pub struct Lookahead {
    /// The last entry whose keys were asked for.
    seen: u64,
    /// The index and the ticket of each entry whose keys are on their way.
    awaited: VecDeque<(u64, u64)>,
}

impl Lookahead {
    /// Takes the indexes and payloads of the entries that are next to be applied.
    pub fn fetch<'a>(
        &mut self,
        tables: &mut Tables,
        entries: impl Iterator<Item = (u64, &'a [u8])>,
    ) -> Result<(), Damaged> {
        if tables.store.reads_often() {
            let seen = self.seen;
            for (index, payload) in entries.filter(|(index, _)| *index > seen) {
                self.awaited.push_back((index, fetch_keys(tables, index, payload)?));
                self.seen = index;
            }
        }
        while self.awaited.pop_front_if(|(_, ticket)| *ticket <= tables.store.fetched()).is_some() {
        }
        Ok(())
    }

    /// Whether this entry should wait. The store wakes the lane when that may have changed.
    pub fn holds_back(&self, index: u64) -> bool {
        self.awaited.front().is_some_and(|(first, _)| *first <= index)
    }
}

/// An entry that cannot be read gets no fetch, and fails when it is applied.
fn fetch_keys(tables: &mut Tables, index: u64, payload: &[u8]) -> Result<u64, Damaged> {
    with_arena(|arena| {
        let Ok(Decoded::Current(entry)) = Decoded::read(index, payload, tables.hasher(), arena)
        else {
            return Ok(0);
        };
        let mut keys = Vec::new();
        for item in &entry.items {
            match item {
                ItemRef::Turns(_, turns) => {
                    let calls = turns.iter().filter(|it| it.subject.idempotency_key().is_some());
                    keys.extend(calls.map(|turn| turn.subject.id.key_id()));
                }
                ItemRef::Decoded(item) => keys.extend(key_of(item)),
                ItemRef::Read { .. } | ItemRef::Accept(_) => {}
            }
        }
        tables.fetch_conclusions(keys.into_iter())
    })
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
