//! Sends between shards, while one of their two ends is in trouble.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use twinrun_check::{Answer, Operation};
use twinrun_proto::fault::{Fault, FaultKind};
use twinrun_sim::{Cluster, Failure, Host, Plan};

use crate::{SECOND, SEEDS, balance, count, deposit, leader};

const MS: Duration = Duration::from_millis(1);

/// A cluster of several shards, and a funded payer whose leader is not ann's.
fn payer_apart_from_ann(seed: u64) -> (Cluster, String, Host) {
    let mut plan = Plan::calm(seed);
    (plan.shape.shards, plan.keepers, plan.is_steady) = (6, 6, true);
    let mut cluster = Cluster::start(plan);
    assert_eq!(deposit(&mut cluster, 100), Some(100));
    cluster.run_for(3 * SECOND);
    let view = cluster.views().next().unwrap().clone();
    let replicas =
        |key: &str| view.replicas(view.shard_of(&Cluster::account(key))).collect::<Vec<_>>();
    let is_apart = |key: &String| replicas(key).iter().all(|it| !replicas("ann").contains(it));
    let payer =
        (0..1000).map(|n| format!("payer{n}")).find(is_apart).expect("two shards are apart");
    cluster.invoke(&payer, Operation::Deposit { amount: 1 << 20 });
    cluster.await_calls();
    assert!(pays_ann(&mut cluster, &payer, SECOND));
    let leader = cluster.leader(&Cluster::account(&payer)).unwrap();
    (cluster, payer, leader)
}

/// Whether the client has a 200 in time.
fn pays_ann(cluster: &mut Cluster, payer: &str, within: Duration) -> bool {
    let key = cluster.invoke(payer, Operation::Transfer { to: "ann".into(), amount: 1 });
    cluster.run_until(within, |it| {
        matches!(it.answer(&key), Some(Answer::Committed { delivered: true, .. }))
    })
}

#[test]
fn a_transfer_takes_nine_hops_and_two_syncs() -> Result<(), Failure> {
    let (mut cluster, payer, _) = payer_apart_from_ann(0);
    let Plan { latency, sync, .. } = Plan::calm(0);
    cluster.run_for(SECOND);
    assert!(pays_ann(&mut cluster, &payer, 10 * latency + 2 * sync));
    cluster.audit()
}

#[test]
fn a_guess_that_is_never_proven_leaves_no_trace_and_holds_up_nobody() -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let (mut cluster, payer, cut_off) = payer_apart_from_ann(seed);
        let receiver = leader(&cluster);
        let others: Vec<_> = cluster.keepers().into_iter().filter(|it| *it != receiver).collect();
        cluster.block(&[cut_off], &others);
        assert!(!pays_ann(&mut cluster, &payer, 3 * MS));

        let key = cluster.invoke("ann", Operation::Deposit { amount: 10 });
        assert!(cluster.run_until(12 * MS, |it| it.answer(&key).is_some()), "ann is held up");
        assert_eq!(count(&cluster, "guesses are withdrawn"), 1);
        assert_eq!(balance(&mut cluster), Some(111));
        cluster.cut_power(cut_off);
        cluster.audit()
    })
}

#[test]
fn sends_go_round_a_broken_link_between_two_leaders_until_it_is_mended() -> Result<(), Failure> {
    let (mut cluster, payer, sender) = payer_apart_from_ann(0);
    let Plan { latency, sync, .. } = Plan::calm(0);
    let pair = [sender, leader(&cluster)];
    cluster.sever(pair);
    assert!(pays_ann(&mut cluster, &payer, 250 * MS));
    for _ in 0..100 {
        assert!(pays_ann(&mut cluster, &payer, 12 * latency + 2 * sync));
        cluster.run_for(100 * MS);
    }
    cluster.heal();
    cluster.run_for(SECOND);
    assert!(pays_ann(&mut cluster, &payer, 10 * latency + 2 * sync));
    cluster.audit()
}

#[test]
fn a_leader_that_may_be_deposed_does_not_say_that_a_send_is_still_queued() -> Result<(), Failure> {
    let (mut cluster, payer, sender) = payer_apart_from_ann(0);
    cluster.set_handler_paused("account/credit", true);
    cluster.run_for(SECOND);
    assert!(!pays_ann(&mut cluster, &payer, SECOND));
    cluster.await_calls();
    let (receiver, said) = (leader(&cluster), Rc::new(Cell::new(0)));
    let counted = said.clone();
    cluster.tamper(move |from, _, message| {
        let says_queued = from == receiver && message.to_string().contains(r#""Queued""#);
        counted.set(counted.get() + usize::from(says_queued));
    });
    cluster.repeat_last();
    cluster.await_calls();
    assert!(said.take() > 0);

    let others: Vec<_> = cluster.keepers().into_iter().filter(|it| *it != sender).collect();
    cluster.block(&[receiver], &others);
    cluster.repeat_last();
    cluster.run_for(SECOND);
    assert_eq!(said.get(), 0, "another leader may have run it");
    cluster.audit()
}

#[test]
fn a_leader_that_may_be_deposed_refuses_no_key_as_overload() -> Result<(), Failure> {
    let mut plan = Plan::calm(0);
    (plan.tuning.open_invocations, plan.tuning.waiting_calls) = (4, 0);
    let mut cluster = Cluster::start(plan);
    assert_eq!(deposit(&mut cluster, 1), Some(1));
    let is_any_refused_within = |cluster: &mut Cluster, span| {
        let earlier = cluster.history().calls.len();
        (0..10).for_each(|_| drop(cluster.invoke("ann", Operation::Deposit { amount: 1 })));
        cluster.run_for(span);
        cluster.history().calls[earlier..].iter().any(|call| call.answer == Answer::NotRun)
    };
    assert!(is_any_refused_within(&mut cluster, SECOND));
    cluster.block(&[leader(&cluster)], &cluster.keepers());
    assert!(!is_any_refused_within(&mut cluster, 50 * MS), "another leader may have run them");
    cluster.audit()
}

#[test]
fn a_send_that_diverges_with_no_fresh_crew_up_does_not_run_on_its_last_one() -> Result<(), Failure>
{
    let mut cluster = Cluster::start(Plan::calm(0));
    assert_eq!(deposit(&mut cluster, 100), Some(100));
    cluster.invoke("payer", Operation::Deposit { amount: 100 });
    cluster.await_calls();
    let workers = cluster.workers();
    workers[3..].iter().for_each(|worker| cluster.kill(*worker));
    cluster.run_for(20 * SECOND);
    cluster.set_handler_paused("account/credit", true);
    cluster.run_for(SECOND);
    assert!(!pays_ann(&mut cluster, "payer", SECOND));
    cluster.inject(workers[0], Fault { count: Some(1), ..Fault::always(FaultKind::WrongResult) });
    cluster.set_handler_paused("account/credit", false);
    assert!(cluster.run_until(SECOND, |it| count(it, "a send is parked") > 0));
    cluster.run_for(10 * SECOND);
    assert_eq!(balance(&mut cluster), Some(100), "it ran on the same machines");

    workers[3..].iter().for_each(|worker| cluster.restart(*worker));
    cluster.run_for(40 * SECOND);
    assert_eq!(balance(&mut cluster), Some(101));
    cluster.audit()
}

/// Ann's deposits and the credits to her are each answered within 20 ms, for this long.
fn assert_ann_is_served(cluster: &mut Cluster, span: Duration) {
    for _ in 0..span.as_millis() / 50 {
        let key = cluster.invoke("ann", Operation::Deposit { amount: 1 });
        assert!(pays_ann(cluster, "ann", 20 * MS));
        assert!(matches!(cluster.answer(&key), Some(Answer::Committed { .. })));
        cluster.run_for(50 * MS);
    }
}

#[test]
fn two_accounts_that_wait_for_a_silent_bank_hold_up_nobody_else() -> Result<(), Failure> {
    (0..SEEDS).try_for_each(serve_ann_beside_two_waiting_accounts)
}

fn serve_ann_beside_two_waiting_accounts(seed: u64) -> Result<(), Failure> {
    let mut plan = Plan::calm(seed);
    // The accounts must share a shard throughout. A split would part them, and has its own limit.
    plan.tuning.split.rate_with_idle_keepers = f64::INFINITY;
    // Each is sent as large a share of this as 9,000 credits are of the default.
    plan.tuning.open_invocations = 1024;
    let mut cluster = Cluster::start(plan);
    for account in ["ann", "bob", "cy", "payer"] {
        cluster.invoke(account, Operation::Deposit { amount: 1 << 20 });
    }
    cluster.await_calls();
    cluster.set_bank_paused(true);
    cluster.run_for(SECOND);
    for account in ["bob", "cy"] {
        cluster.invoke(account, Operation::PayoutNow { destination: "iban".into(), amount: 1 });
    }
    for _ in 0..60 {
        for to in ["bob", "cy"].repeat(10) {
            cluster.invoke("payer", Operation::Transfer { to: to.into(), amount: 1 });
        }
        assert_ann_is_served(&mut cluster, 50 * MS);
    }
    assert_ann_is_served(&mut cluster, 6 * SECOND);
    cluster.audit()
}

#[test]
fn sends_that_double_leave_room_for_clients_and_stop_when_paused() -> Result<(), Failure> {
    let mut plan = Plan::calm(0);
    (plan.shape.shards, plan.tuning.open_invocations) = (3, 256);
    let mut cluster = Cluster::start(plan);
    assert_eq!(deposit(&mut cluster, 1000), Some(1000));
    cluster.run_for(3 * SECOND);
    let elections = count(&cluster, "a leader takes office");
    let before = cluster.executions();
    cluster.spark();
    assert_ann_is_served(&mut cluster, SECOND);
    assert_ann_is_served(&mut cluster, SECOND);
    assert!(cluster.executions() - before > 3 * 1000, "they have not multiplied");

    cluster.set_handler_paused("sack/double", true);
    cluster.run_for(SECOND / 2);
    let before = cluster.executions();
    cluster.run_for(SECOND);
    assert_eq!(cluster.executions(), before);
    assert_ann_is_served(&mut cluster, SECOND);
    assert_eq!(count(&cluster, "a leader takes office"), elections);
    Ok(())
}

#[test]
fn large_bodies_are_refused_and_large_states_wait_their_turn() -> Result<(), Failure> {
    let mut cluster = Cluster::start(Plan::calm(0));
    assert_eq!(deposit(&mut cluster, 1000), Some(1000));
    // Of 16 MiB, 64 such bodies take nearly all.
    assert!((100..=136).contains(&cluster.pour_into_sacks(200, (256 << 10) - 2)));

    let size = (1 << 20) - 100;
    for sacks in [4, 8, 12, 16] {
        cluster.fill_sacks(sacks, sacks, size);
        cluster.run_for(SECOND / 4);
    }
    let before = cluster.executions();
    cluster.fill_sacks(64, 16, size);
    cluster.run_for(MS);
    assert!(cluster.executions() - before < 3 * 32, "they all run at once");
    assert_ann_is_served(&mut cluster, SECOND);
    assert!(cluster.executions() - before >= 3 * 64);
    cluster.audit()
}
