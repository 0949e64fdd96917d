//! Every handler of the example ledger, and what an idempotency key promises.

use std::io::{BufRead, BufReader};

use serde_json::json;
use twinrun_mocks::bank::Action;

use crate::rig::{Rig, eventually};

#[test]
fn a_key_has_one_outcome_on_every_keeper() {
    let rig = Rig::start(|_| {});
    rig.get("/v1/entities/account/alice").problem(404, "not_found", "never written");
    rig.get("/v1/entities/account/alice/invocations/d").problem(
        404,
        "not_found",
        "idempotency key",
    );

    let first = rig.invoke("account/alice/deposit", "d", json!({"amount": 70})).ok();
    assert_eq!((&first["result"], &first["version"]), (&json!({"balance": 70}), &json!(1)));
    assert!(
        first["copies"].as_array().unwrap().iter().all(|it| it.to_string().contains("worker-"))
    );
    let decline = || rig.invoke("account/alice/withdraw", "w", json!({"amount": 100}));
    assert_eq!(decline().problem(409, "declined", "")["reason"], "insufficient_funds");
    rig.invoke("account/alice/deposit", "more", json!({"amount": 70})).ok();

    for _ in &rig.keepers {
        assert_eq!(
            rig.invocation("account/alice/deposit", "d").send(" {\"amount\" : 70} ").ok(),
            first
        );
        assert_eq!(rig.get("/v1/entities/account/alice/invocations/d").ok(), first);
        // It stays declined, although the money is now there.
        decline().problem(409, "declined", "insufficient_funds");
        rig.get("/v1/entities/account/alice/invocations/w").problem(409, "declined", "");
    }
    rig.invoke("account/alice/deposit", "d", json!({"amount": 71})).problem(
        422,
        "key_reused",
        "key",
    );
    rig.invoke("account/alice/withdraw", "d", json!({"amount": 70})).problem(
        422,
        "key_reused",
        "key",
    );
    let read = rig.get("/v1/entities/account/alice").ok();
    assert_eq!(read, json!({"version": 2, "schema": 1, "state": {"balance": 140}}));

    let concurrent =
        || rig.invoke("account/bob/deposit", "d", json!({"amount": 1})).ok()["version"].clone();
    std::thread::scope(|scope| {
        (0..12).for_each(|_| _ = scope.spawn(|| assert_eq!(concurrent(), 1)))
    });
    assert_eq!(rig.balance("bob"), 1);
}

#[test]
fn a_read_on_another_keeper_sees_each_write() {
    let rig = Rig::start(|_| {});
    let (entity, key) = ("account/a%2Fb%20%C3%A9%3F", "é /?%");
    for n in 1..=50 {
        rig.invoke(&format!("{entity}/deposit"), &format!("{key}{n}"), json!({"amount": 2})).ok();
        let read = rig.get(&format!("/v1/entities/{entity}")).ok();
        assert_eq!(read, json!({"version": n, "schema": 1, "state": {"balance": 2 * n}}));
    }
    let recalled = rig.get(&format!("/v1/entities/{entity}/invocations/%C3%A9%20%2F%3F%257")).ok();
    assert_eq!(recalled["version"], 7);
}

#[test]
fn credits_are_committed_before_the_reply_or_bounce_back() {
    let rig = Rig::start(|_| {});
    rig.fund("alice", 100);
    let sent = rig.invoke("account/alice/transfer", "t", json!({"to": "bob", "amount": 10})).ok();
    assert_eq!((sent["result"]["balance"].as_u64(), rig.balance("bob")), (Some(90), 10));

    let legs = [("bob", 1), ("carol", 2), ("alice", 3)]
        .map(|(to, amount)| json!({"to": to, "amount": amount}));
    rig.invoke("account/alice/split", "s", json!({"legs": legs})).ok();
    assert_eq!(["alice", "bob", "carol"].map(|account| rig.balance(account)), [87, 11, 2]);

    let authorize = |merchant| {
        let body = json!({"merchant": merchant, "amount": 7, "currency": "EUR"});
        rig.invoke("account/alice/authorize", merchant, body)
    };
    let result = &authorize("shop").ok()["result"];
    assert!(result["code"].is_string() && !result["at"].is_null(), "{result}");
    assert_eq!(authorize("risky-shop").problem(409, "declined", "")["reason"], "risk");
    assert_eq!([rig.balance("alice"), rig.balance("shop")], [80, 7]);

    rig.fund("full", i64::MAX as u64);
    rig.invoke("account/full/deposit", "d", json!({"amount": 1}))
        .problem(409, "declined", "overflow");
    let bounced = rig.invoke("account/alice/transfer", "b", json!({"to": "full", "amount": 5}));
    assert_eq!((bounced.status, &bounced.body["code"]), (424, &json!("bounced")));
    assert_eq!(bounced.body["result"], json!({"balance": 75}));
    let which =
        json!([{"index": 0, "to": "account/full", "handler": "credit", "reason": "overflow"}]);
    assert_eq!(bounced.body["bounced"], which);
    rig.await_balance("alice", 80);
    let repeat = rig.invoke("account/alice/transfer", "b", json!({"to": "full", "amount": 5}));
    assert_eq!((repeat.status, repeat.body), (424, bounced.body));
}

#[test]
fn each_payout_reaches_the_bank_once_and_a_refused_one_costs_nothing() {
    let rig = Rig::start(|_| {});
    rig.fund("alice", 100);
    let pay = |handler: &str, amount: u64, destination: &str| {
        let body = json!({"amount": amount, "destination": destination});
        rig.invoke(&format!("account/alice/{handler}"), &amount.to_string(), body).ok()["result"]
            .clone()
    };
    for _ in 0..2 {
        assert_eq!(pay("payout_now", 1, "iban"), json!({"balance": 99, "outcome": "paid"}));
        assert_eq!(pay("payout_now", 2, "refuse"), json!({"balance": 99, "outcome": "refused"}));
        assert_eq!(pay("payout", 4, "iban"), json!({"balance": 95}));
        assert_eq!(pay("payout", 8, "refuse"), json!({"balance": 87}));
    }
    rig.await_balance("alice", 95);
    rig.await_list("/v1/effects?state=pending", "effects", 0);
    let log =
        eventually("the bank has all four", || Some(rig.bank_log()).filter(|log| log.len() >= 4));
    let mut seen: Vec<_> = log
        .into_iter()
        .map(|action| match action {
            Action::Paid(payout) => (payout.reference, true),
            Action::Refused(payout) => (payout.reference, false),
            Action::Invalid { why } => panic!("{why}"),
        })
        .collect();
    seen.sort();
    assert_eq!(
        seen,
        [("1", true), ("2", false), ("4", true), ("8", false)].map(|(id, paid)| (id.into(), paid))
    );
}

#[test]
fn a_lookup_that_is_down_leaves_the_key_unused() {
    // Bound and never listening, so it refuses connections and no other test can take it.
    let closed = tokio::net::TcpSocket::new_v4().unwrap();
    closed.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let url = format!("http://{}", closed.local_addr().unwrap());
    let rig = Rig::start(|options| _ = options.services.insert("risk".into(), url));
    rig.fund("alice", 10);
    let body = json!({"merchant": "shop", "amount": 7, "currency": "EUR"});
    let answer = rig.invoke("account/alice/authorize", "k", body);
    assert!(answer.headers.contains_key("retry-after"));
    answer.problem(503, "unavailable", "risk");
    rig.invoke("account/alice/withdraw", "k", json!({"amount": 1})).ok();
}

#[test]
fn a_traceparent_reaches_the_bank_and_is_no_part_of_the_request() {
    let bank = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", bank.local_addr().unwrap());
    let rig = Rig::start(|options| _ = options.services.insert("bank".into(), url));
    rig.fund("alice", 10);
    let pay = |trace: &str| {
        let traceparent = format!("00-{}-{}-01", trace.repeat(32), "1".repeat(16));
        let payout =
            rig.invocation("account/alice/payout", "k").header("traceparent", &traceparent);
        payout.send(r#"{"amount":1,"destination":"iban"}"#).ok()
    };
    assert_eq!(pay("a"), pay("b"));
    let lines = BufReader::new(bank.accept().unwrap().0).lines().map(Result::unwrap);
    let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
    let expected = format!("traceparent: 00-{}-", "a".repeat(32));
    assert!(head.iter().any(|line| line.starts_with(&expected)), "{head:?}");
}
