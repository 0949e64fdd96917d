//! Work that waits or is large, and the other work of its shard.

use std::time::Duration;

use twinrun_check::{Answer, Operation};
use twinrun_sim::Cluster;

use crate::known_issues::{fund, funded};
use crate::{SECOND, deposit};

/// The shard has room for 64 calls, and the bank is paused.
fn with_payers(count: usize) -> (Cluster, Vec<String>) {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 64);
    let payers = fund(&mut cluster, count);
    cluster.set_bank_paused(true);
    cluster.run_for(SECOND);
    (cluster, payers)
}

fn hold(cluster: &mut Cluster, payer: &str) {
    cluster.invoke(payer, Operation::PayoutNow { destination: "iban".into(), amount: 1 });
    cluster.run_for(SECOND / 50);
}

fn queue_deposits(cluster: &mut Cluster, account: &str, count: usize) {
    (0..count).for_each(|_| drop(cluster.invoke(account, Operation::Deposit { amount: 1 })));
    cluster.run_for(SECOND);
}

pub fn is_ann_served(cluster: &mut Cluster) -> bool {
    let key = cluster.invoke("ann", Operation::Deposit { amount: 1 });
    cluster.run_for(SECOND);
    matches!(cluster.answer(&key), Some(Answer::Committed { .. }))
}

pub fn does_a_timer_ring(cluster: &mut Cluster) -> bool {
    cluster.set_timers(1, SECOND / 5);
    cluster.run_for(SECOND / 10);
    let before = cluster.executions();
    cluster.run_for(SECOND / 2);
    cluster.executions() > before
}

#[test]
fn inline_payouts_that_wait_for_the_bank_leave_room_for_other_calls() {
    let (mut cluster, payers) = with_payers(80);
    payers.iter().for_each(|payer| hold(&mut cluster, payer));
    assert!(is_ann_served(&mut cluster), "ann is refused");
    assert!(refusals(&cluster) > 0, "they have no limit of their own");
}

pub fn refusals(cluster: &Cluster) -> usize {
    cluster.history().calls.iter().filter(|call| call.answer == Answer::NotRun).count()
}

#[test]
fn a_burst_far_beyond_the_limit_waits_and_only_a_lasting_flood_is_refused() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 2);
    let payers = fund(&mut cluster, 20);
    let flood = |cluster: &mut Cluster, rounds| {
        for _ in 0..rounds {
            payers.iter().for_each(|it| drop(cluster.invoke(it, Operation::Deposit { amount: 1 })));
            cluster.run_for(SECOND / 200);
        }
    };
    flood(&mut cluster, 4);
    cluster.await_calls();
    assert_eq!(refusals(&cluster), 0);
    flood(&mut cluster, 160);
    assert!(refusals(&cluster) > 0, "the flood is let in");
    let key = cluster.invoke("ann", Operation::Transfer { to: "payer0".into(), amount: 1 });
    flood(&mut cluster, 6);
    assert!(
        matches!(cluster.answer(&key), Some(Answer::Committed { .. })),
        "another handler waits"
    );
}

#[test]
fn a_line_that_stands_for_under_400_ms_refuses_no_call() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 2);
    cluster.workers().into_iter().for_each(|worker| cluster.pause(worker));
    for _ in 0..78 {
        cluster.invoke("ann", Operation::Deposit { amount: 1 });
        cluster.run_for(SECOND / 200);
    }
    cluster.workers().into_iter().for_each(|worker| cluster.resume(worker));
    cluster.await_calls();
    assert_eq!(refusals(&cluster), 0);
}

#[test]
fn a_debit_is_refused_only_while_its_own_receiver_is_far_behind() {
    let (mut cluster, payers) = with_payers(2);
    hold(&mut cluster, &payers[0]);
    let pay = |cluster: &mut Cluster, payee: usize, count| {
        let before = refusals(cluster);
        let transfer = || Operation::Transfer { to: payers[payee].as_str().into(), amount: 1 };
        (0..count).for_each(|_| drop(cluster.invoke("ann", transfer())));
        cluster.run_for(SECOND * 3 / 2);
        refusals(cluster) - before
    };
    assert_eq!(pay(&mut cluster, 0, 100), 0);
    assert_eq!(pay(&mut cluster, 1, 5), 0);
    assert!(pay(&mut cluster, 0, 5) >= 5, "the backlog grows");
    cluster.set_bank_paused(false);
    cluster.run_for(10 * SECOND);
    assert_eq!(pay(&mut cluster, 0, 5), 0);
    cluster.audit().unwrap();
}

/// A portion has 16 holds here.
#[test]
fn a_new_leader_takes_over_more_holds_than_it_reads_at_a_time() {
    let (mut cluster, payers) = with_payers(40);
    payers.iter().for_each(|payer| hold(&mut cluster, payer));
    let leader = cluster.leader(&"account/ann".parse().unwrap()).unwrap();
    cluster.kill(leader);
    cluster.run_for(2 * SECOND);
    assert!(is_ann_served(&mut cluster), "no leader takes office");
    cluster.restart(leader);
    cluster.set_bank_paused(false);
    cluster.audit().unwrap();
}

#[test]
fn any_number_of_held_accounts_leave_room_for_other_calls() {
    let (mut cluster, payers) = with_payers(12);
    for payer in &payers {
        hold(&mut cluster, payer);
        queue_deposits(&mut cluster, payer, 40);
    }
    assert!(is_ann_served(&mut cluster), "ann is refused");
    cluster.audit().unwrap();
}

#[test]
fn calls_that_wait_for_a_held_account_stop_no_timer() {
    let (mut cluster, payers) = with_payers(1);
    hold(&mut cluster, &payers[0]);
    queue_deposits(&mut cluster, &payers[0], 40);
    assert!(does_a_timer_ring(&mut cluster));
}

#[test]
fn large_calls_that_wait_for_one_entity_leave_room_for_others() {
    let mut cluster = funded(|plan| plan.tuning.open_bytes = 100_000);
    cluster.start_on_sack(0, "doze", &20);
    cluster.run_for(SECOND / 10);
    for _ in 0..3 {
        (0..20).for_each(|_| cluster.start_on_sack(0, "pour", &".".repeat(10_000)));
        cluster.run_for(SECOND);
    }
    assert!(cluster.is_served_on_sack(1, "pour", &".".repeat(20_000), SECOND));
}

#[test]
fn slow_handlers_on_large_states_hold_up_no_other_large_state() {
    let mut cluster = funded(|_| {});
    cluster.fill_sacks(4, 4, 900_000);
    cluster.run_for(SECOND);
    (0..3).for_each(|sack| cluster.start_on_sack(sack, "doze", &20));
    cluster.run_for(SECOND / 10);
    assert!(cluster.is_served_on_sack(3, "fill", &1, SECOND));
}

#[test]
fn sends_with_slow_preludes_hold_up_no_timer_and_all_run_in_the_end() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 64);
    cluster.start_on_sack(0, "scatter", &20);
    cluster.run_for(SECOND);
    assert!(does_a_timer_ring(&mut cluster));
    cluster.audit().unwrap();
}

#[test]
fn sends_that_wait_in_their_turns_hold_up_no_timer() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 64);
    cluster.start_on_sack(0, "lull", &20);
    cluster.run_for(SECOND);
    assert!(does_a_timer_ring(&mut cluster), "the timer waits");
}

#[test]
fn sends_that_wait_in_their_turns_run_a_few_at_a_time_and_all_in_the_end() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 64);
    let before = cluster.executions();
    cluster.start_on_sack(0, "lull", &20);
    cluster.run_for(10 * SECOND);
    assert!(cluster.executions() - before <= 3 * 9, "they have no limit of their own");
    cluster.run_for(100 * SECOND);
    assert!(cluster.executions() - before >= 3 * 21, "some have not run");
    cluster.audit().unwrap();
}

#[test]
fn a_batch_of_timers_that_each_pay_two_others_is_not_slowed() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 64);
    cluster.start_on_sack(0, "bill_all", &300);
    cluster.run_for(SECOND / 2);
    cluster.start_on_sack(0, "fill_soon", &1);
    cluster.run_for(3 * SECOND);
    assert!(cluster.is_served_on_sack(1, "require_sand", &(), SECOND), "the timer waits");
}

/// Four at a time, the batch's waits add up to 5 s.
#[test]
fn a_huge_batch_of_timers_with_two_sends_each_holds_up_no_other_timer() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 64);
    cluster.start_on_sack(0, "fill_soon", &0);
    cluster.run_for(SECOND);
    assert!(cluster.is_served_on_sack(0, "require_sand", &(), SECOND));
    cluster.start_on_sack(0, "bill_all", &1000);
    cluster.run_for(SECOND / 2);
    cluster.start_on_sack(0, "fill_soon", &1);
    cluster.run_for(10 * SECOND);
    assert!(cluster.is_served_on_sack(1, "require_sand", &(), SECOND), "the timer waits");
}

/// Returns whether it came to a second in which no handler ran.
pub fn comes_to_rest(cluster: &mut Cluster, within_seconds: usize) -> bool {
    (0..within_seconds).any(|_| {
        let before = cluster.executions();
        cluster.run_for(SECOND);
        cluster.executions() == before
    })
}

/// The first send is put off for 100 ms, as by a lookup that fails.
#[test]
#[should_panic(expected = "a later send has passed it")]
fn known_issue_a_send_that_is_only_put_off_keeps_its_place() {
    let mut cluster = funded(|_| {});
    cluster.start_on_sack(1, "fill_late_and_empty", &());
    cluster.run_for(2 * SECOND);
    assert!(cluster.parked_sends().unwrap().is_empty());
    let has_sand = cluster.is_served_on_sack(0, "require_sand", &(), SECOND);
    assert!(!has_sand, "a later send has passed it");
}

#[test]
fn a_call_that_is_sent_once_and_refused_is_counted_once() {
    let mut cluster = funded(|_| {});
    assert!(!cluster.is_served_on_sack(0, "fill", &"no number", SECOND));
    cluster.run_for(3 * SECOND);
    assert_eq!(cluster.lane_statuses().iter().map(|it| it.counters.refused).sum::<u64>(), 1);
}

#[test]
fn a_burst_of_large_new_states_holds_up_no_other_account() {
    let mut cluster = funded(|_| {});
    cluster.fill_sacks(200, 200, (1 << 20) - 100);
    let mut longest = Duration::ZERO;
    for _ in 0..20 {
        let began = cluster.tally().elapsed;
        deposit(&mut cluster, 1);
        longest = longest.max(cluster.tally().elapsed - began);
        cluster.run_for(SECOND / 100);
    }
    assert!(longest < SECOND / 2, "ann waits for {longest:?}");
}

#[test]
fn a_flood_of_large_queries_holds_up_no_call_even_to_their_own_entities() {
    let mut cluster = funded(|plan| plan.shape.shards = 1);
    let before = cluster.executions();
    cluster.sift_sacks(600, 200, 200_000);
    cluster.run_for(SECOND / 100);
    let began = cluster.tally().elapsed;
    assert!(cluster.is_served_on_sack(199, "fill", &1, 10 * SECOND));
    let (waited, ran) = (cluster.tally().elapsed - began, (cluster.executions() - before) / 3);
    assert!(ran < 100, "it waits for {waited:?}, behind {ran} queries");
    assert!(comes_to_rest(&mut cluster, 20));
    assert!(cluster.executions() - before >= 3 * 600, "some have not run");
}

#[test]
fn a_send_that_overruns_its_minute_frees_its_entity_whatever_ran_before_it() {
    for earlier in [0, 1] {
        let mut cluster = funded(|_| {});
        cluster.start_on_sack(1, "overrun", &earlier);
        cluster.run_for(90 * SECOND);
        let is_free = cluster.is_served_on_sack(0, "fill", &3, SECOND);
        assert!(is_free, "it still holds its entity behind {earlier} other send");
    }
}

#[test]
fn a_send_that_overruns_its_minute_behind_another_goes_before_the_calls_that_came_meanwhile() {
    let mut cluster = funded(|_| {});
    cluster.start_on_sack(1, "overrun", &1);
    cluster.run_for(55 * SECOND);
    cluster.start_on_sack(0, "fill", &3);
    cluster.run_for(15 * SECOND);
    assert!(cluster.is_served_on_sack(0, "fill", &4, SECOND), "it holds its entity again");
}

/// The prelude takes 3 s.
#[test]
fn a_slow_send_behind_one_that_needs_a_prelude_holds_its_entity_only_once() {
    let mut cluster = funded(|_| {});
    cluster.start_on_sack(1, "ponder_and_doze", &20);
    cluster.run_for(25 * SECOND);
    assert!(cluster.is_served_on_sack(0, "require_sand", &(), SECOND), "it runs a second time");
}

#[test]
fn a_paused_send_whose_prelude_was_lost_can_be_discarded() {
    let mut cluster = funded(|_| {});
    cluster.start_on_sack(0, "scatter", &2);
    cluster.run_for(SECOND);
    cluster.set_handler_paused("sack/ponder", true);
    cluster.run_for(SECOND / 2);
    for worker in cluster.workers() {
        cluster.kill(worker);
        cluster.restart(worker);
    }
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.discard_parked_sends(), 2);

    cluster.set_handler_paused("sack/ponder", false);
    let before = cluster.executions();
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.executions(), before, "a discarded send runs");
    cluster.start_on_sack(0, "scatter", &2);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.executions() - before, 3 * 3, "later sends do not run");
    cluster.audit().unwrap();
}
