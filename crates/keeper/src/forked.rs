//! Whether a keeper's disk is from another run of the cluster, as all its lanes see it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use twinrun_proto::Moment;
use twinrun_replication::Fork;

/// A finding lapses unless it is renewed. A replica that has one wakes several times in this span.
const FINDING_LASTS: Duration = Duration::from_secs(2);

/// What a keeper's replicas have lately found about its disk. Clones share everything.
#[derive(Clone, Default)]
pub struct Forked(Arc<Findings>);

#[derive(Default)]
struct Findings {
    was_ever_disputed: AtomicBool,
    outvoted_until: AtomicU64,
}

impl Forked {
    /// Whether two keepers that agree have shown that this keeper's disk is from another run.
    pub fn is_outvoted(&self, now: Moment) -> bool {
        now.0 < self.0.outvoted_until.load(Ordering::Relaxed)
    }

    /// Whether either this keeper's disk or some peer's has been found to be. Silence does not undo that.
    pub(crate) fn was_ever_disputed(&self) -> bool {
        self.0.was_ever_disputed.load(Ordering::Relaxed)
    }

    pub(crate) fn note(&self, now: Moment, fork: Fork) {
        let Moment(until) = now + FINDING_LASTS;
        self.0.was_ever_disputed.store(true, Ordering::Relaxed);
        if fork == Fork::Outvoted {
            self.0.outvoted_until.fetch_max(until, Ordering::Relaxed);
        }
    }
}
