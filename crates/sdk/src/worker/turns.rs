//! Lets lookups gather while a worker makes many.
//!
//! Each lookup and each answer would wake the thread that performs them, and it would wake a handler
//! thread for each answer. Those wakings cost more than cheap handlers do. So a busy thread naps
//! between turns, and nobody has to wake it. A quiet one answers at once.

use std::cell::Cell;
use std::time::{Duration, Instant};

use tokio::runtime::Builder;

/// The least time from the start of a busy thread's turn to the start of the next.
const TURN: Duration = Duration::from_micros(500);
/// A thread is busy while lookups come faster than this, so that a turn has several.
const BUSY_PACE: Duration = Duration::from_micros(125);
/// How long it must have been so, and how long it then stays busy after the load has gone.
const MEMORY: Duration = Duration::from_millis(10);

thread_local! {
    static TURN_BEGAN: Cell<Instant> = Cell::new(Instant::now());
    static PACE: Cell<Pace> = Cell::new(Pace(Instant::now()));
}

/// Runs ahead of the clock while lookups come faster than [`BUSY_PACE`].
#[derive(Clone, Copy)]
struct Pace(Instant);

impl Pace {
    fn after(self, lookups: usize, now: Instant) -> Self {
        Self((self.0.max(now) + BUSY_PACE * lookups as u32).min(now + 2 * MEMORY))
    }

    fn is_busy(self, now: Instant) -> bool {
        self.0 > now + MEMORY
    }
}

/// Paces a runtime's thread by the lookups that are counted on it.
pub fn take_turns(runtime: &mut Builder) -> &mut Builder {
    runtime.on_thread_unpark(|| TURN_BEGAN.set(Instant::now())).on_thread_park(|| {
        let now = Instant::now();
        if PACE.get().is_busy(now) {
            std::thread::sleep((TURN_BEGAN.get() + TURN).saturating_duration_since(now));
        }
    })
}

pub fn count_lookups(lookups: usize) {
    PACE.set(PACE.get().after(lookups, Instant::now()));
}

#[test]
fn only_a_steady_crowd_of_lookups_makes_a_thread_busy() {
    let start = Instant::now();
    let is_busy_after = |each_ms, rest| {
        let at = |ms| start + Duration::from_millis(ms);
        let pace = (0..1000).fold(Pace(start), |pace, ms| pace.after(each_ms, at(ms)));
        pace.is_busy(at(1000) + rest)
    };
    assert!(!is_busy_after(6, Duration::ZERO));
    assert!(is_busy_after(10, Duration::ZERO));
    assert!(!is_busy_after(1000, MEMORY));
}
