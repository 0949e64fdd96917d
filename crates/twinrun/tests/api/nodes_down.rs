//! What the API says while nodes are dead, paused or corrupt.

use serde_json::{Value, json};
use twinrun_local::Signal;

use crate::rig::{Answer, Rig, eventually};

fn await_state(rig: &Rig, node: &str, state: &str) {
    eventually(&format!("{node} is {state}"), || (rig.state_of(node) == state).then_some(()));
}

#[test]
fn a_paused_leader_and_a_dead_worker_block_nothing() {
    let mut rig = Rig::faulty(2, 6);
    rig.fund("alice", 10);
    let leader = |rig: &Rig| {
        rig.get("/v1/placement/account/alice").ok()["leader"].as_str().map(str::to_owned)
    };
    let paused = eventually("there is a leader", || leader(&rig));
    rig.keepers.retain(|keeper| *keeper != paused);
    rig.cluster.signal(&paused, Signal::STOP).unwrap();
    rig.cluster.kill("worker-0").unwrap();

    assert_eq!(rig.invoke("account/alice/deposit", "k", json!({"amount": 1})).ok()["version"], 2);
    assert_ne!(leader(&rig), Some(paused.clone()));
    await_state(&rig, &paused, "down");
    await_state(&rig, "worker-0", "down");
    await_state(&rig, "worker-1", "up");
    // On a busy host a sound node can be too slow as well.
    let misses =
        |answer: Answer, nodes: Value| Some(answer.ok()).filter(|it| it["unreachable"] == nodes);
    let listed = eventually("the fault reaches all but the dead worker", || {
        misses(rig.request("DELETE", "/v1/faults").send(""), json!([paused, "worker-0"]))?;
        let order = json!({"node": "workers", "kind": "stall", "ms": 1});
        misses(rig.post("/v1/faults", order), json!(["worker-0"]))?;
        misses(rig.get("/v1/faults"), json!([paused, "worker-0"]))
    });
    assert_eq!(
        (listed["faults"].as_array().unwrap().len(), &listed["faults"][0]["ms"]),
        (5, &json!(1))
    );
    rig.post("/v1/faults", json!({"node": "worker-0", "kind": "cut"})).problem(
        503,
        "unavailable",
        "",
    );

    rig.cluster.signal(&paused, Signal::CONT).unwrap();
    rig.keepers = vec![paused];
    assert_eq!(rig.balance("alice"), 11);
}

#[test]
fn a_keeper_that_is_cut_off_answers_nothing_stale_and_can_be_healed_through_itself() {
    let mut rig = Rig::faulty(2, 4);
    rig.fund("alice", 10);
    let cut = eventually("no hand-over is under way", || {
        rig.get("/v1/placement/account/alice").ok()["leader"].as_str().map(str::to_owned)
    });
    rig.post("/v1/faults", json!({"node": cut, "kind": "cut"})).ok();
    rig.keepers.retain(|keeper| *keeper != cut);
    rig.invoke("account/alice/deposit", "k", json!({"amount": 1})).ok();

    rig.keepers = vec![cut];
    let read = rig.request("GET", "/v1/entities/account/alice").header("prefer", "wait=1").send("");
    read.problem(503, "unavailable", "");
    await_state(&rig, &rig.keepers[0], "slow");
    // The keeper that is cut off finds every worker down, and is outvoted.
    await_state(&rig, "worker-1", "up");
    rig.request("DELETE", "/v1/faults").send("").ok();
    assert_eq!(rig.balance("alice"), 11);
}

#[test]
fn a_keeper_that_is_cut_off_lists_no_policy_that_has_changed() {
    let mut rig = Rig::faulty(2, 4);
    rig.fund("alice", 10);
    let cut = rig.keepers.pop().unwrap();
    rig.post("/v1/faults", json!({"node": cut, "kind": "cut"})).ok();
    for (path, body) in [
        ("services/bank", json!({"paused": true})),
        ("handlers/account/deposit/pause", json!({})),
        ("machines/worker-1/quarantine", json!({"note": "hot"})),
    ] {
        let order = || rig.order(&format!("/v1/{path}"), body.clone());
        eventually("the change is confirmed", || (order().status == 200).then_some(()));
    }

    // The operator reaches only the keeper that has missed the changes.
    rig.keepers.iter().for_each(|keeper| rig.cluster.kill(keeper).unwrap());
    for list in ["service", "handler", "machine", "build"] {
        crate::cli::run(&rig, 75, &format!("{list} list --wait 1"));
    }
}

#[test]
fn with_no_quorum_the_outcome_is_unknown_and_a_repeat_finds_it() {
    let mut rig = Rig::start(|_| {});
    rig.fund("alice", 10);
    let paused = rig.keepers.split_off(1);
    paused.iter().for_each(|keeper| rig.cluster.signal(keeper, Signal::STOP).unwrap());
    let deposit = rig.invocation("account/alice/deposit", "k").header("prefer", "wait=1");
    deposit.send(r#"{"amount":1}"#).problem(503, "unavailable", "not known");
    eventually("it is not ready", || (rig.get("/healthz").status == 503).then_some(()));

    paused.iter().for_each(|keeper| rig.cluster.signal(keeper, Signal::CONT).unwrap());
    let repeat = rig.invoke("account/alice/deposit", "k", json!({"amount": 1})).ok();
    assert_eq!(repeat["result"]["balance"], 11);
}

#[test]
fn a_leader_that_damages_its_replies_is_found_out_by_whoever_relays_them() {
    let rig = Rig::faulty(2, 4);
    rig.fund("alice", 10);
    let leader = eventually("no hand-over is under way", || {
        rig.get("/v1/placement/account/alice").ok()["leader"].as_str().map(str::to_owned)
    });
    rig.inject(json!({"node": leader, "kind": "flip_reply"}));
    for n in 1..=9 {
        let deposit = rig.invoke("account/alice/deposit", &n.to_string(), json!({"amount": 1}));
        assert_eq!(deposit.ok()["result"], json!({"balance": 10 + n}));
        assert_eq!(rig.balance("alice"), 10 + n);
    }
    assert_ne!(rig.faults_fired(), 0);
}

/// With so many workers, some are watched by only one keeper.
#[test]
fn a_dead_keeper_makes_no_worker_look_down() {
    const WORKERS: usize = 27;
    let mut rig = Rig::faulty(2, WORKERS);
    let dead = rig.keepers.remove(1);
    rig.cluster.kill(&dead).unwrap();
    await_state(&rig, &dead, "down");
    (0..WORKERS).for_each(|worker| await_state(&rig, &format!("worker-{worker}"), "up"));
}

#[test]
fn a_stopped_shard_leaves_a_load_balancer_the_keepers_of_the_others() {
    let mut rig = Rig::start(|options| (options.keepers, options.shards) = (4, Some(8)));
    let all_answer = |rig: &Rig, path: &str, status| {
        let are_alike = || rig.keepers.iter().all(|_| rig.get(path).status == status);
        eventually(&format!("{path} is {status}"), || are_alike().then_some(()));
    };
    all_answer(&rig, "/healthz", 200);
    // Each shard lacks one keeper of the four, so two survivors share some and each has lost others.
    for (survivors, status) in [(2, 200), (1, 503)] {
        for keeper in rig.keepers.split_off(survivors) {
            rig.cluster.kill(&keeper).unwrap();
        }
        all_answer(&rig, "/healthz", 503);
        all_answer(&rig, "/healthz/serving", status);
        all_answer(&rig, "/healthz/voting", status);
    }
}

/// A TCP balancer moves no open connection.
#[test]
fn only_a_keeper_that_does_not_serve_hangs_up_after_a_503_or_a_batch() {
    let mut rig = Rig::start(|_| {});
    rig.order("/v1/handlers/account/withdraw/pause", json!({})).ok();
    let hangs_up = |rig: &Rig| {
        let call = rig.invocation("account/alice/withdraw", "key").header("prefer", "wait=1");
        let put_off = call.send(r#"{"amount": 1}"#);
        assert_eq!(put_off.status, 503);
        let batch = rig
            .agent
            .post(format!("{}/v1/batch", rig.url()))
            .header("authorization", format!("Bearer {}", rig.token()))
            .header("prefer", "wait=1")
            .send(r#"{"method": "GET", "path": "/v1/entities/account/alice"}"#);
        [&put_off.headers, batch.unwrap().headers()].map(|it| it.contains_key("connection"))
    };
    eventually("it keeps connections", || (hangs_up(&rig) == [false; 2]).then_some(()));
    for keeper in rig.keepers.split_off(1) {
        rig.cluster.kill(&keeper).unwrap();
    }
    eventually("it fails its check", || (rig.get("/healthz/serving").status == 503).then_some(()));
    assert_eq!(hangs_up(&rig), [true; 2]);
}
