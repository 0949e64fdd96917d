//! An operator's work over HTTP.

use std::collections::BTreeSet;

use serde_json::json;

use crate::rig::{Rig, eventually, without_lookups};

#[test]
fn an_unknown_payout_stays_debited_until_it_is_settled_once() {
    let (rig, _bank) = Rig::with_a_senseless_bank();
    rig.fund("alice", 100);
    rig.invoke("account/alice/payout", "p", json!({"amount": 30, "destination": "iban"})).ok();
    let mut effect = rig.await_list("/v1/effects?state=unknown", "effects", 1).remove(0);
    assert_eq!(
        (&effect["entity"], &effect["idempotency_key"]),
        (&json!("account/alice"), &json!("p"))
    );
    assert_eq!(rig.metric("twinrun_effects{state=\"unknown\"}"), 1.0);

    let path = format!("/v1/effects/{}", effect["key"].as_str().unwrap());
    let settle = |body| rig.post(&format!("{path}/settle"), body);
    settle(json!({"performed": false, "dry_run": true})).ok();
    let payout = json!({"account": "alice", "amount": 30, "destination": "iban", "reference": "p"});
    effect["request"] = format!("POST /payouts {payout}").into();
    assert_eq!(without_lookups(rig.get(&path).ok()), without_lookups(effect));
    assert_eq!(rig.balance("alice"), 70);

    settle(json!({"performed": false, "note": "not on the statement", "by": "ops"})).ok();
    rig.await_balance("alice", 100);
    settle(json!({"performed": true})).problem(409, "conflict", "settled");
    let settlement = &rig.get(&path).ok()["settlement"];
    assert_eq!(
        (&settlement["by"], &settlement["note"]),
        (&json!("ops"), &json!("not on the statement"))
    );
    rig.await_list("/v1/effects?state=unknown", "effects", 0);
    assert_eq!(rig.balance("alice"), 100);
}

#[test]
fn a_paused_service_holds_its_effects_and_cursors_list_each_once() {
    let rig = Rig::start(|_| {});
    rig.order("/v1/services/bank", json!({"deduplicates_for_s": 60})).ok();
    let policy = rig.order("/v1/services/bank", json!({"paused": true})).ok();
    assert_eq!(policy, json!({"paused": true, "deduplicates_for_s": 60}));
    let is_known = || rig.metric("twinrun_service_paused{service=\"bank\"}") == 3.0;
    eventually("every keeper knows", || is_known().then_some(()));
    for n in 0..20 {
        rig.fund(&format!("a{n}"), 1);
        rig.invoke(&format!("account/a{n}/payout"), "p", json!({"amount": 1, "destination": "x"}))
            .ok();
    }
    let (mut listed, mut cursor) = (Vec::new(), Some(String::new()));
    while let Some(from) = cursor {
        let page = rig.get(&format!("/v1/effects?state=pending&limit=3&cursor={from}")).ok();
        let effects = page["effects"].as_array().unwrap();
        assert!(effects.len() <= 3);
        listed.extend(effects.iter().map(|effect| effect["entity"].to_string()));
        cursor = page["next"].as_str().map(Into::into);
    }
    assert_eq!(
        (listed.len(), BTreeSet::from_iter(&listed).len(), rig.bank_log().len()),
        (20, 20, 0)
    );

    rig.order("/v1/services/bank", json!({"paused": false, "deduplicates_for_s": null})).ok();
    rig.await_list("/v1/effects?state=pending", "effects", 0);
    assert_eq!(rig.bank_log().len(), 20);
}

#[test]
fn a_send_that_cannot_commit_is_pending_and_listed() {
    let rig = Rig::faulty(2, 8);
    rig.fund("alice", 10);
    rig.inject(json!({"node": "workers", "kind": "flip_write", "entity": "account/bob"}));
    let body = json!({"to": "bob", "amount": 4});
    let answer = eventually("the debit commits", || {
        let transfer = rig.invocation("account/alice/transfer", "t").header("prefer", "wait=1");
        Some(transfer.send(body.to_string())).filter(|answer| answer.status != 503)
    });
    assert_eq!((answer.status, &answer.body["sends"]), (202, &json!("pending")));
    assert_eq!(rig.await_list("/v1/sends?state=parked", "sends", 1)[0]["to"], "account/bob");

    rig.clear_faults();
    rig.invoke("account/alice/transfer", "t", body).ok();
    assert_eq!([rig.balance("alice"), rig.balance("bob")], [6, 4]);
}

#[test]
fn a_quarantined_machine_gets_no_work_until_it_is_released() {
    let rig = Rig::start(|options| options.copies = Some(2));
    // A keeper does not list a worker that it first hears of as quarantined.
    eventually("every keeper has every worker", || {
        let count = |state| rig.metric(&format!("twinrun_workers{{state=\"{state}\"}}"));
        (count("up") + count("slow") == 3.0 * 6.0).then_some(())
    });
    let machine = rig.order("/v1/machines/worker-1/quarantine", json!({"note": "bad fan"})).ok();
    assert_eq!((&machine["trust"], &machine["note"]), (&json!("quarantined"), &json!("bad fan")));
    eventually("every keeper knows", || {
        (rig.metric("twinrun_workers{state=\"quarantined\"}") == 3.0).then_some(())
    });
    assert_eq!(rig.state_of("worker-1"), "quarantined");
    for n in 0..40 {
        let answer = rig.invoke(&format!("account/a{n}/deposit"), "k", json!({"amount": 1})).ok();
        assert!(!answer["copies"].as_array().unwrap().contains(&json!("worker-1")));
    }
    assert_eq!(rig.order("/v1/machines/worker-1/release", json!({})).ok()["trust"], "probation");
    rig.order("/v1/machines/worker-2/release", json!({})).problem(
        409,
        "conflict",
        "not quarantined",
    );
    rig.get("/v1/machines/nobody").problem(404, "not_found", "nobody");
}

#[test]
fn each_call_is_counted_and_timed_once() {
    let rig = Rig::start(|options| options.copies = Some(2));
    let series = [
        "twinrun_committed_total",
        "twinrun_invocation_seconds_count",
        r#"twinrun_stage_seconds_count{origin="call",stage="crew"}"#,
    ];
    let counted = rig.under_steady_leaders(|key| {
        let before = series.map(|it| rig.metric(it));
        for n in 0..40 {
            rig.invoke(&format!("account/a{n}/deposit"), &key.to_string(), json!({"amount": 1}))
                .ok();
        }
        [0, 1, 2].map(|nth| rig.metric(series[nth]) - before[nth])
    });
    assert_eq!(counted, [40.0; 3]);
}

#[test]
fn every_alert_watches_a_real_metric_and_has_a_runbook_entry() {
    let rig = Rig::start(|_| {});
    rig.order("/v1/services/bank", json!({"paused": false})).ok();
    let served = eventually("the service is known", || {
        Some(rig.get("/metrics").ok().to_string()).filter(|text| text.contains("service_paused"))
    });
    let rules = include_str!("../../../../deploy/alerts.yaml");
    let tests = include_str!("../../../../deploy/alerts.test.yaml");
    let runbook = include_str!("../../../../docs/reference/alerts.md");
    let words = rules.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    for metric in words.filter(|word| word.starts_with("twinrun_")) {
        assert!(served.contains(metric), "{metric} is not served");
    }
    let alerts: Vec<_> = rules.lines().filter_map(|line| line.split_once("alert: ")).collect();
    assert!(!alerts.is_empty());
    for (_, alert) in alerts {
        assert!(runbook.contains(&format!("### {alert}\n")), "{alert} has no runbook entry");
        assert!(tests.contains(&format!("alertname=\"{alert}\"")), "{alert} fires in no test");
    }
}

#[test]
fn invocations_are_counted_by_handler_and_a_caller_cannot_add_names() {
    let rig = Rig::start(|_| {});
    rig.fund("alice", 1000);
    let count = |handler: &str, outcome: &str| {
        let labels = format!(r#"handler="account.{handler}",outcome="{outcome}""#);
        format!("twinrun_handler_invocations_total{{{labels}}}")
    };
    let expected = [
        (count("transfer", "committed"), 1.0),
        (count("transfer", "declined"), 1.0),
        (count("credit", "delivered"), 1.0),
        (count("made_up", "refused"), 0.0),
        (r#"twinrun_handler_seconds_count{handler="account.transfer"}"#.into(), 2.0),
    ];
    let counted = rig.under_steady_leaders(|key| {
        let before = expected.clone().map(|(series, _)| (rig.metric(&series), series));
        for (handler, amount) in
            [("transfer", 1), ("transfer", 9999), ("transfer", -1), ("made_up", 2)]
        {
            let (target, key) = (format!("account/alice/{handler}"), format!("{key}/{amount}"));
            let body = json!({"amount": amount, "to": "bob"}).to_string();
            rig.invocation(&target, &key).header("prefer", "wait=25").send(body);
        }
        before.map(|(before, series)| (series.clone(), rig.metric(&series) - before))
    });
    assert_eq!(counted, expected);
    // A refusal is not kept, so a keeper's client that asks twice is refused twice.
    assert!(rig.metric(&count("transfer", "refused")) >= 1.0);
}
