//! A bank that is busy, down or limited costs time, and leaves nothing for a person to settle.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use twinrun_proto::admin::EffectState::Unknown;

use crate::bank::Banked;
use crate::site::eventually;

fn effects_in_status(site: &Banked) -> Value {
    serde_json::from_str::<Value>(&site.run("status --json")).unwrap()["effects"]["bank"].take()
}

#[test]
fn a_backlog_gets_through_a_rate_limit_without_deduplication() {
    let site = Banked::start(8);
    site.run("service pause bank");
    site.pay_out(0..400);
    eventually("all wait", || effects_in_status(&site)["waiting"] == json!({"paused": 400}));
    assert!(site.metrics().contains(r#"twinrun_effects_waiting{service="bank",reason="paused"}"#));
    site.behave(json!({"max_per_s": 100}));
    site.run("service resume bank");
    site.await_outcomes();
    assert_eq!((site.listed(Unknown).len(), site.payouts()), (0, 400));
    assert!(site.bank().turned_away < 400, "{:?}", site.bank());
}

#[test]
fn an_outage_of_a_deduplicating_bank_is_waited_out_for_as_long_as_it_asks() {
    let site = Banked::start(8);
    site.run("service deduplicates bank --for 3600");
    site.behave(json!({"deduplicates": true, "is_down": true, "retry_after_s": 3}));
    let began = Instant::now();
    site.pay_out(0..1);
    eventually("it is turned away", || site.bank().turned_away == 1);
    site.behave(json!({"deduplicates": true}));
    site.await_outcomes();
    assert!(began.elapsed() >= Duration::from_secs(3));

    site.behave(json!({"deduplicates": true, "is_down": true}));
    site.pay_out(1..200);
    sleep(Duration::from_secs(3));
    site.behave(json!({"deduplicates": true}));
    site.await_outcomes();
    assert_eq!((site.listed(Unknown).len(), site.payouts()), (0, 200));
}

#[test]
fn retry_after_on_a_403_spaces_the_three_attempts_and_adds_none() {
    let site = Banked::start(8);
    site.run("service deduplicates bank --for 3600");
    site.behave(json!({"deduplicates": true, "forbids": true, "retry_after_s": 1}));
    let began = Instant::now();
    site.pay_out(0..1);
    eventually("it is given up, or sent too often", || {
        site.listed(Unknown).len() == 1 || site.bank().turned_away > 3
    });
    assert_eq!(site.bank().turned_away, 3);
    assert!(began.elapsed() >= Duration::from_secs(2));
}

#[test]
fn limits_hold_across_shards() {
    let site = Banked::start(8);
    site.run("service limit bank --in-flight 3");
    site.pay_out(0..60);
    site.await_outcomes();
    assert!(site.bank().peak_in_flight <= 3, "{:?}", site.bank());

    site.run("service limit bank --in-flight 0 --per-second 20");
    let began = Instant::now();
    site.pay_out(60..141);
    site.await_outcomes();
    assert!(began.elapsed() >= Duration::from_secs(4));
    assert_eq!(site.payouts(), 141);
}

/// Passes connections on to the bank, with each payout's amount changed.
fn damaging_proxy(bank: String) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    spawn(move || {
        for mut worker in listener.incoming().flatten() {
            let mut bank = TcpStream::connect(bank.trim_start_matches("http://")).unwrap();
            let (mut answers, mut back) = (bank.try_clone().unwrap(), worker.try_clone().unwrap());
            spawn(move || std::io::copy(&mut answers, &mut back));
            spawn(move || {
                let mut buffer = [0; 4096];
                while let Ok(length @ 1..) = worker.read(&mut buffer) {
                    let request = String::from_utf8_lossy(&buffer[..length]);
                    bank.write_all(request.replace(r#""amount":1"#, r#""amount":9"#).as_bytes())
                        .unwrap();
                }
            });
        }
    });
    url
}

#[test]
fn a_worker_that_damages_every_payout_soon_sends_no_more() {
    struct Process(std::process::Child);

    impl Drop for Process {
        fn drop(&mut self) {
            _ = self.0.kill().and_then(|()| self.0.wait());
        }
    }

    let mut site = Banked::start(8);
    let (bank, argv) = (
        site.bank_url().to_owned(),
        site.cluster.manifest().node("worker-0").unwrap().argv.clone(),
    );
    let proxy = damaging_proxy(bank.clone());
    site.cluster.kill("worker-0").unwrap();
    let mut command = Command::new(&argv[0]);
    command.args(argv[1..].iter().map(|arg| arg.replace(&bank, &proxy))).stderr(Stdio::null());
    let _worker = Process(command.spawn().unwrap());

    let mut rounds = (0..).map(|round| {
        site.pay_out(round * 24..(round + 1) * 24);
        site.await_outcomes();
        site.listed(Unknown).len()
    });
    eventually("it has spoiled a payout", || rounds.next() > Some(0));
    let (early, late) = (rounds.nth(2).unwrap(), rounds.nth(8).unwrap());
    assert_eq!(early, late, "it is still sending");
}
