//! Many calls in one request.

use std::collections::BTreeMap;
use std::io::{BufRead, BufReader};

use serde_json::{Value, json};
use twinrun_sdk::http::content_digest;

use crate::access::withdraw;
use crate::openapi;
use crate::rig::{Rig, eventually};

/// Each line of the answer as it comes, once it has passed its digest and the OpenAPI document.
pub fn stream(rig: &Rig, token: &str, calls: &[Value]) -> impl Iterator<Item = Value> + use<> {
    let body: String = calls.iter().map(|call| format!("{call}\r\n")).collect();
    let content = content_digest(body.as_bytes());
    let request = content_digest(format!("POST\n/v1/batch\n\n{content}").as_bytes());
    let response = (rig.agent.post(format!("{}/v1/batch", rig.url())))
        .header("authorization", format!("Bearer {token}"))
        .header("prefer", "wait=60")
        .header("content-digest", content)
        .header("twinrun-request-digest", &request)
        .send(body)
        .unwrap();
    assert_eq!(response.status(), 200);
    BufReader::new(response.into_body().into_reader()).lines().map(move |text| {
        let text = text.unwrap();
        let line: Value = serde_json::from_str(&text).unwrap();
        let (covered, _) = text.rsplit_once(",\"digest\"").unwrap();
        assert_eq!(line["digest"], content_digest(format!("{request}\n{covered}").as_bytes()));
        openapi::check("POST", "/v1/batch", 200, "application/jsonl", &line).unwrap();
        line
    })
}

fn in_order(lines: impl Iterator<Item = Value>) -> Vec<Value> {
    let mut numbered = BTreeMap::new();
    for line in lines {
        assert_eq!(numbered.insert(line["line"].as_u64().unwrap(), line), None);
    }
    numbered.into_values().collect()
}

fn post(target: &str, key: &str, body: Value) -> Value {
    json!({"method": "POST", "path": format!("/v1/entities/{target}"), "key": key, "body": body})
}

fn get(target: &str) -> Value {
    json!({"method": "GET", "path": format!("/v1/entities/{target}")})
}

#[test]
fn a_batch_is_served_as_its_calls_would_be() {
    let rig = Rig::start(|_| {});
    rig.fund("a%2Fb", 5);
    rig.fund("gus", 5);
    each_call_gets_the_answer_of_a_single_request(&rig);
    each_call_needs_its_own_scope(&rig);
    a_batch_that_is_refused_runs_nothing(&rig);
    a_slow_call_holds_up_no_other_and_may_outlast_its_token(&rig);
    unread_answers_give_way_to_new_batches(&rig);
}

fn each_call_gets_the_answer_of_a_single_request(rig: &Rig) {
    let calls = [
        (post("account/ann/deposit", "k", json!({"amount": (1_u64 << 53) + 1})), 200),
        (post("account/bob/withdraw", "k", json!({"amount": 1})), 409),
        (post("account/gus/deposit", "funds", json!({"amount": 2})), 422),
        (post("account/cy/deposit", "k", json!("x".repeat(300_000))), 413),
        (post("account/cy/invocations/c/cancel", "", Value::Null), 200),
        (get("account/a%2Fb"), 200),
        (get("account/a%2Fb/queries/covers?input=%7B%22amount%22:1%7D"), 200),
        (get("account/a%2Fb/invocations/funds"), 200),
        (get("account/a%2Fb/history?limit=1&order=oldest"), 200),
        (get("account/a%2Fb?limit=1"), 400),
        (get("account/nobody"), 404),
        (get("account/ann/no/such/route"), 404),
    ];
    let lines = in_order(stream(rig, &rig.token(), &calls.clone().map(|(call, _)| call)));
    assert_eq!(lines.len(), calls.len());
    for ((call, status), line) in calls.iter().zip(lines) {
        let text = |name: &str| call[name].as_str().unwrap_or_default();
        let body = call.get("body").map(Value::to_string).unwrap_or_default();
        let alone =
            rig.request(text("method"), text("path")).header("idempotency-key", text("key"));
        assert_eq!(line["status"], *status, "{line}");
        assert_eq!(line["answer"], alone.send(body).body);
    }
}

fn each_call_needs_its_own_scope(rig: &Rig) {
    let calls = [
        post("account/dee/deposit", "k", json!({"amount": 1})),
        get("account/dee"),
        json!({"method": "GET", "path": "/v1/cluster"}),
        json!({"method": "POST", "path": "/v1/batch"}),
        get("account"),
    ];
    let lines = in_order(stream(rig, &rig.new_token("read"), &calls));
    assert_eq!(Vec::from_iter(lines.iter().map(|it| &it["status"])), [403, 404, 400, 400, 400]);
}

fn a_batch_that_is_refused_runs_nothing(rig: &Rig) {
    let call = format!("{}\n", post("account/eve/deposit", "k", json!({"amount": 1})));
    let batch = || rig.request("POST", "/v1/batch");
    batch().send(format!("{call}\n{}", &call[..40])).problem(400, "bad_request", "line 3");
    batch().send(call.repeat(10_001)).problem(413, "too_large", "10000 calls");
    let changed = batch().header("content-digest", &content_digest(b"")).send(call);
    changed.problem(400, "bad_request", "Content-Digest");
    assert_eq!(rig.get("/v1/entities/account/eve").status, 404);
}

fn a_slow_call_holds_up_no_other_and_may_outlast_its_token(rig: &Rig) {
    rig.order("/v1/handlers/account/credit/pause", json!({})).ok();
    eventually("the payee's shard knows", || {
        (rig.invocation("account/fay/credit", "probe").send("{}").status == 503).then_some(())
    });
    let transfer = post("account/ann/transfer", "t", json!({"to": "fay", "amount": 1}));
    let mut hasty = transfer.clone();
    hasty["wait"] = json!(0.2);
    let reads = (0..600).map(|_| get("account/a%2Fb"));
    let calls: Vec<_> = [transfer, hasty].into_iter().chain(reads).collect();
    let doomed = rig.new_token("invoke");
    let streams = [&rig.token(), &doomed].map(|token| {
        let mut lines = stream(rig, token, &calls);
        let early = in_order(lines.by_ref().take(601));
        assert_eq!(early[0]["line"], 2);
        assert!(early[1..].iter().all(|line| line["status"] == 200));
        lines
    });

    withdraw(rig, &doomed);
    let is_refused = |_| rig.request("GET", "/metrics").token(Some(&doomed)).send("").status == 401;
    eventually("the token is refused", || rig.keepers.iter().all(is_refused).then_some(()));
    rig.order("/v1/handlers/account/credit/resume", json!({})).ok();
    let late =
        streams.map(|lines| Vec::from_iter(lines.map(|it| json!([it["line"], it["status"]]))));
    assert_eq!(late, [[json!([1, 200])], [json!([1, 503])]]);
}

fn unread_answers_give_way_to_new_batches(rig: &Rig) {
    let (url, body) =
        (format!("{}/v1/batch", rig.url()), format!("{}\n", get("account")).repeat(10_000));
    let send = || {
        rig.agent.post(&url).header("authorization", format!("Bearer {}", rig.token())).send(&body)
    };
    // Together they have more calls than a keeper has places.
    let [oldest, ..] = &mut [(); 10]
        .map(|()| eventually("a batch has room", || send().ok().filter(|it| it.status() == 200)));
    assert!(oldest.body_mut().read_to_vec().is_err(), "its connection was kept");
}
