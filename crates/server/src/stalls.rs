//! Notices when the whole process stands still, as when its machine is paused or starved.
//!
//! A thread of its own does nothing but sleep, and notes when it wakes late. A keeper that keeps
//! stalling hands over its shards, so the process's own work must never pass for a stall.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

const LOOK_EVERY: Duration = Duration::from_millis(10);
/// Waking later than this is more than scheduling explains.
const SHORTEST_STALL: Duration = Duration::from_millis(15);

/// How the time between two looks was spent.
#[derive(Clone, Copy)]
struct Interval {
    length: Duration,
    /// The watching thread was ready to run, and had no core.
    queued: Duration,
    /// The processor time of all threads of the process.
    worked: Duration,
}

/// Calls `on_stall` with the length of each stall, for the life of the process.
pub(crate) fn watch(on_stall: impl Fn(Duration) + Send + 'static) -> std::io::Result<()> {
    let watch = move || {
        let statistics = File::open("/proc/thread-self/schedstat").ok();
        let look = || (Instant::now(), statistics.as_ref().and_then(time_queued), time_worked());
        let mut last = look();
        loop {
            std::thread::sleep(LOOK_EVERY);
            let (then, had_queued, had_worked) = std::mem::replace(&mut last, look());
            let (now, queued, worked) = last;
            let interval = Interval {
                length: now - then,
                queued: queued.zip(had_queued).map_or(Duration::ZERO, |(a, b)| a.saturating_sub(b)),
                worked: worked.saturating_sub(had_worked),
            };
            interval.stall().into_iter().for_each(&on_stall);
        }
    };
    std::thread::Builder::new().name("stall-watch".into()).spawn(watch).map(drop)
}

impl Interval {
    /// A wait for a core is no stall if the process's other threads had one meanwhile.
    fn stall(self) -> Option<Duration> {
        let excused = if self.worked >= self.length / 2 { self.queued } else { Duration::ZERO };
        Some(self.length.saturating_sub(LOOK_EVERY + excused)).filter(|it| *it > SHORTEST_STALL)
    }
}

/// The file's second field, in nanoseconds. Only Linux has it.
fn time_queued(statistics: &File) -> Option<Duration> {
    let mut line = [0; 64];
    let length = statistics.read_at(&mut line, 0).ok()?;
    let nanos = str::from_utf8(&line[..length]).ok()?.split(' ').nth(1)?;
    nanos.parse().ok().map(Duration::from_nanos)
}

fn time_worked() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}

#[test]
fn a_pause_and_a_starved_machine_are_stalls_and_the_keepers_own_load_is_not() {
    for (case, times, expected) in [
        ("on time", [12, 1, 0], None),
        ("paused while idle", [50, 0, 0], Some(40)),
        ("paused while busy", [50, 2, 60], Some(38)),
        ("starved by other processes", [50, 40, 5], Some(40)),
        ("queued behind its own threads", [50, 40, 300], None),
    ] {
        let [length, queued, worked] = times.map(Duration::from_millis);
        let stall = Interval { length, queued, worked }.stall();
        assert_eq!(stall, expected.map(Duration::from_millis), "{case}");
    }
}
