//! Structured logs on standard error.

use std::io::{self, IsTerminal, Write, stderr};

use tracing::level_filters::LevelFilter;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

/// Filters by `TWINRUN_LOG` (default `info`), and writes JSON if `TWINRUN_LOG_FORMAT` is `json`.
///
/// A program that has already installed a subscriber keeps its own.
pub fn init() {
    let setting = std::env::var("TWINRUN_LOG").unwrap_or_default();
    let (filter, ignored) = parse_filter(&setting);
    let logs = tracing_subscriber::fmt().with_max_level(LevelFilter::TRACE);
    let logs = logs.with_writer(|| UnlockedStderr);
    // A failed write would be reported with `eprintln!`, which panics when the logs' disk is full.
    let logs = logs.log_internal_errors(false);
    let _ = if std::env::var("TWINRUN_LOG_FORMAT").is_ok_and(|format| format == "json") {
        logs.json().flatten_event(true).finish().with(filter).try_init()
    } else {
        logs.with_ansi(stderr().is_terminal()).finish().with(filter).try_init()
    };
    if !ignored.is_empty() {
        tracing::error!(?ignored, "TWINRUN_LOG takes levels, as in `info,twinrun_net=debug`");
    }
}

/// Also gives the parts that it cannot read, as a misspelt level should not stop a node.
fn parse_filter(setting: &str) -> (Targets, Vec<&str>) {
    let parts = setting.split(',').map(str::trim).filter(|it| !it.is_empty());
    let (sound, ignored): (Vec<_>, _) = parts.partition(|it| it.parse::<Targets>().is_ok());
    let sound = if sound.is_empty() { "info".into() } else { sound.join(",") };
    (sound.parse().expect("each part was read by itself"), ignored)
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

#[test]
fn the_filter_has_a_level_for_each_crate_and_skips_what_it_cannot_read() {
    use tracing::Level;
    for (setting, net, keeper, skipped) in [
        ("", Level::INFO, Level::INFO, &[][..]),
        ("warn", Level::WARN, Level::WARN, &[]),
        ("info, twinrun_net=debug,", Level::DEBUG, Level::INFO, &[]),
        ("error,twinrun_net=loud", Level::ERROR, Level::ERROR, &["twinrun_net=loud"]),
        ("twinrun_net=loud", Level::INFO, Level::INFO, &["twinrun_net=loud"]),
    ] {
        let (filter, ignored) = parse_filter(setting);
        let levels = [Level::TRACE, Level::DEBUG, Level::INFO, Level::WARN, Level::ERROR];
        let finest = |target| levels.into_iter().find(|level| filter.would_enable(target, level));
        assert_eq!(finest("twinrun_net::dial"), Some(net), "{setting}");
        assert_eq!(finest("twinrun_keeper::leader"), Some(keeper), "{setting}");
        assert_eq!(ignored, skipped);
    }
}
