//! A request that was changed on its way does not run, and its answer passes for no other.

use std::io::{Read, Write};
use std::net::TcpStream;

use twinrun_sdk::http::content_digest;

use crate::rig::Rig;

#[test]
fn a_digest_in_a_trailer_is_checked() {
    let rig = Rig::start(|_| {});
    let digest = content_digest(br#"{"amount":10}"#);
    for (amount, trailer, status) in [
        (90, "content-digest", " 400 "),
        (10, "twinrun-request-digest", " 400 "),
        (10, "content-digest", " 200 "),
    ] {
        let mut socket = TcpStream::connect(rig.url().trim_start_matches("http://")).unwrap();
        let request = format!(
            "POST /v1/entities/account/alice/deposit HTTP/1.1\r\nHost: a\r\nidempotency-key: k\r\n\
             authorization: Bearer {}\r\nprefer: wait=60\r\nconnection: close\r\n\
             transfer-encoding: chunked\r\n\r\n\
             d\r\n{{\"amount\":{amount}}}\r\n0\r\n{trailer}: {digest}\r\n\r\n",
            rig.token()
        );
        socket.write_all(request.as_bytes()).unwrap();
        let mut answer = String::new();
        socket.read_to_string(&mut answer).unwrap();
        assert!(answer.lines().next().unwrap().contains(status), "{answer}");
    }
    assert_eq!(rig.balance("alice"), 10);
}

#[test]
fn the_answer_for_a_key_whose_slashes_were_decoded_is_not_bound() {
    let rig = Rig::start(|_| {});
    let read = |key: &str, arrives_as: &str, with_path_digest: bool| {
        let whole = content_digest(format!("GET\n/v1/entities/account/{key}\n\n").as_bytes());
        let mut request = rig.request("GET", &format!("/v1/entities/account/{arrives_as}"));
        if with_path_digest {
            let segments = content_digest(format!("v1\nentities\naccount\n{key}").as_bytes());
            request = request.header("twinrun-path-digest", &segments);
        }
        let answer = request.header("twinrun-request-digest", &whole).send("");
        (answer.status, answer.headers.contains_key("twinrun-answer-digest"))
    };
    for with_path_digest in [false, true] {
        assert_eq!(read("eu/de/7", "eu%2fde%2F%37", with_path_digest), (404, true));
        assert_eq!(read("eu/de/7", "eu/de/7", with_path_digest), (404, false));
    }
    assert_eq!(read("a/invocations/k", "a/invocations/k", true), (400, false));
}

#[test]
fn the_answer_to_a_query_whose_escapes_were_decoded_is_not_bound() {
    let rig = Rig::start(|_| {});
    let list = |prefix: &str, arrives_as: &str| {
        let path = "/v1/entities/account?prefix=";
        let whole = content_digest(format!("GET\n{path}{prefix}\n\n").as_bytes());
        let parameters = content_digest(format!("prefix\n{prefix}").as_bytes());
        let request =
            rig.request("GET", &format!("{path}{arrives_as}")).header("prefer", "wait=60");
        let request = request.header("twinrun-query-digest", &parameters);
        let answer = request.header("twinrun-request-digest", &whole).send("");
        (answer.status, answer.headers.contains_key("twinrun-answer-digest"))
    };
    for (prefix, escaped) in [("+49", "%2b%349"), ("at&", "at%26")] {
        assert_eq!(list(prefix, escaped), (200, true));
        assert_eq!(list(prefix, prefix), (400, false));
    }
}

/// A known issue, which the manual lists.
#[test]
#[should_panic(expected = "another entity's answer is bound")]
fn a_key_that_a_proxy_turns_into_another_route_is_noticed_without_a_path_digest() {
    let rig = Rig::start(|_| {});
    // The caller asked for the entity `account/a%2Fhistory`.
    let path = "/v1/entities/account/a/history";
    let digest = content_digest(format!("GET\n{path}\n\n").as_bytes());
    let answer = rig.request("GET", path).header("twinrun-request-digest", &digest).send("");
    let is_bound = answer.headers.contains_key("twinrun-answer-digest");
    assert!(!is_bound, "another entity's answer is bound");
}
