//! Effects wait for an archive that is down, and nothing else does.

use twinrun_check::Operation;
use twinrun_proto::archive::CLAIM_LEASE;
use twinrun_sim::{Cluster, Failure, Plan};

use super::{SECOND, SEEDS, balance, deposit, leader};

fn script(play: impl Fn(&mut Cluster)) -> Result<(), Failure> {
    (0..SEEDS).try_for_each(|seed| {
        let mut cluster = Cluster::start(Plan::calm(seed).with_archive());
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
    assert!(cluster.run_until(20 * SECOND, |it| it.bank_requests() == 1));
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
fn a_cluster_that_has_lost_its_archive_stops_sending_even_what_that_has() -> Result<(), Failure> {
    script(|cluster| {
        cluster.set_bank_paused(true);
        cluster.run_for(SECOND);
        pay(cluster);
        cluster.run_for(10 * SECOND);
        cluster.set_archive_down(true);
        cluster.run_for(CLAIM_LEASE);
        cluster.set_bank_paused(false);
        assert_paid_only_once_the_archive_is_back(cluster);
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
