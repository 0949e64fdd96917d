//! What each handler costs a worker, as measured there.

use std::collections::BTreeMap;
use std::time::Duration;

use twinrun_proto::Seal;

use crate::JobStep;

/// Below this many microseconds a step, a handler costs less than carrying it does, and is forgotten.
const NEGLIGIBLE_US: f64 = 20.0;
/// The weight of one step in the average. It is small enough that a handler which is slow once in
/// 200 times stays costly in between.
const WEIGHT: f64 = 1.0 / 512.0;

/// The mean microseconds of each handler that has lately had a costly step. While all are cheap it is
/// empty, and costs a run one test for that.
#[derive(Default)]
pub struct Costs(BTreeMap<Seal, f64>);

impl Costs {
    #[inline]
    pub fn estimate(&self, steps: &[JobStep]) -> Duration {
        if self.0.is_empty() {
            return Duration::ZERO;
        }
        Duration::from_micros(steps.iter().map(|it| self.of(it)).sum::<f64>() as u64)
    }

    /// `busy_us` is how long a copy took for all these steps. It is shared out as the estimates are.
    pub fn learn(&mut self, steps: &[JobStep], busy_us: u32) {
        let busy = f64::from(busy_us);
        let is_cheap = busy < NEGLIGIBLE_US * steps.len() as f64;
        if is_cheap && self.0.is_empty() {
            return;
        }
        let scale = busy / steps.iter().map(|step| self.of(step) + 1.0).sum::<f64>();
        for step in steps {
            let handler = step.request.kind();
            let mean = self.0.get(&handler).copied().unwrap_or(0.0);
            let sample = (mean + 1.0) * scale;
            let mean = mean + WEIGHT * (sample - mean);
            if sample.max(mean) < NEGLIGIBLE_US {
                self.0.remove(&handler);
            } else {
                self.0.insert(handler, mean);
            }
        }
    }

    fn of(&self, step: &JobStep) -> f64 {
        self.0.get(&step.request.kind()).copied().unwrap_or(0.0)
    }
}
