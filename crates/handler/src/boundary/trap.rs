//! The handler of SIGSYS, which the kernel raises in place of a forbidden system call.

#![allow(unsafe_code, reason = "a signal handler gets raw pointers, and must set a register")]

use std::ffi::{c_int, c_void};
use std::{io, mem, ptr};

use libc::{siginfo_t, ucontext_t};
use syscalls::{Errno, Sysno, syscall2, syscall6};

use super::filter::CHECKED;
use super::{FIRST_FORBIDDEN, Forbidden};

/// Now and then, glibc asks this daemon for a user's name. It reads `/etc/passwd` if it cannot.
const NAME_CACHE: &[u8] = b"/var/run/nscd/socket\0";

/// How Linux lays out a `siginfo_t` for SIGSYS.
#[repr(C)]
struct Trapped {
    header: [c_int; 3],
    instruction: *const c_void,
    call: c_int,
}

pub(super) fn install() -> io::Result<()> {
    // SAFETY: all zeros is a valid `sigaction`, and `handle_call` neither allocates nor locks.
    let failed = unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = handle_call as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO;
        libc::sigaction(libc::SIGSYS, &action, ptr::null_mut()) != 0
    };
    if failed { Err(io::Error::last_os_error()) } else { Ok(()) }
}

/// Leaves signals such as SIGTERM to other threads. Their handlers write to a socket, which on this
/// thread would lose the signal and be blamed on an invocation. SIGURG stays open, as a worker
/// that is far over its memory limit halts the thread with it.
pub(super) fn block_other_signals() -> io::Result<()> {
    use libc::{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP, SIGURG};
    // SAFETY: the set is initialized by `sigfillset` before it is read.
    let error = unsafe {
        let mut blocked = mem::zeroed();
        libc::sigfillset(&mut blocked);
        for own in [SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP, SIGURG] {
            libc::sigdelset(&mut blocked, own);
        }
        libc::pthread_sigmask(libc::SIG_SETMASK, &blocked, ptr::null_mut())
    };
    if error == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(error)) }
}

/// Performs the call if it reads a file, and otherwise refuses it.
extern "C" fn handle_call(_: c_int, info: *mut siginfo_t, context: *mut c_void) {
    // SAFETY: the kernel passes both, and they are this thread's until the handler returns.
    let (info, context) = unsafe { (&*info.cast::<Trapped>(), &mut *context.cast::<ucontext_t>()) };
    let arguments @ [descriptor, buffer, length] = arguments(context);
    let result = match Sysno::new(info.call as usize) {
        Some(read @ (Sysno::read | Sysno::readv)) if is_file(descriptor) => {
            // SAFETY: this is the call that the interrupted code made, with its own arguments.
            unsafe { syscall6(read, descriptor, buffer, length, 0, 0, CHECKED as usize) }
        }
        call => Err(refuse(call, arguments)),
    };
    set_result(context, result.map_or_else(|error| -i64::from(error.into_raw()), |n| n as i64));
}

/// Notes the call unless it was not the handler's doing, and gives the error that it returns.
fn refuse(call: Option<Sysno>, [_, address, length]: [usize; 3]) -> Errno {
    let is_incidental = match call {
        // glibc blocks every signal before it starts a thread or a process. If that worked, the
        // kernel would answer the `clone` that follows by killing the worker.
        Some(Sysno::rt_sigprocmask) => true,
        Some(Sysno::connect) => is_name_cache(address, length),
        _ => false,
    };
    // A handler that panics fails with its own message, whatever the panic hook tries.
    if !is_incidental && !std::thread::panicking() {
        let call = Forbidden(call.map_or("(unknown)", |call| call.name()));
        FIRST_FORBIDDEN.set(FIRST_FORBIDDEN.get().or(Some(call)));
    }
    Errno::EPERM
}

/// Whether this is a file, or a device such as `/dev/urandom`. Reading a socket or a pipe would
/// take a message away, once for each copy.
fn is_file(descriptor: usize) -> bool {
    // SAFETY: all zeros is a valid `stat`, and the kernel writes no more than one.
    let mode = unsafe {
        let mut status: libc::stat = mem::zeroed();
        syscall2(Sysno::fstat, descriptor, (&raw mut status).expose_provenance())
            .map(|_| status.st_mode & libc::S_IFMT)
    };
    !matches!(mode, Ok(libc::S_IFSOCK | libc::S_IFIFO))
}

fn is_name_cache(address: usize, length: usize) -> bool {
    const PATH: usize = mem::offset_of!(libc::sockaddr_un, sun_path);
    let is_long_enough = address != 0 && length as u32 as usize >= PATH + NAME_CACHE.len();
    let path = ptr::with_exposed_provenance(address + PATH);
    // SAFETY: the caller of `connect` passed an address of this length.
    is_long_enough
        && unsafe { std::slice::from_raw_parts::<u8>(path, NAME_CACHE.len()) } == NAME_CACHE
}

#[cfg(target_arch = "x86_64")]
fn arguments(context: &ucontext_t) -> [usize; 3] {
    [libc::REG_RDI, libc::REG_RSI, libc::REG_RDX]
        .map(|register| context.uc_mcontext.gregs[register as usize] as usize)
}

#[cfg(target_arch = "x86_64")]
fn set_result(context: &mut ucontext_t, result: i64) {
    context.uc_mcontext.gregs[libc::REG_RAX as usize] = result;
}

#[cfg(target_arch = "aarch64")]
fn arguments(context: &ucontext_t) -> [usize; 3] {
    [0, 1, 2].map(|register| context.uc_mcontext.regs[register] as usize)
}

#[cfg(target_arch = "aarch64")]
fn set_result(context: &mut ucontext_t, result: i64) {
    context.uc_mcontext.regs[0] = result.cast_unsigned();
}
