//! Listings of entities, and exports of their states.

use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::{Value, json};

use crate::cli;
use crate::rig::{Rig, eventually};

fn export_page(rig: &Rig, cursor: &Value) -> Value {
    rig.post("/v1/exports?types=account", json!({"cursor": cursor})).ok()
}

fn total(rig: &Rig) -> u64 {
    total_from(rig, export_page(rig, &Value::Null))
}

fn total_from(rig: &Rig, mut page: Value) -> u64 {
    let mut total = 0;
    loop {
        for (list, amount) in [("entities", "/state/balance"), ("sends", "/input/amount")] {
            let amounts =
                page[list].as_array().unwrap().iter().map(|it| it.pointer(amount).unwrap());
            total += amounts.map(|it| it.as_u64().unwrap()).sum::<u64>();
        }
        if page["next"].is_null() {
            return total;
        }
        page = export_page(rig, &page["next"]);
    }
}

#[test]
fn exports_balance_under_load_and_a_listing_outlasts_a_split_and_a_failover() {
    let mut rig = Rig::start(|_| {});
    (10..50).for_each(|n| rig.fund(&format!("a{n}"), 100));
    rig.fund("b", 100);
    let page = |rig: &Rig, cursor: &str| {
        rig.get(&format!("/v1/entities/account?prefix=a&limit=7&cursor={cursor}")).ok()
    };
    let mut pages = vec![page(&rig, "")];
    let first_cursor = pages[0]["next"].as_str().unwrap().to_owned();

    let is_done = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let transfer = |n| json!({"to": format!("a{}", n + 1), "amount": 3});
            let answers =
                Vec::from_iter((10..49).map(|n| {
                    rig.invoke(&format!("account/a{n}/transfer"), "t", transfer(n)).status
                }));
            is_done.store(true, Ordering::Relaxed);
            assert_eq!(answers, [200; 39]);
        });
        while !is_done.load(Ordering::Relaxed) {
            assert_eq!(total(&rig), 4100);
        }
    });
    cli::run(&rig, 0, "shard split 0 --at 32768");
    assert_eq!(total(&rig), 4100);
    assert_eq!(
        cli::run(&rig, 0, "export --type account").matches(r#""type":"entity""#).count(),
        41
    );
    assert_eq!(cli::run(&rig, 0, "list account --prefix b").trim(), "account/b");
    rig.get("/v1/entities/account?prefix=%ff").problem(400, "bad_request", "UTF-8");
    assert_eq!(rig.get("/v1/entities/account?prefix=").ok()["entities"][40], "account/b");
    cli::run(&rig, 2, "export --type acount");
    rig.get("/v1/entities/acount").problem(404, "unknown_type", "acount");
    rig.post("/v1/exports?types=acount", json!({})).problem(404, "unknown_type", "acount");
    rig.get(&format!("/v1/entities/account?cursor={first_cursor}")).problem(
        400,
        "bad_request",
        "prefix",
    );

    pages.push(page(&rig, &first_cursor));
    let keeper = rig.keepers.remove(0);
    rig.cluster.kill(&keeper).unwrap();
    while let Some(cursor) = pages.last().unwrap()["next"].as_str() {
        pages.push(page(&rig, cursor));
    }
    let listed = pages.iter().flat_map(|it| it["entities"].as_array().unwrap().clone());
    assert_eq!(
        Vec::from_iter(listed),
        Vec::from_iter((10..50).map(|n| json!(format!("account/a{n}"))))
    );
}

#[test]
fn a_backlog_of_sends_comes_in_pages_that_can_be_repeated() {
    let rig = Rig::start(|_| {});
    rig.fund("payer", 3000);
    cli::run(&rig, 0, "handler pause account/credit");
    let legs = Vec::from_iter((0..500).map(|n| json!({"to": format!("{n:0200}"), "amount": 1})));
    let body = json!({"legs": legs}).to_string();
    std::thread::scope(|scope| {
        for key in ["1", "2", "3", "4", "5", "6"] {
            let rig = &rig;
            let split =
                move || rig.invocation("account/payer/split", key).header("prefer", "wait=1");
            let is_committed = move |body: &str| (split().send(body).status == 202).then_some(());
            let body = &body;
            scope.spawn(move || eventually("a split to commit", || is_committed(body)));
        }
    });
    let page = |cursor: &Value| export_page(&rig, cursor);
    assert_eq!(total(&rig), 3000);
    let first = eventually("the receivers to queue the sends", || {
        Some(page(&Value::Null)).filter(|it| it["sends"] == json!([]))
    });
    let (mut cursor, mut sends) = (first["next"].clone(), 0);
    while !cursor.is_null() {
        // The first answer is taken for lost.
        page(&cursor);
        let again = page(&cursor);
        sends += again["sends"].as_array().unwrap().len();
        cursor = again["next"].clone();
    }
    assert_eq!(sends, 3000);

    let limited = rig.named_token("checkout", "invoke", Some(&["account/transfer"]));
    let (read, feed) = (rig.new_token("read"), rig.new_token("feed"));
    for (token, statuses) in [(limited, [403, 403]), (read, [200, 403]), (feed, [200, 200])] {
        let asks =
            [("GET", "/v1/entities/account", ""), ("POST", "/v1/exports?types=account", "{}")];
        let status =
            |(method, path, body)| rig.request(method, path).token(Some(&token)).send(body).status;
        assert_eq!(asks.map(status), statuses);
    }
}

#[test]
fn a_leader_that_is_cut_off_exports_and_lists_nothing_stale() {
    let mut rig = Rig::start(|it| (it.allow_faults, it.shards) = (true, Some(1)));
    rig.fund("alice", 10);
    let cut = eventually("no hand-over is under way", || {
        rig.get("/v1/placement/account/alice").ok()["leader"].as_str().map(str::to_owned)
    });
    let others = Vec::from_iter(rig.keepers.iter().filter(|it| **it != cut).cloned());
    rig.keepers = vec![cut.clone()];
    assert_eq!(total(&rig), 10);
    rig.post("/v1/faults", json!({"node": cut, "kind": "cut"})).ok();
    rig.keepers = others;
    rig.fund("bob", 1);

    rig.keepers = vec![cut];
    let ask = |method, path, body| rig.request(method, path).header("prefer", "wait=1").send(body);
    let export = ask("POST", "/v1/exports?types=account", "{}");
    if export.status != 503 {
        assert_eq!(total_from(&rig, export.ok()), 11);
    }
    let listing = ask("GET", "/v1/entities/account", "");
    if listing.status != 503 {
        let page = listing.ok();
        assert!(
            page["entities"] == json!(["account/alice", "account/bob"]) || page["next"].is_string()
        );
    }
}
