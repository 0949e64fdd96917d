//! Bounds what callers can make a keeper hold for them.
//!
//! A bound alone would let callers that stall shut out the rest. So when a budget is used up, the
//! connections that have kept the keeper waiting longest are closed to make room.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::task::AbortHandle;

/// Connections that have not shown a valid token yet.
const STRANGERS: usize = 4096;
/// Of all request bodies and answers that are over [`SMALL_BYTES`].
const LARGE_BYTES: usize = 128 << 20;
/// A connection serves one request at a time, so the limit on connections bounds these.
const SMALL_BYTES: usize = 4 << 10;
/// Long enough for a sound caller's handshake, upload or download, even in a crowd.
const GRACE: Duration = Duration::from_secs(1);
const RECHECK: Duration = Duration::from_millis(10);

/// The budgets of one HTTP port, shared by its threads.
#[derive(Clone)]
pub struct Budgets {
    strangers: Budget,
    bytes: Budget,
}

impl Default for Budgets {
    fn default() -> Self {
        Self { strangers: Budget::new(STRANGERS), bytes: Budget::new(LARGE_BYTES) }
    }
}

impl Budgets {
    /// Waits until there is room for a new connection.
    pub async fn admit(&self) -> Caller {
        let task = Task::default();
        loop {
            if let Some(lease) = self.strangers.lease(1, &task, Instant::now()) {
                let (as_stranger, bytes) = (Mutex::new(Some(lease)), self.bytes.clone());
                return Caller { task, is_known: false.into(), as_stranger, bytes };
            }
            tokio::time::sleep(RECHECK).await;
        }
    }
}

/// The task that serves a connection, once it runs. Aborting it closes the connection.
type Task = Arc<OnceLock<AbortHandle>>;

/// One connection's standing with the budgets.
pub struct Caller {
    task: Task,
    is_known: AtomicBool,
    as_stranger: Mutex<Option<Lease>>,
    bytes: Budget,
}

/// The budget is used up, by callers that are not stalling.
pub(crate) struct NoRoom;

impl Caller {
    /// Runs `serve` as a task that the budgets may end.
    pub fn spawn<F>(self, serve: impl FnOnce(Self) -> F)
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let task = self.task.clone();
        _ = task.set(tokio::spawn(serve(self)).abort_handle());
    }

    pub(crate) fn is_known(&self) -> bool {
        self.is_known.load(Relaxed)
    }

    pub(crate) fn note_valid_token(&self) {
        if !self.is_known() {
            self.is_known.store(true, Relaxed);
            *self.as_stranger.lock() = None;
        }
    }

    /// Room for a body or an answer. A small one needs no lease.
    pub(crate) fn reserve(&self, bytes: usize) -> Result<Option<Lease>, NoRoom> {
        let lease = || self.bytes.lease(bytes, &self.task, Instant::now()).ok_or(NoRoom);
        (bytes > SMALL_BYTES).then(lease).transpose()
    }
}

#[derive(Clone)]
struct Budget(Arc<Mutex<Leases>>);

struct Leases {
    free: usize,
    granted: u64,
    /// Those that last until their caller reads or writes, by number and so oldest first.
    waiting: BTreeMap<u64, Waiting>,
}

struct Waiting {
    amount: usize,
    since: Instant,
    task: Task,
}

/// A part of a budget, which is given back when this is dropped or its connection is closed.
pub(crate) struct Lease {
    budget: Budget,
    number: u64,
    /// The amount, once it is no longer in `waiting`.
    kept: usize,
}

impl Budget {
    fn new(free: usize) -> Self {
        Self(Arc::new(Mutex::new(Leases { free, granted: 0, waiting: BTreeMap::new() })))
    }

    fn lease(&self, amount: usize, task: &Task, now: Instant) -> Option<Lease> {
        let mut evicted = Vec::new();
        let mut leases = self.0.lock();
        while leases.free < amount
            && let Some(oldest) = leases.waiting.first_entry()
            && oldest.get().task.get().is_some()
            && now >= oldest.get().since + GRACE
        {
            let oldest = oldest.remove();
            leases.free += oldest.amount;
            evicted.push(oldest.task);
        }
        let lease = leases.free.checked_sub(amount).map(|free| {
            let number = leases.granted;
            (leases.free, leases.granted) = (free, number + 1);
            leases.waiting.insert(number, Waiting { amount, since: now, task: task.clone() });
            Lease { budget: self.clone(), number, kept: 0 }
        });
        drop(leases);
        evicted.iter().filter_map(|task| task.get()).for_each(AbortHandle::abort);
        lease
    }
}

impl Lease {
    /// From now on the caller waits for the keeper, so its connection is not closed to make room.
    pub fn keep(&mut self) {
        let waiting = self.budget.0.lock().waiting.remove(&self.number);
        self.kept += waiting.map_or(0, |waiting| waiting.amount);
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.keep();
        self.budget.0.lock().free += self.kept;
    }
}

#[tokio::test]
async fn only_a_caller_that_has_stalled_past_the_grace_gives_way() {
    let (budget, start) = (Budget::new(10), Instant::now());
    let connections = [(); 3].map(|()| tokio::spawn(std::future::pending::<()>()));
    let tasks = connections.each_ref().map(|it| Task::new(it.abort_handle().into()));
    let [mut served, stalled, younger] =
        tasks.each_ref().map(|task| budget.lease(3, task, start).unwrap());
    served.keep();

    assert!(budget.lease(3, &Task::default(), start + GRACE / 2).is_none());
    let newcomer = budget.lease(3, &Task::default(), start + GRACE).unwrap();
    tokio::task::yield_now().await;
    assert_eq!(connections.each_ref().map(|it| it.is_finished()), [false, true, false]);

    drop((served, stalled, younger, newcomer));
    assert_eq!(budget.0.lock().free, 10);
}
