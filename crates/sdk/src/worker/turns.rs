//! Lets messages gather while a worker is busy.
//!
//! Dispatches, lookups' answers and finished runs would each wake the thread that serves the sockets,
//! and it would wake a handler thread for each. Those wakings cost more than cheap handlers do. So a
//! busy worker naps between turns, and nobody has to wake it. A quiet one answers at once.

use std::cell::Cell;
use std::time::{Duration, Instant};

use tokio::runtime::Builder;

/// The least time from the start of a busy worker's turn to the start of the next.
const TURN: Duration = Duration::from_micros(500);
/// A worker is busy while runs come faster than this, so that a turn has several.
const BUSY_PACE: Duration = Duration::from_micros(125);
/// How long it must have been so, and how long it then stays busy after the load has gone.
const MEMORY: Duration = Duration::from_millis(10);

thread_local! {
    static TURN_BEGAN: Cell<Instant> = Cell::new(Instant::now());
    static PACE: Cell<Pace> = Cell::new(Pace(Instant::now()));
}

/// Runs ahead of the clock while runs come faster than [`BUSY_PACE`].
#[derive(Clone, Copy)]
struct Pace(Instant);

impl Pace {
    fn after(self, runs: usize, now: Instant) -> Self {
        Self((self.0.max(now) + BUSY_PACE * runs as u32).min(now + 2 * MEMORY))
    }

    fn is_busy(self, now: Instant) -> bool {
        self.0 > now + MEMORY
    }
}

/// Paces a runtime's thread by the runs that are counted on it.
pub fn take_turns(runtime: &mut Builder) -> &mut Builder {
    runtime.on_thread_unpark(|| TURN_BEGAN.set(Instant::now())).on_thread_park(|| {
        let now = Instant::now();
        if PACE.get().is_busy(now) {
            std::thread::sleep((TURN_BEGAN.get() + TURN).saturating_duration_since(now));
        }
    })
}

pub fn count_runs(runs: usize) {
    PACE.set(PACE.get().after(runs, Instant::now()));
}

#[test]
fn only_a_steady_crowd_of_runs_makes_a_worker_busy() {
    let start = Instant::now();
    let is_busy_after = |runs_each_ms, rest| {
        let at = |ms| start + Duration::from_millis(ms);
        let pace = (0..1000).fold(Pace(start), |pace, ms| pace.after(runs_each_ms, at(ms)));
        pace.is_busy(at(1000) + rest)
    };
    assert!(!is_busy_after(6, Duration::ZERO));
    assert!(is_busy_after(10, Duration::ZERO));
    assert!(!is_busy_after(1000, MEMORY));
}
