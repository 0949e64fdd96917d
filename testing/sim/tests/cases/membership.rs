//! Keepers that die for good, come back as someone else, or run twice.

use std::time::Duration;

use twinrun_proto::admin::ReplicaRole;
use twinrun_proto::fault::{Fault, FaultKind};
use twinrun_sim::{Cluster, Failure, Host, Image, Plan};

use crate::rehearsals::{cut_all, replace_disk};
use crate::{SECOND, balance, count, deposit, leader, script, slow_disk};

/// Stops a keeper, and gives it the disk that it is to start on. The image is an old one of its own.
type Stop = fn(&mut Cluster, Host, Image);

const STOPS: [Stop; 3] = [
    |cluster, keeper, _| cluster.kill(keeper),
    |cluster, keeper, old| cluster.swap_disk(keeper, old),
    |cluster, keeper, _| cluster.swap_disk(keeper, Image::default()),
];

fn start(keepers: usize) -> Cluster {
    let mut plan = Plan::calm(0);
    plan.keepers = keepers;
    Cluster::start(plan)
}

#[test]
fn with_one_keeper_dead_for_good_each_other_can_restart_on_any_disk() -> Result<(), Failure> {
    [3, 5]
        .into_iter()
        .flat_map(|keepers| (0..keepers).map(move |dead| (keepers, dead)))
        .try_for_each(|(keepers, dead)| {
            let mut cluster = start(keepers);
            let (mut living, mut expected) = (cluster.keepers(), 1);
            assert_eq!(deposit(&mut cluster, 1), Some(expected));
            let old: Vec<_> =
                living.iter().map(|keeper| (*keeper, cluster.image(*keeper))).collect();
            let dead = living.remove(dead);
            cluster.cut_power(dead);
            cluster.run_for(3 * SECOND);
            for stop in STOPS {
                for (keeper, image) in old.iter().filter(|(keeper, _)| living.contains(keeper)) {
                    stop(&mut cluster, *keeper, image.clone());
                    cluster.restart(*keeper);
                    expected += 1;
                    assert_eq!(deposit(&mut cluster, 1), Some(expected), "{keeper:?} of {keepers}");
                    assert!(cluster.run_until(2 * SECOND, |cluster| cluster.is_ready(*keeper)));
                }
            }
            cluster.audit()
        })
}

#[test]
fn a_keeper_that_was_logged_out_cannot_stand_in_for_a_survivor() -> Result<(), Failure> {
    script(|cluster, leader, [forgetful, absent]| {
        let old_disk = cluster.image(forgetful);
        cluster.pause(absent);
        cluster.run_for(3 * SECOND);
        assert_eq!(deposit(cluster, 10), Some(110));

        // Both of these know only the membership in which they would be a majority.
        cluster.pause(leader);
        cluster.swap_disk(forgetful, old_disk);
        cluster.restart(forgetful);
        cluster.resume(absent);
        assert_eq!(balance(cluster), None);
        cluster.resume(leader);
        assert_eq!(balance(cluster), Some(110));
    })
}

/// Ann holds 110, and her shard waits for the old disk of `forgetful` to be set aside.
fn stop_on_an_old_disk(cluster: &mut Cluster, forgetful: Host, absent: Host) {
    cluster.kill(absent);
    cluster.run_for(3 * SECOND);
    let shard = cluster.shard_of("ann");
    let term = cluster.image(forgetful).term(shard);
    cluster.kill(forgetful);
    cluster.restart(forgetful);
    // With the election's term, this disk follows each later term, and so stays silent too.
    assert!(cluster.run_until(5 * SECOND, |it| it.image(forgetful).term(shard) > term));
    let old_disk = cluster.image(forgetful);
    assert_eq!(deposit(cluster, 10), Some(110));
    cluster.run_for(SECOND);

    // A holder of the election that kept running would have been witnessed, and be followed.
    cut_all(cluster);
    cluster.swap_disk(forgetful, old_disk);
    cluster.calm_down();
    cluster.run_for(5 * SECOND);
}

/// The keeper that holds the election wins each pre-vote and no vote, so its campaigns grow rare.
#[test]
fn an_old_disk_stays_named_between_campaigns_that_are_far_apart() -> Result<(), Failure> {
    script(|cluster, forgetful, [_, absent]| {
        stop_on_an_old_disk(cluster, forgetful, absent);
        let shard = cluster.shard_of("ann");
        let advice = format!("or {}'s is old", cluster.name(forgetful));
        for _ in 0..120 {
            let replicas = cluster.lane_statuses().into_iter().flat_map(|lane| lane.shards);
            let roles: Vec<_> = replicas.filter(|it| it.shard == shard).map(|it| it.role).collect();
            let names_it =
                |it: &_| matches!(it, ReplicaRole::Recovering(why) if why.contains(&advice));
            assert!(roles.iter().any(names_it), "{roles:?}");
            cluster.run_for(SECOND / 4);
        }

        replace_disk(cluster, forgetful, Image::default());
        cluster.run_for(10 * SECOND);
        assert_eq!(balance(cluster), Some(110));
    })
}

/// Each of the other two keepers is paused in turn, while deposits go on.
fn pause_in_turn(cluster: &mut Cluster, others: [Host; 2]) {
    for paused in others.into_iter().cycle().take(6) {
        cluster.pause(paused);
        cluster.load(10, Duration::ZERO, SECOND / 2);
        cluster.run_for(SECOND * 7 / 10);
        cluster.resume(paused);
    }
}

#[test]
fn a_replaced_machine_boots_again_and_is_fenced() -> Result<(), Failure> {
    script(|cluster, replaced, others| {
        let old_disk = cluster.image(replaced);
        cluster.swap_disk(replaced, Image::default());
        cluster.restart(replaced);
        assert!(cluster.run_until(2 * SECOND, |cluster| cluster.is_ready(replaced)));
        cluster.start_twin(replaced, old_disk, &others[..1], 0.05);
        pause_in_turn(cluster, others);
        assert!(count(cluster, "another disk has replaced this one, which counts for nothing") > 0);
        assert!(!cluster.is_twin_ready());
    })
}

#[test]
fn a_clone_and_its_original_are_each_heard_by_one_peer() -> Result<(), Failure> {
    (0..3).try_for_each(|which| {
        script(|cluster, leader, [one, other]| {
            let mut keepers = [leader, one, other];
            keepers.rotate_left(which);
            let [cloned, near, far] = keepers;
            cluster.start_twin(cloned, cluster.image(cloned), &[far], 0.0);
            pause_in_turn(cluster, [near, far]);
            cluster.block(&[near], &[far]);
            cluster.block(&[far], &[near]);
            cluster.load(20, Duration::ZERO, 3 * SECOND);
            cluster.run_for(4 * SECOND);
        })
    })
}

/// Only this keeper can win an election.
fn spoil_campaigns_except(cluster: &mut Cluster, candidate: Host) {
    cluster.tamper(move |from, _, message| {
        let term = message.pointer_mut("/Replica/1/Log/message/body/RequestVote/term");
        if let Some(term) = term.filter(|_| from != candidate) {
            *term = 0.into();
        }
    });
}

#[test]
fn a_keeper_that_misjudges_logs_elects_no_stale_leader() -> Result<(), Failure> {
    [(0, 0), (0, 1), (1, 0), (1, 1)].into_iter().try_for_each(|(stale, faulty)| {
        script(|cluster, leader, followers| {
            cluster.block(&[leader], &[followers[stale]]);
            assert_eq!(deposit(cluster, 10), Some(110));
            cluster.inject(followers[faulty], Fault::always(FaultKind::MisjudgeLog));
            spoil_campaigns_except(cluster, followers[stale]);
            cluster.cut_power(leader);
            cluster.run_for(SECOND);
            cluster.calm_down();
            assert_eq!(balance(cluster), Some(110));
        })
    })
}

#[test]
fn a_keeper_that_restarts_with_an_unelected_entry_does_not_stop_the_shard() -> Result<(), Failure> {
    script(|cluster, leader, [stale, _]| {
        // The others learn of commits beyond the end of the stale log, so it cannot continue theirs.
        cluster.block(&[leader], &[stale]);
        for expected in [110, 120, 130] {
            assert_eq!(deposit(cluster, 10), Some(expected));
        }
        cluster.inject(stale, Fault::always(FaultKind::MisjudgeLog));
        spoil_campaigns_except(cluster, stale);
        cluster.cut_power(leader);
        cluster.run_for(SECOND);

        // The next election needs every node, and the entry on this disk makes its log the newest.
        cluster.kill(stale);
        cluster.calm_down();
        assert_eq!(balance(cluster), Some(130));
    })
}

#[test]
fn two_lost_disks_stop_a_shard_until_an_operator_accepts_the_loss() {
    let mut cluster = Cluster::start(Plan::calm(0));
    assert_eq!(deposit(&mut cluster, 100), Some(100));
    let [first, second, laggard] = cluster.keepers().try_into().unwrap();
    cluster.isolate(&[laggard]);
    assert_eq!(deposit(&mut cluster, 10), Some(110));
    assert_eq!(deposit(&mut cluster, 10), Some(120));
    let lost = cluster.image(first);
    [first, second].into_iter().for_each(|keeper| cluster.swap_disk(keeper, Image::default()));
    cluster.calm_down();
    assert_eq!(balance(&mut cluster), None);

    cluster.recover_all().unwrap();
    assert_eq!(deposit(&mut cluster, 1), Some(101));

    // A disk that turns up later holds another history, and has to be set aside.
    cluster.swap_disk(first, lost);
    cluster.restart(first);
    assert!(!cluster.run_until(20 * SECOND, |cluster| cluster.is_ready(first)));
    cluster.swap_disk(first, cluster.rejoined_disk());
    cluster.restart(first);
    assert!(cluster.run_until(20 * SECOND, |cluster| cluster.is_ready(first)));
    cluster.kill(laggard);
    assert_eq!(deposit(&mut cluster, 1), Some(102));
}

#[test]
fn a_recovery_that_is_ordered_again_and_again_keeps_the_one_disk_left() {
    for (survivor, pause) in (0..3).flat_map(|it| [30, 70, 90, 110].map(|pause| (it, pause))) {
        let mut cluster = start(3);
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        cluster.run_for(SECOND);
        let keepers = cluster.keepers();
        for (nth, &keeper) in keepers.iter().enumerate() {
            STOPS[if nth == survivor { 0 } else { 2 }](&mut cluster, keeper, Image::default());
        }
        keepers.iter().for_each(|keeper| cluster.restart(*keeper));
        for _ in 0..4000 / pause {
            cluster.recover_all().unwrap();
            cluster.run_for(Duration::from_millis(pause));
        }
        assert_eq!(balance(&mut cluster), Some(100), "keeper-{survivor}, every {pause} ms");
    }
}

#[test]
fn draining_a_dead_keeper_ends_although_another_restarts() -> Result<(), Failure> {
    (0..5).try_for_each(|dead| {
        let mut cluster = start(5);
        assert_eq!(deposit(&mut cluster, 1), Some(1));
        let keepers = cluster.keepers();
        cluster.kill(keepers[dead]);
        cluster.run_for(3 * SECOND);
        cluster.kill(keepers[(dead + 1) % 5]);
        cluster.restart(keepers[(dead + 1) % 5]);
        cluster.evacuate(keepers[dead], true);
        let id = twinrun_proto::NodeId::of(&format!("keeper-{dead}"));
        let is_drained = |cluster: &Cluster| {
            cluster.views().flat_map(|view| view.placement.values()).all(|it| !it.is_held_by(id))
        };
        assert!(cluster.run_until(15 * SECOND, is_drained), "keeper-{dead}");
        cluster.audit()
    })
}

#[test]
fn a_leader_that_is_often_late_still_demotes_a_dead_voter() -> Result<(), Failure> {
    script(|cluster, leader, [dead, restarted]| {
        cluster.kill(dead);
        for _ in 0..15 {
            cluster.keep_busy(leader, SECOND / 10);
            cluster.load(3, Duration::ZERO, SECOND / 20);
            cluster.run_for(SECOND / 10);
        }
        cluster.kill(restarted);
        cluster.restart(restarted);
        assert!(balance(cluster).is_some());
    })
}

#[test]
fn a_fenced_disk_with_no_log_does_not_pass_for_its_own_successor() -> Result<(), Failure> {
    script(|cluster, leader, [replaced, other]| {
        cluster.swap_disk(replaced, Image::default());
        // Only the directory's replica hears anything, so the view says that the shard has started.
        cluster.tamper(move |_, to, message| {
            if let Some(shard) =
                message.pointer_mut("/Replica/0").filter(|it| to == replaced && **it == 0)
            {
                *shard = 999.into();
            }
        });
        cluster.restart(replaced);
        cluster.run_for(SECOND);
        let fenced = cluster.image(replaced);
        cluster.calm_down();
        for disk in [Image::default(), fenced] {
            assert!(cluster.run_until(3 * SECOND, |cluster| cluster.is_ready(replaced)));
            cluster.swap_disk(replaced, disk);
            cluster.restart(replaced);
        }
        [leader, other].into_iter().for_each(|keeper| cluster.kill(keeper));
        cluster.calm_down();
        cluster.run_for(7 * SECOND);
        assert_eq!(balance(cluster), Some(100));
    })
}

/// A keeper that dies as a shard is handed to it can return empty, and win the election that follows.
/// It then leads while the membership still lists its lost disk.
#[test]
fn an_emptied_keeper_that_leads_does_not_look_well_before_it_votes() {
    let mut has_led_early = false;
    for (nth, away_ms) in (0..2).flat_map(|nth| (0..100).step_by(10).map(move |ms| (nth, ms))) {
        let mut cluster = start(3);
        assert_eq!(deposit(&mut cluster, 1), Some(1));
        cluster.run_for(SECOND);
        let (leader, mut others) = (leader(&cluster), cluster.keepers());
        let keeper = others.iter().copied().filter(|it| *it != leader).nth(nth).unwrap();
        others.retain(|it| *it != keeper);
        others.into_iter().for_each(|other| cluster.inject(other, slow_disk(120)));
        cluster.pause(keeper);
        cluster.drain(leader);
        cluster.run_for(Duration::from_millis(away_ms));
        cluster.swap_disk(keeper, Image::default());
        cluster.restart(keeper);
        let all = cluster.views().next().unwrap().placement.len() * 3;
        let looks_well = (0..2000).any(|_| {
            cluster.run_for(Duration::from_millis(10));
            let replicas = cluster.lane_statuses().into_iter().flat_map(|lane| lane.shards);
            let sound = replicas.filter(|it| match &it.role {
                ReplicaRole::Recovering(why) => {
                    has_led_early |= why.contains("it leads");
                    false
                }
                _ => it.leader.is_some(),
            });
            sound.count() == all
        });
        assert!(looks_well && cluster.is_ready(keeper), "{nth}, {away_ms} ms, {looks_well}");
    }
    assert!(has_led_early);
}

/// What the replicas say of keepers that they wait for.
fn complaints_of_silence(cluster: &mut Cluster) -> Vec<String> {
    let replicas = cluster.lane_statuses().into_iter().flat_map(|lane| lane.shards);
    let complaint = |role| match role {
        ReplicaRole::Recovering(why) if why.ends_with("to answer") => Some(why),
        _ => None,
    };
    replicas.filter_map(|replica| complaint(replica.role)).collect()
}

fn assert_nobody_is_called_silent(cluster: &mut Cluster) {
    for _ in 0..120 {
        assert_eq!(complaints_of_silence(cluster), [""; 0], "it blames a keeper that runs");
        cluster.run_for(SECOND / 4);
    }
}

#[test]
fn no_replica_says_that_it_waits_for_a_keeper_which_runs_and_is_in_reach() -> Result<(), Failure> {
    script(|cluster, forgetful, [_, absent]| {
        stop_on_an_old_disk(cluster, forgetful, absent);
        assert_nobody_is_called_silent(cluster);
        replace_disk(cluster, forgetful, Image::default());
    })
}

/// Every pre-vote is won and every vote is lost, so the replicas back off, and seldom speak.
#[test]
fn between_campaigns_that_are_far_apart_only_a_dead_keeper_is_awaited() -> Result<(), Failure> {
    script(|cluster, dead, _| {
        cut_all(cluster);
        cluster.calm_down();
        cluster.tamper(|_, _, message| {
            let is_pre_vote =
                message.pointer("/Replica/1/Log/message/body/Vote/candidacy/is_pre_vote");
            if is_pre_vote == Some(&false.into()) {
                *message = "Pong".into();
            }
        });
        cluster.run_for(5 * SECOND);
        assert_nobody_is_called_silent(cluster);

        cluster.cut_power(dead);
        cluster.run_for(10 * SECOND);
        let mut complaints = complaints_of_silence(cluster);
        complaints.dedup();
        assert_eq!(complaints, [format!("waiting for {} to answer", cluster.name(dead))]);
    })
}
