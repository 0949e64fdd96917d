//! Payouts whose answers are lost, late, refused in front of the bank or overtaken by an operator.

use twinrun_check::{Answer, Operation, PayoutOutcome};
use twinrun_client::calls::Patience;
use twinrun_proto::admin::EffectState::{self, Conflict, Pending, Unknown};
use twinrun_proto::effect::EffectKey;
use twinrun_proto::view::ServicePolicy;
use twinrun_sim::{Cluster, Failure, Host, Plan, Services};

use super::{SECOND, balance, deposit, script};
use crate::directory_restarts::with_payer;

fn payout(destination: &str) -> Operation {
    Operation::Payout { destination: destination.into(), amount: 30 }
}

fn payout_now(destination: &str) -> Operation {
    Operation::PayoutNow { destination: destination.into(), amount: 30 }
}

/// Plays a script with an effect on commit, and again with an inline one.
fn both_kinds(play: impl Fn(&mut Cluster, Operation)) -> Result<(), Failure> {
    script(|cluster, _, _| play(cluster, payout("iban")))?;
    script(|cluster, _, _| play(cluster, payout_now("iban")))
}

fn declare(cluster: &mut Cluster, policy: ServicePolicy) {
    cluster.set_bank_policy(policy);
    cluster.run_for(SECOND);
}

fn deduplicate(cluster: &mut Cluster) {
    declare(cluster, ServicePolicy { deduplicates_for_s: Some(3600), ..Default::default() });
}

/// The bank treats the first request in one way, and all later ones in another.
fn first_then(cluster: &mut Cluster, payout: Operation, first: Services, later: Services) {
    cluster.set_services(first);
    cluster.invoke("ann", payout);
    assert!(cluster.run_until(SECOND, |cluster| cluster.bank_requests() == 1));
    cluster.run_for(SECOND / 50);
    cluster.set_services(later);
}

fn listed(cluster: &mut Cluster, state: EffectState) -> usize {
    cluster.effects(state).unwrap().len()
}

fn settle(cluster: &mut Cluster, presumes_performed: bool) -> bool {
    let unknown = cluster.effects(Unknown).unwrap();
    cluster.settle(Patience::default(), &unknown[0], presumes_performed)
}

fn pause_sender(cluster: &mut Cluster, payout: Operation) -> Host {
    cluster.invoke("ann", payout);
    assert!(cluster.run_until(SECOND, |cluster| cluster.sender().is_some()));
    let sender = cluster.sender().unwrap();
    cluster.pause(sender);
    sender
}

const HANGS_UP: Services = Services { bank_hangs_up: 1.0, ..Services::SOUND };
const REFUSES: Services = Services { gateway_refuses: 1.0, ..Services::SOUND };
const THROTTLES: Services = Services { gateway_throttles: 1.0, ..Services::SOUND };

fn stalls(seconds: u32) -> Services {
    Services { bank_stalls: 1.0, stall: seconds * SECOND, ..Services::SOUND }
}

#[test]
fn a_leader_that_has_lost_an_effects_row_gives_no_list_without_it() -> Result<(), Failure> {
    script(|cluster, leader, _| {
        cluster.set_bank_paused(true);
        cluster.run_for(SECOND);
        cluster.invoke("ann", payout("iban"));
        cluster.run_for(SECOND);
        cluster.lose_rows::<EffectKey>(leader, &Cluster::account("ann"));
        assert_eq!(listed(cluster, Pending), 1);
        cluster.set_bank_paused(false);
    })
}

#[test]
fn a_refused_resend_is_not_a_refused_payout() -> Result<(), Failure> {
    both_kinds(|cluster, payout| {
        deduplicate(cluster);
        first_then(cluster, payout, HANGS_UP, REFUSES);
        cluster.run_for(5 * SECOND);
        assert_eq!(cluster.bank_requests(), 2);
        assert_eq!((listed(cluster, Unknown), balance(cluster)), (1, Some(70)));
    })
}

/// The bank may have dropped its keys in between. An order that changes nothing ends no declaration.
#[test]
fn a_renewed_declaration_does_not_cover_a_payout_that_was_sent_under_the_first() {
    for (between, is_resent) in [(None, false), (Some(1), false), (Some(3600), true)] {
        let result = both_kinds(|cluster, payout| {
            deduplicate(cluster);
            first_then(cluster, payout, stalls(35), Services::SOUND);
            declare(cluster, ServicePolicy { deduplicates_for_s: between, ..Default::default() });
            deduplicate(cluster);
            cluster.run_for(36 * SECOND);
            assert_eq!(cluster.bank_requests() > 1, is_resent, "with {between:?} in between");
        });
        result.unwrap();
    }
}

#[test]
fn a_refused_resend_does_not_hide_the_late_success_of_the_first_request() -> Result<(), Failure> {
    both_kinds(|cluster, payout| {
        deduplicate(cluster);
        first_then(cluster, payout, stalls(35), REFUSES);
        cluster.run_for(40 * SECOND);
        assert_eq!((listed(cluster, Unknown), balance(cluster)), (0, Some(70)));
    })
}

#[test]
fn a_payout_is_refunded_once_every_attempt_is_refused() -> Result<(), Failure> {
    script(|cluster, _, _| {
        deduplicate(cluster);
        first_then(cluster, payout("refuse"), stalls(35), REFUSES);
        cluster.run_for(33 * SECOND);
        assert_eq!(balance(cluster), Some(70));
        cluster.run_for(5 * SECOND);
        assert_eq!((listed(cluster, Unknown), balance(cluster)), (0, Some(100)));
    })
}

#[test]
fn a_late_success_counts_although_the_resends_got_409() -> Result<(), Failure> {
    both_kinds(|cluster, payout| {
        deduplicate(cluster);
        first_then(cluster, payout, stalls(35), Services::SOUND);
        cluster.run_for(36 * SECOND);
        assert!(cluster.bank_requests() > 1);
        assert_eq!((listed(cluster, Unknown), listed(cluster, Pending)), (0, 0));
    })
}

#[test]
fn a_payment_after_a_refund_is_listed_although_the_leader_has_changed() -> Result<(), Failure> {
    both_kinds(|cluster, payout| {
        first_then(cluster, payout, stalls(200), Services::SOUND);
        cluster.run_for(45 * SECOND);
        assert!(!settle(cluster, false), "a late answer is still likely");
        cluster.run_for(20 * SECOND);
        assert!(settle(cluster, false));
        cluster.kill(super::leader(cluster));
        cluster.run_for(140 * SECOND);
        assert_eq!((listed(cluster, Conflict), balance(cluster)), (1, Some(100)));
    })
}

#[test]
fn the_audit_holds_a_payment_after_a_refund_although_its_sender_dies_later() -> Result<(), Failure>
{
    both_kinds(|cluster, payout| {
        first_then(cluster, payout, stalls(80), Services::SOUND);
        let sender = cluster.sender().unwrap();
        cluster.run_for(65 * SECOND);
        assert!(settle(cluster, false));
        cluster.run_for(20 * SECOND);
        cluster.kill(sender);
    })
}

#[test]
fn a_sender_is_paused_between_its_claim_and_the_socket() -> Result<(), Failure> {
    script(|cluster, leader, _| {
        let sender = pause_sender(cluster, payout("iban"));
        cluster.kill(leader);
        cluster.run_for(45 * SECOND);
        assert_eq!((listed(cluster, Unknown), cluster.payouts().len()), (1, 0));
        assert!(!settle(cluster, false), "the sender may still have an answer");
        cluster.run_for(45 * SECOND);

        cluster.resume(sender);
        cluster.run_for(10 * SECOND);
        assert_eq!((listed(cluster, Unknown), cluster.payouts().len()), (0, 1));
        assert_eq!(balance(cluster), Some(70));
    })
}

#[test]
fn a_sender_that_wakes_after_a_refund_sends_nothing() -> Result<(), Failure> {
    both_kinds(|cluster, payout| {
        let sender = pause_sender(cluster, payout);
        cluster.run_for(65 * SECOND);
        assert!(settle(cluster, false));
        cluster.resume(sender);
        cluster.run_for(10 * SECOND);
        assert_eq!((cluster.bank_requests(), listed(cluster, Conflict)), (0, 0));
        assert_eq!(balance(cluster), Some(100));
    })
}

#[test]
fn a_sender_that_seems_dead_keeps_its_claim_until_that_expires() -> Result<(), Failure> {
    script(|cluster, _, _| {
        let sender = pause_sender(cluster, payout("iban"));
        cluster.kill(sender);
        cluster.restart(sender);
        cluster.run_for(20 * SECOND);
        assert!(!settle(cluster, false), "the first process may only be frozen");
        cluster.run_for(12 * SECOND);
        assert!(settle(cluster, false));
    })
}

#[test]
fn a_late_refusal_contradicts_a_settlement() -> Result<(), Failure> {
    script(|cluster, _, _| {
        first_then(cluster, payout("refuse"), stalls(50), Services::SOUND);
        cluster.run_for(40 * SECOND);
        assert!(settle(cluster, true));
        cluster.run_for(15 * SECOND);
        assert_eq!((listed(cluster, Conflict), balance(cluster)), (1, Some(70)));
    })
}

#[test]
fn an_effect_that_was_never_sent_contradicts_a_settlement() -> Result<(), Failure> {
    script(|cluster, _, _| {
        cluster.set_services(Services { bank_unreachable: 1.0, ..Services::SOUND });
        let sender = pause_sender(cluster, payout("iban"));
        cluster.run_for(40 * SECOND);
        assert!(settle(cluster, true));
        cluster.resume(sender);
        cluster.run_for(10 * SECOND);
        assert_eq!((listed(cluster, Conflict), cluster.payouts().len()), (1, 0));
    })
}

#[test]
fn an_inline_payout_that_cannot_be_sent_is_not_refused() -> Result<(), Failure> {
    let unreachable = Services { bank_unreachable: 1.0, ..Services::SOUND };
    let causes = [(true, Services::SOUND), (false, unreachable), (false, THROTTLES)];
    causes.into_iter().try_for_each(|(paused, services)| {
        script(|cluster, _, _| {
            declare(cluster, ServicePolicy { paused, ..Default::default() });
            cluster.set_services(services);
            let key = cluster.invoke("ann", payout_now("iban"));
            cluster.run_for(40 * SECOND);
            assert!(cluster.answer(&key).is_none_or(|answer| !answer.is_final()));
            assert_eq!(deposit(cluster, 1), Some(101), "the account is free, and not debited");

            declare(cluster, ServicePolicy::default());
            cluster.set_services(Services::SOUND);
            cluster.audit().unwrap();
            let Some(Answer::Committed { commit, .. }) = cluster.answer(&key) else { panic!() };
            assert_eq!(commit.outcome, Some(PayoutOutcome::Paid));
        })
    })
}

#[test]
fn a_throttled_payout_is_sent_again_to_a_bank_that_does_not_deduplicate() -> Result<(), Failure> {
    both_kinds(|cluster, payout| {
        first_then(cluster, payout, THROTTLES, THROTTLES);
        cluster.run_for(5 * SECOND);
        assert!((3..8).contains(&cluster.bank_requests()), "{}", cluster.bank_requests());
        cluster.set_services(Services::SOUND);
        cluster.run_for(10 * SECOND);
        assert_eq!((listed(cluster, Pending), cluster.payouts().len()), (0, 1));
    })
}

#[test]
fn an_answer_that_cannot_be_read_is_not_asked_for_again() -> Result<(), Failure> {
    both_kinds(|cluster, payout| {
        deduplicate(cluster);
        let garbles = Services { bank_garbles: 1.0, ..Services::SOUND };
        first_then(cluster, payout, garbles, garbles);
        cluster.run_for(60 * SECOND);
        assert_eq!((cluster.bank_requests(), listed(cluster, Unknown)), (1, 1));
    })
}

/// Six shards on three keepers, and twenty accounts that each hold 10,000.
fn many_shards(seed: u64) -> (Cluster, impl FnMut(&mut Cluster)) {
    let mut plan = Plan::calm(seed);
    plan.shape.shards = 6;
    let mut cluster = Cluster::start(plan);
    for account in 0..20 {
        cluster.invoke(&account.to_string(), Operation::Deposit { amount: 10_000 });
    }
    cluster.await_calls();
    let mut accounts = (0..20).cycle();
    let pay = move |cluster: &mut Cluster| {
        cluster.invoke(&accounts.next().unwrap().to_string(), payout("iban"));
    };
    (cluster, pay)
}

#[test]
fn a_damaging_sender_is_out_within_five_seconds_at_ten_payouts_a_second() -> Result<(), Failure> {
    (0..5).try_for_each(|seed| {
        let (mut cluster, mut pay) = many_shards(seed);
        let damaging_sender = Some(cluster.workers()[seed as usize]);
        cluster.set_services(Services { damaging_sender, ..Services::SOUND });
        let mut spoiled_after = |seconds: u32| {
            for _ in 0..10 * seconds {
                pay(&mut cluster);
                cluster.run_for(SECOND / 10);
            }
            listed(&mut cluster, Unknown)
        };
        let (early, late) = (spoiled_after(5), spoiled_after(30));
        assert!(early > 0 && late == early, "seed {seed}: {early}, and then {late}");
        cluster.audit()
    })
}

#[test]
fn a_rate_limit_holds_for_the_whole_cluster_through_the_loss_of_each_keeper() -> Result<(), Failure>
{
    (0..3).try_for_each(|seed| {
        let (mut cluster, mut pay) = many_shards(seed);
        declare(&mut cluster, ServicePolicy { max_per_s: Some(50), ..Default::default() });
        (0..400).for_each(|_| pay(&mut cluster));
        let mut sent = vec![0];
        for tenth in 0..130 {
            if tenth == 30 {
                cluster.kill(cluster.keepers()[seed as usize]);
            }
            cluster.run_for(SECOND / 10);
            sent.push(cluster.bank_requests());
        }
        // A request leaves a little after its permit, so a second can hold a few more.
        assert!(sent.windows(11).all(|second| second[10] - second[0] <= 53), "{sent:?}");
        assert_eq!(sent.last(), Some(&400), "{sent:?}");
        cluster.audit()
    })
}

fn small_payout() -> Operation {
    Operation::Payout { destination: "iban".into(), amount: 1 }
}

/// Gives so many accounts enough for one small payout.
fn fund(cluster: &mut Cluster, count: usize) -> Vec<String> {
    let accounts = Vec::from_iter((0..count).map(|nth| format!("a{nth}")));
    accounts.iter().for_each(|it| drop(cluster.invoke(it, Operation::Deposit { amount: 1 })));
    cluster.await_calls();
    accounts
}

#[test]
fn payouts_to_a_limited_bank_go_round_a_broken_link() {
    for pair in [[0, 1], [0, 2], [1, 2]] {
        let mut plan = Plan::calm(0);
        (plan.shape.shards, plan.tuning.split.rate_with_idle_keepers) = (6, f64::INFINITY);
        let mut cluster = Cluster::start(plan);
        let payers = fund(&mut cluster, 30);
        cluster.set_bank_policy(ServicePolicy { max_per_s: Some(1000), ..Default::default() });
        cluster.run_for(SECOND);
        cluster.sever(pair.map(|nth| cluster.keepers()[nth]));
        cluster.run_for(3 * SECOND);
        for payer in &payers {
            cluster.invoke(payer, small_payout());
        }
        let are_sent = |it: &Cluster| it.bank_requests() == payers.len();
        assert!(cluster.run_until(20 * SECOND, are_sent), "payouts wait behind {pair:?}");
    }
}

#[test]
fn a_bank_that_stalls_gets_no_more_than_its_limit_of_open_requests() {
    let mut plan = Plan::calm(0);
    plan.tuning.split.rate_with_idle_keepers = f64::INFINITY;
    let mut cluster = Cluster::start(plan);
    assert_eq!(deposit(&mut cluster, 1000), Some(1000));
    cluster.set_bank_policy(ServicePolicy { max_in_flight: Some(2), ..Default::default() });
    cluster.run_for(SECOND);
    let stalling = Services { bank_stalls: 1.0, stall: 600 * SECOND, ..Services::SOUND };
    cluster.set_services(stalling);
    for _ in 0..10 {
        cluster.invoke("ann", small_payout());
    }
    cluster.run_for(130 * SECOND);
    assert_eq!(cluster.bank_requests(), 2, "too many are open at the bank");
}

#[test]
fn requests_that_a_service_holds_past_their_timeout_count_against_its_limit() -> Result<(), Failure>
{
    script(|cluster, _, _| {
        declare(cluster, ServicePolicy { max_in_flight: Some(2), ..Default::default() });
        cluster.set_services(stalls(100));
        (0..6).for_each(|_| drop(cluster.invoke("ann", small_payout())));
        cluster.run_for(70 * SECOND);
        assert!(settle(cluster, false));
        cluster.run_for(20 * SECOND);
        assert_eq!(cluster.bank_requests(), 2);
        cluster.set_services(Services::SOUND);
        assert!(cluster.run_until(20 * SECOND, |it| it.bank_requests() == 6));
    })
}

#[test]
fn the_requests_of_a_shard_that_has_no_leader_count_against_the_limit() {
    let (mut cluster, payer) = with_payer(3);
    declare(&mut cluster, ServicePolicy { max_in_flight: Some(2), ..Default::default() });
    cluster.set_services(stalls(25));
    (0..2).for_each(|_| drop(cluster.invoke("ann", small_payout())));
    cluster.run_for(SECOND);
    (0..2).for_each(|_| drop(cluster.invoke(&payer, small_payout())));
    cluster.run_for(SECOND);
    assert_eq!(cluster.bank_requests(), 2);

    let anns = serde_json::json!(cluster.shard_of("ann"));
    cluster.tamper(move |_, _, message| {
        if message.pointer("/Replica/0") == Some(&anns) {
            *message = "Pong".into();
        }
    });
    cluster.run_for(15 * SECOND);
    assert_eq!(cluster.bank_requests(), 2, "the limit is passed");
}

#[test]
fn a_split_does_not_pass_the_limit_on_requests_in_flight() -> Result<(), Failure> {
    script(|cluster, _, _| {
        declare(cluster, ServicePolicy { max_in_flight: Some(16), ..Default::default() });
        cluster.set_services(stalls(25));
        for payer in fund(cluster, 64) {
            cluster.invoke(&payer, small_payout());
        }
        cluster.run_for(2 * SECOND);
        let shards = cluster.shard_count();
        cluster.split(twinrun_proto::ShardId(0), 1 << 15);
        assert!(cluster.run_until(5 * SECOND, |it| it.shard_count() > shards));
        cluster.run_for(10 * SECOND);
        assert_eq!(cluster.bank_requests(), 16);
        cluster.set_services(Services::SOUND);
        assert!(cluster.run_until(20 * SECOND, |it| it.bank_requests() == 64));
    })
}
