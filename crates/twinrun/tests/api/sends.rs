//! An operator holds back sends, and decides what becomes of each.

use serde_json::json;

use crate::cli::{json, run};
use crate::rig::{Rig, eventually};

#[test]
fn a_paused_handlers_sends_are_bounced_discarded_or_let_go() {
    let rig = Rig::start(|_| {});
    rig.fund("alice", 1000);
    rig.order("/v1/handlers/account/deposit/pause", json!({})).ok();
    assert_eq!(
        json(&rig, 0, "handler pause account/credit")["paused"],
        json!(["account/credit", "account/deposit"])
    );
    eventually("every keeper knows", || {
        let key = rand::random::<u64>().to_string();
        let deposit = rig.invocation("account/bob/deposit", &key).header("prefer", "wait=0");
        (deposit.send(r#"{"amount":1}"#).status == 503).then_some(())
    });
    let bob = rig.balance_or_zero("bob");

    let transfer = |amount: u64| {
        let call = rig.invocation("account/alice/transfer", &amount.to_string());
        call.header("prefer", "wait=1").send(json!({"to": "bob", "amount": amount}).to_string())
    };
    for amount in [1, 10, 100] {
        assert_eq!(transfer(amount).body["sends"], "pending");
    }
    let listed = rig.await_list("/v1/sends", "sends", 3);
    assert!(listed.iter().all(|send| send["reason"] == "its handler is paused"), "{listed:?}");
    let [one, ten, hundred] = [0, 1, 2].map(|nth| listed[nth]["id"].as_str().unwrap());

    for _repeat in 0..2 {
        run(&rig, 0, &format!("sends bounce {one} --note closed"));
        rig.post(&format!("/v1/sends/{ten}/discard"), json!({"by": "eve"})).ok();
    }
    rig.post(&format!("/v1/sends/{ten}/bounce"), json!({})).problem(404, "not_found", ten);
    run(&rig, 0, &format!("sends retry {hundred}"));
    rig.await_balance("alice", 890);
    assert_eq!(transfer(1).body["bounced"][0]["reason"], "an operator bounced it");
    assert_eq!(transfer(10).body["bounced"][0]["reason"], "an operator discarded it");
    assert_eq!(rig.balance_or_zero("bob"), bob);

    run(&rig, 0, "handler resume account/credit");
    rig.await_balance("bob", bob + 100);
    transfer(100).ok();
    assert_eq!(rig.get("/v1/handlers").ok()["paused"], json!(["account/deposit"]));
    let handled = rig.await_list("/v1/sends?state=handled", "sends", 3);
    let record =
        |nth: usize| ["state", "by", "note"].map(|field| handled[nth][field].as_str().unwrap());
    assert_eq!(
        [0, 1, 2].map(record),
        [["bounced", "ops", "closed"], ["discarded", "eve", ""], ["retried", "ops", ""]]
    );
    assert_eq!(handled[1]["input"], json!({"amount": 10}));
    assert_eq!(rig.get("/v1/timers").ok(), json(&rig, 0, "timers"));

    assert!(run(&rig, 2, "handler pause credit").contains("TYPE/HANDLER"));
    rig.post("/v1/sends/7/retry", json!({})).problem(404, "not_found", "ID");
}

#[test]
fn neither_a_pending_nor_a_bounced_send_looks_like_success() {
    let rig = Rig::start(|_| {});
    rig.fund("alice", 10);
    rig.order("/v1/handlers/account/credit/pause", json!({})).ok();
    eventually("every keeper knows", || {
        let probe = rig.invocation("account/bob/credit", "probe");
        (probe.send("{}").status == 503).then_some(())
    });
    let transfer = r#"invoke account/alice transfer {"to":"bob","amount":4} --key t --wait 1"#;
    let lines = [transfer, "get account/alice --key t"];
    let recall = || rig.get("/v1/entities/account/alice/invocations/t");
    let warns = |text: String| text.contains("committed") && text.contains("under a new key");

    eventually("the debit commits", || {
        let call = rig.invocation("account/alice/transfer", "t").header("prefer", "wait=1");
        (call.send(r#"{"to":"bob","amount":4}"#).status == 202).then_some(())
    });
    for line in lines {
        assert!(warns(run(&rig, 8, line)));
        assert_eq!(json(&rig, 8, line), recall().body);
    }

    let parked = rig.await_list("/v1/sends", "sends", 1);
    run(&rig, 0, &format!("sends bounce {}", parked[0]["id"].as_str().unwrap()));
    let bounced = eventually("it bounces", || Some(recall()).filter(|it| it.status != 202));
    let bounced = bounced.problem(424, "bounced", "under a new key");
    assert_eq!((&bounced["result"], &bounced["version"]), (&json!({"balance": 6}), &json!(2)));
    assert_eq!(bounced["bounced"][0]["to"], "account/bob");
    for line in lines {
        assert!(warns(run(&rig, 7, line)));
        assert_eq!(json(&rig, 7, line), bounced);
    }
}

impl Rig {
    fn balance_or_zero(&self, account: &str) -> u64 {
        self.get(&format!("/v1/entities/account/{account}")).body["state"]["balance"]
            .as_u64()
            .unwrap_or(0)
    }
}

#[test]
fn an_order_about_a_send_reaches_its_shard_while_the_directory_is_down() {
    let mut rig = Rig::start(|options| (options.keepers, options.shards) = (6, Some(6)));
    let mut holders = std::collections::BTreeMap::new();
    for shard in json(&rig, 0, "shard list")["shards"].as_array().unwrap() {
        holders.insert(shard["shard"].to_string(), shard["keepers"].as_array().unwrap().clone());
    }
    let directory = eventually("the directory has three replicas", || {
        let shards = rig.get("/v1/cluster").ok()["shards"].take();
        let directory =
            shards.as_array()?.iter().find(|it| !holders.contains_key(&it["shard"].to_string()))?;
        directory["replicas"].as_array().cloned().filter(|it| it.len() == 3)
    });
    let apart = holders.iter().find_map(|(shard, keepers)| {
        let others: Vec<_> = directory.iter().filter(|it| !keepers.contains(it)).collect();
        (others.len() >= 2).then_some((shard, others))
    });
    let (shard, others) = apart.unwrap();
    let bounce = format!("sends bounce {shard}-{shard}-0-1");
    let answer = crate::cli::command(&rig, &bounce);
    assert!(answer.1.contains("in its queue"), "{answer:?}");

    others[..2].iter().for_each(|it| rig.cluster.kill(it.as_str().unwrap()).unwrap());
    eventually("the shard answers", || {
        (crate::cli::command(&rig, &bounce) == answer).then_some(())
    });
}

#[test]
fn a_call_that_would_add_to_a_full_quota_gets_429_until_an_operator_raises_it() {
    let rig = Rig::start(|_| {});
    rig.fund("alice", 1_000_000);
    assert_eq!(rig.get("/v1/sends/quota").ok(), json!({"bytes": 256 << 20}));
    rig.order("/v1/sends/quota", json!({"bytes": 1})).problem(400, "bad_request", "64 KiB");
    assert_eq!(rig.order("/v1/sends/quota", json!({"bytes": 65_536})).ok()["bytes"], 65_536);
    rig.order("/v1/handlers/account/credit/pause", json!({})).ok();

    let transfer = |wait: &str| {
        let call = rig.invocation("account/alice/transfer", &rand::random::<u64>().to_string());
        call.header("prefer", wait).send(json!({"to": "bob", "amount": 1}).to_string()).status
    };
    eventually("the quota is full", || {
        (0..50).for_each(|_| _ = transfer("wait=0"));
        (transfer("wait=1") == 429).then_some(())
    });
    eventually("the handler is named", || {
        rig.get("/v1/cluster").ok()["warnings"]
            .to_string()
            .contains("stored for account/credit")
            .then_some(())
    });
    rig.fund("carol", 1);

    assert_eq!(json(&rig, 0, "sends quota --mb 64"), json!({"bytes": 64 << 20}));
    eventually("calls are taken again", || (transfer("wait=1") == 202).then_some(()));
    run(&rig, 0, "handler resume account/credit");
    eventually("every credit arrives", || {
        (rig.balance_or_zero("alice") + rig.balance_or_zero("bob") == 1_000_000).then_some(())
    });
}
