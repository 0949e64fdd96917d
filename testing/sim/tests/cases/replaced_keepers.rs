//! Two keepers that a forced recovery has replaced come back, and no keeper tells them of it.

use twinrun_proto::ShardId;
use twinrun_proto::slots::Slot;
use twinrun_sim::{Cluster, Host, Image};

use crate::known_issues::funded;
use crate::rehearsals::{cut_all, replace_disk};
use crate::{SECOND, balance, count, deposit};

/// Ann holds 1,000. The first keeper is cut off, and the other two have demoted it.
fn with_a_demoted_keeper() -> (Cluster, Host, [Host; 2]) {
    let mut cluster = funded(|_| {});
    let [survivor, replaced @ ..]: [_; 3] = cluster.keepers().try_into().unwrap();
    replaced.into_iter().for_each(|keeper| cluster.sever([survivor, keeper]));
    cluster.run_for(5 * SECOND);
    (cluster, survivor, replaced)
}

/// Recovers with new disks for these keepers, confirms a deposit of 1, and kills every keeper.
fn go_on_without(cluster: &mut Cluster, replaced: [Host; 2]) {
    let empty = cluster.rejoined_disk();
    replaced.into_iter().for_each(|keeper| replace_disk(cluster, keeper, empty.clone()));
    cluster.heal();
    cluster.run_for(5 * SECOND);
    cluster.recover_all().unwrap();
    assert_eq!(deposit(cluster, 1), Some(1001));
    cluster.run_for(SECOND);
    cluster.keepers().into_iter().for_each(|keeper| cluster.kill(keeper));
}

fn one_was_only_frozen() -> Cluster {
    let (mut cluster, _, replaced @ [frozen, rebooted]) = with_a_demoted_keeper();
    let (machine, disk) = (cluster.snapshot_and_kill(frozen), cluster.image(rebooted));
    go_on_without(&mut cluster, replaced);
    cluster.revert_machine(frozen, machine);
    replace_disk(&mut cluster, rebooted, disk);
    cluster
}

enum ThirdDisk {
    Empty,
    FromBeforeTheRecovery,
}

fn both_start_beside(third: ThirdDisk) -> Cluster {
    let (mut cluster, survivor, replaced) = with_a_demoted_keeper();
    let originals = replaced.map(|keeper| (keeper, cluster.image(keeper)));
    let third = match third {
        ThirdDisk::Empty => cluster.rejoined_disk(),
        ThirdDisk::FromBeforeTheRecovery => cluster.image(survivor),
    };
    go_on_without(&mut cluster, replaced);
    for (keeper, disk) in originals.into_iter().chain([(survivor, third)]) {
        replace_disk(&mut cluster, keeper, disk);
    }
    cluster
}

fn both_restart_by_themselves() -> Cluster {
    let (mut cluster, _, replaced) = with_a_demoted_keeper();
    let originals = replaced.map(|keeper| (keeper, cluster.image(keeper)));
    go_on_without(&mut cluster, replaced);
    originals.into_iter().for_each(|(keeper, disk)| replace_disk(&mut cluster, keeper, disk));
    cluster
}

const STORIES: [fn() -> Cluster; 2] =
    [one_was_only_frozen, || both_start_beside(ThirdDisk::FromBeforeTheRecovery)];

/// The workers forget the recovery before any keeper has heard of it from them.
fn with_new_workers(mut cluster: Cluster) -> Cluster {
    cluster.workers().into_iter().for_each(|worker| cluster.renew_worker(worker));
    cluster
}

/// The client would refuse their answers, so this also asks whether they have any for a new one.
fn assert_they_do_not_serve(cluster: &mut Cluster) {
    let elections = |it: &Cluster| count(it, "a leader takes office");
    let before = elections(cluster);
    assert!(
        !cluster.run_until(10 * SECOND, |it| elections(it) > before),
        "they serve their old data"
    );
    assert_the_client_gets_nothing(cluster);
}

fn assert_the_client_gets_nothing(cluster: &mut Cluster) {
    cluster.run_for(5 * SECOND);
    assert_eq!(balance(cluster), None, "they serve an old balance");
    assert_eq!(deposit(cluster, 10), None, "they confirm a deposit on old data");
}

#[test]
fn replaced_keepers_that_restart_by_themselves_serve_nothing() {
    assert_they_do_not_serve(&mut with_new_workers(both_restart_by_themselves()));
}

#[test]
fn replaced_keepers_serve_nothing_beside_an_empty_disk() {
    assert_they_do_not_serve(&mut with_new_workers(both_start_beside(ThirdDisk::Empty)));
}

#[test]
fn replaced_keepers_serve_nothing_once_a_worker_has_seen_the_recovery() {
    for story in STORIES {
        let mut cluster = story();
        assert_they_do_not_serve(&mut cluster);
        assert!(format!("{:?}", cluster.lane_statuses()).contains("went on without this disk"));
        assert_they_do_not_serve(&mut with_new_workers(cluster));
    }
}

#[test]
fn replaced_keepers_serve_nothing_after_all_workers_have_restarted() {
    for mut cluster in STORIES.map(|story| story()) {
        cluster.workers().into_iter().for_each(|worker| cluster.kill(worker));
        cluster.workers().into_iter().for_each(|worker| cluster.restart(worker));
        assert_they_do_not_serve(&mut cluster);
    }
}

#[test]
fn a_replaced_leader_steps_down_if_both_keepers_were_only_frozen() {
    let (mut cluster, _, replaced) = with_a_demoted_keeper();
    let machines = replaced.map(|keeper| (keeper, cluster.snapshot_and_kill(keeper)));
    go_on_without(&mut cluster, replaced);
    machines.into_iter().for_each(|(keeper, machine)| cluster.revert_machine(keeper, machine));
    assert_the_client_gets_nothing(&mut cluster);
    assert!(count(&cluster, "a leader steps down, as its disk was replaced") > 0);
}

#[test]
fn a_client_that_has_seen_the_recovery_takes_no_answer_from_replaced_keepers() {
    for story in STORIES {
        assert_the_client_gets_nothing(&mut with_new_workers(story()));
    }
}

#[test]
fn a_second_recovery_goes_back_to_the_replaced_keepers() {
    for story in STORIES {
        let mut cluster = story();
        cluster.run_for(5 * SECOND);
        cluster.recover_all().unwrap();
        assert_eq!(deposit(&mut cluster, 10), Some(1010));
    }
}

/// Gives Ann's slot to shard 1.
fn split(cluster: &mut Cluster) {
    assert_eq!(cluster.shard_count(), 1);
    cluster.split(ShardId(0), Slot::of(&Cluster::account("ann"), 1).offset);
    assert!(cluster.run_until(20 * SECOND, |it| it.shard_count() == 2), "the split does not end");
    cluster.run_for(10 * SECOND);
}

/// After the story, a recovery goes back to the disks from before it, which know of no split.
fn assert_a_new_child_serves_after(story: fn(&mut Cluster)) {
    let mut cluster = funded(|_| {});
    cut_all(&mut cluster);
    let originals = Vec::from_iter(cluster.keepers().into_iter().map(|it| (it, cluster.image(it))));
    story(&mut cluster);
    assert_eq!(deposit(&mut cluster, 1), Some(1001));
    cut_all(&mut cluster);
    originals.into_iter().for_each(|(keeper, disk)| replace_disk(&mut cluster, keeper, disk));
    cluster.run_for(5 * SECOND);
    cluster.recover_all().unwrap();
    assert_eq!(deposit(&mut cluster, 10), Some(1010));
    split(&mut cluster);
    assert_eq!(deposit(&mut cluster, 10), Some(1020), "the new child is taken for the old one");
}

#[test]
fn a_forgotten_child_on_moved_disks_does_not_shut_out_the_next_with_its_number() {
    assert_a_new_child_serves_after(|cluster| {
        for keeper in cluster.keepers() {
            replace_disk(cluster, keeper, cluster.image(keeper).copied());
            cluster.declare_moved(keeper);
        }
        cluster.recover_moved_disks();
        split(cluster);
    });
}

#[test]
fn a_forgotten_child_that_was_recovered_does_not_shut_out_the_next_with_its_number() {
    assert_a_new_child_serves_after(|cluster| {
        cluster.calm_down();
        cluster.run_for(5 * SECOND);
        split(cluster);
        let empty = cluster.rejoined_disk();
        cluster.keepers()[1..].iter().for_each(|it| replace_disk(cluster, *it, empty.clone()));
        cluster.run_for(5 * SECOND);
        cluster.recover_all().unwrap();
    });
}

/// No node knows of the first recovery, so a plain election would be in a lower term.
#[test]
fn a_client_follows_a_recovery_that_goes_back_beside_an_empty_disk() {
    let mut cluster = with_new_workers(both_start_beside(ThirdDisk::Empty));
    cluster.run_for(5 * SECOND);
    cluster.recover_all().unwrap();
    assert!(cluster.run_until(20 * SECOND, Cluster::has_formed));
    assert_eq!(balance(&mut cluster), Some(1000), "the client refuses their answers");
}

/// No node knows how high the terms have been.
#[test]
#[should_panic(expected = "the client refuses their answers")]
fn known_issue_a_client_follows_a_recovery_that_goes_back_past_two_others() {
    let follows_past = |recoveries| {
        let mut cluster = funded(|_| {});
        let (keepers, empty) = (cluster.keepers(), cluster.rejoined_disk());
        let recover_from = |cluster: &mut Cluster, disk: Option<&Image>| {
            cut_all(cluster);
            let disk = disk.cloned().unwrap_or_else(|| cluster.image(keepers[0]));
            replace_disk(cluster, keepers[0], disk);
            keepers[1..].iter().for_each(|it| replace_disk(cluster, *it, empty.clone()));
            cluster.run_for(5 * SECOND);
            cluster.recover_all().unwrap();
            assert!(cluster.run_until(20 * SECOND, Cluster::has_formed));
        };
        let original = cluster.image(keepers[0]);
        for _ in 0..recoveries {
            recover_from(&mut cluster, None);
            assert_eq!(balance(&mut cluster), Some(1000));
        }
        cut_all(&mut cluster);
        cluster.workers().into_iter().for_each(|worker| cluster.renew_worker(worker));
        recover_from(&mut cluster, Some(&original));
        balance(&mut cluster) == Some(1000)
    };
    assert!(follows_past(1));
    assert!(follows_past(2), "the client refuses their answers");
}

/// No process that runs, and no disk that is mounted, has seen the recovery.
#[test]
#[should_panic(expected = "they serve their old data")]
fn known_issue_replaced_keepers_serve_nothing_with_new_workers_if_one_was_only_frozen() {
    assert_they_do_not_serve(&mut with_new_workers(one_was_only_frozen()));
}

#[test]
#[should_panic(expected = "they serve their old data")]
fn known_issue_replaced_keepers_serve_nothing_with_new_workers_beside_an_old_disk() {
    let cluster = both_start_beside(ThirdDisk::FromBeforeTheRecovery);
    assert_they_do_not_serve(&mut with_new_workers(cluster));
}

/// The price of `replaced_keepers_that_restart_by_themselves_serve_nothing`: these two see just what those do.
#[test]
#[should_panic(expected = "the shard has stopped")]
fn known_issue_two_keepers_that_restart_together_go_on_while_the_third_is_down() {
    let (mut cluster, third, survivors) = with_a_demoted_keeper();
    cluster.cut_power(third);
    survivors.into_iter().for_each(|keeper| cluster.kill(keeper));
    survivors.into_iter().for_each(|keeper| cluster.restart(keeper));
    cluster.run_for(15 * SECOND);
    assert_eq!(balance(&mut cluster), Some(1000), "the shard has stopped");
}
