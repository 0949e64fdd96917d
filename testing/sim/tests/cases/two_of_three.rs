//! Two sound keepers of three serve, and a keeper that may have forgotten something is not one of them.

use std::time::Duration;

use twinrun_check::Operation;
use twinrun_sim::{Cluster, Failure, Host, Plan, Rehearsal};

use crate::known_issues::funded;
use crate::{SECOND, balance, count, deposit, leader};

type Verb = fn(&mut Cluster, Host);

/// Ann holds 100, and the keepers record their votes. The script gets them with her leader in each place.
fn script(play: impl Fn(&mut Cluster, [Host; 3])) -> Result<(), Failure> {
    (0..3).try_for_each(|place| {
        let mut plan = Plan::calm(place as u64);
        plan.records_votes = true;
        let mut cluster = Cluster::start(plan);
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
fn each_overlapping_pair_of_faults_ends_when_either_keeper_is_back() -> Result<(), Failure> {
    let faults: [(Verb, Verb); 2] =
        [(Cluster::pause, Cluster::resume), (Cluster::kill, Cluster::restart)];
    for pair in faults.into_iter().flat_map(|first| faults.map(|second| [first, second])) {
        for (gap, back) in
            [Duration::ZERO, 4 * SECOND].into_iter().flat_map(|it| [(it, 0), (it, 1)])
        {
            script(|cluster, keepers| {
                for ((fail, _), keeper) in pair.into_iter().zip(keepers) {
                    cluster.invoke("ann", Operation::Deposit { amount: 1 });
                    cluster.run_for(SECOND / 500);
                    fail(cluster, keeper);
                    cluster.run_for(gap);
                }
                pair[back].1(cluster, keepers[back]);
                assert_serves_soon(cluster);
            })?;
        }
    }
    Ok(())
}

#[test]
fn a_keeper_may_restart_just_after_another_has_died() {
    let mut cluster = funded(|plan| plan.records_votes = true);
    let keepers = cluster.keepers();
    cluster.kill(keepers[1]);
    cluster.run_for(SECOND / 5);
    cluster.kill(keepers[2]);
    cluster.restart(keepers[2]);
    cluster.run_for(15 * SECOND);
    assert_eq!(balance(&mut cluster), Some(1000), "the shard has stopped");
}

#[test]
fn two_serve_after_all_three_were_killed() -> Result<(), Failure> {
    script(|cluster, keepers| {
        keepers.into_iter().for_each(|keeper| cluster.kill(keeper));
        keepers[1..].iter().for_each(|keeper| cluster.restart(*keeper));
        assert_serves_soon(cluster);
    })
}

#[test]
fn two_that_have_been_down_for_long_wait_for_the_third() -> Result<(), Failure> {
    script(|cluster, keepers| {
        keepers.into_iter().for_each(|keeper| cluster.kill(keeper));
        cluster.run_for(301 * SECOND);
        keepers[1..].iter().for_each(|keeper| cluster.restart(*keeper));
        assert!(!cluster.run_until(5 * SECOND, |it| it.is_ready(keepers[1])));
    })
}

#[test]
fn a_restart_is_confirmed_by_a_peer_that_was_paused_meanwhile() -> Result<(), Failure> {
    script(|cluster, [dead, paused, restarted]| {
        cluster.kill(dead);
        cluster.pause(paused);
        restart(cluster, restarted);
        cluster.run_for(3 * SECOND);
        cluster.resume(paused);
        assert_serves_soon(cluster);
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
fn an_old_empty_or_copied_disk_does_not_get_the_vote_in_its_machines_memory() -> Result<(), Failure>
{
    (0..3).try_for_each(|nth| {
        script(|cluster, keepers @ [forgetful, ..]| {
            let old = cluster.image(forgetful);
            let disk = [old.copied(), cluster.rejoined_disk(), old][nth].clone();
            assert_waits_for_the_witness(cluster, keepers, |it| it.remount(forgetful, disk));
        })
    })
}

#[test]
fn nor_does_a_rehearsals_disk_beside_which_the_others_restart() -> Result<(), Failure> {
    (0..2000).step_by(100).try_for_each(|gap_ms| {
        script(|cluster, [keeper, sound @ ..]| {
            let at = cluster.keepers().iter().position(|it| *it == keeper).unwrap();
            cluster.kill(keeper);
            let own = cluster.image(keeper);
            let rehearsal = Rehearsal { starts: 1, deposits: 1, recovers: false, loses: None };
            let copy = cluster.rehearse(rehearsal).swap_remove(at);
            cluster.remount(keeper, copy);
            cluster.restart(keeper);
            cluster.run_for(SECOND);
            assert_eq!(count(cluster, "a replica's disk is not as its last process left it"), 2);
            for other in sound {
                cluster.run_for(SECOND / 1000 * gap_ms);
                restart(cluster, other);
            }
            assert_eq!(deposit(cluster, 1), Some(101));
            cluster.swap_disk(keeper, own);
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
fn a_machine_that_is_reverted_with_its_memory_has_no_vote() -> Result<(), Failure> {
    // Its wall clock has been put right, or is as far behind as its monotonic one.
    [0, -1000].into_iter().try_for_each(|skew_ms| {
        script(|cluster, keepers @ [forgetful, ..]| {
            let snapshot = cluster.snapshot_machine(forgetful);
            assert_waits_for_the_witness(cluster, keepers, |cluster| {
                cluster.revert_machine(forgetful, snapshot);
                cluster.skew_clocks(&[forgetful], skew_ms);
            });
        })
    })
}

#[test]
fn nor_has_one_that_loses_no_time_if_its_peer_has_heard_a_later_process() -> Result<(), Failure> {
    script(|cluster, keepers @ [forgetful, ..]| {
        let snapshot = cluster.snapshot_machine(forgetful);
        restart(cluster, forgetful);
        cluster.run_for(SECOND);
        assert_waits_for_the_witness(cluster, keepers, |cluster| {
            cluster.revert_machine_but_not_its_clock(forgetful, snapshot);
        });
    })
}

#[test]
fn nor_has_a_running_keeper_that_is_reverted_to_before_its_restart() -> Result<(), Failure> {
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
