//! The timer that makes the main thread look at the handlers' threads.
//!
//! A handler's thread sets it before its runs and clears it after them. That costs far less than
//! waking the main thread would, which therefore sleeps for as long as runs are quick.

use std::io;
use std::os::fd::{AsRawFd, OwnedFd, RawFd};
use std::time::Duration;

use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};
use tokio::net::unix::pipe::Receiver;
use twinrun_proto::Moment;

/// Half of the least time that a keeper waits for a pong.
const LOOK_AFTER: Duration = Duration::from_micros(1500);

pub struct Lookout {
    timer: OwnedFd,
    /// `None` while the timer is not set.
    due: Option<Moment>,
}

/// The main thread's end of a [`Lookout`].
pub struct Summons(Receiver);

impl Lookout {
    /// The summons belongs to the current runtime.
    pub fn new() -> io::Result<(Self, Summons)> {
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        // A timer reads like a pipe, and Tokio's general wrapper for descriptors is unsafe.
        let summons = Summons(Receiver::from_owned_fd_unchecked(timer.try_clone()?)?);
        Ok((Self { timer, due: None }, summons))
    }

    pub fn descriptor(&self) -> RawFd {
        self.timer.as_raw_fd()
    }

    pub fn is_set(&self) -> bool {
        self.due.is_some()
    }

    /// For the main thread, once it has looked. Setting the timer withdraws a summons that is unanswered.
    pub fn renew(&mut self, now: Moment) {
        if self.due.is_none_or(|due| due <= now) {
            self.postpone(now);
        }
    }

    pub fn postpone(&mut self, now: Moment) {
        self.due = Some(now + LOOK_AFTER);
        self.set(LOOK_AFTER);
    }

    pub fn clear(&mut self) {
        if self.due.take().is_some() {
            self.set(Duration::ZERO);
        }
    }

    fn set(&self, after: Duration) {
        let it_value = Timespec::try_from(after).expect("it is short");
        let once = Itimerspec { it_value, it_interval: Timespec::default() };
        timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once).expect("the timer is open");
    }
}

impl Summons {
    pub async fn wait(&self) {
        self.0.readable().await.expect("the runtime outlives its tasks");
        // Setting the timer again resets its count, so only Tokio's note of it has to be cleared.
        let _ = self.0.try_io(|| Err::<(), _>(io::ErrorKind::WouldBlock.into()));
    }
}
