//! The time by which a leader ends what is promised to last.

use twinrun_proto::Timestamp;
use twinrun_proto::time::WitnessedTime;
use twinrun_scheduler::Scheduler;

use crate::env::Env;

/// The witnessed time, put back to what a worker's clock on another machine has reached too.
///
/// Witnesses bear out a clock that is some seconds ahead of theirs, so by itself that time may be early.
pub fn expiry_time(env: &Env, scheduler: &Scheduler) -> Option<WitnessedTime> {
    let time = env.witnessed?;
    let lead = scheduler.lead_of(time.at, env.now).as_micros() as u64;
    Some(WitnessedTime { at: Timestamp(time.at.0 - lead), ..time }).filter(|it| it.get().is_some())
}
