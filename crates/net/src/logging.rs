//! Structured logs on standard error.

use std::io::{self, IsTerminal, Write, stderr};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::EnvFilter;

/// Filters by `TWINRUN_LOG` (default `info`), and writes JSON if `TWINRUN_LOG_FORMAT` is `json`.
///
/// A program that has already installed a subscriber keeps its own.
pub fn init() {
    let filter = EnvFilter::builder()
        .with_default_directive(LevelFilter::INFO.into())
        .with_env_var("TWINRUN_LOG")
        .from_env_lossy();
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(|| UnlockedStderr);
    // A failed write would be reported with `eprintln!`, which panics when the logs' disk is full.
    let logs = logs.log_internal_errors(false);
    let _ = if std::env::var("TWINRUN_LOG_FORMAT").is_ok_and(|format| format == "json") {
        logs.json().flatten_event(true).try_init()
    } else {
        logs.with_ansi(stderr().is_terminal()).try_init()
    };
}

/// Bypasses the standard library's lock, which a handler keeps for good if it crashes while it prints.
struct UnlockedStderr;

impl Write for UnlockedStderr {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(rustix::io::write(stderr(), bytes)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
