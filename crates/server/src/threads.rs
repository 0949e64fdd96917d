//! Threads that each have a runtime of their own.

use std::io;

use tokio::runtime::{Builder, Handle};

/// A runtime on a new thread, for tasks that are spawned from other threads.
pub(crate) fn spawn_runtime(name: String) -> io::Result<Handle> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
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
