//! Decides which threads may poll in place of sleeping, and on which cores: leading lanes first, and
//! then a carrier for their links.
//!
//! A thread that sleeps is slow to wake, and kernels in virtual machines tend to wake it on a core that
//! is busy already. One that polls keeps its core and its caches. That pays only while the keeper has
//! cores to spare, so it ends beside other busy programs, and under a quota.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicUsize};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use twinrun_cores::{Cores, Thread, time_used};
use twinrun_keeper::{Room, Router};
use twinrun_storage::LOG_WRITER_THREAD;

const REVIEW_EVERY: Duration = Duration::from_millis(200);
/// A carrier is worth its core once a leading lane works for this share of its time. It takes much of
/// that work away, so it stays until the share is half of this.
const CARRIED_FROM: f64 = 0.4;

#[derive(Default)]
pub(crate) struct Polling {
    /// How many lanes may poll at once, and how many do.
    most: AtomicUsize,
    current: AtomicUsize,
    lanes: Mutex<Vec<(Thread, Arc<Usage>)>>,
    carrier: OnceLock<Thread>,
    wants_carrier: AtomicBool,
    /// For how long the threads of the HTTP port have been busy since the last review.
    port_micros: AtomicU32,
}

/// What a lane has done since the last review. Aligned, so that no two share a cache line.
#[derive(Default)]
#[repr(align(128))]
struct Usage {
    polls: AtomicU32,
    worked_micros: AtomicU32,
}

/// One lane's way to ask for a [`Permit`].
pub(super) struct Applicant<'a>(&'a Polling, Arc<Usage>);

pub(super) struct Permit<'a>(&'a Polling);

/// The times of the cores that the keeper may use.
#[derive(Clone)]
struct Reading {
    at: Instant,
    cores: Cores,
    idle: Duration,
    own: Duration,
}

#[derive(Default)]
struct Allowance {
    /// Those that other programs leave.
    cores: usize,
    /// The keeper does most of the work on its cores. No two can, so they never bind to the same core.
    may_bind: bool,
}

impl Polling {
    /// For the calling thread.
    pub(super) fn applicant(&self) -> Applicant<'_> {
        let usage = Arc::default();
        self.lanes.lock().push((Thread::current(), Arc::clone(&usage)));
        Applicant(self, usage)
    }

    /// Makes the calling thread the one that carries the links while that is [wanted](Self::wants_carrier).
    pub fn enrol_carrier(&self) {
        _ = self.carrier.set(Thread::current());
    }

    pub fn wants_carrier(&self) -> bool {
        self.wants_carrier.load(Relaxed)
    }

    pub fn note_work_of_port(&self, time: Duration) {
        self.port_micros.fetch_add(time.as_micros() as u32, Relaxed);
    }

    pub(super) async fn follow_machine(self: Arc<Self>, router: Router) {
        let (mut last, mut bound, mut has_held) = (Reading::take(), BTreeMap::new(), false);
        let (mut allowance, mut log_writer) = (Allowance::default(), None);
        loop {
            tokio::time::sleep(REVIEW_EVERY).await;
            let Some(earlier) = std::mem::replace(&mut last, Reading::take()) else {
                router.limit_leaders(room_on(twinrun_net::cores()));
                continue;
            };
            allowance = match &last {
                Some(later) if later.cores == earlier.cores => later.allowance_since(&earlier),
                Some(_) => Allowance { may_bind: !bound.is_empty(), ..allowance },
                None => Allowance::default(),
            };
            let port = Duration::from_micros(self.port_micros.swap(0, Relaxed).into());
            let port = port.div_duration_f64(earlier.at.elapsed()).round() as usize;
            let pollers = pollers_on(allowance.cores, 0);
            self.most.store(pollers, Relaxed);
            router.limit_leaders(room_on(allowance.cores));
            let mut lanes =
                self.take_pollers(earlier.at.elapsed(), pollers_on(allowance.cores, port));
            lanes.truncate(if allowance.may_bind { pollers } else { 0 });
            let cores = &last.as_ref().unwrap_or(&earlier).cores;
            // The last review may have undone a change of cores that came just before it held the threads.
            let may_be_stale = has_held && *cores != earlier.cores;
            has_held = may_be_stale || !(lanes.is_empty() && bound.is_empty());
            if has_held {
                rebind(&mut bound, &lanes, cores);
                // This thread is left alone, as its cores tell which the keeper may use. The others are
                // held again at each review, since new ones inherit cores, and outsiders change them.
                let own = Thread::current();
                log_writer = log_writer.or_else(|| Thread::named(LOG_WRITER_THREAD));
                for thread in Thread::all_of(std::process::id()).filter(|it| *it != own) {
                    // It works in short spells, for which the carrier makes way at once. Among followers
                    // and savers, it would wait for them and interrupt them in every sync.
                    let host = self.carrier.get().filter(|_| Some(thread) == log_writer);
                    cores_for(*host.unwrap_or(&thread), &bound, cores).hold_thread(thread);
                }
            }
        }
    }

    /// The lanes that have polled in the `span` since the last call, from the one that did so most. The
    /// carrier follows them if it is wanted from now on, and fewer lanes poll than there is `room` for.
    ///
    /// Only the carrier makes way for the HTTP port. A full lane that stopped polling would hold up more.
    fn take_pollers(&self, span: Duration, room: usize) -> Vec<Thread> {
        let lanes = self.lanes.lock();
        let polls = lanes.iter().map(|(lane, usage)| (usage.polls.swap(0, Relaxed), *lane));
        let mut polls: Vec<_> = polls.filter(|(polls, _)| *polls > 0).collect();
        polls.sort_unstable();
        let worked = lanes.iter().map(|(_, usage)| usage.worked_micros.swap(0, Relaxed)).max();
        let share = Duration::from_micros(worked.unwrap_or(0).into()).div_duration_f64(span);
        let enough = if self.wants_carrier() { CARRIED_FROM / 2.0 } else { CARRIED_FROM };
        let wants_carrier = share >= enough && polls.len() < room;
        self.wants_carrier.store(wants_carrier, Relaxed);
        let carrier = self.carrier.get().filter(|_| wants_carrier);
        polls.into_iter().rev().map(|(_, lane)| lane).chain(carrier.copied()).collect()
    }
}

impl<'a> Applicant<'a> {
    pub fn permit(&self) -> Option<Permit<'a>> {
        let Self(polling, usage) = self;
        let one_more = |current| (current < polling.most.load(Relaxed)).then_some(current + 1);
        polling.current.try_update(Relaxed, Relaxed, one_more).ok()?;
        usage.polls.fetch_add(1, Relaxed);
        Some(Permit(polling))
    }

    pub fn note_work(&self, time: Duration) {
        self.1.worked_micros.fetch_add(time.as_micros() as u32, Relaxed);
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

    fn allowance_since(&self, earlier: &Self) -> Allowance {
        let in_cores =
            |now: Duration, then| now.saturating_sub(then).div_duration_f64(self.at - earlier.at);
        let (idle, own) = (in_cores(self.idle, earlier.idle), in_cores(self.own, earlier.own));
        let others = self.cores.0.len() as f64 - idle - own;
        Allowance { cores: (idle + own).round() as usize, may_bind: own > others }
    }
}

/// Followers, the log, the savers and the HTTP port need about half of the cores, and at least two beside
/// those that the `port` keeps busy.
fn pollers_on(cores: usize, port: usize) -> usize {
    cores.div_ceil(2).min(cores.saturating_sub(2 + port))
}

/// How many busy shards a keeper can lead well. Each needs a core, and one more for the following and
/// saving that come with it, beside one for the carrier and one for the log.
fn leaders_on(cores: usize) -> usize {
    (cores.saturating_sub(2) / 2).max(1)
}

fn room_on(cores: usize) -> Room {
    Room { usual: leaders_on(cores), utmost: pollers_on(cores, 0) }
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
    fn pollers_take_about_half_of_the_cores_that_other_programs_leave() {
        for (case, cores, idle, own, pollers, may_bind) in [
            ("a machine of its own", 8, 3.0, 4.9, 4, true),
            ("five cores", 5, 1.0, 4.0, 3, true),
            ("two cores", 2, 1.0, 1.0, 0, true),
            ("a large shared host", 32, 10.0, 3.0, 7, false),
            ("a crowded host", 8, 0.0, 2.0, 0, false),
        ] {
            let (at, cores, zero) = (Instant::now(), Cores((0..cores).collect()), Duration::ZERO);
            let earlier = Reading { at, cores: cores.clone(), idle: zero, own: zero };
            let [idle, own] = [idle, own].map(|cores| REVIEW_EVERY.mul_f64(cores));
            let later = Reading { at: at + REVIEW_EVERY, cores, idle, own };
            let allowed = later.allowance_since(&earlier);
            assert_eq!(
                (pollers_on(allowed.cores, 0), allowed.may_bind),
                (pollers, may_bind),
                "{case}"
            );
        }
    }

    #[test]
    fn no_split_takes_the_carriers_core() {
        assert_eq!([1, 4, 7, 8, 16].map(leaders_on), [1, 1, 2, 3, 7]);
        assert!((4..64).all(|cores| leaders_on(cores) < pollers_on(cores, 0)));
    }

    #[test]
    fn a_busy_http_port_takes_the_carriers_core_only_on_a_small_machine() {
        assert_eq!([5, 6, 8, 16].map(|cores| pollers_on(cores, 2)), [1, 2, 4, 8]);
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
    fn a_carrier_polls_only_for_busy_lanes_and_on_a_core_that_no_lane_needs() {
        let polling = Polling::default();
        let lane = polling.applicant();
        polling.enrol_carrier();
        for (case, most, share, is_wanted) in [
            ("a light load", 2, 0.3, false),
            ("no core to spare", 1, 0.9, false),
            ("a busy lane", 2, 0.5, true),
            ("the same load, once it is carried", 2, 0.3, true),
            ("the load has ended", 2, 0.1, false),
        ] {
            polling.most.store(most, Relaxed);
            drop(lane.permit());
            lane.note_work(REVIEW_EVERY.mul_f64(share));
            let pollers = polling.take_pollers(REVIEW_EVERY, most).len();
            assert_eq!(
                (polling.wants_carrier(), pollers),
                (is_wanted, 1 + usize::from(is_wanted)),
                "{case}"
            );
        }
    }

    #[test]
    fn a_lane_has_a_core_to_itself_while_it_polls_and_then_gives_it_back() {
        let (polling, all, mut bound) = (Polling::default(), Cores::allowed(), BTreeMap::new());
        let other = std::thread::spawn(Thread::current).join().unwrap();
        let mut review = || {
            rebind(&mut bound, &polling.take_pollers(REVIEW_EVERY, 1), &all);
            [Thread::current(), other].map(|thread| cores_for(thread, &bound, &all).0)
        };
        polling.most.store(1, Relaxed);
        drop(polling.applicant().permit());
        let [own, rest] = review();
        assert!(own.len() == 1 && rest.len() == all.0.len() - 1 && !rest.contains(&own[0]));
        assert_eq!(review(), [all.0.clone(), all.0.clone()]);
    }
}
