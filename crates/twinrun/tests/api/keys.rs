//! A key means the same by HTTP, on the command line and in a handler's send, or all refuse it.

use std::process::{Command, Output};

use serde_json::json;

use crate::rig::{PROGRAM, Rig};

fn deposit_by_command(rig: &Rig, entity: &str, key: &str) -> Output {
    let mut command = Command::new(PROGRAM);
    command.args(["invoke", entity, "deposit", r#"{"amount":1}"#, "--key", key, "--cluster"]);
    command.arg(rig.dir()).env_remove("TWINRUN_TOKEN").output().unwrap()
}

#[test]
fn a_key_means_the_same_through_every_interface_or_is_refused_by_all() {
    let rig = Rig::start(|_| {});
    let deposit =
        |account, key| rig.invoke(&format!("account/{account}/deposit"), key, json!({"amount": 1}));
    for (count, key) in (1..).zip(["a ", " b", "c d", "\"e\"", "f,g", "é\u{a0}", "%2E", "h/../i"])
    {
        assert!(deposit_by_command(&rig, "account/alice", key).status.success(), "{key:?}");
        let first = deposit("alice", key).ok();
        assert_eq!(rig.balance("alice"), count, "{key:?}");
        let encoded: String = key.bytes().map(|byte| format!("%{byte:02X}")).collect();
        let path = format!("/v1/entities/account/alice/invocations/{encoded}");
        assert_eq!(rig.get(&path).ok(), first, "{key:?}");
    }

    for (dots, encoded) in [(".", "%2E"), ("..", "%2E%2E")] {
        deposit("alice", dots).problem(400, "bad_request", "a URL cannot name");
        deposit(encoded, "k").problem(400, "bad_request", "a URL cannot name");
        let transfer = rig.invoke("account/alice/transfer", "k", json!({"to": dots, "amount": 1}));
        transfer.problem(400, "bad_request", "a URL cannot name");
        for (entity, key) in [("account/alice", dots), (&format!("account/{dots}"), "k")] {
            let complaint = deposit_by_command(&rig, entity, key).stderr;
            assert!(String::from_utf8(complaint).unwrap().contains("a URL cannot name"));
        }
    }
    assert_eq!(rig.balance("alice"), 8);
}
