//! Which commits a reader of the change feed wants.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::slots::Slot;
use crate::{Name, ShardId, Timestamp};

/// The default lets every commit through.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedFilter {
    pub entity_type: Option<Name>,
    pub since: Timestamp,
    pub range: Option<FeedRange>,
}

impl FeedFilter {
    /// `roots` is the number of shards that the cluster was founded with.
    pub fn lets_through(&self, entity: &str, at: Timestamp, roots: u16) -> bool {
        let is_of = |kind: &Name| entity.split('/').next() == Some(kind);
        at >= self.since
            && self.entity_type.as_ref().is_none_or(is_of)
            && self.range.is_none_or(|range| range.holds(Slot::of_name(entity, roots), roots))
    }
}

/// The `nth` of `count` equal ranges of slots, counted from 1. An entity's slot never changes, so
/// it stays in one range through every split.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedRange {
    nth: u16,
    count: u16,
}

impl FeedRange {
    /// Whether any of its slots were in this shard when the cluster was founded.
    pub fn overlaps(self, root: ShardId, roots: u16) -> bool {
        let [first, last] = [0, u16::MAX].map(|offset| self.nth_of(Slot { root, offset }, roots));
        (first..=last).contains(&self.nth.into())
    }

    fn holds(self, slot: Slot, roots: u16) -> bool {
        self.nth_of(slot, roots) == u64::from(self.nth)
    }

    fn nth_of(self, Slot { root, offset }: Slot, roots: u16) -> u64 {
        let place = u64::from(root.0) << u16::BITS | u64::from(offset);
        1 + place * u64::from(self.count) / (u64::from(roots) << u16::BITS)
    }
}

impl FromStr for FeedRange {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(nth, count): (&str, &str)| {
            Some(Self { nth: nth.parse().ok()?, count: count.parse().ok()? })
        };
        let range = text.split_once('/').and_then(parse);
        range
            .filter(|it| (1..=it.count).contains(&it.nth))
            .ok_or("a range is written as 2/4, for the second of four")
    }
}

impl fmt::Display for FeedRange {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.nth, self.count)
    }
}

#[test]
fn each_slot_is_in_just_one_range_and_that_overlaps_its_root() {
    for (roots, count) in [(1, 1), (1, 7), (9, 3), (9, 4), (4, 9), (2520, 2)] {
        for slot in (0..2000).map(|number| Slot::of_name(number.to_string(), roots)) {
            let ranges = (1..=count).map(|nth| FeedRange { nth, count });
            let holders: Vec<_> = ranges.filter(|range| range.holds(slot, roots)).collect();
            assert!(matches!(holders[..], [range] if range.overlaps(slot.root, roots)));
        }
    }
    let second = FeedRange { nth: 2, count: 3 };
    assert!((0..9).filter(|root| second.overlaps(ShardId(*root), 9)).eq(3..6));
    assert!(["0/2", "3/2", "1", "1/0", "a/b"].iter().all(|it| it.parse::<FeedRange>().is_err()));
}
