//! Keepers that are dead, or that still answer their peers and cannot do their work.

use std::collections::BTreeSet;

use twinrun_proto::{NodeId, ShardId};
use twinrun_sim::{Cluster, Failure, Plan};

use crate::known_issues::{fund, funded};
use crate::{SECOND, balance, count, deposit, leader, script, slow_disk};

#[test]
fn a_keeper_whose_disk_has_hung_is_not_ready() {
    let mut cluster = funded(|_| {});
    let hung = cluster.keepers()[2];
    cluster.inject(hung, slow_disk(600_000));
    for nth in 1..=20 {
        assert_eq!(deposit(&mut cluster, 1), Some(1000 + nth));
        cluster.run_for(SECOND);
    }
    assert!(!cluster.is_ready(hung), "it passes for ready");
}

#[test]
fn an_idle_keeper_whose_disk_has_hung_is_not_ready() {
    let mut cluster = funded(|_| {});
    let hung = cluster.keepers()[2];
    cluster.inject(hung, slow_disk(600_000));
    cluster.run_for(20 * SECOND);
    assert!(!cluster.is_ready(hung), "it passes for ready");
}

#[test]
fn an_idle_keeper_is_ready_again_once_its_disk_goes_on() {
    let mut cluster = funded(|_| {});
    let hung = cluster.keepers()[2];
    cluster.inject(hung, slow_disk(10_000));
    assert!(cluster.run_until(6 * SECOND, |it| !it.is_ready(hung)), "it passes for ready");
    cluster.clear_faults(hung);
    assert!(cluster.run_until(20 * SECOND, |it| it.is_ready(hung)));
    cluster.audit().unwrap();
}

/// A disk counts as stuck once a write has waited 3 s, and no sync of this one takes 2 s.
#[test]
fn one_write_to_an_idle_disk_that_is_only_slow_leaves_its_keeper_ready() {
    let mut cluster = funded(|_| {});
    let slow = cluster.keepers().into_iter().rfind(|it| *it != leader(&cluster)).unwrap();
    cluster.inject(slow, slow_disk(1800));
    let fails_within = |it: &mut Cluster, span| it.run_until(span, |it| !it.is_ready(slow));
    assert!(!fails_within(&mut cluster, 10 * SECOND), "the probes alone are too much");
    // Each read is one entry, and comes a little later in the period of the probes.
    for _ in 0..10 {
        cluster.read("ann");
        assert!(!fails_within(&mut cluster, SECOND * 61 / 10), "it counts as stuck");
    }
}

#[test]
fn a_keeper_may_restart_beside_one_whose_disk_has_hung() {
    let mut cluster = funded(|_| {});
    let keepers = cluster.keepers();
    cluster.inject(keepers[2], slow_disk(600_000));
    assert_eq!(deposit(&mut cluster, 1), Some(1001));
    cluster.run_for(5 * SECOND);
    cluster.kill(keepers[1]);
    cluster.restart(keepers[1]);
    assert_eq!(balance(&mut cluster), Some(1001));
}

#[test]
fn a_keeper_that_nobody_can_dial_hands_over_until_it_can_be_dialled() -> Result<(), Failure> {
    script(|cluster, walled_in, _| {
        cluster.wall_in(walled_in);
        cluster.run_for(4 * SECOND);
        assert_eq!(deposit(cluster, 1), Some(101));
        assert!(leader(cluster) != walled_in && !cluster.is_ready(walled_in));
        cluster.heal();
        assert!(cluster.run_until(2 * SECOND, |it| it.is_ready(walled_in)));
    })
}

#[test]
fn a_move_to_a_keeper_whose_disk_fills_goes_to_another() {
    let mut cluster = funded(|plan| (plan.keepers, plan.tuning.chunk_bytes) = (5, 1));
    fund(&mut cluster, 50);
    let placement = |it: &Cluster| {
        it.views().max_by_key(|view| view.version).unwrap().placement[&ShardId(0)].clone()
    };
    let keepers = cluster.keepers();
    let node = |nth: usize| NodeId::of(&format!("keeper-{nth}"));
    let leaver = (0..5).find(|nth| placement(&cluster).is_held_by(node(*nth))).unwrap();
    cluster.kill(keepers[leaver]);
    cluster.run_for(3 * SECOND);
    cluster.evacuate(keepers[leaver], true);
    assert!(cluster.run_until(10 * SECOND, |it| placement(it).is_moving()));
    let joiner = (0..5).find(|nth| placement(&cluster).joining.contains(&node(*nth))).unwrap();
    cluster.set_disk_full(keepers[joiner], true);
    let has_ended = |it: &Cluster| !placement(it).is_held_by(node(leaver));
    assert!(cluster.run_until(60 * SECOND, has_ended), "it is never called off");
}

#[test]
fn draining_a_dead_keeper_keeps_every_shard_in_three_zones() {
    let mut cluster = funded(|plan| (plan.keepers, plan.zones, plan.shape.shards) = (6, 3, 18));
    cluster.run_for(10 * SECOND);
    let dead = cluster.keepers()[0];
    cluster.kill(dead);
    cluster.run_for(3 * SECOND);
    cluster.evacuate(dead, true);
    cluster.run_until(60 * SECOND, |it| {
        let view = it.views().max_by_key(|view| view.version).unwrap();
        for placement in view.placement.values() {
            let zones =
                BTreeSet::from_iter(placement.replicas.iter().map(|it| &view.nodes[it].zone));
            assert_eq!(zones.len(), 3, "a shard has two replicas in one zone");
        }
        view.placement.values().all(|it| !it.is_held_by(NodeId::of("keeper-0")))
    });
}

#[test]
fn a_dead_keeper_is_given_up_although_the_directory_keeps_changing_leaders() {
    let mut cluster =
        funded(|plan| (plan.keepers, plan.tuning.keeper_dead_after) = (5, 60 * SECOND));
    let (keepers, view) = (cluster.keepers(), cluster.views().next().unwrap().clone());
    let node = |nth: usize| NodeId::of(&format!("keeper-{nth}"));
    let holds = |shard, nth: usize| view.placement[&shard].is_held_by(node(nth));
    let dead = (0..5).rfind(|nth| holds(ShardId(0), *nth)).unwrap();
    cluster.kill(keepers[dead]);
    for _ in 0..3 {
        // A balancer that has missed its turns is replaced, as at a change of leader.
        for keeper in keepers.iter().filter(|it| **it != keepers[dead]) {
            cluster.pause(*keeper);
        }
        cluster.run_for(3 * SECOND);
        keepers.iter().for_each(|keeper| cluster.resume(*keeper));
        cluster.run_for(27 * SECOND);
    }
    let view = cluster.views().max_by_key(|view| view.version).unwrap();
    assert!(!view.placement[&ShardId(0)].is_held_by(node(dead)));
}

#[test]
fn many_shards_are_copied_at_once_over_a_slow_link() -> Result<(), Failure> {
    let mut plan = Plan::calm(0);
    (plan.tuning.checkpoint_bytes, plan.tuning.retained_log_bytes) = (1, 0);
    (plan.tuning.chunk_bytes, plan.shape.shards) = (16 << 10, 9);
    plan.tuning.split.rate_with_idle_keepers = f64::INFINITY;
    let mut cluster = Cluster::start(plan);
    cluster.fill_sacks(300, 300, 16 << 10);
    cluster.run_for(10 * SECOND);
    let emptied = cluster.keepers()[2];
    cluster.swap_disk(emptied, cluster.rejoined_disk());
    cluster.run_for(3 * SECOND);
    // The stores hold 5 MB, so this takes 10 s at best.
    cluster.set_bandwidth(Some(500_000));
    cluster.restart(emptied);
    assert!(cluster.run_until(30 * SECOND, |it| it.is_ready(emptied)));
    assert!(count(&cluster, "a snapshot is installed") >= 9);
    cluster.set_bandwidth(None);
    cluster.audit()
}
