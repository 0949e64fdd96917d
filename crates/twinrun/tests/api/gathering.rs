//! Requests whose answers take many steps share a budget.

use std::thread;

use serde_json::json;
use twinrun_local::Signal;

use crate::batches::stream;
use crate::rig::Rig;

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
