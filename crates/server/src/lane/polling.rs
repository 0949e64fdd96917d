//! Decides which lanes may poll for their mail in place of sleeping, and on which cores.
//!
//! A thread that sleeps is slow to wake, and kernels in virtual machines tend to wake it on a core that
//! is busy already. One that polls keeps its core and its caches. That pays only while the keeper has
//! cores to spare, so it ends beside other busy programs, and under a quota.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicUsize};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use twinrun_cores::{Cores, Thread, time_used};

const REVIEW_EVERY: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Polling {
    /// How many lanes may poll at once, and how many do.
    most: AtomicUsize,
    current: AtomicUsize,
    /// How often each lane has polled since the last review.
    polls: Mutex<Vec<(Thread, Arc<AtomicU32>)>>,
}

/// One lane's way to ask for a [`Permit`].
pub(super) struct Applicant<'a>(&'a Polling, Arc<AtomicU32>);

pub(super) struct Permit<'a>(&'a Polling);

/// The times of the cores that the keeper may use.
#[derive(Clone)]
struct Reading {
    at: Instant,
    cores: Cores,
    idle: Duration,
    own: Duration,
}

#[derive(Debug, Default, PartialEq)]
struct Allowance {
    pollers: usize,
    /// The keeper does most of the work on its cores. No two can, so they never bind to the same core.
    may_bind: bool,
}

impl Polling {
    /// For the calling thread.
    pub fn applicant(&self) -> Applicant<'_> {
        let polls = Arc::default();
        self.polls.lock().push((Thread::current(), Arc::clone(&polls)));
        Applicant(self, polls)
    }

    pub async fn follow_machine(self: Arc<Self>) {
        let (mut last, mut bound, mut has_held) = (Reading::take(), BTreeMap::new(), false);
        loop {
            tokio::time::sleep(REVIEW_EVERY).await;
            let Some(earlier) = std::mem::replace(&mut last, Reading::take()) else { continue };
            let allowance = match &last {
                Some(later) if later.cores == earlier.cores => later.allowance_since(&earlier),
                Some(_) => {
                    Allowance { pollers: self.most.load(Relaxed), may_bind: !bound.is_empty() }
                }
                None => Allowance::default(),
            };
            self.most.store(allowance.pollers, Relaxed);
            let mut lanes = self.take_pollers();
            lanes.truncate(if allowance.may_bind { allowance.pollers } else { 0 });
            let cores = &last.as_ref().unwrap_or(&earlier).cores;
            // The last review may have undone a change of cores that came just before it held the threads.
            let may_be_stale = has_held && *cores != earlier.cores;
            has_held = may_be_stale || !(lanes.is_empty() && bound.is_empty());
            if has_held {
                rebind(&mut bound, &lanes, cores);
                // This thread is left alone, as its cores tell which the keeper may use. The others are
                // held again at each review, since new ones inherit cores, and outsiders change them.
                let own = Thread::current();
                for thread in Thread::all_of(std::process::id()).filter(|it| *it != own) {
                    cores_for(thread, &bound, cores).hold_thread(thread);
                }
            }
        }
    }

    /// The lanes that have polled since the last call, from the one that did so most.
    fn take_pollers(&self) -> Vec<Thread> {
        let polls = self.polls.lock();
        let mut polls: Vec<_> = polls.iter().map(|(it, n)| (n.swap(0, Relaxed), *it)).collect();
        polls.sort_unstable();
        polls.into_iter().rev().filter(|(polls, _)| *polls > 0).map(|(_, lane)| lane).collect()
    }
}

impl<'a> Applicant<'a> {
    pub fn permit(&self) -> Option<Permit<'a>> {
        let Self(polling, polls) = self;
        let one_more = |current| (current < polling.most.load(Relaxed)).then_some(current + 1);
        polling.current.try_update(Relaxed, Relaxed, one_more).ok()?;
        polls.fetch_add(1, Relaxed);
        Some(Permit(polling))
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.0.current.fetch_sub(1, Relaxed);
    }
}

impl Reading {
    fn take() -> Option<Self> {
        let (cores, own) = (Cores::without_quota()?, time_used(std::process::id())?);
        Some(Self { at: Instant::now(), idle: cores.time_idle()?, cores, own })
    }

    /// Followers, the log and the HTTP port need the larger half of the cores that others leave.
    fn allowance_since(&self, earlier: &Self) -> Allowance {
        let in_cores =
            |now: Duration, then| now.saturating_sub(then).div_duration_f64(self.at - earlier.at);
        let (idle, own) = (in_cores(self.idle, earlier.idle), in_cores(self.own, earlier.own));
        let others = self.cores.0.len() as f64 - idle - own;
        let pollers = ((idle + own).round() as usize).saturating_sub(1) / 2;
        Allowance { pollers, may_bind: own > others }
    }
}

/// Gives each of these lanes a core, which it keeps if it has one, and frees the other lanes.
fn rebind(bound: &mut BTreeMap<Thread, usize>, lanes: &[Thread], cores: &Cores) {
    bound.retain(|lane, core| lanes.contains(lane) && cores.0.contains(core));
    for lane in lanes {
        let vacant = || cores.least_interrupted(|core| !bound.values().any(|it| *it == core));
        bound.extend(bound.get(lane).copied().or_else(vacant).map(|core| (*lane, core)));
    }
}

fn cores_for(thread: Thread, bound: &BTreeMap<Thread, usize>, all: &Cores) -> Cores {
    let vacant = all.0.iter().copied().filter(|core| !bound.values().any(|it| it == core));
    Cores(bound.get(&thread).map_or_else(|| vacant.collect(), |own| vec![*own]))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lanes_take_under_half_of_the_cores_that_other_programs_leave() {
        for (case, cores, idle, own, pollers, may_bind) in [
            ("a machine of its own", 8, 3.0, 4.9, 3, true),
            ("two cores", 2, 1.0, 1.0, 0, true),
            ("a large shared host", 32, 10.0, 3.0, 6, false),
            ("a crowded host", 8, 0.0, 2.0, 0, false),
        ] {
            let (at, cores, zero) = (Instant::now(), Cores((0..cores).collect()), Duration::ZERO);
            let earlier = Reading { at, cores: cores.clone(), idle: zero, own: zero };
            let [idle, own] = [idle, own].map(|cores| REVIEW_EVERY.mul_f64(cores));
            let later = Reading { at: at + REVIEW_EVERY, cores, idle, own };
            assert_eq!(later.allowance_since(&earlier), Allowance { pollers, may_bind }, "{case}");
        }
    }

    #[test]
    fn a_permit_is_free_again_once_its_lane_stops_polling() {
        let polling = Polling { most: 1.into(), ..Polling::default() };
        let applicant = polling.applicant();
        let first = applicant.permit();
        assert!(first.is_some() && applicant.permit().is_none());
        drop(first);
        assert!(applicant.permit().is_some());
    }

    #[test]
    fn a_lane_has_a_core_to_itself_while_it_polls_and_then_gives_it_back() {
        let (polling, all, mut bound) = (Polling::default(), Cores::allowed(), BTreeMap::new());
        let other = std::thread::spawn(Thread::current).join().unwrap();
        let mut review = || {
            rebind(&mut bound, &polling.take_pollers(), &all);
            [Thread::current(), other].map(|thread| cores_for(thread, &bound, &all).0)
        };
        polling.most.store(1, Relaxed);
        drop(polling.applicant().permit());
        let [own, rest] = review();
        assert!(own.len() == 1 && rest.len() == all.0.len() - 1 && !rest.contains(&own[0]));
        assert_eq!(review(), [all.0.clone(), all.0.clone()]);
    }
}
