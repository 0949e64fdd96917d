//! What the kernel knows of one of this process's threads: its time, the memory that it touches, and
//! the lock that it waits for.

use std::time::Duration;

/// The kernel's ID of the calling thread.
#[cfg(target_os = "linux")]
pub fn current_thread() -> i32 {
    thread_local!(static ID: i32 = rustix::thread::gettid().as_raw_pid());
    ID.with(|id| *id)
}

/// The processor time that a thread has used so far, or `None` unless it wants a core right now.
#[cfg(target_os = "linux")]
pub fn used_if_runnable(thread: i32) -> Option<Duration> {
    stat(thread).filter(|stat| stat.state == 'R').and_then(|_| used(thread))
}

/// The processor time that a thread has used so far. The times in `/proc` count only whole ticks of 10 ms.
#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "rustix has no clock for another thread")]
pub fn used(thread: i32) -> Option<Duration> {
    // This is the kernel's encoding, which `pthread_getcpuclockid` gives too.
    const THREAD_SCHEDULING_CLOCK: i32 = 6;
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: the pointer is valid, and a clock that does not exist gives an error.
    let status = unsafe { libc::clock_gettime(!thread << 3 | THREAD_SCHEDULING_CLOCK, &mut time) };
    (status == 0).then(|| Duration::new(time.tv_sec as u64, time.tv_nsec as u32))
}

/// The fresh memory that a thread has touched so far. A huge page counts as an ordinary one.
#[cfg(target_os = "linux")]
pub fn bytes_touched(thread: i32) -> Option<usize> {
    (stat(thread)?.minflt * procfs::page_size()).try_into().ok()
}

/// The address of the lock on which a thread is blocked.
#[cfg(target_os = "linux")]
pub fn awaited_lock(thread: i32) -> Option<u64> {
    use procfs::process::Syscall;

    match procfs::FromRead::from_file(format!("/proc/self/task/{thread}/syscall")).ok()? {
        Syscall::Blocked { syscall_number: libc::SYS_futex, argument_registers, .. } => {
            Some(argument_registers[0])
        }
        _ => None,
    }
}

#[cfg(target_os = "linux")]
fn stat(thread: i32) -> Option<procfs::process::Stat> {
    procfs::FromRead::from_file(format!("/proc/self/task/{thread}/stat")).ok()
}

#[cfg(not(target_os = "linux"))]
pub fn awaited_lock(_: i32) -> Option<u64> {
    None
}

#[cfg(not(target_os = "linux"))]
pub fn bytes_touched(_: i32) -> Option<usize> {
    None
}

#[cfg(not(target_os = "linux"))]
pub fn current_thread() -> i32 {
    0
}

#[cfg(not(target_os = "linux"))]
pub fn used(_: i32) -> Option<Duration> {
    None
}

#[cfg(not(target_os = "linux"))]
pub fn used_if_runnable(_: i32) -> Option<Duration> {
    None
}
