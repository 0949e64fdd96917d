//! Callers that stall get no more than a bounded part of a keeper, and do not shut out the rest.

use std::io::{BufRead, BufReader, ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use serde_json::json;
use twinrun_proto::limits::{BODY_BYTES, STATE_BYTES};

use crate::rig::{Rig, eventually};

const DEPOSIT: &str =
    "POST /v1/entities/account/alice/deposit HTTP/1.1\r\nHost: a\r\nIdempotency-Key: k\r\n";

/// Only its first keeper is asked.
fn rig() -> Rig {
    twinrun_net::allow_many_sockets().unwrap();
    let mut rig = Rig::faulty(2, 4);
    rig.keepers.truncate(1);
    rig
}

fn send(rig: &Rig, text: &str) -> TcpStream {
    let mut socket = TcpStream::connect(rig.url().trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    socket.write_all(text.as_bytes()).unwrap();
    socket
}

fn status_of(socket: &TcpStream) -> String {
    let mut line = String::new();
    BufReader::new(socket).read_line(&mut line).unwrap();
    line.split(' ').nth(1).unwrap_or_default().into()
}

/// Whether the keeper has neither answered nor hung up.
fn is_pending(socket: &TcpStream) -> bool {
    socket.set_nonblocking(true).unwrap();
    socket.peek(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
}

#[test]
fn a_stranger_is_refused_before_its_body_and_gives_way_to_others() {
    let rig = rig();
    let length = format!("Content-Length: {BODY_BYTES}\r\n\r\n");
    for (head, status) in [
        (format!("{DEPOSIT}{length}"), "401"),
        (format!("{DEPOSIT}Expect: 100-continue\r\n{length}"), "401"),
        (format!("{DEPOSIT}Transfer-Encoding: chunked\r\n\r\n"), "401"),
        (format!("{DEPOSIT}Authorization: Bearer {}\r\n{length}", rig.new_token("read")), "403"),
        (format!("GET /healthz HTTP/1.1\r\nHost: a\r\n{length}"), "200"),
        (format!("GET /healthz HTTP/1.1\r\nHost: a\r\nCookie: {}", "x".repeat(20_000)), "431"),
    ] {
        assert_eq!(status_of(&send(&rig, &head)), status, "{head:.200}");
    }

    let builds = format!(
        "GET /v1/builds HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {}\r\n\r\n",
        rig.token()
    );
    let known = send(&rig, &builds);
    assert_eq!(status_of(&known), "200");
    let silent = send(&rig, "");
    let strangers: Vec<_> =
        (0..2200).map(|_| send(&rig, "GET /healthz HTTP/1.1\r\nHost: a\r\n")).collect();
    assert_eq!(status_of(&send(&rig, &builds)), "200");
    eventually("the excess is closed", || {
        (strangers.iter().filter(|it| is_pending(it)).count() <= 2048).then_some(())
    });
    assert!([&silent, &known].into_iter().all(is_pending));
}

#[test]
fn stalled_uploads_and_unread_answers_give_way_to_callers_that_move() {
    let rig = rig();
    let token = format!("Authorization: Bearer {}\r\n", rig.token());
    let upload = format!("{DEPOSIT}{token}Content-Length: {BODY_BYTES}\r\n\r\n{{");
    let uploads: Vec<_> = (0..600).map(|_| send(&rig, &upload)).collect();
    rig.fund("alice", 1);
    let large = format!("{{\"amount\": 1{}}}", " ".repeat(BODY_BYTES - 20));
    eventually("a large body is taken", || {
        let answer = rig.invocation("account/alice/deposit", "large").send(&*large);
        (answer.status != 429).then(|| answer.ok())
    });
    eventually("128 MiB of uploads are left", || {
        (uploads.iter().filter(|socket| is_pending(socket)).count() <= 512).then_some(())
    });
    drop(uploads);

    rig.invoke("account/alice/pad", "pad", json!(STATE_BYTES)).ok();
    let read =
        format!("GET /v1/entities/account/alice HTTP/1.1\r\nHost: a\r\n{token}Prefer: wait=60\r\n");
    let read = format!("{read}Connection: close\r\n\r\n");
    let answered = |socket: &TcpStream| _ = socket.peek(&mut [0]).unwrap();
    let readers: Vec<_> = (0..160).map(|_| send(&rig, &read)).inspect(answered).collect();
    eventually("a large answer is given", || {
        let answer = rig.get("/v1/entities/account/alice");
        (answer.status != 429).then(|| answer.ok())
    });
    let is_whole = |mut socket: &TcpStream| {
        socket.read_to_end(&mut Vec::new()).is_ok_and(|bytes| bytes > STATE_BYTES - 1000)
    };
    let held = readers.iter().filter(|socket| is_whole(socket)).count();
    assert!((1..=128).contains(&held), "{held} answers of 1 MiB were held at once");
}

/// A body in chunks could have been of any size, and 512 of the largest fill the budget.
#[test]
fn small_bodies_that_came_in_chunks_take_no_room_while_their_calls_wait() {
    let rig = rig();
    let head = format!("Authorization: Bearer {}\r\nPrefer: wait=300\r\n", rig.token());
    let chunks = "Transfer-Encoding: chunked\r\n\r\n2\r\n{}\r\n0\r\n\r\n";
    let poll = format!("POST /v1/changes HTTP/1.1\r\nHost: a\r\n{head}{chunks}");
    let read = format!("POST /v1/changes?since=now HTTP/1.1\r\nHost: a\r\n{head}{chunks}");
    let mut polls = Vec::new();
    for _ in 0..12 {
        polls.extend((0..50).map(|_| send(&rig, &poll)));
        eventually("a call in chunks is answered", || {
            (status_of(&send(&rig, &read)) == "200").then_some(())
        });
    }
    let waiting = polls.iter().filter(|socket| is_pending(socket)).count();
    assert!(waiting > 512, "only {waiting} calls wait");
}
