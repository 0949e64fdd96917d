//! Tells one cluster's past from every other's.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Names one unbroken sequence of commits. It is drawn when a cluster is founded or restored.
///
/// Credentials cannot do this job: an operator may found a second cluster with the same ones, and
/// then both have a `keeper-0`, a shard 3 and a send at position 7. So disks, links and proofs all
/// name their history, and are refused by any other.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct HistoryId(#[serde(with = "crate::word")] pub u64);

impl fmt::Display for HistoryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl fmt::Debug for HistoryId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}
