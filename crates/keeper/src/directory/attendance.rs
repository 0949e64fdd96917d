//! When each keeper last reported to this replica of the directory, whether or not that was leading.

use std::collections::BTreeMap;

use twinrun_proto::{Moment, NodeId};

#[derive(Clone)]
pub struct Attendance {
    since: Moment,
    heard: BTreeMap<NodeId, Moment>,
}

impl Attendance {
    pub fn new(now: Moment) -> Self {
        Self { since: now, heard: BTreeMap::new() }
    }

    pub fn note(&mut self, now: Moment, keeper: NodeId) {
        self.heard.insert(keeper, now);
    }

    pub fn silent_since(&self, keeper: NodeId) -> Moment {
        self.heard.get(&keeper).copied().unwrap_or(self.since)
    }
}
