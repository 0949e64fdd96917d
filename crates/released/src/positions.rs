//! A set of counters that are used up roughly in order.

use serde::{Deserialize, Serialize};

/// A watermark plus gaps: sorted, disjoint ranges that merge as the gaps between them fill.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Positions {
    /// First and last of each range, both included.
    ranges: Vec<(u64, u64)>,
}

impl Positions {
    pub fn contains(&self, position: u64) -> bool {
        self.ranges.get(self.first_reaching(position)).is_some_and(|range| range.0 <= position)
    }

    /// Returns false if the position was already used.
    pub fn insert(&mut self, position: u64) -> bool {
        if self.contains(position) {
            return false;
        }
        let next = self.first_reaching(position);
        let joins_previous = next > 0 && self.ranges[next - 1].1 + 1 == position;
        let joins_next = self.ranges.get(next).is_some_and(|range| range.0 - 1 == position);
        match (joins_previous, joins_next) {
            (true, true) => self.ranges[next - 1].1 = self.ranges.remove(next).1,
            (true, false) => self.ranges[next - 1].1 = position,
            (false, true) => self.ranges[next].0 = position,
            (false, false) => self.ranges.insert(next, (position, position)),
        }
        true
    }

    /// The first and last of each range, in order.
    pub fn ranges(&self) -> &[(u64, u64)] {
        &self.ranges
    }

    fn first_reaching(&self, position: u64) -> usize {
        self.ranges.partition_point(|range| range.1 < position)
    }
}
