//! A set of counters that are used up roughly in order.

use std::fmt;
use std::ops::Range;

use serde::de::{self, SeqAccess};
use serde::ser::SerializeSeq;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// Sorted, disjoint ranges that merge as the gaps between them fill.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Positions(SmallVec<[Range<u64>; 2]>);

impl Positions {
    pub fn contains(&self, position: u64) -> bool {
        self.covers(position..position.saturating_add(1))
    }

    pub fn covers(&self, range: Range<u64>) -> bool {
        let at = self.0.partition_point(|it| it.end < range.end);
        self.0.get(at).is_some_and(|it| it.start <= range.start && range.start < it.end)
    }

    /// Returns false if the position was already in the set.
    pub fn insert(&mut self, position: u64) -> bool {
        let Some(next) = position.checked_add(1) else { return true };
        let after = self.0.partition_point(|it| it.start <= position);
        let (before, later) = self.0.split_at_mut(after);
        let joins_later = later.first_mut().filter(|it| it.start == next);
        match (before.last_mut().filter(|it| it.end >= position), joins_later) {
            (Some(before), _) if before.end > position => return false,
            (Some(before), None) => before.end = next,
            (None, Some(later)) => later.start = position,
            (None, None) => self.0.insert(after, position..next),
            (Some(before), Some(later)) => {
                before.end = later.end;
                self.0.remove(after);
            }
        }
        true
    }

    pub fn insert_range(&mut self, range: Range<u64>) {
        if range.is_empty() {
            return;
        } else if self.0.last().is_none_or(|last| last.end < range.start) {
            return self.0.push(range);
        }
        let first = self.0.partition_point(|it| it.end < range.start);
        let end = self.0.partition_point(|it| it.start <= range.end);
        if first == end {
            return self.0.insert(first, range);
        }
        self.0[first] = self.0[first].start.min(range.start)..self.0[end - 1].end.max(range.end);
        self.0.drain(first + 1..end);
    }

    /// Forgets the ranges that lie wholly below `floor`, and all but the highest `most`.
    pub fn trim(&mut self, floor: u64, most: usize) {
        let below = self.0.partition_point(|it| it.end < floor);
        self.0.drain(..below.max(self.0.len().saturating_sub(most)));
    }

    pub fn ranges(&self) -> &[Range<u64>] {
        &self.0
    }
}

/// The distance from each boundary to the next, so that a range takes about two bytes.
impl Serialize for Positions {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let (mut sequence, mut last) = (serializer.serialize_seq(Some(self.0.len()))?, 0);
        for Range { start, end } in &self.0 {
            sequence.serialize_element(&(start - last, end - start))?;
            last = *end;
        }
        sequence.end()
    }
}

impl<'de> Deserialize<'de> for Positions {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_seq(Distances)
    }
}

struct Distances;

impl<'de> de::Visitor<'de> for Distances {
    type Value = Positions;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("ranges of positions")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut sequence: A) -> Result<Positions, A::Error> {
        let (mut positions, mut last) = (Positions::default(), 0_u64);
        while let Some((gap, length)) = sequence.next_element::<(u64, u64)>()? {
            let end = last.checked_add(gap).and_then(|start| start.checked_add(length));
            last = end.ok_or_else(|| de::Error::custom("a position overflows"))?;
            positions.insert_range(last - length..last);
        }
        Ok(positions)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;
    use crate::codec;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn behaves_like_a_set_and_keeps_ranges_merged(
            order in prop::collection::vec((0..60u64, 0..5u64), 0..40),
        ) {
            let (mut positions, mut set) = (Positions::default(), BTreeSet::new());
            for (start, length) in order {
                if length == 1 {
                    prop_assert_eq!(positions.insert(start), set.insert(start));
                } else {
                    positions.insert_range(start..start + length);
                    set.extend(start..start + length);
                }
            }
            prop_assert!((0..66).all(|p| positions.contains(p) == set.contains(&p)));
            prop_assert!((0..66).all(|p| positions.covers(p..p + 3) == (set.range(p..p + 3).count() == 3)));
            prop_assert!(positions.0.windows(2).all(|pair| pair[0].end < pair[1].start));
            prop_assert_eq!(codec::decode(&codec::encode(&positions)), Ok(positions));
        }
    }
}
