//! Read-only handlers, by HTTP and from the command line.

use serde_json::json;

use crate::cli::{json, run};
use crate::rig::{Answer, Rig};

fn covers(rig: &Rig, token: &str, amount: u64) -> Answer {
    let path = format!("/v1/entities/account/ann/queries/covers?input=%7B%22amount%22:{amount}%7D");
    rig.request("GET", &path).token(Some(token)).send("")
}

#[test]
fn a_query_needs_only_the_read_scope_and_leaves_no_trace() {
    let rig = Rig::start(|_| {});
    let token = rig.new_token("read");
    assert_eq!(covers(&rig, &token, 1).ok(), json!({"result": false, "version": 0}));
    rig.get("/v1/entities/account/ann").problem(404, "not_found", "never written");
    for version in 1..=20 {
        rig.invoke("account/ann/deposit", &version.to_string(), json!({"amount": 1})).ok();
        assert_eq!(covers(&rig, &token, version).ok(), json!({"result": true, "version": version}));
        assert_eq!(covers(&rig, &token, version + 1).ok()["result"], false);
    }
    assert_eq!(rig.get("/v1/changes").ok()["commits"].as_array().unwrap().len(), 20);

    std::fs::write(rig.dir().join("read"), &token).unwrap();
    let line = r#"query account/ann covers {"amount":20} --token-file read"#;
    assert_eq!(json(&rig, 0, line), json!({"result": true, "version": 20}));
    assert!(run(&rig, 2, r#"query account/ann deposit {"amount":1}"#).contains("no query"));
    covers(&rig, &token, 0).problem(400, "bad_request", "an amount must be");
    rig.get("/v1/entities/account/ann/queries/covers?input=%7B").problem(
        400,
        "bad_request",
        "JSON",
    );
    rig.invoke("account/ann/covers", "k", json!({"amount": 1})).problem(404, "unknown_handler", "");

    run(&rig, 0, "handler pause account/covers");
    covers(&rig, &token, 1).problem(503, "unavailable", "paused");
    run(&rig, 0, "handler resume account/covers");
    assert_eq!(covers(&rig, &token, 1).ok()["version"], 20);
}
