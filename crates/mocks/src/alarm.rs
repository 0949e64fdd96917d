//! A timer that is good to microseconds. Tokio's rounds up to the next millisecond.

use std::io;
use std::time::Instant;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::net::unix::pipe::Receiver;

/// A kernel timer, registered with the Tokio runtime on which it was made.
pub struct Alarm(Receiver);

impl Alarm {
    pub fn new() -> io::Result<Self> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // A timer reads like a pipe, and Tokio's general wrapper for descriptors is unsafe.
        Ok(Self(Receiver::from_owned_fd_unchecked(timer)?))
    }

    /// Never returns before `deadline`.
    pub async fn sleep_until(&mut self, deadline: Instant) {
        while let Some(left) = deadline.checked_duration_since(Instant::now())
            && !left.is_zero()
        {
            // Setting a timer also resets its count, which saves reading it.
            let it_value = Timespec::try_from(left).expect("an Instant's range fits a timespec");
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)
                .expect("the timer is open and the time is valid");
            self.0.readable().await.expect("the runtime outlives its tasks");
            // Clears Tokio's note that it is readable.
            let _ = self.0.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
        }
    }
}
