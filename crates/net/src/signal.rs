//! The signals that stop a node, and those that must not.

use tokio::signal::unix::{SignalKind, signal};

/// Resolves at the first SIGINT or SIGTERM after this call, even one that precedes the first poll.
pub fn shutdown_signal() -> impl Future<Output = ()> {
    let listen = |kind| signal(kind).expect("SIGINT and SIGTERM can be caught");
    let mut interrupt = listen(SignalKind::interrupt());
    let mut terminate = listen(SignalKind::terminate());
    async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    }
}

/// Log rotators and certificate reloaders send these signals, and by default each ends a process. A node
/// follows its files without being told. A handler that the program has installed stays in place.
#[allow(
    unsafe_code,
    reason = "only an ignored signal stays harmless while a worker executes itself"
)]
pub fn ignore_reload_signals() {
    for signal in [libc::SIGHUP, libc::SIGUSR1, libc::SIGUSR2] {
        // SAFETY: all zeros is a valid `sigaction`, and no handler is installed.
        unsafe {
            let mut present: libc::sigaction = std::mem::zeroed();
            libc::sigaction(signal, std::ptr::null(), &mut present);
            if present.sa_sigaction == libc::SIG_DFL {
                libc::signal(signal, libc::SIG_IGN);
            }
        }
    }
}
