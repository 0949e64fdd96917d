//! Entities' histories and the change feed.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::process::{Command, Output};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde_json::{Value, json};
use twinrun_client::Client;
use twinrun_client::admin::parse_rfc3339;
use twinrun_local::Signal;
use twinrun_proto::NodeId;
use twinrun_proto::commits::WATCH_TIME;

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

fn run(rig: &Rig, words: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_twinrun"));
    command.args(words).args(["--wait", "60", "--cluster"]).arg(rig.dir()).output().unwrap()
}

fn twinrun(rig: &Rig, words: &[&str]) -> String {
    let output = run(rig, words);
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

/// With fewer shards than keepers, the load may have started a split of its own, which must end first.
fn split(rig: &Rig, shard: &str) {
    let output = eventually("no other split is under way", || {
        // Without a slot, the command names the one that halves the shard.
        let advice = String::from_utf8(run(rig, &["shard", "split", shard]).stderr).unwrap();
        let middle = advice.split_once("--at ")?.1.split_once('`')?.0;
        let output = run(rig, &["shard", "split", shard, "--at", middle]);
        (!String::from_utf8_lossy(&output.stderr).contains("is still splitting")).then_some(output)
    });
    assert!(output.status.success(), "{output:?}");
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
    assert_eq!(versions(&ann), [6, 5, 4, 3, 2, 1]);
    assert_eq!(ann[5]["events"], json!([{"amount": large, "balance": large}]));
    let credit = json!({"entity": "account/bob", "version": 5, "at": bob[0]["at"], "handler": "credit",
        "origin": "account/ann", "idempotency_key": "pay-5", "token": rig.token_id(),
        "events": [{"amount": 5, "balance": 15}]});
    assert_eq!((bob.len(), &bob[0]), (5, &credit));
    let before = format!("&before={}", ann[2]["at"].as_str().unwrap());
    assert_eq!(versions(&history("ann", &before)), [3, 2, 1]);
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

    let lines = json_lines(&twinrun(&rig, &["changes"]));
    assert!(lines.len() == 11 && lines.contains(&ann[5]), "{lines:?}");
    let cursor = lines[10]["cursor"].as_str().unwrap();
    std::thread::scope(|scope| {
        let waiting = scope.spawn(|| {
            let request = rig.request("GET", &format!("/v1/changes?cursor={cursor}"));
            request.header("Prefer", "wait=60").send("").ok()
        });
        std::thread::sleep(Duration::from_millis(200));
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

fn versions(commits: &[Value]) -> Vec<u64> {
    commits.iter().map(|commit| commit["version"].as_u64().unwrap()).collect()
}

fn json_lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

#[test]
fn adjoining_periods_share_out_a_history_in_either_order() {
    let rig = Rig::start(|_| {});
    for n in 0..130 {
        rig.invoke("account/ann/deposit", &n.to_string(), json!({"amount": 1})).ok();
    }
    let path = "/v1/entities/account/ann/history";
    let history = |query: &str| read(&rig, &format!("{path}?{query}"), String::new()).0;
    let all = history("order=oldest&limit=1000");
    assert_eq!(versions(&all), Vec::from_iter(1..=130));
    let at = |version: usize| all[version - 1]["at"].as_str().unwrap();
    for (period, expected) in [
        (format!("before={}", at(33)), 1..33),
        (format!("after={}&before={}", at(33), at(97)), 33..97),
        (format!("after={}", at(97)), 97..131),
        (format!("after={}&before={}", at(9), at(9)), 9..9),
        ("after=2999-01-01T00:00:00Z".into(), 9..9),
    ] {
        for limit in [1, 32, 1000] {
            let query =
                |order| versions(&history(&format!("{period}&limit={limit}&order={order}")));
            assert_eq!(query("oldest"), Vec::from_iter(expected.clone()), "{period} {limit}");
            assert_eq!(query("newest"), Vec::from_iter(expected.clone().rev()), "{period} {limit}");
        }
    }

    let first = rig.get(&format!("{path}?order=oldest&limit=1&before={}", at(4))).ok();
    let next = first["next"].as_str().unwrap();
    assert_eq!(versions(&read(&rig, &format!("{path}?limit=9"), next.into()).0), [2, 3]);
    rig.get(&format!("{path}?order=newest&cursor={next}")).problem(400, "bad_request", "or order");
    rig.get(&format!("{path}?order=up")).problem(400, "bad_request", "newest or oldest");
    assert_eq!(first.get("missing_through"), None);

    let words = ["history", "account/ann", "--order", "oldest", "--after", at(100)];
    assert_eq!(json_lines(&twinrun(&rig, &words)), all[99..]);
    assert_eq!(json_lines(&twinrun(&rig, &["history", "account/ann"]))[0], all[129]);
}

#[test]
fn the_feed_starts_now_or_at_a_time_and_keeps_to_one_type() {
    let rig = Rig::start(|options| options.shards = Some(2));
    let fund = |round: &str| (0..40).for_each(|n| rig.fund(&format!("{round}{n}"), 1));
    let feed =
        |query: &str, cursor: &str| read(&rig, &format!("/v1/changes?{query}"), cursor.into());
    fund("early");
    split(&rig, "0");
    fund("middle");
    let (none, now) = feed("since=now", "");
    assert!(none.is_empty());
    fund("late");
    split(&rig, "2");
    fund("last");

    let sorted = |mut commits: Vec<Value>| {
        commits.sort_by_key(|it| parse_rfc3339(it["at"].as_str().unwrap()).unwrap());
        commits
    };
    let all = sorted(feed("limit=1000", "").0);
    assert_eq!(all.len(), 160);
    assert_eq!(sorted(feed("since=now&limit=7", &now).0), all[80..]);
    for first in [0, 50, 159] {
        let since = all[first]["at"].as_str().unwrap();
        assert_eq!(sorted(feed(&format!("since={since}&limit=7"), "").0), all[first..]);
        assert_eq!(json_lines(&twinrun(&rig, &["changes", "--since", since])).len(), 160 - first);
    }
    assert_eq!(feed("type=account", &now).0.len(), 80);
    let (none, of_others) = feed("type=accoun", "");
    let [start] = &json_lines(&twinrun(&rig, &["changes", "--since", "now"]))[..] else {
        panic!("a start with no news gives no cursor")
    };
    rig.fund("another", 1);
    let news = twinrun(&rig, &["changes", "--cursor", start["cursor"].as_str().unwrap()]);
    assert_eq!(json_lines(&news)[0]["entity"], "account/another");
    assert!(none.is_empty() && feed("limit=9", &of_others).0.is_empty());
    assert_eq!(twinrun(&rig, &["changes", "--type", "card"]), "");
    for (query, cause) in [
        (format!("type=account&cursor={of_others}"), "follows the type accoun"),
        ("type=a/b".into(), "entity type"),
        ("since=today".into(), "a time is written"),
    ] {
        rig.get(&format!("/v1/changes?{query}")).problem(400, "bad_request", cause);
    }
    let posted = rig.post("/v1/changes?limit=1000", json!({"cursor": now})).ok();
    assert_eq!((posted["commits"].as_array().unwrap().len(), &posted["more"]), (81, &json!(false)));
}

#[test]
fn a_reader_of_a_quiet_type_is_shown_a_cursor_past_the_commits_of_others() {
    let rig = Rig::start(|_| {});
    let start = json_lines(&twinrun(&rig, &["changes", "--since", "now", "--type", "card"]));
    let after = |lines: &[Value]| {
        json_lines(&twinrun(&rig, &["changes", "--cursor", lines[0]["cursor"].as_str().unwrap()]))
    };
    rig.fund("ann", 1);
    let moved = after(&start);
    assert!(moved.len() == 1 && moved != start, "{moved:?}");
    assert_eq!(after(&moved), [] as [Value; 0]);
}

#[test]
fn a_start_at_now_gets_its_cursor_without_waiting_for_news() {
    let rig = Rig::start(|_| {});
    // The rig gives up long before this wait ends.
    let first = rig.request("GET", "/v1/changes?since=now").header("Prefer", "wait=300").send("");
    let cursor = first.ok()["next"].as_str().unwrap().into();
    rig.fund("ann", 1);
    assert_eq!(versions(&read(&rig, "/v1/changes?limit=9", cursor).0), [1]);
}

#[test]
fn commits_that_land_during_a_request_stay_out_of_a_later_period() {
    let (rig, is_done) = (Rig::start(|_| {}), AtomicBool::new(false));
    std::thread::scope(|scope| {
        for payer in 0..4 {
            let (rig, is_done) = (&rig, &is_done);
            scope.spawn(move || {
                for n in (0..).take_while(|_| !is_done.load(Ordering::Relaxed)) {
                    rig.invoke(
                        "account/ann/deposit",
                        &format!("{payer}-{n}"),
                        json!({"amount": 1}),
                    );
                }
            });
        }
        let _stop = Stop(&is_done);
        let path = "/v1/entities/account/ann/history?order=oldest&after=2999-01-01T00:00:00Z";
        for _ in 0..100 {
            let page = rig.request("GET", path).header("Prefer", "wait=60").send("").ok();
            assert_eq!((&page["commits"], &page["next"]), (&json!([]), &Value::Null));
        }
    });
}

#[test]
fn lists_and_lookups_lack_no_effect_while_shards_split() {
    let (rig, is_done) = (Rig::start(|options| options.shards = Some(1)), AtomicBool::new(false));
    rig.order("/v1/services/bank", json!({"paused": true})).ok();
    for n in 0..48 {
        rig.fund(&n.to_string(), 1);
        let payout = json!({"amount": 1, "destination": "iban"});
        rig.invoke(&format!("account/{n}/payout"), "payout", payout).ok();
    }
    let get = |path: &str| rig.request("GET", path).header("Prefer", "wait=60").send("").ok();
    let keys = || {
        let (mut keys, mut next) = (BTreeSet::new(), Some(String::new()));
        while let Some(cursor) = next {
            let page = get(&format!("/v1/effects?state=pending&cursor={cursor}"));
            let effects = page["effects"].as_array().unwrap();
            keys.extend(effects.iter().map(|it| it["key"].as_str().unwrap().to_owned()));
            next = page["next"].as_str().map(Into::into);
        }
        keys
    };
    let all = keys();
    assert_eq!(all.len(), 48);
    std::thread::scope(|scope| {
        for _ in 0..3 {
            let going_on = |_: &_| !is_done.load(Ordering::Relaxed);
            scope.spawn(|| {
                while !is_done.load(Ordering::Relaxed) {
                    assert_eq!(keys(), all);
                }
            });
            let (all, get) = (&all, &get);
            scope.spawn(move || {
                for key in all.iter().cycle().take_while(going_on) {
                    get(&format!("/v1/effects/{key}"));
                }
            });
        }
        let _stop = Stop(&is_done);
        ["0", "0", "1", "0"].iter().for_each(|shard| split(&rig, shard));
    });
}

#[test]
fn a_poll_that_waits_logs_nothing_and_ends_with_its_connection() {
    let rig = Rig::start(|options| options.shards = Some(4));
    rig.fund("ann", 1);
    let cursor = read(&rig, "/v1/changes?limit=9", String::new()).1;
    let poll = || {
        let mut socket = TcpStream::connect(rig.url().trim_start_matches("http://")).unwrap();
        let headers = format!("Authorization: Bearer {}\r\nPrefer: wait=300", rig.token());
        write!(socket, "GET /v1/changes?cursor={cursor} HTTP/1.1\r\nHost: a\r\n{headers}\r\n\r\n")
            .unwrap();
        socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
        socket
    };
    let answer = |mut socket: TcpStream| {
        let mut text = String::new();
        socket.read_to_string(&mut text).expect("the poll ends");
        text
    };
    let (mut patient, impatient) = (poll(), poll());
    // The watch for a hang-up must leave a pipelined request whole.
    std::thread::sleep(Duration::from_millis(200));
    write!(patient, "GET /healthz HTTP/1.1\r\nHost: a\r\nConnection: close\r\n\r\n").unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(Client::from_cluster_file(rig.cluster.manifest_file())).unwrap();
    let entries = || {
        let lanes = runtime.block_on(client.admin().lanes_of(NodeId::of(&rig.keepers[0])));
        lanes.iter().flat_map(|lane| &lane.shards).map(|shard| shard.agreed).sum::<u64>()
    };
    eventually("nothing is logged for longer than a leader holds a watch", || {
        let before = entries();
        std::thread::sleep(WATCH_TIME + Duration::from_secs(1));
        (before > 0 && entries() == before).then_some(())
    });
    impatient.shutdown(Shutdown::Write).unwrap();
    assert!(answer(impatient).contains(r#""commits":[]"#));
    rig.fund("bob", 1);
    let answers = answer(patient);
    assert!(answers.contains("account/bob") && answers.contains("ready"), "{answers}");
}

#[test]
fn the_feed_has_every_commit_once_and_in_order_across_splits_and_a_failover() {
    const ACCOUNTS: u64 = 24;
    let mut rig = Rig::start(|options| options.shards = Some(1));
    let leader = eventually("no hand-over is under way", || {
        rig.get("/v1/placement/account/a0").ok()["leader"].as_str().map(str::to_owned)
    });
    rig.keepers.retain(|keeper| *keeper != leader);
    let name = |n: u64| format!("a{}", n % ACCOUNTS);
    (0..ACCOUNTS).for_each(|n| rig.fund(&name(n), 1_000_000));
    let (is_done, mut live, mut cursor) = (AtomicBool::new(false), Vec::new(), String::new());
    let part = |nth: usize| format!("/v1/changes?limit=37&part={}/3", nth + 1);
    let (mut in_parts, mut part_cursors) = (Vec::new(), [const { String::new() }; 3]);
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
                Some(parent) => split(&rig, parent),
                None => rig.cluster.signal(&leader, Signal::KILL).unwrap(),
            }
            let goal = live.len() + 100;
            eventually("the payer goes on", || {
                let page = rig.get(&format!("/v1/changes?limit=37&cursor={cursor}")).ok();
                live.extend(page["commits"].as_array().unwrap().iter().cloned());
                cursor = page["next"].as_str().unwrap().into();
                for (nth, cursor) in part_cursors.iter_mut().enumerate() {
                    let page = rig.get(&format!("{}&cursor={cursor}", part(nth))).ok();
                    in_parts.extend(page["commits"].as_array().unwrap().iter().cloned());
                    *cursor = page["next"].as_str().unwrap().into();
                }
                (live.len() > goal || payer.is_finished()).then_some(())
            });
        }
    });
    live.extend(read(&rig, "/v1/changes?limit=1000", cursor).0);

    for (nth, cursor) in part_cursors.into_iter().enumerate() {
        let refusal = rig.get(&format!("{}&cursor={cursor}", part((nth + 1) % 3)));
        assert_eq!(refusal.status, 400, "{refusal:?}");
        in_parts.extend(read(&rig, &part(nth), cursor).0);
    }
    // Readers of parts go on from a cursor of the whole feed, and then need not name their parts again.
    let page = rig.get("/v1/changes?limit=200").ok();
    let (mut narrowed, whole) = (page["commits"].as_array().unwrap().clone(), &page["next"]);
    for nth in 1..=7 {
        let (cursor, part) = (whole.as_str().unwrap(), format!("{nth}/7"));
        let first = rig.get(&format!("/v1/changes?limit=1&part={part}&cursor={cursor}")).ok();
        narrowed.extend(first["commits"].as_array().unwrap().iter().cloned());
        let next = first["next"].as_str().unwrap();
        let lines = json_lines(&twinrun(&rig, &["changes", "--part", &part, "--cursor", next]));
        let rest = read(&rig, "/v1/changes?limit=50", next.into()).0;
        assert_eq!(lines.iter().filter(|it| it.get("entity").is_some()).count(), rest.len());
        narrowed.extend(rest);
    }
    assert_eq!(rig.get("/v1/changes?part=0/3").status, 400);

    for feed in [live, in_parts, narrowed, read(&rig, "/v1/changes?limit=3", String::new()).0] {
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
fn a_split_that_waits_for_slow_disks_outlasts_the_wait_of_its_command() {
    let rig = Rig::start(|options| options.allow_faults = true);
    // A split takes well over ten commits, one after another.
    twinrun(&rig, &["fault", "inject", "keepers", "slow_disk", "--ms", "200"]);
    let mut command = Command::new(env!("CARGO_BIN_EXE_twinrun"));
    command
        .args(["shard", "split", "0", "--at", "32768", "--wait", "2", "--cluster"])
        .arg(rig.dir());
    let mut command = command.spawn().unwrap();
    assert_eq!(eventually("the command ends", || command.try_wait().unwrap()).code(), Some(75));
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

#[test]
fn a_deletion_expires_no_cursor_of_its_history() {
    let rig = Rig::start(|_| {});
    for (key, handler) in ["deposit", "withdraw", "deposit", "withdraw"].iter().enumerate() {
        rig.invoke(&format!("account/ann/{handler}"), &key.to_string(), json!({"amount": 1})).ok();
    }
    let get = |query: &str| rig.get(&format!("/v1/entities/account/ann/history?limit=2&{query}"));
    let pages = ["order=newest", "order=oldest"].map(|order| get(order).ok());
    twinrun(&rig, &["delete", "account/ann"]);
    let [backwards, forwards] =
        pages.map(|page| get(&format!("cursor={}", page["next"].as_str().unwrap())).ok());
    assert_eq!((&backwards["commits"], &backwards["missing_through"]), (&json!([]), &json!(4)));
    assert_eq!(versions(forwards["commits"].as_array().unwrap()), [5]);
    assert_eq!(forwards["commits"][0]["deleted"], true);
    assert_eq!(forwards["missing_through"], 4);
    assert!(backwards["next"].is_null() && forwards["next"].is_null());
}
