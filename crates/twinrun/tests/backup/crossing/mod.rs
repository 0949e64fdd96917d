//! Each operation on a cluster meets each kind of work in flight.
//!
//! Hundreds of coins each take another route through sends, timers, postings, atomic calls, bounces,
//! deletions and payouts. After the operation, each must end in exactly one place, every key must
//! get a true answer, every shard must read the shared prices that their owners have, an index must have
//! just what the states have, and a backup and an export must work.

#[path = "../../handlers/another_build.rs"]
mod another_build;
mod books;
mod calendars;
mod flight;
mod indexes;
mod journeys;
mod prices;
mod rounds;

use std::fs;

use serde_json::json;

use self::another_build::another_build;
use self::flight::Flight;
use crate::archive::{archived, await_archive, has_metric, restore};
use crate::calls::keep_giving;
use crate::deletion::{ANN, files_with};
use crate::lost_commits::{accept_the_loss, lose_two_disks};
use crate::site::{Site, eventually, twinrun};
use crate::standby::Standby;

const NONE_IN_DOUBT: [&str; 0] = [];

fn in_flight() -> (Flight, Site) {
    let mut flight = Flight::new();
    let site = flight.start("old", |_| {});
    flight.take_off(&site);
    (flight, site)
}

fn in_flight_with_an_archive() -> (Flight, Site) {
    let mut flight = Flight::new();
    fs::create_dir(flight.path("archive")).unwrap();
    let site = flight.start("old", archived(&flight.path("archive"), "24h"));
    flight.take_off(&site);
    (flight, site)
}

#[test]
fn a_split() {
    let (flight, site) = in_flight();
    let calls = keep_giving(&site, 2);
    std::thread::scope(|scope| {
        let splits = scope.spawn(|| (0..4).for_each(|shard| site.halve(shard)));
        while !splits.is_finished() {
            prices::revise_one(&site, 0);
        }
    });
    drop(calls);
    assert_eq!(flight.land(&site), NONE_IN_DOUBT);
}

#[test]
fn a_change_to_five_replicas_and_the_death_of_two_keepers() {
    let mut flight = Flight::new();
    let mut site = flight.start("old", |options| options.keepers = 5);
    flight.take_off(&site);
    let calls = keep_giving(&site, 2);
    eventually("the shards have grown", || site.try_run(&[&"replicas", &"5"]).is_ok());
    ["keeper-0", "keeper-1"].iter().for_each(|keeper| site.cluster.kill(keeper).unwrap());
    drop(calls);
    flight.land(&site);
}

#[test]
fn an_eviction_of_every_state_and_then_a_split() {
    let mut flight = Flight::new();
    let site = flight.start("old", |it| it.keeper_args.push("--memory-mb=64".into()));
    flight.take_off(&site);
    // These take the room several times over. They shrink again, so that exports stay quick.
    for bytes in [250_000, 0] {
        for nth in 0..400 {
            site.insist(&format!("account/ballast-{nth} pad"), &bytes.to_string(), json!(bytes));
        }
    }
    (0..4).for_each(|shard| site.halve(shard));
    assert_eq!(flight.land(&site), NONE_IN_DOUBT);
    for keeper in ["keeper-0", "keeper-1", "keeper-2"] {
        let has_read_none =
            |by| has_metric(&site, keeper, &format!("twinrun_cold_states_total{{by=\"{by}\"}} 0"));
        assert!(has_read_none("lane") && !has_read_none("background"));
    }
}

#[test]
fn a_restore_from_a_backup_whose_work_the_old_cluster_has_done() {
    let (flight, old) = in_flight();
    let (calls, backup) = (keep_giving(&old, 2), flight.path("backup"));
    old.backup(&backup);
    drop(calls);
    flight.land(&old);
    drop(old);
    twinrun(&[&"restore", &"--replaces", &backup, &"--dir", &flight.path("new")]).unwrap();
    flight.land(&flight.start("new", |_| {}));
}

#[test]
fn a_restore_to_a_time_before_the_old_cluster_did_the_work() {
    let (flight, old) = in_flight_with_an_archive();
    let calls = keep_giving(&old, 2);
    let time = await_archive(&old);
    drop(calls);
    flight.land(&old);
    drop(old);
    restore(&flight.path("archive"), &flight.path("new"), &["--replaces", "--until", &time])
        .unwrap();
    flight.land(&flight.start("new", |_| {}));
}

#[test]
fn the_promotion_of_a_standby_that_has_followed_a_split() {
    let (flight, old) = in_flight_with_an_archive();
    await_archive(&old);
    let mut standby = Standby::start(&flight.path("archive"), &flight.path("standby"));
    standby.await_cut_of(&old);
    let calls = keep_giving(&old, 2);
    old.halve(0);
    standby.await_cut_of(&old);
    drop((old, calls));
    standby.promote(&flight.path("new"), &["--replaces"]);
    flight.land(&flight.start("new", |_| {}));
}

#[test]
fn a_forced_recovery_from_a_disk_that_has_missed_the_work() {
    let (flight, mut site) = in_flight();
    // An export then takes the third keeper's word, so that one has all that is in flight.
    site.cluster.kill("keeper-1").unwrap();
    flight.assert_whole(&site);
    site.cluster.restart("keeper-1").unwrap();
    site.cluster.wait_until_ready().unwrap();
    site.cluster.kill("keeper-2").unwrap();
    flight.land(&site);
    lose_two_disks(&mut site, &flight.path("old"));
    accept_the_loss(&mut site);
    flight.land(&site);
}

#[test]
fn an_erasure() {
    let (flight, site) = in_flight();
    for nth in 0..32 {
        site.invoke(&format!("person/{nth} register"), "k", json!(ANN));
        site.run(&format!("delete person/{nth}"));
    }
    site.invoke("price/secret set", "k", json!(ANN));
    prices::assert_shown(&site, "secret", ANN);
    site.run("delete price/secret");
    prices::assert_shown(&site, "secret", "");
    site.run("retention --erase-within 4s");
    eventually("no file has the text", || files_with(&flight.path("old"), ANN).is_empty());
    assert_eq!(flight.land(&site), NONE_IN_DOUBT);
}

#[test]
fn a_change_of_builds() {
    let (flight, mut site) = in_flight();
    let active = |site: &Site| {
        site.runtime.block_on(site.client.admin().directory_view()).unwrap().builds.active.unwrap()
    };
    let (calls, program, old) =
        (keep_giving(&site, 2), another_build(&flight.path("")), active(&site));
    for mut worker in Vec::from_iter(site.cluster.manifest().workers().cloned()) {
        worker.argv[0] = program.display().to_string();
        site.cluster.set_command(&worker.name, &worker.argv);
        site.cluster.restart(&worker.name).unwrap();
    }
    site.cluster.wait_until_ready().unwrap();
    eventually("the new build is active", || active(&site) != old);
    drop(calls);
    assert_eq!(flight.land(&site), NONE_IN_DOUBT);
}

/// The tests of migrations do the same with the work that each release left in flight.
#[test]
fn the_full_stop_of_an_upgrade() {
    let (flight, site) = in_flight();
    let calls = keep_giving(&site, 2);
    flight.assert_whole(&site);
    drop((site, calls));
    assert_eq!(flight.land(&flight.start("old", |_| {})), NONE_IN_DOUBT);
}
