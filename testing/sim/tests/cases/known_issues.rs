//! Each test asserts a promise that the system breaks today, and is expected to fail at that
//! assertion. The README lists them as known issues.

use std::time::Duration;

use twinrun_check::{Answer, Operation};
use twinrun_sim::{Cluster, Plan};

use crate::{SECOND, balance, deposit};

/// Nothing splits, and ann holds 1,000.
pub fn funded(adjust: impl FnOnce(&mut Plan)) -> Cluster {
    let mut plan = Plan::calm(0);
    plan.tuning.split.rate_with_idle_keepers = f64::INFINITY;
    adjust(&mut plan);
    let mut cluster = Cluster::start(plan);
    assert_eq!(deposit(&mut cluster, 1000), Some(1000));
    cluster.run_for(3 * SECOND);
    cluster
}

pub fn fund(cluster: &mut Cluster, count: usize) -> Vec<String> {
    let accounts: Vec<_> = (0..count).map(|nth| format!("payer{nth}")).collect();
    for account in &accounts {
        cluster.invoke(account, Operation::Deposit { amount: 100 });
        cluster.await_calls();
    }
    accounts
}

#[test]
#[should_panic(expected = "ann is refused")]
fn inline_payouts_that_wait_for_the_bank_leave_room_for_other_calls() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 64);
    let payers = fund(&mut cluster, 80);
    cluster.set_bank_paused(true);
    cluster.run_for(SECOND);
    for payer in &payers {
        cluster.invoke(payer, Operation::PayoutNow { destination: "iban".into(), amount: 1 });
        cluster.run_for(SECOND / 50);
    }
    let key = cluster.invoke("ann", Operation::Deposit { amount: 1 });
    cluster.run_for(SECOND);
    let is_served = matches!(cluster.answer(&key), Some(Answer::Committed { .. }));
    assert!(is_served, "ann is refused");
}

#[test]
#[should_panic(expected = "the shard has stopped")]
fn a_keeper_may_restart_just_after_another_has_died() {
    let mut cluster = funded(|_| {});
    let keepers = cluster.keepers();
    cluster.kill(keepers[1]);
    cluster.run_for(SECOND / 5);
    cluster.kill(keepers[2]);
    cluster.restart(keepers[2]);
    cluster.run_for(15 * SECOND);
    assert_eq!(balance(&mut cluster), Some(1000), "the shard has stopped");
}

#[test]
#[should_panic(expected = "nothing slows them")]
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
#[should_panic(expected = "ann waits")]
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
