//! One of several parts of the feed, so that readers can share it.
//!
//! A part is a run of the cluster's slots. An entity keeps its slot for good, so it keeps its part
//! through every split, and a reader has to ask only the few shards that hold its run.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::slots::{Slot, SlotRange};

/// Part `number` of `count`, from 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Partition {
    number: u16,
    count: u16,
}

/// A part of one cluster's feed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartOfSlots {
    pub part: Partition,
    /// How many shards the cluster was founded with.
    pub roots: u16,
}

#[derive(Debug, thiserror::Error)]
#[error("a part is written as in 3/16, from 1/N to N/N, and N is at most {}", Partition::MOST)]
pub struct BadPartition;

impl Partition {
    pub const MOST: u16 = 1024;

    pub fn new(number: u16, count: u16) -> Result<Self, BadPartition> {
        let is_valid = (1..=count).contains(&number) && count <= Self::MOST;
        is_valid.then_some(Self { number, count }).ok_or(BadPartition)
    }
}

impl PartOfSlots {
    pub fn is_valid(self) -> bool {
        self.roots > 0 && Partition::new(self.part.number, self.part.count).is_ok()
    }

    pub fn has(self, entity: &str) -> bool {
        self.is_valid() && self.number_of(Slot::of_name(entity, self.roots)) == self.number()
    }

    /// Whether any of these slots is in it.
    pub fn meets(self, SlotRange { root, first, last }: SlotRange) -> bool {
        let [first, last] = [first, last].map(|offset| self.number_of(Slot { root, offset }));
        (first..=last).contains(&self.number())
    }

    fn number(self) -> u64 {
        self.part.number.into()
    }

    fn number_of(self, Slot { root, offset }: Slot) -> u64 {
        let place = u64::from(root.0) << u16::BITS | u64::from(offset);
        1 + place * u64::from(self.part.count) / (u64::from(self.roots) << u16::BITS)
    }
}

impl FromStr for Partition {
    type Err = BadPartition;

    fn from_str(text: &str) -> Result<Self, BadPartition> {
        let (number, count) = text.split_once('/').ok_or(BadPartition)?;
        let parse = |digits: &str| digits.parse().map_err(|_| BadPartition);
        Self::new(parse(number)?, parse(count)?)
    }
}

impl fmt::Display for Partition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.number, self.count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_entity_is_in_one_part_which_meets_its_slot_and_the_parts_are_even() {
        for (roots, count) in [(1, 1), (1, 7), (12, 16), (12, 5), (2520, 3)] {
            let of = |number| PartOfSlots { part: Partition::new(number, count).unwrap(), roots };
            let mut sizes = vec![0_u32; count.into()];
            for entity in (0..1000 * count).map(|nth| format!("account/{nth}")) {
                let found = Vec::from_iter((1..=count).filter(|it| of(*it).has(&entity)));
                let [number] = found[..] else { panic!("{entity} is in {found:?}") };
                let root = Slot::of_name(&entity, roots).root;
                assert!(of(number).meets(SlotRange::whole(root)));
                sizes[usize::from(number - 1)] += 1;
            }
            assert!(sizes.iter().all(|size| size.abs_diff(1000) < 150), "{sizes:?}");
        }
    }

    #[test]
    fn only_a_part_within_the_limit_is_read() {
        for text in ["1/1", "3/16", "1024/1024"] {
            assert_eq!(text.parse::<Partition>().unwrap().to_string(), text);
        }
        for text in ["", "3", "0/16", "17/16", "1/0", "1/1025", "-1/2", "1/2/3"] {
            assert!(text.parse::<Partition>().is_err(), "{text}");
        }
    }
}
