//! Atomic calls in cycles, through failovers and splits, and with a fee account.

use std::time::Duration;

use twinrun_proto::ShardId;
use twinrun_sim::{Cluster, Failure, Plan};

use crate::{SECOND, SEEDS, count};

/// Three purses on three shards.
fn crowded(seed: u64) -> Cluster {
    let mut plan = Plan::calm(seed);
    (plan.accounts, plan.shape.shards) = (1, 3);
    plan.tuning.split.rate_with_idle_keepers = f64::INFINITY;
    let mut cluster = Cluster::start(plan);
    cluster.run_for(SECOND);
    cluster
}

#[test]
fn cycles_among_three_purses_all_end_soon_and_use_no_retry() -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let mut cluster = crowded(seed);
        cluster.pay_in_cycles(300, SECOND / 10);
        for _ in 0..20 {
            cluster.read_purses();
            cluster.run_for(SECOND / 100);
        }
        cluster.run_for(SECOND);
        assert_eq!(cluster.open_orders(), 0, "seed {seed}");
        assert!(count(&cluster, "a loan that is still needed is given back") > 0);
        assert_eq!(count(&cluster, "copies diverged"), 0);
        cluster.audit()
    })
}

#[test]
fn a_keeper_dies_at_each_millisecond_of_some_calls() -> Result<(), Failure> {
    (0..30).try_for_each(|after_ms| {
        let mut cluster = crowded(after_ms);
        cluster.pay_in_cycles(12, SECOND / 200);
        cluster.run_for(Duration::from_millis(after_ms));
        cluster.kill(cluster.keepers()[after_ms as usize % 3]);
        cluster.read_purses();
        cluster.await_calls();
        assert_eq!(cluster.open_orders(), 0, "after {after_ms} ms");
        cluster.audit()
    })
}

#[test]
fn loans_and_delegations_go_on_through_splits_and_a_restore() -> Result<(), Failure> {
    let mut torn_cuts = 0;
    for seed in 0..SEEDS {
        let mut cluster = crowded(seed);
        for shard in 0..3 {
            cluster.split(ShardId(shard), 1 << 13);
            while cluster.shard_count() == 3 + shard {
                cluster.pay_in_cycles(2, SECOND / 100);
                cluster.run_for(SECOND / 100);
            }
        }
        for _ in 0..8 {
            cluster.pay_in_cycles(30, SECOND / 20);
            cluster.run_for(SECOND / 20);
            cluster.back_up_and_restore();
            cluster.run_for(2 * SECOND);
        }
        assert!(count(&cluster, "an invocation is delegated") > 0);
        torn_cuts += count(&cluster, "a cut has parts of atomic calls on their way");
        cluster.audit()?;
    }
    assert!(torn_cuts > 0, "no cut had a part on its way");
    Ok(())
}

/// The loss leaves loans that only one side knows of, and delegations whose ends are lost.
#[test]
fn calls_go_on_after_a_shard_has_lost_commits_in_the_middle_of_them() -> Result<(), Failure> {
    (0..4 * SEEDS).try_for_each(|seed| {
        let mut plan = Plan::calm(seed).with_purses();
        (plan.accounts, plan.shape.shards, plan.keepers) = (6, 4, 4 + seed as usize % 3);
        plan.tuning.open_invocations = 8;
        let mut cluster = Cluster::start(plan);
        cluster.lose_commits()?;
        cluster.pay_in_cycles(30, SECOND);
        cluster.audit()
    })
}
