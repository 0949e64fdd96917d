//! A replica lacks a cold election, because it was away or its disk is old, and follows the
//! running peer that has it.

use twinrun_proto::ShardId;
use twinrun_sim::Image;

use crate::known_issues::{fund, funded};
use crate::rehearsals::{replace_disk, with_two_voters_since};
use crate::{SECOND, balance, deposit, leader};

#[test]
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

#[test]
fn one_of_two_voters_heals_from_a_disk_that_predates_their_election() {
    let (mut cluster, (voter, disk), _) = with_two_voters_since(0);
    replace_disk(&mut cluster, voter, disk);
    cluster.run_for(15 * SECOND);
    assert_eq!(balance(&mut cluster), Some(101), "the shard has stopped");
}

/// Its store is from before the election, and the third keeper runs but has not logged that either.
#[test]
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
