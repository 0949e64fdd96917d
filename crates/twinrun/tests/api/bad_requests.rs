//! Each kind of bad request is refused with its cause, and uses up nothing.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::json;
use twinrun_proto::limits;
use twinrun_sdk::http::content_digest;

use crate::rig::{Rig, eventually};

const DEPOSIT: &str = "account/alice/deposit";
const ONE: &str = r#"{"amount":1}"#;

#[test]
fn a_bad_invocation_names_its_cause_and_leaves_its_key_unused() {
    let rig = Rig::start(|_| {});
    let deposit = || rig.invocation(DEPOSIT, "k");
    let deep = format!("{}{}", "[".repeat(100), "]".repeat(100));
    for (body, cause) in [
        ("", "empty"),
        ("{\"amount\":", "JSON"),
        ("{\"amount\":1} x", "trailing"),
        (&deep, "nest"),
        ("{}", "amount"),
        ("{\"amount\":0}", "amount"),
        ("{\"amount\":-1}", "-1"),
        ("{\"amount\":1.5}", "1.5"),
        ("{\"amount\":\"1\"}", "string"),
        ("{\"amount\":9223372036854775808}", "2^63"),
    ] {
        deposit().send(body).problem(400, "bad_request", cause);
    }
    deposit().send(*b"\"\xff\"").problem(400, "bad_request", "JSON");
    deposit().send(vec![b' '; limits::BODY_BYTES + 1]).problem(413, "too_large", "limit");
    deposit().send(vec![b' '; 20 << 20]).problem(413, "too_large", "limit");

    let long = "k".repeat(limits::KEY_BYTES + 1);
    for (request, cause) in [
        (rig.request("POST", "/v1/entities/account/alice/deposit"), "Idempotency-Key"),
        (deposit().header("idempotency-key", "other"), "more than one"),
        (rig.invocation(DEPOSIT, ""), "idempotency key"),
        (rig.invocation(DEPOSIT, &long), "idempotency key"),
        (rig.invocation(&format!("account/{long}/deposit"), "k"), "entity key"),
        (rig.invocation("account/a%0Ab/deposit", "k"), "control characters"),
        (rig.invocation("account/%FF/deposit", "k"), "UTF-8"),
        (rig.invocation("acc%20ount/alice/deposit", "k"), "entity type"),
        (rig.invocation("account/alice/de%20posit", "k"), "handler name"),
        (deposit().header("content-digest", &content_digest(b"{}")), "Content-Digest"),
        (deposit().header("content-digest", "sha-256=:"), "Content-Digest"),
    ] {
        request.send(ONE).problem(400, "bad_request", cause);
    }
    let zipped = deposit().header("content-encoding", "gzip").send(ONE);
    assert_eq!(zipped.headers["accept-encoding"], "identity");
    zipped.problem(415, "unsupported_encoding", "Content-Encoding");
    rig.invocation("planet/alice/deposit", "k").send(ONE).problem(404, "unknown_type", "planet");
    rig.invocation("account/alice/steal", "k").send(ONE).problem(404, "unknown_handler", "steal");
    rig.invocation("account/alice/credit", "k").send(ONE).problem(404, "unknown_handler", "credit");
    for (token, cause, error) in
        [(None, "Authorization", ""), (Some("wrong"), "not valid", ", error=\"invalid_token\"")]
    {
        let refusal = deposit().token(token).send(ONE);
        assert_eq!(refusal.headers["www-authenticate"], format!("Bearer realm=\"twinrun\"{error}"));
        refusal.problem(401, "unauthorized", cause);
    }
    deposit().token(Some(&rig.new_token("read"))).send(ONE).problem(403, "forbidden", "invoke");

    rig.get("/v1/entities/account/alice").problem(404, "not_found", "never written");
    let sound = deposit().header("content-digest", &content_digest(ONE.as_bytes()));
    assert_eq!(sound.header("traceparent", "junk").send(ONE).ok()["version"], 1);
}

#[test]
fn a_bad_request_of_an_operator_names_its_cause() {
    let rig = Rig::start(|_| {});
    rig.get("/v2").problem(404, "not_found", "path");
    let wrong_method = rig.request("PUT", "/v1/cluster").send("");
    assert_eq!(wrong_method.headers["allow"], "GET");
    wrong_method.problem(405, "method_not_allowed", "GET");
    for (path, cause) in [
        ("/v1/effects", "state"),
        ("/v1/effects?state=lost", "state"),
        ("/v1/effects?state=unknown&cursor=abc", "cursor"),
        ("/v1/effects?state=unknown&limit=0", "limit"),
        ("/v1/sends?state=gone", "parked"),
        ("/v1/divergences?limit=1001", "limit"),
    ] {
        rig.get(path).problem(400, "bad_request", cause);
    }
    rig.order("/v1/services/bank", json!({"paused": null})).problem(400, "bad_request", "null");
    let settle = |key: &str, body| rig.post(&format!("/v1/effects/{key}/settle"), body);
    settle(&"0".repeat(36), json!({"performed": true})).problem(404, "not_found", "effect");
    settle(&"f".repeat(36), json!({"performed": true})).problem(404, "not_found", "effect");
    settle("short", json!({"performed": true})).problem(404, "not_found", "36");
    settle(&"0".repeat(36), json!({"note": ""})).problem(400, "bad_request", "performed");
    for method in ["GET", "POST", "DELETE"] {
        rig.request(method, "/v1/faults").send("").problem(403, "forbidden", "--allow-faults");
    }

    let (head, get) = (ureq::head(format!("{}/healthz", rig.url())).call(), rig.get("/healthz"));
    let head = head.unwrap().into_parts().0.headers;
    assert_eq!(head["content-digest"], content_digest(b""));
    assert_eq!(head["repr-digest"], get.headers["content-digest"]);
    assert_eq!(head["content-length"], get.headers["content-length"]);

    // A body that is announced as too large is refused before any of it is sent.
    let mut socket = TcpStream::connect(rig.url().trim_start_matches("http://")).unwrap();
    let head = format!("Authorization: Bearer {}\r\nContent-Length: 999999999", rig.token());
    write!(socket, "POST /v1/entities/{DEPOSIT} HTTP/1.1\r\nHost: x\r\n{head}\r\n\r\n").unwrap();
    let mut answer = String::new();
    socket.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 413"), "{answer}");
}

#[test]
fn a_bad_fault_is_not_injected() {
    let rig = Rig::faulty(2, 4);
    for (fault, cause) in [
        (json!({"node": "worker-99", "kind": "flip_write"}), "worker-99"),
        (json!({"node": "worker-0", "kind": "melt"}), "melt"),
        (json!({"node": "keeper-0", "kind": "flip_write"}), "does not apply"),
        (json!({"node": "workers", "kind": "flip_write", "rate": 2}), "rate"),
        (json!({"node": "workers", "kind": "flip_write", "rte": 1}), "rte"),
        (json!({"node": "workers", "kind": "flip_write", "entity": "alice"}), "entity"),
        (json!({"node": "workers", "kind": "stall"}), "ms"),
        (json!({"node": "workers", "kind": "stall", "ms": -1}), "ms"),
        (json!({"node": "workers", "kind": "cut", "peers": ["nobody"]}), "nobody"),
    ] {
        rig.post("/v1/faults", fault).problem(400, "bad_request", cause);
    }
    assert_eq!(rig.get("/v1/faults").ok()["faults"], json!([]));
}

#[test]
fn a_misspelt_type_is_not_taken_for_an_empty_entity() {
    let rig = Rig::start(|_| {});
    rig.fund("alice", 1);
    for keeper in rig.cluster.manifest().keepers() {
        for rest in ["", "/invocations/k", "/history"] {
            let path = format!("/v1/entities/acount/alice{rest}");
            // A read that gets no worker's answer within a second says only that it found nothing.
            let misspelt = eventually(&path, || {
                let answer = rig.request_to(keeper.http.as_ref().unwrap(), "GET", &path).send("");
                let found_nothing =
                    answer.body["code"] == "not_found" || answer.body["commits"] == json!([]);
                (!found_nothing).then_some(answer)
            });
            misspelt.problem(404, "unknown_type", "acount");
        }
    }
    rig.get("/v1/entities/account/bob").problem(404, "not_found", "never written");
    assert_eq!(rig.get("/v1/entities/account/bob/history").ok()["commits"], json!([]));
}

#[test]
fn a_byte_order_mark_is_no_part_of_a_token_or_an_authority() {
    let rig = Rig::start(|_| {});
    let mut status = std::process::Command::new(env!("CARGO_BIN_EXE_twinrun"));
    status.arg("status").current_dir(rig.dir());
    for (option, file) in [
        ("--cluster", "cluster.json"),
        ("--ca", "config/ca.pem"),
        ("--token-file", "config/tokens/read.token"),
    ] {
        let text = std::fs::read_to_string(rig.dir().join(file)).unwrap();
        let marked = rig.dir().join(format!("{file}.marked"));
        std::fs::write(&marked, format!("\u{feff}{text}")).unwrap();
        status.arg(option).arg(marked);
    }
    let output = status.output().unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn a_filter_with_no_value_is_not_taken_for_no_filter() {
    let rig = Rig::start(|_| {});
    for path in ["entities/account/a/history?before=", "changes?since=", "changes?type"] {
        rig.get(&format!("/v1/{path}")).problem(400, "bad_request", "has no value");
    }
    assert_eq!(rig.get("/v1/changes?cursor=").ok()["commits"], json!([]));
}
