//! Stops handlers from going around the runtime.
//!
//! A handler runs once for each copy and attempt, so a payout that it made through a socket of its
//! own would be made several times. The threads that run handlers are therefore put under a seccomp
//! [`filter`]. A forbidden system call is not performed: it returns an error, the [`trap`] notes it,
//! and the invocation fails even if the handler ignores that error.
//!
//! This guards against mistakes, and is no sandbox for hostile code. It exists only on Linux.

#[cfg(target_os = "linux")]
mod filter;
#[cfg(target_os = "linux")]
mod trap;

use std::cell::Cell;
use std::os::fd::RawFd;
use std::{fmt, io};

use twinrun_proto::outcome::FORBIDDEN_CALL;

/// The stack of a thread that runs handlers: as much as a program's main thread has.
pub const STACK_BYTES: usize = 8 << 20;

/// The rules for the threads that run handlers.
#[derive(Clone)]
pub struct Boundary {
    #[cfg(target_os = "linux")]
    filter: std::sync::Arc<seccompiler::BpfProgram>,
}

/// What the runtime itself does on a confined thread, between handlers.
#[derive(Default)]
pub struct Exemptions {
    /// The eventfds through which it wakes other threads.
    pub wakers: Vec<RawFd>,
    pub links: Option<Links>,
}

/// How the runtime reads and writes its links to keepers.
pub struct Links {
    /// The epoll set that holds them.
    pub poller: RawFd,
    /// The flags of its `send` and `recv`. No library passes these, so its calls are refused even on
    /// the same sockets.
    pub flags: i32,
}

#[cfg(target_os = "linux")]
impl Boundary {
    pub fn new(exemptions: &Exemptions) -> io::Result<Self> {
        trap::install()?;
        Ok(Self { filter: filter::compile(exemptions).map_err(io::Error::other)?.into() })
    }

    /// Confines the calling thread for the rest of its life.
    pub fn confine(&self) -> io::Result<()> {
        trap::block_other_signals()?;
        seccompiler::apply_filter(&self.filter)
            .map_err(|why| io::Error::other(format!("cannot confine handlers with seccomp: {why}")))
    }
}

#[cfg(not(target_os = "linux"))]
impl Boundary {
    pub fn new(_: &Exemptions) -> io::Result<Self> {
        Ok(Self {})
    }

    pub fn confine(&self) -> io::Result<()> {
        Ok(())
    }
}

thread_local! {
    /// A signal handler writes this, so it must need neither initialization nor a destructor.
    static FIRST_FORBIDDEN: Cell<Option<Forbidden>> = const { Cell::new(None) };
}

/// A system call that was refused, by its name.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Forbidden(&'static str);

impl Forbidden {
    /// The first call that this thread was refused since the last time that this was asked.
    #[inline]
    pub fn take() -> Option<Self> {
        FIRST_FORBIDDEN.take()
    }
}

impl fmt::Display for Forbidden {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let call = self.0;
        let is_any = |starts: &[&str]| starts.iter().any(|start| call.starts_with(start));
        let outside = "use cx.lookup to read from outside, and cx.effect to change it";
        write!(f, "{FORBIDDEN_CALL}{call}, which every copy would repeat. ")?;
        if is_any(&["clone", "fork", "vfork", "exec", "pipe"]) {
            write!(f, "Instead of a thread, use cx.thread. Instead of a process, {outside}")
        } else if is_any(&["socket", "connect", "bind", "listen", "accept", "send", "recv"]) {
            write!(f, "Instead of a socket, {outside}")
        } else {
            write!(f, "Instead of changing a file or using another system resource, {outside}. ")?;
            f.write_str("Log to standard error")
        }
    }
}
