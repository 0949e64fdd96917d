//! Lets lookups and effects gather while a worker makes many.
//!
//! Each call and each answer would wake the thread that performs them, which finds its caches cold.
//! Those wakings cost more than the calls do. So a busy thread naps between turns, and nobody has to
//! wake it. A quiet one answers at once.

use std::cell::Cell;
use std::time::{Duration, Instant};

use tokio::runtime::Builder;

/// Callers wait for lookups, so their turns are short, and are worth having only for several.
const LOOKUP_TURN: Duration = Duration::from_micros(500);
const LOOKUPS_PER_TURN: u32 = 4;
/// A turn of effects lasts for this part of the time that the quickest of them has lately taken.
const EFFECT_TURNS_PER_CALL: u32 = 20;
const LONGEST_EFFECT_TURN: Duration = Duration::from_millis(5);
const QUICKEST_COUNTS_FOR: Duration = Duration::from_secs(10);
/// For how many turns a thread must have been busy, and then stays so after the load has gone.
const MEMORY: u32 = 20;

thread_local! {
    static TURN_BEGAN: Cell<Instant> = Cell::new(Instant::now());
    static PACE: Cell<Pace> = Cell::new(Pace::new(Instant::now()));
}

#[derive(Clone, Copy)]
struct Pace {
    /// The least time from the start of a busy thread's turn to the start of the next.
    turn: Duration,
    /// Until then, only a quicker effect changes the turn.
    turn_kept_until: Instant,
    /// Runs ahead of the clock while there is enough work for each turn.
    booked_until: Instant,
}

impl Pace {
    fn new(now: Instant) -> Self {
        Self { turn: LOOKUP_TURN, turn_kept_until: now, booked_until: now }
    }

    fn after_lookups(self, lookups: usize, now: Instant) -> Self {
        self.booking(self.turn / LOOKUPS_PER_TURN * lookups as u32, now)
    }

    fn after_effect(mut self, took: Duration, now: Instant) -> Self {
        let turn = (took / EFFECT_TURNS_PER_CALL).min(LONGEST_EFFECT_TURN);
        if turn <= self.turn || now >= self.turn_kept_until {
            (self.turn, self.turn_kept_until) = (turn, now + QUICKEST_COUNTS_FOR);
        }
        self.booking(self.turn, now)
    }

    fn booking(self, time: Duration, now: Instant) -> Self {
        let booked_until = (self.booked_until.max(now) + time).min(now + 2 * MEMORY * self.turn);
        Self { booked_until, ..self }
    }

    /// `None` unless the thread is busy.
    fn turn(self, now: Instant) -> Option<Duration> {
        (self.booked_until > now + MEMORY * self.turn).then_some(self.turn)
    }
}

/// Paces a runtime's thread by the lookups, or else the effects, that are counted on it.
pub fn take_turns(runtime: &mut Builder) -> &mut Builder {
    runtime.on_thread_unpark(|| TURN_BEGAN.set(Instant::now())).on_thread_park(|| {
        let now = Instant::now();
        if let Some(turn) = PACE.get().turn(now) {
            std::thread::sleep((TURN_BEGAN.get() + turn).saturating_duration_since(now));
        }
    })
}

pub fn count_lookups(lookups: usize) {
    PACE.set(PACE.get().after_lookups(lookups, Instant::now()));
}

pub fn count_effect(began: Instant) {
    let (pace, now) = (PACE.get(), Instant::now());
    PACE.set(pace.after_effect(now - began, now));
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn only_a_steady_crowd_of_lookups_makes_a_thread_busy() {
        let start = Instant::now();
        let is_busy_after = |each_ms, rest| {
            let count = |pace: Pace, ms| pace.after_lookups(each_ms, start + ms * MS);
            (0..1000).fold(Pace::new(start), count).turn(start + 1000 * MS + rest).is_some()
        };
        assert!(!is_busy_after(6, Duration::ZERO));
        assert!(is_busy_after(10, Duration::ZERO));
        assert!(!is_busy_after(1000, MEMORY * LOOKUP_TURN));
    }

    #[test]
    fn effects_gather_only_if_they_are_many_and_all_slow() {
        let start = Instant::now();
        let turn_after = |count: u32, gap_ms, took_ms: fn(u32) -> u32| {
            let at = |nth| start + nth * gap_ms * MS;
            let end = |pace: Pace, nth| pace.after_effect(took_ms(nth) * MS, at(nth));
            (0..count).fold(Pace::new(start), end).turn(at(count))
        };
        assert_eq!(turn_after(1000, 2, |_| 60), Some(3 * MS));
        assert_eq!(turn_after(1000, 2, |_| 30_000), Some(LONGEST_EFFECT_TURN));
        assert_eq!(turn_after(1000, 10, |_| 100), None);
        let one_is_quick = |nth| if nth == 100 { 2 } else { 100 };
        assert_eq!(turn_after(1000, 2, one_is_quick), None);
        assert_eq!(turn_after(6000, 2, one_is_quick), Some(LONGEST_EFFECT_TURN));
    }
}
