//! Each test asserts a promise that the system breaks today, and is expected to fail at that
//! assertion. The README lists them as known issues.

use twinrun_check::Operation;
use twinrun_proto::ShardId;
use twinrun_proto::admin::ReplicaRole;
use twinrun_sim::{Cluster, Image, Plan};

use crate::membership::stop_on_an_old_disk;
use crate::rehearsals::{REHEARSALS, go_on, rehearsed, replace_disk, with_two_voters_since};
use crate::rooms::SLOWED;
use crate::{SECOND, balance, count, deposit, leader, script, slow_disk};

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

#[test]
#[should_panic(expected = "the shard has stopped")]
fn a_clone_may_end_after_it_has_won_an_election_beside_one_keeper() {
    let mut cluster = funded(|_| {});
    let [away, partner, cloned] = cluster.keepers().try_into().unwrap();
    cluster.pause(away);
    cluster.run_for(3 * SECOND);
    cluster.start_twin(cloned, cluster.image(cloned), &[partner], 0.0);
    cluster.run_for(5 * SECOND);
    cluster.stop_twin();
    cluster.resume(away);
    cluster.run_for(30 * SECOND);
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
#[should_panic(expected = "the backlog still grows")]
fn sends_that_double_stop_growing() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 256);
    cluster.spark();
    assert!(cluster.run_until(5 * SECOND, |it| count(it, SLOWED) > 0));
    cluster.run_for(SECOND);
    let before = cluster.executions();
    cluster.run_for(SECOND);
    assert_eq!(cluster.executions(), before, "the backlog still grows");
}

/// Four at a time, the batch's waits add up to 5 s.
#[test]
#[should_panic(expected = "the timer waits")]
fn a_huge_batch_of_timers_with_two_sends_each_holds_up_no_other_timer() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 64);
    cluster.start_on_sack(0, "fill_soon", &0);
    cluster.run_for(SECOND);
    assert!(cluster.is_served_on_sack(0, "require_sand", &(), SECOND));
    cluster.start_on_sack(0, "bill_all", &1000);
    cluster.run_for(SECOND / 2);
    cluster.start_on_sack(0, "fill_soon", &1);
    cluster.run_for(10 * SECOND);
    assert!(cluster.is_served_on_sack(1, "require_sand", &(), SECOND), "the timer waits");
}

#[test]
#[should_panic(expected = "nothing slows them")]
fn sends_that_come_back_both_at_once_and_later_are_slowed() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 64);
    cluster.start_on_sack(0, "echo", &1);
    assert!(cluster.run_until(4 * SECOND, |it| count(it, SLOWED) > 0), "nothing slows them");
}

#[test]
#[should_panic(expected = "the shard has stopped")]
fn one_of_two_voters_heals_from_a_disk_that_predates_their_election() {
    let (mut cluster, (voter, disk), _) = with_two_voters_since(0);
    replace_disk(&mut cluster, voter, disk);
    cluster.run_for(15 * SECOND);
    assert_eq!(balance(&mut cluster), Some(101), "the shard has stopped");
}

/// Its store is from before the election, and the third keeper runs but has not logged that either.
#[test]
#[should_panic(expected = "the shard has stopped")]
fn one_of_two_voters_heals_from_losing_the_log_that_held_their_election() {
    let mut cluster = funded(|plan| plan.tuning.checkpoint_interval = SECOND);
    let [voter, _, behind] = cluster.keepers().try_into().unwrap();
    cluster.cut_power(behind);
    cluster.run_for(4 * SECOND);
    let disk = cluster.image(voter);
    replace_disk(&mut cluster, voter, disk.clone());
    assert_eq!(deposit(&mut cluster, 1), Some(1001));
    replace_disk(&mut cluster, voter, disk.without_logs());
    cluster.restart(behind);
    cluster.run_for(15 * SECOND);
    let found = balance(&mut cluster);
    replace_disk(&mut cluster, voter, Image::default());
    cluster.run_for(15 * SECOND);
    assert_eq!(balance(&mut cluster), Some(1001), "an empty disk has not ended the stop");
    assert!(found.is_some(), "the shard has stopped");
}

/// The new disk has the beginning of the log, and so passes for an old one.
#[test]
#[should_panic(expected = "the shard has stopped")]
fn one_of_two_voters_may_restart_while_the_other_is_sent_the_log_on_a_new_disk() {
    let mut cluster = funded(|_| {});
    let [emptied, holder, dead] = cluster.keepers().try_into().unwrap();
    fund(&mut cluster, 1000);
    cluster.cut_power(dead);
    cluster.run_for(4 * SECOND);
    cluster.kill(emptied);
    cluster.restart(emptied);
    assert_eq!(deposit(&mut cluster, 1), Some(1001));
    cluster.set_bandwidth(Some(1 << 20));
    replace_disk(&mut cluster, emptied, Image::default());
    assert!(cluster.run_until(5 * SECOND, |it| it.image(emptied).end(ShardId(0)).1.is_some()));
    cluster.kill(holder);
    cluster.restart(holder);
    cluster.run_for(15 * SECOND);
    let found = balance(&mut cluster);
    replace_disk(&mut cluster, emptied, Image::default());
    cluster.run_for(15 * SECOND);
    assert_eq!(balance(&mut cluster), Some(1001), "an empty disk has not ended the stop");
    assert!(found.is_some(), "the shard has stopped");
}

#[test]
#[should_panic(expected = "the shard has stopped")]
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

#[test]
#[should_panic(expected = "it has not rejoined")]
fn a_keeper_that_missed_an_election_rejoins_a_leader_that_it_reaches() {
    let mut cluster = funded(|_| {});
    let [far, near, late]: [_; 3] = cluster.keepers().try_into().unwrap();
    cluster.pause(late);
    cluster.run_for(4 * SECOND);
    cluster.kill(near);
    cluster.restart(near);
    assert_eq!(deposit(&mut cluster, 1), Some(1001));
    let silent = if leader(&cluster) == near { far } else { near };
    cluster.sever([silent, late]);
    cluster.resume(late);
    cluster.run_for(15 * SECOND);
    cluster.kill(silent);
    assert_eq!(balance(&mut cluster), Some(1001), "it has not rejoined");
}

#[test]
#[should_panic(expected = "nothing can be read")]
fn a_shard_whose_disks_are_full_serves_reads() {
    let mut cluster = funded(|_| {});
    cluster.keepers().into_iter().for_each(|keeper| cluster.set_disk_full(keeper, true));
    assert_eq!(balance(&mut cluster), Some(1000), "nothing can be read");
}

/// A disk counts as stuck once a write has waited 3 s, and no sync of this one takes 2 s.
#[test]
#[should_panic(expected = "it counts as stuck")]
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
#[should_panic(expected = "it blames a keeper that runs")]
fn no_replica_says_that_it_waits_for_a_keeper_which_runs_and_is_in_reach() {
    let played = script(|cluster, forgetful, [_, absent]| {
        stop_on_an_old_disk(cluster, forgetful, absent);
        for _ in 0..120 {
            for replica in cluster.lane_statuses().into_iter().flat_map(|lane| lane.shards) {
                let ReplicaRole::Recovering(why) = replica.role else { continue };
                assert!(!why.ends_with("to answer"), "it blames a keeper that runs: {why}");
            }
            cluster.run_for(SECOND / 4);
        }
    });
    played.unwrap();
}

/// Keepers pass HTTP calls only to one that shares a lineage with another.
#[test]
#[should_panic(expected = "its peers take it for a rehearsal's")]
fn a_keeper_that_slept_through_a_restart_joins_its_peers_run_round_a_broken_link() {
    for director in 0..3 {
        let mut cluster = funded(|plan| plan.keepers = 5);
        let view = cluster.views().next().unwrap().clone();
        let names: Vec<_> = view.replicas(ShardId::DIRECTORY).map(|it| view.name_of(it)).collect();
        let is_director = |it: &_| names.contains(&cluster.name(*it).to_string());
        let (mut others, rest): (Vec<_>, Vec<_>) =
            cluster.keepers().into_iter().partition(is_director);
        let [sleeper, peer] = rest.try_into().unwrap();
        cluster.pause(sleeper);
        others.push(peer);
        others.iter().for_each(|keeper| cluster.kill(*keeper));
        others.iter().for_each(|keeper| cluster.restart(*keeper));
        cluster.run_for(6 * SECOND);
        cluster.sever([sleeper, others[director]]);
        cluster.resume(sleeper);
        let has_joined =
            |it: &Cluster| it.lineages(sleeper).iter().any(|own| it.lineages(peer).contains(own));
        let joins_round_the_link = cluster.run_until(20 * SECOND, has_joined);
        cluster.heal();
        assert!(cluster.run_until(10 * SECOND, has_joined), "it never joins");
        assert!(joins_round_the_link, "its peers take it for a rehearsal's");
    }
}
