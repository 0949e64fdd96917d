//! Reads of several entities.

use serde_json::json;

use crate::cli;
use crate::rig::Rig;

#[test]
fn entities_are_read_together_in_the_order_given() {
    let rig = Rig::start(|_| {});
    (1..=20).for_each(|amount| rig.fund(&format!("a{amount}"), amount));
    let read = |entities| rig.post("/v1/reads", json!({"entities": entities}));
    let a20 = json!({"entity": "account/a20", "version": 1, "schema": 1, "state": {"balance": 20}});
    let nobody = json!({"entity": "account/no/body", "version": 0, "schema": 0, "state": null});
    let answer = read(json!(["account/a20", "account/no/body", "account/a20"])).ok();
    assert_eq!(answer, json!({"entities": [a20, nobody, a20]}));
    assert_eq!(cli::json(&rig, 0, "read account/a20 account/no/body account/a20"), answer);
    assert!(cli::run(&rig, 0, "read account/a1 account/a20").contains(r#"{"balance":20}"#));
    assert_eq!(read(json!([])).ok(), json!({"entities": []}));

    let accounts = |count| json!((0..count).map(|n| format!("account/a{n}")).collect::<Vec<_>>());
    let answer = read(accounts(1000)).ok();
    let balances = answer["entities"].as_array().unwrap().iter();
    assert_eq!(balances.filter_map(|it| it["state"]["balance"].as_u64()).sum::<u64>(), 210);
    rig.fund("a0", 1);

    read(accounts(1001)).problem(400, "bad_request", "the limit of 1000");
    read(json!(["account/a1", "account"])).problem(400, "bad_request", "entities[1]");
    read(json!(["account/a1", "acount/a2"])).problem(404, "unknown_type", "acount");
    assert!(cli::run(&rig, 2, "read account/a1 acount/a2").contains("no entity type"));
    read(json!("account/a1")).problem(400, "bad_request", "");
}
