//! The audit log of operators' changes.

use serde_json::{Value, json};

use crate::cli::{self, run};
use crate::rig::{Rig, eventually};

#[test]
fn each_change_is_listed_once_with_its_token_after_a_failover() {
    let (mut rig, _bank) = Rig::with_a_senseless_bank();
    let ann = rig.named_token("ann", "admin", None);
    let anns_id = format!("ann:{:.6}", twinrun_net::TokenDigest::of(&ann).to_string());
    rig.fund("alice", 100);
    rig.invoke("account/alice/payout", "p", json!({"amount": 30, "destination": "iban"})).ok();
    let effect = rig.await_list("/v1/effects?state=unknown", "effects", 1)[0]["key"].clone();
    let settle = |body: Value| {
        let path = format!("/v1/effects/{}/settle", effect.as_str().unwrap());
        rig.request("POST", &path).token(Some(&ann)).send(body.to_string())
    };
    settle(json!({"performed": true, "dry_run": true})).ok();
    settle(json!({"performed": false, "by": "Ann", "note": format!("pasted {ann}")})).ok();
    settle(json!({"performed": true})).problem(409, "conflict", "settled");
    rig.order("/v1/services/bank", json!({"paused": true, "max_per_s": null})).ok();
    run(&rig, 0, "handler pause account/close --token-file config/tokens/ann.token");
    run(&rig, 0, "shard split 0 --at 32768");

    let before = cli::json(&rig, 0, "audit");
    let keeper = rig.keepers.remove(0);
    rig.cluster.kill(&keeper).unwrap();
    let (mut records, mut query) = (Vec::new(), Some(String::new()));
    while let Some(cursor) = query {
        let ask = || Some(rig.get(&format!("/v1/audit?limit=1{cursor}")));
        let page = eventually("a page", || ask().filter(|it| it.status != 503)).ok();
        records.extend(page["records"].as_array().unwrap().clone());
        query = page["next"].as_str().map(|next| format!("&cursor={next}"));
    }
    assert_eq!(json!(records), before["records"]);
    let listed = records.iter().map(|it| json!([it["token"], it["action"], it["details"]]));
    let (admin, set) = (rig.token_id(), json!({"paused": true, "max_per_s": null}));
    let settled =
        json!({"effect": effect, "performed": false, "by": "Ann", "note": "pasted twr_..."});
    let expected = [
        json!([anns_id, "effect.settle", settled]),
        json!([admin, "service.edit", {"service": "bank", "set": set}]),
        json!([anns_id, "handler.pause", {"handler": "account/close"}]),
        json!([admin, "shard.split", {"shard": "0", "offset": 32768}]),
    ];
    assert_eq!(Vec::from_iter(listed), expected);

    let since = rig.get(&format!("/v1/audit?since={}", records[2]["at"].as_str().unwrap())).ok();
    assert_eq!(since, json!({"records": records[2..], "next": null}));
    let reader = rig.new_token("read");
    rig.request("GET", "/v1/audit").token(Some(&reader)).send("").problem(403, "forbidden", "feed");
}

#[test]
fn a_pasted_token_is_stored_nowhere_and_a_name_that_begins_like_one_is_kept() {
    let (rig, _bank) = Rig::with_a_senseless_bank();
    rig.fund("alice", 100);
    rig.invoke("account/alice/payout", "p", json!({"amount": 30, "destination": "iban"})).ok();
    let effect = rig.await_list("/v1/effects?state=unknown", "effects", 1)[0]["key"].clone();
    let note = format!("twr_1001 ran with {}", rig.token());
    let path = format!("/v1/effects/{}/settle", effect.as_str().unwrap());
    rig.post(&path, json!({"performed": true, "by": rig.token(), "note": note})).ok();
    rig.order("/v1/machines/worker-1/quarantine", json!({"note": note})).ok();
    let settled = json!(rig.await_list("/v1/effects?state=settled", "effects", 1));
    for shown in [settled, rig.get("/v1/machines").ok()].map(|it| it.to_string()) {
        assert!(shown.contains("twr_1001 ran with twr_...") && !shown.contains(&rig.token()));
    }

    run(&rig, 0, "delete account/twr_1001");
    let log = rig.get("/v1/audit").ok();
    let deletion = log["records"].as_array().unwrap().last().unwrap();
    assert_eq!(deletion["details"], json!({"entity": "account/twr_1001"}));
}
