//! A machine is put back to a snapshot that has its memory, and no peer knows of a later process on it.

use twinrun_sim::{Cluster, Host};

use crate::known_issues::funded;
use crate::{SECOND, balance, deposit};

/// Ann holds 1,000. Returns the keeper that is to be reverted too.
fn start(records_votes: bool) -> (Cluster, Host) {
    let cluster = funded(|plan| plan.records_votes = records_votes);
    let reverted = cluster.keepers()[0];
    (cluster, reverted)
}

fn cut_off_the_third(cluster: &mut Cluster) {
    cluster.isolate(&[cluster.keepers()[2]]);
}

/// The first two keepers confirm a deposit. The second then freezes, and the first forgets it.
fn assert_deposit_outlasts(mut cluster: Cluster, revert: impl FnOnce(&mut Cluster)) {
    let [reverted, witness, _] = cluster.keepers().try_into().unwrap();
    assert_eq!(deposit(&mut cluster, 10), Some(1010));
    cluster.run_for(SECOND);
    cluster.pause(witness);
    revert(&mut cluster);
    cluster.heal();
    cluster.restart(reverted);
    assert_ne!(balance(&mut cluster), Some(1000), "a confirmed deposit is lost");
}

#[test]
#[should_panic(expected = "a confirmed deposit is lost")]
fn known_issue_a_running_keeper_that_is_reverted_has_no_vote() {
    // A snapshot ends the process that it takes, so it comes from a second run of the same seed.
    let [(mut cluster, reverted), (mut same, _)] = [false; 2].map(start);
    let snapshot = same.snapshot_and_kill(reverted);
    cut_off_the_third(&mut cluster);
    assert_deposit_outlasts(cluster, |it| it.revert_machine(reverted, snapshot));
}

#[test]
#[should_panic(expected = "a confirmed deposit is lost")]
fn known_issue_a_reverted_vote_record_gives_no_vote_if_its_machine_has_lost_no_time() {
    let (mut cluster, reverted) = start(true);
    let snapshot = cluster.snapshot_machine(reverted);
    cut_off_the_third(&mut cluster);
    assert_deposit_outlasts(cluster, |it| it.revert_machine_but_not_its_clock(reverted, snapshot));
}

#[test]
#[should_panic(expected = "a confirmed deposit is lost")]
fn known_issue_a_reverted_vote_record_gives_no_vote_if_its_peer_has_missed_a_later_process() {
    let (mut cluster, reverted) = start(true);
    cluster.kill(reverted);
    let snapshot = cluster.snapshot_machine(reverted);
    cut_off_the_third(&mut cluster);
    cluster.restart(reverted);
    assert_deposit_outlasts(cluster, |it| it.revert_machine_but_not_its_clock(reverted, snapshot));
}
