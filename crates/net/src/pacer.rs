//! Threads that write busy links when their turn comes. Tokio's timers count whole milliseconds,
//! which is longer than the gap between two writes.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{LazyLock, Once};
use std::time::Instant;

use parking_lot::{Condvar, Mutex, MutexGuard};

use crate::writing::Due;

/// One thread can encrypt and write about what this many cores produce.
const CORES_PER_PACER: usize = 8;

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
}

/// Links are dealt to the pacers in turn.
impl Default for &'static Pacer {
    fn default() -> Self {
        static DEALT: AtomicUsize = AtomicUsize::new(0);
        &PACERS[DEALT.fetch_add(1, Ordering::Relaxed) % PACERS.len()]
    }
}

impl Pacer {
    pub fn write_at(&'static self, at: Instant, link: Due) {
        self.thread.call_once(|| {
            let thread = std::thread::Builder::new().name("link-writer".into());
            thread.spawn(|| self.run()).expect("a process can start one more thread");
        });
        let mut agenda = self.agenda.lock();
        let is_first = agenda.due.first_key_value().is_none_or(|((first, _), _)| at < *first);
        agenda.entered += 1;
        let key = (at, agenda.entered);
        agenda.due.insert(key, link);
        if is_first {
            self.moved.notify_one();
        }
    }

    fn run(&self) {
        let mut agenda = self.agenda.lock();
        loop {
            match agenda.due.first_entry() {
                None => self.moved.wait(&mut agenda),
                Some(first) if first.key().0 > Instant::now() => {
                    let at = first.key().0;
                    self.moved.wait_until(&mut agenda, at);
                }
                Some(first) => {
                    let link = first.remove();
                    MutexGuard::unlocked(&mut agenda, || link.write());
                }
            }
        }
    }
}
