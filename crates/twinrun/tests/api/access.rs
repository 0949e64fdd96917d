//! What a token allows, and what happens to a request that outlasts its token or its keeper.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command};

use serde_json::json;
use twinrun_net::TokenDigest;
use twinrun_net::provision::Folder;

use crate::cli::run;
use crate::rig::{PROGRAM, Rig, eventually};

/// Returns once the keeper has checked the token, and waits for the body.
fn begin(rig: &Rig, token: &str, path: &str, body: &str) -> TcpStream {
    let mut socket = TcpStream::connect(rig.url().trim_start_matches("http://")).unwrap();
    let head = format!(
        "POST {path} HTTP/1.1\r\nHost: keeper\r\nAuthorization: Bearer {token}\r\n\
         Idempotency-Key: k\r\nPrefer: wait=300\r\nExpect: 100-continue\r\nConnection: close\r\n\
         Content-Length: {}\r\n\r\n",
        body.len()
    );
    socket.write_all(head.as_bytes()).unwrap();
    let mut consent = *b"HTTP/1.1 100 Continue\r\n\r\n";
    socket.read_exact(&mut consent).unwrap();
    assert!(consent.starts_with(b"HTTP/1.1 100"));
    socket
}

fn poll(rig: &Rig, token: &str) -> TcpStream {
    let mut socket = begin(rig, token, "/v1/changes", "{}");
    socket.write_all(b"{}").unwrap();
    socket
}

fn status(mut socket: TcpStream) -> String {
    let mut text = String::new();
    socket.read_to_string(&mut text).unwrap();
    text.split(' ').nth(1).unwrap_or("none").to_owned()
}

pub fn withdraw(rig: &Rig, token: &str) {
    let folder = Folder::at(rig.dir().join("config"));
    let mut config = folder.config().unwrap();
    config.tokens.retain(|grant| grant.sha256 != TokenDigest::of(token));
    twinrun_net::files::replace(&folder.config_file(), config.render()).unwrap();
}

#[test]
fn a_follower_exits_once_its_token_is_deleted() {
    let rig = Rig::start(|_| {});
    let token = rig.new_token("feed");
    rig.fund("alice", 1);
    let mut command = Command::new(PROGRAM);
    command
        .args(["changes", "--follow", "--wait", "1", "--cluster"])
        .arg(rig.cluster.manifest_file());
    let mut follower =
        command.env("TWINRUN_TOKEN", &token).stdout(std::process::Stdio::piped()).spawn().unwrap();
    follower.stdout.as_mut().unwrap().read_exact(&mut [0]).unwrap();
    withdraw(&rig, &token);
    eventually("the follower exits", || follower.try_wait().unwrap());
    assert_eq!(follower.wait().unwrap().code(), Some(6));
}

#[test]
fn a_request_that_outlasts_its_token_is_shown_nothing_and_starts_nothing() {
    let mut rig = Rig::start(|_| {});
    rig.keepers.truncate(1);
    let (token, body) = (rig.new_token("admin"), r#"{"amount":1}"#);
    let waiting = poll(&rig, &token);
    let mut slow = begin(&rig, &token, "/v1/entities/account/bob/deposit", body);

    withdraw(&rig, &token);
    eventually("the token is refused", || {
        (rig.request("GET", "/metrics").token(Some(&token)).send("").status == 401).then_some(())
    });
    slow.write_all(body.as_bytes()).unwrap();
    rig.fund("alice", 1);
    assert_eq!([status(waiting), status(slow)], ["401", "401"]);
    rig.get("/v1/entities/account/bob").problem(404, "not_found", "");
}

#[test]
fn a_keeper_that_stops_answers_a_poll_that_waits() {
    let mut rig = Rig::start(|_| {});
    rig.keepers.truncate(1);
    let waiting = poll(&rig, &rig.token());
    // A poll begins to wait once every shard has answered it, as they then have this later read.
    eventually("the feed is read", || (rig.get("/v1/changes").status == 200).then_some(()));
    rig.cluster.terminate(&rig.keepers[0].clone()).unwrap();
    assert_eq!(status(waiting), "200");
}

#[test]
fn a_keeper_that_stops_answers_a_call_that_waits() {
    let mut rig = Rig::start(|_| {});
    rig.keepers.truncate(1);
    rig.fund("alice", 1);
    rig.order("/v1/services/bank", json!({"paused": true})).ok();
    let body = r#"{"amount":1,"destination":"iban"}"#;
    let mut waiting = begin(&rig, &rig.token(), "/v1/entities/account/alice/payout_now", body);
    waiting.write_all(body.as_bytes()).unwrap();
    rig.await_list("/v1/effects?state=pending", "effects", 1);
    rig.cluster.terminate(&rig.keepers[0].clone()).unwrap();
    assert_eq!(status(waiting), "503", "the call has no answer");
}

#[test]
fn a_metrics_token_is_not_given_the_view() {
    let rig = Rig::start(|_| {});
    std::fs::write(rig.dir().join("metrics"), rig.new_token("metrics")).unwrap();
    run(&rig, 6, "get account/alice --placement --token-file metrics");
}

#[test]
fn a_follower_of_the_feed_takes_up_a_new_authority() {
    struct Follower(Child);
    impl Drop for Follower {
        fn drop(&mut self) {
            _ = self.0.kill().and_then(|()| self.0.wait());
        }
    }
    let mut rig = Rig::start(|_| {});
    let lines = rig.dir().join("feed");
    let mut follow = Command::new(PROGRAM);
    follow.args("changes --follow --wait 3 --cluster . --ca config/ca.pem".split(' '));
    follow.current_dir(rig.dir()).stdout(std::fs::File::create(&lines).unwrap());
    let _follower = Follower(follow.env_remove("TWINRUN_TOKEN").spawn().unwrap());
    let await_line_of = |rig: &Rig, account: &str| {
        rig.fund(account, 1);
        let is_printed = || std::fs::read_to_string(&lines).unwrap().contains(account);
        eventually("the commit is printed", || is_printed().then_some(()));
    };
    await_line_of(&rig, "alice");

    let nodes: Vec<_> = rig.cluster.manifest().nodes.iter().map(|it| it.name.clone()).collect();
    nodes.iter().for_each(|node| rig.cluster.kill(node).unwrap());
    for step in ["add", "switch", "retire"] {
        run(&rig, 0, &format!("init authority {step} --dir config"));
    }
    nodes.iter().for_each(|node| rig.cluster.restart(node).unwrap());
    rig.cluster.wait_until_ready().unwrap();
    await_line_of(&rig, "carol");
}
