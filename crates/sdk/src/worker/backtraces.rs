//! Keeps the first panic's backtrace from holding up a handler's thread.
//!
//! With `RUST_BACKTRACE` set, that backtrace loads the program's symbols, which can take seconds. Loading
//! them at the start would more than double the size of a worker that never panics. So the first
//! backtrace is printed by another thread, and panics have none until that is done.

use std::backtrace::Backtrace;
use std::io::{Write, stderr};
use std::panic::{set_hook, take_hook};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::crashes;

static HAS_SYMBOLS: AtomicBool = AtomicBool::new(false);

/// Call this within a runtime whose thread may start others.
pub fn prepare() {
    if std::env::var_os("RUST_BACKTRACE").is_none_or(|style| style == "0") {
        return;
    }
    // Taking a hook leaves the standard one in its place.
    let (hook, standard) = (take_hook(), take_hook());
    if !std::ptr::eq(&*hook, &*standard) {
        // The program's own hook must see every panic, and may well take a backtrace.
        drop(Backtrace::force_capture().to_string());
        return set_hook(hook);
    }
    let (first, captured) = oneshot::channel::<Backtrace>();
    let first = Mutex::new(Some(first));
    set_hook(Box::new(move |panic| {
        if HAS_SYMBOLS.load(Relaxed) || crashes::with_watched(|_| ()).is_none() {
            return standard(panic);
        }
        let _ = writeln!(stderr(), "a handler {panic}");
        let _ = first.lock().take().map(|first| first.send(Backtrace::force_capture()));
    }));
    tokio::spawn(async move {
        let Ok(backtrace) = captured.await else { return };
        let _ = std::thread::Builder::new().name("backtrace".into()).spawn(move || {
            // Formatted first, so that the log is not locked meanwhile.
            let text = format!("stack backtrace of the first handler that panicked:\n{backtrace}");
            HAS_SYMBOLS.store(true, Relaxed);
            let _ = stderr().write_all(text.as_bytes());
        });
    });
}
