//! What the kernel knows of one of this process's threads: its time, and the memory that it touches.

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
    let stat = stat(thread)?;
    let ms = (stat.utime + stat.stime) * 1000 / procfs::ticks_per_second();
    (stat.state == 'R').then(|| Duration::from_millis(ms))
}

/// The fresh memory that a thread has touched so far. A huge page counts as an ordinary one.
#[cfg(target_os = "linux")]
pub fn bytes_touched(thread: i32) -> Option<usize> {
    (stat(thread)?.minflt * procfs::page_size()).try_into().ok()
}

#[cfg(target_os = "linux")]
fn stat(thread: i32) -> Option<procfs::process::Stat> {
    procfs::FromRead::from_file(format!("/proc/self/task/{thread}/stat")).ok()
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
pub fn used_if_runnable(_: i32) -> Option<Duration> {
    None
}
