//! Two keepers that a forced recovery has replaced come back, and nobody tells them of it.

use twinrun_sim::{Cluster, Host};

use crate::known_issues::funded;
use crate::rehearsals::replace_disk;
use crate::{SECOND, balance, deposit};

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

fn assert_no_old_read(mut cluster: Cluster) {
    cluster.run_for(5 * SECOND);
    assert_ne!(balance(&mut cluster), Some(1000), "they serve an old balance");
}

/// A write needs workers and a read does not, so one may be cured without the other.
fn assert_no_write(mut cluster: Cluster) {
    cluster.run_for(5 * SECOND);
    assert_ne!(deposit(&mut cluster, 10), Some(1010), "they confirm a deposit on old data");
}

#[test]
#[should_panic(expected = "they serve an old balance")]
fn known_issue_replaced_keepers_answer_no_read_if_one_was_only_frozen() {
    assert_no_old_read(one_was_only_frozen());
}

#[test]
#[should_panic(expected = "they confirm a deposit on old data")]
fn known_issue_replaced_keepers_confirm_no_write_if_one_was_only_frozen() {
    assert_no_write(one_was_only_frozen());
}

#[test]
fn replaced_keepers_answer_no_read_beside_an_empty_disk() {
    assert_no_old_read(both_start_beside(ThirdDisk::Empty));
}

#[test]
fn replaced_keepers_confirm_no_write_beside_an_empty_disk() {
    assert_no_write(both_start_beside(ThirdDisk::Empty));
}

#[test]
#[should_panic(expected = "they serve an old balance")]
fn known_issue_replaced_keepers_answer_no_read_beside_an_old_disk() {
    assert_no_old_read(both_start_beside(ThirdDisk::FromBeforeTheRecovery));
}

#[test]
#[should_panic(expected = "they confirm a deposit on old data")]
fn known_issue_replaced_keepers_confirm_no_write_beside_an_old_disk() {
    assert_no_write(both_start_beside(ThirdDisk::FromBeforeTheRecovery));
}

#[test]
fn replaced_keepers_that_restart_by_themselves_serve_nothing() {
    assert_no_old_read(both_restart_by_themselves());
    assert_no_write(both_restart_by_themselves());
}
