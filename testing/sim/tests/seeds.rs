//! A quick fixed set of seeds. `twinrun-sim` runs many more.

use twinrun_sim::{Feature, Plan, Trouble, run};

#[test]
fn every_promise_holds() {
    /// Each then has about as many seeds as one of the other tests.
    const THREADS: usize = 10;
    std::thread::scope(|scope| {
        for thread in 0..THREADS {
            scope.spawn(move || {
                for seed in (0..150).skip(thread).step_by(THREADS) {
                    if let (_, Err(failure)) = run(Plan::random(seed)) {
                        panic!("seed {seed} fails {failure}");
                    }
                }
            });
        }
    });
}

#[test]
fn queries_are_linearizable_and_cancelled_timers_never_commit() {
    for seed in 0..30 {
        if let (_, Err(failure)) = run(Plan::plain(seed).with(Feature::Diaries)) {
            panic!("seed {seed} with --diaries fails {failure}");
        }
    }
}

#[test]
fn deleted_entities_lose_no_coin_and_leave_no_secret() {
    for seed in 0..10 {
        if let (_, Err(failure)) = run(Plan::plain(seed).with(Feature::Lockers)) {
            panic!("seed {seed} with --lockers fails {failure}");
        }
    }
}

#[test]
fn dated_keys_expire_and_never_run_twice() {
    for seed in 0..20 {
        if let (_, Err(failure)) = run(Plan::plain(seed).with(Feature::Tickets)) {
            panic!("seed {seed} with --tickets fails {failure}");
        }
    }
}

#[test]
fn no_effect_is_sent_before_the_archive_has_it() {
    for seed in 0..12 {
        if let (_, Err(failure)) = run(Plan::plain(seed).with(Feature::Archive)) {
            panic!("seed {seed} with --archive fails {failure}");
        }
    }
}

#[test]
fn history_is_whole_after_it_has_left_the_disks() {
    for seed in 0..12 {
        if let (_, Err(failure)) = run(Plan::plain(seed).with(Feature::ColdHistory)) {
            panic!("seed {seed} with --cold-history fails {failure}");
        }
    }
}

#[test]
fn atomic_calls_are_strictly_serializable() {
    for seed in 0..16 {
        if let (_, Err(failure)) = run(Plan::plain(seed).with(Feature::Purses)) {
            panic!("seed {seed} with --purses fails {failure}");
        }
    }
}

#[test]
fn copies_of_the_disks_confirm_nothing() {
    for seed in 0..15 {
        if let (_, Err(failure)) = run(Plan::plain(seed).with(Feature::CopiedDisks)) {
            panic!("seed {seed} with --copied-disks fails {failure}");
        }
    }
}

#[test]
fn a_split_that_copies_its_rows_to_a_spare_keeps_every_promise() {
    for seed in 0..15 {
        if let (_, Err(failure)) = run(Plan::plain(seed).with(Feature::Spare)) {
            panic!("seed {seed} with --spare fails {failure}");
        }
    }
}

#[test]
fn a_recovery_to_before_a_split_lists_all_that_it_loses() {
    for seed in 0..4 {
        assert_eq!(run(Plan::plain(seed).with_lost_split()).1, Ok(()), "seed {seed}");
    }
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
