//! What runs cost a thread in processor time.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Reading a thread's processor time is a system call, so cheap runs share one reading.
const READ_EVERY: Duration = Duration::from_micros(250);
/// Less than this says too little: one run that finds the caches cold would pass for costly.
const LEAST_SAMPLE: Duration = Duration::from_micros(900);

/// Belongs to the thread that started it.
pub struct CostMeter {
    /// The thread's processor time when this sample began, and the runs since then.
    began: Duration,
    runs: u32,
    /// How long runs have taken by the wall clock since the last reading.
    unread: Duration,
}

impl CostMeter {
    pub fn start() -> Self {
        Self { began: processor_time(), runs: 0, unread: Duration::ZERO }
    }

    /// Now and then, returns the mean cost of the latest runs.
    pub fn count_run(&mut self, elapsed: Duration) -> Option<Duration> {
        self.runs += 1;
        self.unread += elapsed;
        if self.unread < READ_EVERY {
            return None;
        }
        self.unread = Duration::ZERO;
        let used = processor_time().saturating_sub(self.began);
        (used >= LEAST_SAMPLE).then(|| {
            self.began += used;
            used / std::mem::take(&mut self.runs)
        })
    }
}

fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

#[test]
fn only_time_on_a_processor_counts() {
    let (mut meter, away) = (CostMeter::start(), Duration::from_millis(200));
    std::thread::sleep(away);
    assert!(meter.count_run(away).is_none_or(|cost| cost < away / 4));

    let (mut meter, began) = (CostMeter::start(), processor_time());
    assert_eq!(meter.count_run(Duration::ZERO), None);
    while processor_time() - began < 2 * LEAST_SAMPLE {}
    assert!(meter.count_run(away).unwrap() >= LEAST_SAMPLE);
}
