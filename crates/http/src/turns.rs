//! Lets requests and replies gather while a thread is busy.
//!
//! A thread that serves each request as it comes is woken for it, and writes it alone to its
//! leader. Each of those costs more than the request itself. So a busy thread naps between turns:
//! nobody has to wake it, and all that a turn has for one leader goes in one write.

use std::cell::Cell;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use tokio::runtime::Builder;

use crate::Api;

/// Far less than a request takes to serve, so callers who each wait for a reply lose little.
const TURN_PER_OPEN_CALL: Duration = Duration::from_micros(8);
const SHORTEST_TURN: Duration = Duration::from_micros(200);
const LONGEST_TURN: Duration = Duration::from_millis(1);
/// Tokio looks at the sockets after so many tasks, even if the turn is not over.
const TASKS_PER_TURN: u32 = 512;

thread_local! {
    static TURN_BEGAN: Cell<Instant> = Cell::new(Instant::now());
    /// The length of all the turns that have ended, without their naps.
    static BUSY: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Paces a runtime whose one thread does nothing but serve `api`.
pub fn take_turns(runtime: &mut Builder, api: Arc<OnceLock<Api>>) {
    runtime.event_interval(TASKS_PER_TURN);
    runtime.on_thread_unpark(|| TURN_BEGAN.set(Instant::now())).on_thread_park(move || {
        let busy = TURN_BEGAN.get().elapsed();
        BUSY.set(BUSY.get() + busy);
        if let Some(turn) = api.get().and_then(|api| turn_for(api.client.open_calls())) {
            std::thread::sleep(turn.saturating_sub(busy));
        }
    });
}

/// How long this thread has had work in all, if it [takes turns](take_turns). Its waits for a core
/// count too, because callers wait with it.
pub fn busy_time() -> Duration {
    BUSY.get() + TURN_BEGAN.get().elapsed()
}

/// The least time from the start of one turn to the start of the next.
fn turn_for(open_calls: usize) -> Option<Duration> {
    let turn = TURN_PER_OPEN_CALL * u32::try_from(open_calls).unwrap_or(u32::MAX);
    (turn >= SHORTEST_TURN).then_some(turn.min(LONGEST_TURN))
}

#[test]
fn a_few_callers_never_wait_and_a_crowd_waits_for_a_bounded_time() {
    assert_eq!(turn_for(16), None);
    assert_eq!(turn_for(usize::MAX), Some(LONGEST_TURN));
}
