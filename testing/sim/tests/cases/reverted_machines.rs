//! A machine is put back to a snapshot that has its memory, and no peer knows of a later process on it.

use twinrun_sim::{Cluster, Host};

use crate::known_issues::funded;
use crate::{SECOND, balance, deposit};

/// Ann holds 1,000. Returns the keeper that is to be reverted too.
fn start() -> (Cluster, Host) {
    let cluster = funded(|_| {});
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
    let [(mut cluster, reverted), (mut same, _)] = [start(), start()];
    let snapshot = same.snapshot_and_kill(reverted);
    cut_off_the_third(&mut cluster);
    assert_deposit_outlasts(cluster, |it| it.revert_machine(reverted, snapshot));
}

#[test]
fn a_stopped_keeper_that_is_reverted_has_no_vote() {
    let (mut cluster, reverted) = start();
    let disk = cluster.image(reverted);
    cut_off_the_third(&mut cluster);
    assert_deposit_outlasts(cluster, |it| it.swap_disk(reverted, disk));
}
