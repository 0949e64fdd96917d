//! Where and when unknown effects are looked up.

use twinrun_proto::BuildId;
use twinrun_proto::view::ServicePolicy;

use super::puppets::Step;
use super::stage::{SECOND, one_schema, stage};
use crate::{Cluster, Services};

/// Ann has so many unknown payouts, which the bank is being asked about.
fn in_doubt(payouts: u32) -> Cluster {
    let mut cluster = stage(one_schema, &[6]);
    cluster.set_services(Services { bank_fails: 1.0, ..Services::SOUND });
    cluster.keep_playing(&["ann".into()], &[Step::Pay], payouts, SECOND / 10);
    assert!(cluster.run_until(60 * SECOND, |it| it.lookups_at("bank") > 0));
    cluster
}

#[test]
fn after_a_deployment_an_effect_is_looked_up_only_at_the_service_that_got_it() {
    let mut cluster = in_doubt(1);
    cluster.workers().into_iter().for_each(|worker| cluster.deploy(worker, BuildId(2)));
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.lookups_at("other"), 0, "a service that never got the effect is asked");

    let before = cluster.lookups_at("bank");
    cluster.workers().into_iter().for_each(|worker| cluster.deploy(worker, BuildId(1)));
    assert!(cluster.run_until(120 * SECOND, |it| it.lookups_at("bank") > before));
}

#[test]
fn lookups_that_have_gathered_behind_a_paused_handler_keep_to_their_services_pause_and_pace() {
    let mut cluster = in_doubt(100);
    cluster.run_for(2 * SECOND);
    cluster.set_handler_paused("puppet/paid", true);
    cluster.run_for(20 * SECOND);
    cluster.set_bank_paused(true);
    cluster.run_for(SECOND);
    let before = cluster.lookups_at("bank");
    cluster.set_handler_paused("puppet/paid", false);
    cluster.run_for(2 * SECOND);
    assert_eq!(cluster.lookups_at("bank"), before, "the paused service is asked");

    cluster.set_bank_paused(false);
    assert!(cluster.run_until(SECOND, |it| it.lookups_at("bank") > before));
    cluster.run_for(SECOND / 10);
    let asked = cluster.lookups_at("bank") - before;
    assert!((4..=6).contains(&asked), "{asked} lookups in 100 ms, at a pace of 50 a second");
}

#[test]
fn a_pause_stops_the_lookups_that_are_queued() {
    let mut cluster = in_doubt(100);
    cluster.set_services(Services { bank: 60 * SECOND, ..Services::SOUND });
    cluster.run_for(2 * SECOND);
    // The entity's lookups pile up while the bank stalls and outcomes run among them.
    cluster.keep_playing(&["ann".into()], &[Step::Pay], 10, 30 * SECOND);
    cluster.run_for(70 * SECOND);
    cluster.set_bank_paused(true);
    // Every lookup that was open at the pause has timed out by then.
    cluster.run_for(12 * SECOND);
    assert!(cluster.is_confirmed("bank"));
    let before = cluster.lookups_at("bank");
    cluster.set_services(Services::SOUND);
    cluster.run_for(10 * SECOND);
    assert_eq!(cluster.lookups_at("bank"), before, "the paused service is still asked");
}

#[test]
fn a_restored_cluster_drops_the_lookups_that_were_queued_in_its_backup() {
    let mut cluster = in_doubt(3);
    cluster.set_handler_paused("puppet/paid", true);
    cluster.run_for(20 * SECOND);
    assert!(cluster.back_up_and_restore());
    let before = cluster.lookups_at("bank");
    cluster.run_for(20 * SECOND);
    cluster.set_handler_paused("puppet/paid", false);
    cluster.set_bank_paused(false);
    cluster.run_for(20 * SECOND);
    assert_eq!(
        cluster.lookups_at("bank"),
        before,
        "an effect from before the restore is looked up"
    );
    assert_eq!(cluster.parked_sends().map(|it| it.len()), Some(0));
}

/// The bank may have begun to record keys only just before it was declared to.
#[test]
fn a_payout_that_was_sent_before_its_bank_was_declared_to_deduplicate_is_left_to_lookups() {
    let mut cluster = stage(one_schema, &[6]);
    cluster.set_services(Services { bank_stalls: 1.0, stall: 100 * SECOND, ..Services::SOUND });
    cluster.play("ann", &[Step::Pay]).unwrap();
    assert!(cluster.run_until(SECOND, |it| it.bank_requests() == 1));
    cluster.set_bank_policy(ServicePolicy { deduplicates_for_s: Some(3600), ..Default::default() });
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.bank_requests(), 1, "it is sent again");
}

/// The bank may have forgotten its key before it began to keep keys for longer.
#[test]
fn a_longer_window_does_not_cover_a_payout_that_was_first_sent_under_a_shorter_one() {
    let window =
        |seconds| ServicePolicy { deduplicates_for_s: Some(seconds), ..Default::default() };
    let mut cluster = stage(one_schema, &[6]);
    cluster.set_services(Services { bank_stalls: 1.0, stall: 100 * SECOND, ..Services::SOUND });
    cluster.set_bank_policy(window(1));
    cluster.run_for(SECOND);
    cluster.play("ann", &[Step::Pay]).unwrap();
    assert!(cluster.run_until(SECOND, |it| it.bank_requests() == 1));
    cluster.run_for(SECOND);
    cluster.set_bank_policy(window(3600));
    cluster.run_for(60 * SECOND);
    assert_eq!(cluster.bank_requests(), 1, "it is sent again");
}
