//! A worker's own HTTP port.

use std::net::TcpListener;

use serde_json::json;
use twinrun_local::Signal;

use crate::rig::{Rig, eventually};

const WORKERS: [&str; 3] = ["worker-0", "worker-1", "worker-2"];

/// `None` until the worker's latest process has logged its port.
fn get(rig: &Rig, worker: &str, path: &str) -> Option<(u16, String)> {
    let log = std::fs::read_to_string(&rig.cluster.manifest().node(worker).unwrap().log).unwrap();
    let address = log.rsplit_once("answering probes http=")?.1.split_once('\n')?.0;
    let mut answer = rig.agent.get(format!("http://{address}{path}")).call().ok()?;
    Some((answer.status().as_u16(), answer.body_mut().read_to_string().ok()?))
}

#[track_caller]
fn await_health(rig: &Rig, worker: &str, status: u16, why: &str) {
    eventually(why, || {
        get(rig, worker, "/healthz").filter(|it| it.0 == status && it.1.contains(why))
    });
    assert_eq!(get(rig, worker, "/livez").unwrap().0, 200);
}

/// The first worker for which a series is above zero.
#[track_caller]
fn worker_with(rig: &Rig, series: &str) -> &'static str {
    let value = |worker| -> Option<f64> {
        let page = get(rig, worker, "/metrics")?.1;
        page.split_once(&format!("\ntwinrun_worker_{series} "))?.1.lines().next()?.parse().ok()
    };
    eventually(series, || WORKERS.into_iter().find(|worker| value(worker) > Some(0.0)))
}

#[test]
fn a_worker_is_ready_only_while_it_can_take_work_and_counts_what_it_does() {
    let silent_bank = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut rig = Rig::start(|options| {
        let bank = format!("http://{}", silent_bank.local_addr().unwrap());
        options.services.insert("bank".into(), bank);
        options.workers = WORKERS.len();
        options.worker_args.push("--http=127.0.0.1:0".into());
    });
    WORKERS.iter().for_each(|worker| await_health(&rig, worker, 200, "ready"));
    assert_eq!(get(&rig, WORKERS[0], "/v1/cluster").unwrap().0, 404);

    rig.fund("alice", 10);
    let card = json!({"merchant": "shop", "amount": 1, "currency": "EUR"});
    rig.invoke("account/alice/authorize", "card", card);
    worker_with(&rig, "busy_seconds_total");
    worker_with(
        &rig,
        r#"service_call_seconds_count{kind="lookup",result="answered",service="risk"}"#,
    );

    rig.invoke("account/alice/payout", "out", json!({"amount": 1, "destination": "iban"})).ok();
    let sender = worker_with(&rig, "effects_in_flight");
    rig.cluster.signal(sender, Signal::TERM).unwrap();
    await_health(&rig, sender, 503, "draining");

    let other = WORKERS.into_iter().find(|worker| *worker != sender).unwrap();
    rig.keepers.iter().for_each(|keeper| rig.cluster.kill(keeper).unwrap());
    await_health(&rig, other, 503, "no keeper");
    // Its old port may become anybody's.
    rig.cluster.kill(other).unwrap();
    std::fs::write(&rig.cluster.manifest().node(other).unwrap().log, "").unwrap();
    rig.cluster.restart(other).unwrap();
    await_health(&rig, other, 503, "not joined");
}
