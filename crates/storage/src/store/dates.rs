//! The dates of the rows in a dated table's runs.
//!
//! Rows are written at about their dates, so each run has a narrow range of them. A lookup skips the
//! runs whose range lacks its date, and a run is deleted whole once its newest row has expired.
//!
//! A run of history has the dates of its writing, which only keep it from being merged with far newer ones.

use serde::{Deserialize, Serialize};
use twinrun_proto::time::Date;

/// Both ends are included.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Dates {
    pub oldest: Date,
    pub newest: Date,
}

impl Dates {
    pub fn of_one(date: Date) -> Self {
        Self { oldest: date, newest: date }
    }

    pub fn union(self, other: Self) -> Self {
        Self { oldest: self.oldest.min(other.oldest), newest: self.newest.max(other.newest) }
    }

    #[inline]
    pub fn contain(self, date: Date) -> bool {
        (self.oldest..=self.newest).contains(&date)
    }
}

/// Divides a table's layers, which are oldest first, into the groups that may be combined: those that
/// were written in one period. A table with no dates is one group.
pub fn by_period<T>(layers: &[T], dates: impl Fn(&T) -> Option<Dates>, period_s: u32) -> Vec<&[T]> {
    let period = |layer: &T| dates(layer).map_or(0, |it| it.newest.0 / period_s);
    // A layer that has only late rows stays with the one before it.
    layers.chunk_by(|one, next| period(next) <= period(one)).collect()
}
