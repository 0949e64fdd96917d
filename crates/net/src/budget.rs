//! Bounds what callers can make a keeper hold for them.
//!
//! A bound alone would let callers that stall shut out the rest. So when a budget is used up, the
//! connections that have kept the keeper waiting longest are closed to make room.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// Long enough for a sound caller's handshake, upload or download, even in a crowd.
const GRACE: Duration = Duration::from_secs(1);
pub(crate) const RECHECK: Duration = Duration::from_millis(10);

/// Closes the connection that holds a lease. It must not wait, or touch the budget.
pub type Evict = Arc<dyn Fn() + Send + Sync>;

/// An amount of something, such as bytes, that connections share. Clones share it too.
#[derive(Clone)]
pub struct Budget(Arc<Mutex<Leases>>);

struct Leases {
    free: usize,
    granted: u64,
    /// Those that last until their caller reads or writes, by number and so oldest first.
    waiting: BTreeMap<u64, Waiting>,
}

struct Waiting {
    amount: usize,
    since: Instant,
    evict: Evict,
}

/// A part of a budget, which is given back when this is dropped or its connection is evicted.
pub struct Lease {
    budget: Budget,
    number: u64,
    /// The amount, once it is no longer in `waiting`.
    kept: usize,
}

impl Budget {
    pub fn new(amount: usize) -> Self {
        Self(Arc::new(Mutex::new(Leases { free: amount, granted: 0, waiting: BTreeMap::new() })))
    }

    /// `None` if the budget is used up by connections that are not stalling.
    pub fn try_lease(&self, amount: usize, evict: &Evict) -> Option<Lease> {
        self.lease_at(Instant::now(), amount, evict)
    }

    /// Waits until there is room.
    pub async fn lease(&self, amount: usize, evict: &Evict) -> Lease {
        loop {
            match self.try_lease(amount, evict) {
                Some(lease) => return lease,
                None => tokio::time::sleep(RECHECK).await,
            }
        }
    }

    fn lease_at(&self, now: Instant, amount: usize, evict: &Evict) -> Option<Lease> {
        let mut leases = self.0.lock();
        while leases.free < amount {
            let oldest = leases.waiting.first_entry().filter(|it| now >= it.get().since + GRACE)?;
            let oldest = oldest.remove();
            leases.free += oldest.amount;
            (oldest.evict)();
        }
        leases.free -= amount;
        Some(self.grant(&mut leases, Waiting { amount, since: now, evict: evict.clone() }))
    }

    fn grant(&self, leases: &mut Leases, waiting: Waiting) -> Lease {
        let number = leases.granted;
        leases.granted += 1;
        leases.waiting.insert(number, waiting);
        Lease { budget: self.clone(), number, kept: 0 }
    }
}

impl Lease {
    /// From now on the caller waits for the keeper, so its connection is not closed to make room.
    pub fn keep(&mut self) {
        let waiting = self.budget.0.lock().waiting.remove(&self.number);
        self.kept += waiting.map_or(0, |waiting| waiting.amount);
    }

    /// Moves a part of what is kept to a lease of its own, which lasts until the caller reads.
    pub fn split_off(&mut self, amount: usize, evict: &Evict) -> Self {
        let amount = amount.min(self.kept);
        self.kept -= amount;
        let waiting = Waiting { amount, since: Instant::now(), evict: evict.clone() };
        self.budget.grant(&mut self.budget.0.lock(), waiting)
    }

    /// As [`keep`](Self::keep), and gives back all but this much.
    pub fn keep_only(&mut self, amount: usize) {
        self.keep();
        let spare = self.kept.saturating_sub(amount);
        self.kept -= spare;
        self.budget.0.lock().free += spare;
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.keep();
        self.budget.0.lock().free += self.kept;
    }
}

#[test]
fn only_a_caller_that_has_stalled_past_the_grace_gives_way() {
    let (budget, start, evicted) = (Budget::new(10), Instant::now(), Arc::new(Mutex::new(vec![])));
    let lease = |name: &'static str, at| {
        let evicted = evicted.clone();
        budget.lease_at(at, 3, &(Arc::new(move || evicted.lock().push(name)) as Evict))
    };
    let [mut served, stalled, younger] =
        ["served", "stalled", "younger"].map(|name| lease(name, start).unwrap());
    served.keep();

    assert!(lease("too early", start + GRACE / 2).is_none());
    let newcomer = lease("newcomer", start + GRACE).unwrap();
    assert_eq!(*evicted.lock(), ["stalled"]);

    served.keep_only(1);
    assert_eq!(budget.0.lock().free, 3);

    drop((served, stalled, younger, newcomer));
    assert_eq!(budget.0.lock().free, 10);
}
