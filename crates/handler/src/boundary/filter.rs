//! The system calls that a handler's thread may make. Any other raises SIGSYS.

use std::collections::BTreeMap;
use std::os::fd::RawFd;

use libc::*;
use seccompiler::SeccompCmpOp::{Eq, MaskedEq, Ne};
use seccompiler::{
    BackendError, BpfProgram, SeccompAction, SeccompCmpArgLen, SeccompCmpOp, SeccompCondition,
    SeccompFilter, SeccompRule,
};

/// None of these reaches outside the process.
#[rustfmt::skip]
const ALWAYS: &[c_long] = &[
    // Allocating.
    SYS_brk, SYS_get_mempolicy, SYS_madvise, SYS_mbind, SYS_mlock, SYS_mprotect, SYS_mremap,
    SYS_munlock, SYS_munmap, SYS_prctl,
    // Locks and waiting.
    SYS_clock_nanosleep, SYS_futex, SYS_membarrier, SYS_nanosleep, SYS_restart_syscall,
    SYS_sched_yield,
    // Readings that allocators, hash maps, loggers and panics take. If a handler passes one on,
    // its copies differ, and that is caught by comparing them.
    SYS_clock_getres, SYS_clock_gettime, SYS_getcpu, SYS_getcwd, SYS_getpid, SYS_getrandom,
    SYS_getrusage, SYS_gettid, SYS_gettimeofday, SYS_sched_getaffinity, SYS_sysinfo, SYS_uname,
    // Returning from a signal, and ending.
    SYS_exit, SYS_exit_group, SYS_rt_sigreturn, SYS_sigaltstack,
];

pub(super) fn compile(wakers: &[RawFd]) -> Result<BpfProgram, BackendError> {
    let mut rules: BTreeMap<_, _> = ALWAYS.iter().map(|call| (*call, Vec::new())).collect();
    let mut allow = |call, conditions: &[(u8, SeccompCmpOp, c_int)]| {
        let conditions = conditions.iter().cloned().map(|(argument, comparison, value)| {
            SeccompCondition::new(argument, SeccompCmpArgLen::Dword, comparison, value as u64)
        });
        let rule = SeccompRule::new(conditions.collect::<Result<_, _>>()?)?;
        rules.entry(call).or_default().push(rule);
        Ok::<_, BackendError>(())
    };

    allow(SYS_mmap, &[(3, MaskedEq(MAP_ANONYMOUS as u64), MAP_ANONYMOUS)])?;
    for log in [STDOUT_FILENO, STDERR_FILENO] {
        allow(SYS_write, &[(0, Eq, log)])?;
        allow(SYS_writev, &[(0, Eq, log)])?;
        // Loggers ask whether they write to a terminal, and C's `printf` how to buffer.
        allow(SYS_ioctl, &[(0, Eq, log)])?;
        allow(SYS_fstat, &[(0, Eq, log)])?;
        allow(SYS_newfstatat, &[(0, Eq, log)])?;
    }
    for waker in wakers {
        allow(SYS_write, &[(0, Eq, *waker), (2, Eq, size_of::<u64>() as c_int)])?;
    }
    // What `abort` and a stack overflow need to end the process in the usual way.
    allow(SYS_tgkill, &[(0, Eq, std::process::id().cast_signed()), (2, Eq, SIGABRT)])?;
    allow(SYS_rt_sigaction, &[(0, Ne, SIGSYS)])?;
    allow(SYS_rt_sigprocmask, &[(0, Eq, SIG_UNBLOCK)])?;

    let architecture = std::env::consts::ARCH.try_into()?;
    SeccompFilter::new(rules, SeccompAction::Trap, SeccompAction::Allow, architecture)?.try_into()
}
