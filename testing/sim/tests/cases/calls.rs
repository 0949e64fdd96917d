//! Atomic calls in cycles, through failovers and splits, and with a fee account.

use std::time::Duration;

use twinrun_check::{Answer, Operation};
use twinrun_proto::fault::{Fault, FaultKind};
use twinrun_proto::view::{Change, Trial};
use twinrun_proto::{BuildId, Name, NodeId, ShardId};
use twinrun_sim::{Cluster, Failure, Feature, Plan};

use crate::{SECOND, SEEDS, count};

/// Three purses on three shards.
fn crowded(seed: u64) -> Cluster {
    let mut plan = Plan::calm(seed);
    (plan.accounts, plan.shape.shards) = (1, 3);
    plan.tuning.split.rate_with_idle_keepers = f64::INFINITY;
    let mut cluster = Cluster::start(plan);
    cluster.run_for(SECOND);
    cluster
}

#[test]
fn cycles_among_three_purses_all_end_soon_and_use_no_retry() -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let mut cluster = crowded(seed);
        cluster.pay_in_cycles(300, SECOND / 10);
        for _ in 0..20 {
            cluster.read_purses();
            cluster.run_for(SECOND / 100);
        }
        cluster.run_for(SECOND);
        assert_eq!(cluster.open_orders(), 0, "seed {seed}");
        assert!(count(&cluster, "a loan that is still needed is given back") > 0);
        assert_eq!(count(&cluster, "copies diverged"), 0);
        cluster.audit()
    })
}

#[test]
fn a_read_has_every_fee_though_the_fee_account_hosts_the_payments() -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let mut cluster = crowded(seed);
        for _ in 0..40 {
            (0..4).for_each(|_| cluster.call_and_post_to_jar());
            cluster.read_purses();
            cluster.run_for(SECOND / 100);
        }
        cluster.run_for(SECOND);
        assert_eq!(cluster.open_orders(), 0, "seed {seed}");
        cluster.audit()
    })
}

#[test]
fn reads_in_any_order_have_every_fee_while_fees_never_stop() -> Result<(), Failure> {
    // On the last seeds, a read waits behind one whose receivers it has borrowed.
    (0..SEEDS).chain([86, 267, 273, 544, 1104]).try_for_each(|seed| {
        let mut cluster = crowded(seed);
        for ms in 0..600 {
            cluster.post_fee(ms % 20 == 0);
            if ms % 50 == 0 && ms < 300 {
                cluster.read_purses();
            }
            cluster.run_for(SECOND / 1000);
        }
        assert_eq!(cluster.answered_reads(), 6, "seed {seed}");
        cluster.audit()
    })
}

#[test]
fn a_read_lets_purses_go_on_that_never_stop_posting_to_themselves() -> Result<(), Failure> {
    let mut cluster = crowded(0);
    cluster.read_purses();
    for _ in 0..600 {
        cluster.post_fee(true);
        cluster.run_for(SECOND / 4000);
    }
    cluster.run_for(SECOND);
    assert!(count(&cluster, "a read of several entities starts again") > 0);
    assert_eq!((cluster.answered_reads(), cluster.open_orders()), (1, 0));
    cluster.audit()
}

#[test]
fn a_read_that_waits_for_a_stalled_fee_account_holds_up_no_payment() -> Result<(), Failure> {
    let mut cluster = crowded(0);
    let jar = Some("purse/jar0".parse().unwrap());
    let stall = Fault { entity: jar, ms: 7000, ..Fault::always(FaultKind::Stall) };
    cluster.workers().into_iter().for_each(|it| cluster.inject(it, stall.clone()));
    cluster.run_for(SECOND);
    for round in 0..40 {
        let has_refused = count(&cluster, "a read of several entities is refused") > 0;
        assert!(has_refused || round < 8, "no read was refused in eight rounds");
        cluster.post_fee_to_first_jar();
        (0..6).for_each(|_| cluster.pay_in_cycles(1, SECOND / 2));
        cluster.run_for(SECOND);
        cluster.read_purses();
        // A stall stops a whole worker, and the jar's retries come to stop them all. Calls then wait
        // for each other's loans, whether anything is read or not.
        if round < 8 || !has_refused {
            assert_eq!(count(&cluster, "an invocation has kept a recalled loan too long"), 0);
        }
    }
    assert_eq!(count(&cluster, "a read has held up others for all its patience"), 0);
    cluster.audit()
}

#[test]
fn a_keeper_dies_at_each_millisecond_of_some_calls() -> Result<(), Failure> {
    (0..30).try_for_each(|after_ms| {
        let mut cluster = crowded(after_ms);
        cluster.pay_in_cycles(12, SECOND / 200);
        cluster.run_for(Duration::from_millis(after_ms));
        cluster.kill(cluster.keepers()[after_ms as usize % 3]);
        cluster.read_purses();
        cluster.await_calls();
        assert_eq!(cluster.open_orders(), 0, "after {after_ms} ms");
        cluster.audit()
    })
}

#[test]
fn loans_and_delegations_go_on_through_splits_and_a_restore() -> Result<(), Failure> {
    let mut torn_cuts = 0;
    for seed in 0..SEEDS {
        let mut cluster = crowded(seed);
        for shard in 0..3 {
            cluster.split(ShardId(shard), 1 << 13);
            while cluster.shard_count() == 3 + shard {
                cluster.pay_in_cycles(2, SECOND / 100);
                cluster.run_for(SECOND / 100);
            }
        }
        for _ in 0..8 {
            cluster.pay_in_cycles(30, SECOND / 20);
            cluster.run_for(SECOND / 20);
            cluster.back_up_and_restore();
            cluster.run_for(2 * SECOND);
        }
        assert!(count(&cluster, "an invocation is delegated") > 0);
        torn_cuts += count(&cluster, "a cut has parts of atomic calls on their way");
        cluster.audit()?;
    }
    assert!(torn_cuts > 0, "no cut had a part on its way");
    Ok(())
}

/// The loss leaves loans that only one side knows of, and delegations whose ends are lost.
#[test]
fn calls_go_on_after_a_shard_has_lost_commits_in_the_middle_of_them() -> Result<(), Failure> {
    twinrun_sim::side_by_side(0..4 * SEEDS, |seed| {
        let mut plan = Plan::calm(seed).with(Feature::Purses);
        (plan.accounts, plan.shape.shards, plan.keepers) = (6, 4, 4 + seed as usize % 3);
        plan.tuning.open_invocations = 8;
        let mut cluster = Cluster::start(plan);
        cluster.lose_commits()?;
        cluster.pay_in_cycles(30, SECOND);
        cluster.audit()
    })
    .collect()
}

/// Pays each pair's payee from its payer, one each millisecond, so that a common payee is soon busy.
fn pay_all(cluster: &mut Cluster, pairs: &[(String, String)]) -> Vec<Name> {
    for (payer, _) in pairs {
        cluster.invoke(payer, Operation::Deposit { amount: 10 });
    }
    cluster.await_calls();
    let mut pay = |(payer, payee): &(String, String)| {
        cluster.run_for(SECOND / 1000);
        cluster.invoke(payer, Operation::Pay { legs: vec![(payee.into(), 1)] })
    };
    pairs.iter().map(&mut pay).collect()
}

/// Half go to one busy payee, and the others each to a quiet one.
fn pairs(busy: &str) -> Vec<(String, String)> {
    let payee = |nth| if nth % 2 == 0 { busy.into() } else { format!("m{nth}") };
    (0..80).map(|nth| (format!("p{nth}"), payee(nth))).collect()
}

#[test]
fn a_shard_splits_for_fewer_atomic_calls_than_plain_ones() -> Result<(), Failure> {
    let mut plan = Plan::calm(0);
    (plan.shape.shards, plan.input_work) = (1, Some(SECOND / 4000));
    (plan.least_lanes, plan.most_lanes) = (2, 2);
    let limits = &mut plan.tuning.split;
    (limits.busy_seconds, limits.rate_with_idle_keepers) = (1, f64::INFINITY);
    let mut cluster = Cluster::start(plan);
    cluster.run_for(SECOND);
    for is_atomic in [false, true] {
        for nth in 0..750 {
            let operation = match is_atomic {
                true => Operation::Pay { legs: vec![(format!("m{nth}").into(), 1)] },
                false => Operation::Deposit { amount: 10 },
            };
            cluster.invoke(&format!("p{nth}"), operation);
            cluster.run_for(SECOND / 250);
        }
        assert_eq!(count(&cluster, "a busy shard is to be split") > 0, is_atomic);
    }
    cluster.audit()
}

#[test]
fn a_pause_of_a_callee_holds_every_call_until_it_ends() -> Result<(), Failure> {
    let mut cluster = crowded(0);
    cluster.set_handler_paused("account/credit", true);
    cluster.run_for(SECOND);
    let keys = pay_all(&mut cluster, &pairs("shop"));
    cluster.run_for(SECOND);
    assert!(keys.iter().all(|key| cluster.answer(key).is_none()));
    assert!(count(&cluster, "an invocation is delegated") > 0);
    cluster.set_handler_paused("account/credit", false);
    cluster.await_calls();
    assert!(keys.iter().all(|key| matches!(cluster.answer(key), Some(Answer::Committed { .. }))));
    cluster.audit()
}

#[test]
fn no_read_leaves_out_a_fee_that_is_parked_or_paused() -> Result<(), Failure> {
    [true, false].into_iter().try_for_each(|is_paused| {
        let mut cluster = crowded(0);
        let jar = Some("purse/jar0".parse().unwrap());
        let fault = Fault { entity: jar, ..Fault::always(FaultKind::FlipWrite) };
        match is_paused {
            true => cluster.set_handler_paused("purse/collect", true),
            false => cluster.workers().into_iter().for_each(|it| cluster.inject(it, fault.clone())),
        }
        cluster.run_for(SECOND);
        cluster.pay_in_cycles(12, SECOND / 100);
        // It may be that none of those random payments posts to the faulty jar.
        cluster.post_fee_to_first_jar();
        for _ in 0..10 {
            cluster.run_for(SECOND / 5);
            cluster.read_purses();
        }
        assert!(is_paused || count(&cluster, "a send is parked") > 0);
        cluster.audit()
    })
}

#[test]
fn a_trial_runs_only_calls_whose_entities_are_all_in_its_share() -> Result<(), Failure> {
    let trial = Trial { build: BuildId(2), percent: 50 };
    let covers = |key: &str| trial.covers(&Cluster::account(key));
    [true, false].into_iter().try_for_each(|is_host_covered| {
        let mut plan = Plan::calm(0);
        (plan.workers, plan.worker_machines) = (12, 12);
        let mut cluster = Cluster::start(plan);
        cluster.run_for(SECOND);
        let on_trial = cluster.workers()[6..].to_vec();
        on_trial.iter().for_each(|worker| cluster.deploy(*worker, trial.build));
        cluster.run_for(SECOND);
        cluster.order(Change::TryBuild(trial));
        cluster.run_for(SECOND);
        let host = (0..99).map(|nth| format!("shop{nth}")).find(|it| covers(it) == is_host_covered);
        let pairs = pairs(&host.unwrap());
        let keys = pay_all(&mut cluster, &pairs);
        cluster.await_calls();
        for (key, (payer, payee)) in keys.iter().zip(&pairs) {
            let Some(Answer::Committed { commit, .. }) = cluster.answer(key) else {
                panic!("{key} has not committed")
            };
            let is_tried =
                on_trial.iter().any(|it| commit.copies.contains(&NodeId::of(cluster.name(*it))));
            let is_covered = covers(payer) && covers(payee);
            assert!(
                is_tried == is_covered || is_covered && payee.starts_with("shop"),
                "{payer} to {payee}"
            );
        }
        assert!(count(&cluster, "an invocation is delegated") > 0);
        cluster.audit()
    })
}

#[test]
fn a_cancellation_races_with_each_step_of_a_delegation() -> Result<(), Failure> {
    let mut plan = Plan::calm(0);
    (plan.shape.shards, plan.batching) = (3, SECOND / 1000);
    let mut cluster = Cluster::start(plan);
    cluster.run_for(SECOND);
    for nth in 0..200 {
        let (payer, pay) = (format!("p{nth}"), Operation::Pay { legs: vec![("shop".into(), 1)] });
        cluster.invoke(&format!("p{}", nth + 20), Operation::Deposit { amount: 10 });
        let key = cluster.invoke(&payer, pay.clone());
        cluster.run_for(Duration::from_micros(nth % 50 * 200));
        cluster.cancel(&payer, &key, pay);
    }
    assert!(count(&cluster, "an invocation is delegated") > 0);
    cluster.audit()
}

#[test]
fn a_busy_entity_that_waits_for_a_bank_does_not_keep_its_callers() -> Result<(), Failure> {
    let mut cluster = crowded(0);
    cluster.set_bank_paused(true);
    cluster.invoke("shop", Operation::Deposit { amount: 10 });
    cluster.run_for(SECOND);
    let payers = Vec::from_iter((0..20).map(|nth| format!("p{nth}")));
    payers.iter().for_each(|payer| _ = cluster.invoke(payer, Operation::Deposit { amount: 10 }));
    cluster.invoke("shop", Operation::PayoutNow { destination: "bank".into(), amount: 1 });
    cluster.run_for(SECOND / 10);
    for payer in &payers {
        cluster.invoke(payer, Operation::Pay { legs: vec![("shop".into(), 1)] });
        cluster.run_for(SECOND / 200);
    }
    assert!(count(&cluster, "an invocation is delegated") > 0);
    let deposit = |payer: &String| cluster.invoke(payer, Operation::Deposit { amount: 1 });
    let deposits = Vec::from_iter(payers.iter().map(deposit));
    cluster.run_for(SECOND / 2);
    assert!(
        deposits.iter().all(|key| matches!(cluster.answer(key), Some(Answer::Committed { .. })))
    );
    cluster.set_bank_paused(false);
    cluster.audit()
}
