//! Splits that meet a dead keeper, a cancellation, a restore or a shard that has lost commits.

use std::cell::Cell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use twinrun_check::Operation;
use twinrun_proto::{NodeId, ShardId};
use twinrun_sim::{Cluster, Failure, Feature, Image, Plan, Trouble};

use crate::rehearsals::{cut_all, replace_disk};
use crate::{SECOND, SEEDS, count};

fn busy(seed: u64, keepers: usize) -> Cluster {
    start(seed, keepers, |_| {})
}

fn start(seed: u64, keepers: usize, adjust: impl FnOnce(&mut Plan)) -> Cluster {
    let mut plan = Plan::calm(seed);
    (plan.keepers, plan.accounts, plan.shape.shards) = (keepers, 20, 2);
    plan.tuning.chunk_bytes = 2000;
    plan.tuning.split.rate_with_idle_keepers = f64::INFINITY;
    adjust(&mut plan);
    let mut cluster = Cluster::start(plan);
    cluster.fund();
    cluster.await_calls();
    cluster
}

#[test]
fn a_hot_payee_whose_lane_is_full_is_set_apart_within_seconds() -> Result<(), Failure> {
    let mut cluster = start(0, 3, |plan| {
        (plan.shape.shards, plan.input_work) = (3, Some(SECOND / 2000));
        (plan.least_lanes, plan.most_lanes) = (4, 4);
    });
    for nth in 0..3000 {
        let transfer = Operation::Transfer { to: "house".into(), amount: 1 };
        cluster.invoke(&format!("a{}", nth % 20), transfer);
        cluster.run_for(SECOND / 500);
    }
    assert!((4..=5).contains(&cluster.shard_count()), "{}", cluster.shard_count());
    cluster.audit()
}

#[test]
fn no_call_waits_long_for_a_split() -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let mut cluster = busy(seed, 3);
        cluster.split(ShardId(0), 1 << 15);
        for nth in 0.. {
            let (from, to) = (format!("a{}", nth % 20), format!("a{}", nth * 7 % 20).into());
            cluster.invoke(&from, Operation::Transfer { to, amount: 1 });
            cluster.run_for(SECOND / 500);
            if cluster.shard_count() == 3 {
                break;
            }
        }
        cluster.await_calls();
        let waits = cluster.history().calls.iter().map(|call| call.answered - call.sent);
        let longest = waits.max().unwrap();
        assert!(longest < 150_000, "seed {seed}: a call took {longest} microseconds");
        cluster.audit()
    })
}

#[test]
fn a_split_forks_once_and_copies_no_store() -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let mut cluster = busy(seed, 3);
        cluster.run_for(SECOND);
        // Every other seed splits a shard that logs nothing else.
        cluster.load(300 * (seed % 2) as usize, Duration::ZERO, SECOND);
        cluster.split(ShardId(0), 1 << 15);
        assert!(cluster.run_until(SECOND, |it| it.shard_count() == 3), "seed {seed}");
        cluster.run_for(20 * SECOND);
        let counts = ["a shard begins to split", "a snapshot is installed"];
        assert_eq!(counts.map(|it| count(&cluster, it)), [1, 0], "seed {seed}");
        assert_eq!(count(&cluster, "a replica sheds the other half of a split"), 6, "seed {seed}");
        cluster.audit()
    })
}

#[test]
fn a_split_ends_without_a_dead_keeper_which_is_then_replaced() -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let mut cluster = busy(seed, 4);
        let dead = cluster.keepers()[1];
        cluster.kill(dead);
        cluster.split(ShardId(0), 1 << 15);
        cluster.load(200, SECOND, 5 * SECOND);
        // With odd seeds, the child must follow its parent's move before it has started.
        let is_done = seed % 2 == 1 || cluster.run_until(5 * SECOND, |it| it.shard_count() == 3);
        assert!(is_done, "seed {seed}");
        cluster.evacuate(dead, true);
        let has_left = |it: &Cluster| {
            let mut placements = it.views().flat_map(|view| view.placement.values());
            placements.all(|placement| !placement.is_held_by(NodeId::of("keeper-1")))
        };
        assert!(
            cluster.run_until(30 * SECOND, |it| it.shard_count() == 3 && has_left(it)),
            "{seed}"
        );
        cluster.audit()
    })
}

#[test]
fn a_new_shard_outlasts_the_absence_of_its_dead_keepers_successor() -> Result<(), Failure> {
    let replicas = |cluster: &Cluster, epoch| {
        let mut placements = cluster.views().filter_map(|view| view.placement.get(&ShardId(2)));
        placements.find(|it| it.epoch == epoch).map(|it| it.replicas)
    };
    (0..SEEDS).try_for_each(|seed| {
        let mut cluster = busy(seed, 6);
        let keepers = cluster.keepers();
        let node = |nth: &usize| NodeId::of(&format!("keeper-{nth}"));
        cluster.kill(keepers[1]);
        cluster.split(ShardId(0), 1 << 15);
        assert!(cluster.run_until(5 * SECOND, |it| replicas(it, 0).is_some()));
        let before = replicas(&cluster, 0).unwrap();
        assert!(before.contains(&node(&1)));
        cluster.evacuate(keepers[1], true);
        assert!(cluster.run_until(10 * SECOND, |it| replicas(it, 1).is_some()));
        let after = replicas(&cluster, 1).unwrap();
        let is_new = |nth: &usize| after.contains(&node(nth)) && !before.contains(&node(nth));
        let successor = keepers[(0..keepers.len()).find(is_new).unwrap()];

        // With yet another successor, the first election would wait for the dead keeper too.
        cluster.kill(successor);
        cluster.run_for(8 * SECOND);
        cluster.restart(successor);
        assert!(cluster.run_until(30 * SECOND, |it| it.shard_count() == 3), "seed {seed}");
        cluster.audit()
    })
}

/// The fault comes a little later with each seed, from the order to the end of the split.
#[test]
fn a_split_outlasts_a_crash_of_all_keepers_and_an_old_or_empty_disk_at_every_step()
-> Result<(), Failure> {
    let steps = twinrun_sim::side_by_side(0..120, |seed| {
        let mut cluster = busy(seed, 3);
        cluster.run_for(SECOND);
        let keepers = cluster.keepers();
        let faulty = keepers[seed as usize / 3 % 3];
        let disks = [None, Some(cluster.image(faulty)), Some(Image::default())];
        cluster.load(200, Duration::ZERO, SECOND / 2);
        cluster.split(ShardId(0), 1 << 15);
        cluster.run_for(SECOND / 100_000 * (seed * seed) as u32);
        let step = (count(&cluster, "a split's child starts") > 0, cluster.shard_count());
        keepers.iter().for_each(|keeper| cluster.cut_power(*keeper));
        if let Some(disk) = disks[seed as usize % 3].clone() {
            cluster.swap_disk(faulty, disk);
        }
        keepers.iter().for_each(|keeper| cluster.restart(*keeper));
        cluster.audit()?;
        assert_eq!(cluster.shard_count(), 3, "seed {seed}");
        Ok(step)
    });
    let steps = steps.collect::<Result<BTreeSet<_>, Failure>>()?;
    assert_eq!(steps, [(false, 2), (true, 2), (true, 3)].into());
    Ok(())
}

#[test]
fn a_keeper_that_catches_up_past_the_fork_by_snapshot_copies_the_child_too() -> Result<(), Failure>
{
    let mut copies = 0;
    for seed in 0..2 * SEEDS {
        let mut cluster = start(seed, 3, |plan| {
            (plan.tuning.checkpoint_bytes, plan.tuning.retained_log_bytes) = (2000, 0);
        });
        let absent = cluster.keepers()[seed as usize % 3];
        cluster.run_for(SECOND);
        cluster.kill(absent);
        cluster.split(ShardId(0), 1 << 15);
        cluster.load(600, Duration::ZERO, 8 * SECOND);
        cluster.run_for(SECOND * [1, 2, 8][seed as usize / 3 % 3]);
        cluster.restart(absent);
        cluster.audit()?;
        copies += u64::from(count(&cluster, "a snapshot is installed") >= 2);
        assert_eq!(cluster.shard_count(), 3, "seed {seed}");
    }
    assert!(copies >= SEEDS / 2, "only {copies} runs copied both halves");
    Ok(())
}

#[test]
fn a_cluster_that_is_restored_in_the_middle_of_a_split_finishes_it() -> Result<(), Failure> {
    let mut interrupted = 0;
    for seed in 0..4 * SEEDS {
        let mut cluster = busy(seed, 3);
        cluster.split(ShardId(0), 1 << 15);
        cluster.load(300, SECOND / 100, 2 * SECOND);
        assert!(cluster.run_until(9 * SECOND, |it| count(it, "a shard begins to split") > 0));
        cluster.run_for(SECOND / 1000 * seed as u32);
        while !cluster.back_up_and_restore() {}
        interrupted += u64::from(cluster.shard_count() == 2);
        cluster.audit()?;
        assert_eq!(cluster.shard_count(), 3);
    }
    assert!(interrupted > 0);
    Ok(())
}

#[test]
fn after_a_recovery_that_lost_commits_every_200_is_credited() -> Result<(), Failure> {
    twinrun_sim::side_by_side(0..2 * SEEDS, |seed| {
        let mut plan = Plan::plain(seed);
        (plan.loses_commits, plan.troubles) = (true, vec![Trouble::KeeperCrash, Trouble::Split]);
        twinrun_sim::run(plan).1
    })
    .collect()
}

#[test]
fn a_parent_that_may_have_lost_its_handover_refuses_to_cancel() -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let mut cluster = busy(seed, 3);
        cluster.run_for(SECOND);
        let keepers = cluster.keepers();
        keepers.iter().for_each(|keeper| cluster.kill(*keeper));
        keepers[1..].iter().for_each(|keeper| cluster.swap_disk(*keeper, Image::default()));
        keepers.iter().for_each(|keeper| cluster.restart(*keeper));
        cluster.recover_all().unwrap();
        assert!(cluster.run_until(30 * SECOND, |it| keepers.iter().all(|k| it.is_ready(*k))));
        cluster.search_for_half_done_calls().unwrap();

        cluster.load(300, Duration::ZERO, SECOND / 2);
        cluster.await_calls();
        cluster.split(ShardId(0), 1 << 15);
        assert!(cluster.run_until(9 * SECOND, |it| count(it, "a shard begins to split") > 0));
        cluster.cancel_split();
        assert!(cluster.run_until(9 * SECOND, |it| !it.is_splitting()), "seed {seed}");
        assert_eq!(cluster.shard_count(), 3, "seed {seed}");
        cluster.audit()
    })
}

#[test]
fn a_keeper_is_not_ready_while_a_child_serves_that_it_has_yet_to_open() -> Result<(), Failure> {
    let mut cluster = busy(0, 3);
    cluster.run_for(5 * SECOND);
    let keeper = cluster.keepers()[2];
    // A keeper opens a replica only by a view that it has saved.
    cluster.hold_back_views(keeper, true);
    cluster.split(ShardId(0), 1 << 15);
    assert!(cluster.run_until(30 * SECOND, |it| it.shard_count() == 3));
    cluster.run_for(SECOND);
    assert!(!cluster.run_until(3 * SECOND, |it| it.is_ready(keeper)), "it passes for ready");
    cluster.hold_back_views(keeper, false);
    assert!(cluster.run_until(9 * SECOND, |it| it.is_ready(keeper)));
    cluster.audit()
}

#[test]
fn the_survivors_stay_ready_whenever_a_keeper_fails_around_the_start_of_a_split()
-> Result<(), Failure> {
    (0..6 * SEEDS).try_for_each(|seed| {
        let mut cluster = busy(seed, 3);
        cluster.run_for(SECOND);
        let mut survivors = cluster.keepers();
        let failing = survivors.remove(seed as usize % 3);
        cluster.split(ShardId(0), 1 << 15);
        cluster.run_for(SECOND / 10_000 * (seed * seed) as u32);
        if seed % 2 == 0 {
            cluster.kill(failing)
        } else {
            cluster.set_disk_full(failing, true)
        }
        cluster.load(100, Duration::ZERO, 5 * SECOND);
        cluster.run_for(5 * SECOND);
        assert!(survivors.iter().all(|keeper| cluster.is_ready(*keeper)), "seed {seed}");
        cluster.audit()?;
        assert_eq!(cluster.shard_count(), 3, "seed {seed}");
        Ok(())
    })
}

#[test]
fn a_keeper_on_a_new_disk_is_not_ready_without_a_child_that_it_has_founded() -> Result<(), Failure>
{
    let mut stayed_unstarted = false;
    for (parent, nth) in [0, 1].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        stayed_unstarted |= replace_two_disks_as_a_split_starts(ShardId(parent), nth, false)?;
    }
    assert!(stayed_unstarted);
    Ok(())
}

#[test]
fn a_keeper_on_a_new_disk_is_not_ready_without_such_a_child_after_a_second_start() {
    for (parent, nth) in [0, 1].into_iter().flat_map(|it| [(it, 0), (it, 1), (it, 2)]) {
        replace_two_disks_as_a_split_starts(ShardId(parent), nth, true).unwrap();
    }
}

/// The second goes as soon as the first keeper is ready. The directory is kept from hearing that the
/// child has started, unless one keeper leads both. Returns whether it was.
fn replace_two_disks_as_a_split_starts(
    parent: ShardId,
    nth: usize,
    restarts: bool,
) -> Result<bool, Failure> {
    let mut cluster = busy(0, 3);
    let [first, second] = [nth, nth + 1].map(|it| cluster.keepers()[it % 3]);
    let is_child_cut_off = Rc::new(Cell::new(false));
    let is_cut = is_child_cut_off.clone();
    cluster.tamper(move |from, to, message| {
        let is_childs = message.pointer("/Replica/0") == Some(&2.into());
        let is_lost = is_childs && is_cut.get() && [from, to].contains(&first);
        let is_change = |name| message.pointer(&format!("/Change/change/{name}")).is_some();
        if is_lost || is_change("Settle") || is_change("FinishSplit") {
            *message = "Pong".into();
        }
    });
    cluster.split(parent, 1 << 15);
    cluster.run_for(3 * SECOND);
    is_child_cut_off.set(true);
    replace_disk(&mut cluster, first, Image::default());
    assert!(!cluster.run_until(5 * SECOND, |it| it.is_ready(first)), "it passes for ready");
    if restarts {
        cluster.kill(first);
        cluster.restart(first);
        assert!(
            !cluster.run_until(5 * SECOND, |it| it.is_ready(first)),
            "a restart makes it ready"
        );
    }
    let is_unstarted = cluster.views().all(|view| view.is_unstarted_child(ShardId(2)));
    is_child_cut_off.set(false);
    assert!(cluster.run_until(5 * SECOND, |it| it.is_ready(first)));
    replace_disk(&mut cluster, second, Image::default());
    cluster.tamper(|_, _, _| {});
    cluster.audit()?;
    assert_eq!(cluster.shard_count(), 3);
    Ok(is_unstarted)
}

#[test]
fn a_keeper_that_restarts_is_ready_after_a_split_without_a_dead_one() {
    let mut cluster = busy(0, 3);
    let [dead, restarted, _] = cluster.keepers().try_into().unwrap();
    cluster.kill(dead);
    cluster.run_for(3 * SECOND);
    cluster.split(ShardId(0), 1 << 15);
    cluster.run_for(3 * SECOND);
    cluster.kill(restarted);
    cluster.restart(restarted);
    assert!(cluster.run_until(5 * SECOND, |it| it.is_ready(restarted)));
    assert_eq!(cluster.shard_count(), 3);
}

#[test]
fn a_split_is_cancelled_at_any_step_before_its_charter_and_another_shard_takes_the_childs_number()
-> Result<(), Failure> {
    let cancelled = twinrun_sim::side_by_side(0..8 * SEEDS, |seed| {
        let mut cluster = busy(seed, 3);
        cluster.load(300, Duration::ZERO, SECOND / 2);
        cluster.await_calls();
        cluster.split(ShardId(0), 1 << 15);
        cluster.load(300, Duration::ZERO, SECOND);
        assert!(cluster.run_until(9 * SECOND, |it| count(it, "a shard begins to split") > 0));
        cluster.run_for(SECOND / 4000 * (seed * seed) as u32);
        cluster.cancel_split();
        assert!(cluster.run_until(9 * SECOND, |it| !it.is_splitting()), "seed {seed}");
        let shards = cluster.shard_count();
        while seed % 4 == 0 && !cluster.back_up_and_restore() {}
        cluster.split(ShardId(seed as u16 / 4 % 2), 1 << 14);
        assert!(cluster.run_until(9 * SECOND, |it| it.shard_count() == shards + 1), "seed {seed}");
        cluster.audit().map(|()| u64::from(shards == 2))
    });
    let cancelled = cancelled.sum::<Result<u64, _>>()?;
    assert!((SEEDS..8 * SEEDS).contains(&cancelled), "{cancelled} were in time");
    Ok(())
}

#[test]
fn a_shard_that_splits_for_its_size_does_not_count_the_rows_that_have_moved() -> Result<(), Failure>
{
    let mut plan = Plan::calm(0);
    (plan.keepers, plan.accounts, plan.shape.shards) = (3, 200, 1);
    plan.tuning.chunk_bytes = 2000;
    plan.tuning.split.rate_with_idle_keepers = f64::INFINITY;
    // It looks at its size before it has shed the other half. The accounts pass the limit, and half of them do not.
    (plan.tuning.split.window, plan.tuning.split.state_bytes) = (SECOND / 1000, 8000);
    let mut cluster = Cluster::start(plan);
    cluster.fund();
    cluster.await_calls();
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.shard_count(), 2);
    cluster.audit()
}

#[test]
fn a_restored_parent_brings_back_a_handover_that_its_backup_lacks() -> Result<(), Failure> {
    let mut cluster = busy(0, 3);
    // The handover waits for the other shard's answer.
    cluster.tamper(|_, _, message| {
        if message.pointer("/Stream/to") == Some(&1.into()) {
            *message = "Pong".into();
        }
    });
    cluster.split(ShardId(0), 1 << 14);
    cluster.run_for(2 * SECOND);
    // A view from before the order has the child too, if that was a spare.
    assert!(cluster.is_splitting() && cluster.back_up_edit_and_restore(|it| it.split = None));
    cluster.calm_down();
    assert!(cluster.run_until(10 * SECOND, |it| it.shard_count() == 3), "the split is lost");
    cluster.audit()
}

#[test]
fn a_spare_of_an_earlier_release_is_filled_by_a_copy_that_outlasts_crashes() -> Result<(), Failure>
{
    (0..2 * SEEDS).try_for_each(|seed| {
        let mut cluster = start(seed, 3, |plan| _ = plan.features.insert(Feature::Spare));
        let copies = |it: &Cluster| count(it, "a shard begins to copy its rows for a split");
        cluster.load(300, Duration::ZERO, SECOND / 2);
        cluster.await_calls();
        cluster.split(ShardId(0), 1 << 15);
        cluster.load(100, Duration::ZERO, SECOND);
        assert!(cluster.run_until(9 * SECOND, |it| copies(it) > 0), "seed {seed}");
        cluster.run_for(SECOND / 500 * (seed * seed) as u32);
        if seed % 2 == 0 {
            cluster.cancel_split();
        }
        cluster.keepers().into_iter().for_each(|keeper| cluster.cut_power(keeper));
        cluster.keepers().into_iter().for_each(|keeper| cluster.restart(keeper));
        assert!(cluster.run_until(20 * SECOND, |it| it.has_formed() && !it.is_splitting()));
        for parent in [1, 0] {
            let shards = cluster.shard_count();
            cluster.split(ShardId(parent), 1 << 14);
            assert!(cluster.run_until(9 * SECOND, |it| it.shard_count() > shards), "seed {seed}");
        }
        assert!(count(&cluster, "a split's child starts") > 0, "no later split has forked");
        cluster.audit()
    })
}

/// No disk is harmed. The charter lists the third keeper, but neither it nor any entry reaches that one.
fn after_a_power_cut_in_a_child_with_two_logs() -> Cluster {
    let mut cluster = busy(0, 3);
    cluster.run_for(SECOND);
    let third = cluster.keepers()[2];
    cluster.tamper(move |_, to, message| {
        let is_childs = message.pointer("/Replica/0") == Some(&2.into());
        if to == third && is_childs {
            *message = "Pong".into();
        }
    });
    cluster.split(ShardId(0), 1 << 15);
    assert!(cluster.run_until(10 * SECOND, |it| it.shard_count() == 3));
    cluster.run_for(5 * SECOND);
    cut_all(&mut cluster);
    cluster.tamper(|_, _, _| {});
    cluster.keepers().into_iter().for_each(|keeper| cluster.restart(keeper));
    cluster.run_for(30 * SECOND);
    cluster
}

fn are_all_ready(cluster: &Cluster) -> bool {
    cluster.keepers().into_iter().all(|keeper| cluster.is_ready(keeper))
}

#[test]
#[should_panic(expected = "the child waits for an operator")]
fn known_issue_a_child_outlasts_a_power_cut_before_its_third_keeper_has_a_log() {
    let cluster = after_a_power_cut_in_a_child_with_two_logs();
    assert!(are_all_ready(&cluster), "the child waits for an operator");
}

#[test]
fn the_status_of_a_child_whose_third_keeper_never_had_a_log_names_the_way_out() {
    let mut cluster = after_a_power_cut_in_a_child_with_two_logs();
    let statuses = format!("{:?}", cluster.lane_statuses());
    assert!(statuses.contains("or else run `twinrun recover`"), "{statuses}");
    cluster.recover_all().unwrap();
    assert!(cluster.run_until(30 * SECOND, are_all_ready));
}
