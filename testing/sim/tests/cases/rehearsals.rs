//! A keeper boots on a disk from a rehearsal, which began with copies of the cluster's disks.

use twinrun_check::Operation;
use twinrun_sim::{Cluster, Failure, Host, Image, Plan, Rehearsal};

use crate::{SECOND, balance, count, deposit, leader};

const BEHIND: &str = "a replica is behind its leader's log";
const INSTALLED: &str = "a snapshot is installed";
pub const CONFLICT: &str = "a peer's log has forked from this one, and is refused";
pub const UNWITNESSED: &str = "no peer knows of an election that this replica has logged";
const OUTVOTED: &str =
    "this keeper's disk is from another run of the cluster, and counts for nothing";

/// Shorter and longer than production, with lower terms and with higher ones.
pub const REHEARSALS: [Rehearsal; 6] = {
    const fn of(starts: usize, deposits: usize) -> Rehearsal {
        Rehearsal { starts, deposits, recovers: false, loses: None }
    }
    [of(1, 0), of(1, 3), of(1, 40), of(5, 1), of(5, 12), Rehearsal { recovers: true, ..of(1, 3) }]
};

/// Ann holds 100. Returns the cluster, and its disks as a rehearsal has left them.
pub fn rehearsed(seed: u64, keepers: usize, rehearsal: Rehearsal) -> (Cluster, Vec<Image>) {
    let mut plan = Plan::calm(seed);
    (plan.keepers, plan.shape.shards) = (keepers, 2);
    // With every other seed, both sides have compacted the entries at which they part.
    if seed.is_multiple_of(2) {
        (plan.tuning.checkpoint_bytes, plan.tuning.retained_log_bytes) = (1, 0);
    }
    let mut cluster = Cluster::start(plan);
    assert_eq!(deposit(&mut cluster, 100), Some(100));
    cluster.run_for(SECOND);
    let disks = cluster.rehearse(rehearsal);
    (cluster, disks)
}

/// Production goes on, and ann ends with 110.
pub fn go_on(cluster: &mut Cluster, restarts: usize) {
    for _ in 0..restarts {
        cut_all(cluster);
        cluster.calm_down();
        assert!(cluster.run_until(5 * SECOND, Cluster::has_formed));
    }
    (101..=110).for_each(|expected| assert_eq!(deposit(cluster, 1), Some(expected)));
    cluster.run_for(SECOND);
}

pub fn cut_all(cluster: &mut Cluster) {
    cluster.keepers().into_iter().for_each(|keeper| cluster.cut_power(keeper));
}

pub fn replace_disk(cluster: &mut Cluster, keeper: Host, disk: Image) {
    cluster.swap_disk(keeper, disk);
    cluster.restart(keeper);
}

/// Each rehearsal against a production that has been restarted never, as often, or more often.
fn each_fork(play: impl Fn(&mut Cluster, Host, Image)) -> Result<(), Failure> {
    let cases = REHEARSALS.into_iter().flat_map(|it| [0, 1, 3].map(|restarts| (it, restarts)));
    for (number, (rehearsal, restarts)) in cases.enumerate() {
        for seed in [2 * number as u64, 2 * number as u64 + 1] {
            println!("seed {seed}: {rehearsal:?}, and {restarts} restarts of production");
            let (mut cluster, mut disks) = rehearsed(seed, 3, rehearsal);
            go_on(&mut cluster, restarts);
            let nth = (seed / 6 % 3) as usize;
            let stray = cluster.keepers()[nth];
            play(&mut cluster, stray, disks.swap_remove(nth));
            replace_disk(&mut cluster, stray, Image::default());
            cluster.audit()?;
        }
    }
    Ok(())
}

/// The others serve, and nothing that the stray's disk has proven is touched.
fn assert_refused(cluster: &mut Cluster, stray: Host, disk: &Image) {
    for expected in 111..=114 {
        assert_eq!(deposit(cluster, 1), Some(expected));
        cluster.run_for(SECOND);
    }
    for keeper in cluster.keepers() {
        assert_eq!(cluster.is_ready(keeper), keeper != stray, "{keeper:?}");
    }
    assert!(count(cluster, CONFLICT) > 0 && count(cluster, OUTVOTED) > 0);
    let shard = cluster.shard_of("ann");
    assert_eq!(cluster.image(stray).end(shard), disk.end(shard));
}

#[test]
fn two_running_keepers_refuse_a_third_on_a_rehearsals_disk() -> Result<(), Failure> {
    each_fork(|cluster, stray, disk| {
        cluster.cut_power(stray);
        assert_eq!(balance(cluster), Some(110));
        let sound: Vec<_> = cluster.keepers().into_iter().filter(|it| *it != stray).collect();
        let terms = |cluster: &Cluster| -> Vec<_> {
            let shard = cluster.shard_of("ann");
            sound.iter().map(|keeper| cluster.image(*keeper).term(shard)).collect()
        };
        let before = terms(cluster);
        replace_disk(cluster, stray, disk.clone());
        assert_refused(cluster, stray, &disk);
        // One hand-over to the preferred keeper may have been due.
        assert!(terms(cluster).iter().zip(before).all(|(now, before)| *now <= before + 1));
    })
}

#[test]
fn two_keepers_that_agree_go_on_when_all_three_boot_at_once() -> Result<(), Failure> {
    each_fork(|cluster, stray, disk| {
        cut_all(cluster);
        cluster.swap_disk(stray, disk.clone());
        cluster.calm_down();
        assert_refused(cluster, stray, &disk);
    })
}

#[test]
fn one_against_one_stops_until_an_operator_empties_the_wrong_disk() -> Result<(), Failure> {
    each_fork(|cluster, stray, disk| {
        let others: Vec<_> = cluster.keepers().into_iter().filter(|it| *it != stray).collect();
        let ([dead, sound], shard) = (others.try_into().unwrap(), cluster.shard_of("ann"));
        cluster.cut_power(dead);
        cluster.run_for(3 * SECOND);
        replace_disk(cluster, stray, disk.clone());
        cluster.run_for(2 * SECOND);
        let before = cluster.image(sound).end(shard);
        assert_eq!(balance(cluster), None);
        assert!(count(cluster, CONFLICT) > 0 && count(cluster, OUTVOTED) == 0);
        assert_eq!(cluster.image(sound).end(shard), before);
        assert_eq!(cluster.image(stray).end(shard), disk.end(shard));

        replace_disk(cluster, stray, Image::default());
        assert_eq!(balance(cluster), Some(110));
    })
}

#[test]
fn a_rehearsal_does_not_take_over_a_production_that_has_logged_nothing_since() -> Result<(), Failure>
{
    (0..6).try_for_each(|seed| {
        let (mut cluster, mut disks) = rehearsed(seed, 3, REHEARSALS[4]);
        let stray = cluster.keepers()[seed as usize % 3];
        cut_all(&mut cluster);
        cluster.swap_disk(stray, disks.swap_remove(seed as usize % 3));
        cluster.calm_down();
        // Two old disks beside a current one would look just the same.
        assert_eq!(balance(&mut cluster), None);
        cluster.run_for(20 * SECOND);
        replace_disk(&mut cluster, stray, Image::default());
        assert_eq!(balance(&mut cluster), Some(100));
        cluster.audit()
    })
}

/// The stray needs only one vote, and one keeper that has forgotten an election could be on an old disk.
#[test]
fn a_rehearsal_that_ended_with_two_voters_does_not_take_over_an_idle_production()
-> Result<(), Failure> {
    (0..6).try_for_each(|seed| {
        let mut cluster = Cluster::start(Plan::calm(seed as u64));
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        cluster.run_for(SECOND);
        let keepers = cluster.keepers();
        let (stray, lost) = (keepers[seed % 3], keepers[(seed + 1 + seed / 3) % 3]);
        let mut disks = cluster.rehearse(Rehearsal { loses: Some(lost), ..REHEARSALS[1] });
        cut_all(&mut cluster);
        cluster.swap_disk(stray, disks.swap_remove(seed % 3));
        cluster.calm_down();
        assert_eq!(balance(&mut cluster), None);
        replace_disk(&mut cluster, stray, Image::default());
        assert_eq!(balance(&mut cluster), Some(100));
        cluster.audit()
    })
}

/// Production's next election has the term and the index of the rehearsal's only entry.
#[test]
fn a_rehearsals_election_does_not_pass_for_productions_entry_of_that_id() -> Result<(), Failure> {
    [1, 3, 5].into_iter().flat_map(|seed| [(seed, false), (seed, true)]).try_for_each(|case| {
        let (seed, has_later_term) = case;
        let (mut cluster, mut disks) = rehearsed(seed, 3, REHEARSALS[0]);
        let (stray, shard) = (leader(&cluster), cluster.shard_of("ann"));
        let nth = cluster.keepers().iter().position(|it| *it == stray).unwrap();
        let disk = disks.swap_remove(nth).cut_after_elections();
        cluster.cut_power(stray);
        go_on(&mut cluster, 0);
        if has_later_term {
            cluster.restart(stray);
            assert!(cluster.run_until(30 * SECOND, |it| leader(it) == stray));
            cluster.cut_power(stray);
            assert_eq!(balance(&mut cluster), Some(110));
        }
        replace_disk(&mut cluster, stray, disk.clone());
        cluster.run_for(3 * SECOND);
        assert_eq!(deposit(&mut cluster, 1), Some(111));
        assert!(cluster.image(stray).end(shard).1 == disk.end(shard).1, "{case:?}");
        assert!(count(&cluster, CONFLICT) > 0);
        replace_disk(&mut cluster, stray, Image::default());
        cluster.audit()
    })
}

/// Its one entry has a later term than all of production's, so its log looks the newest.
#[test]
fn a_rehearsal_that_ended_with_its_election_does_not_win_production() -> Result<(), Failure> {
    (0..3).try_for_each(|nth| {
        let (mut cluster, mut disks) = rehearsed(2 * nth as u64 + 1, 3, REHEARSALS[0]);
        go_on(&mut cluster, 0);
        let (stray, disk) = (cluster.keepers()[nth], disks.swap_remove(nth).cut_after_elections());
        cut_all(&mut cluster);
        cluster.swap_disk(stray, disk.clone());
        cluster.calm_down();
        assert_refused(&mut cluster, stray, &disk);
        replace_disk(&mut cluster, stray, Image::default());
        cluster.audit()
    })
}

/// No replica knows after a restart that its last entry is committed, so the logs do not conflict.
#[test]
fn a_rehearsal_that_ended_with_its_election_does_not_undo_the_last_commit() -> Result<(), Failure> {
    (0..3).try_for_each(|nth| {
        let (mut cluster, mut disks) = rehearsed(2 * nth as u64 + 1, 3, REHEARSALS[0]);
        assert_eq!(deposit(&mut cluster, 1), Some(101));
        let stray = cluster.keepers()[nth];
        cut_all(&mut cluster);
        cluster.swap_disk(stray, disks.swap_remove(nth).cut_after_elections());
        cluster.calm_down();
        assert_ne!(balance(&mut cluster), Some(100));
        replace_disk(&mut cluster, stray, Image::default());
        assert_eq!(balance(&mut cluster), Some(101));
        cluster.audit()
    })
}

#[test]
fn a_keeper_that_is_behind_takes_no_snapshot_from_a_rehearsal() -> Result<(), Failure> {
    (0..6).try_for_each(|nth| {
        let (mut cluster, disks) = rehearsed(2 * nth as u64, 3, REHEARSALS[4]);
        let keepers = cluster.keepers();
        let (stray, behind) = (keepers[nth % 3], keepers[(nth + 1 + nth / 3) % 3]);
        cluster.isolate(&[behind]);
        cluster.pause(behind);
        (101..=105).for_each(|expected| assert_eq!(deposit(&mut cluster, 1), Some(expected)));
        cluster.run_for(SECOND / 10);
        replace_disk(&mut cluster, stray, disks[nth % 3].clone());
        cluster.calm_down();
        assert_eq!(deposit(&mut cluster, 1), Some(106));
        replace_disk(&mut cluster, stray, Image::default());
        cluster.audit()
    })
}

#[test]
fn a_keeper_that_is_behind_takes_no_snapshot_from_its_leader_on_a_rehearsals_disk()
-> Result<(), Failure> {
    (0..6).try_for_each(|nth| {
        let (mut cluster, _) = rehearsed(2 * nth as u64, 3, REHEARSALS[0]);
        let leader = crate::leader(&cluster);
        let others: Vec<_> = cluster.keepers().into_iter().filter(|it| *it != leader).collect();
        let (behind, silent) = (others[nth % 2], others[1 - nth % 2]);
        cluster.isolate(&[behind]);
        cluster.run_for(2 * SECOND);
        (101..=105).for_each(|expected| assert_eq!(deposit(&mut cluster, 1), Some(expected)));
        cluster.run_for(SECOND / 10);
        // Its log ends before the copies are made, so it conflicts with neither side.
        let mut disks = cluster.rehearse(REHEARSALS[1]);
        let stray =
            disks.swap_remove(cluster.keepers().iter().position(|it| *it == leader).unwrap());
        let own = cluster.image(leader);

        // It asks the silent keeper first. Before it turns to its leader, that has the wrong disk.
        cluster.pause(silent);
        cluster.heal();
        cluster.run_for(SECOND / 2);
        assert!(count(&cluster, BEHIND) > 0);
        replace_disk(&mut cluster, leader, stray);
        let installed = count(&cluster, INSTALLED);
        cluster.run_for(3 * SECOND);
        assert_eq!(count(&cluster, INSTALLED), installed);

        replace_disk(&mut cluster, leader, own);
        cluster.calm_down();
        assert_eq!(deposit(&mut cluster, 1), Some(106));
        cluster.audit()
    })
}

#[test]
fn a_rehearsals_view_does_not_spread_from_a_keeper_outside_the_directory() -> Result<(), Failure> {
    (0..6).try_for_each(|nth| {
        let (mut cluster, mut disks) = rehearsed(nth as u64, 6, REHEARSALS[4]);
        go_on(&mut cluster, 0);
        let stray = cluster.keepers()[nth];
        cut_all(&mut cluster);
        cluster.swap_disk(stray, disks.swap_remove(nth));
        cluster.calm_down();
        cluster.run_for(20 * SECOND);
        assert_eq!(deposit(&mut cluster, 1), Some(111));
        replace_disk(&mut cluster, stray, Image::default());
        cluster.audit()
    })
}

#[test]
fn two_disks_from_before_a_full_restart_wait_for_a_recovery_that_loses_nothing()
-> Result<(), Failure> {
    let mut cluster = Cluster::start(Plan::calm(0));
    assert_eq!(deposit(&mut cluster, 100), Some(100));
    let [_, others @ ..]: [Host; 3] = cluster.keepers().try_into().unwrap();
    let old = others.map(|keeper| (keeper, cluster.image(keeper)));
    go_on(&mut cluster, 1);
    cut_all(&mut cluster);
    old.into_iter().for_each(|(keeper, disk)| cluster.swap_disk(keeper, disk));
    cluster.calm_down();
    assert_eq!(balance(&mut cluster), None);
    cluster.recover_all().unwrap();
    assert_eq!(balance(&mut cluster), Some(110));
    cluster.audit()
}

#[test]
fn the_directory_recovers_although_only_one_keeper_has_the_view_that_lists_its_voters()
-> Result<(), Failure> {
    let mut plan = Plan::calm(0);
    plan.keepers = 4;
    let mut cluster = Cluster::start(plan);
    let [survivor, dead, newcomer, leaver] = cluster.keepers().try_into().unwrap();
    let [before_it_joined, before_the_move] = [newcomer, dead].map(|it| cluster.image(it));
    cluster.evacuate(leaver, true);
    cluster.run_for(10 * SECOND);
    [leaver, dead].into_iter().for_each(|keeper| cluster.cut_power(keeper));
    cluster.run_for(3 * SECOND);

    cluster.cut_power(survivor);
    cluster.restart(survivor);
    replace_disk(&mut cluster, newcomer, before_it_joined);
    // The two voters need a third vote, which must not come with the view.
    replace_disk(&mut cluster, dead, before_the_move);
    assert!(!cluster.run_until(9 * SECOND, |it| it.is_ready(newcomer)));
    assert!(cluster.run_until(3 * SECOND, |it| it.is_ready(newcomer)));
    cluster.audit()
}

/// The dropped keeper had no vote in the rehearsal's last election, but it had one in an earlier one.
#[test]
fn a_rehearsal_that_restarted_with_two_voters_does_not_undo_the_last_commit() -> Result<(), Failure>
{
    (0..6).try_for_each(|seed| {
        // One seed gives the same disks twice, so the second cluster serves as the copies.
        let [mut cluster, mut copies] = [(); 2].map(|()| {
            let mut cluster = Cluster::start(Plan::calm(seed as u64));
            assert_eq!(deposit(&mut cluster, 100), Some(100));
            cluster.run_for(SECOND);
            cluster
        });
        let keepers = cluster.keepers();
        let (stray, lost) = (keepers[seed % 3], keepers[(seed + 1 + seed / 3) % 3]);
        cut_all(&mut copies);
        copies.calm_down();
        assert_eq!(deposit(&mut copies, 1000), Some(1100));
        copies.cut_power(lost);
        copies.run_for(4 * SECOND);
        copies.cut_power(stray);
        copies.restart(stray);
        assert_eq!(deposit(&mut copies, 1000), Some(2100));

        assert_eq!(deposit(&mut cluster, 1), Some(101));
        cut_all(&mut cluster);
        cluster.swap_disk(stray, copies.image(stray));
        cluster.calm_down();
        assert_ne!(balance(&mut cluster), Some(2100));
        replace_disk(&mut cluster, stray, Image::default());
        assert_eq!(balance(&mut cluster), Some(101));
        cluster.audit()
    })
}

/// Production's last commit is a deposit that makes 101, and every keeper but the `dead` boots.
fn assert_stops_until_emptied(
    cluster: &mut Cluster,
    (stray, disk): (Host, Image),
    dead: Option<Host>,
) -> Result<(), Failure> {
    cut_all(cluster);
    cluster.swap_disk(stray, disk);
    let booting = cluster.keepers().into_iter().filter(|it| Some(*it) != dead);
    booting.for_each(|keeper| cluster.restart(keeper));
    cluster.run_for(30 * SECOND);
    assert_eq!(balance(cluster), None);
    assert!(count(cluster, UNWITNESSED) > 0);
    replace_disk(cluster, stray, Image::default());
    cluster.calm_down();
    assert_eq!(balance(cluster), Some(101));
    cluster.audit()
}

/// Ann holds 100. Also returns the keepers, in each order in turn.
fn in_some_order(seed: usize) -> (Cluster, [Host; 3]) {
    let mut cluster = Cluster::start(Plan::calm(seed as u64));
    assert_eq!(deposit(&mut cluster, 100), Some(100));
    cluster.run_for(SECOND);
    let mut keepers: [Host; 3] = cluster.keepers().try_into().unwrap();
    keepers.rotate_left(seed % 3);
    keepers[1..].rotate_left(seed / 3 % 2);
    (cluster, keepers)
}

#[test]
fn a_rehearsal_with_two_voters_does_not_win_while_the_third_keeper_is_down() -> Result<(), Failure>
{
    (0..6).try_for_each(|seed| {
        let (mut cluster, [stray, _, lost]) = in_some_order(seed);
        let mut disks = cluster.rehearse(Rehearsal { loses: Some(lost), ..REHEARSALS[1] });
        assert_eq!(deposit(&mut cluster, 1), Some(101));
        assert_stops_until_emptied(&mut cluster, (stray, disks.swap_remove(seed % 3)), Some(lost))
    })
}

/// The one sound keeper that is up has no vote in the rehearsal's membership, so it is not named.
#[test]
fn a_rehearsals_view_does_not_spread_to_a_keeper_that_the_rehearsal_dropped() -> Result<(), Failure>
{
    (0..6).try_for_each(|seed| {
        let (mut cluster, [stray, dropped, _]) = in_some_order(seed);
        let mut disks = cluster.rehearse(Rehearsal { loses: Some(dropped), ..REHEARSALS[2] });
        cut_all(&mut cluster);
        replace_disk(&mut cluster, stray, disks.swap_remove(seed % 3));
        cluster.restart(dropped);
        cluster.run_for(30 * SECOND);
        replace_disk(&mut cluster, stray, Image::default());
        cluster.audit()
    })
}

/// The survivor was shown the rehearsal's view while no directory could judge it.
#[test]
fn a_recovery_does_not_take_the_view_of_a_rehearsals_disk_that_was_set_aside() {
    for seed in 0..6 {
        let (mut cluster, [stray, survivor, lost]) = in_some_order(seed);
        let mut disks = cluster.rehearse(Rehearsal { loses: Some(survivor), ..REHEARSALS[1] });
        cut_all(&mut cluster);
        replace_disk(&mut cluster, stray, disks.swap_remove(seed % 3));
        cluster.restart(survivor);
        cluster.run_for(5 * SECOND);
        [stray, lost].into_iter().for_each(|it| replace_disk(&mut cluster, it, Image::default()));
        cluster.run_for(5 * SECOND);
        cluster.recover_all().unwrap();
        assert_eq!(balance(&mut cluster), Some(100));
        assert_eq!(cluster.check_views(), Ok(()), "seed {seed}");
    }
}

#[test]
fn a_rehearsal_does_not_win_a_production_with_two_voters() -> Result<(), Failure> {
    (0..6).try_for_each(|seed| {
        let (mut cluster, [stray, _, dead]) = in_some_order(seed);
        cluster.cut_power(dead);
        cluster.run_for(4 * SECOND);
        let mut disks = cluster.rehearse(Rehearsal { loses: Some(dead), ..REHEARSALS[1] });
        assert_eq!(deposit(&mut cluster, 1), Some(101));
        assert_stops_until_emptied(&mut cluster, (stray, disks.swap_remove(seed % 3)), Some(dead))
    })
}

/// By their terms, the other two could have voted in the rehearsal's election.
#[test]
fn a_rehearsals_bare_election_does_not_undo_a_commit_after_failed_elections() -> Result<(), Failure>
{
    (0..6).try_for_each(|seed| {
        let (mut cluster, [stray, others @ ..]) = in_some_order(seed);
        let disk = cluster.rehearse(REHEARSALS[0]).swap_remove(seed % 3).cut_after_elections();
        assert_eq!(deposit(&mut cluster, 1), Some(101));
        cut_all(&mut cluster);
        for keeper in others {
            let raised = cluster.image(keeper).after_failed_elections(5);
            cluster.swap_disk(keeper, raised);
        }
        cluster.swap_disk(stray, disk);
        cluster.calm_down();
        assert_eq!(balance(&mut cluster), Some(101));
        replace_disk(&mut cluster, stray, Image::default());
        assert_eq!(balance(&mut cluster), Some(101));
        cluster.audit()
    })
}

/// To the keeper on the old disk, the other looks like a rehearsal's that still runs. An empty
/// disk ends the stop, once the third keeper runs on its own disk, and so does `recover`. Nothing is lost.
#[test]
fn two_voters_that_both_boot_wait_on_a_disk_that_predates_their_election() -> Result<(), Failure> {
    (0..18).try_for_each(|seed| {
        let (mut cluster, (voter, disk), dead) = with_two_voters_since(seed % 6);
        cut_all(&mut cluster);
        cluster.swap_disk(voter, disk);
        cluster.keepers().into_iter().filter(|it| *it != dead).for_each(|it| cluster.restart(it));
        cluster.run_for(15 * SECOND);
        assert_eq!(balance(&mut cluster), None);
        assert!(count(&cluster, UNWITNESSED) > 0);
        match seed / 6 {
            0 => {
                replace_disk(&mut cluster, dead, Image::default());
                replace_disk(&mut cluster, voter, Image::default());
                cluster.run_for(15 * SECOND);
                assert_eq!(balance(&mut cluster), None);
                cluster.recover_all().unwrap();
            }
            1 => {
                cluster.restart(dead);
                cluster.run_for(15 * SECOND);
                assert_eq!(balance(&mut cluster), None);
                replace_disk(&mut cluster, voter, Image::default());
            }
            _ => cluster.recover_all().unwrap(),
        }
        cluster.run_for(5 * SECOND);
        assert_eq!(balance(&mut cluster), Some(101));
        cluster.audit()
    })
}

/// These are the very disks that a rehearsal leaves beside a sound keeper.
#[test]
fn two_voters_that_both_boot_wait_until_the_old_disk_is_emptied() -> Result<(), Failure> {
    (0..12).try_for_each(|seed| {
        let (mut cluster, disk, third) = with_two_voters_since(seed % 6);
        // Without the third they would wait on any disks. With it, only the old disk stops them.
        assert_stops_until_emptied(&mut cluster, disk, (seed < 6).then_some(third))
    })
}

/// The third was demoted before the last election, so it is no witness of that.
fn boot_with_the_third_last(cluster: &mut Cluster, third: Host) {
    cluster.keepers().into_iter().filter(|it| *it != third).for_each(|it| cluster.restart(it));
    cluster.run_for(3 * SECOND);
    assert!(cluster.keepers().into_iter().all(|it| !cluster.is_ready(it)));
    cluster.restart(third);
    cluster.run_for(12 * SECOND);
}

#[test]
fn two_voters_that_both_boot_heal_from_an_empty_disk() -> Result<(), Failure> {
    (0..6).try_for_each(|seed| {
        let (mut cluster, (voter, _), dead) = with_two_voters_since(seed);
        cut_all(&mut cluster);
        cluster.swap_disk(voter, cluster.rejoined_disk());
        boot_with_the_third_last(&mut cluster, dead);
        assert_eq!(balance(&mut cluster), Some(101));
        cluster.audit()
    })
}

/// The damaged log ends before the last election, as an old one would, but its keeper knows why.
#[test]
fn two_voters_that_both_boot_heal_from_a_damaged_log() -> Result<(), Failure> {
    (0..6).try_for_each(|seed| {
        let (mut cluster, (voter, _), dead) = with_two_voters_since(seed);
        cut_all(&mut cluster);
        let damaged = cluster.image(voter).with_unreadable_entry(2);
        cluster.swap_disk(voter, damaged);
        boot_with_the_third_last(&mut cluster, dead);
        assert!(count(&cluster, "the log is damaged and will be repaired") > 0);
        assert_eq!(balance(&mut cluster), Some(101));
        cluster.audit()
    })
}

/// Had the sound keepers drawn new disk IDs at its word, three disks would count as lost.
#[test]
fn a_rehearsal_that_replaced_disks_does_not_fence_productions() -> Result<(), Failure> {
    (0..6).try_for_each(|seed| {
        let (mut cluster, [stray, ..]) = in_some_order(seed);
        let disk = cluster.rehearse(REHEARSALS[5]).swap_remove(seed % 3);
        cut_all(&mut cluster);
        cluster.swap_disk(stray, disk);
        cluster.calm_down();
        cluster.run_for(20 * SECOND);
        replace_disk(&mut cluster, stray, Image::default());
        assert_eq!(balance(&mut cluster), Some(100));
        cluster.audit()
    })
}

/// The election fenced the disk that then returns, and no peer can show it.
#[test]
fn a_replaced_disk_returns_after_an_election_that_only_one_keeper_logged() -> Result<(), Failure> {
    (0..6).try_for_each(|seed| {
        let (mut cluster, [replaced, holder, other]) = in_some_order(seed);
        cut_all(&mut cluster);
        let before = [replaced, other].map(|keeper| (keeper, cluster.image(keeper)));
        cluster.swap_disk(replaced, Image::default());
        cluster.calm_down();
        assert!(cluster.run_until(5 * SECOND, Cluster::has_formed));
        cut_all(&mut cluster);
        cluster.swap_disk(holder, cluster.image(holder).cut_after_elections());
        before.into_iter().for_each(|(keeper, disk)| cluster.swap_disk(keeper, disk));
        cluster.calm_down();
        cluster.run_for(10 * SECOND);
        assert_eq!(balance(&mut cluster), Some(100));
        cluster.audit()
    })
}

/// The election lists the empty disk, which is still no witness, as it has yet to copy the shard.
#[test]
fn both_voters_restart_while_one_copies_the_shard_to_an_empty_disk() -> Result<(), Failure> {
    (0..6).try_for_each(|seed| {
        let mut plan = Plan::calm(seed as u64);
        (plan.tuning.checkpoint_bytes, plan.tuning.retained_log_bytes) = (1, 0);
        let mut cluster = Cluster::start(plan);
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        let mut keepers = cluster.keepers();
        keepers.rotate_left(seed % 3);
        let [emptied, holder, dead] = keepers.try_into().unwrap();
        cluster.cut_power(dead);
        cluster.run_for(4 * SECOND);
        cluster.kill(emptied);
        cluster.restart(emptied);
        assert_eq!(deposit(&mut cluster, 1), Some(101));
        cluster.run_for(SECOND);
        cluster.tamper(|_, _, message| {
            if message.pointer("/Replica/1/Chunk").is_some() {
                *message = "Pong".into();
            }
        });
        replace_disk(&mut cluster, emptied, Image::default());
        // A second restart finds two elections that came to nothing.
        for _ in 0..=seed / 3 {
            cluster.run_for(3 * SECOND);
            cut_all(&mut cluster);
            [emptied, holder, dead].into_iter().for_each(|keeper| cluster.restart(keeper));
        }
        assert!(count(&cluster, BEHIND) > 0 && count(&cluster, INSTALLED) == 0);
        cluster.tamper(|_, _, _| {});
        cluster.run_for(15 * SECOND);
        assert_eq!(balance(&mut cluster), Some(101), "the shard has stopped");
        cluster.audit()
    })
}

/// The upgrade was rehearsed on copies. Production's stores name no elections, so no lineages conflict.
#[test]
fn a_rehearsal_does_not_win_at_the_first_start_after_an_upgrade() -> Result<(), Failure> {
    let longer = [REHEARSALS[2], REHEARSALS[4]].into_iter();
    longer.flat_map(|it| [0, 1, 2].map(|nth| (it, nth))).try_for_each(|(rehearsal, nth)| {
        let mut plan = Plan::calm(nth as u64);
        // The logs keep none of the entries that their stores hold, or a few.
        (plan.tuning.checkpoint_bytes, plan.tuning.retained_log_bytes) = (1, 300 * nth as u64);
        let mut cluster = Cluster::start(plan);
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        cluster.run_for(SECOND);
        let mut disks = cluster.rehearse(rehearsal);
        go_on(&mut cluster, 1);
        cut_all(&mut cluster);
        let stray = cluster.keepers()[nth];
        for keeper in cluster.keepers() {
            cluster.swap_disk(keeper, cluster.image(keeper).without_lineages());
        }
        cluster.swap_disk(stray, disks.swap_remove(nth));
        cluster.calm_down();
        assert_eq!(balance(&mut cluster), Some(110), "{rehearsal:?} on keeper {nth}");
        replace_disk(&mut cluster, stray, Image::default());
        cluster.audit()
    })
}

/// Only the keeper with the longest log still knows of an election from before the upgrade.
#[test]
fn an_election_that_the_other_keepers_had_compacted_before_an_upgrade_stops_nothing()
-> Result<(), Failure> {
    (0..6).try_for_each(|seed| {
        let (mut cluster, _) = rehearsed(2 * seed, 3, REHEARSALS[0]);
        go_on(&mut cluster, 1);
        let leader = leader(&cluster);
        let others: Vec<_> = cluster.keepers().into_iter().filter(|it| *it != leader).collect();
        cluster.block(&[leader], &others);
        cluster.invoke("ann", Operation::Deposit { amount: 1 });
        cluster.run_for(SECOND / 20);
        cut_all(&mut cluster);
        for keeper in others {
            cluster.swap_disk(keeper, cluster.image(keeper).without_lineages());
        }
        cluster.calm_down();
        assert_eq!(balance(&mut cluster), Some(111));
        assert_eq!(count(&cluster, OUTVOTED), 0);
        cluster.audit()
    })
}

/// Ann holds 101. Returns a voter with the disk that it had before it restarted, and the dead keeper.
pub fn with_two_voters_since(seed: usize) -> (Cluster, (Host, Image), Host) {
    let (mut cluster, [voter, _, dead]) = in_some_order(seed);
    cluster.cut_power(dead);
    cluster.run_for(4 * SECOND);
    let disk = cluster.image(voter);
    replace_disk(&mut cluster, voter, disk.clone());
    assert_eq!(deposit(&mut cluster, 1), Some(101));
    cluster.run_for(SECOND);
    (cluster, (voter, disk), dead)
}
