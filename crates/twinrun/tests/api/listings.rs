//! Listings of entities, and exports of their states.

use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::{Value, json};

use crate::cli;
use crate::rig::Rig;

fn total(rig: &Rig) -> u64 {
    let (mut cursor, mut total) = (Value::Null, 0);
    loop {
        let page = rig.post("/v1/exports?types=account", json!({"cursor": cursor})).ok();
        for (list, amount) in [("entities", "/state/balance"), ("sends", "/input/amount")] {
            let amounts =
                page[list].as_array().unwrap().iter().map(|it| it.pointer(amount).unwrap());
            total += amounts.map(|it| it.as_u64().unwrap()).sum::<u64>();
        }
        cursor = page["next"].clone();
        if cursor.is_null() {
            return total;
        }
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
