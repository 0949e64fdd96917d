//! What writes add to a table, and the limits on that. Workers and leaders both judge by this.

use std::collections::BTreeMap;
use std::fmt;

use super::{SharedState, SharedTable};
use crate::atomic::Joint;
use crate::limits::{SHARED_BYTES, SHARED_STATE_BYTES};

/// It counts only the copies that get larger, so a write that shrinks or deletes passes no limit.
#[derive(Clone, Copy, Debug, Default)]
pub struct Growth {
    pub bytes: usize,
    largest_state: usize,
}

#[derive(Debug)]
pub struct PassedLimit {
    what: &'static str,
    bytes: usize,
    limit: usize,
}

impl fmt::Display for PassedLimit {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{} has {} bytes, over the limit of {}", self.what, self.bytes, self.limit)
    }
}

impl SharedTable {
    /// For a commit that does not leave its entity deleted.
    pub fn growth_by_state(&self, entity: &str, state: &[u8]) -> Growth {
        let before = self.state(entity).map_or(0, SharedState::bytes);
        match SharedState::bytes_of(entity, state).saturating_sub(before) {
            bytes @ 1.. if self.copies(entity) => Growth { bytes, largest_state: state.len() },
            _ => Growth::default(),
        }
    }

    /// Only the last state of each entity is copied, and none unless the caller commits.
    pub fn growth_by_call(&self, joint: &Joint) -> Growth {
        let mut last = BTreeMap::new();
        for part in joint.all_parts().filter(|it| self.copies(it.subject.entity.as_str())) {
            last.insert(part.subject.entity.as_str(), part.record());
        }
        let mut sum = Growth::default();
        for (entity, record) in last {
            if let Some(record) = record.filter(|it| !it.is_deleted())
                && joint.own.record().is_some()
            {
                let Growth { bytes, largest_state } = self.growth_by_state(entity, record.value);
                sum.bytes += bytes;
                sum.largest_state = sum.largest_state.max(largest_state);
            }
        }
        sum
    }

    pub fn limit_passed_by(&self, growth: Growth) -> Option<PassedLimit> {
        let limits = [
            ("a shared entity's state", growth.largest_state, SHARED_STATE_BYTES),
            ("with this write, all shared data", self.bytes() + growth.bytes, SHARED_BYTES),
        ];
        let passed = limits.into_iter().find(|(_, bytes, limit)| growth.bytes > 0 && bytes > limit);
        passed.map(|(what, bytes, limit)| PassedLimit { what, bytes, limit })
    }
}
