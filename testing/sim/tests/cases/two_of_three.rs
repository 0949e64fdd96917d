//! Two sound keepers of three serve, and a keeper that may have forgotten something is not one of them.

use std::time::Duration;

use twinrun_check::Operation;
use twinrun_sim::{Cluster, Failure, Host, Plan};

use crate::{SECOND, balance, deposit, leader};

type Verb = fn(&mut Cluster, Host);

/// Ann holds 100. The script gets the keepers with her leader in each place.
fn script(play: impl Fn(&mut Cluster, [Host; 3])) -> Result<(), Failure> {
    (0..3).try_for_each(|place| {
        let mut cluster = Cluster::start(Plan::calm(place as u64));
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        cluster.run_for(SECOND);
        let mut keepers: [Host; 3] = cluster.keepers().try_into().unwrap();
        keepers.sort_by_key(|keeper| *keeper != leader(&cluster));
        keepers.rotate_right(place);
        play(&mut cluster, keepers);
        cluster.audit()
    })
}

fn assert_serves_soon(cluster: &mut Cluster) {
    let before = cluster.tally().elapsed;
    assert!(deposit(cluster, 1).is_some());
    let took = cluster.tally().elapsed - before;
    assert!(took < 2 * SECOND, "{took:?}");
}

fn restart(cluster: &mut Cluster, keeper: Host) {
    cluster.kill(keeper);
    cluster.restart(keeper);
}

fn reboot(cluster: &mut Cluster, keeper: Host) {
    cluster.cut_power(keeper);
    cluster.restart(keeper);
}

#[test]
fn each_overlapping_pair_of_faults_ends_when_a_voter_is_back() -> Result<(), Failure> {
    let pause: (Verb, Verb) = (Cluster::pause, Cluster::resume);
    let kill: (Verb, Verb) = (Cluster::kill, Cluster::restart);
    let together =
        [([pause, pause], 0), ([pause, pause], 1), ([pause, kill], 0), ([kill, pause], 1)];
    let together = together.map(|(pair, back)| (pair, Duration::ZERO, back));
    // The first keeper has been demoted by the time that the second fails.
    let apart = [[pause, pause], [pause, kill], [kill, pause], [kill, kill]];
    let apart = apart.map(|pair| (pair, 4 * SECOND, 1));
    together.into_iter().chain(apart).try_for_each(|(pair, gap, back)| {
        script(|cluster, keepers| {
            for ((fail, _), keeper) in pair.into_iter().zip(keepers) {
                cluster.invoke("ann", Operation::Deposit { amount: 1 });
                cluster.run_for(SECOND / 500);
                fail(cluster, keeper);
                cluster.run_for(gap);
            }
            pair[back].1(cluster, keepers[back]);
            assert_serves_soon(cluster);
        })
    })
}

#[test]
fn two_that_have_restarted_wait_for_the_third() -> Result<(), Failure> {
    script(|cluster, keepers| {
        keepers.into_iter().for_each(|keeper| cluster.kill(keeper));
        keepers[1..].iter().for_each(|keeper| cluster.restart(*keeper));
        assert!(!cluster.run_until(5 * SECOND, |it| it.is_ready(keepers[1])));
    })
}

#[test]
fn a_survivor_may_reboot_once_it_has_drained_or_the_third_is_long_gone() -> Result<(), Failure> {
    let drain: Verb = |cluster, keeper| {
        cluster.drain(keeper);
        assert!(cluster.run_until(SECOND, |it| it.is_drained(keeper)));
    };
    let wait: Verb = |cluster, _| cluster.run_for(30 * SECOND);
    [drain, wait].into_iter().try_for_each(|prepare| {
        script(|cluster, [dead, rebooted, _]| {
            cluster.kill(dead);
            cluster.run_for(3 * SECOND);
            prepare(cluster, rebooted);
            reboot(cluster, rebooted);
            assert_eq!(deposit(cluster, 1), Some(101));
        })
    })
}

#[test]
fn a_voter_that_has_restarted_is_not_ready_until_it_has_caught_up() -> Result<(), Failure> {
    script(|cluster, [behind, ..]| {
        cluster.kill(behind);
        (0..1000).for_each(|_| assert!(deposit(cluster, 1).is_some()));
        cluster.set_bandwidth(Some(50_000));
        cluster.restart(behind);
        assert!(!cluster.run_until(2 * SECOND, |it| it.is_ready(behind)));
        cluster.set_bandwidth(None);
        assert!(cluster.run_until(10 * SECOND, |it| it.is_ready(behind)));
    })
}

/// The first two commit a deposit without the third. After `forget`, the first would make a majority with
/// the third that has never heard of it.
fn assert_waits_for_the_witness(
    cluster: &mut Cluster,
    [forgetful, witness, behind]: [Host; 3],
    forget: impl FnOnce(&mut Cluster),
) {
    cluster.isolate(&[behind]);
    assert_eq!(deposit(cluster, 10), Some(110));
    cluster.run_for(SECOND);
    cluster.pause(witness);
    forget(cluster);
    cluster.heal();
    cluster.restart(forgetful);
    cluster.declare_moved(forgetful);
    assert_eq!(balance(cluster), None);
    cluster.resume(witness);
    assert_eq!(balance(cluster), Some(110));
}

#[test]
fn an_old_empty_or_copied_disk_has_no_vote() -> Result<(), Failure> {
    (0..3).try_for_each(|nth| {
        script(|cluster, keepers @ [forgetful, ..]| {
            let old = cluster.image(forgetful);
            let disk = [old.copied(), cluster.rejoined_disk(), old][nth].clone();
            assert_waits_for_the_witness(cluster, keepers, |it| it.swap_disk(forgetful, disk));
        })
    })
}

#[test]
fn a_rebooted_keeper_has_no_vote() -> Result<(), Failure> {
    script(|cluster, keepers| {
        assert_waits_for_the_witness(cluster, keepers, |it| it.cut_power(keepers[0]));
    })
}

#[test]
fn a_running_keeper_that_is_reverted_to_before_its_restart_has_no_vote() -> Result<(), Failure> {
    script(|cluster, keepers @ [forgetful, _, behind]| {
        let snapshot = cluster.snapshot_and_kill(forgetful);
        // The one that remembers this restart then restarts too, as in a rolling upgrade.
        for keeper in [forgetful, behind] {
            restart(cluster, keeper);
            cluster.run_for(SECOND);
        }
        assert_waits_for_the_witness(cluster, keepers, |it| it.revert_machine(forgetful, snapshot));
    })
}
