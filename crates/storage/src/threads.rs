//! Background threads.

use std::io;
use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use parking_lot::Mutex;

/// A thread with a queue of jobs. Dropping it closes the queue and waits for the thread.
pub struct Worker<Job> {
    jobs: Sender<Job>,
    _thread: Joined,
}

struct Joined(Option<JoinHandle<()>>);

impl Drop for Joined {
    fn drop(&mut self) {
        self.0.take().map(JoinHandle::join);
    }
}

impl<Job: Send + 'static> Worker<Job> {
    pub fn spawn(
        name: &str,
        work: impl FnOnce(Receiver<Job>) + Send + 'static,
    ) -> io::Result<Self> {
        let (jobs, queue) = channel();
        let thread = thread::Builder::new().name(name.to_owned()).spawn(|| {
            // A keeper that lived on without this thread would accept writes and never save them.
            if catch_unwind(AssertUnwindSafe(|| work(queue))).is_err() {
                std::process::abort();
            }
        })?;
        Ok(Self { jobs, _thread: Joined(Some(thread)) })
    }

    /// Whoever holds one must be dropped before this worker is.
    pub fn sender(&self) -> Sender<Job> {
        self.jobs.clone()
    }

    pub fn send(&self, job: Job) {
        self.jobs.send(job).expect("a worker runs until its queue is closed");
    }
}

/// Lets the threads that requests wait for have a core before the calling one does.
pub fn give_way() {
    let _ = rustix::process::nice(5);
}

/// For a thread that computes for long spells. It takes no core from another when it wakes, and any
/// other that wakes may take its own. It keeps its share of the processor, and so cannot starve.
pub fn work_in_bulk() {
    give_way();
    schedule(libc::SCHED_BATCH, Duration::from_millis(20));
}

/// Lets the calling thread take a core from a running one as soon as it wakes, for no larger share of it.
pub fn wake_promptly() {
    schedule(libc::SCHED_OTHER, Duration::from_micros(100));
}

/// Since Linux 6.12, a thread that wakes goes before one with a longer slice. Older kernels ignore the
/// slice. A thread to which an operator has given another policy is left alone.
#[allow(unsafe_code, reason = "no safe library offers these calls")]
fn schedule(policy: libc::c_int, slice: Duration) {
    let Ok(niceness) = rustix::process::getpriority_process(None) else { return };
    let settings = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: policy as u32,
        sched_flags: 0,
        sched_nice: niceness,
        sched_priority: 0,
        sched_runtime: slice.as_nanos() as u64,
        sched_deadline: 0,
        sched_period: 0,
    };
    // SAFETY: the kernel only reads `settings`, which states its own size.
    unsafe {
        if libc::sched_getscheduler(0) == libc::SCHED_OTHER {
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const settings, 0);
        }
    }
}

/// Starts threads for a lane, which would otherwise pay for that and pass its own core on to them.
pub struct Starter(Worker<Box<dyn FnOnce() + Send>>);

impl Starter {
    pub fn spawn(name: &'static str) -> io::Result<Self> {
        let start = move |work| {
            let thread = thread::Builder::new().name(name.to_owned());
            thread.spawn(work).expect("the system has room for a thread");
        };
        Worker::spawn(name, move |jobs| {
            give_way();
            jobs.into_iter().for_each(start)
        })
        .map(Self)
    }

    pub fn start(&self, work: impl FnOnce() + Send + 'static) {
        self.0.send(Box::new(work));
    }
}

/// Maps `items` in order, on up to `max_threads` threads.
pub fn map_parallel<T: Send, U: Send>(
    items: Vec<T>,
    max_threads: usize,
    map: impl Fn(T) -> U + Sync,
) -> Vec<U> {
    let cores = thread::available_parallelism().map_or(1, NonZero::get);
    let threads = cores.min(max_threads).min(items.len());
    let mut results: Vec<Option<U>> = items.iter().map(|_| None).collect();
    let queue = Mutex::new(items.into_iter().zip(&mut results));
    let take = || queue.lock().next();
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some((item, result)) = take() {
                    *result = Some(map(item));
                }
            });
        }
    });
    drop(queue);
    results.into_iter().flatten().collect()
}
