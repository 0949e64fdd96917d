//! A machine is put back to a snapshot that has its memory, and no peer knows of a later process on it.

use std::time::Duration;

use twinrun_check::Operation;
use twinrun_sim::{Cluster, Host, MachineSnapshot};

use crate::known_issues::funded;
use crate::{SECOND, balance, deposit};

/// Ann holds 1,000. Each keeper is the reverted one for some `turn`, so that is her leader in one.
fn start(turn: usize) -> (Cluster, [Host; 3], MachineSnapshot) {
    // A snapshot ends the process that it takes, so it comes from a second run of the same seed.
    let [mut same, cluster] = [(); 2].map(|()| funded(|_| {}));
    let mut keepers: [Host; 3] = cluster.keepers().try_into().unwrap();
    keepers.rotate_left(turn);
    (cluster, keepers, same.snapshot_and_kill(keepers[0]))
}

/// The first two keepers confirm a deposit. The second then freezes, and the first forgets it.
fn assert_deposit_outlasts(
    mut cluster: Cluster,
    [reverted, witness, third]: [Host; 3],
    revert: impl FnOnce(&mut Cluster),
) {
    cluster.isolate(&[third]);
    assert_eq!(deposit(&mut cluster, 10), Some(1010));
    cluster.run_for(SECOND);
    cluster.pause(witness);
    revert(&mut cluster);
    cluster.heal();
    cluster.restart(reverted);
    assert_ne!(balance(&mut cluster), Some(1000), "a confirmed deposit is lost");
    cluster.resume(witness);
    assert_eq!(balance(&mut cluster), Some(1010));
    cluster.audit().unwrap();
}

#[test]
fn a_running_keeper_that_is_reverted_has_no_vote() {
    for (cluster, keepers, snapshot) in (0..3).map(start) {
        assert_deposit_outlasts(cluster, keepers, |it| it.revert_machine(keepers[0], snapshot));
    }
}

#[test]
fn what_a_reverted_leader_logs_before_it_hears_a_peer_replaces_no_commit() {
    for (cluster, keepers, snapshot) in (0..3).map(start) {
        assert_deposit_outlasts(cluster, keepers, |cluster| {
            cluster.revert_machine(keepers[0], snapshot);
            for nth in 0..40 {
                cluster.invoke(&format!("payer{nth}"), Operation::Deposit { amount: 1 });
                cluster.run_for(SECOND / 100);
            }
        });
    }
}

#[test]
fn a_stopped_keeper_that_is_reverted_has_no_vote() {
    let (cluster, keepers, _) = start(0);
    let disk = cluster.image(keepers[0]);
    assert_deposit_outlasts(cluster, keepers, |it| it.swap_disk(keepers[0], disk));
}

/// The third keeper hears the first for so long after the snapshot.
fn revert_and_hide_the_lost_time(heard_for: Duration) {
    hide_a_revert(0, |cluster, _| cluster.run_for(heard_for));
}

fn hide_a_revert(turn: usize, after_snapshot: impl FnOnce(&mut Cluster, Host)) {
    let (mut cluster, keepers, snapshot) = start(turn);
    let taken_at = cluster.tally().elapsed;
    after_snapshot(&mut cluster, keepers[2]);
    assert_deposit_outlasts(cluster, keepers, |cluster| {
        let lost = cluster.tally().elapsed - taken_at;
        cluster.revert_machine(keepers[0], snapshot.with_clock_ahead(lost));
    });
}

#[test]
fn a_reverted_keeper_that_loses_no_time_has_no_vote_if_its_peer_has_heard_it_since() {
    revert_and_hide_the_lost_time(60 * SECOND);
}

#[test]
fn a_keeper_whose_long_revert_is_hidden_has_no_vote_although_its_peer_was_away_all_along() {
    for turn in 0..3 {
        hide_a_revert(turn, |cluster, third| {
            cluster.isolate(&[third]);
            cluster.run_for(65 * SECOND);
        });
    }
}

/// Each gives up its vote as it wakes, which costs what a restart does.
#[test]
fn keepers_go_on_after_a_long_pause_of_any_of_them() {
    for count in 1..=3 {
        let (mut cluster, keepers, _) = start(0);
        keepers[..count].iter().for_each(|keeper| cluster.pause(*keeper));
        cluster.run_for(65 * SECOND);
        keepers[..count].iter().for_each(|keeper| cluster.resume(*keeper));
        assert_eq!(deposit(&mut cluster, 10), Some(1010));
        cluster.audit().unwrap();
    }
}

#[test]
fn a_long_pause_of_one_of_two_voters_needs_no_third_keeper() {
    let (mut cluster, [paused, _, dead], _) = start(0);
    cluster.cut_power(dead);
    cluster.run_for(5 * SECOND);
    cluster.pause(paused);
    cluster.run_for(65 * SECOND);
    cluster.resume(paused);
    assert_eq!(deposit(&mut cluster, 10), Some(1010));
}

/// The two see just what they would if the first had been paused for a moment since the snapshot.
#[test]
#[should_panic(expected = "a confirmed deposit is lost")]
fn known_issue_a_reverted_keeper_that_loses_no_time_has_no_vote_if_its_peer_was_away_all_along() {
    revert_and_hide_the_lost_time(Duration::ZERO);
}

/// The two wake as they would if both had been reverted.
#[test]
#[should_panic(expected = "the shard has stopped")]
fn known_issue_two_keepers_that_were_frozen_for_long_go_on_while_the_third_is_down() {
    let goes_on_after = |pause| {
        let mut cluster = funded(|_| {});
        let [dead, frozen @ ..]: [_; 3] = cluster.keepers().try_into().unwrap();
        cluster.cut_power(dead);
        cluster.run_for(5 * SECOND);
        frozen.into_iter().for_each(|keeper| cluster.pause(keeper));
        cluster.run_for(pause);
        frozen.into_iter().for_each(|keeper| cluster.resume(keeper));
        cluster.run_for(15 * SECOND);
        let found = balance(&mut cluster);
        cluster.restart(dead);
        assert_eq!(balance(&mut cluster), Some(1000), "the third keeper has not ended the stop");
        found.is_some()
    };
    assert!(goes_on_after(50 * SECOND));
    assert!(goes_on_after(65 * SECOND), "the shard has stopped");
}
