//! Gives the parts of a busy cluster cores of their own, as separate machines would.
//!
//! Kernels in virtual machines tend to wake a thread on a core that is running, even while others
//! idle. A request meets a dozen threads, so it then waits for a core several times. The cluster takes
//! cores only while it does most of the host's work, which no two clusters can do at once.

mod shares;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use twinrun_cores::{Cores, time_used};

use self::shares::Shares;
use crate::process::Kind;

const REVIEW_EVERY: Duration = Duration::from_millis(200);
/// The weight of the latest review in each party's work.
const LATEST_WEIGHT: f64 = 0.5;
/// Below this share of the host's time, threads seldom meet.
const BUSY: f64 = 0.25;
/// The share of the host's work that must be the cluster's.
const MOST: f64 = 0.75;

/// Deals out the cores until it is dropped.
pub(crate) struct Dealer {
    pub all: Cores,
    processes: Arc<Mutex<Vec<(u32, Kind)>>>,
}

/// Processes that share their cores.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Party {
    Keeper(u32),
    /// One of the groups into which the workers are dealt.
    Workers(usize),
    /// The mocks, and this process, which may be generating load. Other programs find room here too.
    Rest,
}

const WORKERS: Range<Party> = Party::Workers(0)..Party::Rest;

/// How many cores' time each party uses.
type Work = BTreeMap<Party, f64>;

struct Table {
    all: Cores,
    shares: Shares<Party>,
    group_size: Option<usize>,
    work: Work,
    /// As of the last review.
    at: Instant,
    time_idle: Duration,
    time_used: BTreeMap<u32, Duration>,
    held: BTreeMap<u32, Cores>,
}

impl Dealer {
    /// `None` under a quota, which cores of its own would not protect a process from.
    pub fn start() -> Option<Self> {
        let dealer = Self { all: Cores::without_quota()?, processes: Arc::default() };
        let (mut table, processes) = (Table::new(&dealer.all)?, Arc::downgrade(&dealer.processes));
        let deal = move || {
            while let Some(now) = processes.upgrade().and_then(|it| Some(it.lock().ok()?.clone())) {
                table.review(&now);
                std::thread::sleep(REVIEW_EVERY);
            }
            table.all.hold(std::process::id());
        };
        std::thread::Builder::new().name("core-dealer".into()).spawn(deal).ok()?;
        Some(dealer)
    }

    pub fn follow(&self, running: Vec<(u32, Kind)>) {
        *self.processes.lock().expect("nothing panics under this lock") = running;
    }
}

impl Table {
    fn new(all: &Cores) -> Option<Self> {
        // A disk's interrupts can take a quarter of one core. A worker that had only that core would hold
        // up every crew that it is in, so it goes to the party whose threads can move to others.
        let mut all = all.clone();
        let interrupted = all.by_interruptions().0.pop()?;
        all.0.sort_by_key(|core| *core != interrupted);
        let shares = Shares::new(all.0.len(), Party::Rest);
        let (work, time_used, held) = Default::default();
        let (at, time_idle) = (Instant::now(), all.time_idle()?);
        Some(Self { all, shares, group_size: Some(1), work, at, time_idle, time_used, held })
    }

    fn review(&mut self, children: &[(u32, Kind)]) {
        let workers = children.iter().filter(|(_, kind)| *kind == Kind::Worker).count();
        self.group_size = group_size(
            self.group_size,
            workers,
            cores_due_to_workers(&self.work, workers, self.all.0.len()),
        );
        let mut groups = (0..self.group_size.map_or(1, |size| workers.div_ceil(size))).cycle();
        let party = |&(process, kind): &(u32, Kind)| match kind {
            Kind::Keeper => (process, Party::Keeper(process)),
            Kind::Worker => (process, Party::Workers(groups.next().unwrap_or(0))),
            Kind::Mocks => (process, Party::Rest),
        };
        let own = (std::process::id(), Party::Rest);
        let parties: BTreeMap<_, _> = children.iter().map(party).chain([own]).collect();
        let takes_cores = self.measure(&parties) && self.work.len() <= self.all.0.len();
        if takes_cores {
            self.shares.divide(&self.work);
        }
        self.held.retain(|process, _| parties.contains_key(process));
        for (process, party) in parties {
            // A generator's thread that stays on the interrupted core sends tens of milliseconds late.
            // With fewer than three other cores, its threads would wait longer for each other.
            let skipped = usize::from(process == own.0 && self.shares.of(party).count() > 3);
            let share = self.shares.of(party).skip(skipped).map(|nth| self.all.0[nth]);
            let cores = if takes_cores { Cores(share.collect()) } else { self.all.clone() };
            if *self.held.get(&process).unwrap_or(&self.all) != cores {
                cores.hold(process);
                self.held.insert(process, cores);
            }
        }
    }

    /// Notes each party's work since the last review, and returns whether the cluster should take cores.
    fn measure(&mut self, parties: &BTreeMap<u32, Party>) -> bool {
        let span = std::mem::replace(&mut self.at, Instant::now()).elapsed();
        let in_cores = |now: Duration, then| now.saturating_sub(then).div_duration_f64(span);
        let (used_before, mut work) = (std::mem::take(&mut self.time_used), BTreeMap::new());
        for (process, party) in parties {
            let used = time_used(*process).unwrap_or_default();
            let before = used_before.get(process).copied().unwrap_or(used);
            *work.entry(*party).or_default() += in_cores(used, before);
            self.time_used.insert(*process, used);
        }
        let time_idle = self.all.time_idle().unwrap_or_default();
        let idle = in_cores(time_idle, std::mem::replace(&mut self.time_idle, time_idle));
        let (all, own) = (self.all.0.len() as f64, work.values().sum::<f64>());
        *work.entry(Party::Rest).or_default() += (all - idle - own).max(0.0);
        self.work = smoothed(&self.work, work);
        own >= BUSY * all && own >= MOST * (all - idle)
    }
}

/// The workers count as a whole, which their groups share equally. Keepers move work among them sooner than
/// cores could follow it, and the groups may have changed since `before`.
fn smoothed(before: &Work, mut latest: Work) -> Work {
    let blend = |before: f64, latest: f64| before + LATEST_WEIGHT * (latest - before);
    let groups = latest.range(WORKERS).count() as f64;
    let of_group = blend(of_workers(before), of_workers(&latest)) / groups;
    for (party, work) in &mut latest {
        *work = match party {
            Party::Workers(_) => of_group,
            _ => blend(before.get(party).copied().unwrap_or(*work), *work),
        };
    }
    latest
}

/// Their share of the work understates their need: keepers' polling counts as work, and workers that are
/// short of cores cannot show more. So they share cores only while that leaves each half idle.
fn cores_due_to_workers(work: &Work, workers: usize, cores: usize) -> f64 {
    let by_share = cores as f64 * of_workers(work) / work.values().sum::<f64>();
    let half_idle = (2.0 * of_workers(work)).min(workers.min(cores / 2) as f64);
    by_share.max(half_idle).max(1.0)
}

fn of_workers(work: &Work) -> f64 {
    work.range(WORKERS).map(|(_, work)| work).sum()
}

/// How many workers share a core, on which they keep their caches. The size is kept until it is clearly
/// wrong, as a change moves most workers. `None` if each needs more than a core, as for costly handlers.
/// They then pool their cores, since keepers expect them to be equally fast.
fn group_size(current: Option<usize>, workers: usize, cores: f64) -> Option<usize> {
    let ideal = workers as f64 / cores;
    let is_near = |size: &usize| (0.74..1.6).contains(&(ideal / *size as f64));
    current.filter(is_near).or(Some(ideal.round() as usize).filter(is_near))
}

#[test]
fn workers_share_cores_only_while_they_need_far_fewer_or_more_than_one_each() {
    for (current, workers, cores, expected) in [
        (1, 12, 8.0, Some(1)),
        (2, 12, 8.0, Some(2)),
        (1, 12, 6.0, Some(2)),
        (2, 12, 13.0, Some(1)),
        (1, 12, 20.0, None),
        (1, 200, 10.0, Some(20)),
    ] {
        assert_eq!(group_size(Some(current), workers, cores), expected, "{workers} on {cores}");
    }
}

#[test]
fn regrouping_the_workers_does_not_change_their_work() {
    let in_groups = |count| (0..count).map(|it| (Party::Workers(it), 6.0 / count as f64)).collect();
    for (before, after) in [(12, 1), (1, 12)] {
        assert_eq!(of_workers(&smoothed(&in_groups(before), in_groups(after))), 6.0);
    }
}

#[test]
fn workers_that_fill_the_cores_they_share_get_one_each() {
    for (of_workers, expected) in [(6.0, Some(1)), (2.5, Some(2))] {
        let work = [(Party::Keeper(1), 18.0), (Party::Workers(0), of_workers), (Party::Rest, 3.0)];
        assert_eq!(group_size(Some(2), 12, cores_due_to_workers(&work.into(), 12, 32)), expected);
    }
}
