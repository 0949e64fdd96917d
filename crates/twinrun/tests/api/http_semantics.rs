//! Requests whose answer RFC 9110 or RFC 9112 fixes.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use crate::rig::Rig;

const DEPOSIT: &str = "POST /v1/entities/account/alice/deposit HTTP/1.1";
const READ: &str = "GET /v1/entities/account/alice HTTP/1.1";

#[test]
fn only_a_well_formed_request_whose_conditions_hold_runs() {
    let rig = Rig::start(|_| {});
    let cases = [
        (READ, "Host: a\r\nIf-Match: \"1\"", 404),
        (DEPOSIT, "Host: a\r\nContent-Encoding: Identity", 200),
        (DEPOSIT, "Host: [::1]:80\r\nIf-None-Match: \"1\"", 200),
        (DEPOSIT, "Host: a\r\nIf-Unmodified-Since: Sat, 29 Oct 1994 19:43:31 GMT", 200),
        (DEPOSIT, "Host: a\r\nIf-Match: \"1\"", 412),
        (DEPOSIT, "Host: a\r\nIf-Match: *", 412),
        (DEPOSIT, "Host: a\r\nContent-Encoding: identity\r\nContent-Encoding: gzip", 415),
        (DEPOSIT, "Accept: */*", 400),
        (DEPOSIT, "Host: a\r\nHost: b", 400),
        (DEPOSIT, "Host: a b", 400),
        ("DELETE /v1/alarm HTTP/1.1", "Host: a\r\nIf-Match: \"1\"", 412),
        ("DELETE /v1/faults HTTP/1.1", "Host: a\r\nIf-None-Match: *", 412),
        ("GET /v1/entities/account/alice HTTP/1.0", "Accept: */*", 200),
        (READ, "Host: a\r\nIf-Match: *", 200),
        (READ, "Host: a\r\nIf-Match: \"1\"", 412),
        (READ, "Host: a\r\nIf-None-Match: *", 304),
    ];
    for (key, (line, headers, status)) in cases.into_iter().enumerate() {
        let mut socket = TcpStream::connect(rig.url().trim_start_matches("http://")).unwrap();
        let request = format!(
            "{line}\r\n{headers}\r\nAuthorization: Bearer {}\r\nIdempotency-Key: {key}\r\n\
             Prefer: wait=60\r\nContent-Length: 12\r\n\r\n{{\"amount\":1}}",
            rig.token()
        );
        socket.write_all(request.as_bytes()).unwrap();
        let answer = BufReader::new(socket).lines().next().unwrap().unwrap();
        assert!(answer.contains(&format!(" {status} ")), "{line} with {headers:?} got {answer}");
    }
    assert_eq!(rig.get("/v1/entities/account/alice").ok()["version"], 3);
}
