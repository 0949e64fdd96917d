//! Effects wait for an archive that is down, and nothing else does.

use twinrun_check::Operation;
use twinrun_proto::archive::LONGEST_CLAIM_HOLD;
use twinrun_proto::view::ServicePolicy;
use twinrun_sim::{Cluster, Failure, Feature, Host, Plan};

use super::{SECOND, SEEDS, balance, count, deposit, leader};

pub fn script(play: impl Fn(&mut Cluster)) -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let mut cluster = Cluster::start(Plan::calm(seed).with(Feature::Archive));
        assert_eq!(deposit(&mut cluster, 100), Some(100));
        cluster.run_for(5 * SECOND);
        play(&mut cluster);
        cluster.audit()
    })
}

fn pay(cluster: &mut Cluster) {
    cluster.invoke("ann", Operation::Payout { destination: "iban".into(), amount: 30 });
}

#[track_caller]
fn assert_paid_only_once_the_archive_is_back(cluster: &mut Cluster) {
    cluster.run_for(5 * SECOND);
    assert_eq!(cluster.bank_requests(), 0);
    cluster.set_archive_down(false);
    let cuts_before = count(cluster, "archive: a cut is stored");
    assert!(cluster.run_until(5 * SECOND, |it| it.bank_requests() == 1));
    assert!(count(cluster, "archive: a cut is stored") <= cuts_before + 2);
}

#[test]
fn a_payout_waits_for_the_archive_under_a_new_leader_too() -> Result<(), Failure> {
    script(|cluster| {
        cluster.set_archive_down(true);
        pay(cluster);
        cluster.run_for(SECOND);
        cluster.kill(leader(cluster));
        assert_eq!(deposit(cluster, 1), Some(71));
        assert_paid_only_once_the_archive_is_back(cluster);
    })
}

#[test]
fn an_archived_payout_waits_until_the_archive_has_its_claim_too() -> Result<(), Failure> {
    script(|cluster| {
        cluster.set_bank_paused(true);
        cluster.run_for(SECOND);
        pay(cluster);
        cluster.run_for(10 * SECOND);
        cluster.set_archive_down(true);
        cluster.set_bank_paused(false);
        assert_paid_only_once_the_archive_is_back(cluster);
    })
}

/// Disks that go back to a time before the archive began have no policy that names it.
#[test]
fn a_keeper_with_an_archiver_holds_claims_before_the_policy_is_logged() -> Result<(), Failure> {
    script(|cluster| {
        cluster.set_archive_down(true);
        cluster.log_archive_policy(false);
        cluster.accept_undated_keys();
        cluster.resume_after_hold();
        cluster.run_for(SECOND);
        pay(cluster);
        assert_paid_only_once_the_archive_is_back(cluster);
    })
}

/// Claims a payout that no cut will hold, and then does something that must not make it unknown.
fn outage(meanwhile: impl Fn(&mut Cluster)) -> Result<(), Failure> {
    script(|cluster| {
        cluster.set_archive_down(true);
        pay(cluster);
        cluster.run_for(SECOND);
        meanwhile(cluster);
        assert_paid_only_once_the_archive_is_back(cluster);
    })
}

fn restart(cluster: &mut Cluster, nodes: Vec<Host>) {
    nodes.iter().for_each(|node| cluster.kill(*node));
    nodes.iter().for_each(|node| cluster.restart(*node));
}

#[test]
fn a_held_claim_is_not_in_doubt_when_its_worker_dies() -> Result<(), Failure> {
    outage(|cluster| restart(cluster, cluster.workers()))
}

#[test]
fn a_long_outage_leaves_no_claim_for_a_crash_to_put_in_doubt() -> Result<(), Failure> {
    outage(|cluster| {
        cluster.run_for(LONGEST_CLAIM_HOLD + 2 * SECOND);
        restart(cluster, cluster.nodes());
    })
}

#[test]
fn keepers_that_stop_before_their_workers_leave_no_held_claim() -> Result<(), Failure> {
    outage(|cluster| {
        cluster.keepers().into_iter().for_each(|keeper| cluster.drain(keeper));
        cluster.run_for(SECOND / 10);
        restart(cluster, cluster.nodes());
    })
}

#[test]
fn a_pause_stops_a_payout_that_is_claimed_already() -> Result<(), Failure> {
    outage(|cluster| {
        cluster.set_bank_paused(true);
        cluster.run_for(SECOND);
        cluster.set_archive_down(false);
        cluster.run_for(5 * SECOND);
        cluster.set_archive_down(true);
        cluster.set_bank_paused(false);
    })
}

/// Pays a burst with one effect in flight at a time.
fn burst(meanwhile: impl Fn(&mut Cluster)) -> Result<(), Failure> {
    script(|cluster| {
        cluster.set_bank_policy(ServicePolicy { max_in_flight: Some(1), ..Default::default() });
        cluster.run_for(2 * SECOND);
        for _ in 0..100 {
            cluster.invoke("ann", Operation::Payout { destination: "iban".into(), amount: 1 });
        }
        let cuts_before = count(cluster, "archive: a cut is stored");
        meanwhile(cluster);
        assert!(cluster.run_until(10 * SECOND, |it| it.bank_requests() == 100));
        // At one for each cut, they would take 100. There are about 50 in 20 s.
        let cuts = count(cluster, "archive: a cut is stored") - cuts_before;
        assert!(cuts <= 40, "{cuts} cuts");
    })
}

#[test]
fn the_wait_for_a_cut_does_not_count_against_the_limits() -> Result<(), Failure> {
    burst(|_| {})
}

#[test]
fn claims_that_wait_through_a_long_stall_do_not_then_leave_at_one_for_each_cut()
-> Result<(), Failure> {
    burst(|cluster| {
        assert!(cluster.run_until(10 * SECOND, |it| it.bank_requests() > 0));
        cluster.set_archive_down(true);
        cluster.run_for(25 * SECOND);
        assert!(cluster.bank_requests() < 50, "most must wait through the stall");
        cluster.set_archive_down(false);
    })
}

#[test]
fn an_inline_effect_lets_go_of_its_entity_while_the_archive_is_down() -> Result<(), Failure> {
    script(|cluster| {
        cluster.set_archive_down(true);
        cluster.invoke("ann", Operation::PayoutNow { destination: "iban".into(), amount: 30 });
        cluster.await_calls();
        cluster.run_for(40 * SECOND);
        assert_eq!((deposit(cluster, 1), balance(cluster)), (Some(101), Some(101)));
        assert_eq!(cluster.bank_requests(), 0);
        cluster.set_archive_down(false);
    })
}
