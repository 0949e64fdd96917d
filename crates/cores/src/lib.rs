//! Measures who uses the processor, and holds processes to some of its cores.
//!
//! All of this only buys speed. So where the system will not tell or will not obey, callers do without.

use std::time::Duration;

use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

/// Some of the machine's cores, by number.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cores(pub Vec<usize>);

impl Cores {
    /// Those that the calling thread may use. `None` if a container's quota allows it less than all
    /// of their time.
    pub fn without_quota() -> Option<Self> {
        let allowed = sched_getaffinity(None).ok()?;
        let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect();
        (std::thread::available_parallelism().ok()?.get() >= cores.len()).then_some(Self(cores))
    }

    /// For how long they have had nothing to run since the machine started, together.
    pub fn time_idle(&self) -> Option<Duration> {
        let times = KernelStats::current().ok()?.cpu_time;
        let idle = |core: &usize| {
            let time = times.get(*core)?;
            Some(time.idle_duration() + time.iowait_duration()?)
        };
        self.0.iter().map(idle).sum()
    }

    /// Holds every thread of a process to these. Its later threads inherit that.
    pub fn hold(&self, process: u32) {
        let (set, threads) =
            (self.to_set(), Process::new(process as i32).and_then(|it| it.tasks()));
        for thread in threads.into_iter().flatten().flatten() {
            // It may have ended since.
            let _ = sched_setaffinity(Pid::from_raw(thread.tid), &set);
        }
    }

    pub fn to_set(&self) -> CpuSet {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|core| set.set(*core));
        set
    }
}

/// The processor time that a process has used so far.
pub fn time_used(process: u32) -> Option<Duration> {
    let stat = Process::new(process as i32).ok()?.stat().ok()?;
    Some(Duration::from_secs(stat.utime + stat.stime) / procfs::ticks_per_second() as u32)
}
