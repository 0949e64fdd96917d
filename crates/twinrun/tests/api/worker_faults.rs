//! Each fault that corrupts a worker's work is caught, at 2 copies and at 3.

use std::collections::BTreeSet;

use serde_json::{Value, json};
use twinrun_mocks::bank::Action;

use crate::rig::{Rig, eventually};

fn counter(rig: &Rig, name: &str) -> u64 {
    rig.get("/v1/cluster").ok()["counters"][name].as_u64().unwrap()
}

fn paid(rig: &Rig, account: &str) -> Vec<u64> {
    let amounts = rig.bank_log().into_iter().filter_map(|action| match action {
        Action::Paid(payout) => (payout.account == account).then_some(payout.amount),
        other => panic!("the bank saw {other:?}"),
    });
    amounts.collect()
}

/// Corrupts one member of an account's last crew once, and tries accounts until that worker is in
/// the next crew too, and on time. Returns that account and the answer.
fn corrupt_one_copy(rig: &Rig, kind: &str, handler: &str, body: &Value) -> (String, Value) {
    let mut round = 0;
    eventually("the fault fires", || {
        round += 1;
        let account = format!("{kind}-{round}");
        let funded =
            rig.invoke(&format!("account/{account}/deposit"), "funds", json!({"amount": 100}));
        let (worker, entity) =
            (funded.ok()["copies"][round % 2].clone(), format!("account/{account}"));
        rig.inject(json!({"node": worker, "kind": kind, "count": 1, "entity": entity}));
        let abandoned = counter(rig, "abandoned");
        let answer = rig.invoke(&format!("{entity}/{handler}"), "k", body.clone()).ok();
        let (has_fired, is_retried) = (rig.faults_fired() == 1, answer["attempts"] != 1);
        rig.clear_faults();
        if has_fired && !is_retried {
            // The corrupt copy was late, and was replaced before anything was compared.
            let is_left_out = !answer["copies"].as_array().unwrap().contains(&worker);
            assert!(is_left_out || counter(rig, "abandoned") > abandoned, "{kind}: {answer}");
            assert_eq!((&answer["result"]["balance"], rig.balance(&account)), (&json!(70), 70));
        }
        (has_fired && is_retried).then_some((account, answer))
    })
}

fn one_corrupt_copy_is_caught_and_retried(copies: u8) {
    let rig = Rig::faulty(copies, 12);
    let (withdrawal, payout) =
        (json!({"amount": 30}), json!({"amount": 30, "destination": "iban"}));
    for (kind, handler, body) in [
        ("flip_read", "withdraw", &withdrawal),
        ("flip_write", "withdraw", &withdrawal),
        ("wrong_result", "withdraw", &withdrawal),
        ("flip_call", "transfer", &json!({"to": "bob", "amount": 30})),
        ("flip_late", "payout_now", &payout),
    ] {
        let before = counter(&rig, "divergences");
        let (account, answer) = corrupt_one_copy(&rig, kind, handler, body);
        assert_eq!(answer["result"]["balance"], 70, "{kind}");
        assert_eq!((&answer["version"], &answer["attempts"]), (&json!(2), &json!(2)), "{kind}");
        assert_eq!(answer["copies"].as_array().unwrap().len(), usize::from(copies));
        assert_eq!(rig.balance(&account), 70, "{kind}");
        assert_eq!(counter(&rig, "divergences"), before + 1, "{kind}");
        assert_eq!(paid(&rig, &account), Vec::from_iter((body == &payout).then_some(30)));
    }
    let received = rig.get("/v1/entities/account/bob").ok();
    assert_eq!(received["state"]["balance"], 30 * received["version"].as_u64().unwrap());
}

/// An effect that was damaged after the copies agreed is never sent, and a damaged answer is never
/// believed.
fn damage_around_an_effect_is_caught(copies: u8) {
    for kind in ["flip_effect", "flip_outcome"] {
        let rig = Rig::faulty(copies, 6);
        rig.fund("alice", 100);
        // Any worker may be the one that sends the effect.
        rig.inject(json!({"node": "workers", "kind": kind, "count": 1}));
        let body = json!({"amount": 30, "destination": "iban"});
        let result = rig.invoke("account/alice/payout_now", "k", body).ok()["result"].clone();
        assert!(rig.faults_fired() > 0, "{kind}: {}", rig.get("/v1/faults").ok());
        assert_eq!(result, json!({"balance": 70, "outcome": "paid"}), "{kind}");
        assert_eq!(paid(&rig, "alice"), [30], "{kind}");
    }
}

fn corruption_everywhere_is_rejected_for_good(copies: u8) {
    let rig = Rig::faulty(copies, 15);
    rig.fund("alice", 100);
    rig.inject(json!({"node": "workers", "kind": "flip_write", "rate": 1}));
    let transfer = || rig.invoke("account/alice/transfer", "k", json!({"to": "bob", "amount": 1}));
    let rejection = transfer().problem(500, "diverged", "disagreed");
    assert_eq!((&rejection["attempts"], &rejection["effects"]), (&json!(4), &json!([])));
    let crews: Vec<Vec<String>> = serde_json::from_value(rejection["crews"].clone()).unwrap();
    let workers: BTreeSet<_> = crews.iter().flatten().collect();
    assert_eq!((crews.len(), workers.len()), (4, 4 * usize::from(copies)), "{crews:?}");

    rig.clear_faults();
    assert_eq!(transfer().problem(500, "diverged", ""), rejection);
    assert_eq!(rig.get("/v1/entities/account/alice/invocations/k").body, rejection);
    let alice = rig.get("/v1/entities/account/alice").ok();
    assert_eq!(alice, json!({"version": 1, "schema": 1, "state": {"balance": 100}}));
    rig.get("/v1/entities/account/bob").problem(404, "not_found", "");
    assert_eq!(["rejected", "retries", "divergences"].map(|name| counter(&rig, name)), [1, 3, 4]);
    rig.invoke("account/alice/withdraw", "next", json!({"amount": 1})).ok();
}

fn a_payout_whose_handler_never_agrees_is_named_and_debited(copies: u8) {
    let rig = Rig::faulty(copies, 12);
    rig.fund("alice", 100);
    rig.inject(json!({"node": "workers", "kind": "flip_late"}));
    let body = json!({"amount": 30, "destination": "iban"});
    let rejection = rig.invoke("account/alice/payout_now", "k", body).problem(500, "diverged", "");
    assert_eq!(rejection["effects"].as_array().unwrap().len(), 1);
    rig.await_balance("alice", 70);
    assert_eq!(paid(&rig, "alice"), [30]);
}

macro_rules! at_both_copy_counts {
    ($($test:ident),*) => {$(
        mod $test {
            #[test]
            fn at_2_copies() {
                super::$test(2);
            }

            #[test]
            fn at_3_copies() {
                super::$test(3);
            }
        }
    )*};
}

at_both_copy_counts!(
    one_corrupt_copy_is_caught_and_retried,
    damage_around_an_effect_is_caught,
    corruption_everywhere_is_rejected_for_good,
    a_payout_whose_handler_never_agrees_is_named_and_debited
);

#[test]
fn a_panic_ends_its_invocation_and_nothing_else() {
    let rig = Rig::faulty(2, 4);
    let failure =
        rig.invoke("specimen/s/panic", "k", json!(null)).problem(500, "handler_failed", "");
    assert_eq!(rig.invoke("specimen/s/panic", "k", json!(null)).body, failure);
    assert_eq!(rig.invoke("specimen/s/note", "next", json!("x")).ok()["version"], 1);
}

#[test]
fn a_divergence_report_outlasts_its_keeper() {
    let mut rig = Rig::faulty(3, 12);
    corrupt_one_copy(&rig, "flip_write", "withdraw", &json!({"amount": 30}));
    let id = rig.await_list("/v1/divergences", "divergences", 1)[0]["id"].clone();
    let keepers: Vec<_> = rig.cluster.manifest().keepers().cloned().collect();
    eventually("a keeper saves the report", || {
        let mut files =
            keepers.iter().flat_map(|it| it.data_dir.as_ref().unwrap().read_dir().unwrap());
        files.find(|file| {
            file.as_ref().unwrap().file_name().to_string_lossy().starts_with("divergences")
        })
    })
    .unwrap();

    keepers.iter().for_each(|keeper| rig.cluster.kill(&keeper.name).unwrap());
    keepers.iter().for_each(|keeper| rig.cluster.restart(&keeper.name).unwrap());
    rig.cluster.wait_until_ready().unwrap();
    let report = &rig.await_list("/v1/divergences", "divergences", 1)[0];
    assert_eq!((&report["id"], &report["handler"]), (&id, &json!("withdraw")));
}
