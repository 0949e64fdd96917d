//! What runs cost a thread in processor time.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Reading a thread's processor time is a system call, so it is only done once runs have taken this long.
const READ_EVERY: Duration = Duration::from_micros(250);
/// Less than this says too little: one run that finds the caches cold would pass for costly.
const LEAST_SAMPLE: Duration = Duration::from_micros(900);

/// Belongs to the thread that started it.
#[derive(Default)]
pub struct CostMeter {
    /// The runs of this sample, and what those that are accounted for have cost.
    runs: u32,
    used: Duration,
    /// The thread's processor time at the last reading, and how long runs have taken by the wall
    /// clock since then.
    read: Duration,
    unread: Duration,
}

pub struct Spent {
    /// The most that the last run can have cost.
    pub last: Duration,
    /// Now and then, the mean cost of the latest runs.
    pub mean: Option<Duration>,
}

impl CostMeter {
    /// Call this before runs, whenever the thread has done other work, such as on sockets.
    pub fn resume(&mut self) {
        // So short a time cannot hide a wait for a core that would matter.
        self.used += std::mem::take(&mut self.unread);
        self.read = processor_time();
    }

    pub fn count_run(&mut self, elapsed: Duration) -> Spent {
        self.runs += 1;
        self.unread += elapsed;
        let mut last = elapsed;
        if self.unread >= READ_EVERY {
            let before = std::mem::replace(&mut self.read, processor_time());
            let used = self.read.saturating_sub(before).min(std::mem::take(&mut self.unread));
            self.used += used;
            last = last.min(used);
        }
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
    meter.resume();
    std::thread::sleep(away);
    assert!(meter.count_run(away).mean.is_none_or(|cost| cost < away / 4));

    let mut meter = CostMeter::default();
    compute();
    meter.resume();
    assert_eq!(meter.count_run(away).mean, None, "the work between runs was counted");
    compute();
    assert!(meter.count_run(away).mean.unwrap() >= LEAST_SAMPLE);
}
