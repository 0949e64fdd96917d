//! Each test asserts a promise that the system breaks today, and is expected to fail at that
//! assertion. The README lists them as known issues.

use twinrun_check::Operation;
use twinrun_sim::{Cluster, Plan};

use crate::rooms::does_a_timer_ring;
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
#[should_panic(expected = "the timer waits")]
fn sends_that_wait_in_their_turns_hold_up_no_timer() {
    let mut cluster = funded(|plan| plan.tuning.open_invocations = 64);
    cluster.start_on_sack(0, "lull", &20);
    cluster.run_for(SECOND);
    assert!(does_a_timer_ring(&mut cluster), "the timer waits");
}
