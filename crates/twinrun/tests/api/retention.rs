//! The policy on idempotency keys and history, from the command line and over HTTP.

use std::time::{Duration, Instant};

use serde_json::json;

use crate::cli::run;
use crate::rig::Rig;

#[test]
fn only_new_undated_keys_are_refused_and_an_old_dated_one_has_expired() {
    let rig = Rig::faulty(2, 4);
    let deposit = |key: &str| rig.invoke("account/alice/deposit", key, json!({"amount": 5}));
    let first = deposit("order-1").ok();
    run(&rig, 2, "retention --keep-keys 5s");
    assert!(run(&rig, 0, "retention --keep-keys 1080h").contains("kept for 45d"));
    let policy = rig.order("/v1/retention", json!({"refuse_undated_keys": true})).ok();
    assert_eq!(
        policy,
        json!({"keep_keys_s": 45 * 86_400, "refuse_undated_keys": true, "archive": false,
            "keep_history_s": 0, "keep_history_on_disk_s": 86_400, "keep_archive_s": 0,
            "archive_id": null, "erase_within_s": 7 * 86_400})
    );
    assert_eq!(rig.get("/v1/retention").ok(), policy);

    assert_eq!(deposit("order-1").ok(), first);
    deposit("order-2").problem(400, "bad_request", "only dated");
    let key = run(&rig, 0, "key");
    deposit(key.trim()).ok();
    let old = key.trim().replace("dated_01", "dated_00");
    deposit(&old).problem(410, "key_expired", "may have committed");
    run(&rig, 11, &format!("cancel account/alice {old}"));
    assert_eq!(rig.balance("alice"), 10);
}

#[test]
fn a_leaders_clock_that_is_a_little_ahead_expires_no_commit_early() {
    const KEPT: Duration = Duration::from_secs(3);
    let rig = Rig::faulty(2, 4);
    run(&rig, 0, &format!("retention --keep-history {}s", KEPT.as_secs()));
    let began = Instant::now();
    rig.fund("alice", 1);
    for keeper in &rig.keepers {
        rig.post("/v1/faults", json!({"node": keeper, "kind": "clock_skew", "ms": 3000})).ok();
    }
    while began.elapsed() < KEPT {
        let page = rig.get("/v1/entities/account/alice/history").body;
        assert!(page["commits"] != json!([]) || began.elapsed() >= KEPT, "{page}");
        std::thread::sleep(KEPT / 50);
    }
}
