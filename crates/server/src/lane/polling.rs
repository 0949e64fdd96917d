//! Decides how many lanes may poll for their mail, in place of sleeping.
//!
//! A thread that sleeps is slow to wake, and kernels in virtual machines tend to wake it on a core that
//! is busy already. One that polls keeps its core and its caches. That pays only while the keeper has
//! cores to spare, so it ends beside other busy programs, and under a quota.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use twinrun_cores::{Cores, time_used};

const REVIEW_EVERY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Polling {
    most: AtomicUsize,
    current: AtomicUsize,
}

pub(super) struct Permit<'a>(&'a Polling);

#[derive(Clone)]
struct Reading {
    at: Instant,
    cores: Cores,
    /// How much of their time other programs have left so far.
    left: Duration,
}

impl Polling {
    pub fn permit(&self) -> Option<Permit<'_>> {
        let one_more = |current| (current < self.most.load(Relaxed)).then_some(current + 1);
        self.current.try_update(Relaxed, Relaxed, one_more).ok().map(|_| Permit(self))
    }

    pub async fn follow_machine(self: Arc<Self>) {
        let mut last = Reading::take();
        loop {
            tokio::time::sleep(REVIEW_EVERY).await;
            let earlier = std::mem::replace(&mut last, Reading::take());
            match earlier.zip(last.clone()) {
                Some((earlier, later)) if earlier.cores != later.cores => {}
                Some((earlier, later)) => self.most.store(most_pollers(&earlier, &later), Relaxed),
                None => self.most.store(0, Relaxed),
            }
        }
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.0.current.fetch_sub(1, Relaxed);
    }
}

impl Reading {
    fn take() -> Option<Self> {
        let cores = Cores::without_quota()?;
        let left = cores.time_idle()? + time_used(std::process::id())?;
        Some(Self { at: Instant::now(), cores, left })
    }
}

/// Followers, the log and the HTTP port need the larger half of the cores that are left.
fn most_pollers(earlier: &Reading, later: &Reading) -> usize {
    let cores = later.left.saturating_sub(earlier.left).div_duration_f64(later.at - earlier.at);
    (cores.round() as usize).saturating_sub(1) / 2
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lanes_poll_on_under_half_of_the_cores_that_other_programs_leave() {
        let earlier = Reading { at: Instant::now(), cores: Cores::default(), left: Duration::ZERO };
        for (cores_left, expected) in [(0.0, 0), (2.1, 0), (3.9, 1), (4.9, 2), (8.0, 3)] {
            let (at, left) = (earlier.at + REVIEW_EVERY, REVIEW_EVERY.mul_f64(cores_left));
            assert_eq!(most_pollers(&earlier, &Reading { at, left, ..earlier.clone() }), expected);
        }
    }

    #[test]
    fn a_permit_is_free_again_once_its_lane_stops_polling() {
        let polling = Polling { most: 1.into(), ..Polling::default() };
        let first = polling.permit();
        assert!(first.is_some() && polling.permit().is_none());
        drop(first);
        assert!(polling.permit().is_some());
    }
}
