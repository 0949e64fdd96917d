//! What takes up a keeper's disk.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::admin::LaneStatus;
use crate::disk::Table;

/// A kind of stored data, as operators know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum DiskPart {
    History,
    UndatedKeys,
    DatedKeys,
    States,
    TimersAndIndexes,
    OpenWork,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartUse {
    pub bytes: u64,
    /// At the rate of the last hours. It is 0 for a part that shrinks, or has not been watched for long enough.
    pub growth_per_day: u64,
}

pub type DiskUse = BTreeMap<DiskPart, PartUse>;

impl DiskPart {
    pub fn of(table: Table) -> Self {
        match table {
            Table::History => Self::History,
            Table::Ids => Self::UndatedKeys,
            Table::DatedIds => Self::DatedKeys,
            Table::State | Table::Names => Self::States,
            Table::Ordered => Self::TimersAndIndexes,
            Table::Metadata => Self::OpenWork,
        }
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::History => "history",
            Self::UndatedKeys => "undated_keys",
            Self::DatedKeys => "dated_keys",
            Self::States => "states",
            Self::TimersAndIndexes => "timers_and_indexes",
            Self::OpenWork => "open_work",
        }
    }
}

/// That of a whole keeper.
pub fn disk_use(lanes: &[LaneStatus]) -> DiskUse {
    let mut sums = DiskUse::new();
    for (part, of_lane) in lanes.iter().flat_map(|lane| &lane.disk_use) {
        let sum = sums.entry(*part).or_default();
        sum.bytes = sum.bytes.saturating_add(of_lane.bytes);
        sum.growth_per_day = sum.growth_per_day.saturating_add(of_lane.growth_per_day);
    }
    sums
}
