//! Keepers start on copies of disks, with the cluster's credentials and within its reach.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;

use serde_json::{Value, json};
use twinrun_check::Operation;
use twinrun_client::calls::Destination;
use twinrun_keeper::PeerMessage;
use twinrun_proto::admin::{AdminAsk, BackupAsk, CutId, ShardAsk};
use twinrun_proto::archive::ArchiveAsk;
use twinrun_proto::commits::{FeedAsk, FeedFilter, FeedPosition, HistoryAsk, PastAsk};
use twinrun_proto::disk::TERMS_PER_RECOVERY;
use twinrun_proto::listing::NamesAsk;
use twinrun_proto::lists::{List, ListAsk};
use twinrun_sim::{Cluster, Failure, Host, Image};

use crate::directory_restarts::with_payer;
use crate::rehearsals::{REHEARSALS, cut_all, go_on, rehearsed, replace_disk};
use crate::{SECOND, balance, deposit, script};

fn move_disk(cluster: &mut Cluster, keeper: Host) {
    cluster.cut_power(keeper);
    replace_disk(cluster, keeper, cluster.image(keeper).copied());
}

/// The copies are of a rehearsal's disks, so two would outvote a third keeper, and all would answer.
#[test]
fn copies_of_several_disks_run_no_lane_and_change_nothing() -> Result<(), Failure> {
    let sizes = [(3, 2), (3, 3), (5, 4), (5, 5)];
    (0..).zip(REHEARSALS).zip(sizes.into_iter().cycle()).try_for_each(|(case, (size, copies))| {
        let (mut cluster, disks) = rehearsed(case.0, size, case.1);
        go_on(&mut cluster, 0);
        let strays = cluster.keepers()[..copies].to_vec();
        strays.iter().for_each(|keeper| cluster.cut_power(*keeper));
        let own: Vec<_> = strays.iter().map(|keeper| cluster.image(*keeper)).collect();
        for (keeper, disk) in strays.iter().zip(disks) {
            replace_disk(&mut cluster, *keeper, disk.copied());
        }
        let key = cluster.invoke("ann", Operation::Deposit { amount: 1 });
        cluster.run_for(5 * SECOND);
        assert!(strays.iter().all(|keeper| cluster.awaits_admission(*keeper)));
        assert!(cluster.answer(&key).is_none());

        strays.iter().zip(own).for_each(|(keeper, disk)| cluster.swap_disk(*keeper, disk));
        cluster.calm_down();
        cluster.await_calls();
        assert_eq!(balance(&mut cluster), Some(111));
        cluster.audit()
    })
}

#[test]
fn every_disk_moves_in_turn_with_no_operator_even_across_full_stops() -> Result<(), Failure> {
    script(|cluster, first, [second, third]| {
        for (expected, keeper) in (101..).zip([first, second, third, first]) {
            if expected % 2 == 0 {
                cut_all(cluster);
            }
            move_disk(cluster, keeper);
            cluster.calm_down();
            assert!(cluster.run_until(10 * SECOND, Cluster::has_formed));
            assert_eq!(deposit(cluster, 1), Some(expected));
        }
    })
}

/// Returns the original.
fn move_and_rejoin(cluster: &mut Cluster, keeper: Host) -> Image {
    cluster.cut_power(keeper);
    let original = cluster.image(keeper);
    move_disk(cluster, keeper);
    assert!(cluster.run_until(10 * SECOND, Cluster::has_formed));
    original
}

/// Each original is still at home, so no peer has to admit it.
#[test]
fn the_originals_of_disks_that_were_moved_in_turn_answer_nobody() -> Result<(), Failure> {
    script(|cluster, first, [second, third]| {
        let keepers = [first, second, third];
        let originals = keepers.map(|keeper| move_and_rejoin(cluster, keeper));
        assert_eq!(deposit(cluster, 1), Some(101));
        cut_all(cluster);
        let moved = keepers.map(|keeper| cluster.image(keeper));
        for (disks, expected) in [(originals, None), (moved, Some(101))] {
            keepers.iter().zip(disks).for_each(|(keeper, disk)| cluster.swap_disk(*keeper, disk));
            cluster.calm_down();
            cluster.run_for(15 * SECOND);
            assert_eq!(balance(cluster), expected);
        }
    })
}

/// Every keeper runs on a copy of its disk, and then on the original again. Just before that,
/// `meanwhile` happens to each worker.
fn deposit_on_copies_and_go_back(copy: fn(&Image) -> Image, meanwhile: fn(&mut Cluster, Host)) {
    ask_originals(copy, meanwhile, |cluster| {
        let told = balance(cluster);
        assert_ne!(told, Some(100), "a confirmed deposit is lost");
        assert_eq!(told, None);
    });
}

fn ask_originals(
    copy: fn(&Image) -> Image,
    meanwhile: fn(&mut Cluster, Host),
    ask: fn(&mut Cluster),
) {
    let played = script(|cluster, first, [second, third]| {
        cut_all(cluster);
        let originals = [first, second, third].map(|keeper| (keeper, cluster.image(keeper)));
        for (keeper, disk) in &originals {
            replace_disk(cluster, *keeper, copy(disk));
            cluster.declare_moved(*keeper);
        }
        cluster.recover_moved_disks();
        assert_eq!(deposit(cluster, 1), Some(101));
        cut_all(cluster);
        let copies = [first, second, third].map(|keeper| (keeper, cluster.image(keeper)));
        // One that has seen the recovery would refuse the originals' answers.
        cluster.renew_clients();
        cluster.workers().into_iter().for_each(|worker| meanwhile(cluster, worker));
        originals.into_iter().for_each(|(keeper, disk)| replace_disk(cluster, keeper, disk));
        ask(cluster);
        cut_all(cluster);
        copies.into_iter().for_each(|(keeper, disk)| replace_disk(cluster, keeper, disk));
    });
    played.unwrap();
}

#[test]
#[should_panic(expected = "a confirmed deposit is lost")]
fn known_issue_copies_that_pass_for_their_originals_confirm_nothing() {
    deposit_on_copies_and_go_back(Image::clone, |_, _| ());
}

/// A cure for the known issue above must not give such copies a way to stop production.
#[test]
fn copies_that_pass_for_their_originals_and_only_start_do_not_stop_them() -> Result<(), Failure> {
    script(|cluster, first, [second, third]| {
        cut_all(cluster);
        let originals = [first, second, third].map(|keeper| (keeper, cluster.image(keeper)));
        cluster.calm_down();
        cluster.run_for(10 * SECOND);
        cut_all(cluster);
        originals.into_iter().for_each(|(keeper, disk)| replace_disk(cluster, keeper, disk));
        assert_eq!(deposit(cluster, 1), Some(101), "production has stopped");
    })
}

#[test]
fn the_originals_of_disks_that_an_operator_calls_moved_answer_nobody() {
    deposit_on_copies_and_go_back(Image::copied, |_, _| ());
}

#[test]
fn the_originals_of_moved_disks_answer_nobody_after_the_workers_restart() {
    deposit_on_copies_and_go_back(Image::copied, |cluster, worker| {
        cluster.kill(worker);
        cluster.restart(worker);
    });
}

/// No process that runs, and no disk that is mounted, has seen the move.
#[test]
#[should_panic(expected = "a confirmed deposit is lost")]
fn known_issue_the_originals_of_moved_disks_answer_nobody_with_new_workers() {
    deposit_on_copies_and_go_back(Image::copied, Cluster::renew_worker);
}

#[test]
fn the_originals_of_moved_disks_answer_no_read_before_they_hear_a_worker() {
    deposit_on_copies_and_go_back(Image::copied, Cluster::pause);
}

#[test]
fn the_originals_of_moved_disks_answer_no_operator_before_they_hear_a_worker() {
    ask_originals(Image::copied, Cluster::pause, |cluster| {
        let (shard, entity) = (cluster.shard_of("ann"), Cluster::account("ann"));
        let history = HistoryAsk { entity, through: u64::MAX, before: None, limit: 9 };
        let feed = FeedAsk { from: FeedPosition::START, filter: FeedFilter::default(), limit: 9 };
        let (prefix, after) = Default::default();
        let names = NamesAsk { prefix, after, limit: 9 };
        let of_data = [
            ShardAsk::Past(PastAsk::History(history)),
            ShardAsk::Past(PastAsk::Feed(feed)),
            ShardAsk::List(ListAsk::Names(names)),
            List::Timers.page(Default::default(), 9),
        ];
        let export = AdminAsk::Export(CutId(1), shard, BackupAsk::Cut, vec!["account".into()]);
        let mut ask = |ask| cluster.ask_all(vec![(Destination::Leader(shard), ask)]);
        for of_backup in [
            AdminAsk::Shard(shard, ShardAsk::CatchUp),
            AdminAsk::Backup(CutId(2), shard, BackupAsk::Cut),
        ] {
            assert!(ask(of_backup).is_some(), "a backup needs no worker");
        }
        let sample = AdminAsk::Shard(shard, ShardAsk::Sample { after: Default::default() });
        assert!(ask(sample).is_some(), "a worker with a new build could never join");
        for question in of_data.map(|it| AdminAsk::Shard(shard, it)).into_iter().chain([export]) {
            let answer = ask(question.clone());
            assert!(answer.is_none(), "the old data gives {answer:?} for {question:?}");
        }
        assert!(cluster.lane_statuses().iter().any(|lane| lane.awaits_worker));
    });
}

fn assert_gives_the_archive_no_cut(cluster: &mut Cluster) {
    let shard = cluster.shard_of("ann");
    cluster.run_for(10 * SECOND);
    let outline = AdminAsk::Archive(shard, ArchiveAsk::Outline(CutId(1)));
    let answer = cluster.ask_all(vec![(Destination::Leader(shard), outline)]);
    assert!(answer.is_none(), "the old data is archived");
}

#[test]
fn the_originals_of_moved_disks_give_the_archive_no_cut_before_they_hear_a_worker() {
    ask_originals(Image::copied, Cluster::pause, assert_gives_the_archive_no_cut);
}

/// That cut stops the effects of the moved disks until a restore.
#[test]
#[should_panic(expected = "the old data is archived")]
fn known_issue_the_originals_of_moved_disks_give_the_archive_no_cut_while_all_workers_are_stopped()
{
    ask_originals(Image::copied, Cluster::kill, assert_gives_the_archive_no_cut);
}

/// They see what keepers do whose workers are all lost, when a backup must still work.
#[test]
#[should_panic(expected = "the old data is backed up")]
fn known_issue_the_originals_of_moved_disks_give_no_backup_before_they_hear_a_worker() {
    ask_originals(Image::copied, Cluster::pause, |cluster| {
        let shard = cluster.shard_of("ann");
        cluster.run_for(10 * SECOND);
        let cut = (Destination::Leader(shard), AdminAsk::Backup(CutId(1), shard, BackupAsk::Cut));
        assert!(cluster.ask_all(vec![cut]).is_none(), "the old data is backed up");
    });
}

/// The originals see a full stop after which the keepers start first.
#[test]
#[should_panic(expected = "a confirmed deposit is lost")]
fn known_issue_the_originals_of_moved_disks_answer_no_read_while_all_workers_are_stopped() {
    deposit_on_copies_and_go_back(Image::copied, Cluster::kill);
}

#[test]
fn a_move_is_undone_with_no_operator_even_across_a_full_stop() -> Result<(), Failure> {
    script(|cluster, keeper, _| {
        for expected in [101, 102] {
            let original = move_and_rejoin(cluster, keeper);
            assert_eq!(deposit(cluster, 1), Some(expected));
            if expected == 102 {
                cut_all(cluster);
            }
            cluster.swap_disk(keeper, original);
            cluster.calm_down();
            assert!(cluster.run_until(20 * SECOND, Cluster::has_formed));
            assert_eq!(balance(cluster), Some(expected));
        }
    })
}

#[test]
fn a_second_disk_is_not_admitted_until_the_first_votes() -> Result<(), Failure> {
    script(|cluster, first, [second, _]| {
        move_disk(cluster, first);
        assert!(cluster.run_until(SECOND, |it| !it.awaits_admission(first)));
        move_disk(cluster, second);
        assert!(!cluster.run_until(10 * SECOND, |it| !it.awaits_admission(second)));
        cluster.declare_moved(second);
        cluster.recover_moved_disks();
        assert_eq!(deposit(cluster, 1), Some(101));
    })
}

#[test]
fn a_copy_that_has_met_its_original_outwaits_it() -> Result<(), Failure> {
    script(|cluster, keeper, peers| {
        cluster.cut_power(keeper);
        cluster.start_twin(keeper, cluster.image(keeper), &peers, 0.0);
        move_disk(cluster, keeper);
        cluster.run_for(3 * SECOND);
        cluster.stop_twin();
        assert!(!cluster.run_until(10 * SECOND, |it| !it.awaits_admission(keeper)));
        cluster.declare_moved(keeper);
    })
}

/// These copies have started all the same. One seed gives them the same disks as production.
#[test]
fn a_rehearsals_forced_election_deposes_no_leader_in_production() -> Result<(), Failure> {
    let (mut copies, _) = with_payer(3);
    cut_all(&mut copies);
    copies.calm_down();
    copies.run_for(5 * SECOND);
    let overheard = Rc::new(RefCell::new(Vec::new()));
    let record = overheard.clone();
    copies.intercept(move |_, _, message| record.borrow_mut().push(message.clone()));
    let [_, lost @ ..]: [_; 3] = copies.keepers().try_into().unwrap();
    lost.iter().for_each(|keeper| copies.cut_power(*keeper));
    lost.into_iter().for_each(|keeper| replace_disk(&mut copies, keeper, Image::default()));
    copies.run_for(3 * SECOND);
    copies.recover_all().unwrap();
    copies.run_for(3 * SECOND);
    let is_forced = |it: &PeerMessage| {
        // A view that has a service's policy is no JSON.
        let message = serde_json::to_value(it).unwrap_or_default();
        message.pointer("/Replica/1/Log/message/body/RequestVote/is_forced") == Some(&true.into())
    };
    let mut strays: VecDeque<_> = overheard.take().into_iter().filter(is_forced).collect();
    assert!(!strays.is_empty());

    let (mut cluster, _) = with_payer(3);
    let (sender, highest_term) = (cluster.keepers()[0], Rc::new(Cell::new(0)));
    let record = highest_term.clone();
    cluster.tamper(move |from, _, message| {
        let term = message.pointer("/Replica/1/Log/message/term").and_then(Value::as_u64);
        record.set(record.get().max(term.unwrap_or(0)));
        if from == sender && message.get("ViewSummary").is_some() {
            strays.pop_front().into_iter().for_each(|stray| *message = json!(stray));
        }
    });
    cluster.run_for(30 * SECOND);
    assert!(highest_term.get() < TERMS_PER_RECOVERY, "production has taken the rehearsal's term");
    cluster.audit()
}
