//! What must hold for the fixture of every release.

use std::fs;
use std::thread::sleep;
use std::time::Duration;

use serde_json::Value;
use twinrun_local::{Cluster, Options};
use twinrun_proto::deployment::Census;

use crate::answers::{assert_repeats, get, includes, lines};
use crate::fixture::{Fixture, KEEPERS, fit, view};
use crate::history;
use crate::site::{self, Site, eventually, twinrun};

pub fn a_cluster_that_was_killed_under_load_opens_whole(fixture: &Fixture) {
    let site = fixture.start();
    assert_the_view_is_whole(&site);
    fixture.assert_whole(&site);
    site.backup(&fixture.path("later-backup"));
    twinrun(&[&"backup", &"--verify", &fixture.path("later-backup")]).unwrap();
    for keeper in site.cluster.manifest().keepers() {
        let log = fs::read_to_string(&keeper.log).unwrap();
        assert!(!log.contains("damage"), "{log}");
    }
}

/// Each round lets the keepers get a little further. One of them goes first, so that entries which
/// it has converted can be replaced.
pub fn the_migration_survives_crashes(fixture: &Fixture) {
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

/// It gets a checkpoint of the release as a snapshot, or one that this build has made.
pub fn a_keeper_may_have_lost_its_disk_before_the_migration(fixture: &Fixture) {
    // This one was paused before the kill, so it holds no commit that the others lack.
    fs::remove_dir_all(fixture.path("cluster/keeper-1")).unwrap();
    fixture.assert_whole(&fixture.start());
}

/// An ID row of release 0.1 does not say which half it belongs in.
pub fn its_shards_can_split_before_what_was_in_flight_has_ended(fixture: &Fixture) {
    let site = fixture.start();
    fixture.await_its_split(&site);
    for shard in view(&site).slots.shards() {
        site.halve(shard.0);
    }
    fixture.assert_whole(&site);
    assert_a_census_counts_every_entity(&site);
}

fn assert_a_census_counts_every_entity(site: &Site) {
    let census = Census { readable: Default::default(), except: None };
    eventually("a census agrees with an export", || {
        let found = site.runtime.block_on(site.client.admin().census(&census)).unwrap();
        found.iter().map(|it| it.count).sum::<u64>() == site.export().all("entity").len() as u64
    });
}

pub fn a_backup_exports_as_it_did(fixture: &Fixture) {
    let now = lines(&twinrun(&[&"export", &fixture.path("backup")]).unwrap());
    let then = fixture.lines("backup.jsonl");
    assert_eq!(now.len(), then.len());
    for mut line in then {
        // The size is that of the converted rows.
        line.as_object_mut().unwrap().remove("bytes");
        assert!(now.iter().any(|it| includes(it, &line)), "{line} is missing");
    }
}

pub fn a_backup_restores_with_its_money_and_its_answers(fixture: &Fixture) {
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
    // The backups of earlier releases do not record paused handlers.
    if fixture.has_marks() {
        fixture.resume_handlers(&site);
    }
    fixture.assert_bounce_needs_mark(&site);
    eventually("all sends arrive", || site.export().all("send").is_empty());
    assert_eq!(money(&lines(&site.run("export"))), money(&fixture.lines("backup.jsonl")));
    let answers = fixture.lines("answers.jsonl");
    let before_the_load =
        answers.iter().filter(|it| !it["key"].as_str().unwrap().starts_with("load-"));
    before_the_load.for_each(|call| assert_repeats(&site, call));
    assert_eq!(site.payouts(), 0);
    if fixture.has_history() {
        history::assert_restored(fixture, &site);
    }
    assert_a_census_counts_every_entity(&site);
}

fn assert_the_view_is_whole(site: &Site) {
    for (path, facts) in [
        ("machines/worker-0", &["probation", "account.deposit"][..]),
        ("machines/worker-1", &["quarantined", "a fan has failed"]),
        ("services", &["acquirer", "3600", "bank"]),
        ("divergences", &["account/busy", "specimen/odd"]),
    ] {
        let mut answer = Value::Null;
        // A list leaves out, and names, a keeper that takes over a second.
        eventually("every keeper answers", || {
            answer = get(site, path);
            answer["unreachable"].as_array().is_none_or(Vec::is_empty)
        });
        let answer = answer.to_string();
        assert!(facts.iter().all(|fact| answer.contains(fact)), "{path}: {answer}");
    }
}
