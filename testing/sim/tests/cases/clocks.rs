//! A machine that runs a keeper and two workers, and whose clocks jump.

use std::time::Duration;

use twinrun_sim::{Cluster, Failure, Plan};

use super::{SECOND, SEEDS};

const EIGHT_DAYS: Duration = Duration::from_secs(8 * 86_400);

/// Timers of 30 s are open when the clocks jump, and more are set while they are wrong.
fn jump(wall: i64, monotonic: u32) -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let mut plan = Plan::calm(seed);
        (plan.shape.shards, plan.workers, plan.shares_machine) = (6, 7, true);
        let mut cluster = Cluster::start(plan);
        let machine = cluster.shared_machine();
        cluster.set_timers(20, 30 * SECOND);
        cluster.run_for(SECOND);

        cluster.skew_clocks(&machine, wall * EIGHT_DAYS.as_millis() as i64);
        cluster.leap_clocks(&machine, monotonic * EIGHT_DAYS);
        for _ in 0..100 {
            cluster.set_timers(1, 30 * SECOND);
            cluster.run_for(SECOND / 20);
        }
        cluster.skew_clocks(&machine, 0);
        cluster.run_for(35 * SECOND);
        cluster.audit()
    })
}

#[test]
fn a_machine_whose_wall_clock_jumps_ahead_fires_no_timer_early() -> Result<(), Failure> {
    jump(1, 0)
}

#[test]
fn a_machine_whose_wall_clock_jumps_back_sets_no_timer_early() -> Result<(), Failure> {
    jump(-1, 0)
}

#[test]
fn a_machine_whose_monotonic_clock_jumps_fires_no_timer_early() -> Result<(), Failure> {
    jump(1, 1).and_then(|()| jump(0, 1))
}
