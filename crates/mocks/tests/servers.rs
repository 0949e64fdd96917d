//! The mocks, as seen through a bare socket.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use twinrun_mocks::{Server, bank, content_digest, risk};

fn any_port() -> SocketAddr {
    ([127, 0, 0, 1], 0).into()
}

fn send(server: &Server, line: &str, headers: &str, body: &str) -> TcpStream {
    let mut stream = TcpStream::connect(server.address()).unwrap();
    let length = body.len();
    let request = format!(
        "{line} HTTP/1.1\r\nconnection: close\r\ncontent-length: {length}\r\n{headers}\r\n{body}"
    );
    stream.write_all(request.as_bytes()).unwrap();
    stream
}

fn ask(server: &Server, line: &str, headers: &str, body: &str) -> (u16, Value) {
    let mut answer = String::new();
    send(server, line, headers, body).read_to_string(&mut answer).unwrap();
    let (head, body) = answer.split_once("\r\n\r\n").unwrap();
    assert!(head.contains(&content_digest(body.as_bytes())), "{head}");
    (head[9..12].parse().unwrap(), serde_json::from_str(body).unwrap())
}

fn payout(destination: &str) -> (String, String) {
    let body =
        json!({"account": "alice", "reference": "r", "amount": 5, "destination": destination})
            .to_string();
    let digest = content_digest(body.as_bytes());
    (format!("idempotency-key: k\r\ncontent-digest: {digest}\r\n"), body)
}

fn statuses(server: &Server, from: usize) -> Vec<Value> {
    let (_, page) = ask(server, &format!("GET /log?from={from}"), "", "");
    page["entries"].as_array().unwrap().iter().map(|entry| entry["status"].clone()).collect()
}

#[test]
fn risk_scores_after_its_delay_and_counts_lookups() {
    let server = risk::start(any_port(), NonZeroUsize::new(2).unwrap()).unwrap();
    for _ in 0..20 {
        let started = Instant::now();
        let line = "GET /score?account=a&merchant=risky%20shop&amount=1&currency=EUR";
        let (status, answer) = ask(&server, line, "", "");
        assert!(started.elapsed() >= risk::DELAY);
        assert_eq!(status, 200);
        assert!((90..100).contains(&answer["score"].as_u64().unwrap()));
    }
    let (status, answer) = ask(&server, "GET /score?account=a", "", "");
    assert_eq!((status, answer), (400, json!({"error": "missing field `merchant`"})));
    assert_eq!(ask(&server, "GET /stats", "", "").1, json!({"lookups": 20}));
}

#[test]
fn the_bank_logs_repeats_refusals_and_damage() {
    let server = bank::start(any_port(), Duration::ZERO).unwrap();
    let pay = |(headers, body): (String, String)| ask(&server, "POST /payouts", &headers, &body);
    assert_eq!(pay(payout("iban")), (200, json!({"status": "paid"})));
    assert_eq!(pay(payout("iban")), (200, json!({"status": "paid"})));
    assert_eq!(pay(payout("refuse-me")), (402, json!({"status": "refused"})));
    let (headers, body) = payout("iban");
    assert_eq!(pay((headers, body.replace('5', "7"))).0, 400);
    assert_eq!(statuses(&server, 0), ["paid", "paid", "refused", "invalid"]);
    assert_eq!(statuses(&server, 3), ["invalid"]);
    assert!(statuses(&server, 9).is_empty());
}

#[test]
fn the_bank_pays_a_caller_that_hangs_up() {
    let server = bank::start(any_port(), Duration::ZERO).unwrap();
    assert_eq!(ask(&server, "PUT /delay", "", r#"{"ms": 600000}"#).0, 200);
    let (headers, body) = payout("iban");
    drop(send(&server, "POST /payouts", &headers, &body));
    while statuses(&server, 0).is_empty() {
        std::thread::sleep(Duration::from_millis(5));
    }
    assert_eq!(ask(&server, "GET /stats", "", "").1["in_flight"], 1);
}

#[test]
fn a_taken_port_is_named() {
    let first = bank::start(any_port(), bank::DELAY).unwrap();
    let error = bank::start(first.address(), bank::DELAY).err().unwrap();
    assert!(error.to_string().starts_with(&format!("bank cannot listen on {}", first.address())));
}
