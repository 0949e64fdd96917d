//! The keepers' counters add up to what was committed, whoever led.

use twinrun_check::Operation;
use twinrun_sim::Cluster;

use crate::known_issues::funded;
use crate::{SECOND, balance, deposit, leader};

/// A leader is cut off after it has logged a deposit. If `is_replicated`, its followers have that
/// entry, and it does not hear so. Gives the number of commits, and the keepers' count of them.
fn depose_with_a_commit_open(mut cluster: Cluster, is_replicated: bool) -> [u64; 2] {
    let old = leader(&cluster);
    let followers: Vec<_> = cluster.keepers().into_iter().filter(|it| *it != old).collect();
    cluster.block(&followers, &[old]);
    if !is_replicated {
        cluster.block(&[old], &followers);
    }
    cluster.invoke("ann", Operation::Deposit { amount: 1 });
    cluster.run_for(SECOND / 20);
    cluster.block(&[old], &followers);
    cluster.await_calls();
    for _ in 0..5 {
        assert!(deposit(&mut cluster, 1).is_some());
        cluster.run_for(SECOND / 2);
    }
    cluster.heal();
    cluster.run_for(5 * SECOND);
    assert_eq!(balance(&mut cluster), Some(1006));
    [7, cluster.counted_commits()]
}

#[test]
fn a_commit_is_counted_once_although_its_leader_is_deposed() {
    for is_replicated in [false, true] {
        let [commits, counted] = depose_with_a_commit_open(funded(|_| {}), is_replicated);
        assert_eq!(counted, commits, "replicated: {is_replicated}");
    }
}

#[test]
fn a_commit_is_counted_although_its_leader_comes_back_through_a_snapshot() {
    for is_replicated in [false, true] {
        let cluster =
            funded(|plan| (plan.tuning.checkpoint_bytes, plan.tuning.retained_log_bytes) = (1, 0));
        let [commits, counted] = depose_with_a_commit_open(cluster, is_replicated);
        assert_eq!(counted, commits, "replicated: {is_replicated}");
    }
}

#[test]
fn a_commit_is_counted_although_its_leaders_replica_is_removed() {
    for is_replicated in [false, true] {
        let cluster = funded(|plan| (plan.keepers, plan.tuning.keeper_dead_after) = (4, SECOND));
        let [commits, counted] = depose_with_a_commit_open(cluster, is_replicated);
        assert_eq!(counted, commits, "replicated: {is_replicated}");
    }
}
