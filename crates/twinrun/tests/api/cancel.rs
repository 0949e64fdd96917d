//! A caller that gives up makes sure of what became of its payment.

use std::thread;

use serde_json::{Value, json};
use twinrun_local::Signal;

use crate::cli::{json, run};
use crate::rig::{Rig, eventually};

fn cancel(rig: &Rig, account: &str, key: &str) -> Value {
    let path = format!("/v1/entities/account/{account}/invocations/{key}/cancel");
    rig.request("POST", &path).header("prefer", "wait=60").send("").ok()
}

#[test]
fn a_key_is_cancelled_for_good_or_else_its_outcome_is_given() {
    let rig = Rig::start(|_| {});
    rig.fund("alice", 10);
    let withdraw =
        |key, amount| rig.invoke("account/alice/withdraw", key, json!({"amount": amount}));
    let (paid, declined) = (withdraw("paid", 1).ok(), withdraw("declined", 99).body);
    for _repeat in 0..2 {
        assert_eq!(cancel(&rig, "alice", "unused%20"), json!({"cancelled": true}));
        assert_eq!(json(&rig, 0, "cancel account/alice unused"), json!({"cancelled": true}));
        withdraw("unused", 1).problem(410, "cancelled", "never runs");
        for (key, status, outcome) in [("paid", 200, &paid), ("declined", 409, &declined)] {
            let too_late = json!({"cancelled": false, "status": status, "outcome": outcome});
            assert_eq!(cancel(&rig, "alice", key), too_late);
            assert_eq!(json(&rig, 10, &format!("cancel account/alice {key}")), too_late);
        }
    }
    rig.get("/v1/entities/account/alice/invocations/unused").problem(410, "cancelled", "");
    run(&rig, 9, r#"invoke account/alice deposit {"amount":1} --key unused"#);
    assert!(run(&rig, 10, "cancel account/alice paid").contains("not cancelled: it committed"));
    assert_eq!(rig.balance("alice"), 9);

    rig.order("/v1/services/bank", json!({"paused": true})).ok();
    eventually("a payout waits for the bank", || {
        let account = rand::random::<u64>().to_string();
        rig.fund(&account, 1);
        let payout = rig.invocation(&format!("account/{account}/payout_now"), "open");
        payout.header("prefer", "wait=1").send(r#"{"amount":1,"destination":"iban"}"#);
        // It may yet be paid or be cancelled, so the cancellation has no answer.
        let path = format!("/v1/entities/account/{account}/invocations/open/cancel");
        let answer = rig.request("POST", &path).send("");
        (answer.status == 503 && answer.body["detail"].as_str()?.contains("still running"))
            .then_some(())
    });
}

#[test]
fn a_misspelt_type_is_not_taken_for_an_entity_on_which_nothing_ran() {
    let rig = Rig::start(|_| {});
    rig.fund("alice", 10);
    let path = "/v1/entities/acount/alice/invocations/funds/cancel";
    let refused = rig.request("POST", path).header("prefer", "wait=60").send("");
    refused.problem(404, "unknown_type", "acount");
    for line in ["cancel acount/alice funds", "history acount/alice", "get acount/alice"] {
        let mut command = std::process::Command::new(crate::rig::PROGRAM);
        command.args(line.split(' ')).arg("--cluster").arg(rig.dir());
        eventually(line, || (command.output().unwrap().status.code() == Some(2)).then_some(()));
    }
}

#[test]
fn with_no_worker_up_a_cancellation_is_confirmed_only_if_its_type_is_known_to_exist() {
    let mut rig = Rig::start(|_| {});
    rig.fund("alice", 10);
    (0..6).for_each(|nth| rig.cluster.kill(&format!("worker-{nth}")).unwrap());
    let misspelt = rig.post("/v1/entities/acount/alice/invocations/funds/cancel", json!({}));
    assert_eq!(misspelt.status, 503, "{}", misspelt.body);
    assert_eq!(cancel(&rig, "alice", "unused"), json!({"cancelled": true}));
}

#[test]
fn a_request_in_a_paused_keepers_socket_never_runs_once_its_key_is_cancelled() {
    let mut rig = Rig::start(|_| {});
    rig.fund("alice", 10);
    let paused = rig.keepers.remove(0);
    let keeper = rig.cluster.manifest().node(&paused).unwrap().http.clone().unwrap();
    rig.cluster.signal(&paused, Signal::STOP).unwrap();
    let withdrawal = rig.request_to(&keeper, "POST", "/v1/entities/account/alice/withdraw");
    let withdrawal = withdrawal.header("idempotency-key", "late").header("prefer", "wait=60");
    let (cancelled, late) = thread::scope(|scope| {
        let late = scope.spawn(|| withdrawal.send(r#"{"amount":1}"#));
        let cancelled = cancel(&rig, "alice", "late");
        rig.cluster.signal(&paused, Signal::CONT).unwrap();
        (cancelled, late.join().unwrap())
    });
    assert_eq!(cancelled, json!({"cancelled": true}));
    late.problem(410, "cancelled", "");
    assert_eq!(rig.balance("alice"), 10);
}

#[test]
fn of_payments_that_race_with_their_cancellations_just_the_uncancelled_commit() {
    let rig = &Rig::start(|_| {});
    rig.fund("alice", 1000);
    let race = |key: String| {
        thread::scope(|scope| {
            let body = json!({"to": "bob", "amount": 1});
            let transfer = scope.spawn(|| rig.invoke("account/alice/transfer", &key, body));
            let is_cancelled = cancel(rig, "alice", &key)["cancelled"] == true;
            assert_eq!(transfer.join().unwrap().status, if is_cancelled { 410 } else { 200 });
            u64::from(!is_cancelled)
        })
    };
    let paid: u64 = thread::scope(|scope| {
        let races = |caller| (0..40).map(|nth| race(format!("{caller}-{nth}"))).sum::<u64>();
        let callers: Vec<_> = (0..16).map(|caller| scope.spawn(move || races(caller))).collect();
        callers.into_iter().map(|caller| caller.join().unwrap()).sum()
    });
    assert_eq!(rig.balance("alice"), 1000 - paid);
}
