//! Forced recoveries that lose part of a split.

use twinrun_check::Operation;
use twinrun_keeper::recovery::Refusal;
use twinrun_proto::ShardId;
use twinrun_proto::admin::{ParkedSend, SendAction};
use twinrun_proto::client::Sends;
use twinrun_proto::slots::Slot;
use twinrun_proto::stream::Undelivered;
use twinrun_sim::{Cluster, Feature, Host, Image, Plan};

use crate::known_issues::funded;
use crate::{SECOND, balance, count, deposit};

const SHEDS: &str = "a replica sheds the other half of a split";
const STARTS: &str = "a split's child starts";
const EMPTIES: &str = "an operator empties a replica that has no store";

/// All slots but the first move, and ann's account with them.
fn splitting(seed: u64, keepers: usize) -> (Cluster, Vec<Host>) {
    let mut cluster = funded(|plan| (plan.seed, plan.keepers) = (seed, keepers));
    let view = cluster.views().next().unwrap().clone();
    let names: Vec<_> = view.replicas(ShardId(0)).map(|it| view.name_of(it)).collect();
    let mut holders = cluster.keepers();
    holders.retain(|it| names.contains(&cluster.name(*it).to_string()));
    cluster.split(ShardId(0), 1);
    (cluster, holders)
}

fn lose_all_disks_but_the_first(cluster: &mut Cluster, holders: &[Host]) {
    holders[1..].iter().for_each(|keeper| cluster.swap_disk(*keeper, Image::default()));
    holders.iter().for_each(|keeper| cluster.restart(*keeper));
    cluster.run_for(2 * SECOND);
}

/// The one disk that survives is cut off a little later with each seed, from before the order to the
/// end of the split. With odd seeds, a fourth keeper has a newer view than that disk.
#[test]
fn a_recovery_that_loses_any_part_of_a_split_keeps_the_accounts_from_before_it() {
    let (mut salvages, mut gaps) = (0, 0);
    for seed in 0..72 {
        let (mut cluster, mut holders) = splitting(seed, 3 + seed as usize % 2);
        holders.rotate_left(seed as usize / 2 % 3);
        cluster.run_for(SECOND / 50_000 * (seed * seed) as u32);
        cluster.cut_power(holders[0]);
        cluster.run_for(SECOND / 100 * [1, 30, 200][seed as usize / 6 % 3]);
        lose_all_disks_but_the_first(&mut cluster, &holders);
        // A child can turn out to need a recovery only once its parent has sent the charter again.
        for _ in 0..2 {
            assert_eq!(cluster.recover_all(), Ok(()), "seed {seed}");
            cluster.run_for(6 * SECOND);
        }
        let has_ended = |it: &Cluster| it.has_formed() && !it.is_splitting();
        assert!(cluster.run_until(30 * SECOND, has_ended), "seed {seed}");
        assert_eq!(balance(&mut cluster), Some(1000), "seed {seed}");
        assert_eq!(deposit(&mut cluster, 1), Some(1001), "seed {seed}");
        salvages += count(&cluster, "a split has lost commits, and is salvaged").min(1);
        gaps += u64::from(cluster.feed_has_gap(ShardId(0)).unwrap());
    }
    // A child that did not have its slots yet has kept nothing, so its salvage leaves no gap.
    assert!(gaps < salvages, "{gaps} of {salvages} salvages left a gap in the feed");
    assert!(salvages >= 10, "only {salvages} runs had a salvage");
}

/// An entry that lists cold states waits for them, so the leader's rows lack the steps that follow it.
#[test]
fn a_salvage_takes_no_step_twice_while_its_entries_wait_for_the_disk() {
    for seed in 0..8 {
        let mut cluster = funded(|plan| {
            (plan.seed, plan.sync) = (seed, SECOND / 100);
            plan.features.insert(Feature::ColdStates);
        });
        crate::known_issues::fund(&mut cluster, 20);
        let mut holders = cluster.keepers();
        holders.sort_by_key(|it| *it == crate::leader(&cluster));
        cluster.run_for(SECOND);
        cluster.withhold_log(ShardId(0), holders[0]);
        cluster.split(ShardId(0), 1);
        assert!(cluster.run_until(10 * SECOND, |it| it.shard_count() == 2));
        cluster.cut_power(holders[0]);
        cluster.tamper(|_, _, _| {});
        lose_all_disks_but_the_first(&mut cluster, &holders);
        assert_recovers_whole(&mut cluster);
        assert!(count(&cluster, "a split has lost commits, and is salvaged") > 0);
        assert_eq!(count(&cluster, "a log item is void"), 0, "seed {seed}");
    }
}

fn assert_recovers_whole(cluster: &mut Cluster) {
    for _ in 0..2 {
        assert_eq!(cluster.recover_all(), Ok(()));
        cluster.run_for(6 * SECOND);
    }
    assert_eq!(deposit(cluster, 1), Some(1001));
}

#[test]
fn a_parent_keeps_the_rows_until_all_three_disks_of_its_child_have_them() {
    for catches_up in [false, true] {
        let (mut cluster, holders) = splitting(0, 3);
        let survivor = holders[0];
        cluster.withhold_log(ShardId(1), survivor);
        cluster.run_for(60 * SECOND);
        assert_eq!(count(&cluster, SHEDS), 2, "only the child may shed");
        if catches_up {
            cluster.tamper(|_, _, _| {});
            assert!(cluster.run_until(60 * SECOND, |it| count(it, SHEDS) >= 5));
        }
        cluster.cut_power(survivor);
        cluster.tamper(|_, _, _| {});
        lose_all_disks_but_the_first(&mut cluster, &holders);
        assert_recovers_whole(&mut cluster);
    }
}

/// The fork of a shard that has split before has a row that names slots, which are the parent's.
#[test]
fn a_bare_fork_does_not_vouch_for_its_childs_adoption() {
    let mut cluster = funded(|plan| plan.keepers = 3);
    cluster.split(ShardId(0), u16::MAX);
    cluster.run_for(20 * SECOND);
    let (holders, shed) = (cluster.keepers(), count(&cluster, SHEDS));
    cluster.withhold_log(ShardId(2), holders[0]);
    cluster.split(ShardId(0), 1);
    cluster.run_for(20 * SECOND);
    assert_eq!(count(&cluster, SHEDS), shed + 2, "only the child may shed");
    cluster.cut_power(holders[0]);
    cluster.tamper(|_, _, _| {});
    lose_all_disks_but_the_first(&mut cluster, &holders);
    assert_recovers_whole(&mut cluster);
}

#[test]
fn a_child_and_its_own_child_are_both_filled_from_the_rows_of_the_first_parent() {
    let (mut cluster, holders) = splitting(0, 4);
    let has_shards = |count| move |it: &Cluster| it.views().all(|it| it.slots.count() == count);
    cluster.cut_power(holders[0]);
    assert!(cluster.run_until(9 * SECOND, has_shards(2)));
    cluster.split(ShardId(1), 2);
    assert!(cluster.run_until(9 * SECOND, has_shards(3)));
    lose_all_disks_but_the_first(&mut cluster, &holders);
    assert_recovers_whole(&mut cluster);
}

#[test]
fn a_recovery_is_refused_if_the_parent_has_shed_the_rows_that_all_of_the_childs_disks_have_lost() {
    let (mut cluster, holders) = splitting(0, 3);
    let survivor = holders[0];
    cluster.withhold_log(ShardId(1), survivor);
    cluster.run_for(5 * SECOND);
    let before_adoption = cluster.image(survivor);
    cluster.tamper(|_, _, _| {});
    assert!(cluster.run_until(60 * SECOND, |it| count(it, SHEDS) >= 5));
    cluster.run_for(5 * SECOND);
    for (older, refusal) in [
        (before_adoption, Refusal::LostSlots(ShardId(1))),
        (Image::default(), Refusal::EmptySource(ShardId(1))),
    ] {
        cluster.swap_disk(survivor, cluster.image(survivor).with_shard_of(ShardId(1), &older));
        lose_all_disks_but_the_first(&mut cluster, &holders);
        assert_eq!(cluster.recover_all(), Err(refusal));
    }
}

/// The survivor never sees the parent's fork. It gets the child's log, and none of its snapshot.
#[test]
fn a_child_whose_only_log_has_no_store_begins_empty_and_is_filled_by_its_parent() {
    for seed in 0..6 {
        let (mut cluster, mut holders) = splitting(seed, 3);
        holders.sort_by_key(|it| *it == crate::leader(&cluster));
        let (survivor, has_parents_log) = (holders[0], seed % 2 == 1);
        cluster.withhold_log(ShardId(0), survivor);
        assert!(cluster.run_until(9 * SECOND, |it| count(it, STARTS) > 0));
        cluster.tamper(move |_, to, message| {
            let is_parents = message.pointer("/Replica/0") == Some(&0.into());
            let is_withheld = is_parents && !has_parents_log && to == survivor;
            if is_withheld || message.pointer("/Replica/1/Chunk").is_some() {
                *message = "Pong".into();
            }
        });
        assert!(cluster.run_until(9 * SECOND, |it| count(it, STARTS) == 3));
        cluster.run_for(SECOND / 2 * (seed / 2) as u32);
        holders.iter().for_each(|keeper| cluster.cut_power(*keeper));
        cluster.tamper(|_, _, _| {});
        lose_all_disks_but_the_first(&mut cluster, &holders);
        for _ in 0..2 {
            assert_eq!(cluster.recover_all(), Ok(()), "seed {seed}");
            cluster.run_for(6 * SECOND);
        }
        assert!(has_parents_log || count(&cluster, EMPTIES) > 0, "seed {seed}");
        assert_eq!(deposit(&mut cluster, 1), Some(1001), "seed {seed}");
        assert!(cluster.has_formed() && !cluster.is_splitting(), "seed {seed}");
    }
}

#[test]
fn a_child_that_has_lost_both_of_its_disks_waits_for_an_operator() {
    let (mut cluster, holders) = splitting(0, 4);
    cluster.cut_power(holders[0]);
    assert!(cluster.run_until(9 * SECOND, |it| it.views().all(|view| view.slots.count() == 2)));
    lose_all_disks_but_the_first(&mut cluster, &holders);
    cluster.run_for(5 * SECOND);
    assert!(holders.iter().all(|keeper| cluster.image(*keeper).end(ShardId(1)).1.is_none()));
}

#[test]
fn a_cursor_expires_at_the_commits_that_a_parent_has_lost_and_its_child_has_kept() {
    let mut cluster = funded(|_| {});
    let mut holders = cluster.keepers();
    holders.sort_by_key(|it| *it == crate::leader(&cluster));
    cluster.withhold_log(ShardId(0), holders[0]);
    assert_eq!(deposit(&mut cluster, 1), Some(1001));
    cluster.split(ShardId(0), 1);
    assert!(cluster.run_until(60 * SECOND, |it| count(it, SHEDS) >= 5));
    cluster.cut_power(holders[0]);
    cluster.tamper(|_, _, _| {});
    lose_all_disks_but_the_first(&mut cluster, &holders);
    assert_eq!(cluster.recover_all(), Ok(()));
    cluster.run_for(6 * SECOND);
    assert_eq!(deposit(&mut cluster, 1), Some(1002));
    let listed = cluster.parked_sends().unwrap();
    assert!(listed.iter().any(|it| it.reason.contains("may have only one half")), "{listed:?}");
    for lost in listed {
        cluster.intervene(lost.id, SendAction::Discard);
    }
    cluster.audit().unwrap();
    assert!(cluster.feed_has_gap(ShardId(0)).unwrap());
    assert!(!cluster.feed_has_gap(ShardId(1)).unwrap());
}

/// Ann's shard, the other of two, and an account on that.
fn payee_on_other_shard(cluster: &Cluster) -> (ShardId, ShardId, String) {
    let shard_of = |name: &str| cluster.views().next().unwrap().shard_of(&Cluster::account(name));
    let mut names = (0..).map(|nth| format!("bob{nth}"));
    let payee = names.find(|it| shard_of(it) != shard_of("ann")).unwrap();
    (shard_of("ann"), shard_of(&payee), payee)
}

/// The survivor is a leader that was cut off. The recovery commits its last debit, which the child never had.
fn undo_a_debit() -> (Cluster, String) {
    let mut cluster = funded(|plan| plan.shape.shards = 2);
    let ((parent, _, payee), survivor) = (payee_on_other_shard(&cluster), crate::leader(&cluster));
    let mut holders = cluster.keepers();
    holders.sort_by_key(|it| *it != survivor);

    cluster.withhold_log(parent, survivor);
    cluster
        .invoke_and_give_up("ann", Operation::Transfer { to: payee.as_str().into(), amount: 30 });
    cluster.run_for(3 * SECOND);
    undo_split(&mut cluster, parent, &holders);
    (cluster, payee)
}

#[test]
fn the_feed_gives_no_commit_that_only_the_recovered_parent_has() {
    let (mut cluster, _) = undo_a_debit();
    let fed = [0, 1].map(|shard| cluster.fed_commits(ShardId(shard)).unwrap());
    assert!(
        fed.iter().flatten().all(|it| it.handler == "deposit"),
        "the feed gives an undone commit"
    );
    assert!(fed.iter().any(|it| !it.is_empty()), "it hides a commit that stands");
}

/// The child cannot compare pages that have moved to the archive.
#[test]
fn the_feed_gives_all_that_stands_before_a_gap_although_that_has_been_archived() {
    let plan = |seed| Plan::plain(seed).with_lost_split().with(Feature::ColdHistory);
    let verdicts = twinrun_sim::side_by_side(0..40, |seed| twinrun_sim::run(plan(seed)).1);
    verdicts.enumerate().for_each(|(seed, verdict)| assert_eq!(verdict, Ok(()), "seed {seed}"));
}

/// The child remembers only the last 64 of its parent's leaders.
#[test]
#[should_panic(expected = "it hides a commit that stands")]
fn known_issue_the_feed_gives_the_archived_commits_of_a_disk_that_is_many_leaders_behind() {
    let is_fed_after = |leaders| {
        let mut cluster = funded(|plan| _ = plan.features.insert(Feature::ColdHistory));
        let mut holders = cluster.keepers();
        holders.sort_by_key(|it| *it == crate::leader(&cluster));
        for _ in 0..leaders {
            cluster.stop_shard(ShardId(0));
            cluster.run_for(3 * SECOND);
            cluster.withhold_log(ShardId(0), holders[0]);
            cluster.invoke("bob", Operation::Deposit { amount: 1 });
            cluster.await_calls();
        }
        undo_split(&mut cluster, ShardId(0), &holders);
        let fed = cluster.fed_commits(ShardId(0)).unwrap();
        fed.iter().any(|it| it.entity == "account/ann" && it.version == 1)
    };
    assert!(is_fed_after(5));
    assert!(is_fed_after(70), "it hides a commit that stands");
}

/// On these seeds, the recovery commits a delegation of a leader that was cut off.
#[test]
fn no_part_of_a_call_stands_twice_after_a_lost_split() -> Result<(), twinrun_sim::Failure> {
    let run = |seed| twinrun_sim::run(Plan::plain(seed).with_lost_split().with(Feature::Purses)).1;
    [731500070, 993000154].into_iter().try_for_each(run)
}

/// In this run the survivor is a leader that was cut off, and began a salvage before the disks were lost.
#[test]
fn a_split_counts_as_undone_although_the_survivor_has_released_the_slots_by_itself() {
    twinrun_sim::run(Plan::plain(992000082).with(Feature::Spare).with_lost_split()).1.unwrap();
}

#[test]
fn the_feed_of_a_recovered_shard_waits_until_no_child_can_turn_up() {
    let mut cluster = funded(|_| {});
    let holders = cluster.keepers();
    lose_all_disks_but_the_first(&mut cluster, &holders);
    assert_eq!(cluster.recover_all(), Ok(()));
    cluster.run_for(6 * SECOND);
    assert!(cluster.fed_commits(ShardId(0)).is_err());
    cluster.search_for_half_done_calls().unwrap();
    assert!(cluster.fed_commits(ShardId(0)).is_ok());
}

/// Ann's account moves to the child. The survivor misses a payment of hers and one to her, in both shards.
#[test]
fn half_transfers_are_listed_if_only_a_child_has_kept_what_both_ends_have_lost() {
    let mut cluster = funded(|plan| plan.shape.shards = 2);
    let (parent, other, bob) = payee_on_other_shard(&cluster);
    let mut holders = cluster.keepers();
    holders.sort_by_key(|it| *it == crate::leader(&cluster));
    cluster.run_for(SECOND);
    cluster.withhold_logs(vec![parent, other], holders[0]);
    cluster.run_for(5 * SECOND);
    for (from, to, amount) in [("ann", &*bob, 30), (&bob, "ann", 10)] {
        cluster.invoke(from, Operation::Transfer { to: to.into(), amount });
        cluster.await_calls();
    }
    cluster.split(parent, 1);
    assert!(cluster.run_until(60 * SECOND, |it| count(it, SHEDS) >= 5));
    cluster.cut_power(holders[0]);
    cluster.tamper(|_, _, _| {});
    lose_all_disks_but_the_first(&mut cluster, &holders);
    assert_eq!(cluster.recover_all(), Ok(()));
    cluster.run_for(6 * SECOND);
    assert_eq!(balance(&mut cluster), Some(980));
    cluster.read(&bob);
    cluster.await_calls();
    assert_eq!(cluster.history().reads.last().unwrap().state.balance, 0);

    let listed = cluster.parked_sends().unwrap();
    let lines = listed.iter().filter(|it| covers_all_that_a_child_has_kept(it));
    assert!(lines.map(|it| it.id.stream.to).eq([parent]), "{listed:?}");
}

fn covers_all_that_a_child_has_kept(line: &ParkedSend) -> bool {
    line.reason.contains("any send of that time from or to the child's entities")
}

/// Ann's credit is still queued when her account moves to the child, which alone keeps the transfer.
fn assert_recall_names_the_lost_credit(mut cluster: Cluster, payee: &str) {
    let view = cluster.views().next().unwrap().clone();
    let (ann, roots) = (Cluster::account("ann"), view.slots.count());
    let mut holders = cluster.keepers();
    holders.sort_by_key(|it| *it == crate::leader(&cluster));
    cluster.set_handler_paused("account/credit", true);
    cluster.run_for(SECOND);
    cluster.withhold_logs(view.slots.shards().collect(), holders[0]);
    cluster.run_for(5 * SECOND);
    let key = cluster.invoke("ann", Operation::Transfer { to: payee.into(), amount: 30 });
    cluster.await_calls();
    cluster.split(view.shard_of(&ann), Slot::of(&ann, roots).offset);
    assert!(cluster.run_until(60 * SECOND, |it| count(it, SHEDS) >= 5));
    cluster.cut_power(holders[0]);
    cluster.tamper(|_, _, _| {});
    lose_all_disks_but_the_first(&mut cluster, &holders);
    assert_eq!(cluster.recover_all(), Ok(()));
    cluster.run_for(6 * SECOND);
    assert_eq!(balance(&mut cluster), Some(970));
    let sends = cluster.recall_sends("ann", &key);
    let is_lost = |it: &[Undelivered]| matches!(it, [send] if send.reason.contains("lost commits"));
    assert!(matches!(&sends, Some(Sends::Bounced(it)) if is_lost(it)), "{sends:?}");
}

#[test]
fn a_recall_names_a_credit_that_the_parent_of_its_shard_has_lost() {
    assert_recall_names_the_lost_credit(funded(|_| {}), &payee_below_ann());
}

#[test]
fn a_recall_names_a_credit_that_another_shard_has_lost_along_with_the_parent() {
    let cluster = funded(|plan| plan.shape.shards = 2);
    let (_, _, payee) = payee_on_other_shard(&cluster);
    assert_recall_names_the_lost_credit(cluster, &payee);
}

/// The lost log closes a page, to which a leader that is cut off has added a commit.
#[test]
#[should_panic(expected = "a cursor expires although nothing is lost")]
fn known_issue_a_cursor_goes_on_if_a_recovery_has_lost_only_the_end_of_its_page() {
    let mut cluster = funded(|plan| _ = plan.features.insert(Feature::ColdHistory));
    let (mut holders, survivor) = (cluster.keepers(), crate::leader(&cluster));
    holders.sort_by_key(|it| *it != survivor);
    assert_eq!(deposit(&mut cluster, 1), Some(1001));
    cluster.withhold_log(ShardId(0), survivor);
    cluster.invoke_and_give_up("ann", Operation::Deposit { amount: 2 });
    cluster.run_for(10 * SECOND);
    cluster.leave_consumers(ShardId(0));
    cluster.cut_power(survivor);
    cluster.tamper(|_, _, _| {});
    lose_all_disks_but_the_first(&mut cluster, &holders);
    assert_eq!(cluster.recover_all(), Ok(()));
    cluster.run_for(6 * SECOND);
    assert_eq!(balance(&mut cluster), Some(1003));
    cluster.audit().unwrap();
}

/// The first holder misses two splits of shard 0, which take ann's account to the second child and leave all
/// lower slots but one with the first. Of the three shards, only the second child then loses nothing.
fn lose_all_but_a_grandchild(cluster: &mut Cluster, holders: &[Host]) {
    split_to_the_end(cluster, 0, 1);
    split_to_the_end(cluster, 1, offset_of("ann"));
    lose_the_first_child(cluster, holders);
}

fn split_to_the_end(cluster: &mut Cluster, parent: u16, offset: u16) {
    cluster.split(ShardId(parent), offset);
    let has_ended = |it: &Cluster| it.views().all(|view| view.slots.count() == parent + 2);
    assert!(cluster.run_until(60 * SECOND, has_ended));
    cluster.run_for(5 * SECOND);
}

fn lose_the_first_child(cluster: &mut Cluster, holders: &[Host]) {
    lose_the_disks_of_the_first_child(cluster, holders);
    recover_twice(cluster);
}

fn lose_the_disks_of_the_first_child(cluster: &mut Cluster, holders: &[Host]) {
    cluster.cut_power(holders[0]);
    cluster.tamper(|_, _, _| {});
    let without_child = cluster.image(holders[0]).with_shard_of(ShardId(1), &Image::default());
    cluster.swap_disk(holders[0], without_child);
    lose_all_disks_but_the_first(cluster, holders);
}

fn recover_twice(cluster: &mut Cluster) {
    for _ in 0..2 {
        assert_eq!(cluster.recover_all(), Ok(()));
        cluster.run_for(6 * SECOND);
    }
}

fn offset_of(account: &str) -> u16 {
    Slot::of(&Cluster::account(account), 1).offset
}

fn payee_below_ann() -> String {
    (0..).map(|nth| format!("bob{nth}")).find(|it| offset_of(it) < offset_of("ann")).unwrap()
}

/// Ann pays an account of the first child, and `lose` leaves only her debit.
fn assert_half_transfer_is_listed_after(lose: impl FnOnce(&mut Cluster, &[Host])) {
    let (mut cluster, bob) = (funded(|_| {}), payee_below_ann());
    let mut holders = cluster.keepers();
    holders.sort_by_key(|it| *it == crate::leader(&cluster));
    cluster.withhold_log(ShardId(0), holders[0]);
    cluster.invoke("ann", Operation::Transfer { to: bob.as_str().into(), amount: 30 });
    cluster.await_calls();
    lose(&mut cluster, &holders);
    assert_eq!(balance(&mut cluster), Some(970));
    cluster.read(&bob);
    cluster.await_calls();
    assert_eq!(cluster.history().reads.last().unwrap().state.balance, 0);

    let listed = cluster.parked_sends().unwrap();
    let is_listed = listed.iter().any(covers_all_that_a_child_has_kept);
    assert!(is_listed, "the half transfer is not listed: {listed:?}");
}

#[test]
fn a_half_transfer_is_listed_if_only_a_grandchild_has_kept_its_debit() {
    assert_half_transfer_is_listed_after(lose_all_but_a_grandchild);
}

#[test]
fn a_half_transfer_is_listed_although_no_view_shows_that_the_grandchild_has_its_slots() {
    assert_half_transfer_is_listed_after(|cluster, holders| {
        split_to_the_end(cluster, 0, 1);
        let releases = |it: &Cluster| count(it, "a splitting shard releases its upper slots");
        let (before, survivor) = (releases(cluster), holders[0]);
        cluster.split(ShardId(1), offset_of("ann"));
        assert!(cluster.run_until(60 * SECOND, |it| releases(it) > before));
        cluster.tamper(move |from, to, message| {
            let is_of = |shard: ShardId| message.pointer("/Replica/0") == Some(&shard.0.into());
            let is_withheld = is_of(ShardId(0)) && [from, to].contains(&survivor);
            if is_withheld || is_of(ShardId::DIRECTORY) {
                *message = "Pong".into();
            }
        });
        cluster.run_for(SECOND / 5);
        assert_eq!(cluster.shard_count(), 2);
        lose_the_first_child(cluster, holders);
    });
}

/// As [`lose_all_but_a_grandchild`], but the survivor misses the view that says that the grandchild has started.
fn lose_all_but_an_unknown_grandchild(cluster: &mut Cluster, holders: &[Host]) {
    start_an_unknown_grandchild(cluster, holders);
    lose_the_first_child(cluster, holders);
}

fn start_an_unknown_grandchild(cluster: &mut Cluster, holders: &[Host]) {
    split_to_the_end(cluster, 0, 1);
    // A count of the first child's own sends would take these whole transfers for the loss.
    let mut names = (0..).map(|nth| format!("cy{nth}"));
    let cy = names.find(|it| offset_of(it) > offset_of("ann")).unwrap();
    for (from, to) in [("ann", &*cy), (&cy, "ann")].repeat(5) {
        cluster.invoke(from, Operation::Transfer { to: to.into(), amount: 1 });
        cluster.await_calls();
    }
    let (starts, survivor) = (count(cluster, STARTS), holders[0]);
    // As the directory's leader it would log that start, and the recovery would commit that.
    cluster.withhold_logs(vec![ShardId(0), ShardId::DIRECTORY], survivor);
    cluster.run_for(3 * SECOND);
    cluster.split(ShardId(1), offset_of("ann"));
    assert!(cluster.run_until(60 * SECOND, |it| count(it, STARTS) > starts));
    cluster.tamper(move |from, to, message| {
        let is_of = |shard: ShardId| message.pointer("/Replica/0") == Some(&shard.0.into());
        let has_view = is_of(ShardId::DIRECTORY) || message.get("View").is_some();
        if (has_view || is_of(ShardId(0))) && [from, to].contains(&survivor) {
            *message = "Pong".into();
        }
    });
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.views().filter(|it| it.is_unstarted_child(ShardId(2))).count(), 1);
}

#[test]
fn a_half_transfer_is_listed_although_no_view_shows_that_the_grandchild_has_started() {
    assert_half_transfer_is_listed_after(lose_all_but_an_unknown_grandchild);
}

/// Only a leader that is cut off has ann's debit, and `lose` leaves her account with a grandchild.
fn assert_feed_gives_no_undone_debit_after(lose: impl FnOnce(&mut Cluster, &[Host])) {
    let mut cluster = funded(|_| {});
    let (mut holders, survivor) = (cluster.keepers(), crate::leader(&cluster));
    holders.sort_by_key(|it| *it != survivor);
    cluster.withhold_log(ShardId(0), survivor);
    cluster.invoke_and_give_up("ann", Operation::Transfer { to: "bob".into(), amount: 30 });
    cluster.run_for(3 * SECOND);
    lose(&mut cluster, &holders);
    assert_eq!(balance(&mut cluster), Some(1000));
    cluster.search_for_half_done_calls().unwrap();
    let fed = cluster.fed_commits(ShardId(0)).unwrap();
    assert!(fed.iter().all(|it| it.handler == "deposit"), "the feed gives an undone commit");
    assert!(!fed.is_empty(), "it hides a commit that stands");
}

#[test]
fn the_feed_gives_no_commit_that_a_grandchild_never_had() {
    assert_feed_gives_no_undone_debit_after(lose_all_but_a_grandchild);
}

#[test]
fn the_feed_gives_no_commit_that_an_unknown_grandchild_never_had() {
    assert_feed_gives_no_undone_debit_after(lose_all_but_an_unknown_grandchild);
}

/// Its salvage would end before any view shows that the grandchild has started.
#[test]
fn a_shard_is_not_recovered_while_its_unknown_grandchild_has_no_leader() {
    assert_feed_gives_no_undone_debit_after(|cluster, holders| {
        start_an_unknown_grandchild(cluster, holders);
        lose_the_disks_of_the_first_child(cluster, holders);
        cluster.tamper(|_, _, message| {
            if message.pointer("/Replica/0") == Some(&2.into()) {
                *message = "Pong".into();
            }
        });
        let refusal = Refusal::UnknownHeir { shard: ShardId(0), heir: ShardId(2) };
        assert_eq!(cluster.recover_all(), Err(refusal));
        cluster.tamper(|_, _, _| {});
        recover_twice(cluster);
    });
}

#[test]
fn a_credit_waits_for_an_operator_if_only_the_recovered_parent_has_its_debit() {
    let (mut cluster, payee) = undo_a_debit();
    cluster.read(&payee);
    cluster.await_calls();
    assert_eq!(cluster.history().reads.last().unwrap().state.balance, 0);
    let listed = cluster.parked_sends().unwrap();
    assert!(listed.iter().any(|it| it.reason.starts_with("its sender may lack")), "{listed:?}");
}

#[test]
fn a_recovered_parent_does_not_fire_the_timers_that_its_child_has_fired() {
    let mut cluster = funded(|_| {});
    let mut holders = cluster.keepers();
    holders.sort_by_key(|it| *it == crate::leader(&cluster));
    cluster.set_timers(3, 2 * SECOND);
    cluster.run_for(SECOND);
    cluster.withhold_log(ShardId(0), holders[0]);
    undo_split(&mut cluster, ShardId(0), &holders);
    let listed = cluster.parked_sends().unwrap();
    assert!(listed.iter().all(|it| it.send.is_none()), "{listed:?}");
}

/// The first of the holders misses the parent's part of a split, and gets the child's.
fn undo_split(cluster: &mut Cluster, parent: ShardId, holders: &[Host]) {
    cluster.split(parent, 1);
    assert!(cluster.run_until(60 * SECOND, |it| count(it, SHEDS) >= 5));
    cluster.cut_power(holders[0]);
    cluster.tamper(|_, _, _| {});
    lose_all_disks_but_the_first(cluster, holders);
    assert_recovers_whole(cluster);
}
