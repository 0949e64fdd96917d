//! The handler of SIGSYS, which the kernel raises in place of a forbidden system call.

#![allow(unsafe_code, reason = "a signal handler gets raw pointers, and must set a register")]

use std::ffi::{CStr, c_int, c_void};
use std::{io, mem, ptr};

use libc::{siginfo_t, ucontext_t};
use syscalls::Sysno;

use super::{FIRST_FORBIDDEN, Forbidden};

/// Allocators and `available_parallelism` read these to tune themselves, and can do without. An
/// allocator does so at a moment of its own choice, which differs between copies.
const TUNING_FILES: [&[u8]; 4] =
    [b"/proc/self/cgroup", b"/proc/sys/vm/", b"/sys/devices/system/", b"/sys/kernel/mm/"];

/// How Linux lays out a `siginfo_t` for SIGSYS.
#[repr(C)]
struct Trapped {
    header: [c_int; 3],
    instruction: *const c_void,
    call: c_int,
}

pub(super) fn install() -> io::Result<()> {
    // SAFETY: all zeros is a valid `sigaction`, and `refuse` neither allocates nor locks.
    let failed = unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = refuse as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO;
        libc::sigaction(libc::SIGSYS, &action, ptr::null_mut()) != 0
    };
    if failed { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Leaves signals such as SIGTERM to other threads. Their handlers write to a socket, which on this
/// thread would lose the signal and be blamed on an invocation.
pub(super) fn block_other_signals() -> io::Result<()> {
    use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP};
    // SAFETY: the set is initialized by `sigfillset` before it is read.
    let error = unsafe {
        let mut blocked = mem::zeroed();
        libc::sigfillset(&mut blocked);
        for own in [SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP] {
            libc::sigdelset(&mut blocked, own);
        }
        libc::pthread_sigmask(libc::SIG_SETMASK, &blocked, ptr::null_mut())
    };
    if error == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(error)) }
}

/// Makes the call return EPERM, and notes it unless it was not the handler's doing.
extern "C" fn refuse(_: c_int, info: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes both, and they are this thread's until the handler returns.
    let (info, context) = unsafe { (&*info.cast::<Trapped>(), &mut *context.cast::<ucontext_t>()) };
    let [first, second] = fail_call(context);
    let call = Sysno::new(info.call as usize).map_or("(unknown)", |call| call.name());
    let is_incidental = match call {
        // glibc blocks every signal before it starts a thread or a process. If that worked, the
        // kernel would answer the `clone` that follows by killing the worker.
        "rt_sigprocmask" => true,
        "open" | "access" => is_tuning_file(first),
        "openat" | "faccessat" => is_tuning_file(second),
        _ => false,
    };
    // A panic's backtrace may read files on one machine and not on another.
    if !is_incidental && !std::thread::panicking() {
        FIRST_FORBIDDEN.set(FIRST_FORBIDDEN.get().or(Some(Forbidden(call))));
    }
}

fn is_tuning_file(path: usize) -> bool {
    // SAFETY: the caller of the system call passed this as a C string.
    let path = (path != 0).then(|| unsafe { CStr::from_ptr(ptr::with_exposed_provenance(path)) });
    path.is_some_and(|path| TUNING_FILES.iter().any(|start| path.to_bytes().starts_with(start)))
}

/// Sets the call's result to EPERM, and gives its first two arguments.
#[cfg(target_arch = "x86_64")]
fn fail_call(context: &mut ucontext_t) -> [usize; 2] {
    let registers = &mut context.uc_mcontext.gregs;
    registers[libc::REG_RAX as usize] = (-libc::EPERM).into();
    [libc::REG_RDI, libc::REG_RSI].map(|register| registers[register as usize] as usize)
}

#[cfg(target_arch = "aarch64")]
fn fail_call(context: &mut ucontext_t) -> [usize; 2] {
    let registers = &mut context.uc_mcontext.regs;
    let arguments = [registers[0] as usize, registers[1] as usize];
    registers[0] = i64::from(-libc::EPERM).cast_unsigned();
    arguments
}
