//! Idle connections. Each thread has its own, so that an answer wakes only the thread that asked.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use thread_local::ThreadLocal;
use tokio::sync::Notify;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, timeout};

use super::connection::Connection;

pub const IDLE_MAX: Duration = Duration::from_secs(20);

/// After a burst of so many, a thread adds one connection for lookups in each such time. A service
/// that falls behind would otherwise be sent thousands, and fall further behind accepting them.
const BURST: u32 = 64;
const OPENING: Duration = Duration::from_millis(2);
/// So many are closed in each such time. All that a flood left would hold up the thread's handlers.
const CLOSING: usize = 4;

pub struct Pool {
    /// How long an idle connection may be reused. It is then closed, as it would only take up one of
    /// the service's sockets.
    idle_max: Duration,
    threads: ThreadLocal<Local>,
}

#[derive(Default)]
struct Local {
    idle: Arc<Mutex<Idle>>,
    /// Callers queue for this. It says when the connections opened so far will have been paid for.
    paid_at: tokio::sync::Mutex<Option<Instant>>,
    /// Connections that lookups have lost, and that may be replaced at once.
    vacancies: AtomicUsize,
    returned: Notify,
}

/// A lookup's right to one connection. Unless that goes back to the pool, the right passes on.
///
/// Only growth is paced. If replacements were too, a queue that once reached the lookups' timeout
/// would stay there: each would get its connection just in time to be cancelled and lose it.
pub struct Lease<'a>(&'a Local);

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        self.0.vacancies.fetch_add(1, Relaxed);
        self.0.returned.notify_one();
    }
}

#[derive(Default)]
struct Idle {
    /// Oldest first. The newest is reused, so that those left from a burst run out.
    connections: VecDeque<(Instant, Connection)>,
    reaper: Option<JoinHandle<()>>,
}

impl Pool {
    pub fn new(idle_max: Duration) -> Self {
        Self { idle_max, threads: ThreadLocal::new() }
    }

    pub fn take(&self) -> Option<Connection> {
        let mut idle = self.threads.get()?.idle.lock();
        let fresh = idle.connections.pop_back_if(|(since, _)| since.elapsed() < self.idle_max);
        fresh.map(|(_, connection)| connection)
    }

    /// Waits for an idle connection, or gives `None` once the caller may open a new one.
    pub async fn wait(&self) -> (Option<Connection>, Lease<'_>) {
        let local = self.threads.get_or_default();
        let mut paid_at = local.paid_at.lock().await;
        loop {
            if let Some(connection) = self.take() {
                return (Some(connection), Lease(local));
            }
            if local.vacancies.fetch_update(Relaxed, Relaxed, |count| count.checked_sub(1)).is_ok()
            {
                return (None, Lease(local));
            }
            let now = Instant::now();
            let owed = paid_at.map_or(Duration::ZERO, |at| at.duration_since(now));
            if owed < OPENING * BURST {
                *paid_at = Some(now + owed + OPENING);
                return (None, Lease(local));
            }
            let _ = timeout(OPENING, local.returned.notified()).await;
        }
    }

    pub fn put(&self, connection: Connection, lease: Option<Lease>) {
        if !connection.can_be_reused() {
            return;
        }
        std::mem::forget(lease);
        let Local { idle: shared, returned, .. } = self.threads.get_or_default();
        returned.notify_one();
        let mut idle = shared.lock();
        idle.connections.push_back((Instant::now(), connection));
        if idle.reaper.as_ref().is_none_or(JoinHandle::is_finished) {
            idle.reaper = Some(tokio::spawn(reap(Arc::downgrade(shared), self.idle_max)));
        }
    }
}

/// Ends once the pool is empty, so an idle worker has no timer.
async fn reap(idle: Weak<Mutex<Idle>>, idle_max: Duration) {
    let mut pause = idle_max / 4;
    loop {
        sleep(pause).await;
        let Some(idle) = idle.upgrade() else { return };
        let mut idle = idle.lock();
        let is_stale = |(since, _): &&(Instant, _)| since.elapsed() >= idle_max;
        let closing = idle.connections.iter().take(CLOSING).take_while(is_stale).count();
        idle.connections.drain(..closing);
        if idle.connections.is_empty() {
            idle.reaper = None;
            return;
        }
        pause = if closing == CLOSING { OPENING } else { idle_max / 4 };
    }
}

#[tokio::test]
async fn what_a_flood_left_is_closed_a_few_at_a_time() {
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    let endpoint =
        super::Endpoint { host: "127.0.0.1".into(), port, tls: None, sockets: Default::default() };
    let pool = Pool::new(IDLE_MAX);
    for _ in 0..5 * CLOSING {
        pool.put(Connection::open(&endpoint, IDLE_MAX, None).await.unwrap(), None);
    }
    tokio::time::pause();
    let left = || pool.threads.get().unwrap().idle.lock().connections.len();
    while let before @ 1.. = left() {
        sleep(OPENING / 2).await;
        assert!(before - left() <= CLOSING);
    }
}

#[tokio::test(start_paused = true)]
async fn more_connections_are_paced_and_lost_ones_are_replaced_at_once() {
    let (pool, started, mut leases) = (Pool::new(IDLE_MAX), Instant::now(), Vec::new());
    for _ in 0..BURST + 500 {
        leases.push(pool.wait().await.1);
    }
    let paced = started.elapsed();
    assert!(paced >= OPENING * 499, "{paced:?}");

    leases.clear();
    for _ in 0..BURST + 500 {
        leases.push(pool.wait().await.1);
    }
    assert_eq!(started.elapsed(), paced);
}
