//! Opens what release 0.1 wrote. `write-fixture` says what the fixture holds.

#[allow(dead_code)]
#[path = "../backup/site.rs"]
mod site;

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::{Duration, Instant};

use flate2::read::GzDecoder;
use serde_json::{Value, json};
use tempfile::TempDir;
use twinrun_local::{Cluster, Options};

use crate::site::{Site, eventually, twinrun};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/migration/release-0.1.tar.gz");
const KEEPERS: usize = 4;
/// Its inline payout waited for a paused bank. The release resumed the bank within seconds, but by
/// now that wait has long run out, so the payout may rightly be made or not.
const OVERDUE: &str = "account/waiting-inline";

#[test]
fn a_cluster_that_was_killed_under_load_opens_whole() {
    let fixture = Fixture::unpack();
    let site = fixture.start();
    assert_the_view_is_whole(&site);
    fixture.assert_whole(&site);
    for keeper in site.cluster.manifest().keepers() {
        let log = fs::read_to_string(&keeper.log).unwrap();
        assert!(!log.contains("damage"), "{log}");
    }
}

/// Each round lets the keepers get a little further. One of them goes first, so that entries which
/// it has converted can be replaced.
#[test]
fn the_migration_survives_crashes() {
    let fixture = Fixture::unpack();
    let mut options = site::options(&fixture.path("cluster"));
    fit(&mut options);
    let mut cluster = Cluster::launch(options).unwrap();
    // A claim that is sent and then cut off would be in doubt, and differ from the release's run.
    let workers: Vec<_> = cluster.manifest().workers().map(|it| it.name.clone()).collect();
    workers.iter().for_each(|worker| cluster.kill(worker).unwrap());
    let keeper = |n: usize| format!("keeper-{}", n % KEEPERS);
    for round in 0..16 {
        let step = Duration::from_millis(2 * (round * round) as u64);
        sleep(step);
        cluster.kill(&keeper(round)).unwrap();
        sleep(step / 2);
        (0..KEEPERS).for_each(|n| cluster.kill(&keeper(n)).unwrap());
        (0..KEEPERS).for_each(|n| cluster.restart(&keeper(n)).unwrap());
    }
    drop(cluster);
    fixture.assert_whole(&fixture.start());
}

/// It gets a checkpoint of the release as a snapshot, or one that is already converted.
#[test]
fn a_keeper_may_have_lost_its_disk_before_the_migration() {
    let fixture = Fixture::unpack();
    // This one was paused before the kill, so it holds no commit that the others lack.
    fs::remove_dir_all(fixture.path("cluster/keeper-1")).unwrap();
    fixture.assert_whole(&fixture.start());
}

/// An ID row of the release does not say which half it belongs in.
#[test]
fn its_shards_can_split_before_what_was_in_flight_has_ended() {
    let fixture = Fixture::unpack();
    let site = fixture.start();
    for shard in site.client.view().slots.shards() {
        site.run(&format!("shard split {shard}"));
    }
    fixture.assert_whole(&site);
}

#[test]
fn a_backup_exports_as_it_did() {
    let fixture = Fixture::unpack();
    let now = lines(&twinrun(&[&"export", &fixture.path("backup")]).unwrap());
    let then = fixture.lines("backup.jsonl");
    assert_eq!(now.len(), then.len());
    for mut line in then {
        // The size is that of the converted rows.
        line.as_object_mut().unwrap().remove("bytes");
        assert!(now.iter().any(|it| includes(it, &line)), "{line} is missing");
    }
}

#[test]
fn a_backup_restores_with_its_money_and_its_answers() {
    let fixture = Fixture::unpack();
    let adjust = |options: &mut Options| (options.workers, options.copies) = (9, None);
    let site = Site::restore(&fixture.path("backup"), &fixture.path("restored"), adjust);
    let of_load = |line: &&Value| {
        let name = line["entity"].as_str().or(line["to"].as_str()).unwrap_or_default();
        name.starts_with("account/acct-") || name == "account/source"
    };
    let money = |export: &[Value]| -> u64 {
        let amount =
            |it: &Value| it["state"]["balance"].as_u64().or(it["input"]["amount"].as_u64());
        export.iter().filter(of_load).filter_map(amount).sum()
    };
    eventually("all sends arrive", || site.export().all("send").is_empty());
    assert_eq!(money(&lines(&site.run("export"))), money(&fixture.lines("backup.jsonl")));
    let answers = fixture.lines("answers.jsonl");
    let before_the_load = answers.iter().filter(|it| it["path"] != "account/source/transfer");
    before_the_load.for_each(|call| assert_repeats(&site, call));
    assert_eq!(site.payouts(), 0);
}

struct Fixture(TempDir);

impl Fixture {
    fn unpack() -> Self {
        let dir = TempDir::new().unwrap();
        tar::Archive::new(GzDecoder::new(File::open(FIXTURE).unwrap())).unpack(&dir).unwrap();
        Self(dir)
    }

    fn path(&self, name: impl AsRef<Path>) -> PathBuf {
        self.0.path().join(name)
    }

    fn lines(&self, name: &str) -> Vec<Value> {
        lines(&fs::read_to_string(self.path(name)).unwrap())
    }

    fn start(&self) -> Site {
        Site::start(&self.path("cluster"), fit)
    }

    /// All that was in flight ends as it did when the release itself started on these files.
    fn assert_whole(&self, site: &Site) {
        assert_eq!(site.payouts(), 0, "the bank is still paused");
        site.run("service resume bank");
        let expected = essence(&self.lines("recovered.jsonl"));
        let started = Instant::now();
        loop {
            let found = essence(&lines(&site.run("export")));
            if found == expected {
                break;
            }
            let (lacks, adds) = (&expected - &found, &found - &expected);
            assert!(started.elapsed().as_secs() < 60, "it lacks {lacks:#?}\nand adds {adds:#?}");
            sleep(Duration::from_millis(200));
        }

        self.lines("answers.jsonl").iter().for_each(|call| assert_repeats(site, call));
        assert_eq!(essence(&lines(&site.run("export"))), expected, "a repeat has run again");

        let payout = json!({"amount": 7, "destination": "x"});
        let (status, overdue) =
            call(site, &format!("{OVERDUE}/payout_now"), Some(("payout", &payout)));
        let is_paid = overdue["result"]["outcome"] == "paid";
        assert_eq!((status, site.balance("waiting-inline")), (200, if is_paid { 93 } else { 100 }));
        let mut due = self.lines("payouts.json")[0].as_array().unwrap().clone();
        due.retain(|payout| is_paid || payout["account"] != "waiting-inline");
        let (_, log) =
            request(&format!("{}/log", site.cluster.manifest().services["bank"]), "", None);
        let mut paid = log["entries"].as_array().unwrap().clone();
        paid.sort_by_key(|payout| payout["account"].to_string());
        let paid = Value::from(paid);
        assert!(includes(&paid, &due.into()), "the bank got {paid}");

        let (_, struck) =
            call(site, "account/struck/deposit", Some(("funds", &json!({"amount": 100}))));
        assert!(struck["attempts"].as_u64() > Some(1), "its divergence is forgotten: {struck}");
        for account in ["unknown", "claimed", "claimed-inline"] {
            let export = site.export();
            let entity = format!("account/{account}");
            let effect = export.all("effect").into_iter().find(|it| it["entity"] == entity);
            let key = effect.unwrap()["key"].as_str().unwrap();
            let settle = ["effects", "settle", key, "--performed", "false", "--by", "test"];
            let settle: Vec<_> = settle.iter().map(|word| word as _).collect();
            eventually("no worker can still send it", || site.try_run(&settle).is_ok());
            eventually("the payout is refunded", || site.balance(account) == 100);
        }
    }
}

fn fit(options: &mut Options) {
    (options.keepers, options.workers, options.copies) = (KEEPERS, 9, None);
}

fn assert_the_view_is_whole(site: &Site) {
    let get = |path: &str| {
        let manifest = site.cluster.manifest();
        let url =
            format!("{}/v1/{path}", manifest.keepers().next().unwrap().http.as_ref().unwrap());
        request(&url, manifest.token.expose(), None).1.to_string()
    };
    for (path, facts) in [
        ("machines/worker-0", &["probation", "account.deposit"][..]),
        ("machines/worker-1", &["quarantined", "a fan has failed"]),
        ("services", &["acquirer", "3600", "bank"]),
        ("divergences", &["account/busy", "specimen/odd"]),
    ] {
        let answer = get(path);
        assert!(facts.iter().all(|fact| answer.contains(fact)), "{path}: {answer}");
    }
}

#[track_caller]
fn assert_repeats(site: &Site, first: &Value) {
    let (path, key) = (first["path"].as_str().unwrap(), first["key"].as_str().unwrap());
    let (status, mut answer) = call(site, path, Some((key, &first["body"])));
    // Its wording is for people.
    if let Some(detail) = first["answer"].get("detail") {
        answer["detail"] = detail.clone();
    }
    let is_same = first["status"] == status && includes(&answer, &first["answer"]);
    assert!(is_same, "{first} is now {status} {answer}");
}

fn call(site: &Site, path: &str, post: Option<(&str, &Value)>) -> (u16, Value) {
    let manifest = site.cluster.manifest();
    let keeper = manifest.keepers().next().unwrap().http.as_ref().unwrap();
    request(&format!("{keeper}/v1/entities/{path}"), manifest.token.expose(), post)
}

/// `post` is an idempotency key and a body.
fn request(url: &str, token: &str, post: Option<(&str, &Value)>) -> (u16, Value) {
    let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
    let (agent, token): (ureq::Agent, _) = (config.build().into(), format!("Bearer {token}"));
    let response = match post {
        None => agent.get(url).header("Authorization", token).call(),
        Some((key, body)) => {
            let request =
                agent.post(url).header("Authorization", token).header("Prefer", "wait=60");
            request.header("Idempotency-Key", key).send(body.to_string())
        }
    };
    let mut response = response.unwrap();
    let body = serde_json::from_slice(&response.body_mut().read_to_vec().unwrap()).unwrap();
    (response.status().as_u16(), body)
}

fn lines(text: &str) -> Vec<Value> {
    text.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// The fields that the release's export has, of every entity, send, timer and effect.
fn essence(export: &[Value]) -> BTreeSet<String> {
    let fields = |line: &Value| match line["type"].as_str().unwrap() {
        "entity" => Some("type entity version schema state"),
        "send" | "timer" => Some("type due from to handler input"),
        "effect" => Some("type key entity idempotency_key service state inline issued memo"),
        _ => None,
    };
    let pick = |line: &Value| Some(fields(line)?.split(' ').map(|it| line[it].clone()).collect());
    export
        .iter()
        .filter(|line| line["entity"] != OVERDUE)
        .filter_map(pick)
        .map(|picked: Value| picked.to_string())
        .collect()
}

/// Whether `new` is `old`, but for fields that have been added since.
fn includes(new: &Value, old: &Value) -> bool {
    match (new, old) {
        (Value::Object(new), Value::Object(old)) => {
            old.iter().all(|(name, old)| new.get(name).is_some_and(|new| includes(new, old)))
        }
        (Value::Array(new), Value::Array(old)) => {
            new.len() == old.len() && new.iter().zip(old).all(|(new, old)| includes(new, old))
        }
        _ => new == old,
    }
}
