//! Sends between shards, while one of their two ends is in trouble.

use std::time::Duration;

use twinrun_check::{Answer, Operation};
use twinrun_sim::{Cluster, Failure, Host, Plan};

use crate::{SECOND, SEEDS, balance, count, deposit, leader};

const MS: Duration = Duration::from_millis(1);

/// A cluster of several shards, and a funded payer whose leader is not ann's.
fn payer_apart_from_ann(seed: u64) -> (Cluster, String, Host) {
    let mut plan = Plan::calm(seed);
    (plan.shape.shards, plan.keepers, plan.is_steady) = (6, 6, true);
    let mut cluster = Cluster::start(plan);
    assert_eq!(deposit(&mut cluster, 100), Some(100));
    cluster.run_for(3 * SECOND);
    let view = cluster.views().next().unwrap().clone();
    let replicas =
        |key: &str| view.replicas(view.shard_of(&Cluster::account(key))).collect::<Vec<_>>();
    let is_apart = |key: &String| replicas(key).iter().all(|it| !replicas("ann").contains(it));
    let payer =
        (0..1000).map(|n| format!("payer{n}")).find(is_apart).expect("two shards are apart");
    cluster.invoke(&payer, Operation::Deposit { amount: 1 << 20 });
    cluster.await_calls();
    assert!(pays_ann(&mut cluster, &payer, SECOND));
    let leader = cluster.leader(&Cluster::account(&payer)).unwrap();
    (cluster, payer, leader)
}

/// Whether the client has a 200 in time.
fn pays_ann(cluster: &mut Cluster, payer: &str, within: Duration) -> bool {
    let key = cluster.invoke(payer, Operation::Transfer { to: "ann".into(), amount: 1 });
    cluster.run_until(within, |it| {
        matches!(it.answer(&key), Some(Answer::Committed { delivered: true, .. }))
    })
}

#[test]
fn a_transfer_takes_nine_hops_and_two_syncs() -> Result<(), Failure> {
    let (mut cluster, payer, _) = payer_apart_from_ann(0);
    let Plan { latency, sync, .. } = Plan::calm(0);
    cluster.run_for(SECOND);
    assert!(pays_ann(&mut cluster, &payer, 10 * latency + 2 * sync));
    cluster.audit()
}

#[test]
fn a_guess_that_is_never_proven_leaves_no_trace_and_holds_up_nobody() -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let (mut cluster, payer, cut_off) = payer_apart_from_ann(seed);
        let receiver = leader(&cluster);
        let others: Vec<_> = cluster.keepers().into_iter().filter(|it| *it != receiver).collect();
        cluster.block(&[cut_off], &others);
        assert!(!pays_ann(&mut cluster, &payer, 3 * MS));

        let key = cluster.invoke("ann", Operation::Deposit { amount: 10 });
        assert!(cluster.run_until(12 * MS, |it| it.answer(&key).is_some()), "ann is held up");
        assert_eq!(count(&cluster, "guesses are withdrawn"), 1);
        assert_eq!(balance(&mut cluster), Some(111));
        cluster.cut_power(cut_off);
        cluster.audit()
    })
}
