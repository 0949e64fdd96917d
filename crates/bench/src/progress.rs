//! Shows on standard error how far a long step has come.

use std::io::IsTerminal;
use std::time::{Duration, Instant};

/// Runs `work`, and shows `status` meanwhile: in place on a terminal, and as rare lines in a log.
pub async fn showing<T>(status: impl Fn(Duration) -> String, work: impl Future<Output = T>) -> T {
    let (started, terminal) = (Instant::now(), std::io::stderr().is_terminal());
    let show = async {
        loop {
            tokio::time::sleep(Duration::from_millis(if terminal { 500 } else { 10_000 })).await;
            let status = status(started.elapsed());
            // The cursor goes back to the margin, so that any other output replaces this line.
            if terminal { eprint!("\x1b[K{status}\r") } else { eprintln!("{status}") }
        }
    };
    let result = tokio::select! { result = work => result, never = show => never };
    if terminal {
        eprint!("\x1b[K");
    }
    result
}
