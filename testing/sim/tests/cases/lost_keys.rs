//! What a forced recovery does to undated keys and to declarations of deduplication.

use twinrun_check::{Answer as Noted, Operation};
use twinrun_client::calls::Patience;
use twinrun_client::{Answer, Error, Invocation, Question};
use twinrun_proto::ShardId;
use twinrun_proto::client::OUTCOME_LOST;
use twinrun_proto::view::{Change, ServicePolicy};
use twinrun_sim::{Cluster, Feature, Host, Image, Services};

use super::known_issues::funded;
use super::{SECOND, answers, leader};

/// The one keeper that keeps its disk has missed `lost`. The recovery ends, and the operator does no more.
fn recover_after(cluster: &mut Cluster, lost: impl FnOnce(&mut Cluster)) {
    let keepers = cluster.keepers();
    cluster.run_for(SECOND);
    cluster.cut_power(keepers[0]);
    lost(cluster);
    keepers[1..].iter().for_each(|keeper| cluster.swap_disk(*keeper, Image::default()));
    keepers.iter().for_each(|keeper| cluster.restart(*keeper));
    cluster.run_for(2 * SECOND);
    cluster.recover_all().unwrap();
    cluster.hold_and_search().unwrap();
}

fn pay(cluster: &mut Cluster, key: &str) -> Noted {
    cluster.invoke_with_key(
        "ann",
        key,
        Operation::Payout { destination: "iban".into(), amount: 10 },
    );
    let answer = answers(cluster, key).pop().unwrap();
    cluster.run_for(3 * SECOND);
    answer
}

fn recall(cluster: &mut Cluster, key: &str) -> Result<Answer, Error> {
    let recall = Question::Recall { entity: Cluster::account("ann"), key: key.into(), reach: None };
    cluster.ask(Patience::insisting(10 * SECOND), [recall]).remove(0)
}

fn cancel(cluster: &mut Cluster, key: &str) -> Result<Answer, Error> {
    let cancel = Question::Cancel { entity: Cluster::account("ann"), key: key.into(), reach: None };
    cluster.ask(Patience::insisting(10 * SECOND), [cancel]).remove(0)
}

/// The lost call leaves nothing in any shard.
#[test]
fn an_undated_key_that_has_paid_in_lost_commits_neither_pays_again_nor_is_denied() {
    let mut cluster = funded(|plan| plan.keepers = 3);
    let kept = pay(&mut cluster, "kept");
    recover_after(&mut cluster, |cluster| _ = pay(cluster, "rent"));
    cluster.resume_after_hold();
    let check_doubt = |cluster: &mut Cluster| {
        assert!(!pay(cluster, "rent").is_final());
        assert_eq!((pay(cluster, "kept"), cluster.payouts().len()), (kept.clone(), 2));
        let recalled = recall(cluster, "rent");
        assert!(
            matches!(&recalled, Err(Error::Unavailable(why)) if why == OUTCOME_LOST),
            "{recalled:?}"
        );
    };
    check_doubt(&mut cluster);

    let failed = leader(&cluster);
    cluster.cut_power(failed);
    check_doubt(&mut cluster);
    cluster.restart(failed);
    // All slots but the first move.
    cluster.split(ShardId(0), 1);
    assert!(cluster.run_until(60 * SECOND, |it| it.shard_count() == 2));
    check_doubt(&mut cluster);

    let dated = cluster.dated_key(0);
    assert!(matches!(pay(&mut cluster, &dated), Noted::Committed { .. }));
    assert!(matches!(cancel(&mut cluster, "rent"), Err(Error::KeyExpired)));
    cluster.accept_undated_keys();
    assert_eq!(pay(&mut cluster, "rent"), Noted::Expired);
    assert!(matches!(cancel(&mut cluster, "rent"), Err(Error::KeyExpired)));
    assert!(matches!(recall(&mut cluster, "new"), Ok(Answer::Unused)));
    assert!(matches!(pay(&mut cluster, "new"), Noted::Committed { .. }));
    assert_eq!(cluster.payouts().len(), 4);
}

/// The leader is cut off, and alone logs what `denial` does to the key. The next one pays it, and is lost.
fn recover_from_a_cut_off_leader(
    cluster: &mut Cluster,
    key: &str,
    denial: impl FnOnce(&mut Cluster),
) {
    lose_all_but_a_cut_off_leader(cluster, key, denial);
    cluster.recover_all().unwrap();
    cluster.hold_and_search().unwrap();
}

/// Gives that leader.
fn lose_all_but_a_cut_off_leader(
    cluster: &mut Cluster,
    key: &str,
    denial: impl FnOnce(&mut Cluster),
) -> Host {
    assert!(matches!(recall(cluster, key), Ok(Answer::Unused)));
    let (old, mut others) = (leader(cluster), cluster.keepers());
    others.retain(|it| *it != old);
    cluster.block(&[old], &others);
    denial(cluster);
    cluster.cut_power(old);
    cluster.heal();
    assert!(matches!(pay(cluster, key), Noted::Committed { .. }));

    others.iter().for_each(|keeper| cluster.swap_disk(*keeper, Image::default()));
    cluster.keepers().into_iter().for_each(|keeper| cluster.restart(keeper));
    cluster.run_for(2 * SECOND);
    old
}

fn ask_in_vain(cluster: &mut Cluster, question: Question) {
    assert!(cluster.ask(Patience::insisting(SECOND / 50), [question])[0].is_err());
}

/// Nothing tells the entries that a cut-off leader logged alone from those that were confirmed.
#[test]
fn a_recovery_from_a_cut_off_leader_does_not_deny_a_paid_key() {
    let entity = || Cluster::account("ann");
    let cancellation =
        |key: &str| Question::Cancel { entity: entity(), key: key.into(), reach: None };
    let declined = |key: &str| {
        let input = serde_json::json!({ "destination": "iban", "amount": u32::MAX });
        Invocation::new(entity(), "payout", key, &input).unwrap().into()
    };
    for denial in [&cancellation as &dyn Fn(&str) -> Question, &declined] {
        for is_dated in [false, true] {
            let mut cluster = funded(|plan| plan.keepers = 3);
            let proven = cluster.ask(Patience::insisting(10 * SECOND), [denial("earlier")]);
            assert!(matches!(proven[0], Ok(Answer::Concluded(_))));
            pay(&mut cluster, "between");
            let key = if is_dated { cluster.dated_key(0) } else { "rent".into() };
            recover_from_a_cut_off_leader(&mut cluster, &key, |it| ask_in_vain(it, denial(&key)));
            for _ in ["in doubt", "accepted again"] {
                let recalled = recall(&mut cluster, &key);
                assert!(matches!(recalled, Err(Error::KeyExpired)), "{recalled:?}");
                assert!(matches!(cancel(&mut cluster, &key), Err(Error::KeyExpired)));
                assert_eq!(pay(&mut cluster, &key), Noted::Expired);
                assert!(matches!(recall(&mut cluster, "earlier"), Ok(Answer::Concluded(_))));
                cluster.accept_undated_keys();
            }
        }
    }
}

/// The source restarts between the roll call and the order, which finds it waiting for a cold state.
#[test]
fn an_order_that_overtakes_the_reading_of_the_log_leaves_no_denial_standing() {
    for seed in 0..8 {
        let mut cluster = funded(|plan| {
            (plan.seed, plan.keepers, plan.batching) = (seed, 3, SECOND / 1000);
            plan.features.insert(Feature::ColdStates);
        });
        // After a checkpoint, the log no longer brings the state.
        cluster.run_for(120 * SECOND);
        let source = lose_all_but_a_cut_off_leader(&mut cluster, "rent", |it| {
            let (entity, input) = (Cluster::account("ann"), serde_json::json!({ "amount": 1 }));
            ask_in_vain(
                it,
                Invocation::new(entity.clone(), "deposit", "tip", &input).unwrap().into(),
            );
            ask_in_vain(it, Question::Cancel { entity, key: "rent".into(), reach: None });
        });
        let plan = cluster.plan_recovery(&[ShardId(0), ShardId::DIRECTORY], &[]).unwrap();
        cluster.cut_power(source);
        cluster.restart(source);
        cluster.pause(source);
        cluster.order_recovery(&plan);
        cluster.resume(source);
        cluster.run_for(6 * SECOND);
        cluster.recover_all().unwrap();
        cluster.hold_and_search().unwrap();
        let recalled = recall(&mut cluster, "rent");
        assert!(matches!(recalled, Err(Error::KeyExpired)), "seed {seed}: {recalled:?}");
    }
}

/// Two disks of three have all that was confirmed, and show that nobody has led since.
#[test]
fn a_recovery_from_most_disks_takes_no_answer_back() {
    let mut cluster = funded(|plan| plan.keepers = 3);
    assert!(matches!(cancel(&mut cluster, "rent"), Ok(Answer::Concluded(_))));
    let keepers = cluster.keepers();
    keepers.iter().for_each(|keeper| cluster.cut_power(*keeper));
    cluster.swap_disk(keepers[0], Image::default());
    keepers.iter().for_each(|keeper| cluster.restart(*keeper));
    cluster.run_for(2 * SECOND);
    cluster.recover_all().unwrap();
    cluster.hold_and_search().unwrap();
    assert!(matches!(recall(&mut cluster, "rent"), Ok(Answer::Concluded(_))));
}

#[test]
fn an_acceptance_of_undated_keys_ends_no_later_doubt() {
    let mut cluster = funded(|plan| plan.keepers = 3);
    recover_after(&mut cluster, |_| {});
    cluster.accept_undated_keys();
    cluster.resume_after_hold();
    assert!(cluster.run_until(60 * SECOND, |it| it.keepers().into_iter().all(|k| it.is_ready(k))));
    recover_after(&mut cluster, |cluster| _ = pay(cluster, "rent"));
    cluster.resume_after_hold();
    assert!(!pay(&mut cluster, "rent").is_final());
    assert_eq!(cluster.payouts().len(), 1);
}

#[test]
fn a_recovery_brings_back_no_declaration_whose_withdrawal_it_has_lost() {
    let mut cluster = funded(|plan| plan.keepers = 3);
    cluster.set_bank_policy(ServicePolicy { deduplicates_for_s: Some(3600), ..Default::default() });
    recover_after(&mut cluster, |cluster| {
        cluster.set_bank_policy(ServicePolicy::default());
        assert!(cluster.run_until(10 * SECOND, |it| it.is_confirmed("bank")));
    });
    cluster.accept_undated_keys();
    // The operator only resumes the bank.
    let held = cluster.views().max_by_key(|it| it.version).unwrap().policy("bank");
    cluster.order(Change::SetService("bank".into(), ServicePolicy { paused: false, ..held }));
    cluster.set_services(Services { bank_hangs_up: 1.0, ..Services::SOUND });
    pay(&mut cluster, "rent");
    assert_eq!(cluster.bank_requests(), 1);
}
