//! What runs cost a thread in processor time.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use twinrun_proto::Moment;

/// Reading a thread's processor time is a system call. A run that took less than this by the wall clock
/// needs none, as so short a time cannot hide a wait for a core that would matter.
const QUICK: Duration = Duration::from_micros(100);
/// A longer run needs a reading from before it too, and one of this age will do. The work on sockets
/// since then is too little to make a run that waited for a core look slow.
const READING_LASTS: Duration = Duration::from_millis(4);
/// Less than this says too little: one run that finds the caches cold would pass for costly.
const LEAST_SAMPLE: Duration = Duration::from_micros(900);

/// Belongs to the thread that started it.
#[derive(Default)]
pub struct CostMeter {
    /// The runs of this sample, and what one step of each has cost.
    runs: u32,
    used: Duration,
    /// The thread's processor time at the last reading, and how long runs have taken by the wall
    /// clock since then.
    read: Duration,
    unread: Duration,
    next_reading: Moment,
}

pub struct Spent {
    /// The most that the last run can have cost for each of its steps.
    pub last: Duration,
    /// Now and then, the mean cost of a step in the latest runs.
    pub mean: Option<Duration>,
}

impl CostMeter {
    /// Call this before runs, whenever the thread has done other work, such as on sockets.
    pub fn resume(&mut self, now: Moment) {
        if now >= self.next_reading {
            (self.read, self.unread) = (processor_time(), Duration::ZERO);
            self.next_reading = now + READING_LASTS;
        }
    }

    #[inline]
    pub fn count_run(&mut self, elapsed: Duration, steps: u32) -> Spent {
        let whole = if elapsed < QUICK {
            self.unread += elapsed;
            elapsed
        } else {
            let before = std::mem::replace(&mut self.read, processor_time());
            self.read.saturating_sub(before + std::mem::take(&mut self.unread)).min(elapsed)
        };
        // A hot entity's long run of cheap handlers is no reason for more threads.
        let last = if steps > 1 { whole / steps } else { whole };
        self.runs += 1;
        self.used += last;
        let mean = (self.used >= LEAST_SAMPLE)
            .then(|| std::mem::take(&mut self.used) / std::mem::take(&mut self.runs));
        Spent { last, mean }
    }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[test]
fn only_a_runs_own_time_on_a_processor_counts() {
    let (mut meter, away) = (CostMeter::default(), Duration::from_millis(200));
    let compute = || {
        let began = processor_time();
        while processor_time() - began < 2 * LEAST_SAMPLE {}
    };
    meter.resume(Moment(0));
    std::thread::sleep(away);
    assert!(meter.count_run(away, 1).mean.is_none_or(|cost| cost < away / 4));

    let mut meter = CostMeter::default();
    compute();
    meter.resume(Moment(0));
    assert_eq!(meter.count_run(away, 1).mean, None, "the work between runs was counted");
    compute();
    assert!(meter.count_run(away, 1).mean.unwrap() >= LEAST_SAMPLE);
}

#[test]
fn a_long_run_of_cheap_handlers_is_cheap() {
    let (mut meter, each) = (CostMeter::default(), Duration::from_micros(3));
    let means: Vec<_> = (0..1000).filter_map(|_| meter.count_run(30 * each, 30).mean).collect();
    assert!(!means.is_empty() && means.iter().all(|mean| *mean == each), "{means:?}");
}
