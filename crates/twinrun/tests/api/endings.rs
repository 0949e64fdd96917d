//! Cancelled timers, deleted entities and retention, on real processes.

use std::collections::BTreeMap;
use std::path::Path;

use serde_json::{Value, json};

use crate::cli::{json, run};
use crate::rig::{Rig, eventually};

/// Every commit after the cursor, and the cursor after those.
fn feed(rig: &Rig, query: &str, cursor: &str) -> (Vec<Value>, String) {
    let (mut commits, mut cursor) = (Vec::new(), cursor.to_owned());
    loop {
        let page = rig.get(&format!("/v1/changes?limit=7&{query}cursor={cursor}")).ok();
        commits.extend(page["commits"].as_array().unwrap().clone());
        cursor = page["next"].as_str().unwrap().into();
        if page["more"] == false {
            return (commits, cursor);
        }
    }
}

fn versions(commits: &[Value]) -> BTreeMap<&str, Vec<u64>> {
    let mut by_entity = BTreeMap::<_, Vec<_>>::new();
    for commit in commits {
        let versions = by_entity.entry(commit["entity"].as_str().unwrap()).or_default();
        versions.push(commit["version"].as_u64().unwrap());
    }
    by_entity
}

/// Gives each of 12 specimens one more commit.
fn scribble(rig: &Rig, key: &str) {
    for specimen in 0..12 {
        rig.invoke(&format!("specimen/{specimen}/scribble"), key, json!(100)).ok();
    }
}

fn split(rig: &Rig, shard: u16) {
    let count = || rig.get("/v1/cluster").ok()["shards"].as_array().unwrap().len();
    let before = count();
    run(rig, 0, &format!("shard split {shard}"));
    eventually("the shard has split", || (count() > before).then_some(()));
}

fn one_shard() -> Rig {
    Rig::start(|options| {
        (options.shards, options.allow_faults) = (Some(1), true);
        options.worker_args.push("--specimens".into());
    })
}

#[test]
fn a_timer_that_is_cancelled_never_runs_even_if_it_has_fired() {
    let rig = Rig::faulty(3, 6);
    let set = |key, ms| rig.invoke("specimen/s/set_timer", key, json!(ms)).ok()["result"].clone();
    let distant = set("distant", 3_600_000);
    rig.await_list("/v1/timers", "timers", 1);
    rig.invoke("specimen/s/cancel_timer", "cancel distant", distant).ok();
    rig.await_list("/v1/timers", "timers", 0);

    run(&rig, 0, "handler pause specimen/note");
    let due = set("due", 0);
    set("kept", 1);
    rig.await_list("/v1/timers", "timers", 0);
    rig.invoke("specimen/s/cancel_timer", "cancel due", due).ok();
    run(&rig, 0, "handler resume specimen/note");
    // The timer that is kept fired after the other, and so runs after it.
    let history = rig.await_list("/v1/entities/specimen/s/history", "commits", 6);
    assert_eq!(history[0]["idempotency_key"], "kept");
    assert_eq!(rig.get("/v1/entities/specimen/s").ok()["state"]["tally"]["rang"], 1);
}

#[test]
fn a_deletion_erases_an_entity_on_both_sides_of_a_split() {
    let rig = one_shard();
    assert_eq!(json(&rig, 0, "retention --erasure-delay 0s")["erasure_delay_s"], 0);
    scribble(&rig, "first");
    let (_, cursor) = feed(&rig, "", "");
    split(&rig, 0);
    scribble(&rig, "second");
    for specimen in 0..12 {
        let entity = format!("specimen/{specimen}");
        assert_eq!(rig.invoke(&format!("{entity}/delete"), "end", json!(null)).ok()["version"], 3);
        rig.get(&format!("/v1/entities/{entity}")).problem(404, "not_found", "deleted");
        let repeat = rig.invoke(&format!("{entity}/scribble"), "first", json!(100));
        assert_eq!(repeat.problem(410, "reply_dropped", "no longer kept")["committed"], true);
        let history = rig.get(&format!("/v1/entities/{entity}/history")).ok();
        assert_eq!(
            (&history["commits"][0]["deleted"], &history["missing_through"]),
            (&json!(true), &json!(2))
        );
    }
    run(&rig, 11, "invoke specimen/0 scribble 100 --key second");
    assert!(!run(&rig, 0, "export").contains("specimen/"));

    let is_blank = |it: &Value| it["erased"] == true && it["events"] == json!([]);
    let all = eventually("the feed is erased", || {
        let (all, _) = feed(&rig, "", "");
        all.iter().all(|it| is_blank(it) != (it["deleted"] == true)).then_some(all)
    });
    assert_eq!(versions(&all).into_values().collect::<Vec<_>>(), vec![[1, 2, 3]; 12]);
    assert_eq!(
        versions(&feed(&rig, "", &cursor).0).into_values().collect::<Vec<_>>(),
        vec![[2, 3]; 12]
    );
    assert_eq!(rig.invoke("specimen/0/scribble", "third", json!(1)).ok()["version"], 4);
    assert_eq!(
        rig.get("/v1/entities/specimen/0").ok()["state"],
        json!({"tally": {"scribbled": 1}})
    );
}

#[test]
fn retention_expires_only_the_cursors_that_it_passes_and_a_split_inherits_it() {
    let rig = one_shard();
    assert!(run(&rig, 0, "retention").contains("forever"));
    rig.post("/v1/retention", json!({"history_age_s": 0})).problem(
        400,
        "bad_request",
        "more than 0",
    );
    assert!(run(&rig, 2, "retention --history-age 1h --reply-age 1d").contains("at least as long"));
    assert!(run(&rig, 2, "retention --history-size 500").contains("unit"));
    json(&rig, 0, "retention --history-age 90d --history-size 2TB");
    scribble(&rig, "first");
    let (_, behind) = feed(&rig, "", "");
    split(&rig, 0);
    let expected = json!({
        "history_age_s": 90 * 86_400, "history_bytes": 2_000_000_000_000u64, "reply_age_s": null,
        "erasure_delay_s": 10, "differing_shards": [],
    });
    assert_eq!(rig.get("/v1/retention").ok(), expected);
    scribble(&rig, "second");
    let (_, caught_up) = feed(&rig, "", "");

    rig.post("/v1/retention", json!({"history_age_s": 1, "reply_age_s": 1})).ok();
    for specimen in 0..12 {
        rig.await_list(&format!("/v1/entities/specimen/{specimen}/history"), "commits", 0);
        rig.invoke(&format!("specimen/{specimen}/scribble"), "first", json!(100)).problem(
            410,
            "reply_dropped",
            "",
        );
    }
    json(&rig, 0, "retention --history-age forever --reply-age forever");
    scribble(&rig, "third");
    rig.get(&format!("/v1/changes?cursor={behind}")).problem(
        410,
        "cursor_expired",
        "no longer kept",
    );
    rig.get("/v1/changes?since=2020-01-01T00:00:00Z").problem(
        410,
        "cursor_expired",
        "no longer kept",
    );
    for cursor in [&caught_up[..], ""] {
        assert_eq!(
            versions(&feed(&rig, "", cursor).0).into_values().collect::<Vec<_>>(),
            vec![[3]; 12]
        );
    }
    let oldest_first = rig.get("/v1/entities/specimen/0/history?order=oldest").ok();
    assert_eq!(
        (&oldest_first["commits"][0]["version"], &oldest_first["missing_through"]),
        (&json!(3), &json!(2))
    );
}

#[test]
fn consumers_of_ranges_get_every_commit_once_between_them_through_a_split() {
    let rig = Rig::faulty(3, 6);
    scribble(&rig, "first");
    let (_, start) = feed(&rig, "", "");
    scribble(&rig, "second");
    let ranges = ["range=1/3&", "range=2/3&", "range=3/3&"];
    let mut consumers = ranges.map(|range| feed(&rig, range, &start));
    split(&rig, 1);
    scribble(&rig, "third");
    for (commits, cursor) in &mut consumers {
        commits.extend(feed(&rig, "", cursor).0);
    }
    let shares = consumers.each_ref().map(|(commits, _)| versions(commits));
    assert!(shares.iter().all(|share| (1..12).contains(&share.len())), "{shares:?}");
    assert_eq!(shares.iter().flat_map(BTreeMap::values).collect::<Vec<_>>(), [&[2, 3]; 12]);
    assert_eq!(run(&rig, 0, "changes --range 2/3").lines().count(), 3 * shares[1].len());
    let other_range = format!("/v1/changes?range=2/3&cursor={}", consumers[0].1);
    rig.get(&other_range).problem(400, "bad_request", "follows the range 1/3");
    rig.get("/v1/changes?range=0/3").problem(400, "bad_request", "2/4");
}

fn bytes_under(path: &Path) -> u64 {
    let Ok(entries) = path.read_dir() else { return path.metadata().map_or(0, |it| it.len()) };
    entries.flatten().map(|entry| bytes_under(&entry.path())).sum()
}

/// Each step waits for a checkpoint of an idle shard, which takes up to a minute.
#[test]
#[ignore = "it takes minutes"]
fn deletion_and_retention_give_the_disk_back_on_every_keeper() {
    const MB: u64 = 1_000_000;
    // Each of three keepers has all four shards. With fewer, one would split, and copy its history.
    let rig = Rig::faulty(3, 6);
    let keepers = rig.cluster.manifest().keepers();
    let stores: Vec<_> = keepers.map(|it| it.data_dir.clone().unwrap().join("stores")).collect();
    let await_sizes = |step: &str, range: std::ops::Range<u64>| {
        let started = std::time::Instant::now();
        loop {
            let sizes: Vec<_> = stores.iter().map(|it| bytes_under(it) / MB).collect();
            if sizes.iter().all(|size| range.contains(size)) {
                return println!("{step}: {sizes:?} MB after {:.0?}", started.elapsed());
            }
            assert!(started.elapsed().as_secs() < 400, "{step}: {sizes:?} MB");
            std::thread::sleep(std::time::Duration::from_millis(200));
        }
    };
    // Each entity gets 25 MB of events and as much of replies.
    for (key, entity) in (0..250).flat_map(|key| [(key, "ann"), (key, "bob")]) {
        rig.invoke(&format!("specimen/{entity}/scribble"), &key.to_string(), json!(100_000)).ok();
    }
    await_sizes("written", 95..200);
    rig.invoke("specimen/ann/delete", "end", json!(null)).ok();
    await_sizes("one of two entities deleted", 45..65);
    json(&rig, 0, "retention --reply-age 1s");
    await_sizes("replies dropped", 20..35);
    json(&rig, 0, "retention --history-size 20MB");
    await_sizes("history held to 5 MB a shard", 4..9);
    rig.invoke("specimen/bob/scribble", "0", json!(100_000)).problem(410, "reply_dropped", "");
    assert_eq!(rig.get("/v1/entities/specimen/bob").ok()["version"], 250);
}

#[test]
fn a_called_handler_can_cancel_a_timer_and_delete_its_entity() {
    let rig = Rig::faulty(3, 6);
    for other in (0..6).map(|other| format!("other-{other}")) {
        let on = |handler| format!("specimen/{other}/{handler}");
        let set = rig.invoke("specimen/s/set_timers_of", &other, json!([other, 3_600_000])).ok();
        rig.await_list("/v1/timers", "timers", 2);
        for (nth, timer) in set["result"].as_array().unwrap().iter().enumerate() {
            rig.invoke(&on("cancel_timer"), &format!("cancel {nth}"), timer.clone()).ok();
            rig.await_list("/v1/timers", "timers", 1 - nth);
        }
        rig.invoke("specimen/s/close", &format!("close {other}"), json!(other)).ok();
        for key in ["s", &other] {
            assert_eq!(rig.get(&format!("/v1/entities/specimen/{key}")).status, 404);
            rig.await_list(&format!("/v1/entities/specimen/{key}/history"), "commits", 1);
        }
        let repeat = rig.invoke(&on("cancel_timer"), "cancel 0", set["result"][0].clone());
        assert_eq!(repeat.status, 410);
    }
}
