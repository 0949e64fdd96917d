//! Compares logs across a part of which one has no lineage, because an earlier release stored it.
//!
//! Such a log can neither show an election from that part nor rule it out. But a membership lists
//! random incarnations, so two logs that have the same one at an entry have not forked before it.

use serde::{Deserialize, Serialize};
use twinrun_proto::Seal;
use twinrun_proto::disk::LogId;

use crate::{Log, Membership};

/// A log's last committed entry and its very last, each with the seal of the membership there, unless
/// that was lost with a store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Landmarks([(LogId, Option<Seal>); 2]);

impl Landmarks {
    pub(crate) fn of(log: &Log) -> Self {
        Self([log.committed(), log.last()].map(|id| (id, seal_at(log, id))))
    }

    /// Whether this log has the same past as the sender's. `None` if it holds neither entry.
    pub(crate) fn agree_with(&self, log: &Log) -> Option<bool> {
        let agrees = |&(id, theirs): &(LogId, Option<Seal>)| match theirs {
            // The sender is the faulty keeper, so this one is not.
            None => Some(true),
            Some(theirs) => Some(seal_at(log, id).filter(|_| log.holds(id))? == theirs),
        };
        self.0.iter().filter_map(agrees).min()
    }
}

fn seal_at(log: &Log, id: LogId) -> Option<Seal> {
    log.membership_at(id.index).map(Membership::seal)
}
