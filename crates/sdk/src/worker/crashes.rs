//! Keeps a handler's crash from ending the process at once.
//!
//! A worker that just died could not say which request killed it, nor what became of the effects
//! that it had sent. So a thread that crashes in the user's code raises a flag and sleeps for ever.
//! The watchdog then treats it as one that hangs: the worker names the request, drains and restarts.
//! If the thread holds a lock that this takes, the [last resort](last_resort) steps in.
//! A crash anywhere else ends the process as usual.
//!
//! The watchdog can also [halt](super::halt) a thread in the user's code, which then sleeps in the same way.

#![allow(unsafe_code, reason = "signal handlers cannot be installed without it")]

use std::cell::Cell;
use std::ptr::{self, NonNull};
use std::time::Duration;

use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGTRAP, c_int};
use twinrun_net::log_relay;

use super::last_resort;
use super::watchdog::Pulse;

thread_local! {
    /// `None` unless the user's code is running. It needs no lazy setup, so a signal may read it.
    static WATCHED: Cell<Option<NonNull<Pulse>>> = const { Cell::new(None) };
}

pub fn install() {
    last_resort::start().expect("cannot set up a thread");
    // SAFETY: all these handlers make only async-signal-safe calls.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = handle_signal as *const () as usize;
        // A thread that overflowed its stack has only the alternate one that Rust gave it.
        action.sa_flags = libc::SA_ONSTACK;
        for signal in [SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGTRAP] {
            libc::sigaction(signal, &action, ptr::null_mut());
        }
        libc::atexit(stop_if_in_users_code);
    }
}

/// Runs the user's code. If that crashes, `pulse` is flagged and this never returns.
pub fn flagging<T>(pulse: &Pulse, users_code: impl FnOnce() -> T) -> T {
    struct Restore(Option<NonNull<Pulse>>);

    impl Drop for Restore {
        fn drop(&mut self) {
            WATCHED.set(self.0);
        }
    }

    let _restore = Restore(WATCHED.replace(Some(pulse.into())));
    users_code()
}

/// Ends a process in which a thread has crashed. The usual way would wait for any lock that the
/// thread took in `exit`.
pub fn exit() -> ! {
    exit_with(0)
}

pub fn exit_with(status: c_int) -> ! {
    log_relay::flush();
    // SAFETY: it has no preconditions.
    unsafe { libc::_exit(status) }
}

extern "C" fn stop_if_in_users_code() {
    if with_watched(Pulse::flag_crash).is_some() {
        sleep_for_ever();
    }
}

pub fn sleep_for_ever() -> ! {
    loop {
        std::thread::sleep(Duration::from_secs(3600));
    }
}

pub fn with_watched<T>(look: impl FnOnce(&Pulse) -> T) -> Option<T> {
    // SAFETY: `flagging` borrows the pulse for as long as the pointer is set.
    WATCHED.get().map(|pulse| look(unsafe { pulse.as_ref() }))
}

extern "C" fn handle_signal(signal: c_int) {
    stop_if_in_users_code();
    log_relay::flush();
    // SAFETY: both calls are async-signal-safe. The signal is delivered once this returns.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}
