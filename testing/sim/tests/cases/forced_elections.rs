//! Which logs an operator's forced recovery does without.

use twinrun_proto::{NodeId, ShardId};
use twinrun_sim::{Cluster, Failure, Plan};

use crate::{SECOND, SEEDS, balance, deposit, slow_disk};

const SHARD: ShardId = ShardId(0);

/// Ann holds 100.
fn funded(seed: u64, keepers: usize) -> Cluster {
    let mut plan = Plan::calm(seed);
    plan.keepers = keepers;
    let mut cluster = Cluster::start(plan);
    assert_eq!(deposit(&mut cluster, 100), Some(100));
    cluster.run_for(SECOND);
    cluster
}

/// The three keepers that the shard is moving to are all empty, and could elect one of themselves.
#[test]
fn a_recovery_during_a_move_takes_the_log_of_the_keeper_that_is_leaving() {
    for seed in 0..2 * SEEDS {
        let mut cluster = funded(seed, 4);
        let nth = seed as usize % 3;
        let (keepers, leaver) = (cluster.keepers(), NodeId::of(&format!("keeper-{nth}")));
        cluster.evacuate(keepers[nth], true);
        assert!(cluster.run_until(9 * SECOND, |it| {
            it.views().any(|view| view.placement[&SHARD].leaving.contains(&leaver))
        }));
        let disk = cluster.rejoined_disk();
        keepers.iter().for_each(|keeper| cluster.cut_power(*keeper));
        for keeper in keepers.iter().filter(|it| **it != keepers[nth]) {
            cluster.swap_disk(*keeper, disk.clone());
        }
        keepers.iter().for_each(|keeper| cluster.restart(*keeper));
        cluster.run_for(3 * SECOND);
        for shard in [SHARD, ShardId::DIRECTORY] {
            keepers.iter().rev().for_each(|keeper| cluster.force_replica(*keeper, shard));
        }
        cluster.run_for(10 * SECOND);
        assert_eq!(balance(&mut cluster), Some(100), "seed {seed}");
    }
}

/// The keeper is alone when the order comes, or soon after. The one with the whole log starts last.
#[test]
fn an_order_that_cannot_act_does_not_wait_for_keepers_to_start() -> Result<(), Failure> {
    (0..2 * SEEDS).try_for_each(|seed| {
        let mut cluster = funded(seed, 3);
        let [behind, emptied, whole] = cluster.keepers().try_into().unwrap();
        cluster.cut_power(behind);
        assert_eq!(deposit(&mut cluster, 1), Some(101));
        [emptied, whole].into_iter().for_each(|keeper| cluster.cut_power(keeper));
        cluster.restart(behind);
        cluster.run_for(SECOND * [1, 5][seed as usize % 2]);
        cluster.force_replica(behind, SHARD);
        cluster.run_for(5 * SECOND);
        cluster.swap_disk(emptied, cluster.rejoined_disk());
        cluster.restart(emptied);
        cluster.run_for(5 * SECOND);
        cluster.restart(whole);
        assert_eq!(balance(&mut cluster), Some(101), "seed {seed}");
        cluster.audit()
    })
}

/// The command gives no order over a broken link between keepers that answer it, so this one names none.
#[test]
fn a_recovery_over_a_broken_link_takes_the_log_that_one_empty_keeper_hears() {
    for seed in 0..6 {
        let mut cluster = funded(seed, 3);
        let mut keepers: [_; 3] = cluster.keepers().try_into().unwrap();
        keepers.rotate_left(seed as usize % 3);
        let [whole, emptied @ ..] = keepers;
        let disk = cluster.rejoined_disk();
        emptied.iter().for_each(|keeper| cluster.cut_power(*keeper));
        emptied.iter().for_each(|keeper| cluster.swap_disk(*keeper, disk.clone()));
        let cut_off = emptied[seed as usize / 3];
        cluster.sever([whole, cut_off]);
        emptied.iter().for_each(|keeper| cluster.restart(*keeper));
        cluster.run_for(5 * SECOND);
        // The order reaches the keepers one after another.
        cluster.force_replica_naming_none(cut_off, SHARD);
        cluster.run_for(SECOND);
        for shard in [SHARD, ShardId::DIRECTORY] {
            keepers.iter().rev().for_each(|it| cluster.force_replica_naming_none(*it, shard));
        }
        cluster.run_for(10 * SECOND);
        assert_eq!(balance(&mut cluster), Some(100), "seed {seed}");
    }
}

/// The links are whole until just before the order, as they are when `recover` has found none broken
/// and waits.
#[test]
fn a_recovery_takes_the_log_of_a_keeper_that_loses_both_links_just_before() {
    let mut cluster = funded(0, 3);
    let [whole, emptied @ ..]: [_; 3] = cluster.keepers().try_into().unwrap();
    let disk = cluster.rejoined_disk();
    emptied.iter().for_each(|keeper| cluster.cut_power(*keeper));
    emptied.iter().for_each(|keeper| cluster.swap_disk(*keeper, disk.clone()));
    emptied.iter().for_each(|keeper| cluster.restart(*keeper));
    cluster.run_for(5 * SECOND);
    emptied.iter().for_each(|keeper| cluster.sever([whole, *keeper]));
    cluster.run_for(2 * SECOND);
    for shard in [SHARD, ShardId::DIRECTORY] {
        cluster.keepers().into_iter().for_each(|keeper| cluster.force_replica(keeper, shard));
    }
    cluster.run_for(5 * SECOND);
    cluster.heal();
    cluster.run_for(10 * SECOND);
    let kept = balance(&mut cluster);
    assert_eq!(kept.expect("the shard serves"), 100, "the only whole log is dropped");
}

/// A replica says nothing while its term is on the way to its disk, so it seems to be gone.
#[test]
fn a_recovery_on_slow_disks_takes_the_only_whole_log() {
    for seed in 0..12 {
        let mut cluster = funded(seed, 3);
        let mut keepers: [_; 3] = cluster.keepers().try_into().unwrap();
        keepers.rotate_left(seed as usize % 3);
        let [_, emptied @ ..] = keepers;
        let disk = cluster.rejoined_disk();
        emptied.iter().for_each(|keeper| cluster.cut_power(*keeper));
        emptied.iter().for_each(|keeper| cluster.swap_disk(*keeper, disk.clone()));
        emptied.iter().for_each(|keeper| cluster.restart(*keeper));
        cluster.run_for(4 * SECOND);
        let force = |cluster: &mut Cluster| {
            for shard in [SHARD, ShardId::DIRECTORY] {
                keepers.iter().for_each(|keeper| cluster.force_replica(*keeper, shard));
            }
            cluster.run_for(17 * SECOND);
        };
        keepers.iter().for_each(|keeper| cluster.inject(*keeper, slow_disk(2500)));
        cluster.run_for(3 * SECOND);
        force(&mut cluster);
        keepers.iter().for_each(|keeper| cluster.clear_faults(*keeper));
        cluster.run_for(5 * SECOND);
        force(&mut cluster);
        assert_eq!(balance(&mut cluster), Some(100), "seed {seed}");
    }
}

/// Only the empty keeper gets the order. It passes to the one that is behind, which would win without
/// the third.
#[test]
fn an_order_that_passes_to_a_better_log_still_waits_for_the_keepers_that_answer() {
    for seed in 0..3 {
        let mut cluster = funded(seed, 3);
        let mut keepers: [_; 3] = cluster.keepers().try_into().unwrap();
        keepers.rotate_left(seed as usize);
        let [behind, emptied, whole] = keepers;
        cluster.cut_power(behind);
        assert_eq!(deposit(&mut cluster, 1), Some(101));
        cluster.cut_power(emptied);
        cluster.swap_disk(emptied, cluster.rejoined_disk());
        [behind, emptied].into_iter().for_each(|keeper| cluster.sever([whole, keeper]));
        [behind, emptied].into_iter().for_each(|keeper| cluster.restart(keeper));
        cluster.run_for(5 * SECOND);
        cluster.force_replica(emptied, SHARD);
        cluster.run_for(5 * SECOND);
        cluster.heal();
        cluster.run_for(10 * SECOND);
        assert_eq!(balance(&mut cluster), Some(101), "seed {seed}");
    }
}

/// Only one peer contradicts the old disk, so its keeper does not learn that it has been replaced.
#[test]
#[should_panic(expected = "the recovery waits for a disk that was given up")]
fn a_recovery_does_without_a_disk_that_an_earlier_one_gave_up() {
    let mut cluster = funded(0, 3);
    let keepers @ [survivor, returning, emptied] = cluster.keepers().try_into().unwrap();
    let empty = cluster.rejoined_disk();
    let recover = |cluster: &mut Cluster| {
        keepers.iter().for_each(|keeper| cluster.restart(*keeper));
        cluster.run_for(7 * SECOND);
        for shard in [SHARD, ShardId::DIRECTORY] {
            keepers.iter().for_each(|keeper| cluster.force_replica(*keeper, shard));
        }
        cluster.run_for(20 * SECOND);
    };
    cluster.cut_power(survivor);
    assert_eq!(deposit(&mut cluster, 50), Some(150));
    [returning, emptied].into_iter().for_each(|keeper| cluster.cut_power(keeper));
    let given_up = cluster.image(returning);
    [returning, emptied].into_iter().for_each(|keeper| cluster.swap_disk(keeper, empty.clone()));
    recover(&mut cluster);
    assert_eq!(deposit(&mut cluster, 1), Some(101));
    cluster.run_for(2 * SECOND);
    keepers.iter().for_each(|keeper| cluster.cut_power(*keeper));
    cluster.swap_disk(returning, given_up);
    cluster.swap_disk(emptied, empty.clone());
    recover(&mut cluster);
    let kept = balance(&mut cluster).expect("the recovery waits for a disk that was given up");
    assert_eq!(kept, 101);
}
