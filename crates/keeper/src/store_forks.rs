//! Passes a fork of a parent's store to its child's replica, which may be on another lane.

use std::sync::{Arc, Mutex, Weak};

use twinrun_proto::ShardId;
use twinrun_proto::disk::StoreFork;
use twinrun_shard::split::ForkId;

/// The forks that one keeper's replicas offer. Clones share everything.
#[derive(Clone, Default)]
pub struct StoreForks(Arc<Mutex<Vec<Weak<OfferedFork>>>>);

pub(crate) struct OfferedFork {
    pub child: ShardId,
    pub id: ForkId,
    pub rows: StoreFork,
}

impl StoreForks {
    /// The offer lasts for as long as the result is held.
    pub(crate) fn offer(&self, fork: OfferedFork) -> Arc<OfferedFork> {
        let (fork, mut offers) = (Arc::new(fork), self.offers());
        offers.retain(|offer| offer.strong_count() > 0);
        offers.push(Arc::downgrade(&fork));
        fork
    }

    pub(crate) fn find(&self, such: impl Fn(&OfferedFork) -> bool) -> Option<Arc<OfferedFork>> {
        self.offers().iter().filter_map(Weak::upgrade).find(|offer| such(offer))
    }

    fn offers(&self) -> std::sync::MutexGuard<'_, Vec<Weak<OfferedFork>>> {
        self.0.lock().expect("a keeper does not outlive a panic")
    }
}
