//! The HTTP port's threads, of which only as many work as the load needs.
//!
//! A thread with little to do is woken for each request, and writes it alone to its leader. One with
//! too much makes its callers wait. So connections are spread over just enough threads to keep each
//! about half busy. Callers keep their connections for hours, so those move when that number changes.

use std::cell::Cell;
use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Handle, Runtime};
use twinrun_cores::Cores;

use crate::lane::Polling;

pub(crate) const THREAD_NAME: &str = "http";
/// So that a burst after a quiet spell does not all fall on one thread.
pub(super) const THREADS_MIN: usize = 2;
/// The share of its time that each thread should be busy for. More threads work once it is above the highest,
/// and one fewer once the rest would be below the lowest.
const BUSY_AIM: f64 = 0.45;
const BUSY_MAX: f64 = 0.6;
const BUSY_MIN: f64 = 0.35;
/// The load is averaged over at least this long.
const PERIOD: Duration = Duration::from_millis(25);
/// How long the load must stay low before a thread rests.
const CALM: Duration = Duration::from_secs(1);
/// A thread adds its busy time to the load, which is under a lock, once in so many polls.
const POLLS_PER_READING: u32 = 128;

thread_local! {
    static NUMBER: Cell<usize> = const { Cell::new(0) };
    static POLLS: Cell<u32> = const { Cell::new(0) };
    static BUSY_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Which of the port's threads this is.
pub(super) fn current() -> usize {
    NUMBER.get()
}

pub(super) struct Threads {
    runtimes: Vec<Handle>,
    /// The first so many threads serve all the connections.
    working: AtomicUsize,
    load: Mutex<Load>,
    polling: Arc<Polling>,
}

impl Threads {
    /// Starts a thread for each runtime. They last as long as the process.
    pub fn start(
        runtimes: impl Iterator<Item = io::Result<Runtime>>,
        polling: Arc<Polling>,
    ) -> io::Result<Arc<Self>> {
        let mut handles = Vec::new();
        // Each goes to its thread before the next can fail, as Tokio panics if a task drops a runtime.
        for (number, runtime) in runtimes.enumerate() {
            let runtime = runtime?;
            handles.push(runtime.handle().clone());
            std::thread::Builder::new().name(format!("{THREAD_NAME}-{number}")).spawn(
                move || {
                    NUMBER.set(number);
                    runtime.block_on(std::future::pending::<()>());
                },
            )?;
        }
        let load = Mutex::new(Load::new(handles.len(), Instant::now()));
        Ok(Arc::new(Self { runtimes: handles, working: THREADS_MIN.into(), load, polling }))
    }

    /// Runs the connection with this number to its end, on whichever thread that falls to.
    pub fn serve(
        self: Arc<Self>,
        number: usize,
        mut connection: Pin<Box<dyn Future<Output = ()> + Send>>,
    ) {
        let thread = self.thread_for(number);
        self.runtimes[thread].clone().spawn(async move {
            let must_move = poll_fn(|context| {
                if self.thread_for(number) != thread {
                    return Poll::Ready(true);
                }
                self.count_poll();
                connection.as_mut().poll(context).map(|()| false)
            });
            if must_move.await {
                self.serve(number, connection);
            }
        });
    }

    fn thread_for(&self, connection: usize) -> usize {
        connection % self.working.load(Relaxed)
    }

    fn count_poll(&self) {
        POLLS.set((POLLS.get() + 1) % POLLS_PER_READING);
        if POLLS.get() == 0 {
            let total = twinrun_http::busy_time();
            let busy = total.saturating_sub(BUSY_TIME.replace(total));
            self.polling.note_work_of_port(busy);
            let cores = || Cores::allowed().0.len();
            if let Some(working) = self.load.lock().note(busy, Instant::now(), cores) {
                tracing::debug!(working, "the number of HTTP threads at work has changed");
                self.working.store(working, Relaxed);
            }
        }
    }
}

/// Decides how many threads work.
struct Load {
    working: usize,
    most: usize,
    /// The busy time of all the threads, since the period began.
    busy: Duration,
    period_began: Instant,
    /// When the load last called for all the threads that work.
    last_needed: Instant,
}

impl Load {
    fn new(most: usize, now: Instant) -> Self {
        Self {
            working: THREADS_MIN,
            most,
            busy: Duration::ZERO,
            period_began: now,
            last_needed: now,
        }
    }

    /// Adds one thread's busy time. Gives the number that should work, if that has changed.
    ///
    /// A thread that waits for a core is busy too. More threads than the `cores` that they may use would
    /// only wait longer, and would crowd out the followers, which share those cores.
    fn note(
        &mut self,
        busy: Duration,
        now: Instant,
        cores: impl FnOnce() -> usize,
    ) -> Option<usize> {
        self.busy += busy;
        let period = now - self.period_began;
        if period < PERIOD {
            return None;
        }
        self.period_began = now;
        let busy_threads = std::mem::take(&mut self.busy).div_duration_f64(period);
        let is_low = busy_threads < BUSY_MIN * (self.working - 1) as f64;
        if is_low && now - self.last_needed < CALM {
            return None;
        }
        self.last_needed = now;
        let is_high = busy_threads > BUSY_MAX * self.working as f64;
        let wanted = match () {
            () if is_high => (busy_threads / BUSY_AIM).ceil() as usize,
            () if is_low => self.working - 1,
            () => self.working,
        };
        let wanted = wanted.min(cores()).clamp(THREADS_MIN, self.most);
        let before = std::mem::replace(&mut self.working, wanted);
        (self.working != before).then_some(self.working)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::http::socket::Socket;

    #[test]
    fn threads_join_at_once_and_rest_one_at_a_time() {
        let mut now = Instant::now();
        let mut load = Load::new(8, now);
        // How busy the threads are together, for how many periods, and how many work afterwards.
        let steps =
            [(0.1, 100, 2), (1.1, 100, 2), (2.0, 1, 5), (1.5, 100, 5), (1.0, 39, 5), (1.5, 1, 5)];
        let rest = [(1.0, 40, 4), (1.0, 400, 3), (30.0, 1, 8), (0.0, 400, 2)];
        for (busy_threads, periods, working) in steps.into_iter().chain(rest) {
            for _ in 0..periods {
                now += PERIOD;
                load.note(PERIOD.mul_f64(busy_threads), now, || 24);
            }
            assert_eq!(load.working, working, "after {periods} periods at {busy_threads}");
        }
    }

    #[test]
    fn no_more_threads_work_than_there_are_cores_for() {
        let now = Instant::now();
        let mut load = Load::new(8, now);
        assert_eq!(load.note(8 * PERIOD, now + PERIOD, || 3), Some(3));
    }

    #[tokio::test]
    async fn a_runtime_that_cannot_be_made_is_an_error() {
        let first = tokio::runtime::Builder::new_current_thread().build();
        let started = Threads::start(
            [first, Err(io::Error::other("no descriptor"))].into_iter(),
            Arc::default(),
        );
        assert_eq!(started.err().unwrap().to_string(), "no descriptor");
    }

    #[tokio::test]
    async fn a_connection_moves_with_its_socket_and_loses_no_byte() {
        let runtime = |_| tokio::runtime::Builder::new_current_thread().enable_all().build();
        let threads = Threads::start((0..4).map(runtime), Arc::default()).unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
        let accepted = listener.accept().await.unwrap().0.into_std().unwrap();
        let echo = async move {
            let mut socket = Socket::new(accepted).unwrap();
            while let Ok(byte) = socket.read_u8().await {
                // A connection moves only between polls, and a quick caller never makes it wait.
                tokio::task::yield_now().await;
                socket.write_all(&[byte, current() as u8]).await.unwrap();
            }
        };
        threads.clone().serve(11, Box::pin(echo));

        for byte in 0..30 {
            let working = 2 + byte % 3;
            threads.working.store(working.into(), Relaxed);
            caller.write_u8(byte).await.unwrap();
            assert_eq!(caller.read_u8().await.unwrap(), byte);
            assert_eq!(caller.read_u8().await.unwrap(), 11 % working, "the thread that answered");
        }
    }
}
