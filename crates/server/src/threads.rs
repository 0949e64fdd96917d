//! Threads that each have a runtime of their own.

use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, Handle};

/// How long a thread for blocking work waits for more before it ends.
///
/// Tokio gives each job to the thread that has waited longest. With its default of 10 s, the archive's
/// trickle of jobs keeps every thread that any burst has started, and each holds about 5 MB.
const SPARE_THREAD_LIFE: Duration = Duration::from_millis(100);

/// The settings of all a keeper's runtimes.
pub(crate) fn runtime_builder() -> Builder {
    let mut builder = Builder::new_current_thread();
    builder.enable_all().thread_keep_alive(SPARE_THREAD_LIFE);
    builder
}

/// A runtime on a new thread, for tasks that are spawned from other threads.
pub(crate) fn spawn_runtime(name: String) -> io::Result<Handle> {
    let runtime = runtime_builder().build()?;
    let handle = runtime.handle().clone();
    let run = move || runtime.block_on(std::future::pending::<()>());
    std::thread::Builder::new().name(name).spawn(run).map(|_| handle)
}

/// Makes a panic stop the process, unless it is on a thread whose name starts with one of `spared`.
///
/// A panic is a broken invariant, and a keeper that lost a lane would look well and serve only part
/// of its shards. The peers take over from a dead process at once.
pub(crate) fn stop_on_panic(spared: &'static [&str]) {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        let is_spared = |name: &str| spared.iter().any(|it| name.starts_with(it));
        if !std::thread::current().name().is_some_and(is_spared) {
            std::process::exit(101);
        }
    }));
}

#[test]
fn a_trickle_of_blocking_work_does_not_keep_the_threads_of_a_burst() {
    use std::cell::OnceCell;
    use std::sync::{Arc, Barrier};

    const BURST: usize = 32;
    thread_local!(static ALIVE: OnceCell<Arc<Barrier>> = const { OnceCell::new() });

    let (runtime, all_started) =
        (runtime_builder().build().unwrap(), Arc::new(Barrier::new(BURST)));
    let start = |_| {
        let all_started = all_started.clone();
        runtime.spawn_blocking(|| ALIVE.with(|it| _ = it.get_or_init(|| all_started).wait()))
    };
    for job in Vec::from_iter((0..BURST).map(start)) {
        runtime.block_on(job).unwrap();
    }
    let left = || Arc::strong_count(&all_started) - 1;
    for _ in (0..500).take_while(|_| left() > BURST / 4) {
        let pause = runtime.spawn_blocking(|| std::thread::sleep(Duration::from_millis(50)));
        runtime.block_on(pause).unwrap();
    }
    assert!(left() <= BURST / 4, "{} of the burst's {BURST} threads are left", left());
}
