//! A quick fixed set of seeds. `twinrun-sim` runs many more.

use clap::ValueEnum;
use twinrun_sim::{Disaster, Feature, Plan, Trouble, run, side_by_side};

const SEEDS: u64 = 150;

fn expect_all_to_pass(plans: impl Iterator<Item = Plan>) {
    let failures = side_by_side(plans, |plan| {
        let seed = plan.seed;
        run(plan).1.err().map(|failure| format!("seed {seed} fails {failure}"))
    });
    let failures = Vec::from_iter(failures.flatten());
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn every_promise_holds() {
    expect_all_to_pass((0..SEEDS).map(Plan::random));
}

/// So the seeds above cannot miss one, whatever else is added.
#[test]
fn those_seeds_have_each_feature_and_each_disaster_several_times() {
    let plans = Vec::from_iter((0..SEEDS).map(Plan::random));
    for feature in Feature::value_variants() {
        assert!(plans.iter().filter(|it| it.has(*feature)).count() >= 10, "{feature:?}");
    }
    for disaster in Disaster::value_variants() {
        let count = plans.iter().filter(|it| it.disasters.contains(disaster)).count();
        assert!(count >= 5, "{disaster:?}");
    }
}

/// A disaster excuses forks and late routes, so each feature also runs with none.
macro_rules! with_no_disaster {
    ($($name:ident: $feature:ident, $seeds:literal;)*) => {$(
        #[test]
        fn $name() {
            expect_all_to_pass((0..$seeds).map(|seed| Plan::plain(seed).with(Feature::$feature)));
        }
    )*};
}

with_no_disaster! {
    queries_are_linearizable_and_cancelled_timers_never_commit: Diaries, 30;
    deleted_entities_lose_no_coin_and_leave_no_secret: Lockers, 10;
    dated_keys_expire_and_never_run_twice: Tickets, 20;
    no_effect_is_sent_before_the_archive_has_it: Archive, 12;
    history_is_whole_after_it_has_left_the_disks: ColdHistory, 12;
    atomic_calls_are_strictly_serializable: Purses, 16;
    shared_reads_follow_the_order_of_commits: Tariffs, 20;
    lookups_follow_the_order_of_commits: Dockets, 16;
    copies_of_the_disks_confirm_nothing: CopiedDisks, 15;
    five_replicas_keep_every_promise_through_two_faults_at_once: FiveReplicas, 12;
    a_split_that_copies_its_rows_to_a_spare_keeps_every_promise: Spare, 15;
    no_lane_waits_for_a_cold_state_and_no_verdict_depends_on_one: ColdStates, 20;
}

#[test]
fn a_recovery_to_before_a_split_lists_all_that_it_loses() {
    expect_all_to_pass((0..4).map(|seed| Plan::plain(seed).with_lost_split()));
}

/// In the first, a spare is recovered and later gets slots. In the second, a parent goes back to its fork.
#[test]
fn work_that_begins_after_a_recovery_has_its_effects_sent() {
    for plan in [Plan::plain(2383).with(Feature::Spare), Plan::plain(318).with_lost_split()] {
        assert_eq!(run(plan).1, Ok(()));
    }
}

#[test]
fn a_forced_election_beside_an_empty_disk_loses_nothing() {
    let mut recovered = 0;
    for seed in 1000..1012 {
        let mut plan = Plan::plain(seed).with(Feature::Tickets).with(Feature::Purses);
        plan.troubles = vec![Trouble::EmptyDisk, Trouble::Blackout];
        let (tally, verdict) = run(plan);
        assert_eq!(verdict, Ok(()), "seed {seed}");
        let mark = "an operator vouches for two voters beside an empty disk";
        recovered += usize::from(tally.marks.contains_key(mark));
    }
    assert!(recovered > 0, "no shard has waited beside an empty disk");
}

#[test]
fn two_voters_are_recovered_beside_a_disk_that_has_only_a_splits_rows() {
    assert_eq!(run(Plan::plain(1004000234).with(Feature::CopiedDisks)).1, Ok(()));
}

#[test]
fn a_seed_replays_exactly_on_any_thread() {
    for seed in 0..15 {
        let elsewhere = std::thread::spawn(move || run(Plan::random(seed)));
        assert_eq!(run(Plan::random(seed)), elsewhere.join().unwrap(), "seed {seed}");
    }
    assert_ne!(run(Plan::random(0)).0.fingerprint, run(Plan::random(1)).0.fingerprint);
}
