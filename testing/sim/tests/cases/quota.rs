//! The quota of stored sends: it stops whatever multiplies, and no batch.

use std::collections::BTreeSet;
use std::time::Duration;

use twinrun_check::{Answer, Operation};
use twinrun_client::calls::Patience;
use twinrun_proto::admin::EffectState;
use twinrun_sim::Cluster;

use crate::SECOND;
use crate::known_issues::{fund, funded};
use crate::rooms::{comes_to_rest, does_a_timer_ring, is_ann_served, refusals};

const SEND_BYTES: u64 = 512;
/// How many small sends fill the quota here.
const QUOTA: u64 = 512;

fn with_quota(shards: u16) -> Cluster {
    let mut cluster = funded(|it| (it.tuning.open_invocations, it.shape.shards) = (64, shards));
    cluster.set_send_quota(QUOTA * SEND_BYTES);
    cluster
}

fn over_quota(cluster: &mut Cluster) -> Vec<String> {
    let lanes = cluster.lane_statuses().into_iter();
    let names = lanes.flat_map(|lane| lane.shards).flat_map(|shard| shard.over_quota);
    Vec::from_iter(BTreeSet::from_iter(names.map(|name| name.to_string())))
}

/// How many turns have committed.
fn commits(cluster: &mut Cluster) -> u64 {
    cluster.lane_statuses().iter().map(|lane| lane.counters.committed).sum()
}

/// It must stop for good, be named, and leave the shard's other work alone.
fn expect_a_stop(cluster: &mut Cluster, culprits: &[&str]) {
    assert!(comes_to_rest(cluster, 20), "{culprits:?}: the backlog still grows");
    let before = cluster.executions();
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.executions(), before, "{culprits:?}: the backlog grows again");
    let named = over_quota(cluster);
    assert!(!named.is_empty(), "{culprits:?}: nothing is named");
    assert!(named.iter().all(|it| culprits.contains(&it.as_str())), "{named:?} are named");
    assert!(is_ann_served(cluster) && does_a_timer_ring(cluster), "{culprits:?}");
    assert_eq!(refusals(cluster), 0);
}

/// Each send that commits adds one to the backlog.
#[test]
fn sends_that_double_stop_at_the_quota() {
    for shards in [1, 3] {
        let mut cluster = with_quota(shards);
        let before = commits(&mut cluster);
        cluster.spark();
        assert!(comes_to_rest(&mut cluster, 20));
        let sends = commits(&mut cluster) - before;
        assert!(
            (QUOTA / 4..=QUOTA * u64::from(shards)).contains(&sends),
            "{sends} in {shards} shards"
        );
    }
}

#[test]
fn whatever_doubles_is_stopped() {
    type Start = fn(&mut Cluster);
    let starts: [(Start, &[&str]); 9] = [
        (Cluster::spark, &["sack/double"]),
        (Cluster::spark_timers, &["sack/rearm"]),
        (|it| it.start_on_sack(0, "echo", &1), &["sack/echo"]),
        (|it| it.start_on_sack(0, "swell", &".".repeat(4096)), &["sack/swell"]),
        (|it| it.start_on_sack(0, "ping", &()), &["sack/ping", "sack/pong"]),
        (|it| it.start_on_sack(0, "post_twice", &()), &["sack/post_twice", "sack/send_back"]),
        (|it| it.start_on_sack(0, "serve", &"s0"), &["sack/serve", "sack/volley"]),
        (|it| it.start_on_sack(0, "call_twin", &()), &["sack/call_twin"]),
        (|it| it.start_on_sack(0, "pay_twice", &()), &["sack/pay_twice", "service bank"]),
    ];
    for ((start, culprits), shards) in starts.into_iter().flat_map(|it| [(it, 1), (it, 3)]) {
        let mut cluster = with_quota(shards);
        start(&mut cluster);
        expect_a_stop(&mut cluster, culprits);
    }
}

/// Neither shard runs both handlers.
#[test]
fn sends_that_double_between_two_entities_of_different_shards_are_stopped() {
    let mut cluster = with_quota(3);
    let view = cluster.views().next().unwrap().clone();
    let shard_of = |sack: usize| view.shard_of(&format!("sack/s{sack}").parse().unwrap());
    let other = (1..).find(|it| shard_of(*it) != shard_of(0)).unwrap();
    cluster.start_on_sack(0, "serve", &format!("s{other}"));
    expect_a_stop(&mut cluster, &["sack/serve", "sack/volley"]);
}

/// The timers are an hour ahead, and wait on the disk if that is distant.
fn expect_hoarding_to_stop(distant_delay: Duration) {
    let mut cluster = funded(|plan| plan.tuning.distant_delay = distant_delay);
    cluster.set_send_quota(QUOTA * SEND_BYTES);
    let before = commits(&mut cluster);
    cluster.start_on_sack(0, "hoard", &());
    let has_stopped = comes_to_rest(&mut cluster, 5);
    assert!(commits(&mut cluster) - before > QUOTA / 4, "too few ran");
    assert!(has_stopped, "its timers still gather");
}

#[test]
fn timers_that_gather_in_memory_are_stopped() {
    expect_hoarding_to_stop(7200 * SECOND);
}

#[test]
#[should_panic(expected = "its timers still gather")]
fn known_issue_a_handler_that_sends_to_itself_both_at_once_and_far_ahead_is_stopped() {
    expect_hoarding_to_stop(60 * SECOND);
}

#[test]
fn a_tree_of_sends_that_was_stopped_runs_whole_under_a_larger_quota() {
    let mut cluster = with_quota(1);
    let before = commits(&mut cluster);
    cluster.start_on_sack(0, "branch", &(1, 11));
    expect_a_stop(&mut cluster, &["sack/branch"]);
    cluster.set_send_quota(16 * QUOTA * SEND_BYTES);
    assert!(comes_to_rest(&mut cluster, 60) && over_quota(&mut cluster).is_empty());
    assert!(commits(&mut cluster) - before >= (1 << 12) - 1, "some have not run");
    assert!(cluster.parked_sends().unwrap().is_empty());
    cluster.audit().unwrap();
}

#[test]
fn a_new_leader_lets_no_more_through() {
    for (handler, sand) in [("swell", 1), ("swell", 20_000)] {
        let mut cluster = with_quota(1);
        cluster.start_on_sack(0, handler, &".".repeat(sand));
        assert!(comes_to_rest(&mut cluster, 20));
        let leader = cluster.leader(&"sack/1".parse().unwrap()).unwrap();
        cluster.kill(leader);
        let before = commits(&mut cluster);
        cluster.run_for(5 * SECOND);
        assert_eq!(over_quota(&mut cluster), ["sack/swell"]);
        assert_eq!(commits(&mut cluster), before);
    }
}

#[test]
fn a_batch_far_beyond_the_quota_runs_whole() {
    for (batch, turns) in [("charge_all", 2000), ("bill_all", 3000)] {
        for shards in [1, 3] {
            let mut cluster = with_quota(shards);
            let before = commits(&mut cluster);
            cluster.start_on_sack(0, batch, &1000);
            assert!(comes_to_rest(&mut cluster, 120));
            assert!(over_quota(&mut cluster).is_empty(), "{batch} in {shards} shards");
            assert!(commits(&mut cluster) - before > turns, "{batch} in {shards} shards");
        }
    }
}

#[test]
fn a_batch_of_payouts_whose_outcomes_report_back_runs_whole() {
    for (shards, pause) in [(1, 0), (1, 5), (3, 0), (3, 5)] {
        let mut cluster = with_quota(shards);
        let before = commits(&mut cluster);
        cluster.start_on_sack(0, "settle_all", &1000);
        cluster.run_for(SECOND / 2);
        cluster.set_bank_paused(pause > 0);
        cluster.run_for(pause * SECOND);
        cluster.set_bank_paused(false);
        cluster.run_for(SECOND);
        assert!(comes_to_rest(&mut cluster, 300));
        assert!(over_quota(&mut cluster).is_empty(), "{shards} shards, paused for {pause} s");
        assert!(commits(&mut cluster) - before >= 5000, "some have not run");
    }
}

/// Each payee's own backlog stays far too small to get a debit refused.
#[test]
fn a_call_is_refused_only_while_it_would_add_to_a_full_handler() {
    let mut cluster = funded(|plan| plan.shape.shards = 3);
    let payees = fund(&mut cluster, 20);
    cluster.set_send_quota(64 << 10);
    cluster.set_handler_paused("account/credit", true);
    cluster.run_for(SECOND);
    let pay = |cluster: &mut Cluster, rounds| {
        let mut keys = Vec::new();
        for to in payees.iter().cycle().take(rounds * payees.len()) {
            keys.push(
                cluster.invoke("ann", Operation::Transfer { to: to.as_str().into(), amount: 1 }),
            );
            cluster.run_for(SECOND / 200);
        }
        cluster.run_for(SECOND);
        keys
    };
    pay(&mut cluster, 5);
    assert_eq!(refusals(&cluster), 0);
    pay(&mut cluster, 40);
    assert!(refusals(&cluster) > 0, "the backlog grows");
    assert_eq!(over_quota(&mut cluster), ["account/credit"]);
    assert!(is_ann_served(&mut cluster), "a call that stores nothing is refused");

    cluster.set_handler_paused("account/credit", false);
    cluster.run_for(5 * SECOND);
    let keys = pay(&mut cluster, 1);
    assert!(keys.iter().all(|key| matches!(cluster.answer(key), Some(Answer::Committed { .. }))));
    cluster.audit().unwrap();
}

#[test]
fn an_outcome_passes_its_entitys_sends_that_wait_for_the_quota() {
    let mut cluster = with_quota(1);
    cluster.set_bank_paused(true);
    cluster.run_for(SECOND);
    cluster.start_on_sack(0, "pay_and_breed", &());
    expect_a_stop(&mut cluster, &["sack/breed"]);
    let before = commits(&mut cluster);
    cluster.set_bank_paused(false);
    cluster.run_for(5 * SECOND);
    assert_eq!(commits(&mut cluster), before + 1);
}

/// Their rows stay, in case the service answers after all.
#[test]
fn effects_that_an_operator_has_settled_fill_no_quota() {
    let (mut cluster, payouts) = (with_quota(1), 64);
    cluster.set_bank_paused(true);
    cluster.run_for(SECOND);
    cluster.start_on_sack(0, "settle_all", &(payouts / 2));
    cluster.run_for(SECOND);
    let effects = cluster.effects(EffectState::Pending).unwrap();
    assert_eq!(effects.len() as u64, payouts);
    for effect in effects {
        cluster.withhold_effect(effect.key);
        assert!(cluster.settle(Patience::default(), &effect, true));
    }
    cluster.set_bank_paused(false);
    cluster.set_send_quota(2 * payouts * SEND_BYTES);
    assert!(comes_to_rest(&mut cluster, 20));
    let before = commits(&mut cluster);
    cluster.start_on_sack(0, "settle_all", &1);
    cluster.run_for(2 * SECOND);
    assert!(over_quota(&mut cluster).is_empty(), "a payout waits for those that are settled");
    assert_eq!(commits(&mut cluster) - before, 6);
}

/// No call is refused for its effects, so an outage can gather any number of them.
#[test]
fn an_outcome_may_issue_an_effect_in_place_of_its_own() {
    let (mut cluster, calls, payouts) = (with_quota(1), 48, 8);
    cluster.set_send_quota(calls * payouts * SEND_BYTES / 3);
    cluster.set_bank_paused(true);
    cluster.run_for(SECOND);
    for sack in 0..calls as usize {
        assert!(cluster.is_served_on_sack(sack, "pay_in_turn", &payouts, SECOND));
    }
    let before = commits(&mut cluster);
    cluster.set_bank_paused(false);
    cluster.run_for(10 * SECOND);
    assert_eq!(commits(&mut cluster) - before, 2 * calls * payouts);
}

#[test]
fn an_atomic_call_is_not_refused_for_the_states_that_it_borrows() {
    let mut cluster = with_quota(1);
    assert!(cluster.is_served_on_sack(1, "fill", &(QUOTA * SEND_BYTES), SECOND));
    cluster.run_for(SECOND);
    assert!(cluster.is_served_on_sack(0, "call_and_send", &"s1", 5 * SECOND));
}

/// Each line is that of a sack's sends to itself. All are stored before the first of them runs.
fn expect_lines_to_run_whole(lines: &[&[(&str, u64)]], turns: u64) {
    for shards in [1, 3] {
        let mut cluster = with_quota(shards);
        let pause = |cluster: &mut Cluster, is_paused| {
            for name in ["sack/pour_on", "sack/fill_up"] {
                cluster.set_handler_paused(name, is_paused);
            }
            cluster.run_for(SECOND);
        };
        pause(&mut cluster, true);
        for (sack, line) in lines.iter().enumerate() {
            assert!(cluster.is_served_on_sack(sack, "line_up_soon", line, SECOND));
        }
        cluster.run_for(SECOND);
        let before = commits(&mut cluster);
        pause(&mut cluster, false);
        assert!(comes_to_rest(&mut cluster, 20));
        assert!(over_quota(&mut cluster).is_empty(), "a line has stopped in {shards} shards");
        assert_eq!(commits(&mut cluster) - before, turns);
    }
}

#[test]
fn a_send_does_not_wait_for_the_sends_behind_it() {
    expect_lines_to_run_whole(&[&[("pour_on", 1), ("pour", QUOTA * 3 / 4)]], 3 + QUOTA * 3 / 4);
}

#[test]
fn a_batch_does_not_wait_for_the_sends_that_it_puts_behind_itself() {
    expect_lines_to_run_whole(&[&[("pour_on", QUOTA * 3 / 4)]], 3 * QUOTA * 3 / 4);
}

#[test]
fn two_sends_do_not_wait_for_the_sends_behind_each_other() {
    let many = QUOTA * 3 / 4;
    let lines: [&[_]; 2] = [&[("pour_on", 1), ("fill", many)], &[("fill_up", 1), ("pour", many)]];
    expect_lines_to_run_whole(&lines, 2 * (3 + many));
}

/// In order, it can only end by storing ten times the quota.
#[test]
#[should_panic(expected = "a line has stopped")]
fn known_issue_a_batch_that_puts_over_twice_the_quota_behind_itself_runs_whole() {
    expect_lines_to_run_whole(&[&[("pour_on_tenfold", QUOTA)]], 11 * QUOTA);
}
