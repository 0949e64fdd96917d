//! Each test asserts a promise that the system breaks today, and is expected to fail at that
//! assertion. The manual lists them as known issues.

use twinrun_check::Operation;
use twinrun_sim::{Cluster, Plan};

use crate::rehearsals::{
    REHEARSALS, cut_all, go_on, rehearsed, replace_disk, with_two_voters_since,
};
use crate::{SECOND, balance, deposit};

/// Nothing splits, and ann holds 1,000.
pub fn funded(adjust: impl FnOnce(&mut Plan)) -> Cluster {
    let mut plan = Plan::calm(0);
    plan.tuning.split.rate_with_idle_keepers = f64::INFINITY;
    adjust(&mut plan);
    let mut cluster = Cluster::start(plan);
    assert_eq!(deposit(&mut cluster, 1000), Some(1000));
    cluster.run_for(3 * SECOND);
    cluster
}

pub fn fund(cluster: &mut Cluster, count: usize) -> Vec<String> {
    let accounts: Vec<_> = (0..count).map(|nth| format!("payer{nth}")).collect();
    for account in &accounts {
        cluster.invoke(account, Operation::Deposit { amount: 100 });
        cluster.await_calls();
    }
    accounts
}

#[test]
#[should_panic(expected = "the shard has stopped")]
fn a_keeper_may_restart_just_after_another_has_died() {
    let mut cluster = funded(|_| {});
    let keepers = cluster.keepers();
    cluster.kill(keepers[1]);
    cluster.run_for(SECOND / 5);
    cluster.kill(keepers[2]);
    cluster.restart(keepers[2]);
    cluster.run_for(15 * SECOND);
    assert_eq!(balance(&mut cluster), Some(1000), "the shard has stopped");
}

/// It takes every other log for older than its own, and is refused itself. Nobody can tell it from the
/// only keeper that has a commit, and an election after two restarts needs its vote.
#[test]
#[should_panic(expected = "the shard has stopped")]
fn a_shard_does_without_a_keeper_that_always_misjudges_logs() {
    let mut cluster = funded(|_| {});
    let [faulty, one, other] = cluster.keepers().try_into().unwrap();
    cluster.block(&[one, other], &[faulty]);
    cluster.block(&[faulty], &[one, other]);
    cluster.run_for(SECOND / 2);
    assert_eq!(deposit(&mut cluster, 1), Some(1001));
    [one, other].into_iter().for_each(|keeper| cluster.kill(keeper));
    cluster.heal();
    cluster.tamper(move |from, _, message| {
        let vote = message.pointer_mut("/Replica/1/Log/message/body/Vote/vote");
        vote.filter(|_| from == faulty).into_iter().for_each(|vote| _ = vote.take());
    });
    [one, other].into_iter().for_each(|keeper| cluster.restart(keeper));
    cluster.run_for(30 * SECOND);
    assert!(cluster.is_ready(one), "the shard has stopped");
}

#[test]
fn two_keepers_may_restart_in_quick_succession_beside_a_rehearsals_disk() {
    for gap_ms in (0..2000).step_by(100) {
        let (mut cluster, mut disks) = rehearsed(0, 3, REHEARSALS[1]);
        go_on(&mut cluster, 0);
        let [stray, sound @ ..]: [_; 3] = cluster.keepers().try_into().unwrap();
        replace_disk(&mut cluster, stray, disks.swap_remove(0));
        for keeper in sound {
            cluster.run_for(SECOND / 1000 * gap_ms);
            cluster.kill(keeper);
            cluster.restart(keeper);
        }
        cluster.run_for(15 * SECOND);
        assert_eq!(balance(&mut cluster), Some(110), "the shard has stopped after {gap_ms} ms");
    }
}

/// Other files have taken even the reserve.
#[test]
#[should_panic(expected = "nothing can be read")]
fn a_shard_whose_disks_are_full_serves_reads() {
    let mut cluster = funded(|_| {});
    cluster.keepers().into_iter().for_each(|keeper| cluster.set_disk_full(keeper, true));
    assert_eq!(balance(&mut cluster), Some(1000), "nothing can be read");
}

/// Neither has been witnessed, and these are the very disks that a rehearsal leaves beside a sound keeper.
#[test]
#[should_panic(expected = "the shard has stopped")]
fn two_voters_that_both_boot_heal_from_a_disk_that_predates_their_election() {
    let (mut cluster, (voter, disk), _) = with_two_voters_since(0);
    cut_all(&mut cluster);
    cluster.swap_disk(voter, disk);
    cluster.calm_down();
    cluster.run_for(15 * SECOND);
    assert_eq!(balance(&mut cluster), Some(101), "the shard has stopped");
}

/// A moved disk takes new IDs, so the shard counts two that have been replaced.
#[test]
#[should_panic(expected = "the shard has stopped")]
fn a_disk_may_be_lost_while_another_is_moved() {
    let mut cluster = funded(|_| {});
    let [moved, emptied, _] = cluster.keepers().try_into().unwrap();
    cut_all(&mut cluster);
    cluster.swap_disk(moved, cluster.image(moved).copied());
    cluster.swap_disk(emptied, twinrun_sim::Image::default());
    assert_serves_without_a_recovery(cluster);
}

/// Starts every node first.
pub fn assert_serves_without_a_recovery(mut cluster: Cluster) {
    cluster.calm_down();
    cluster.run_for(15 * SECOND);
    let found = balance(&mut cluster);
    cluster.recover_all().unwrap();
    assert_eq!(balance(&mut cluster), Some(1000), "a recovery has not ended the stop");
    assert!(found.is_some(), "the shard has stopped");
}
