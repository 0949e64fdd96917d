//! Work that waits, multiplies or is large, and the other work of its shard.

use std::collections::BTreeSet;
use std::time::Duration;

use twinrun_check::{Answer, Operation};
use twinrun_sim::Cluster;

use crate::known_issues::{fund, funded};
use crate::{SECOND, count, deposit};

const STOPPED: &str = "sends multiply, and are stopped (see `twinrun status`)";
const SLOWED: &str = "sends multiply, and are slowed down (see `twinrun handler pause`)";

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

fn is_ann_served(cluster: &mut Cluster) -> bool {
    let key = cluster.invoke("ann", Operation::Deposit { amount: 1 });
    cluster.run_for(SECOND);
    matches!(cluster.answer(&key), Some(Answer::Committed { .. }))
}

fn does_a_timer_ring(cluster: &mut Cluster) -> bool {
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

fn refusals(cluster: &Cluster) -> usize {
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
    assert_eq!(count(&cluster, SLOWED), 0);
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

#[test]
fn timers_that_double_are_slowed() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 256);
    cluster.spark_timers();
    cluster.run_for(SECOND);
    let before = cluster.executions();
    cluster.run_for(SECOND / 2);
    let executions = cluster.executions() - before;
    assert!(executions < 7500, "nothing slows them: {executions} copies ran");
}

#[test]
fn timers_that_two_handlers_set_for_each_other_are_slowed_as_soon() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 256);
    cluster.start_on_sack(0, "ping", &());
    assert!(cluster.run_until(5 * SECOND, |it| count(it, SLOWED) > 0));
    let executions = cluster.executions();
    assert!(executions < 2000, "{executions} copies ran first");
}

#[test]
fn sends_that_double_are_slowed_though_they_gather_at_their_sender() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 4096);
    cluster.start_on_sack(0, "swell", &".".repeat(32 << 10));
    assert!(cluster.run_until(SECOND / 2, |it| count(it, SLOWED) > 0));
}

#[test]
fn sends_that_come_back_both_at_once_and_later_are_slowed() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 64);
    cluster.start_on_sack(0, "echo", &1);
    assert!(cluster.run_until(4 * SECOND, |it| count(it, SLOWED) > 0), "nothing slows them");
}

#[test]
fn sends_that_are_slowed_keep_to_a_pace_however_short_a_round_trip_is() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 1024);
    cluster.spark();
    assert!(cluster.run_until(5 * SECOND, |it| count(it, SLOWED) > 0));
    cluster.run_for(SECOND / 2);
    let before = cluster.executions();
    cluster.run_for(SECOND);
    let sends = (cluster.executions() - before) / 3;
    assert!((1..=700).contains(&sends), "{sends} ran");
}

fn stopped_handlers(cluster: &mut Cluster) -> Vec<String> {
    let lanes = cluster.lane_statuses().into_iter();
    let names = lanes.flat_map(|lane| lane.shards).flat_map(|shard| shard.stopped_handlers);
    Vec::from_iter(BTreeSet::from_iter(names.map(|name| name.to_string())))
}

/// Returns whether it came to a second in which no handler ran.
fn comes_to_rest(cluster: &mut Cluster, within_seconds: usize) -> bool {
    (0..within_seconds).any(|_| {
        let before = cluster.executions();
        cluster.run_for(SECOND);
        cluster.executions() == before
    })
}

fn assert_stays_at_rest(cluster: &mut Cluster) {
    let before = cluster.executions();
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.executions(), before, "the backlog grows again");
}

/// Each send that runs adds one to the backlog.
#[test]
fn sends_that_double_stop_at_a_bounded_backlog() {
    for (open, shards) in [(64, 1), (64, 3), (256, 1)] {
        let mut cluster =
            funded(|it| (it.tuning.open_invocations, it.shape.shards) = (open, shards));
        let before = cluster.executions();
        cluster.spark();
        assert!(comes_to_rest(&mut cluster, 20) && count(&cluster, SLOWED) > 0);
        assert_stays_at_rest(&mut cluster);
        let (sends, cap) =
            ((cluster.executions() - before) / 3, 16 * open as u64 * u64::from(shards));
        assert!(sends <= 2 * cap, "{sends} ran, with {open} open in {shards} shards");
    }
}

#[test]
fn sends_that_double_stop_growing() {
    type Start = fn(&mut Cluster);
    let starts: [(Start, &[&str]); 5] = [
        (Cluster::spark, &["sack/double"]),
        (Cluster::spark_timers, &["sack/rearm"]),
        (|it| it.start_on_sack(0, "echo", &1), &["sack/echo"]),
        (|it| it.start_on_sack(0, "swell", &".".repeat(4096)), &["sack/swell"]),
        (|it| it.start_on_sack(0, "ping", &()), &["sack/ping", "sack/pong"]),
    ];
    for ((start, culprits), shards) in starts.into_iter().flat_map(|it| [(it, 1), (it, 3)]) {
        let mut cluster = funded(|it| (it.tuning.open_invocations, it.shape.shards) = (64, shards));
        start(&mut cluster);
        assert!(comes_to_rest(&mut cluster, 20), "{culprits:?}: the backlog still grows");
        assert!(count(&cluster, SLOWED) > 0 && count(&cluster, STOPPED) > 0, "{culprits:?}");
        assert_stays_at_rest(&mut cluster);
        let stopped = stopped_handlers(&mut cluster);
        assert!(!stopped.is_empty() && stopped.iter().all(|it| culprits.contains(&it.as_str())));
        assert!(is_ann_served(&mut cluster) && does_a_timer_ring(&mut cluster), "{culprits:?}");
    }
}

#[test]
fn a_tree_of_sends_that_was_stopped_runs_whole_once_it_is_resumed_often_enough() {
    let mut cluster = funded(|plan| (plan.tuning.open_invocations, plan.shape.shards) = (64, 1));
    let (before, mut resumptions) = (cluster.executions(), 0);
    cluster.start_on_sack(0, "branch", &(1, 12));
    while comes_to_rest(&mut cluster, 60) && !stopped_handlers(&mut cluster).is_empty() {
        resumptions += 1;
        assert!(resumptions <= 2, "each lets twice as many wait");
        for is_paused in [true, false] {
            cluster.set_handler_paused("sack/branch", is_paused);
            cluster.run_for(SECOND / 2);
        }
    }
    assert!(resumptions > 0, "it was never stopped");
    assert!(cluster.executions() - before >= 3 * ((1 << 13) - 1), "some have not run");
    assert!(cluster.parked_sends().unwrap().is_empty());
    cluster.audit().unwrap();
}

#[test]
fn a_new_leader_stops_sends_that_had_multiplied_up_to_the_cap() {
    let mut cluster = funded(|plan| (plan.tuning.open_invocations, plan.shape.shards) = (64, 1));
    cluster.spark();
    assert!(comes_to_rest(&mut cluster, 20));
    cluster.kill(cluster.leader(&"sack/1".parse().unwrap()).unwrap());
    let before = cluster.executions();
    cluster.run_for(5 * SECOND);
    assert_eq!(stopped_handlers(&mut cluster), ["sack/double"]);
    let sends = (cluster.executions() - before) / 3;
    assert!(sends < 512, "{sends} more ran");
}

/// Neither shard runs both handlers, so each sees only a batch.
#[test]
#[should_panic(expected = "the backlog still grows")]
fn known_issue_sends_that_double_between_two_entities_of_different_shards_stop_growing() {
    let mut cluster = funded(|plan| (plan.tuning.open_invocations, plan.shape.shards) = (16, 3));
    let view = cluster.views().next().unwrap().clone();
    let shard_of = |sack: usize| view.shard_of(&format!("sack/s{sack}").parse().unwrap());
    let other = (1..).find(|it| shard_of(*it) != shard_of(0)).unwrap();
    cluster.start_on_sack(0, "serve", &format!("s{other}"));
    assert!(cluster.run_until(5 * SECOND, |it| count(it, SLOWED) > 0));
    assert!(comes_to_rest(&mut cluster, 5), "the backlog still grows");
}

/// The cap is 256 here.
fn expect_a_stop_of(handler: &str) {
    let mut cluster = funded(|plan| (plan.tuning.open_invocations, plan.shape.shards) = (16, 1));
    let before = cluster.executions();
    cluster.start_on_sack(0, handler, &());
    let has_stopped = comes_to_rest(&mut cluster, 5) && count(&cluster, STOPPED) > 0;
    assert!(cluster.executions() - before > 3 * 256, "too few ran");
    assert!(has_stopped, "nothing stops them");
}

#[test]
fn sends_that_double_by_way_of_postings_are_stopped() {
    expect_a_stop_of("post_twice");
}

#[test]
fn sends_that_double_by_way_of_atomic_calls_are_stopped() {
    expect_a_stop_of("call_twin");
}

#[test]
fn sends_that_double_by_way_of_outcomes_are_stopped() {
    expect_a_stop_of("pay_twice");
}

#[test]
fn a_batch_of_payouts_whose_outcomes_report_back_is_never_stopped() {
    for (shards, pause) in [(1, 0), (1, 5), (3, 0), (3, 5)] {
        let mut cluster = funded(|it| (it.tuning.open_invocations, it.shape.shards) = (16, shards));
        let before = cluster.executions();
        cluster.start_on_sack(0, "settle_all", &1000);
        cluster.run_for(SECOND / 2);
        cluster.set_bank_paused(pause > 0);
        cluster.run_for(pause * SECOND);
        cluster.set_bank_paused(false);
        cluster.run_for(SECOND);
        assert!(comes_to_rest(&mut cluster, 300));
        assert_eq!(count(&cluster, STOPPED), 0, "{shards} shards, paused for {pause} s");
        assert!(cluster.executions() - before >= 3 * 5000, "some have not run");
    }
}

/// The cap is 256 here.
#[test]
#[should_panic(expected = "its timers still gather")]
fn known_issue_a_handler_that_sends_to_itself_both_at_once_and_far_ahead_is_stopped() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 16);
    let before = cluster.executions();
    cluster.start_on_sack(0, "hoard", &());
    let has_stopped = comes_to_rest(&mut cluster, 5);
    assert!(cluster.executions() - before > 3 * 256);
    assert!(has_stopped, "its timers still gather");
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

/// The cap is 65,536 here, or 516 of these sends. A leader that did not weigh those that it
/// inherits would let a whole cap more through.
#[test]
fn a_new_leader_stops_large_sends_that_had_multiplied_up_to_the_cap() {
    let mut cluster = funded(|plan| (plan.tuning.open_invocations, plan.shape.shards) = (4096, 1));
    cluster.start_on_sack(0, "swell", &".".repeat(65_000));
    assert!(comes_to_rest(&mut cluster, 20));
    let leader = cluster.leader(&"sack/1".parse().unwrap());
    cluster.kill(leader.unwrap());
    let before = cluster.executions();
    cluster.run_for(5 * SECOND);
    assert_eq!(stopped_handlers(&mut cluster), ["sack/swell"]);
    let sends = (cluster.executions() - before) / 3;
    assert!(sends < 516, "{sends} more ran");
}

#[test]
fn a_batch_far_beyond_the_cap_is_never_stopped() {
    let mut cluster = funded(|plan| (plan.tuning.open_invocations, plan.shape.shards) = (16, 1));
    cluster.start_on_sack(0, "charge_all", &1000);
    assert!(comes_to_rest(&mut cluster, 120));
    assert_eq!(count(&cluster, STOPPED), 0);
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
fn a_batch_is_not_slowed_for_paying_another_types_handler_of_the_same_name() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 64);
    cluster.start_on_sack(0, "charge_all", &300);
    cluster.run_for(3 * SECOND);
    assert_eq!(count(&cluster, SLOWED), 0);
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
