//! Requests whose answers take many steps share a budget.

use std::thread;

use serde_json::json;
use twinrun_local::Signal;

use crate::batches::stream;
use crate::rig::{Rig, eventually};

#[test]
fn only_a_part_of_a_batch_is_gathered_at_once() {
    let mut rig = Rig::start(|_| {});
    rig.fund("ann", 1);
    let names = Vec::from_iter((0..1000).map(|nth| format!("account/{nth}")));
    let calls = [
        json!({"method": "GET", "path": "/v1/entities/account/ann/history"}),
        json!({"method": "POST", "path": "/v1/reads", "body": {"entities": names}}),
    ];
    let served = stream(&rig, &rig.token(), &vec![calls[0].clone(); 200]);
    assert_eq!(served.filter(|line| line["status"] == 200).count(), 200);

    // Now a call that has begun keeps its room for all of its wait, and ends as 503.
    for keeper in rig.keepers.split_off(1) {
        rig.cluster.signal(&keeper, Signal::STOP).unwrap();
    }
    for mut call in calls {
        call["wait"] = json!(0.5);
        let lines = stream(&rig, &rig.token(), &vec![call; 200]);
        let refused = lines.filter(|line| line["status"] == 429).count();
        assert!((1..200).contains(&refused), "{refused} were refused");
    }
}

#[test]
fn followers_of_the_feed_take_no_room_while_they_wait() {
    let mut rig = Rig::start(|_| {});
    rig.keepers.truncate(1);
    let start = rig.get("/v1/changes?since=now").ok();
    let path = format!("/v1/changes?cursor={}", start["next"].as_str().unwrap());
    let follow = || rig.request("GET", &path).header("prefer", "wait=5").send("").status;
    thread::scope(|scope| {
        let followers = Vec::from_iter((0..100).map(|_| scope.spawn(follow)));
        assert!(followers.into_iter().all(|it| it.join().unwrap() != 429));
    });
}

#[test]
fn a_page_of_an_operators_list_ends_at_its_room() {
    let rig = Rig::faulty(3, 6);
    for nth in 0..50 {
        let timer = json!(["x".repeat(100_000), 3_600_000]);
        rig.invoke(&format!("calendar/{nth}/plan"), "k", timer).ok();
    }
    // A slow page ends early by itself, so the longest of several counts.
    for _ in 0..20 {
        let listed = rig.get("/v1/timers").ok()["timers"].as_array().unwrap().len();
        assert!(listed <= 22, "one page has {listed} timers of 100 KB");
    }
    assert!(rig.get("/v1/timers").ok()["next"].is_string());
}

fn history(account: &str) -> String {
    format!("/v1/entities/account/{account}/history")
}

/// Also gives an account whose shard serves, and one whose shard has stopped.
fn with_a_stopped_shard() -> (Rig, String, String) {
    let mut rig = Rig::start(|options| (options.keepers, options.shards) = (4, Some(8)));
    let accounts = Vec::from_iter((0..32).map(|nth| nth.to_string()));
    accounts.iter().for_each(|account| rig.fund(account, 1));
    for keeper in rig.keepers.split_off(2) {
        rig.cluster.kill(&keeper).unwrap();
    }
    rig.keepers.truncate(1);
    let status = |it, wait| rig.request("GET", &history(it)).header("prefer", wait).send("").status;
    let find = |wanted, wait| accounts.iter().find(|it| status(it, wait) == wanted).cloned();
    let served = eventually("some shard serves", || find(200, "wait=0.2"));
    let stopped = find(503, "wait=3").unwrap();
    (rig, served, stopped)
}

#[test]
fn wide_reads_that_wait_for_a_stopped_shard_leave_room_for_the_others() {
    let (rig, served, stopped) = with_a_stopped_shard();
    let names = |account: &str| json!({"entities": vec![format!("account/{account}"); 250]});
    let call = json!({"method": "POST", "path": "/v1/reads", "body": names(&stopped), "wait": 60});
    let _waiting = [(); 3].map(|()| stream(&rig, &rig.token(), &vec![call.clone(); 40]));
    for _ in 0..20 {
        let read = rig.request("POST", "/v1/reads").header("prefer", "wait=20");
        assert_eq!(read.send(names(&served).to_string()).status, 200);
    }
}

#[test]
fn requests_that_wait_for_a_stopped_shard_leave_room_for_the_others() {
    let (rig, served, stopped) = with_a_stopped_shard();
    let (served, stopped) = (history(&served), history(&stopped));
    let status = |path: &str, wait| rig.request("GET", path).header("prefer", wait).send("").status;
    let flood = |path: &str| {
        stream(&rig, &rig.token(), &vec![json!({"method": "GET", "path": path, "wait": 60}); 40])
    };
    let _waiting =
        [stopped.as_str(), "/v1/timers"].repeat(3).into_iter().map(flood).collect::<Vec<_>>();
    for _ in 0..20 {
        assert_eq!(status(&served, "wait=20"), 200);
    }
}

#[test]
fn exports_that_wait_to_begin_leave_room_for_the_pages_of_open_ones() {
    let mut rig = Rig::start(|_| {});
    rig.fund("ann", 1);
    for keeper in rig.keepers.split_off(1) {
        rig.cluster.signal(&keeper, Signal::STOP).unwrap();
    }
    let page = |body: &str, wait| {
        rig.request("POST", "/v1/exports?types=account").header("prefer", wait).send(body).status
    };
    thread::scope(|scope| {
        let first_pages = Vec::from_iter((0..40).map(|_| scope.spawn(|| page("{}", "wait=3"))));
        while !first_pages.iter().all(|it| it.is_finished()) {
            assert_eq!(page(r#"{"cursor": "none"}"#, "wait=0.5"), 400);
        }
    });
}
