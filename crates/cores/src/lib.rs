//! Measures who uses the processor, and holds threads to some of its cores.
//!
//! All of this only buys speed. So where the system will not tell or will not obey, callers do without.

use std::time::Duration;

use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity, sched_setaffinity};

/// Some of the machine's cores, by number.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cores(pub Vec<usize>);

/// A thread of any process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Thread(i32);

impl Cores {
    /// Those that the calling thread may use.
    pub fn allowed() -> Self {
        let allowed = sched_getaffinity(None).unwrap_or_default();
        Self((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect())
    }

    /// The same, or `None` if a container's quota allows less than all of their time.
    pub fn without_quota() -> Option<Self> {
        let within_quota = std::thread::available_parallelism().ok()?.get();
        Some(Self::allowed()).filter(|cores| cores.0.len() == within_quota)
    }

    /// For how long they have run none of this machine's programs since it started, together.
    pub fn time_idle(&self) -> Option<Duration> {
        let times = KernelStats::current().ok()?.cpu_time;
        let idle = |core: &usize| {
            let time = times.get(*core)?;
            Some(time.idle_duration() + time.iowait_duration()? + time.steal_duration()?)
        };
        self.0.iter().map(idle).sum()
    }

    /// Devices interrupt fixed cores, and a thread that is held to one of those waits for them.
    pub fn least_interrupted(&self, is_eligible: impl Fn(usize) -> bool) -> Option<usize> {
        self.by_interruptions().0.into_iter().find(|core| is_eligible(*core))
    }

    /// The same cores, from the one that has spent least time on interrupts since the machine started.
    pub fn by_interruptions(&self) -> Self {
        let times = KernelStats::current().map(|it| it.cpu_time).unwrap_or_default();
        let mut cores = self.clone();
        cores.0.sort_by_key(|core| times.get(*core).and_then(|it| Some(it.irq? + it.softirq?)));
        cores
    }

    /// Holds every thread of a process to these. Its later threads inherit that.
    pub fn hold(&self, process: u32) {
        Thread::all_of(process).for_each(|thread| self.hold_thread(thread));
    }

    pub fn hold_thread(&self, thread: Thread) {
        // It may have ended since it was seen.
        let _ = sched_setaffinity(Pid::from_raw(thread.0), &self.to_set());
    }

    pub fn to_set(&self) -> CpuSet {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|core| set.set(*core));
        set
    }
}

impl Thread {
    pub fn all_of(process: u32) -> impl Iterator<Item = Self> {
        let threads = Process::new(process as i32).and_then(|it| it.tasks());
        threads.into_iter().flatten().flatten().map(|it| Self(it.tid))
    }

    /// A thread of this process.
    pub fn named(name: &str) -> Option<Self> {
        let mut threads = Process::myself().ok()?.tasks().ok()?.flatten();
        threads.find(|it| it.stat().is_ok_and(|stat| stat.comm == name)).map(|it| Self(it.tid))
    }

    pub fn current() -> Self {
        Self(gettid().as_raw_pid())
    }
}

/// The processor time that a process has used so far.
pub fn time_used(process: u32) -> Option<Duration> {
    let stat = Process::new(process as i32).ok()?.stat().ok()?;
    Some(Duration::from_secs(stat.utime + stat.stime) / procfs::ticks_per_second() as u32)
}
