//! Dated keys that expire at each stage of an invocation's life, and under wrong clocks.

use twinrun_check::{Answer, Operation};
use twinrun_proto::{Name, ShardId};
use twinrun_sim::{Cluster, Failure, Image};

use super::{SECOND, answers, balance, script};

const DEPOSIT: Operation = Operation::Deposit { amount: 10 };
const YEAR_MS: i64 = 365 * 24 * 3600 * 1000;

fn keep_keys_for_10_seconds(cluster: &mut Cluster) {
    cluster.keep_keys_for(10);
    assert!(cluster.run_until(SECOND, |it| it.is_confirmed("retention")));
}

fn deposit(cluster: &mut Cluster, key: &str) -> Answer {
    cluster.invoke_with_key("ann", key, DEPOSIT);
    answers(cluster, key).pop().unwrap()
}

/// Commits a deposit under a new key.
#[track_caller]
fn used_key(cluster: &mut Cluster, skew_ms: i64) -> (Name, Answer) {
    let key = cluster.dated_key(skew_ms);
    let answer = deposit(cluster, &key);
    assert!(matches!(answer, Answer::Committed { .. }), "{answer:?}");
    (key, answer)
}

#[test]
fn a_key_stays_expired_through_a_longer_policy_a_failover_and_a_split() -> Result<(), Failure> {
    script(|cluster, leader, _| {
        keep_keys_for_10_seconds(cluster);
        let (key, first) = used_key(cluster, 0);
        cluster.run_for(9 * SECOND);
        assert_eq!(deposit(cluster, &key), first);
        cluster.run_for(4 * SECOND);
        cluster.keep_keys_for(3600);
        cluster.run_for(SECOND);
        cluster.cut_power(leader);
        assert_eq!(deposit(cluster, &key), Answer::Expired);
        cluster.restart(leader);
        cluster.split(ShardId(0), 1);
        assert!(cluster.run_until(30 * SECOND, |it| it.shard_count() == 2));
        assert_eq!(deposit(cluster, &key), Answer::Expired);
        cluster.cancel("ann", &key, DEPOSIT);
        assert_eq!(answers(cluster, &key).pop(), Some(Answer::Expired));
        assert_eq!(balance(cluster), Some(110));
    })
}

#[test]
fn a_call_that_waits_until_its_key_has_expired_is_refused_unless_it_is_suspended()
-> Result<(), Failure> {
    script(|cluster, leader, _| {
        keep_keys_for_10_seconds(cluster);
        cluster.set_bank_paused(true);
        cluster.run_for(SECOND);
        let payout = Operation::PayoutNow { destination: "iban".into(), amount: 30 };
        let [suspended, waiting] = [(); 2].map(|()| cluster.dated_key(-8000));
        used_key(cluster, -8000);
        cluster.invoke_with_key("ann", &suspended, payout.clone());
        cluster.run_for(SECOND / 10);
        assert_eq!(deposit(cluster, &waiting), Answer::Expired);

        cluster.kill(leader);
        cluster.cancel("ann", &suspended, payout.clone());
        assert_eq!(answers(cluster, &suspended).pop(), Some(Answer::Underway));
        cluster.set_bank_paused(false);
        cluster.run_for(20 * SECOND);
        cluster.invoke_with_key("ann", &suspended, payout);
        assert!(matches!(answers(cluster, &suspended).pop(), Some(Answer::Committed { .. })));
        assert_eq!((balance(cluster), cluster.bank_requests()), (Some(80), 1));
    })
}

#[test]
fn a_call_that_commits_as_its_key_expires_gets_its_outcome() -> Result<(), Failure> {
    script(|cluster, _, _| {
        keep_keys_for_10_seconds(cluster);
        let earlier = cluster.history().calls.len();
        // Dates are whole seconds, so the keys of half a second expire together while some are open.
        for _ in 0..1100 {
            let key = cluster.dated_key(-10_500);
            cluster.invoke_with_key("ann", &key, DEPOSIT);
            cluster.run_for(SECOND / 1000);
        }
        cluster.await_calls();
        let answers = || cluster.history().calls[earlier..].iter().map(|call| &call.answer);
        let commits = answers().filter(|it| matches!(it, Answer::Committed { .. })).count() as i64;
        assert!(commits > 0 && answers().any(|it| *it == Answer::Expired));
        assert_eq!(balance(cluster), Some(100 + 10 * commits));
    })
}

#[test]
fn an_idle_shard_keeps_the_outcome_of_a_call_that_outlasts_its_key() -> Result<(), Failure> {
    script(|cluster, _, _| {
        keep_keys_for_10_seconds(cluster);
        cluster.set_bank_paused(true);
        cluster.run_for(SECOND);
        let payout = Operation::PayoutNow { destination: "iban".into(), amount: 30 };
        let key = cluster.dated_key(-8000);
        cluster.invoke_with_key("ann", &key, payout.clone());
        cluster.run_for(5 * SECOND);
        cluster.set_bank_paused(false);
        cluster.run_for(5 * SECOND);
        cluster.invoke_with_key("ann", &key, payout);
        assert!(matches!(answers(cluster, &key).pop(), Some(Answer::Committed { .. })));
    })
}

#[test]
fn a_leaders_wrong_clock_expires_no_key() -> Result<(), Failure> {
    script(|cluster, leader, _| {
        let (key, first) = used_key(cluster, 0);
        for skew_ms in [YEAR_MS, -YEAR_MS] {
            cluster.skew_clocks(&[leader], skew_ms);
            cluster.run_for(3 * SECOND);
            assert_eq!(deposit(cluster, &key), first);
            used_key(cluster, 0);
        }
    })
}

#[test]
fn a_leaders_clock_that_is_ahead_by_too_little_to_be_refused_expires_no_key() -> Result<(), Failure>
{
    script(|cluster, leader, _| {
        keep_keys_for_10_seconds(cluster);
        cluster.skew_clocks(&[leader], 3000);
        let (key, first) = used_key(cluster, 0);
        for _ in 0..18 {
            cluster.run_for(SECOND / 2);
            assert_eq!(deposit(cluster, &key), first);
            used_key(cluster, -9500);
        }
    })
}

#[test]
fn new_keys_work_again_after_every_clock_has_been_a_year_ahead() -> Result<(), Failure> {
    script(|cluster, _, _| {
        let (key, _) = used_key(cluster, 0);
        for skew_ms in [YEAR_MS, 0] {
            cluster.skew_clocks(&cluster.nodes(), skew_ms);
            cluster.run_for(5 * SECOND);
        }
        assert_eq!(deposit(cluster, &key), Answer::Expired);
        used_key(cluster, 0);
    })
}

#[test]
fn a_key_from_the_future_is_put_off_until_its_date() -> Result<(), Failure> {
    script(|cluster, _, _| {
        let key = cluster.dated_key(20_000);
        cluster.cancel("ann", &key, DEPOSIT);
        deposit(cluster, &key);
        assert_eq!(answers(cluster, &key), [Answer::Unknown, Answer::Unknown]);
        assert!(matches!(deposit(cluster, &key), Answer::Committed { .. }));
    })
}

#[test]
fn a_restored_cluster_refuses_the_keys_that_it_may_have_lost() -> Result<(), Failure> {
    script(|cluster, _, _| {
        for _restore in 0..2 {
            let (saved, first) = used_key(cluster, 0);
            assert!(cluster.back_up_and_restore() || cluster.back_up_and_restore());
            let lost = cluster.dated_key(5000);
            assert_eq!(deposit(cluster, &lost), Answer::Expired);
            assert_eq!(deposit(cluster, &saved), first);
            cluster.run_for(17 * SECOND);
            // A new leader does not take the restore for a new one.
            let leader = super::leader(cluster);
            cluster.kill(leader);
            used_key(cluster, 0);
            cluster.restart(leader);
            cluster.run_for(10 * SECOND);
        }
    })
}

/// The lost call leaves nothing in any shard, so only its key's date can hold its repeat up.
#[test]
fn the_repeat_of_a_dated_key_that_a_recovery_has_lost_pays_nothing() {
    let mut cluster = crate::known_issues::funded(|plan| plan.keepers = 3);
    let (keepers, key) = (cluster.keepers(), cluster.dated_key(0));
    let (kept, first) = used_key(&mut cluster, 0);
    cluster.run_for(SECOND);
    cluster.cut_power(keepers[0]);
    let withdraw = |cluster: &mut Cluster| {
        cluster.invoke_with_key(
            "ann",
            &key,
            Operation::Payout { destination: "iban".into(), amount: 10 },
        );
        let answer = answers(cluster, &key).pop().unwrap();
        cluster.run_for(3 * SECOND);
        assert_eq!(cluster.payouts().len(), 1);
        answer
    };
    withdraw(&mut cluster);
    keepers[1..].iter().for_each(|keeper| cluster.swap_disk(*keeper, Image::default()));
    keepers.iter().for_each(|keeper| cluster.restart(*keeper));
    cluster.run_for(2 * SECOND);
    cluster.recover_all().unwrap();
    cluster.search_for_half_done_calls().unwrap();

    assert_eq!(withdraw(&mut cluster), Answer::Expired);
    assert_eq!(deposit(&mut cluster, &kept), first);
    cluster.run_for(16 * SECOND);
    cluster.cut_power(crate::leader(&cluster));
    used_key(&mut cluster, 0);
}
