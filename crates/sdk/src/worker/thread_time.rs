//! What the kernel knows of how one of this process's threads spends its time.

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
    use procfs::FromRead;

    let stat = procfs::process::Stat::from_file(format!("/proc/self/task/{thread}/stat")).ok()?;
    let ms = (stat.utime + stat.stime) * 1000 / procfs::ticks_per_second();
    (stat.state == 'R').then(|| Duration::from_millis(ms))
}

#[cfg(not(target_os = "linux"))]
pub fn current_thread() -> i32 {
    0
}

#[cfg(not(target_os = "linux"))]
pub fn used_if_runnable(_: i32) -> Option<Duration> {
    None
}
