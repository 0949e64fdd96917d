//! A worker's threads: those that may use sockets, and the confined ones that run handlers.

use std::io;
use std::os::fd::RawFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::thread::Thread;

use tokio::runtime::{Builder, LocalOptions, LocalRuntime, Runtime};
use tokio::task::AbortHandle;
use twinrun_handler::boundary::{Boundary, Exemptions, Links, STACK_BYTES};

use super::turns::take_turns;

/// For work that handlers hand to threads. More than this waits its turn.
const WORK_THREADS: usize = 64;

pub fn runtime() -> io::Result<LocalRuntime> {
    take_turns(&mut Builder::new_current_thread()).enable_all().build_local(LocalOptions::default())
}

/// Starts a thread that runs its own tasks and sockets, and returns once its runtime exists.
pub fn spawn_thread<F: Future<Output = ()> + 'static>(
    name: &str,
    body: impl FnOnce() -> F + Send + 'static,
) -> io::Result<()> {
    let (built, is_built) = std::sync::mpsc::channel::<()>();
    let run = move || {
        let runtime = runtime().expect("cannot set up a thread");
        drop(built);
        // As a task, so that other tasks can wake it without a system call.
        runtime.block_on(runtime.spawn_local(body())).expect("the thread's main task failed");
    };
    spawn(name, run).map(|_| _ = is_built.recv())
}

/// Starts a thread that is confined before `body` runs.
pub fn spawn_confined(
    name: &str,
    boundary: Boundary,
    body: impl FnOnce() + Send + 'static,
) -> io::Result<Thread> {
    spawn(name, move || {
        boundary.confine().expect("cannot set up a thread");
        body();
    })
}

fn spawn(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<Thread> {
    let thread = std::thread::Builder::new().name(name.into()).stack_size(STACK_BYTES);
    thread.spawn(|| or_abort(run)).map(|handle| handle.thread().clone())
}

/// Panics of the user's code are caught before they get here. Any other ends the process, which
/// would otherwise accept work for a thread that is gone.
fn or_abort(run: impl FnOnce()) {
    catch_unwind(AssertUnwindSafe(run)).unwrap_or_else(|_| std::process::abort());
}

/// The boundary for threads that must be able to wake the runtimes and pollers which exist by now.
pub fn boundary(links: Option<Links>) -> io::Result<Boundary> {
    Boundary::new(&Exemptions { wakers: eventfds()?, links })
}

/// A runtime is woken by a write to its eventfd, and tokio does not tell which that is.
fn eventfds() -> io::Result<Vec<RawFd>> {
    let open = std::fs::read_dir("/proc/self/fd")?.flatten();
    let eventfds = open.filter(|fd| {
        fd.path().read_link().is_ok_and(|target| target.as_os_str() == "anon_inode:[eventfd]")
    });
    Ok(eventfds.filter_map(|fd| fd.file_name().to_str()?.parse().ok()).collect())
}

/// Confined threads for `cx.thread`. The runner's own pool will not do, as it resolves host names.
pub struct WorkPool(Option<Runtime>);

impl WorkPool {
    pub fn new(boundary: Boundary) -> io::Result<Self> {
        let confine = move || or_abort(|| boundary.confine().expect("cannot set up a thread"));
        let runtime = Builder::new_current_thread()
            .max_blocking_threads(WORK_THREADS)
            .thread_name("work")
            .thread_stack_size(STACK_BYTES)
            .on_thread_start(confine)
            .build()?;
        Ok(Self(Some(runtime)))
    }

    /// If the future is dropped before a thread has begun the work, none will.
    pub fn run<W: FnOnce() + Send + 'static>(&self, work: W) -> impl Future<Output = ()> + use<W> {
        let working = self.0.as_ref().expect("it is taken only when dropped").spawn_blocking(work);
        let withdraw = AbortOnDrop(working.abort_handle());
        async move {
            let _ = working.await;
            drop(withdraw);
        }
    }
}

struct AbortOnDrop(AbortHandle);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

impl Drop for WorkPool {
    /// Does not wait for the threads, as one may hang.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[tokio::test]
async fn work_that_nobody_waits_for_is_not_begun() {
    use std::sync::{Arc, Barrier, mpsc};

    let pool = WorkPool::new(boundary(None).unwrap()).unwrap();
    let gate = Arc::new(Barrier::new(WORK_THREADS + 1));
    let hold = |gate: Arc<Barrier>| pool.run(move || _ = gate.wait());
    let _held: Vec<_> = (0..WORK_THREADS).map(|_| hold(gate.clone())).collect();
    let (begin, begun) = mpsc::channel();
    drop(pool.run(move || begin.send(()).unwrap()));
    gate.wait();
    assert_eq!(begun.recv(), Err(mpsc::RecvError));
}
