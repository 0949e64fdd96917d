//! Shards with five replicas, under two faults at once.

use std::time::Duration;

use twinrun_proto::view::{Change, Placement, ShardEpoch};
use twinrun_proto::{NodeId, ShardId};
use twinrun_sim::{Cluster, Failure, Feature, Host, Plan};

use crate::{SECOND, SEEDS, balance, count, deposit, leader};

/// Runs a script on five keepers, where ann holds 100. It is given them with her leader first.
fn script(play: impl Fn(&mut Cluster, [Host; 5])) -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let mut plan = Plan::calm(seed).with(Feature::FiveReplicas);
        (plan.tuning.checkpoint_bytes, plan.tuning.retained_log_bytes) = (1, 0);
        let mut cluster = Cluster::start(plan);
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        cluster.run_for(5 * SECOND);
        let (mut keepers, leader) = (cluster.keepers(), leader(&cluster));
        keepers.rotate_left(seed as usize % 5);
        keepers.sort_by_key(|keeper| *keeper != leader);
        play(&mut cluster, keepers.try_into().unwrap());
        cluster.audit()
    })
}

fn assert_serves_within_a_second(cluster: &mut Cluster, expected: i64) {
    let before = cluster.tally().elapsed;
    assert_eq!(deposit(cluster, 1), Some(expected));
    let wait = cluster.tally().elapsed - before;
    assert!(wait < SECOND, "the deposit took {wait:?}");
}

#[test]
fn any_two_may_die_and_then_a_third_may_restart_or_die() -> Result<(), Failure> {
    script(|cluster, [leader, second, third, ..]| {
        [leader, second].into_iter().for_each(|keeper| cluster.cut_power(keeper));
        assert_serves_within_a_second(cluster, 101);
        cluster.run_for(3 * SECOND);
        cluster.restart(third);
        assert_serves_within_a_second(cluster, 102);
        cluster.run_for(3 * SECOND);
        cluster.kill(third);
        assert_serves_within_a_second(cluster, 103);
    })
}

#[test]
fn one_may_die_while_another_loses_its_disk() -> Result<(), Failure> {
    script(|cluster, [leader, second, ..]| {
        cluster.kill(second);
        cluster.swap_disk(leader, cluster.rejoined_disk());
        cluster.restart(leader);
        assert_serves_within_a_second(cluster, 101);
    })
}

#[test]
fn four_go_on_after_a_power_cut_although_one_has_an_old_disk() -> Result<(), Failure> {
    script(|cluster, all @ [dead, forgetful, _, laggards @ ..]| {
        let old = cluster.image(forgetful);
        cluster.isolate(&laggards);
        assert_eq!(deposit(cluster, 10), Some(110));
        all.into_iter().for_each(|keeper| cluster.cut_power(keeper));
        cluster.swap_disk(forgetful, old);
        cluster.heal();
        laggards.into_iter().chain([forgetful]).for_each(|keeper| cluster.restart(keeper));
        assert_eq!(balance(cluster), None, "three that all lack the deposit have gone on");
        cluster.restart(all[2]);
        assert_eq!(balance(cluster), Some(110));
        cluster.restart(dead);
        assert!(cluster.run_until(5 * SECOND, |it| it.is_ready(dead)));
    })
}

#[test]
fn two_keepers_confirm_nothing() -> Result<(), Failure> {
    script(|cluster, [_, _, rest @ ..]| {
        rest.into_iter().for_each(|keeper| cluster.pause(keeper));
        assert_eq!(deposit(cluster, 1), None);
        assert_eq!(balance(cluster), None);
    })
}

#[test]
fn a_keeper_that_was_only_paused_keeps_its_seat() -> Result<(), Failure> {
    script(|cluster, [leader, second, sleeper, ..]| {
        let removals = count(cluster, "a seat is removed");
        cluster.pause(sleeper);
        cluster.run_for(5 * SECOND);
        assert_eq!(count(cluster, "a seat is removed"), removals);
        [leader, second].into_iter().for_each(|keeper| cluster.kill(keeper));
        cluster.resume(sleeper);
        assert_eq!(deposit(cluster, 1), Some(101));
    })
}

#[test]
fn a_child_begins_with_five_voters_and_outlives_two() -> Result<(), Failure> {
    script(|cluster, [leader, second, ..]| {
        cluster.split(ShardId(0), 1 << 15);
        assert!(cluster.run_until(20 * SECOND, |it| it.shard_count() == 2));
        [leader, second].into_iter().for_each(|keeper| cluster.kill(keeper));
        assert!(cluster.catches_up(ShardId(1), 2 * SECOND));
        assert_eq!(deposit(cluster, 1), Some(101));
    })
}

#[test]
fn two_survivors_are_recovered_and_those_that_were_given_up_do_not_start_again()
-> Result<(), Failure> {
    script(|cluster, all @ [first, second, gone @ ..]| {
        gone.into_iter().for_each(|keeper| cluster.cut_power(keeper));
        assert_eq!(balance(cluster), None);
        cluster.recover_all().unwrap();
        assert_eq!(deposit(cluster, 1), Some(101));
        [first, second].into_iter().for_each(|keeper| cluster.pause(keeper));
        gone.into_iter().for_each(|keeper| cluster.restart(keeper));
        assert_eq!(balance(cluster), None);
        [first, second].into_iter().for_each(|keeper| cluster.resume(keeper));
        for keeper in gone {
            cluster.swap_disk(keeper, cluster.rejoined_disk());
            cluster.restart(keeper);
        }
        assert!(cluster.run_until(30 * SECOND, |it| all.iter().all(|keeper| it.is_ready(*keeper))));
    })
}

/// The fault comes a little later with each seed, from when the shard's fourth seat is added or its fifth removed.
#[test]
fn a_change_of_size_outlives_the_death_of_any_keeper() -> Result<(), Failure> {
    (0..40).try_for_each(|seed| {
        let mut plan = Plan::calm(seed);
        plan.keepers = 5;
        let mut cluster = Cluster::start(plan);
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        let victim = cluster.keepers()[seed as usize % 5];
        for (size, step, expected) in [(5, "a seat is added", 101), (3, "a seat is removed", 102)] {
            cluster.run_for(5 * SECOND);
            // The directory's two steps come first.
            let steps = count(&cluster, step) + 3;
            cluster.order_size(size);
            assert!(cluster.run_until(20 * SECOND, |it| count(it, step) >= steps), "seed {seed}");
            cluster.run_for(Duration::from_micros(400 * (seed / 5)));
            cluster.cut_power(victim);
            assert_serves_within_a_second(&mut cluster, expected);
            cluster.restart(victim);
            assert!(cluster.resize(size), "seed {seed}");
        }
        cluster.audit()
    })
}

fn shards_hold(cluster: &Cluster, like: impl Fn(&Placement) -> bool) -> bool {
    cluster.views().max_by_key(|view| view.version).unwrap().placement.values().all(like)
}

/// Zone 0 has the first, the fourth and the seventh keeper, and no other is free. It fails ever later in a move there.
#[test]
fn five_outlive_a_zone_with_its_workers_in_the_middle_of_a_move() -> Result<(), Failure> {
    (0..24).try_for_each(|seed| {
        let mut plan = Plan::calm(seed);
        (plan.keepers, plan.first_replicas, plan.zones) = (7, 5, 3);
        (plan.workers, plan.worker_machines) = (15, 15);
        let mut cluster = Cluster::start(plan);
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        let keepers = cluster.keepers();
        cluster.evacuate(keepers[5], true);
        cluster.run_for(10 * SECOND);
        // The directory moves too, before the shard or after it.
        let sharings = count(&cluster, "a seat is shared") + seed % 2;
        cluster.evacuate(keepers[3], true);
        assert!(cluster.run_until(20 * SECOND, |it| count(it, "a seat is shared") > sharings));
        cluster.run_for(Duration::from_micros(200 * (seed / 2)));
        let zone = keepers.into_iter().step_by(3).chain(cluster.workers().into_iter().step_by(3));
        zone.for_each(|host| cluster.cut_power(host));
        assert_serves_within_a_second(&mut cluster, 101);
        cluster.audit()
    })
}

#[test]
fn three_survivors_go_down_to_three_replicas_and_then_outlive_a_full_restart() -> Result<(), Failure>
{
    script(|cluster, [first, second, ..]| {
        let directory = cluster.views().next().unwrap().placement[&ShardId::DIRECTORY].clone();
        let gone = [first, second].map(|it| NodeId::of(cluster.name(it)));
        [first, second].into_iter().for_each(|keeper| cluster.cut_power(keeper));
        cluster.run_for(3 * SECOND);
        // This child never has five voters.
        cluster.split(ShardId(0), 1 << 15);
        assert!(cluster.run_until(20 * SECOND, |it| it.shard_count() == 2));
        cluster.order(Change::Resize {
            at: ShardEpoch { shard: ShardId::DIRECTORY, epoch: directory.epoch },
            replicas: directory.replicas.into_iter().filter(|it| !gone.contains(it)).collect(),
        });
        let has_three = |it: &Placement| it.holders().count() == 3;
        assert!(cluster.run_until(20 * SECOND, |it| shards_hold(it, has_three)));
        cluster.run_for(SECOND);
        let survivors = cluster.keepers().into_iter().filter(|it| ![first, second].contains(it));
        survivors.for_each(|keeper| cluster.restart(keeper));
        assert_eq!(deposit(cluster, 1), Some(101));
    })
}

/// A newcomer dies just as the directory begins to grow, or as the shard does.
#[test]
fn a_change_to_five_is_called_off_if_there_is_no_fifth_keeper_left() -> Result<(), Failure> {
    (0..12).try_for_each(|seed| {
        let mut plan = Plan::calm(seed);
        plan.keepers = 5;
        let mut cluster = Cluster::start(plan);
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        cluster.run_for(5 * SECOND);
        let newest = |it: &Cluster| it.views().max_by_key(|view| view.version).unwrap().clone();
        let (before, watched) =
            (newest(&cluster), [ShardId::DIRECTORY, ShardId(0)][seed as usize % 2]);
        cluster.order_size(5);
        assert!(cluster.run_until(20 * SECOND, |it| newest(it).placement[&watched].is_resizing()));
        let newcomer = newest(&cluster).placement[&watched].joining[0];
        let is_newcomer = |it: &Host| NodeId::of(cluster.name(*it)) == newcomer;
        let dead = cluster.keepers().into_iter().find(is_newcomer).unwrap();
        cluster.cut_power(dead);
        cluster.run_for(5 * SECOND);
        assert!(newest(&cluster).placement[&watched].is_resizing(), "seed {seed}");

        let directory = newest(&cluster).placement[&ShardId::DIRECTORY].clone();
        let mut living =
            Vec::from_iter(directory.replicas.into_iter().filter(|it| *it != newcomer));
        living.sort_by_key(|it| !before.gives(ShardId::DIRECTORY, *it));
        cluster.order(Change::Resize {
            at: ShardEpoch { shard: ShardId::DIRECTORY, epoch: directory.epoch },
            replicas: living.into_iter().take(3).collect(),
        });
        let has_three = |it: &Placement| it.holders().count() == 3;
        assert!(cluster.run_until(20 * SECOND, |it| shards_hold(it, has_three)), "seed {seed}");
        assert_eq!(deposit(&mut cluster, 1), Some(101));
        cluster.audit()
    })
}

#[test]
fn a_change_to_three_ends_soon_although_a_keeper_that_was_to_stay_dies() -> Result<(), Failure> {
    script(|cluster, _| {
        let shard = |it: &Cluster| {
            it.views().max_by_key(|view| view.version).unwrap().placement[&ShardId(0)].clone()
        };
        cluster.order_size(3);
        assert!(cluster.run_until(20 * SECOND, |it| shard(it).is_resizing()));
        let staying = shard(cluster).replicas[2];
        let is_staying = |it: &Host| NodeId::of(cluster.name(*it)) == staying;
        let dead = cluster.keepers().into_iter().find(is_staying).unwrap();
        cluster.cut_power(dead);
        assert!(cluster.run_until(20 * SECOND, |it| !shard(it).is_moving()));
        assert_eq!(deposit(cluster, 1), Some(101));
    })
}
