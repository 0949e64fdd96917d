//! Keepers that reach no worker, and pools that are a worker short.

use twinrun_proto::fault::{Fault, FaultKind};
use twinrun_sim::{Cluster, Failure, Plan};

use super::{Operation, SECOND, SEEDS, deposit, leader, script};

/// Asserts that a deposit of 1 gives this balance within `limit`.
fn assert_served(cluster: &mut Cluster, balance: i64, limit: std::time::Duration) {
    let began = cluster.tally().elapsed;
    assert_eq!(deposit(cluster, 1), Some(balance));
    let took = cluster.tally().elapsed - began;
    assert!(took < limit, "{took:?}");
}

/// That is one more than a retry on a fresh crew takes.
fn with_seven_workers(play: impl Fn(&mut Cluster)) -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let mut plan = Plan::calm(seed);
        (plan.workers, plan.worker_machines) = (7, 7);
        let mut cluster = Cluster::start(plan);
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        cluster.run_for(SECOND);
        play(&mut cluster);
        cluster.audit()
    })
}

#[test]
fn a_keeper_that_reaches_no_crew_hands_over_until_it_does() -> Result<(), Failure> {
    [0, 2].into_iter().try_for_each(|reached| {
        script(|cluster, old, _| {
            cluster.cut_from_workers(old, reached);
            assert_served(cluster, 101, 2 * SECOND);
            for balance in 102..130 {
                cluster.run_for(SECOND);
                assert_served(cluster, balance, SECOND / 10);
                assert_ne!(leader(cluster), old);
            }
        })
    })
}

#[test]
fn a_flipped_bit_with_one_of_seven_workers_down_delays_no_call() -> Result<(), Failure> {
    with_seven_workers(|cluster| {
        let workers = cluster.workers();
        cluster.kill(workers[0]);
        let flip = Fault { count: Some(1), ..Fault::always(FaultKind::FlipWrite) };
        cluster.inject(workers[1], flip);
        (101..130).for_each(|balance| assert_served(cluster, balance, SECOND / 10));
    })
}

#[test]
fn a_stalling_worker_in_a_pool_of_seven_delays_no_call() -> Result<(), Failure> {
    with_seven_workers(|cluster| {
        let workers = cluster.workers();
        cluster.inject(workers[0], Fault { ms: 900, ..Fault::always(FaultKind::Stall) });
        let flips = Fault { rate: 0.2, count: Some(1), ..Fault::always(FaultKind::FlipWrite) };
        cluster.inject(workers[1], flips);
        (101..160).for_each(|balance| assert_served(cluster, balance, SECOND / 10));
    })
}

#[test]
fn three_corrupt_workers_of_six_are_all_quarantined() -> Result<(), Failure> {
    (0..SEEDS).flat_map(|seed| [(seed, 2), (seed, 3)]).try_for_each(|(seed, copies)| {
        let mut plan = Plan::calm(seed);
        (plan.shape.copies, plan.workers, plan.worker_machines) = (copies, 6, 6);
        let mut cluster = Cluster::start(plan);
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        for worker in &cluster.workers()[..3] {
            cluster.inject(*worker, Fault::always(FaultKind::FlipWrite));
        }
        for account in 0..20 {
            cluster
                .invoke(&format!("account-{account}"), Operation::Deposit { amount: 123_456_789 });
            cluster.run_for(SECOND / 10);
        }
        // The audit checks that these are the corrupt ones.
        assert!(
            cluster.views().all(|view| view.machines_in_quarantine().len() == 3),
            "seed {seed}"
        );
        (101..130).for_each(|balance| assert_served(&mut cluster, balance, SECOND / 10));
        cluster.audit()
    })
}
