//! The system calls that a handler's thread may make. Any other raises SIGSYS.
//!
//! The line is drawn between reading and changing. Libraries read files on their first use in a
//! process: a time zone, a configuration, the symbols of a backtrace. If that were refused, one
//! handler would fail on a new worker and succeed on an old one. A reading does no harm when every
//! copy repeats it, and if it makes the copies differ, comparing them catches that.

use std::collections::BTreeMap;

use libc::*;
use seccompiler::SeccompCmpOp::{Eq, MaskedEq, Ne};
use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition,
    SeccompFilter, SeccompRule,
};

use super::{Exemptions, Links};

/// The trap passes this as the sixth argument of a read that it has checked. Reads take only three.
pub(super) const CHECKED: c_int = 0x7477_696e;

/// None of these changes anything outside the process.
#[rustfmt::skip]
const ALWAYS: &[c_long] = &[
    // Allocating.
    SYS_brk, SYS_get_mempolicy, SYS_madvise, SYS_mbind, SYS_mlock, SYS_mprotect, SYS_mremap,
    SYS_munlock, SYS_munmap, SYS_prctl,
    // Locks and waiting.
    SYS_clock_nanosleep, SYS_futex, SYS_membarrier, SYS_nanosleep, SYS_restart_syscall,
    SYS_sched_yield,
    // Readings that allocators, hash maps, loggers and panics take.
    SYS_clock_getres, SYS_clock_gettime, SYS_getcpu, SYS_getcwd, SYS_getegid, SYS_geteuid,
    SYS_getgid, SYS_getpid, SYS_getppid, SYS_getrandom, SYS_getrusage, SYS_gettid,
    SYS_gettimeofday, SYS_getuid, SYS_sched_getaffinity, SYS_sysinfo, SYS_times, SYS_uname,
    // Looking at files. The trap decides on `read` and `readv`, which also work on a socket.
    SYS_close, SYS_faccessat, SYS_faccessat2, SYS_fstat, SYS_fstatfs, SYS_getdents64, SYS_lseek,
    SYS_newfstatat, SYS_pread64, SYS_preadv, SYS_readlinkat, SYS_statfs, SYS_statx,
    // Returning from a signal, and ending.
    SYS_exit, SYS_exit_group, SYS_rt_sigreturn, SYS_sigaltstack,
];

/// Calls that look at files, and that only some architectures have.
#[cfg(target_arch = "x86_64")]
const ON_THIS_ARCHITECTURE: &[c_long] =
    &[SYS_access, SYS_fadvise64, SYS_lstat, SYS_readlink, SYS_stat];
#[cfg(not(target_arch = "x86_64"))]
const ON_THIS_ARCHITECTURE: &[c_long] = &[];

pub(super) fn compile(
    Exemptions { wakers, links }: &Exemptions,
) -> Result<BpfProgram, BackendError> {
    let always = ALWAYS.iter().chain(ON_THIS_ARCHITECTURE);
    let mut rules: BTreeMap<_, _> = always.map(|call| (*call, Vec::new())).collect();
    let mut allow = |call, conditions: &[(u8, SeccompCmpOp, c_int)]| {
        let conditions = conditions.iter().cloned().map(|(argument, comparison, value)| {
            SeccompCondition::new(argument, SeccompCmpArgLen::Dword, comparison, value as u64)
        });
        let rule = SeccompRule::new(conditions.collect::<Result<_, _>>()?)?;
        rules.entry(call).or_default().push(rule);
        Ok::<_, BackendError>(())
    };

    let changes_a_file = (O_ACCMODE | O_CREAT | O_TRUNC) as u64;
    allow(SYS_openat, &[(2, MaskedEq(changes_a_file), O_RDONLY)])?;
    #[cfg(target_arch = "x86_64")]
    allow(SYS_open, &[(1, MaskedEq(changes_a_file), O_RDONLY)])?;
    allow(SYS_read, &[(5, Eq, CHECKED)])?;
    allow(SYS_readv, &[(5, Eq, CHECKED)])?;
    for command in [F_GETFD, F_SETFD, F_GETFL] {
        allow(SYS_fcntl, &[(1, Eq, command)])?;
    }
    // C's `fread` asks whether a device is a terminal.
    allow(SYS_ioctl, &[(1, Eq, TCGETS as c_int)])?;
    // Any mapping but one through which a file can be written.
    allow(SYS_mmap, &[(3, MaskedEq(MAP_ANONYMOUS as u64), MAP_ANONYMOUS)])?;
    allow(SYS_mmap, &[(3, MaskedEq(MAP_SHARED as u64), 0)])?;
    allow(SYS_mmap, &[(2, MaskedEq(PROT_WRITE as u64), 0)])?;
    // With no new limit, this only reads the old one.
    allow(SYS_prlimit64, &[(2, Eq, 0)])?;
    // A socket reaches nothing until it connects, and the trap must see where glibc's would lead.
    allow(SYS_socket, &[(0, Eq, AF_UNIX)])?;

    for log in [STDOUT_FILENO, STDERR_FILENO] {
        allow(SYS_write, &[(0, Eq, log)])?;
        allow(SYS_writev, &[(0, Eq, log)])?;
        // Loggers ask how wide the terminal is.
        allow(SYS_ioctl, &[(0, Eq, log)])?;
    }
    for waker in wakers {
        allow(SYS_write, &[(0, Eq, *waker), (2, Eq, size_of::<u64>() as c_int)])?;
    }
    if let Some(Links { poller, flags }) = *links {
        allow(SYS_sendto, &[(3, Eq, flags)])?;
        allow(SYS_recvfrom, &[(3, Eq, flags)])?;
        for call in [SYS_epoll_ctl, SYS_epoll_pwait, SYS_epoll_pwait2] {
            allow(call, &[(0, Eq, poller)])?;
        }
    }
    // What `abort` and a stack overflow need to end the process in the usual way.
    allow(SYS_tgkill, &[(0, Eq, std::process::id().cast_signed()), (2, Eq, SIGABRT)])?;
    allow(SYS_rt_sigaction, &[(0, Ne, SIGSYS)])?;
    allow(SYS_rt_sigprocmask, &[(0, Eq, SIG_UNBLOCK)])?;

    let architecture = std::env::consts::ARCH.try_into()?;
    SeccompFilter::new(rules, SeccompAction::Trap, SeccompAction::Allow, architecture)?.try_into()
}
