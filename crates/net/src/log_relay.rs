//! Keeps the reader of a node's log, such as journald or a container runtime, from blocking the node.
//!
//! Standard error is replaced by a pipe of the process's own. One thread empties that pipe into a
//! bounded backlog, and another writes the backlog to the real standard error. So panics, a handler's
//! prints and a program's own logger are covered too, and no writer takes a lock that a crashed handler
//! could keep.

#![allow(unsafe_code, reason = "hooks for exits and fatal signals cannot be installed without it")]

use std::collections::VecDeque;
use std::ffi::c_int;
use std::io::{self, IsTerminal, PipeReader, Read, stderr, stdout};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;
use std::{mem, ptr, thread};

use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FileType, fstat};
use rustix::io::{Errno, ioctl_fionread};
use rustix::stdio;

const BACKLOG_BYTES: usize = 1 << 20;
const PIPE_BYTES: usize = 64 << 10;
/// An ending process waits for the reader for this many ticks.
const FLUSH_TICKS: u32 = 400;
const TICK: Duration = Duration::from_millis(5);
const FATAL_SIGNALS: [c_int; 5] =
    [libc::SIGABRT, libc::SIGBUS, libc::SIGFPE, libc::SIGILL, libc::SIGSEGV];

static RELAY: OnceLock<Relay> = OnceLock::new();
static EARLIER_ACTIONS: OnceLock<[(c_int, libc::sigaction); 5]> = OnceLock::new();

struct Relay {
    real_log: OwnedFd,
    includes_stdout: bool,
    backlog: Mutex<Backlog>,
    has_news: Condvar,
    /// How many reads of the pipe have begun, and how many of them have been passed on. A signal
    /// handler compares these, as it cannot lock the backlog.
    reads_begun: AtomicU64,
    reads_written: AtomicU64,
}

/// Does nothing if the log is a file, which has no reader to wait for.
pub fn start() -> io::Result<()> {
    let log = fstat(stderr())?;
    let kind = FileType::from_raw_mode(log.st_mode);
    let has_reader = matches!(kind, FileType::Fifo | FileType::Socket) || stderr().is_terminal();
    if !has_reader || RELAY.get().is_some() {
        return Ok(());
    }
    let real_log = stderr().as_fd().try_clone_to_owned()?;
    let (reader, writer) = io::pipe()?;
    let relay = RELAY.get_or_init(|| Relay {
        real_log,
        includes_stdout: fstat(stdout())
            .is_ok_and(|out| (out.st_dev, out.st_ino) == (log.st_dev, log.st_ino)),
        backlog: Mutex::new(Backlog::new(BACKLOG_BYTES)),
        has_news: Condvar::new(),
        reads_begun: 0.into(),
        reads_written: 0.into(),
    });
    thread::Builder::new().name("log intake".into()).spawn(|| relay.take_in(reader))?;
    thread::Builder::new().name("log output".into()).spawn(|| relay.write_out())?;
    flush_when_the_process_ends();
    relay.redirect_to(writer)
}

/// Waits until the reader has been given all that was logged, or for two seconds. Call it before
/// `_exit`, and in a handler for a fatal signal. It takes no lock and allocates nothing.
pub extern "C" fn flush() {
    let Some(relay) = RELAY.get() else { return };
    for _ in 0..FLUSH_TICKS {
        // In this order, bytes that move on between two of the readings are still seen.
        let written = relay.reads_written.load(SeqCst);
        let unread = ioctl_fionread(stdio::stderr()).unwrap_or(0);
        if unread == 0 && relay.reads_begun.load(SeqCst) == written {
            return;
        }
        thread::sleep(TICK);
    }
}

/// Flushes, and puts the real log back. Call it before `exec`, which ends the relay's threads.
pub fn stop() {
    flush();
    if let Some(relay) = RELAY.get() {
        _ = relay.redirect_to(&relay.real_log);
    }
}

/// How many lines this process has dropped because their reader was too far behind.
pub fn dropped_lines() -> u64 {
    RELAY.get().map_or(0, |relay| relay.backlog.lock().dropped_lines)
}

impl Relay {
    fn redirect_to(&self, target: impl AsFd) -> io::Result<()> {
        if self.includes_stdout {
            stdio::dup2_stdout(&target)?;
        }
        Ok(stdio::dup2_stderr(&target)?)
    }

    fn take_in(&self, mut pipe: PipeReader) {
        let mut buffer = [0; PIPE_BYTES];
        loop {
            await_ready(&pipe, PollFlags::IN);
            self.reads_begun.fetch_add(1, SeqCst);
            let length = pipe.read(&mut buffer).ok();
            self.backlog.lock().push(&buffer[..length.unwrap_or(0)]);
            self.has_news.notify_one();
            if length == Some(0) {
                return;
            }
        }
    }

    fn write_out(&self) {
        let (mut batch, mut reported) = (Vec::with_capacity(BACKLOG_BYTES), 0);
        let mut is_mid_line = false;
        loop {
            let mut backlog = self.backlog.lock();
            self.has_news
                .wait_while(&mut backlog, |it| it.reads == self.reads_written.load(SeqCst));
            batch.clear();
            batch.extend(backlog.bytes.drain(..));
            let (reads, dropped) = (backlog.reads, backlog.dropped_lines);
            drop(backlog);

            if dropped > mem::replace(&mut reported, dropped) {
                if is_mid_line {
                    self.write(b"\n");
                }
                // This line joins the backlog and may be dropped too, so it gives the running total.
                tracing::error!(
                    total = dropped,
                    "dropped lines of this log, as its reader fell behind"
                );
            }
            self.write(&batch);
            is_mid_line = batch.last().is_some_and(|last| *last != b'\n');
            self.reads_written.store(reads, SeqCst);
        }
    }

    fn write(&self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            match rustix::io::write(&self.real_log, bytes) {
                Ok(written) => bytes = &bytes[written..],
                Err(Errno::INTR | Errno::AGAIN) => await_ready(&self.real_log, PollFlags::OUT),
                // The reader is gone, so there is nobody to tell.
                Err(_) => return,
            }
        }
    }
}

fn await_ready(descriptor: &impl AsFd, event: PollFlags) {
    while poll(&mut [PollFd::new(descriptor, event)], None) == Err(Errno::INTR) {}
}

/// What the reader has yet to take. The oldest lines make way, as the last ones explain an exit.
struct Backlog {
    bytes: VecDeque<u8>,
    limit: usize,
    reads: u64,
    dropped_lines: u64,
}

impl Backlog {
    /// It never grows, because a crashed handler may hold the allocator's lock.
    fn new(limit: usize) -> Self {
        Self {
            bytes: VecDeque::with_capacity(limit + PIPE_BYTES),
            limit,
            reads: 0,
            dropped_lines: 0,
        }
    }

    fn push(&mut self, read: &[u8]) {
        self.reads += 1;
        self.bytes.extend(read);
        while self.bytes.len() > self.limit {
            let end = self.bytes.iter().position(|byte| *byte == b'\n');
            self.bytes.drain(..end.map_or(self.bytes.len(), |end| end + 1));
            self.dropped_lines += 1;
        }
    }
}

fn flush_when_the_process_ends() {
    // SAFETY: all zeros is a valid `sigaction`, and both hooks make only async-signal-safe calls.
    unsafe {
        libc::atexit(flush);
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = flush_and_die as *const () as usize;
        // A thread that overflowed its stack has only the alternate one that Rust gave it.
        action.sa_flags = libc::SA_ONSTACK | libc::SA_RESETHAND;
        _ = EARLIER_ACTIONS.set(FATAL_SIGNALS.map(|signal| {
            let mut earlier = mem::zeroed();
            libc::sigaction(signal, &action, &mut earlier);
            (signal, earlier)
        }));
    }
}

extern "C" fn flush_and_die(signal: c_int) {
    flush();
    let mut actions = EARLIER_ACTIONS.get().into_iter().flatten();
    let Some((_, earlier)) = actions.find(|(it, _)| *it == signal) else { return };
    // SAFETY: both calls are async-signal-safe, and the kernel gave us that action.
    unsafe {
        libc::sigaction(signal, earlier, ptr::null_mut());
        // Rust's handler for stack overflows needs the real fault, which recurs once this returns.
        if earlier.sa_sigaction == libc::SIG_DFL {
            libc::raise(signal);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{BufRead, BufReader};
    use std::process::{Command, Stdio};

    use super::*;

    const LINES: usize = 5000;
    const ENDING: &str = "TWINRUN_TEST_ENDING";

    fn flood_and_end(ending: &str) -> ! {
        crate::logging::init();
        start().unwrap();
        let filler = "x".repeat(1000);
        (0..LINES).for_each(|_| eprintln!("{filler}"));
        println!("flooded");
        eprintln!("the last words");
        if ending == "abort" {
            let none = rustix::process::Rlimit { current: Some(0), maximum: Some(0) };
            rustix::process::setrlimit(rustix::process::Resource::Core, none).unwrap();
            std::process::abort();
        }
        std::process::exit(1)
    }

    #[test]
    fn a_stalled_reader_blocks_nothing_and_then_gets_a_count_and_the_last_lines() {
        if let Ok(ending) = std::env::var(ENDING) {
            flood_and_end(&ending);
        }
        for (ending, code) in [("exit", Some(1)), ("abort", None)] {
            let mut command = Command::new(std::env::current_exe().unwrap());
            command.args(["a_stalled_reader_blocks_nothing", "--nocapture"]).env(ENDING, ending);
            command.env_remove("TWINRUN_LOG").env_remove("TWINRUN_LOG_FORMAT");
            let mut child = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
            let mut said = BufReader::new(child.stdout.take().unwrap()).lines();
            assert!(said.any(|line| line.unwrap().ends_with("flooded")));

            let ended = child.wait_with_output().unwrap();
            let log = String::from_utf8(ended.stderr).unwrap();
            assert!(log.contains("the last words"), "{ending}");
            let (_, count) = log.lines().rev().find_map(|line| line.split_once("total=")).unwrap();
            let total = count.parse::<usize>().unwrap() + log.matches(&"x".repeat(1000)).count();
            // Each full backlog may add a dropped notice, and a line that lost only its end.
            let surplus = 2 * (LINES * 1001).div_ceil(BACKLOG_BYTES);
            assert!((LINES..=LINES + surplus).contains(&total), "{total}");
            assert_eq!(ended.status.code(), code);
        }
    }
}
