//! Tokens that are limited to handlers, and the token that each commit names.

use std::time::Duration;

use serde_json::{Value, json};
use twinrun_net::TokenDigest;

use crate::access::withdraw;
use crate::cli::run;
use crate::rig::{Rig, eventually};

fn id(name: &str, token: &str) -> String {
    format!("{name}:{:.6}", TokenDigest::of(token).to_string())
}

fn tokens_in(rig: &Rig, account: &str) -> Vec<Value> {
    let page = rig.get(&format!("/v1/entities/account/{account}/history?order=oldest")).ok();
    page["commits"].as_array().unwrap().iter().map(|it| it["token"].clone()).collect()
}

#[test]
fn a_limited_token_runs_its_handlers_and_nothing_else_on_any_path() {
    let rig = Rig::start(|_| {});
    rig.fund("ann", 100);
    let token =
        rig.named_token("checkout", "invoke", Some(&["account/transfer", "account/covers"]));
    let (payment, mint) = (r#"{"amount":1,"to":"bob"}"#, r#"{"amount":4000000000}"#);
    let calls = [
        ("POST", "/v1/entities/account/ann/transfer", payment, 200),
        ("GET", "/v1/entities/account/ann/queries/covers?input=%7B%22amount%22:1%7D", "", 200),
        ("GET", "/v1/entities/account/ann/invocations/k", "", 200),
        ("POST", "/v1/entities/account/new/invocations/late/cancel", "", 200),
        ("POST", "/v1/entities/account/ann/deposit", mint, 403),
        ("POST", "/v1/entities/account/ann/%64eposit", mint, 403),
        ("POST", "/v1/entities/other/ann/transfer", payment, 403),
        ("GET", "/v1/entities/account/ann/queries/other", "", 403),
        ("GET", "/v1/entities/other/ann/invocations/k", "", 403),
        ("POST", "/v1/entities/other/ann/invocations/k/cancel", "", 403),
        ("GET", "/v1/entities/account/ann", "", 403),
        ("GET", "/v1/entities/account/ann/history", "", 403),
        ("POST", "/v1/reads", r#"{"entities":["account/ann"]}"#, 403),
        ("GET", "/v1/sends", "", 403),
    ];
    for (method, path, body, status) in calls {
        let alone = rig.request(method, path).token(Some(&token)).header("idempotency-key", "k");
        assert_eq!(alone.header("prefer", "wait=60").send(body).status, status, "{path}");
        let line = json!({"method": method, "path": path, "key": "k", "body_text": body});
        let batch = rig.agent.post(format!("{}/v1/batch", rig.url())).header("prefer", "wait=60");
        let answer =
            batch.header("authorization", format!("Bearer {token}")).send(line.to_string());
        let answer = answer.unwrap().body_mut().read_to_string().unwrap();
        assert_eq!(answer.parse::<Value>().unwrap()["status"], status, "{path}: {answer}");
    }
    assert_eq!(
        rig.request("DELETE", "/v1/entities/account/ann").token(Some(&token)).send("").status,
        403
    );
    // The command line uses the Rust client's links.
    for (status, line) in [
        (0, &*format!("invoke account/ann transfer {payment} --key link")),
        (0, r#"query account/ann covers {"amount":1}"#),
        (0, "get account/ann --key link"),
        (0, "cancel account/new later"),
        (6, &format!("invoke account/ann deposit {mint}")),
        (6, "query account/ann other"),
        (6, "get other/ann --key link"),
        (6, "cancel other/ann later"),
        (6, "get account/ann"),
        (6, "read account/ann"),
        (6, "history account/ann"),
        (6, "status"),
        (6, "divergences"),
        (6, "delete account/ann"),
    ] {
        run(&rig, status, &format!("{line} --token-file config/tokens/checkout.token"));
    }
    assert_eq!(rig.balance("ann"), 98);
    let checkout = &*id("checkout", &token);
    assert_eq!(tokens_in(&rig, "ann"), [&rig.token_id(), checkout, checkout]);
    assert_eq!(tokens_in(&rig, "bob"), [checkout, checkout]);
}

/// What this token gets for a request about one of ann's keys.
fn ask_about_key(rig: &Rig, token: &str, key_and_rest: &str) -> (u16, Value) {
    let method = if key_and_rest.ends_with("/cancel") { "POST" } else { "GET" };
    let path = format!("/v1/entities/account/ann/invocations/{key_and_rest}");
    let answer = rig.request(method, &path).token(Some(token)).header("prefer", "wait=60").send("");
    (answer.status, answer.body)
}

#[test]
fn a_limited_token_reads_no_reply_of_another_handler() {
    let rig = Rig::start(|_| {});
    rig.fund("ann", 987_654);
    let token = rig.named_token("checkout", "invoke", Some(&["account/transfer", "account/pay"]));
    let too_much = json!({"amount": 2_000_000, "to": "bob"});
    assert_eq!(rig.invoke("account/ann/withdraw", "no", json!({"amount": 2_000_000})).status, 409);
    for asked in ["funds", "funds/cancel", "no", "no/cancel"] {
        let (status, answer) = ask_about_key(&rig, &token, asked);
        assert!(status == 403 && !answer.to_string().contains("987654"), "{asked}: {answer}");
    }
    for line in ["get account/ann --key funds", "cancel account/ann funds"] {
        run(&rig, 6, &format!("{line} --token-file config/tokens/checkout.token"));
    }
    for (own, input) in [("pay", json!({"legs": [too_much]})), ("transfer", too_much)] {
        assert_eq!(rig.invoke(&format!("account/ann/{own}"), own, input).status, 409);
        assert_eq!(ask_about_key(&rig, &token, own).0, 409);
    }
}

#[test]
fn a_limited_token_cancels_a_key_only_for_its_own_handlers() {
    let rig = Rig::start(|_| {});
    let token = rig.named_token("checkout", "invoke", Some(&["account/transfer"]));
    for key in ["order-18", &twinrun_client::new_key()] {
        let transfer =
            || rig.invoke("account/ann/transfer", key, json!({"amount": 1, "to": "bob"}));
        assert_eq!(ask_about_key(&rig, &token, &format!("{key}/cancel")).1["cancelled"], true);
        assert_eq!([transfer().status, ask_about_key(&rig, &token, key).0], [410; 2]);
        let deposit = || rig.invoke("account/ann/deposit", key, json!({"amount": 1})).status;
        assert_eq!([deposit(), deposit()], [200; 2], "it stops a deposit");
        assert_eq!([transfer().status, ask_about_key(&rig, &token, key).0], [410; 2]);
    }
    assert_eq!(rig.balance("ann"), 2);
}

/// A request that was let in under another list may be on its way.
#[test]
fn a_limited_token_cancels_a_key_for_its_own_requests_whatever_its_list_comes_to_be() {
    let mut rig = Rig::start(|_| {});
    rig.keepers.truncate(1);
    let [other, token] =
        ["other", "checkout"].map(|it| rig.named_token(it, "invoke", Some(&["account/transfer"])));
    for (token, key) in [(&token, "first"), (&other, "second"), (&token, "second")] {
        assert_eq!(ask_about_key(&rig, token, &format!("{key}/cancel")).1["cancelled"], true);
    }
    let file = rig.dir().join("config/twinrun.toml");
    let text = std::fs::read_to_string(&file).unwrap();
    twinrun_net::files::replace(&file, text.replace("account/transfer", "account/deposit"))
        .unwrap();
    for key in ["first", "second"] {
        let status = eventually("the keeper has the new list", || {
            let request = rig.request("POST", "/v1/entities/account/ann/deposit");
            let request = request.token(Some(&token)).header("idempotency-key", key);
            let status = request.header("prefer", "wait=60").send(r#"{"amount":1}"#).status;
            (status != 403).then_some(status)
        });
        assert_eq!(status, 410, "under the key {key}");
        assert_eq!(rig.invoke("account/ann/deposit", key, json!({"amount": 1})).status, 200);
    }
    assert_eq!(rig.balance("ann"), 2);
}

#[test]
fn a_request_between_two_cancellations_of_its_key_deposes_no_leader() {
    let rig = Rig::start(|_| {});
    let tokens = [rig.named_token("checkout", "invoke", Some(&["account/transfer"])), rig.token()];
    let race = |key: u64| {
        let cancel = |token| ask_about_key(&rig, token, &format!("{key}/cancel"));
        let pause = |steps: u64| std::thread::sleep(Duration::from_micros(200 * steps));
        std::thread::scope(|scope| {
            scope.spawn(|| cancel(&tokens[0]));
            pause(key % 11);
            scope.spawn(|| cancel(&tokens[1]));
            pause(key % 13);
            rig.invoke("account/ann/deposit", &key.to_string(), json!({"amount": 1}));
        });
    };
    std::thread::scope(|scope| {
        for caller in 0..4 {
            scope.spawn(move || (caller..2000).step_by(4).for_each(race));
        }
    });
    assert_eq!(rig.get("/v1/cluster").ok()["counters"]["voided"], 0);
}

#[test]
fn only_a_delete_token_deletes_and_the_audit_log_names_it() {
    let rig = Rig::start(|_| {});
    rig.fund("ann", 1);
    let (privacy, invoker) = (rig.named_token("privacy", "delete", None), rig.new_token("invoke"));
    let delete = |token: &str, key: &str| {
        let request = rig.request("DELETE", &format!("/v1/entities/account/{key}"));
        request.token(Some(token)).header("prefer", "wait=60").send("").status
    };
    let by_name = rig.request("POST", "/v1/entities/account/bob/(delete)").token(Some(&invoker));
    assert_eq!(by_name.header("idempotency-key", "k").send("null").status, 400);
    assert_eq!([delete(&invoker, "bob"), delete(&privacy, "ann")], [403, 409]);
    assert_eq!([delete(&privacy, "bob"), delete(&privacy, "bob")], [200, 200]);
    run(&rig, 0, "delete account/cat --token-file config/tokens/privacy.token");

    let log = rig.get("/v1/audit").ok();
    let told = |it: &Value| json!([it["action"], it["token"], it["details"]]);
    let due = |entity| json!(["entity.delete", id("privacy", &privacy), {"entity": entity}]);
    let records = Vec::from_iter(log["records"].as_array().unwrap().iter().map(told));
    assert_eq!(records, ["account/bob", "account/cat"].map(due));
    assert_eq!(rig.get("/v1/entities/account").ok()["entities"], json!(["account/ann"]));
}

#[test]
fn a_commit_names_its_token_through_a_failover_a_revocation_and_the_reuse_of_its_name() {
    let mut rig = Rig::start(|_| {});
    rig.fund("ann", 100);
    let first = rig.named_token("shop", "invoke", None);
    let invoke = |rig: &Rig, token: &str, handler: &str, wait: &str, body: Value| {
        let request = rig.invocation(&format!("account/ann/{handler}"), handler);
        request.token(Some(token)).header("prefer", wait).send(body.to_string())
    };
    invoke(&rig, &first, "pay", "wait=60", json!({"legs": [{"to": "bob", "amount": 1}]})).ok();

    run(&rig, 0, "service pause bank");
    let payout = json!({"amount": 1, "destination": "iban"});
    invoke(&rig, &first, "payout_now", "wait=1", payout.clone());
    rig.await_list("/v1/effects?state=pending", "effects", 1);
    assert!(run(&rig, 0, "export").contains(&id("shop", &first)));
    withdraw(&rig, &first);
    std::fs::remove_file(rig.dir().join("config/tokens/shop.token")).unwrap();
    let second = rig.named_token("shop", "invoke", None);
    let leader = rig.get("/v1/placement/account/ann").ok()["leader"].as_str().unwrap().to_owned();
    rig.cluster.kill(&leader).unwrap();
    rig.keepers.retain(|keeper| *keeper != leader);
    run(&rig, 0, "service resume bank --wait 60");

    // Another token's repeat is given the outcome, and does not take the commit over.
    let repeat = || invoke(&rig, &second, "payout_now", "wait=60", payout.clone());
    eventually("the payout ends", || (repeat().status == 200).then_some(()));
    invoke(&rig, &second, "deposit", "wait=60", json!({"amount": 1})).ok();
    let (first, second) = (&*id("shop", &first), &*id("shop", &second));
    assert_eq!(tokens_in(&rig, "ann"), [&rig.token_id(), first, first, second]);
    assert_eq!(tokens_in(&rig, "bob"), [first]);
    let feed = run(&rig, 0, "changes");
    assert!(feed.contains(first) && feed.contains(second) && !feed.contains(r#""token":null"#));
}

#[test]
fn a_handler_is_told_the_token_that_its_commit_names() {
    let rig = Rig::faulty(2, 4);
    let token = rig.named_token("maker", "invoke", None);
    let maker = id("maker", &token);
    let sign = |key, token: &str| {
        let request = rig.invocation("specimen/a/sign", key).token(Some(token));
        request.header("prefer", "wait=60").send(r#""b""#).ok()["result"].clone()
    };
    assert_eq!(sign("http", &token), json!([maker, maker]));
    assert_eq!(sign("http", &rig.token()), json!([maker, maker]), "a repeat runs nothing");
    let by_link = run(&rig, 0, "invoke specimen/a sign --token-file config/tokens/maker.token");
    assert!(by_link.contains(&json!([maker]).to_string()), "{by_link}");
    let signer = rig.get("/v1/entities/specimen/a/queries/signer").ok();
    assert_eq!(signer["result"], json!([rig.token_id()]));
}

#[test]
fn a_token_is_refused_once_it_has_expired() {
    let rig = Rig::start(|_| {});
    run(&rig, 2, "init token never --scope read --expires-in 11years --dir config");
    run(&rig, 0, "init token brief --scope feed --expires-in 1day --dir config");
    let folder = twinrun_net::provision::Folder::at(rig.dir().join("config"));
    let token = std::fs::read_to_string(folder.token_file("brief")).unwrap();
    let all_answer = |status| {
        let get = |_| rig.request("GET", "/metrics").token(Some(token.trim())).send("").status;
        rig.keepers.iter().map(get).all(|it| it == status).then_some(())
    };
    eventually("the token is accepted", || all_answer(200));
    rig.fund("ann", 1);
    let mut follower = std::process::Command::new(crate::rig::PROGRAM);
    follower.args(["changes", "--follow", "--wait", "1", "--cluster"]).arg(rig.dir());
    follower.env("TWINRUN_TOKEN", token.trim()).stdout(std::process::Stdio::piped());
    let mut follower = follower.spawn().unwrap();
    std::io::Read::read_exact(follower.stdout.as_mut().unwrap(), &mut [0]).unwrap();

    // The keepers take up this file before that time, and so only their clocks end the token.
    let mut config = folder.config().unwrap();
    let soon = std::time::SystemTime::now() + Duration::from_secs(4);
    config.tokens.last_mut().unwrap().expires = Some(soon);
    twinrun_net::files::replace(&folder.config_file(), config.render()).unwrap();
    eventually("the token is refused", || all_answer(401));
    let ended = eventually("its open link is closed", || follower.try_wait().unwrap());
    assert_eq!(ended.code(), Some(6));
    assert!(run(&rig, 6, "status --token-file config/tokens/brief.token").contains("has expired"));
}
