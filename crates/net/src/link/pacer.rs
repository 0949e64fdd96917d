//! Writes busy links when their gaps are over. Tokio's timers count whole milliseconds, which is
//! longer than a gap, so this has threads of its own.
//!
//! Threads that are awake anyway may do that writing first, with [`write_due_links`]. While they do,
//! a pacer's thread only makes sure that no link is forgotten.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{LazyLock, Once};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex, MutexGuard};

use super::writing::Due;

/// One thread can encrypt and write about what this many cores produce.
const CORES_PER_PACER: usize = 8;
/// How long a link that is due is left to the threads that have lately helped.
const LEFT_TO_HELPERS: Duration = Duration::from_micros(500);

static PACERS: LazyLock<Vec<Pacer>> = LazyLock::new(|| {
    let pacer = |_| Pacer { agenda: Mutex::default(), moved: Condvar::new(), thread: Once::new() };
    (0..crate::cores().div_ceil(CORES_PER_PACER)).map(pacer).collect()
});

pub(crate) struct Pacer {
    agenda: Mutex<Agenda>,
    moved: Condvar,
    /// A process whose links are never busy starts no thread.
    thread: Once,
}

#[derive(Default)]
struct Agenda {
    /// The number keeps apart two links that are due at one instant.
    due: BTreeMap<(Instant, u64), Due>,
    entered: u64,
    /// Another thread has looked for due links since the pacer's own last did.
    is_helped: bool,
    /// When the pacer's thread will next look by itself.
    wakes_at: Option<Instant>,
}

/// Links are dealt to the pacers in turn.
impl Default for &'static Pacer {
    fn default() -> Self {
        static DEALT: AtomicUsize = AtomicUsize::new(0);
        &PACERS[DEALT.fetch_add(1, Ordering::Relaxed) % PACERS.len()]
    }
}

/// Writes every link of this process whose gap is over.
pub fn write_due_links() {
    for pacer in PACERS.iter() {
        let mut agenda = pacer.agenda.lock();
        agenda.is_helped = true;
        write_due(&mut agenda);
    }
}

impl Pacer {
    pub fn write_at(&'static self, at: Instant, link: Due) {
        self.thread.call_once(|| {
            let thread = std::thread::Builder::new().name("link-writer".into());
            thread.spawn(|| self.run()).expect("a process can start one more thread");
        });
        let mut agenda = self.agenda.lock();
        agenda.entered += 1;
        let key = (at, agenda.entered);
        agenda.due.insert(key, link);
        if agenda.wakes_at.is_none_or(|wakes_at| agenda.latest_for(at) < wakes_at) {
            self.moved.notify_one();
        }
    }

    fn run(&self) {
        let mut agenda = self.agenda.lock();
        let mut entered = 0;
        loop {
            write_due(&mut agenda);
            agenda.wakes_at = agenda.due.keys().next().map(|(at, _)| agenda.latest_for(*at));
            let was_helped = std::mem::take(&mut agenda.is_helped);
            // With helpers the agenda is often empty for a moment, and each link would wake this thread.
            let was_used = std::mem::replace(&mut entered, agenda.entered) != agenda.entered;
            let idle = (was_helped && was_used).then(|| Instant::now() + 2 * LEFT_TO_HELPERS);
            agenda.wakes_at = agenda.wakes_at.or(idle);
            match agenda.wakes_at {
                Some(at) => _ = self.moved.wait_until(&mut agenda, at),
                None => self.moved.wait(&mut agenda),
            }
        }
    }
}

impl Agenda {
    fn latest_for(&self, due: Instant) -> Instant {
        if self.is_helped { due + LEFT_TO_HELPERS } else { due }
    }
}

/// Links that fall due meanwhile are left, so that a caller with other work gets back to it.
fn write_due(agenda: &mut MutexGuard<Agenda>) {
    let now = Instant::now();
    while let Some(first) = agenda.due.first_entry().filter(|first| first.key().0 <= now) {
        let link = first.remove();
        MutexGuard::unlocked(agenda, || link.write());
    }
}
