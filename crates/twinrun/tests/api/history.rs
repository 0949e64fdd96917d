//! Entities' histories and the change feed.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::{Value, json};
use twinrun_local::Signal;

use crate::rig::{Rig, eventually};

/// Follows `next` until it is null, or until a page is empty. Returns the last cursor too.
fn read(rig: &Rig, path: &str, mut cursor: String) -> (Vec<Value>, String) {
    let mut commits = Vec::new();
    loop {
        let page = rig.get(&format!("{path}&cursor={cursor}")).ok();
        let found = page["commits"].as_array().unwrap();
        commits.extend(found.iter().cloned());
        match page["next"].as_str() {
            Some(next) if !found.is_empty() => cursor = next.into(),
            next => return (commits, next.unwrap_or_default().into()),
        }
    }
}

fn twinrun(rig: &Rig, words: &[&str]) -> String {
    let mut command = Command::new(env!("CARGO_BIN_EXE_twinrun"));
    let output =
        command.args(words).args(["--wait", "60", "--cluster"]).arg(rig.dir()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn a_history_names_each_commit_with_its_cause_and_its_events() {
    let rig = Rig::start(|_| {});
    // The largest amount has more digits than a float keeps.
    let large = (1u64 << 62) + 1;
    rig.invoke("account/ann/deposit", "funds", json!({"amount": large})).ok();
    rig.invoke("account/ann/withdraw", "declined", json!({"amount": large + 1}));
    for n in 1..=5 {
        rig.invoke("account/ann/transfer", &format!("pay-{n}"), json!({"to": "bob", "amount": n}))
            .ok();
    }
    let history = |name: &str, query: &str| {
        read(&rig, &format!("/v1/entities/account/{name}/history?limit=2{query}"), String::new()).0
    };
    let (ann, bob) = (history("ann", ""), history("bob", ""));
    let versions =
        |commits: &[Value]| Value::from_iter(commits.iter().map(|it| it["version"].clone()));
    assert_eq!(versions(&ann), json!([6, 5, 4, 3, 2, 1]));
    assert_eq!(ann[5]["events"], json!([{"amount": large, "balance": large}]));
    let credit = json!({"entity": "account/bob", "version": 5, "at": bob[0]["at"], "handler": "credit",
        "idempotency_key": "pay-5", "events": [{"amount": 5, "balance": 15}]});
    assert_eq!((bob.len(), &bob[0]), (5, &credit));
    let before = format!("&before={}", ann[2]["at"].as_str().unwrap());
    assert_eq!(versions(&history("ann", &before)), json!([3, 2, 1]));
    assert!(history("nobody", "").is_empty());

    let next = rig.get("/v1/entities/account/ann/history?limit=1").ok()["next"].clone();
    let next = next.as_str().unwrap();
    for (path, cause) in [
        (format!("/v1/entities/account/bob/history?cursor={next}"), "another entity"),
        (format!("/v1/changes?cursor={next}"), "not the `next`"),
        ("/v1/entities/account/ann/history?before=yesterday".into(), "a time is written"),
        ("/v1/changes?limit=0".into(), "the limit"),
    ] {
        rig.get(&path).problem(400, "bad_request", cause);
    }

    let lines = twinrun(&rig, &["changes"]);
    let lines: Vec<Value> = lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(lines.len() == 11 && lines.contains(&ann[5]), "{lines:?}");
    let cursor = lines[10]["cursor"].as_str().unwrap();
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| {
            let request = rig.request("GET", &format!("/v1/changes?cursor={cursor}"));
            request.header("Prefer", "wait=60").send("").ok()
        });
        std::thread::sleep(std::time::Duration::from_millis(200));
        rig.fund("carol", 1);
        assert_eq!(waiting.join().unwrap()["commits"][0]["entity"], "account/carol");
    });
    assert_eq!(twinrun(&rig, &["changes", "--cursor", cursor]).lines().count(), 1);

    let other = Rig::start(|_| {});
    other.get(&format!("/v1/changes?cursor={cursor}")).problem(
        410,
        "cursor_expired",
        "another cluster",
    );
}

#[test]
fn the_feed_has_every_commit_once_and_in_order_across_splits_and_a_failover() {
    const ACCOUNTS: u64 = 24;
    let mut rig = Rig::start(|options| options.shards = Some(1));
    let leader = rig.get("/v1/placement/account/a0").ok()["leader"].as_str().unwrap().to_owned();
    rig.keepers.retain(|keeper| *keeper != leader);
    let name = |n: u64| format!("a{}", n % ACCOUNTS);
    (0..ACCOUNTS).for_each(|n| rig.fund(&name(n), 1_000_000));
    let (is_done, mut live, mut cursor) = (AtomicBool::new(false), Vec::new(), String::new());
    std::thread::scope(|scope| {
        let payer = scope.spawn(|| {
            for n in (0..).take_while(|_| !is_done.load(Ordering::Relaxed)) {
                let (target, body) = (
                    format!("account/{}/transfer", name(n)),
                    json!({"to": name(7 * n + 1), "amount": 1 + n % 9}),
                );
                rig.invoke(&target, &format!("pay-{n}"), body).ok();
            }
        });
        let _stop = Stop(&is_done);
        for parent in [Some("0"), Some("1"), Some("0"), None] {
            match parent {
                Some(parent) => drop(twinrun(&rig, &["shard", "split", parent])),
                None => rig.cluster.signal(&leader, Signal::KILL).unwrap(),
            }
            let goal = live.len() + 100;
            eventually("the payer goes on", || {
                let page = rig.get(&format!("/v1/changes?limit=37&cursor={cursor}")).ok();
                live.extend(page["commits"].as_array().unwrap().iter().cloned());
                cursor = page["next"].as_str().unwrap().into();
                (live.len() > goal || payer.is_finished()).then_some(())
            });
        }
    });
    live.extend(read(&rig, "/v1/changes?limit=1000", cursor).0);

    for feed in [live, read(&rig, "/v1/changes?limit=3", String::new()).0] {
        let mut by_entity = BTreeMap::<_, Vec<_>>::new();
        for commit in feed {
            by_entity
                .entry(commit["entity"].as_str().unwrap().to_owned())
                .or_default()
                .push(commit);
        }
        assert_eq!(by_entity.len() as u64, ACCOUNTS);
        for (entity, mut commits) in by_entity {
            let state = rig.get(&format!("/v1/entities/{entity}")).ok();
            let versions = commits.iter().map(|commit| commit["version"].as_u64().unwrap());
            assert!(versions.eq(1..=state["version"].as_u64().unwrap()), "{commits:?}");
            let moved =
                commits.iter().map(|commit| commit["events"][0]["amount"].as_i64().unwrap());
            assert_eq!(state["state"]["balance"], moved.sum::<i64>());
            commits.reverse();
            assert_eq!(
                read(&rig, &format!("/v1/entities/{entity}/history?limit=50"), String::new()).0,
                commits
            );
        }
    }
}

#[test]
fn the_feed_needs_its_own_scope_on_links_too() {
    let rig = Rig::start(|_| {});
    rig.fund("ann", 1);
    let succeeds = |scope: &str, words: &[&str]| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_twinrun"));
        command.args(words).arg("--cluster").arg(rig.dir()).arg("--token-file");
        let output = command.arg(rig.dir().join(scope)).output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(output.status.success() || error.contains("scope"), "{scope}: {output:?}");
        output.status.success()
    };
    for (scope, reads, follows) in [
        ("read", true, false),
        ("invoke", true, false),
        ("feed", true, true),
        ("metrics", false, false),
    ] {
        std::fs::write(rig.dir().join(scope), rig.new_token(scope)).unwrap();
        assert_eq!(succeeds(scope, &["get", "account/ann"]), reads, "{scope}");
        assert_eq!(succeeds(scope, &["changes"]), follows, "{scope}");
    }
}

/// Stops the payer even if the test fails.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}
