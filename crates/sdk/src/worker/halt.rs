//! Stops a thread for good in the user's code, and outside the C library.
//!
//! A thread that stopped inside `malloc` would keep its lock, which the threads that finish the
//! worker's effects need too. So a timer signals it until it is found elsewhere. The kernel drives
//! that timer, and the thread gains no time while the watchdog waits for a core.

#![allow(unsafe_code, reason = "timers and signal handlers cannot be set up without it")]

use std::cell::Cell;
use std::ffi::c_void;
use std::ops::Range;
use std::sync::OnceLock;
use std::{io, mem, ptr};

use libc::{SIGURG, c_int, siginfo_t, ucontext_t};
use procfs::FromRead;
use procfs::process::MemoryMaps;

use super::crashes::{sleep_for_ever, with_watched};

const PERIOD: libc::timespec = libc::timespec { tv_sec: 0, tv_nsec: 100_000 };
/// A thread that is found in the library this often sleeps or copies there, and holds no lock.
const REPRIEVES: u32 = 300;

/// The code of the library that has `malloc`.
static LIBRARY: OnceLock<Range<u64>> = OnceLock::new();

thread_local! {
    static REPRIEVED: Cell<u32> = const { Cell::new(0) };
}

pub fn install() {
    let maps = MemoryMaps::from_file("/proc/self/maps").into_iter().flatten();
    let mut ranges = maps.map(|map| map.address.0..map.address.1);
    let malloc = libc::malloc as *const () as u64;
    LIBRARY.get_or_init(|| ranges.find(|it| it.contains(&malloc)).unwrap_or_default());
    // SAFETY: all zeros is a valid `sigaction`, and the handler makes only async-signal-safe calls.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = handle_signal as *const () as usize;
        action.sa_flags = libc::SA_ONSTACK | libc::SA_RESTART | libc::SA_SIGINFO;
        libc::sigaction(SIGURG, &action, ptr::null_mut());
    }
}

/// Signals one of this process's threads until it is dropped. The thread stops only if its pulse is halted.
pub struct Halting(c_int);

impl Halting {
    pub fn start(thread: i32) -> io::Result<Self> {
        let checked = |result| if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) };
        let every_period = libc::itimerspec { it_interval: PERIOD, it_value: PERIOD };
        // SAFETY: all zeros is a valid `sigevent`, and each pointer is to a value of the type that
        // the call takes.
        unsafe {
            let (mut event, mut id): (libc::sigevent, c_int) = (mem::zeroed(), 0);
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, SIGURG);
            event.sigev_notify_thread_id = thread;
            let clock = libc::CLOCK_MONOTONIC;
            checked(libc::syscall(libc::SYS_timer_create, clock, &raw const event, &raw mut id))?;
            let (timer, old) = (Self(id), ptr::null_mut::<libc::itimerspec>());
            checked(libc::syscall(libc::SYS_timer_settime, id, 0, &raw const every_period, old))?;
            Ok(timer)
        }
    }
}

impl Drop for Halting {
    fn drop(&mut self) {
        // SAFETY: the call takes only a number.
        unsafe { libc::syscall(libc::SYS_timer_delete, self.0) };
    }
}

extern "C" fn handle_signal(_: c_int, _: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes it, and it is this thread's until the handler returns.
    let at = instruction(unsafe { &*context.cast() });
    let may_hold_lock = LIBRARY.get().is_some_and(|it| it.contains(&at));
    with_watched(|pulse| {
        let is_reprieved = || may_hold_lock && REPRIEVED.replace(REPRIEVED.get() + 1) < REPRIEVES;
        if pulse.is_halted() && !is_reprieved() {
            pulse.flag_parked();
            sleep_for_ever();
        }
    });
}

#[cfg(target_arch = "x86_64")]
fn instruction(context: &ucontext_t) -> u64 {
    context.uc_mcontext.gregs[libc::REG_RIP as usize].cast_unsigned()
}

#[cfg(target_arch = "aarch64")]
fn instruction(context: &ucontext_t) -> u64 {
    context.uc_mcontext.pc
}
