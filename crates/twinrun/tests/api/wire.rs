//! HTTP/1.1 as it is on the wire: how requests are framed, and when a connection ends.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::time::Duration;

use serde_json::{Value, json};

use crate::rig::Rig;

const HEALTH: &str = "GET /healthz HTTP/1.1\r\n\r\n";
const LAST: &str = "GET /healthz HTTP/1.1\r\nConnection: close\r\n\r\n";
const ONE: &str = r#"{"amount":1}"#;

fn connect(rig: &Rig) -> TcpStream {
    let socket = TcpStream::connect(rig.url().trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(20))).unwrap();
    socket.set_nodelay(true).unwrap();
    socket
}

/// All that the keeper sends before it closes, given this text in pieces of this size.
fn converse(rig: &Rig, text: &str, piece: usize) -> String {
    let mut socket = connect(rig);
    text.as_bytes().chunks(piece).for_each(|piece| socket.write_all(piece).unwrap());
    std::io::read_to_string(socket).unwrap()
}

fn statuses(answers: &str) -> Vec<&str> {
    answers.split("HTTP/1.").skip(1).map(|answer| &answer[2..5]).collect()
}

fn deposit(rig: &Rig, key: &str) -> String {
    let line = "POST /v1/entities/account/alice/deposit HTTP/1.1";
    format!("{line}\r\nAuthorization: Bearer {}\r\nIdempotency-Key: {key}\r\n", rig.token())
}

fn balance(rig: &Rig) -> Value {
    let token = format!("Authorization: Bearer {}", rig.token());
    let read = format!("GET /v1/entities/account/alice HTTP/1.0\r\n{token}\r\n\r\n");
    let answer = converse(rig, &read, usize::MAX);
    serde_json::from_str::<Value>(answer.split_once("\r\n\r\n").unwrap().1).unwrap()["state"].take()
}

#[test]
fn requests_are_served_in_order_however_they_are_framed_and_divided() {
    let rig = Rig::faulty(2, 4);
    rig.fund("alice", 100);
    for piece in [1, 7, 100, usize::MAX] {
        let [sized, chunked] = ["a", "b"].map(|key| deposit(&rig, &format!("{key}{piece}")));
        let chunks = "5;a=b\r\n{\"amo\r\n7\r\nunt\":1}\r\n0\r\nTrailer: c\r\n\r\n";
        let text = format!(
            "{sized}Content-Length: 12\r\n\r\n{ONE}{HEALTH}GET /nothing HTTP/1.1\r\n\r\n\
             {chunked}Transfer-Encoding: chunked\r\n\r\n{chunks}{LAST}"
        );
        assert_eq!(statuses(&converse(&rig, &text, piece)), ["200", "200", "401", "200", "200"]);
    }

    let mut socket = connect(&rig);
    write!(socket, "{}Expect: 100-continue\r\nContent-Length: 12\r\n\r\n", deposit(&rig, "c"))
        .unwrap();
    let mut consent = [0; 25];
    socket.read_exact(&mut consent).unwrap();
    assert_eq!(&consent, b"HTTP/1.1 100 Continue\r\n\r\n");
    // A caller that has closed only its own side is still answered.
    socket.write_all(ONE.as_bytes()).unwrap();
    socket.shutdown(Shutdown::Write).unwrap();
    assert_eq!(statuses(&std::io::read_to_string(socket).unwrap()), ["200"]);
    assert_eq!(balance(&rig), json!({"balance": 109}));

    let old = "GET /healthz HTTP/1.0\r\n";
    let text = format!(
        "{old}Connection: keep-alive\r\n\r\nHEAD http://keeper/healthz HTTP/1.0\r\n\r\n{HEALTH}"
    );
    let answers = converse(&rig, &text, usize::MAX);
    let (first, second) = answers.split_once("{\"status\":\"ready\"}\n").unwrap();
    assert!(
        first.starts_with("HTTP/1.0 200 OK\r\n") && first.contains("connection: keep-alive\r\n")
    );
    assert!(second.contains("content-length: 19\r\n") && second.ends_with("\r\n\r\n"), "{second}");
    assert!(second.contains(" GMT\r\n") && statuses(second) == ["200"], "{second}");
}

#[test]
fn nothing_that_follows_a_doubtful_request_is_taken_for_another() {
    let rig = Rig::faulty(2, 4);
    rig.fund("alice", 100);
    let hidden = format!("{}Content-Length: 12\r\n\r\n{ONE}", deposit(&rig, "hidden"));
    let (post, length) = (deposit(&rig, "doubtful"), hidden.len());
    let chunked = format!("{post}Transfer-Encoding: chunked\r\n");
    for (request, status) in [
        (format!("{post}Content-Length: 0\r\nContent-Length: {length}\r\n\r\n"), "400"),
        (format!("{post}Content-Length: +0\r\n\r\n"), "400"),
        (format!("{post}Content-Length : {length}\r\n\r\n"), "400"),
        (format!("{post}Content-Length:\r\n {length}\r\n\r\n"), "400"),
        (format!("{post}Content-Length: 999999999\r\n\r\n"), "413"),
        (format!("{post}Transfer-Encoding: gzip\r\n\r\n"), "400"),
        (format!("{chunked}Transfer-Encoding: identity\r\n\r\n0\r\n\r\n"), "400"),
        (format!("{chunked}Content-Length: {}\r\n\r\n0\r\n\r\n", length + 5), "400"),
        (format!("{chunked}\r\n0;a\n\r\n\r\n"), "400"),
        (format!("{chunked}\r\n\r\n\r\n"), "400"),
        (format!("{}\r\n0\r\n\r\n", chunked.replace("HTTP/1.1", "HTTP/1.0")), "400"),
        (format!("{post}Content-Encoding: gzip\r\nContent-Length: {length}\r\n\r\n"), "400"),
        (format!("GET /healthz HTTP/1.1\r\nContent-Length: {length}\r\n\r\n"), "200"),
        (format!("GET /healthz HTTP/1.1\r\n{}\r\n", "a: b\r\n".repeat(101)), "431"),
        ("GET /a b HTTP/1.1\r\n\r\n".into(), "400"),
        (LAST.into(), "200"),
    ] {
        let answers = converse(&rig, &format!("{request}{hidden}{LAST}"), usize::MAX);
        assert_eq!(statuses(&answers), [status], "{request:?}");
    }
    assert_eq!(balance(&rig), json!({"balance": 100}));
}
