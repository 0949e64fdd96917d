//! Keeps busy lanes on cores of their own.
//!
//! A lane wakes a thousand times a second, and kernels in virtual machines tend to wake it on a core
//! that is already running, while others stand idle. It then waits out another lane's time slice, and
//! so does every call in its batch. So a busy lane that waits for a core is bound to the idlest one.
//! Choosing by what is idle also keeps it clear of the cores that serve interrupts.
//!
//! This only helps a keeper that has its machine mostly to itself. Among many other busy threads, a
//! lane that is bound merely loses its chance to move away from them.

use std::time::{Duration, Instant};

use procfs::process::Schedstat;
use procfs::{CurrentSI, FromRead, KernelStats};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// The share of a core from which a lane may be bound, and below which it is let go.
const BUSY: f64 = 0.2;
const QUIET: f64 = 0.1;
/// A lane is left where it is unless it waits for this share of the time that it runs.
const WAITING: f64 = 0.1;
/// A move leaves the caches behind, so the new core must be this much idler.
const WORTH_A_MOVE: f64 = 0.2;
/// The lanes are bound only while they do this share of the machine's work.
const OWN_SHARE: f64 = 0.3;
/// One in so many cores is left to the other threads.
const UNBOUND_SHARE: usize = 4;

/// Shares of the time since the last look.
#[derive(Clone, Copy, Debug, Default)]
struct Use {
    running: f64,
    waiting: f64,
}

/// Watches these threads for the life of the process. Without `/proc` it leaves them to the kernel.
pub(super) fn keep_apart(lanes: Vec<Pid>) -> std::io::Result<()> {
    let allowed = sched_getaffinity(None)?;
    let watch = move || {
        let mut bound = vec![None; lanes.len()];
        let mut before = Reading::take(&lanes, &allowed)?;
        loop {
            // Unevenly, so that two keepers on one machine do not go for the same core at once.
            std::thread::sleep(LOOK_EVERY.mul_f64(rand::random_range(0.5..1.5)));
            let now = Reading::take(&lanes, &allowed)?;
            let (uses, idle) = now.since(&before);
            before = now;
            let chosen = choose(&bound, &uses, idle);
            for (lane, core) in (0..lanes.len())
                .filter(|it| chosen[*it] != bound[*it])
                .map(|it| (lanes[it], chosen[it]))
            {
                let _ = sched_setaffinity(Some(lane), &core.map_or(allowed, only));
            }
            bound = chosen;
        }
    };
    std::thread::Builder::new().name("lane-cores".into()).spawn::<_, Option<()>>(watch).map(drop)
}

fn only(core: usize) -> CpuSet {
    let mut set = CpuSet::new();
    set.set(core);
    set
}

/// The core for each lane, if any. `idle` has each allowed core, with the share of time that it was so.
fn choose(
    bound: &[Option<usize>],
    uses: &[Use],
    mut idle: Vec<(usize, f64)>,
) -> Vec<Option<usize>> {
    let machine: f64 = idle.iter().map(|(_, idle)| 1.0 - idle).sum();
    if uses.iter().map(|it| it.running).sum::<f64>() < OWN_SHARE * machine {
        return vec![None; bound.len()];
    }
    let mut chosen = bound.to_vec();
    let most = idle.len() - idle.len().div_ceil(UNBOUND_SHARE).max(2).min(idle.len());
    let mut busiest_first: Vec<usize> = (0..uses.len()).collect();
    busiest_first.sort_by(|a, b| uses[*b].running.total_cmp(&uses[*a].running));
    idle.sort_by(|a, b| b.1.total_cmp(&a.1));
    for lane in busiest_first {
        let Use { running, waiting } = uses[lane];
        let own = idle.iter().find(|(core, _)| Some(*core) == chosen[lane]);
        let room_here = own.map(|(_, idle)| idle + running);
        if running < QUIET || room_here.is_some_and(|room| room < running + waiting / 2.0) {
            // It is not worth a core, or its core is overfull and the kernel should share it out.
            chosen[lane] = None;
        }
        let may_move = chosen[lane].is_some() || chosen.iter().flatten().count() < most;
        if running >= BUSY && waiting >= WAITING * running && may_move {
            // An unbound lane's own load is spread over the cores, and will leave them.
            let needed = room_here.map_or(running / 2.0, |room| room + WORTH_A_MOVE);
            let free = idle.iter().find(|(core, _)| !chosen.contains(&Some(*core)));
            chosen[lane] = free.filter(|(_, idle)| *idle >= needed).map(|it| it.0).or(chosen[lane]);
        }
    }
    chosen
}

/// The kernel's counters.
struct Reading {
    at: Instant,
    lanes: Vec<Schedstat>,
    idle: Vec<(usize, Duration)>,
}

impl Reading {
    fn take(lanes: &[Pid], allowed: &CpuSet) -> Option<Self> {
        let read = |lane: &Pid| {
            Schedstat::from_file(format!("/proc/self/task/{}/schedstat", lane.as_raw_pid()))
        };
        let cores = KernelStats::current().ok()?.cpu_time.into_iter().enumerate();
        let idle = cores.filter(|(core, _)| allowed.is_set(*core)).map(|(core, time)| {
            (core, time.idle_duration() + time.iowait_duration().unwrap_or_default())
        });
        let lanes = lanes.iter().map(read).collect::<Result<_, _>>().ok()?;
        Some(Self { at: Instant::now(), lanes, idle: idle.collect() })
    }

    fn since(&self, before: &Self) -> (Vec<Use>, Vec<(usize, f64)>) {
        let share = |time: Duration| time.div_duration_f64(self.at - before.at);
        let grown = |now: u64, before| share(Duration::from_nanos(now.saturating_sub(before)));
        let uses = self.lanes.iter().zip(&before.lanes).map(|(now, before)| Use {
            running: grown(now.sum_exec_runtime, before.sum_exec_runtime),
            waiting: grown(now.run_delay, before.run_delay),
        });
        // The noise parts cores that are equally idle.
        let idle = self.idle.iter().zip(&before.idle).map(|((core, now), (_, before))| {
            (*core, share(now.saturating_sub(*before)) + rand::random_range(0.0..0.05))
        });
        (uses.collect(), idle.collect())
    }
}

#[test]
fn a_busy_lane_that_waits_gets_the_idlest_core_that_is_free() {
    let (busy, waits, starved, quiet) = ((0.5, 0.01), (0.5, 0.1), (0.5, 0.5), (0.05, 0.05));
    let four = [0.5, 0.9, 0.7, 0.6];
    for (bound, uses, idle, expected) in [
        (&[None, None][..], &[busy, waits][..], &four[..], &[None, Some(1)][..]),
        (&[None; 3], &[waits, (0.6, 0.1), waits], &four, &[Some(2), Some(1), None]),
        (&[Some(3)], &[waits], &four, &[Some(3)]),
        (&[Some(0)], &[waits], &[0.1, 0.9, 0.8, 0.8], &[Some(1)]),
        (&[Some(0), None], &[quiet, busy], &four, &[None, None]),
        (&[Some(0), None, None], &[starved; 3], &[0.0; 4], &[None; 3]),
        (&[Some(0)], &[waits], &[0.4, 0.9, 0.1, 0.1], &[None]),
        (&[None], &[waits], &[0.9, 0.9], &[None]),
    ] {
        let uses: Vec<_> =
            uses.iter().map(|&(running, waiting)| Use { running, waiting }).collect();
        let idle = idle.iter().copied().enumerate().collect();
        assert_eq!(choose(bound, &uses, idle), expected, "{bound:?} {uses:?}");
    }
}
