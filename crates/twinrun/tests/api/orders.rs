//! Operators' changes that race, or arrive after their callers have given up.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::process::Command;

use serde_json::json;
use twinrun_local::Signal;

use crate::rig::{PROGRAM, Rig, eventually};

#[test]
fn concurrent_edits_of_different_settings_all_hold() {
    let rig = Rig::start(|_| {});
    for round in 1..=10 {
        let paused = round % 2 == 1;
        std::thread::scope(|scope| {
            scope.spawn(|| rig.order("/v1/services/bank", json!({"paused": paused})).ok());
            scope.spawn(|| rig.order("/v1/services/bank", json!({"max_per_s": round})).ok());
        });
        let policy = rig.order("/v1/services/bank", json!({})).ok();
        assert_eq!((&policy["paused"], &policy["max_per_s"]), (&json!(paused), &json!(round)));
    }
}

#[test]
fn a_change_is_refused_if_its_subject_has_changed_since_its_revision() {
    let rig = Rig::start(|_| {});
    let revision = rig.get("/v1/revision").ok()["revision"].as_u64().unwrap();
    let as_of =
        |revision: u64, edit| rig.post(&format!("/v1/services/bank?revision={revision}"), edit);
    as_of(revision + 1, json!({"paused": true})).problem(400, "bad_request", "not reached");
    for _ in 0..2 {
        as_of(revision, json!({"paused": true})).ok();
    }
    as_of(revision, json!({"paused": false})).problem(409, "conflict", "has changed since");
    assert_eq!(as_of(revision, json!({"max_per_s": 5})).ok()["paused"], true);
}

/// Leaves an order at a frozen keeper, which wakes after the opposite is confirmed.
fn abandon_an_order(pauses: bool, hangs_up: bool) {
    let mut rig = Rig::start(|_| {});
    let revision = rig.get("/v1/revision").ok()["revision"].take();
    let frozen = rig.keepers.pop().unwrap();
    let url = rig.cluster.manifest().node(&frozen).unwrap().http.clone().unwrap();
    rig.cluster.signal(&frozen, Signal::STOP).unwrap();
    let mut abandoned = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    let (body, token) = (json!({"paused": pauses}).to_string(), rig.token());
    let head = format!(
        "host: a\r\nprefer: wait=60\r\nauthorization: Bearer {token}\r\ncontent-length: {}",
        body.len()
    );
    let path = format!("/v1/services/bank?revision={revision}");
    write!(abandoned, "POST {path} HTTP/1.1\r\n{head}\r\n\r\n{body}").unwrap();
    if hangs_up {
        abandoned.shutdown(Shutdown::Write).unwrap();
    }

    eventually("the opposite is confirmed", || {
        (rig.order("/v1/services/bank", json!({"paused": !pauses})).status == 200).then_some(())
    });
    rig.cluster.signal(&frozen, Signal::CONT).unwrap();
    abandoned.read_exact(&mut [0]).unwrap();
    assert_eq!(
        rig.order("/v1/services/bank", json!({})).ok()["paused"],
        !pauses,
        "the later order was undone"
    );
}

#[test]
fn a_resumption_that_was_given_up_at_a_frozen_keeper_undoes_no_pause() {
    abandon_an_order(false, true);
}

#[test]
fn every_change_needs_a_revision() {
    let rig = Rig::start(|_| {});
    let build = rig.await_list("/v1/builds", "builds", 1)[0]["id"].as_str().unwrap().to_owned();
    let [activate, trial, rollback] =
        ["activate", "try", "rollback"].map(|action| format!("builds/{build}/{action}"));
    for (path, body) in [
        ("services/bank", json!({"paused": true, "deduplicates_for_s": null})),
        ("handlers/account/deposit/pause", json!({})),
        ("machines/worker-1/quarantine", json!({"note": ""})),
        ("services/bank", json!({"paused": false})),
        ("services/bank", json!({"deduplicates_for_s": 60})),
        ("services/bank", json!({"paused": true, "max_per_s": null})),
        ("services/bank", json!({"max_in_flight": 9})),
        ("handlers/account/deposit/resume", json!({})),
        ("machines/worker-1/release", json!({})),
        (&activate, json!({})),
        (&trial, json!({"percent": 5})),
        (&rollback, json!({})),
    ] {
        rig.post(&format!("/v1/{path}"), body).problem(400, "bad_request", "?revision=N");
    }
}

#[test]
fn a_resumption_that_was_given_up_behind_a_proxy_undoes_no_pause() {
    abandon_an_order(false, false);
}

#[test]
fn a_pause_that_was_given_up_at_a_frozen_keeper_undoes_no_resumption() {
    abandon_an_order(true, true);
}

#[test]
fn a_pause_that_was_given_up_behind_a_proxy_undoes_no_resumption() {
    abandon_an_order(true, false);
}

#[test]
fn a_declaration_for_all_other_services_is_refused_and_can_be_withdrawn() {
    let rig = Rig::start(|_| {});
    for (window, status) in [(json!(60), 400), (json!(0), 200), (json!(null), 200)] {
        let answer = rig.order("/v1/services/*", json!({"deduplicates_for_s": window}));
        assert_eq!(answer.status, status, "{window}");
    }
}

#[test]
fn a_stopping_keeper_does_not_take_a_waiting_caller_for_one_that_gave_up() {
    let rig = Rig::start(|_| {});
    let keeper = &rig.keepers[0];
    let url = rig.cluster.manifest().node(keeper).unwrap().http.clone().unwrap();
    let connect = || TcpStream::connect(url.trim_start_matches("http://"));
    let (mut caller, body, token) = (connect().unwrap(), r#"{"paused": true}"#, rig.token());
    let head = format!(
        "host: a\r\nexpect: 100-continue\r\nauthorization: Bearer {token}\r\ncontent-length: {}",
        body.len()
    );
    let path = format!("/v1/services/bank?revision={}", rig.get("/v1/revision").ok()["revision"]);
    write!(caller, "POST {path} HTTP/1.1\r\n{head}\r\n\r\n").unwrap();
    caller.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();
    rig.cluster.signal(keeper, Signal::TERM).unwrap();
    eventually("the keeper closes its port", || connect().err());

    // On a busy host the keeper may exit first, which a caller takes as it does a 503.
    let mut answer = String::new();
    _ = write!(caller, "{body}").and_then(|()| caller.read_to_string(&mut answer));
    assert!(!answer.starts_with("HTTP/1.1 4"), "{answer}");
}

#[test]
fn only_a_worker_that_exists_and_has_stopped_is_removed() {
    let mut rig = Rig::start(|_| {});
    let remove = |rig: &Rig, name| {
        let mut command = Command::new(PROGRAM);
        command.args(["node", "remove", name, "--cluster"]).arg(rig.dir());
        let output = command.output().unwrap();
        (output.status.success(), String::from_utf8(output.stderr).unwrap())
    };
    assert!(remove(&rig, "wroker-5").1.contains("no node named"));
    assert!(remove(&rig, "worker-5").1.contains("is still running"));
    rig.cluster.kill("worker-5").unwrap();
    for _ in 0..2 {
        assert_eq!(remove(&rig, "worker-5"), (true, String::new()));
    }
}
