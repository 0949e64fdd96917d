//! Remedies that must not become troubles of their own.

use std::time::Duration;

use twinrun_proto::ShardId;
use twinrun_proto::fault::{Fault, FaultKind};
use twinrun_sim::{Cluster, Failure, Load, Plan, Trial};

use crate::{SECOND, count, deposit};

#[test]
fn a_handler_that_always_diverges_neither_multiplies_its_load_nor_holds_up_others()
-> Result<(), Failure> {
    const CALLS: u32 = 3000;
    let mut cluster = Cluster::start(Plan::calm(0));
    cluster.storm(CALLS, 3 * SECOND);
    cluster.run_for(SECOND);
    for _ in 0..20 {
        let errand = cluster.sound_errand();
        assert!(cluster.run_until(SECOND / 10, |cluster| cluster.has_ended(errand)));
        cluster.run_for(SECOND / 20);
    }
    cluster.await_calls();
    let executions = cluster.executions();
    assert!(executions < 3 * u64::from(CALLS), "{executions} executions");

    // What was let in had all its retries.
    assert!(count(&cluster, "a retry waits for its handler's budget") > 0);
    assert_eq!(cluster.diverged_errands().into_keys().collect::<Vec<_>>(), [4]);
    Ok(())
}

#[test]
fn retries_that_wait_for_their_budget_outlive_their_leader() -> Result<(), Failure> {
    let mut cluster = Cluster::start(Plan::calm(0));
    assert_eq!(deposit(&mut cluster, 1), Some(1));
    cluster.storm(300, SECOND / 4);
    let waits = |cluster: &Cluster| count(cluster, "a retry waits for its handler's budget") > 20;
    assert!(cluster.run_until(3 * SECOND, waits));
    cluster.kill(crate::leader(&cluster));
    cluster.audit()
}

#[test]
fn a_request_that_hangs_costs_the_others_tens_of_milliseconds() -> Result<(), Failure> {
    twinrun_sim::side_by_side(0..20, |seed| {
        let trial = Trial { round_trip_us: 200, rough: false, calls: 3000 };
        let timing = twinrun_sim::time(seed, Load::Hang, trial)?;
        assert!(timing.percentile("mix", 100) < Duration::from_millis(70), "{timing}");
        assert_eq!(timing.hung_workers, 4, "its crew and one probe");
        Ok(())
    })
    .collect()
}

#[test]
fn complaints_without_end_move_the_lead_ever_more_seldom() -> Result<(), Failure> {
    let mut cluster = Cluster::start(Plan::calm(0));
    assert_eq!(deposit(&mut cluster, 1), Some(1));
    for _ in 0..600 {
        cluster.distrust(crate::leader(&cluster), ShardId(0));
        cluster.run_for(Duration::from_millis(500));
    }
    let handovers = count(&cluster, "a leader hands over");
    assert!((2..35).contains(&handovers), "{handovers} hand-overs");
    cluster.audit()
}

#[test]
fn an_ordinary_clients_complaints_move_the_lead_only_if_they_are_true() -> Result<(), Failure> {
    let mut cluster = Cluster::start(Plan::calm(0));
    cluster.disbelieve_clients();
    assert_eq!(deposit(&mut cluster, 1), Some(1));
    cluster.run_for(Duration::from_secs(5));
    let handovers = count(&cluster, "a leader hands over");
    for balance in 2..20 {
        cluster.distrust(crate::leader(&cluster), ShardId(0));
        assert_eq!(deposit(&mut cluster, 1), Some(balance));
        cluster.run_for(Duration::from_millis(500));
    }
    assert_eq!(count(&cluster, "a leader hands over"), handovers);
    cluster.run_for(Duration::from_secs(20));
    cluster.inject(crate::leader(&cluster), Fault::always(FaultKind::FlipReply));
    assert_eq!(deposit(&mut cluster, 1), Some(20));
    cluster.audit()
}
