//! Gives a busy leading lane a core of its own, on a machine that does little else than this keeper.
//!
//! Kernels in virtual machines tend to wake a thread on a core that is already running, as waking an
//! idle one is costly. A lane that sleeps between its passes so loses its caches, and often waits out
//! another thread's time slice. One that stays on a core and never sleeps does neither, and the kernel
//! keeps other threads away from it. On a shared machine that would only take time from the others.
//!
//! `journal/own-cores.md` has the measurements.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use procfs::{CpuTime, CurrentSI, KernelStats};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use rustix::time::{ClockId, clock_gettime};

/// A lane's load, and the machine's, are judged over this long.
const WINDOW: Duration = Duration::from_millis(200);
/// The share of its time that a lane must work to take a core, and to keep it.
const BUSY: f64 = 0.2;
const STILL_BUSY: f64 = 0.1;

/// The cores that a keeper's lanes may take.
pub(super) struct Cores {
    allowed: CpuSet,
    state: Mutex<State>,
}

struct State {
    /// How many more may be taken.
    spare: usize,
    taken: CpuSet,
    last: Option<Reading>,
    is_alone: bool,
}

/// Processor time so far.
#[derive(Clone, Copy)]
struct Reading {
    at: Instant,
    keeper: Duration,
    machine: Duration,
}

/// One lane's claim on a core. It must stay on that lane's thread.
pub(super) struct Claim<'a> {
    cores: &'a Cores,
    core: Option<usize>,
    window_began: Instant,
    worked: Duration,
}

impl Cores {
    pub fn new() -> std::io::Result<Self> {
        let allowed = sched_getaffinity(None)?;
        let spare = takeable(allowed.count() as usize, twinrun_net::cores());
        let state = State { spare, taken: CpuSet::new(), last: None, is_alone: false };
        Ok(Self { allowed, state: state.into() })
    }

    pub fn claim(&self) -> Claim<'_> {
        Claim { cores: self, core: None, window_began: Instant::now(), worked: Duration::ZERO }
    }

    /// The core for a lane that has `held`, and is busy or not. Without `/proc` there is none.
    fn review(&self, held: Option<usize>, is_busy: bool) -> Option<usize> {
        let mut state = self.state.lock();
        let stats = is_busy.then(KernelStats::current).and_then(Result::ok);
        let deserves = stats.as_ref().is_some_and(|stats| state.note(Reading::take(&stats.total)));
        // Interrupts are served on fixed cores, which a lane would have to share with them.
        let cores = stats.iter().flat_map(|stats| stats.cpu_time.iter().enumerate());
        let cores = cores.filter(|(core, _)| *core < CpuSet::MAX_CPU && self.allowed.is_set(*core));
        state.assign(held, deserves, cores.map(|(core, time)| (core, in_kernel(time))))
    }
}

impl Claim<'_> {
    pub fn has_core(&self) -> bool {
        self.core.is_some()
    }

    pub fn note_work(&mut self, work: Duration) {
        self.worked += work;
    }

    /// Takes a core or gives it back, at the end of each window.
    pub fn review(&mut self, now: Instant, leads: bool) {
        let window = now - self.window_began;
        if window < WINDOW {
            return;
        }
        let load = std::mem::take(&mut self.worked).div_duration_f64(window);
        let is_busy = leads && load >= if self.has_core() { STILL_BUSY } else { BUSY };
        let core = self.cores.review(self.core, is_busy);
        if core != self.core {
            tracing::debug!(?core, "a lane's core changed");
            // If this fails the lane polls wherever it is, which is slower and no less correct.
            let _ = sched_setaffinity(None, &core.map_or(self.cores.allowed, only));
        }
        (self.core, self.window_began) = (core, now);
    }
}

impl State {
    /// Returns whether the keeper does most of the machine's work. No two processes can, so two
    /// keepers never take the same core.
    fn note(&mut self, now: Reading) -> bool {
        let last = *self.last.get_or_insert(now);
        if now.at - last.at >= WINDOW {
            let machine = now.machine.saturating_sub(last.machine);
            (self.is_alone, self.last) = (2 * (now.keeper - last.keeper) > machine, Some(now));
        }
        self.is_alone
    }

    /// `cores` has each allowed core, with the time that the kernel has spent on it.
    fn assign(
        &mut self,
        held: Option<usize>,
        deserves: bool,
        cores: impl Iterator<Item = (usize, u64)>,
    ) -> Option<usize> {
        match held {
            Some(core) if !deserves => {
                self.taken.unset(core);
                self.spare += 1;
                None
            }
            None if deserves && self.spare > 0 => {
                let free = cores.filter(|(core, _)| !self.taken.is_set(*core));
                let (core, _) = free.min_by_key(|(_, in_kernel)| *in_kernel)?;
                self.taken.set(core);
                self.spare -= 1;
                Some(core)
            }
            unchanged => unchanged,
        }
    }
}

impl Reading {
    /// Interrupts are left out of the machine's work, as most are the keeper's own packets.
    fn take(all: &CpuTime) -> Self {
        Self {
            at: Instant::now(),
            keeper: clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default(),
            machine: all.user_duration() + all.nice_duration() + all.system_duration(),
        }
    }
}

/// Followers, the log and the network need the larger half. Under a quota, polling would use it up.
fn takeable(allowed: usize, within_quota: usize) -> usize {
    if within_quota < allowed { 0 } else { (allowed - 1) / 2 }
}

fn in_kernel(time: &CpuTime) -> u64 {
    time.system + time.irq.unwrap_or(0) + time.softirq.unwrap_or(0)
}

fn only(core: usize) -> CpuSet {
    let mut set = CpuSet::new();
    set.set(core);
    set
}

#[cfg(test)]
mod tests {
    use super::*;

    fn state(spare: usize) -> State {
        State { spare, taken: CpuSet::new(), last: None, is_alone: false }
    }

    #[test]
    fn under_half_of_the_cores_are_taken_and_none_under_a_quota() {
        for (allowed, within_quota, expected) in [(2, 2, 0), (4, 4, 1), (8, 8, 3), (64, 8, 0)] {
            assert_eq!(takeable(allowed, within_quota), expected, "{allowed} {within_quota}");
        }
    }

    #[test]
    fn lanes_get_the_cores_that_the_kernel_uses_least_and_give_them_back() {
        let mut state = state(2);
        for (held, deserves, expected) in [
            (None, false, None),
            (None, true, Some(2)),
            (None, true, Some(0)),
            (None, true, None),
            (Some(0), true, Some(0)),
            (Some(2), false, None),
            (None, true, Some(2)),
        ] {
            let cores = [5, 90, 3, 7].into_iter().enumerate();
            assert_eq!(state.assign(held, deserves, cores), expected, "{held:?} {deserves}");
        }
    }

    #[test]
    fn a_keeper_is_alone_only_while_it_does_most_of_the_machines_work() {
        let (mut state, start) = (state(1), Instant::now());
        for (at, keeper, machine, expected) in [
            (0, 9000, 9000, false),
            (200, 9600, 9900, true),
            (250, 9600, 10_400, true),
            (400, 10_200, 11_100, false),
        ] {
            let ms = Duration::from_millis;
            let reading = Reading { at: start + ms(at), keeper: ms(keeper), machine: ms(machine) };
            assert_eq!(state.note(reading), expected, "at {at}");
        }
    }
}
