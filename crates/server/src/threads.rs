//! Threads that each have a runtime of their own.

use std::io;

use tokio::runtime::{Builder, LocalOptions};

/// Runs the future that `start` makes, and every task that it spawns, on a new thread.
pub(crate) fn spawn<F>(name: String, start: impl FnOnce() -> F + Send + 'static) -> io::Result<()>
where
    F: Future<Output = ()> + 'static,
{
    let run = move || {
        let runtime =
            Builder::new_current_thread().enable_all().build_local(LocalOptions::default());
        let runtime = runtime.expect("a runtime can be made at start-up");
        // As a task, it takes its turn after the readers that one poll of the sockets has woken.
        let _ = runtime.block_on(runtime.spawn_local(async { start().await }));
    };
    std::thread::Builder::new().name(name).spawn(run).map(drop)
}

/// Changes the name that the system shows for the calling thread.
pub(crate) fn rename(name: &str) {
    let name = std::ffi::CString::new(name).expect("our names have no zero bytes");
    let _ = rustix::thread::set_name(&name);
}

/// Makes a panic stop the process, unless it is on a thread whose name starts with `spared`.
///
/// A panic is a broken invariant, and a keeper that lost a lane would look well and serve only part
/// of its shards. The peers take over from a dead process at once.
pub(crate) fn stop_on_panic(spared: &'static str) {
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if !std::thread::current().name().is_some_and(|name| name.starts_with(spared)) {
            std::process::exit(101);
        }
    }));
}
