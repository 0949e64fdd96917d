//! Restarts a worker that is stuck behind a lock which a stopped handler holds.
//!
//! A thread may crash inside the allocator, or hang while it prints. It keeps those locks for good,
//! and the main thread may need them before it can restart the process. So one thread stands by that
//! takes no lock and allocates nothing. It acts only if the main thread stops after a handler has.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread::{self, Thread};
use std::time::Duration;

use twinrun_proto::incident::{Harm, Suspect};

use super::crashes;
use super::program::Restart;

/// Time is counted in ticks, so that a process which was paused does not look stuck.
const TICK: Duration = Duration::from_millis(100);
const STUCK_AFTER_TICKS: u32 = 30;

static THREAD: OnceLock<Thread> = OnceLock::new();
static IS_ARMED: AtomicBool = AtomicBool::new(false);
static CULPRIT: [AtomicU64; 2] = [const { AtomicU64::new(0) }; 2];
static HAS_CRASHED: AtomicBool = AtomicBool::new(false);
static MAIN_HAS_RUN: AtomicBool = AtomicBool::new(false);

/// Call it on a thread that is not confined, as the new one must be able to execute a program.
pub fn start() -> std::io::Result<()> {
    let mut restart = Restart::prepare()?;
    let standing_by = thread::Builder::new().name("last resort".into()).spawn(move || {
        await_stuck_main_thread();
        let harm = if HAS_CRASHED.load(SeqCst) { Harm::Crashed } else { Harm::Hung };
        let culprit = Suspect::from_words(CULPRIT.each_ref().map(|word| word.load(SeqCst)));
        drop(restart.execute(Some((culprit, harm))));
        crashes::exit_with(1)
    })?;
    THREAD.get_or_init(|| standing_by.thread().clone());
    Ok(())
}

/// This request has stopped a thread. The first one to do so is named. A signal handler may call it.
pub fn arm(culprit: Suspect, harm: Harm) {
    let [request, state] = culprit.to_words();
    if CULPRIT[0].compare_exchange(0, request, SeqCst, SeqCst).is_ok() {
        CULPRIT[1].store(state, SeqCst);
        HAS_CRASHED.store(harm == Harm::Crashed, SeqCst);
    }
    IS_ARMED.store(true, SeqCst);
    THREAD.get().inspect(|thread| thread.unpark());
}

pub fn is_armed() -> bool {
    IS_ARMED.load(SeqCst)
}

/// The main thread still runs, and will end the process in good order.
pub fn put_off() {
    MAIN_HAS_RUN.store(true, SeqCst);
}

fn await_stuck_main_thread() {
    while !is_armed() {
        thread::park();
    }
    let mut still_for = 0;
    while still_for < STUCK_AFTER_TICKS {
        thread::sleep(TICK);
        still_for = if MAIN_HAS_RUN.swap(false, SeqCst) { 0 } else { still_for + 1 };
    }
}
