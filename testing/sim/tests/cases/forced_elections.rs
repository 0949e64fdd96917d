//! Which logs an operator's forced recovery does without.

use std::time::Duration;

use twinrun_keeper::recovery::{ORDER_LASTS, Refusal};
use twinrun_proto::{NodeId, ShardId};
use twinrun_sim::{Cluster, Failure, Host, Image, Plan};

use crate::{SECOND, SEEDS, balance, count, deposit, slow_disk};

const SHARD: ShardId = ShardId(0);
const BOTH: [ShardId; 2] = [SHARD, ShardId::DIRECTORY];

/// Ann holds 100.
fn funded(seed: u64, keepers: usize) -> Cluster {
    fund(Plan::calm(seed), keepers)
}

/// The same, and a replica that is behind needs a snapshot.
fn funded_with_short_logs(seed: u64, keepers: usize) -> Cluster {
    let mut plan = Plan::calm(seed);
    plan.save = SECOND / 1000;
    (plan.tuning.checkpoint_bytes, plan.tuning.retained_log_bytes) = (2000, 0);
    fund(plan, keepers)
}

fn fund(mut plan: Plan, keepers: usize) -> Cluster {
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
        cluster.recover_all().unwrap();
        cluster.run_for(10 * SECOND);
        assert_eq!(balance(&mut cluster), Some(100), "seed {seed}");
    }
}

/// The keeper is alone at the roll call. The one with the whole log starts last.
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
        assert_eq!(cluster.recover_shards(&[SHARD]), Err(Refusal::TooFewKeepers(SHARD)));
        cluster.run_for(5 * SECOND);
        cluster.swap_disk(emptied, cluster.rejoined_disk());
        cluster.restart(emptied);
        cluster.run_for(5 * SECOND);
        cluster.restart(whole);
        assert_eq!(balance(&mut cluster), Some(101), "seed {seed}");
        cluster.audit()
    })
}

/// The order is taken, but its only voter has just stopped. The keeper that was named as gone starts last.
#[test]
fn an_order_that_has_lapsed_does_without_nobody() -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let mut cluster = funded(seed, 3);
        let [behind, emptied, whole] = cluster.keepers().try_into().unwrap();
        cluster.cut_power(behind);
        assert_eq!(deposit(&mut cluster, 50), Some(150));
        cluster.cut_power(whole);
        cluster.swap_disk(emptied, cluster.rejoined_disk());
        [behind, emptied].into_iter().for_each(|keeper| cluster.restart(keeper));
        cluster.run_for(3 * SECOND);
        let plan = cluster.plan_recovery(&[SHARD], &[whole]).unwrap();
        cluster.cut_power(emptied);
        cluster.order_recovery(&plan);
        assert!(count(&cluster, "an operator forces recovery") > 0);
        cluster.run_for(ORDER_LASTS + SECOND);
        cluster.restart(emptied);
        cluster.run_for(10 * SECOND);
        cluster.restart(whole);
        assert_eq!(balance(&mut cluster), Some(150), "seed {seed}");
        cluster.audit()
    })
}

/// The election waits for the keeper that is cut off, as it has answered the roll call. With the later
/// seeds, the first order lapses meanwhile.
#[test]
fn a_recovery_over_a_broken_link_takes_the_only_whole_log() {
    for seed in 0..12 {
        let mut cluster = funded(seed, 3);
        let mut keepers: [_; 3] = cluster.keepers().try_into().unwrap();
        keepers.rotate_left(seed as usize % 3);
        let [whole, emptied @ ..] = keepers;
        let disk = cluster.rejoined_disk();
        emptied.iter().for_each(|keeper| cluster.cut_power(*keeper));
        emptied.iter().for_each(|keeper| cluster.swap_disk(*keeper, disk.clone()));
        let cut_off = emptied[seed as usize / 3 % 2];
        cluster.sever([whole, cut_off]);
        emptied.iter().for_each(|keeper| cluster.restart(*keeper));
        cluster.run_for(5 * SECOND);
        cluster.recover_all().unwrap();
        cluster.run_for(10 * SECOND);
        if seed >= 6 {
            cluster.run_for(ORDER_LASTS);
            assert!(matches!(balance(&mut cluster), None | Some(100)), "seed {seed}");
            cluster.recover_all().unwrap();
        }
        cluster.heal();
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
    cluster.recover_all().unwrap();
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
            cluster.recover_all().unwrap();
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

/// The one that is behind would win without the third, if it could use that one's order.
#[test]
fn an_order_is_void_for_any_log_but_the_one_that_it_names() {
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
        let mut plan = cluster.plan_recovery(&[SHARD], &[]).unwrap();
        plan.shards[0].source = NodeId::of(cluster.name(behind));
        plan.shards[0].order.voters = vec![NodeId::of(cluster.name(emptied))];
        cluster.order_recovery(&plan);
        cluster.run_for(5 * SECOND);
        cluster.heal();
        cluster.run_for(10 * SECOND);
        assert_eq!(balance(&mut cluster), Some(101), "seed {seed}");
    }
}

/// Only one peer contradicts the old disk, so its keeper does not learn that it has been replaced.
#[test]
fn a_recovery_does_without_a_disk_that_an_earlier_one_gave_up_once_it_is_named() {
    let mut cluster = funded(0, 3);
    let keepers @ [survivor, returning, emptied] = cluster.keepers().try_into().unwrap();
    let empty = cluster.rejoined_disk();
    let start = |cluster: &mut Cluster| {
        keepers.iter().for_each(|keeper| cluster.restart(*keeper));
        cluster.run_for(7 * SECOND);
    };
    cluster.cut_power(survivor);
    assert_eq!(deposit(&mut cluster, 50), Some(150));
    [returning, emptied].into_iter().for_each(|keeper| cluster.cut_power(keeper));
    let given_up = cluster.image(returning);
    [returning, emptied].into_iter().for_each(|keeper| cluster.swap_disk(keeper, empty.clone()));
    start(&mut cluster);
    cluster.recover_all().unwrap();
    assert_eq!(deposit(&mut cluster, 1), Some(101));
    cluster.run_for(2 * SECOND);
    keepers.iter().for_each(|keeper| cluster.cut_power(*keeper));
    cluster.swap_disk(returning, given_up);
    cluster.swap_disk(emptied, empty.clone());
    start(&mut cluster);
    let [keeper, other] = [returning, survivor].map(|it| cluster.name(it).clone());
    assert_eq!(cluster.recover_all(), Err(Refusal::GivenUp { shard: SHARD, keeper, other }));
    let plan = cluster.plan_recovery(&BOTH, &[returning]).unwrap();
    cluster.order_recovery(&plan);
    assert_eq!(balance(&mut cluster), Some(101));
}

/// The survivor was cut off, so the other two had demoted it. Their replacements are down when they start
/// again, and the survivor is paused or runs alone.
#[test]
fn two_keepers_that_a_recovery_has_replaced_do_not_serve_when_they_start_again() {
    for seed in 0..6 {
        let mut cluster = funded(seed, 3);
        let mut keepers: [_; 3] = cluster.keepers().try_into().unwrap();
        keepers.rotate_left(seed as usize % 3);
        let [survivor, replaced @ ..] = keepers;
        let exchange = |cluster: &mut Cluster, disks: [Image; 2]| {
            replaced.into_iter().for_each(|keeper| cluster.cut_power(keeper));
            let taken = replaced.map(|keeper| cluster.image(keeper));
            replaced.into_iter().zip(disks).for_each(|(it, disk)| cluster.swap_disk(it, disk));
            cluster.heal();
            replaced.into_iter().for_each(|keeper| cluster.restart(keeper));
            cluster.run_for(5 * SECOND);
            taken
        };
        replaced.into_iter().for_each(|keeper| cluster.sever([survivor, keeper]));
        cluster.run_for(5 * SECOND);
        let empty = cluster.rejoined_disk();
        let originals = exchange(&mut cluster, [empty.clone(), empty]);
        cluster.recover_all().unwrap();
        assert_eq!(deposit(&mut cluster, 1), Some(101));

        if seed < 3 {
            cluster.pause(survivor);
        }
        let replacements = exchange(&mut cluster, originals);
        assert_eq!(balance(&mut cluster), None, "seed {seed}");
        exchange(&mut cluster, replacements);
        cluster.resume(survivor);
        assert_eq!(balance(&mut cluster), Some(101), "seed {seed}");
    }
}

/// The two cannot tell this from the story above. The third ends the wait on its own disk, and not
/// on an empty one. `recover` ends it too, and loses nothing.
#[test]
fn two_keepers_that_restart_together_go_on_with_the_third_or_an_operator() -> Result<(), Failure> {
    (0..3).try_for_each(|seed| {
        let mut cluster = funded(seed, 3);
        let [dead, survivors @ ..]: [_; 3] = cluster.keepers().try_into().unwrap();
        cluster.cut_power(dead);
        cluster.run_for(5 * SECOND);
        assert_eq!(deposit(&mut cluster, 1), Some(101));
        survivors.into_iter().for_each(|keeper| cluster.cut_power(keeper));
        survivors.into_iter().for_each(|keeper| cluster.restart(keeper));
        cluster.run_for(5 * SECOND);
        let cause = format!("waiting for {} to answer", cluster.name(dead));
        assert!(format!("{:?}", cluster.lane_statuses()).contains(&cause), "seed {seed}");
        match seed {
            0 => cluster.recover_all().unwrap(),
            1 => cluster.restart(dead),
            _ => {
                cluster.swap_disk(dead, cluster.rejoined_disk());
                cluster.restart(dead);
                assert_eq!(balance(&mut cluster), None);
                assert!(format!("{:?}", cluster.lane_statuses()).contains("run `twinrun recover`"));
                cluster.recover_all().unwrap();
            }
        }
        assert_eq!(balance(&mut cluster), Some(101), "seed {seed}");
        cluster.audit()
    })
}

/// The first keeper has the only disk. The others start on empty ones after the `pause`.
fn with_two_disks_lost(pause: Duration) -> (Cluster, [Host; 3]) {
    let mut cluster = funded(0, 3);
    let keepers @ [_, emptied @ ..]: [_; 3] = cluster.keepers().try_into().unwrap();
    emptied.iter().for_each(|keeper| cluster.swap_disk(*keeper, cluster.rejoined_disk()));
    cluster.run_for(pause);
    emptied.iter().for_each(|keeper| cluster.restart(*keeper));
    cluster.run_for(5 * SECOND);
    (cluster, keepers)
}

/// The leader may still send its log to the new disks, so a plan without it need not be refused.
#[test]
fn a_recovery_just_after_two_disks_are_lost_never_goes_on_from_nothing() {
    for pause in [0, 10, 100, 300, 1000] {
        let (mut cluster, [whole, ..]) = with_two_disks_lost(SECOND / 1000 * pause);
        cluster.pause(whole);
        match cluster.plan_recovery(&BOTH, &[whole]) {
            Ok(plan) => cluster.order_recovery(&plan),
            Err(refusal) => {
                assert_eq!(refusal, Refusal::EmptySource(SHARD), "after {pause} ms");
                cluster.resume(whole);
                cluster.run_for(3 * SECOND);
                cluster.recover_all().unwrap();
            }
        }
        assert_eq!(balance(&mut cluster), Some(100), "after {pause} ms");
    }
}

#[test]
fn a_keeper_is_done_without_only_if_it_is_both_silent_and_named() {
    // Until it steps down, the leader would send its log to the new disks.
    let (mut cluster, [whole, ..]) = with_two_disks_lost(SECOND);
    let name = cluster.name(whole).clone();
    assert_eq!(cluster.plan_recovery(&BOTH, &[whole]).unwrap_err(), Refusal::NotGone(name.clone()));
    cluster.pause(whole);
    assert_eq!(cluster.recover_all(), Err(Refusal::Silent(vec![name])));
    assert_eq!(cluster.plan_recovery(&BOTH, &[whole]).unwrap_err(), Refusal::EmptySource(SHARD));
    cluster.resume(whole);
    cluster.run_for(3 * SECOND);
    cluster.recover_all().unwrap();
    assert_eq!(balance(&mut cluster), Some(100));
}

/// The returning keeper may not know that its last entries were committed. By then the shard's log may
/// have been compacted, and with a fourth keeper the shard has moved away.
#[test]
fn a_keeper_that_was_wrongly_named_as_gone_keeps_the_commits_that_were_given_up() {
    for seed in 0..12 {
        let has_spare = seed % 2 == 1;
        let mut cluster = funded_with_short_logs(seed, 3 + usize::from(has_spare));
        let mut holders: [_; 3] = cluster.keepers()[..3].try_into().unwrap();
        holders.rotate_left(seed as usize % 3);
        let [behind, emptied, gone] = holders;
        cluster.cut_power(behind);
        assert_eq!(deposit(&mut cluster, 50), Some(150));
        cluster.cut_power(gone);
        let empty = cluster.rejoined_disk();
        cluster.swap_disk(emptied, empty.clone());
        [behind, emptied].into_iter().for_each(|keeper| cluster.restart(keeper));
        cluster.run_for(3 * SECOND);
        cluster.recover_all().unwrap();
        assert_eq!(deposit(&mut cluster, 1), Some(101));
        (0..seed / 6 * 50).for_each(|_| _ = deposit(&mut cluster, 1));
        if has_spare {
            cluster.evacuate(gone, true);
        }
        cluster.run_for(10 * SECOND);

        cluster.restart(gone);
        cluster.run_for(20 * SECOND);
        assert!(!cluster.is_ready(gone), "seed {seed}");
        let said = format!("{:?}", cluster.lane_statuses());
        assert!(said.contains("that a recovery gave up: keep this disk"), "seed {seed}");

        for keeper in cluster.keepers() {
            cluster.swap_disk(
                keeper,
                if keeper == gone { cluster.image(gone) } else { empty.clone() },
            );
        }
        cluster.calm_down();
        cluster.run_for(5 * SECOND);
        cluster.recover_all().unwrap();
        assert_eq!(balance(&mut cluster), Some(150), "seed {seed}");
    }
}

/// The newcomer's snapshot is on its slow disk long before that disk's ID.
#[test]
fn a_power_cut_and_one_lost_disk_in_a_move_need_no_recovery() {
    let mut cluster = funded_with_short_logs(0, 4);
    let keepers @ [emptied, leaver, _, newcomer] = cluster.keepers().try_into().unwrap();
    (0..50).for_each(|_| _ = deposit(&mut cluster, 1));
    cluster.run_for(10 * SECOND);
    cluster.inject(newcomer, slow_disk(400));
    let sharings = count(&cluster, "a seat is shared");
    cluster.evacuate(leaver, true);
    assert!(cluster.run_until(9 * SECOND, |it| count(it, "a seat is shared") > sharings));
    cluster.run_for(SECOND / 50);
    keepers.iter().for_each(|keeper| cluster.cut_power(*keeper));
    cluster.swap_disk(emptied, cluster.rejoined_disk());
    cluster.calm_down();
    assert_eq!(balance(&mut cluster), Some(150));
}

/// Its first entry ends the lost time, so timers that had fired would count as not yet due.
#[test]
fn a_recovered_shard_logs_nothing_by_one_slow_clock() {
    for seed in 0..SEEDS {
        let mut cluster = funded(seed, 3);
        let keepers @ [slow, emptied, _]: [_; 3] = cluster.keepers().try_into().unwrap();
        let (disk, workers) = (cluster.rejoined_disk(), cluster.workers());
        keepers.iter().chain(&workers).for_each(|host| cluster.cut_power(*host));
        cluster.swap_disk(emptied, disk);
        [slow, emptied].into_iter().for_each(|keeper| cluster.restart(keeper));
        cluster.skew_clocks(&[slow], -3_600_000);
        cluster.run_for(5 * SECOND);
        cluster.recover_all().unwrap();
        cluster.run_for(2 * ORDER_LASTS);
        assert!(!cluster.catches_up(SHARD, 5 * SECOND), "seed {seed}: it serves by one clock");

        cluster.skew_clocks(&[slow], 0);
        assert!(cluster.catches_up(SHARD, 10 * SECOND), "seed {seed}: two keepers agree");
        workers.iter().for_each(|worker| cluster.restart(*worker));
        cluster.run_for(10 * SECOND);
        assert_eq!(balance(&mut cluster), Some(100), "seed {seed}");
    }
}
