//! After a cold start, a shard serves only if its log has the archive's last cut.

use twinrun_proto::archive::ArchiveWait;
use twinrun_sim::{Cluster, Failure, Host, Image};

use crate::archive::script;
use crate::rehearsals::{cut_all, replace_disk};
use crate::{SECOND, balance, deposit};

fn images(cluster: &Cluster) -> Vec<(Host, Image)> {
    cluster.keepers().into_iter().map(|keeper| (keeper, cluster.image(keeper))).collect()
}

/// No worker remembers anything, so only the archive can tell the disks apart.
fn start_on(cluster: &mut Cluster, disks: Vec<(Host, Image)>) {
    cut_all(cluster);
    cluster.workers().into_iter().for_each(|worker| cluster.renew_worker(worker));
    disks.into_iter().for_each(|(keeper, disk)| replace_disk(cluster, keeper, disk));
}

fn waits(cluster: &mut Cluster, why: ArchiveWait) -> bool {
    let mut replicas = cluster.lane_statuses().into_iter().flat_map(|lane| lane.shards);
    replicas.any(|it| it.archive_wait == Some(why))
}

/// `go_on` starts the disks that take the place of the ones that it is given.
fn assert_old_disks_serve_nothing(
    go_on: fn(&mut Cluster, &[(Host, Image)]),
) -> Result<(), Failure> {
    script(|cluster| {
        cut_all(cluster);
        let old = images(cluster);
        go_on(cluster, &old);
        assert_eq!(deposit(cluster, 1), Some(101));
        cluster.run_for(10 * SECOND);
        cut_all(cluster);
        let latest = images(cluster);
        start_on(cluster, old);
        assert_eq!(balance(cluster), None, "the old disks answer");
        assert!(waits(cluster, ArchiveWait::Forgotten));
        start_on(cluster, latest);
        assert_eq!(deposit(cluster, 1), Some(102));
    })
}

#[test]
fn old_disks_serve_nothing_after_a_rollback() -> Result<(), Failure> {
    assert_old_disks_serve_nothing(|cluster, _| cluster.calm_down())
}

#[test]
fn old_disks_serve_nothing_after_they_were_moved() -> Result<(), Failure> {
    assert_old_disks_serve_nothing(|cluster, originals| {
        for (keeper, disk) in originals {
            replace_disk(cluster, *keeper, disk.copied());
            cluster.declare_moved(*keeper);
        }
        cluster.recover_moved_disks();
    })
}

#[test]
fn a_cold_start_waits_for_the_archive_and_a_rolling_restart_does_not() -> Result<(), Failure> {
    script(|cluster| {
        cluster.set_archive_down(true);
        cut_all(cluster);
        cluster.keepers().into_iter().for_each(|keeper| cluster.restart(keeper));
        assert_eq!(balance(cluster), None);
        assert!(waits(cluster, ArchiveWait::Unread));
        cluster.set_archive_down(false);
        assert_eq!(deposit(cluster, 1), Some(101));
        cluster.run_for(5 * SECOND);

        cluster.set_archive_down(true);
        for keeper in cluster.keepers() {
            cluster.kill(keeper);
            cluster.restart(keeper);
            assert!(cluster.run_until(10 * SECOND, Cluster::has_formed));
        }
        assert_eq!(deposit(cluster, 1), Some(102));
        cluster.set_archive_down(false);
    })
}
