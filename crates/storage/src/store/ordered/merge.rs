//! One pass in key order, or against it, over several layers, in which the newest change of each key wins.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

use bytes::Bytes;
use twinrun_proto::disk::{Damaged, Direction};

use super::{Change, Changes};

pub struct Newest<'a> {
    /// Oldest first.
    layers: Vec<Changes<'a>>,
    /// The next change of each layer that has one.
    heads: BinaryHeap<Head>,
}

#[derive(PartialEq, Eq)]
struct Head {
    key: Bytes,
    layer: usize,
    value: Option<Bytes>,
    direction: Direction,
}

/// The greatest has the key that is met first, and among those the newest layer.
impl Ord for Head {
    fn cmp(&self, other: &Self) -> Ordering {
        self.direction.compare(&other.key, &self.key).then(self.layer.cmp(&other.layer))
    }
}

impl PartialOrd for Head {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<'a> Newest<'a> {
    pub fn of(mut layers: Vec<Changes<'a>>, direction: Direction) -> Result<Self, Damaged> {
        let mut heads = BinaryHeap::with_capacity(layers.len());
        for layer in 0..layers.len() {
            heads.extend(Head::next_of(&mut layers, layer, direction)?);
        }
        Ok(Self { layers, heads })
    }

    /// Takes the first head, and puts the next change of its layer in its place.
    fn take(&mut self) -> Result<Option<Head>, Damaged> {
        let Some(mut first) = self.heads.peek_mut() else { return Ok(None) };
        Ok(Some(match Head::next_of(&mut self.layers, first.layer, first.direction)? {
            Some(next) if next >= *first => {
                return Err(Damaged("a store's rows are out of order".into()));
            }
            Some(next) => std::mem::replace(&mut *first, next),
            None => PeekMut::pop(first),
        }))
    }

    fn next_change(&mut self) -> Result<Option<Change>, Damaged> {
        let Some(Head { key, value, .. }) = self.take()? else { return Ok(None) };
        while self.heads.peek().is_some_and(|older| older.key == key) {
            self.take()?;
        }
        Ok(Some((key, value)))
    }
}

impl Iterator for Newest<'_> {
    type Item = Result<Change, Damaged>;

    /// It ends at an error, since the rows after that would lack those of one layer.
    fn next(&mut self) -> Option<Self::Item> {
        self.next_change().inspect_err(|_| self.heads.clear()).transpose()
    }
}

impl Head {
    fn next_of(
        layers: &mut [Changes],
        layer: usize,
        direction: Direction,
    ) -> Result<Option<Self>, Damaged> {
        let next = layers[layer].next().transpose()?;
        Ok(next.map(|(key, value)| Self { key, layer, value, direction }))
    }
}
