//! Commands that must not tell an operator that all is well.

use std::io::{Read, Write};
use std::net::TcpStream;

use serde_json::json;
use twinrun_local::Signal;
use twinrun_proto::NodeId;

use crate::cli::{command, run};
use crate::rig::{Rig, eventually};

#[test]
fn a_pause_of_a_name_that_no_worker_has_is_kept_and_is_no_success() {
    let mut rig = Rig::start(|_| {});
    rig.fund("alice", 1);
    for (path, body) in [
        ("services/Bank", json!({"paused": true})),
        ("handlers/account/withdrawal/pause", json!({})),
        ("handlers/acount/withdraw/pause", json!({})),
    ] {
        let pause = || Some(rig.order(&format!("/v1/{path}"), body.clone()));
        let answer = eventually("a worker answers", || pause().filter(|it| it.status != 200));
        answer.problem(409, "unknown_name", "is kept");
    }
    assert!(run(&rig, 0, "handler list").contains("account/withdrawal"));
    run(&rig, 0, "handler resume account/withdrawal");
    // Only sends can invoke `credit`.
    for known in ["service pause bank", "service pause *", "handler pause account/credit"] {
        run(&rig, 0, known);
    }

    let nodes = rig.get("/v1/cluster").ok()["nodes"].take();
    for worker in nodes.as_array().unwrap().iter().filter(|it| it["role"] == "worker") {
        rig.cluster.kill(worker["name"].as_str().unwrap()).unwrap();
    }
    for unchecked in ["handler pause account/withdraw", "service pause unheard_of"] {
        assert!(run(&rig, 4, &format!("{unchecked} --wait 5")).contains("no worker answered"));
    }
    assert!(run(&rig, 0, "handler list").contains("account/withdraw"));
}

#[test]
fn a_pause_of_all_services_is_no_success_while_one_runs_by_its_own_policy() {
    let rig = Rig::start(|_| {});
    run(&rig, 0, "service limit bank --in-flight 5");
    assert!(run(&rig, 1, "service pause *").contains("bank"));
    rig.order("/v1/services/*", json!({"paused": true})).problem(409, "conflict", "bank");
    assert_eq!(rig.get("/v1/services").ok()["services"]["*"]["paused"], true);
    for order in ["pause bank", "pause *", "resume bank", "resume *"] {
        run(&rig, 0, &format!("service {order}"));
    }
}

/// A worker that is late is passed over, and the name with it.
fn await_unknown_name(rig: &Rig, order: &str) {
    let is_unknown = || command(rig, order).0.code() == Some(4);
    eventually(order, || is_unknown().then_some(()));
}

#[test]
fn a_limit_or_a_declaration_for_a_name_that_no_worker_has_is_no_success() {
    let rig = Rig::start(|_| {});
    for (order, undoing) in [
        ("limit Bank --per-second 5", "limit Bank --per-second 0"),
        ("limit BANK --in-flight 5", "limit BANK --in-flight 0"),
        ("deduplicates bnak --for 60", "deduplicates bnak --for 0"),
    ] {
        for misspelt in [undoing, order] {
            await_unknown_name(&rig, &format!("service {misspelt}"));
        }
        run(&rig, 0, &format!("service {undoing}"));
    }
    for known in ["limit bank --in-flight 5", "deduplicates bank --for 0", "resume Bank"] {
        run(&rig, 0, &format!("service {known}"));
    }
}

#[test]
fn a_name_and_a_type_are_checked_while_only_the_last_worker_answers() {
    let rig = Rig::start(|_| {});
    let names = rig.cluster.processes().map(|(name, _)| name);
    let mut workers: Vec<_> = names.filter(|it| it.starts_with("worker")).collect();
    workers.sort_by_key(|name| NodeId::of(name));
    for silent in &workers[..workers.len() - 1] {
        rig.cluster.signal(silent, Signal::STOP).unwrap();
    }
    await_unknown_name(&rig, "service pause Bank");
    let cancel = "cancel account/unwritten k --wait 1";
    eventually(cancel, || command(&rig, cancel).0.success().then_some(()));
}

#[test]
fn a_command_knows_a_misspelt_type_whose_shard_is_not_on_the_directorys_keepers() {
    let rig = Rig::start(|options| options.keepers = 6);
    rig.fund("alice", 1);
    let apart = eventually("a shard has no replica on the directory's leader", || {
        let shards = rig.get("/v1/cluster").ok()["shards"].take();
        let directory = shards.as_array()?.last()?["leader"].as_str()?.to_owned();
        let is_apart = |entity: &String| {
            !run(&rig, 0, &format!("get {entity} --placement --json")).contains(&directory)
        };
        (0..32).map(|nth| format!("acount/{nth}")).find(is_apart)
    });
    for line in [format!("get {apart} --key k"), format!("cancel {apart} k")] {
        eventually(&line, || (command(&rig, &line).0.code() == Some(2)).then_some(()));
    }
}

#[test]
fn a_keeper_is_not_safe_to_stop_while_the_other_two_cannot_reach_each_other() {
    let rig = Rig::start(|options| (options.allow_faults, options.shards) = (true, Some(1)));
    let leader = eventually("one keeper leads the shard and the directory", || {
        let shards = rig.get("/v1/cluster").ok()["shards"].take();
        let leader = shards[0]["leader"].as_str()?.to_owned();
        (shards[1]["leader"] == leader).then_some(leader)
    });
    let others: Vec<_> = rig.keepers.iter().filter(|it| **it != leader).collect();
    rig.post("/v1/faults", json!({"node": others[0], "kind": "cut", "peers": [others[1]]})).ok();
    let ask = format!("node safe-to-stop {leader}");
    run(&rig, 1, &ask);

    rig.request("DELETE", "/v1/faults").send("").ok();
    eventually("it is safe again", || command(&rig, &ask).0.success().then_some(()));
}

#[test]
fn a_keeper_is_not_safe_to_stop_while_another_is_stopping() {
    let rig = Rig::start(|_| {});
    let ask = format!("node safe-to-stop {}", rig.keepers[1]);
    eventually("it is safe", || command(&rig, &ask).0.success().then_some(()));
    let stopping = rig.cluster.manifest().node(&rig.keepers[0]).unwrap();
    let address = stopping.http.as_ref().unwrap().trim_start_matches("http://");
    // The keeper lingers for a request whose body it has asked for.
    let mut open = TcpStream::connect(address).unwrap();
    let head = "POST /v1/entities/account/a/deposit HTTP/1.1\r\nhost: k\r\nidempotency-key: k\r\n\
                expect: 100-continue\r\ncontent-length: 12";
    write!(open, "{head}\r\nauthorization: Bearer {}\r\n\r\n", rig.token()).unwrap();
    let mut interim = [0; 12];
    open.read_exact(&mut interim).unwrap();
    assert_eq!(&interim, b"HTTP/1.1 100");

    rig.cluster.signal(&stopping.name, Signal::TERM).unwrap();
    eventually("its HTTP port closes", || TcpStream::connect(address).err());
    let risk = run(&rig, 1, &ask);
    assert!(risk.contains(&stopping.name), "{risk}");
}
