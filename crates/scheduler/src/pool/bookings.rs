//! How far ahead a keeper has booked each worker's time.
//!
//! A keeper's threads share these figures. Each would otherwise see only its own part of a worker's
//! load, and costly batches would queue behind each other while other workers stood idle. They are
//! estimates that order the choice of workers and nothing else, so no access needs any ordering.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use twinrun_proto::{Moment, NodeId};

use crate::timing::{BOOKING_HORIZON, BUSY_PACE};

/// One for each keeper process. Clones share their figures.
#[derive(Clone, Default)]
pub struct Bookings {
    workers: Arc<Mutex<BTreeMap<NodeId, Weak<WorkersTime>>>>,
    /// Runs ahead of the clock while steps come faster than [`BUSY_PACE`].
    pace: Arc<Booked>,
}

/// A worker performs lookups on a thread of their own, so they hold up no run.
#[derive(Default)]
pub struct WorkersTime {
    pub handlers: Booked,
    pub lookups: Booked,
}

/// The moment up to which something is booked. It is in the past for what is idle.
#[derive(Default)]
pub struct Booked(AtomicU64);

impl Bookings {
    pub(super) fn of(&self, node: NodeId) -> Arc<WorkersTime> {
        let mut workers = self.workers.lock().expect("a keeper does not outlive a panic");
        workers.get(&node).and_then(Weak::upgrade).unwrap_or_else(|| {
            let booked = Arc::default();
            workers.retain(|_, booked| booked.strong_count() > 0);
            workers.insert(node, Arc::downgrade(&booked));
            booked
        })
    }

    pub(super) fn count_steps(&self, now: Moment, steps: usize) {
        self.pace.add(now, BUSY_PACE * steps as u32);
    }

    pub(super) fn is_busy(&self, now: Moment) -> bool {
        self.pace.until() - now > BOOKING_HORIZON / 4
    }
}

impl Booked {
    pub fn until(&self) -> Moment {
        Moment(self.0.load(Relaxed))
    }

    pub fn add(&self, now: Moment, span: Duration) {
        self.0.update(Relaxed, Relaxed, |until| {
            (Moment(until).max(now) + span).min(now + BOOKING_HORIZON).0
        });
    }

    /// The worker itself says that its queue is this long.
    pub fn raise(&self, now: Moment, backlog: Duration) {
        self.0.fetch_max((now + backlog.min(BOOKING_HORIZON)).0, Relaxed);
    }
}
