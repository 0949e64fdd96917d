//! Lets one thread read and write the links for all lanes.
//!
//! Sockets, TLS and the waking of other threads are a quarter of a leading lane's work, and the only part
//! that needs none of its data. So while lanes are busy and the keeper has a core to spare, the listener
//! *carries* the links: it polls them, and writes what the lanes have queued. What several lanes have
//! for one peer then leaves in one write.
//!
//! Nothing depends on it. As soon as a round of its takes long, the lanes serve the links themselves.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A carrier whose round began longer ago has lost its core, or has more links than it can serve.
const LONGEST_ROUND: Duration = Duration::from_micros(400);

/// Each `D` is a duty to write a link.
pub(super) struct Carrier<D> {
    /// `None` while no thread carries.
    duties: Mutex<Option<Vec<D>>>,
    /// In microseconds since `made`.
    trusted_until: AtomicU64,
    made: Instant,
}

impl<D> Carrier<D> {
    pub fn new(now: Instant) -> Self {
        Self { duties: Mutex::default(), trusted_until: AtomicU64::new(0), made: now }
    }

    pub fn keeps_up(&self, now: Instant) -> bool {
        self.micros(now) < self.trusted_until.load(Relaxed)
    }

    /// Takes all of `duties`, or leaves them all to the caller.
    pub fn accept(&self, now: Instant, duties: &mut Vec<D>) {
        if !duties.is_empty()
            && self.keeps_up(now)
            && let Some(accepted) = &mut *self.duties.lock()
        {
            accepted.append(duties);
        }
    }

    /// For the carrying thread, which must do the duties and come again, or else [stop](Self::stop).
    pub fn begin_round(&self, now: Instant, duties: &mut Vec<D>) {
        duties.append(self.duties.lock().get_or_insert_default());
        self.trusted_until.store(self.micros(now + LONGEST_ROUND), Relaxed);
    }

    /// For a lane that finds the carrier behind.
    pub fn relieve(&self) -> Vec<D> {
        self.duties.lock().as_mut().map(std::mem::take).unwrap_or_default()
    }

    /// Returns the last duties.
    pub fn stop(&self) -> Vec<D> {
        self.trusted_until.store(0, Relaxed);
        self.duties.lock().take().unwrap_or_default()
    }

    fn micros(&self, time: Instant) -> u64 {
        time.saturating_duration_since(self.made).as_micros() as u64
    }
}

#[test]
fn each_duty_falls_to_one_thread_and_none_to_a_carrier_that_is_absent_or_behind() {
    let start = Instant::now();
    let (carrier, late) = (Carrier::new(start), start + LONGEST_ROUND);
    let left_of = |now, duty| {
        let mut duties = vec![duty];
        carrier.accept(now, &mut duties);
        duties
    };
    let round = |now| {
        let mut duties = Vec::new();
        carrier.begin_round(now, &mut duties);
        duties
    };
    assert_eq!(left_of(start, 1), [1]);
    assert!(round(start).is_empty() && left_of(start, 2).is_empty());
    assert_eq!(left_of(late, 3), [3]);
    assert_eq!(carrier.relieve(), [2]);
    assert!(round(late).is_empty() && left_of(late, 4).is_empty());
    assert_eq!(round(late), [4]);
    assert!(left_of(late, 5).is_empty());
    assert_eq!(carrier.stop(), [5]);
    assert_eq!(left_of(late, 6), [6]);
}
