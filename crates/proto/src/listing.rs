//! What a listing of entities, or an export of their states, asks of each shard.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Entity;
use crate::disk::{Row, Table};
use crate::slots::SlotRange;

/// In an export, this follows the rows by which the cut is checked. No stored row has an empty key.
pub const END_OF_OPENING: Row =
    Row { table: Table::Metadata, key: Bytes::new(), value: Bytes::new() };

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NamesAsk {
    /// Drawn at random as a listing starts, so that no scan from before its start answers it.
    pub listing: u64,
    /// How the names begin, with their type.
    pub prefix: String,
    pub after: String,
    pub limit: u32,
    pub caught_up: Option<Tenure>,
}

/// A leader's term, and the slots that its shard holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tenure {
    pub term: u64,
    pub owned: Option<SlotRange>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum NamesAnswer {
    /// The leader's store has every acknowledged commit of these slots. Ask again with this.
    CaughtUp(Tenure),
    /// Ask again soon.
    Scanning,
    Names(Names),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Names {
    /// The first names after the one asked for, in order.
    pub stored: Vec<Entity>,
    pub has_more: bool,
    /// These have no row, but an atomic call may have created them. A read tells.
    pub undecided: Vec<Entity>,
    /// The slots that the answer covers.
    pub owned: Option<SlotRange>,
}

/// The lowest of the keys that it is offered. It takes two allocations, so a lane frees it at once.
pub struct FirstKeys {
    bytes: Vec<u8>,
    keys: Vec<Range<u32>>,
    max_bytes: usize,
    /// The lowest key that there was no room for.
    first_dropped: Option<Vec<u8>>,
}

impl FirstKeys {
    pub fn new(max_bytes: usize) -> Self {
        Self { bytes: Vec::new(), keys: Vec::new(), max_bytes, first_dropped: None }
    }

    pub fn offer(&mut self, key: &[u8]) {
        if self.first_dropped.as_ref().is_none_or(|it| key < &it[..]) {
            self.push(key);
            if self.bytes.len() > 2 * self.max_bytes {
                *self = self.sorted();
            }
        }
    }

    /// Call this after the last offer. It keeps at least one key.
    #[must_use]
    pub fn sorted(&mut self) -> Self {
        let Self { bytes, keys, .. } = self;
        keys.sort_unstable_by(|a, b| key_at(bytes, a).cmp(key_at(bytes, b)));
        let mut kept =
            Self { first_dropped: self.first_dropped.take(), ..Self::new(self.max_bytes) };
        for key in keys.iter().map(|at| key_at(bytes, at)) {
            if kept.bytes.len() > kept.max_bytes {
                kept.first_dropped = Some(key.into());
                break;
            }
            kept.push(key);
        }
        kept
    }

    pub fn after(&self, key: &[u8]) -> impl ExactSizeIterator<Item = &[u8]> + use<'_> {
        let start = self.keys.partition_point(|at| key_at(&self.bytes, at) <= key);
        self.keys[start..].iter().map(|at| key_at(&self.bytes, at))
    }

    pub fn contains(&self, key: &[u8]) -> bool {
        self.keys.binary_search_by(|at| key_at(&self.bytes, at).cmp(key)).is_ok()
    }

    pub fn has_all(&self) -> bool {
        self.first_dropped.is_none()
    }

    fn push(&mut self, key: &[u8]) {
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(key);
        self.keys.push(start..self.bytes.len() as u32);
    }
}

fn key_at<'a>(bytes: &'a [u8], at: &Range<u32>) -> &'a [u8] {
    &bytes[at.start as usize..at.end as usize]
}

#[test]
fn passes_with_any_room_give_every_key_once_and_in_order() {
    let offered = Vec::from_iter((0..500).map(|n| (n * 7919 % 500).to_string().into_bytes()));
    let mut expected = offered.clone();
    expected.sort();
    for max_bytes in [0, 10, 300, 10_000] {
        let mut listed = Vec::<Vec<u8>>::new();
        loop {
            let (mut first, after) =
                (FirstKeys::new(max_bytes), listed.last().cloned().unwrap_or_default());
            offered.iter().filter(|key| **key > after).for_each(|key| first.offer(key));
            let first = first.sorted();
            assert!(first.bytes.len() <= max_bytes + 3);
            listed.extend(first.after(&after).map(Vec::from));
            if first.has_all() {
                break;
            }
        }
        assert_eq!(listed, expected);
    }
}
