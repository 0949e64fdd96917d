//! Views that are wrong although they have the highest version, and what may depend on a view.

use std::collections::VecDeque;

use twinrun_check::Operation;
use twinrun_proto::slots::Slot;
use twinrun_proto::view::View;
use twinrun_proto::{NodeId, ShardId};
use twinrun_sim::{Cluster, Failure, Host, Image, Plan};

use crate::directory_restarts::{pay_ann, with_payer};
use crate::rehearsals::{REHEARSALS, cut_all, go_on, rehearsed, replace_disk};
use crate::{SECOND, balance, count, deposit, leader};

const DELETED: &str = "a replica has moved to another keeper";

/// Production has paused the bank, and a payout waits. Returns a keeper and its rehearsal's disk.
fn paused_after_rehearsal(seed: u64, rehearsal: usize) -> (Cluster, Host, Image) {
    let (mut cluster, mut disks) = rehearsed(seed, 3, REHEARSALS[rehearsal]);
    go_on(&mut cluster, 1);
    cluster.set_bank_paused(true);
    cluster.run_for(SECOND);
    cluster.invoke("ann", Operation::Payout { destination: "iban".into(), amount: 1 });
    cluster.await_calls();
    let nth = seed as usize % 3;
    let stray = cluster.keepers()[nth];
    (cluster, stray, disks.swap_remove(nth))
}

fn assert_bank_is_paused(cluster: &Cluster) {
    assert!(cluster.views().all(|view| view.policy("bank").paused));
    assert!(cluster.history().bank.is_empty());
}

fn with_keepers(keepers: usize) -> Cluster {
    let mut plan = Plan::calm(0);
    plan.keepers = keepers;
    let mut cluster = Cluster::start(plan);
    assert_eq!(deposit(&mut cluster, 100), Some(100));
    cluster
}

#[test]
fn a_refused_keeper_does_not_spread_its_view_after_a_long_silence() -> Result<(), Failure> {
    (0..6).try_for_each(|seed| {
        let (mut cluster, stray, disk) = paused_after_rehearsal(seed, 4);
        replace_disk(&mut cluster, stray, disk);
        let sound: Vec<_> = cluster.keepers().into_iter().filter(|it| *it != stray).collect();
        for _ in 0..3 {
            cluster.run_for(3 * SECOND);
            sound.iter().for_each(|keeper| cluster.cut_power(*keeper));
            cluster.run_for(12 * SECOND);
            sound.iter().for_each(|keeper| cluster.restart(*keeper));
        }
        cluster.run_for(3 * SECOND);
        cluster.cut_power(stray);
        assert_bank_is_paused(&cluster);
        replace_disk(&mut cluster, stray, Image::default());
        cluster.audit()
    })
}

#[test]
fn the_directory_replaces_a_rehearsals_view_that_no_log_gives_away() -> Result<(), Failure> {
    // The second kind of rehearsal has been through a forced recovery.
    (0..6).flat_map(|seed| [(seed, 4), (seed, 5)]).try_for_each(|(seed, rehearsal)| {
        let (mut cluster, stray, disk) = paused_after_rehearsal(seed, rehearsal);
        replace_disk(&mut cluster, stray, disk.without_shards());
        cluster.run_for(15 * SECOND);
        assert!(cluster.is_ready(stray));
        assert_bank_is_paused(&cluster);
        cluster.audit()
    })
}

#[test]
fn a_rehearsals_view_sets_no_policy_and_no_placement_while_the_directory_is_down()
-> Result<(), Failure> {
    // One seed gives the same disks twice, so the first cluster serves as the rehearsal.
    let mut copies = with_keepers(6);
    let [stray, _, leaver, directors @ ..]: [Host; 6] = copies.keepers().try_into().unwrap();
    copies.evacuate(leaver, true);
    copies.run_for(5 * SECOND);
    let disk = copies.image(stray).without_shards();
    drop(copies);
    let mut cluster = with_keepers(6);
    cluster.set_bank_paused(true);
    cluster.run_for(SECOND);
    cluster.invoke("ann", Operation::Payout { destination: "iban".into(), amount: 1 });
    cluster.await_calls();

    directors.into_iter().for_each(|keeper| cluster.cut_power(keeper));
    replace_disk(&mut cluster, stray, disk);
    cluster.run_for(10 * SECOND);
    assert_eq!(deposit(&mut cluster, 1), Some(100));
    assert_ne!(leader(&cluster), stray);
    // It leads if it is the only voter that has the last commit.
    let first = leader(&cluster);
    let third = cluster.keepers()[1..3].iter().copied().find(|it| *it != first);
    cluster.isolate(&[third.unwrap()]);
    assert_eq!(deposit(&mut cluster, 1), Some(101));
    cluster.kill(first);
    cluster.heal();
    cluster.run_for(10 * SECOND);
    assert!(cluster.history().bank.is_empty());
    assert_eq!(count(&cluster, "a placement is adopted"), 0);
    cluster.audit()
}

#[test]
fn a_view_from_before_a_recovery_does_not_replace_a_later_one() {
    for seed in 0..3 {
        let mut cluster = Cluster::start(Plan::calm(seed));
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        cluster.run_for(SECOND);
        let mut keepers = cluster.keepers();
        keepers.rotate_left(seed as usize);
        let [late, lost, behind] = keepers.try_into().unwrap();
        cluster.cut_power(behind);
        for paused in [true, false].repeat(10) {
            cluster.set_bank_paused(paused);
            cluster.run_for(SECOND / 2);
        }
        let given_up = cluster.views().map(|view| view.version).max().unwrap();
        cluster.cut_power(late);
        replace_disk(&mut cluster, lost, Image::default());
        cluster.restart(behind);
        cluster.run_for(4 * SECOND);
        cluster.recover_all().unwrap();
        assert_eq!(balance(&mut cluster), Some(100));
        cluster.set_bank_paused(true);
        cluster.run_for(3 * SECOND);
        // Or a client that has the lost view would take no other.
        assert!(cluster.views().all(|view| view.version > given_up));

        cluster.restart(late);
        cluster.run_for(15 * SECOND);
        assert!(!cluster.is_ready(late), "it has changes that were given up");
        replace_disk(&mut cluster, late, Image::default());
        cluster.run_for(5 * SECOND);
        assert_bank_is_paused(&cluster);
        assert!(cluster.has_formed());
        assert_eq!(deposit(&mut cluster, 1), Some(101));
    }
}

/// Shard 0 has split, and the directory has been recovered without that. Returns the shard's keepers,
/// which are down.
fn recovered_without_a_split() -> (Cluster, [Host; 3]) {
    let mut cluster = with_keepers(6);
    let [holders @ .., behind, lost, also_lost]: [Host; 6] = cluster.keepers().try_into().unwrap();
    cluster.run_for(SECOND);
    cluster.cut_power(behind);
    // Ann's slot is the first of those that move.
    cluster.split(ShardId(0), Slot::of(&Cluster::account("ann"), 1).offset);
    assert!(cluster.run_until(10 * SECOND, |it| it.shard_count() == 2));
    assert_eq!(deposit(&mut cluster, 1), Some(101));
    holders.into_iter().chain([lost, also_lost]).for_each(|keeper| cluster.cut_power(keeper));
    cluster.restart(behind);
    [lost, also_lost].into_iter().for_each(|it| replace_disk(&mut cluster, it, Image::default()));
    cluster.run_for(4 * SECOND);
    cluster.recover_shards(&[ShardId::DIRECTORY]).unwrap();
    cluster.run_for(4 * SECOND);
    assert!(cluster.views().all(|view| view.added.recoveries == 1 && view.slots.count() == 1));
    (cluster, holders)
}

#[test]
fn a_parent_brings_back_the_split_that_a_recovery_forgot() {
    let (mut cluster, holders) = recovered_without_a_split();
    holders.into_iter().for_each(|keeper| cluster.restart(keeper));
    cluster.run_for(10 * SECOND);
    assert_eq!(deposit(&mut cluster, 1), Some(102));
    assert!(cluster.views().all(|view| view.slots.count() == 2));
}

#[test]
fn a_forgotten_child_finishes_no_split_but_its_own() {
    let (mut cluster, holders) = recovered_without_a_split();
    cluster.split(ShardId(0), 1);
    assert!(cluster.run_until(10 * SECOND, |it| it.views().all(|view| view.split().is_some())));
    holders.into_iter().for_each(|keeper| cluster.restart(keeper));
    cluster.run_for(10 * SECOND);
    let first_moved = Slot::of(&Cluster::account("ann"), 1).offset;
    let has_own_slots = |view: &View| {
        view.slots.range_of(ShardId(1)).is_some_and(|range| range.first == first_moved)
    };
    assert!(cluster.views().all(|view| has_own_slots(view) && view.split().is_none()));
    assert_eq!(deposit(&mut cluster, 1), Some(102));
}

#[test]
fn a_directory_that_loses_commits_has_lost_no_sends() {
    let mut cluster = with_keepers(6);
    let [.., behind, lost, also_lost]: [Host; 6] = cluster.keepers().try_into().unwrap();
    for recoveries in 1..=3 {
        cluster.run_for(SECOND);
        cluster.cut_power(behind);
        // Whoever leads next begins a term that the keeper which is behind never hears of.
        for keeper in [lost, also_lost] {
            cluster.pause(keeper);
            cluster.run_for(3 * SECOND);
            cluster.resume(keeper);
        }
        cluster.run_for(4 * SECOND);
        [lost, also_lost].into_iter().for_each(|keeper| cluster.cut_power(keeper));
        cluster.restart(behind);
        [lost, also_lost]
            .into_iter()
            .for_each(|it| replace_disk(&mut cluster, it, Image::default()));
        cluster.run_for(4 * SECOND);
        cluster.recover_shards(&[ShardId::DIRECTORY]).unwrap();
        cluster.run_for(4 * SECOND);
        assert!(cluster.views().all(|view| view.added.recoveries >= recoveries));
    }
    assert_eq!(count(&cluster, "sends are lost"), 0);
}

/// It wakes to a batch whose forerunners its successor has taken, and has yet to hear of that successor.
#[test]
fn a_deposed_leader_has_lost_no_sends() -> Result<(), Failure> {
    let (mut cluster, payer) = with_payer(6);
    let deposed = leader(&cluster);
    cluster.tamper(move |_, to, message| {
        if to == deposed {
            *message = "Pong".into();
        }
    });
    cluster.pause(deposed);
    for _ in 0..2 {
        cluster.run_for(SECOND);
        pay_ann(&mut cluster, &payer);
    }
    cluster.run_for(SECOND);
    let mut overheard = VecDeque::new();
    cluster.tamper(move |_, to, message| {
        if to == deposed {
            *message = overheard.pop_front().unwrap_or_else(|| "Pong".into());
        } else if message.get("Stream").is_some() {
            overheard.push_back(message.clone());
        }
    });
    pay_ann(&mut cluster, &payer);
    cluster.run_for(SECOND);
    cluster.resume(deposed);
    cluster.run_for(SECOND);
    cluster.tamper(|_, _, _| {});
    assert_eq!(count(&cluster, "sends are lost"), 0);
    cluster.audit()
}

#[test]
fn a_replica_is_deleted_only_on_the_word_of_its_own_shard() -> Result<(), Failure> {
    let mut cluster = with_keepers(4);
    let leaver = cluster.keepers()[2];
    cluster.tamper(|_, _, message| {
        if message.get("Discharge").is_some() {
            *message = "Pong".into();
        }
    });
    cluster.evacuate(leaver, true);
    cluster.run_for(10 * SECOND);
    let id = NodeId::of("keeper-2");
    assert!(cluster.views().all(|view| !view.gives(ShardId(0), id)));
    assert_eq!(count(&cluster, DELETED), 0);
    assert_eq!(deposit(&mut cluster, 1), Some(101));

    cluster.calm_down();
    cluster.run_for(SECOND);
    assert_eq!(count(&cluster, DELETED), 1);
    cluster.audit()
}

#[test]
fn a_keeper_gets_no_vote_by_a_view_that_it_has_not_saved() -> Result<(), Failure> {
    let mut cluster = with_keepers(4);
    let [_, _, newcomer, leaver] = cluster.keepers().try_into().unwrap();
    cluster.keepers().into_iter().for_each(|keeper| cluster.hold_back_views(keeper, true));
    cluster.evacuate(leaver, true);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.image(newcomer).term(ShardId::DIRECTORY), 0);

    cut_all(&mut cluster);
    cluster.keepers().into_iter().for_each(|keeper| cluster.hold_back_views(keeper, false));
    cluster.calm_down();
    cluster.run_for(8 * SECOND);
    assert!(cluster.image(newcomer).term(ShardId::DIRECTORY) > 0 && cluster.has_formed());
    cluster.audit()
}
