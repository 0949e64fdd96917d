//! Tells all of a keeper's lanes of an erasure in any of them.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use twinrun_proto::Timestamp;

/// The time up to which users' data is to go. A lane may still quote a shard that it no longer holds.
#[derive(Clone, Debug, Default)]
pub struct LastErasure(Arc<AtomicU64>);

impl LastErasure {
    pub(crate) fn note(&self, through: Timestamp) {
        self.0.fetch_max(through.0, Relaxed);
    }

    pub(crate) fn through(&self) -> Timestamp {
        Timestamp(self.0.load(Relaxed))
    }
}
