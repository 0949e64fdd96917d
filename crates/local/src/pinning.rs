//! Gives a cluster's busy threads cores of their own, as separate machines would.
//!
//! A thread that the scheduler moves leaves its cache behind, and one that it puts beside another
//! waits for that one. Every request meets several such threads, so both show in its latency.

use std::collections::BTreeMap;
use std::fs;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use rustix::process::Pid;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::{Deserialize, Serialize};

/// Threads start, and leaders change, without telling us.
const LOOK_EVERY: Duration = Duration::from_millis(200);
const THOROUGH_EVERY: u32 = 16;
/// The API is in use once its threads' mean share of a core is over this, and for so long after.
const BUSY_SHARE: f64 = 0.1;
const BUSY_FOR: Duration = Duration::from_secs(10);
/// The unit of CPU time in `/proc`.
const TICK: Duration = Duration::from_millis(10);

/// What a thread does, as its name shows. The heavier go first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Job {
    Leader {
        lane: u16,
    },
    BusyHttp,
    Handlers,
    Follower,
    IdleHttp,
    Log,
    Scribe,
    /// Prepares memory or files, and cannot be interrupted for milliseconds at a time.
    Background,
    Other,
}

/// The host's cores, in four parts.
#[derive(Clone, Debug)]
pub(crate) struct Layout {
    /// One for each lane that leads.
    leaders: Vec<usize>,
    /// For workers, followers and HTTP, each of which stays on one.
    shared: Vec<usize>,
    /// One for each of three keepers' log writer and scribe. A keeper that is catching up keeps its
    /// writer busy for seconds, and must not hold up the others' syncs.
    logs: Vec<usize>,
    /// For everything else, callers included.
    free: Vec<usize>,
}

/// Where callers of a cluster with pinned threads should run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CallerCores {
    /// No node has a busy thread on these.
    free: Vec<usize>,
    /// These have time to spare, unlike the leaders' cores.
    shared: Vec<usize>,
}

impl CallerCores {
    /// Moves the calling thread, which is the caller's busy thread of this `number`, from 0.
    pub fn enter(&self, number: usize) -> std::io::Result<()> {
        // Left to itself, the scheduler would often put two of them on one core.
        let own = self.free[..self.free.len() * 2 / 3].get(number);
        pin(None, own.map_or(&self.shared, std::slice::from_ref))
    }
}

/// Pins the threads of the processes that it was last told of, until it is dropped.
pub(crate) struct Pinner(mpsc::Sender<Vec<u32>>);

impl Layout {
    /// `None` if this process has too few cores for pinning to help.
    pub fn for_leaders(leaders: usize) -> Option<Self> {
        let allowed = sched_getaffinity(None).ok()?;
        Self::divide((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect(), leaders)
    }

    pub fn for_callers(&self) -> CallerCores {
        CallerCores { free: self.free.clone(), shared: [&self.shared[..], &self.logs].concat() }
    }

    fn divide(mut cores: Vec<usize>, leaders: usize) -> Option<Self> {
        let count = cores.len();
        let logs = cores.split_off(count - count.div_ceil(11).min(3));
        let free = cores.split_off((count - count.div_ceil(4)).min(cores.len().saturating_sub(1)));
        let shared = (cores.len() >= 2 * leaders).then(|| cores.split_off(leaders))?;
        Some(Self { leaders: cores, shared, logs, free })
    }

    /// The cores of each thread, for jobs in their order.
    fn assign(&self, jobs: impl Iterator<Item = Job>) -> impl Iterator<Item = &[usize]> {
        let jobs: Vec<Job> = jobs.collect();
        // A leader that is cut off shares its number with its successor, and must not displace a third.
        let is_spoken_for = |lane: usize| jobs.contains(&Job::Leader { lane: lane as u16 });
        let (mut own, mut vacant): (BTreeMap<_, _>, BTreeMap<_, _>) =
            self.leaders.chunks(1).enumerate().partition(|(lane, _)| is_spoken_for(*lane));
        let (mut logs, mut scribes) = (self.logs.chunks(1).cycle(), self.logs.chunks(1).cycle());
        let mut loads = vec![0; self.shared.len()];
        // These cores are the last to get a worker, and the last to get a follower too. So they
        // have none while a keeper is down, when no other follower covers for one that waits.
        let background = self.shared.len() * 4 / 5;
        jobs.into_iter().map(move |job| {
            let weight = match job {
                Job::Leader { lane } if let Some(core) = own.remove(&lane.into()) => return core,
                Job::Leader { .. } if let Some((_, core)) = vacant.pop_first() => return core,
                // In proportion to their CPU time on the `halvard` mix.
                Job::Leader { .. } => 8,
                Job::BusyHttp => 6,
                Job::Handlers => 4,
                Job::Follower => 2,
                Job::IdleHttp => 1,
                Job::Log => return logs.next().expect("there is one at least"),
                Job::Scribe => return scribes.next().expect("there is one at least"),
                Job::Background => return &self.shared[background..],
                Job::Other => return &self.free[..],
            };
            let floor = |at| if job == Job::Follower && at >= background { 5 } else { 0 };
            let least = (0..loads.len()).min_by_key(|at| (loads[*at].max(floor(*at)), loads[*at]));
            let least = least.expect("some are shared");
            loads[least] += weight;
            &self.shared[least..=least]
        })
    }
}

impl Pinner {
    pub fn start(layout: Layout) -> Self {
        let (sender, news) = mpsc::channel();
        std::thread::spawn(move || {
            let (mut processes, mut seen) = (Vec::new(), Seen::default());
            for round in (0..THOROUGH_EVERY).cycle() {
                match news.recv_timeout(LOOK_EVERY) {
                    Ok(running) => processes = running,
                    Err(RecvTimeoutError::Timeout) if round > 0 && is_host_idle() => {}
                    Err(RecvTimeoutError::Timeout) => seen.look(&layout, &processes, round == 0),
                    Err(RecvTimeoutError::Disconnected) => return,
                }
            }
        });
        Self(sender)
    }

    pub fn follow(&self, processes: impl Iterator<Item = u32>) {
        let _ = self.0.send(processes.collect());
    }
}

/// Whether hardly any other thread is running now. An idle cluster should cost next to nothing.
fn is_host_idle() -> bool {
    let load = fs::read_to_string("/proc/loadavg").unwrap_or_default();
    let running = load.split([' ', '/']).nth(3).and_then(|count| count.parse::<u32>().ok());
    running.is_some_and(|running| running <= 2)
}

/// What the last look found.
#[derive(Default)]
struct Seen {
    /// By thread.
    jobs: BTreeMap<i32, Job>,
    http: HttpUse,
}

impl Seen {
    fn look(&mut self, layout: &Layout, processes: &[u32], is_thorough: bool) {
        let folders = processes.iter().flat_map(|pid| fs::read_dir(format!("/proc/{pid}/task")));
        let mut http_times = Vec::new();
        let find = |folder: fs::DirEntry| {
            let thread = folder.file_name().to_str()?.parse().ok()?;
            // A new thread has its parent's name for a moment, so all are read now and then.
            if let Some(
                job @ (Job::Handlers | Job::Log | Job::Scribe | Job::Background | Job::Other),
            ) = self.jobs.get(&thread)
                && !is_thorough
            {
                return Some((thread, *job));
            }
            let stat = fs::read_to_string(folder.path().join("stat")).ok()?;
            let job = job_in(&stat)?;
            http_times.extend(cpu_time_in(&stat).filter(|_| job == Job::IdleHttp));
            Some((thread, job))
        };
        let mut found: BTreeMap<i32, Job> = folders.flatten().flatten().filter_map(find).collect();
        if self.http.is_busy(Instant::now(), &http_times) {
            found
                .values_mut()
                .filter(|job| **job == Job::IdleHttp)
                .for_each(|job| *job = Job::BusyHttp);
        }
        if found != self.jobs {
            let mut threads: Vec<_> = found.iter().map(|(thread, job)| (*job, *thread)).collect();
            threads.sort_unstable();
            for ((_, thread), cores) in
                threads.iter().zip(layout.assign(threads.iter().map(|t| t.0)))
            {
                // It may have ended since.
                let _ = pin(Pid::from_raw(*thread), cores);
            }
            self.jobs = found;
        }
    }
}

#[derive(Default)]
struct HttpUse {
    /// When the threads were last seen, how many there were, and their mean CPU time.
    last: Option<(Instant, usize, Duration)>,
    busy_until: Option<Instant>,
}

impl HttpUse {
    /// `times` is the CPU time of each HTTP thread so far.
    fn is_busy(&mut self, now: Instant, times: &[Duration]) -> bool {
        let mean = times.iter().sum::<Duration>() / times.len().max(1) as u32;
        if let Some((then, count, before)) = self.last.replace((now, times.len(), mean))
            && count == times.len()
            && mean.saturating_sub(before) > (now - then).mul_f64(BUSY_SHARE)
        {
            self.busy_until = Some(now + BUSY_FOR);
        }
        self.busy_until.is_some_and(|until| now < until)
    }
}

/// Reads a line of `/proc/PID/task/TID/stat`. `None` for a thread that is paused.
fn job_in(stat: &str) -> Option<Job> {
    let (name, state) = stat.split_once('(')?.1.rsplit_once(") ")?;
    let job = match name.split_once('-') {
        Some(("leader", lane)) => Job::Leader { lane: lane.parse().ok()? },
        Some(("lane", _)) => Job::Follower,
        Some(("http", _)) => Job::IdleHttp,
        Some(("log", "writer")) => Job::Log,
        Some(("log" | "store", _)) => Job::Background,
        None if name == "headroom" => Job::Background,
        None if name == "scribe" => Job::Scribe,
        None if name == "handlers" => Job::Handlers,
        _ => Job::Other,
    };
    (!state.starts_with('T')).then_some(job)
}

/// The time in user and in system mode, which are the 12th and 13th fields after the name.
fn cpu_time_in(stat: &str) -> Option<Duration> {
    let ticks = stat.rsplit_once(") ")?.1.split(' ').skip(11).take(2);
    ticks.map(|ticks| Some(TICK * ticks.parse().ok()?)).sum()
}

fn pin(thread: Option<Pid>, cores: &[usize]) -> std::io::Result<()> {
    let mut set = CpuSet::new();
    cores.iter().filter(|core| **core < CpuSet::MAX_CPU).for_each(|core| set.set(*core));
    Ok(sched_setaffinity(thread, &set)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_small_host_is_left_to_the_scheduler() {
        assert!(Layout::divide((0..23).collect(), 9).is_none());
        assert!(Layout::divide((0..24).collect(), 9).is_some());
    }

    #[test]
    fn leaders_are_alone_while_there_is_room_and_the_rest_spread_out() {
        let layout = Layout::divide((10..18).collect(), 2).unwrap();
        let leaders = (0..3).map(|lane| Job::Leader { lane });
        let jobs = leaders.chain([Job::Handlers; 3]).chain([Job::Follower, Job::Log, Job::Other]);
        let expected: [&[usize]; 9] =
            [&[10], &[11], &[12], &[13], &[14], &[15], &[13], &[17], &[16]];
        assert!(layout.assign(jobs).eq(expected));
    }

    #[test]
    fn a_second_leader_of_one_lane_displaces_no_other() {
        let layout = Layout::divide((10..18).collect(), 2).unwrap();
        let jobs = [0, 0, 1].map(|lane| Job::Leader { lane });
        assert!(layout.assign(jobs.into_iter()).eq([[10], [12], [11]]));
    }

    #[test]
    fn each_of_three_log_writers_has_a_core_with_its_scribe() {
        let layout = Layout::divide((0..32).collect(), 9).unwrap();
        let jobs = [Job::Log; 3].into_iter().chain([Job::Scribe; 3]);
        assert!(layout.assign(jobs).eq([[29], [30], [31], [29], [30], [31]]));
    }

    #[test]
    fn background_work_is_apart_from_workers_callers_and_two_keepers_followers() {
        let layout = Layout::divide((0..32).collect(), 9).unwrap();
        let jobs = [Job::Background, Job::Other].into_iter().chain([Job::Handlers; 12]);
        let cores: Vec<_> = layout.assign(jobs.chain([Job::Follower; 18])).collect();
        assert!(cores[1..26].concat().iter().all(|core| !cores[0].contains(core)));
        assert_eq!(cores[26..].concat(), cores[0].repeat(2));
        assert_eq!(job_in("71 (store-saver) R 1 71"), Some(Job::Background));
    }

    #[test]
    fn busy_http_threads_share_no_core_with_workers() {
        let layout = Layout::divide((0..32).collect(), 9).unwrap();
        let jobs = [Job::BusyHttp; 6].into_iter().chain([Job::Handlers; 12]);
        let cores: Vec<_> = layout.assign(jobs).collect();
        assert!(cores[6..].iter().all(|worker| !cores[..6].contains(worker)));
    }

    #[test]
    fn http_counts_as_busy_from_its_first_busy_moment_until_well_after_its_last() {
        let stat = |ticks| format!("71 (http-0) S 1 71 71 0 -1 64 9 0 0 0 {ticks} {ticks} 5 5 20");
        let (mut http, start) = (HttpUse::default(), Instant::now());
        let mut is_busy = |second, ticks: u32| {
            let time = cpu_time_in(&stat(ticks)).unwrap();
            http.is_busy(start + Duration::from_secs(second), &[time, time])
        };
        let looks = [(0, 900), (1, 902), (2, 910), (11, 910), (13, 910)];
        assert_eq!(looks.map(|(at, ticks)| is_busy(at, ticks)), [false, false, true, true, false]);
    }

    #[test]
    fn a_paused_leader_takes_no_core() {
        assert_eq!(job_in("71 (leader-4) S 1 71"), Some(Job::Leader { lane: 4 }));
        assert_eq!(job_in("71 (leader-4) T 1 71"), None);
        assert_eq!(job_in("71 (my (odd) app) R 1 71"), Some(Job::Other));
    }
}
