//! Elections that need every keeper's vote, so that any two candidates in one term both lose.

use std::time::Duration;

use twinrun_sim::{Cluster, Failure, Plan};

use crate::{SECOND, slow_disk};

/// Restarts two of three keepers while some disks are slow. Returns how long after the disks have
/// recovered every keeper votes in all twelve shards, and all of those serve.
fn outage(
    seed: u64,
    latency: Duration,
    sync_ms: i64,
    lasts: Duration,
) -> Result<Duration, Failure> {
    let mut plan = Plan::calm(seed);
    (plan.shape.shards, plan.latency, plan.is_steady) = (12, latency, true);
    let mut cluster = Cluster::start(plan);
    cluster.fund();
    cluster.run_for(5 * SECOND);
    let mut keepers = cluster.keepers();
    keepers.rotate_left(seed as usize % 3);
    // The disks of the survivor, of one that restarts, or of all three.
    let slow = [&keepers[2..], &keepers[..1], &keepers[..]][(seed / 3 % 3) as usize];
    slow.iter().for_each(|keeper| cluster.inject(*keeper, slow_disk(sync_ms)));
    keepers[..2].iter().for_each(|keeper| cluster.kill(*keeper));
    keepers[..2].iter().for_each(|keeper| cluster.restart(*keeper));
    cluster.run_for(lasts);
    keepers.iter().for_each(|keeper| cluster.clear_faults(*keeper));

    let recovered = cluster.tally().elapsed;
    cluster.run_until(120 * SECOND, |it| keepers.iter().all(|keeper| it.is_ready(*keeper)));
    let outage = cluster.tally().elapsed - recovered;
    cluster.audit().map(|()| outage)
}

#[test]
fn every_shard_serves_within_5_s_of_two_restarts_on_slow_disks() -> Result<(), Failure> {
    let mut seeds = 0..;
    for latency in [50, 5_000, 15_000, 40_000].map(Duration::from_micros) {
        let faults = [(200, 2), (500, 2), (2000, 2), (500, 20), (2000, 20)];
        let cases = faults.into_iter().flat_map(|fault| [fault; 3]).zip(seeds.by_ref());
        twinrun_sim::side_by_side(cases, |((sync_ms, seconds), seed)| {
            let outage = outage(seed, latency, sync_ms, seconds * SECOND)?;
            let fault = format!("{sync_ms} ms syncs for {seconds} s, {latency:?} links");
            assert!(outage < 5 * SECOND, "seed {seed}, {fault}: {outage:?}");
            Ok(())
        })
        .collect::<Result<(), Failure>>()?;
    }
    Ok(())
}
