//! Data that the first release wrote, which every later one must open.
//!
//! `format-1.tar.gz` holds a backup, and one keeper's data directory. The first release made it with
//!
//! ```sh
//! cargo test -p twinrun --test backup -- --ignored write_the_fixture
//! ```
//!
//! Once a format is released, its fixture is never made again. A new format gets a new file.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use flate2::Compression;
use flate2::read::GzDecoder;
use flate2::write::GzEncoder;
use serde_json::json;
use tempfile::TempDir;
use twinrun_client::admin::{Order, Selection};
use twinrun_local::Options;

use crate::site::{Export, Site, eventually};

const FIXTURE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/backup/format-1.tar.gz");
const CENTURY_MS: u64 = 100 * 365 * 86_400_000;
/// In the backup, and in the data directory's checkpoints.
const FIRST: &str = "first";
/// Only in the data directory's log.
const SECOND: &str = "second";

pub fn unpack(dir: &Path) -> PathBuf {
    let dir = dir.join("fixture");
    tar::Archive::new(GzDecoder::new(File::open(FIXTURE).unwrap())).unpack(&dir).unwrap();
    dir
}

#[test]
fn the_first_format_of_a_backup_opens_whole() {
    let dir = TempDir::new().unwrap();
    let backup = unpack(dir.path()).join("backup");
    let export = Export::of(&backup);
    let [send] = export.all("send")[..] else { panic!("there is one send") };
    assert!(send["parked"].is_string() && send["input"] == json!({"amount": 30}), "{send}");
    assert_whole(&Site::restore(&backup, &dir.path().join("cluster"), |_| {}), &[FIRST]);
}

/// The other two keepers start empty, so they can hide no loss.
#[test]
fn the_first_format_of_a_data_directory_opens_whole() {
    let dir = TempDir::new().unwrap();
    let site = Site::start(&unpack(dir.path()), |_| {});
    assert_whole(&site, &[FIRST, SECOND]);
    let log = fs::read_to_string(&site.cluster.manifest().node("keeper-0").unwrap().log).unwrap();
    assert!(!log.contains("damage"), "{log}");
}

fn assert_whole(site: &Site, scenes: &[&str]) {
    for scene in scenes {
        // That release kept no commits.
        let entity = format!("account/{scene}").parse().unwrap();
        let version = site.runtime.block_on(site.client.get_raw(&entity)).unwrap().unwrap().version;
        for order in [Order::NewestFirst, Order::OldestFirst] {
            let start = (None, Selection { order: Some(order), ..Selection::default() });
            let page =
                site.runtime.block_on(site.client.admin().history(&entity, start, 9)).unwrap();
            assert_eq!((page.commits.len(), page.missing_through), (0, Some(version)));
        }
        eventually("the parked send arrives", || site.balance(&format!("{scene}-payee")) == 30);
        let deposit = format!("account/{scene} deposit");
        assert_eq!(site.invoke(&deposit, "funds", json!({"amount": 100}))["balance"], 100);
        assert_eq!(site.balance(scene), 63, "a repeated ID is not run again");
    }
    let export = site.export();
    assert_eq!(export.money(), 93 * scenes.len() as u128);
    assert_eq!([export.all("timer").len(), export.all("effect").len()], [scenes.len(); 2]);
    assert!(export.all("timer").iter().all(|timer| timer["handler"] == "note"));
    for effect in export.all("effect") {
        assert_eq!(effect["state"], "unknown");
        let key = effect["key"].as_str().unwrap();
        site.run(&format!("effects settle {key} --performed false --by test"));
    }
    eventually("the payouts are refunded", || scenes.iter().all(|scene| site.balance(scene) == 70));
    assert_eq!(site.payouts(), 0);
}

#[test]
#[ignore = "it overwrites the fixture"]
fn write_the_fixture() {
    let dir = TempDir::new().unwrap();
    let at = |name: &str| dir.path().join(name);
    // Its answers prove nothing, so every payout ends as unknown.
    let not_a_bank = twinrun_mocks::risk::start(([127, 0, 0, 1], 0).into(), 1.try_into().unwrap());
    let not_a_bank = not_a_bank.unwrap();
    let adjust = |options: &mut Options| {
        options.services.insert("bank".into(), not_a_bank.url());
    };
    let first = Site::start(&at("first"), adjust);
    play(&first, FIRST);
    first.backup(&at("backup"));

    let mut second = Site::restore(&at("backup"), &at("second"), adjust);
    // From here on, nothing commits without keeper-0.
    second.cluster.kill("keeper-2").unwrap();
    second.run("service resume bank");
    play(&second, SECOND);
    drop(second);
    // It names a cluster whose keys are not kept.
    fs::remove_file(at("second/keeper-0/owner")).unwrap();

    let file = GzEncoder::new(File::create(FIXTURE).unwrap(), Compression::best());
    let mut archive = tar::Builder::new(file);
    archive.mode(tar::HeaderMode::Deterministic);
    archive.sparse(false);
    archive.append_dir_all("backup", at("backup")).unwrap();
    archive.append_dir_all("keeper-0", at("second/keeper-0")).unwrap();
    archive.into_inner().unwrap().finish().unwrap();
}

/// Leaves state, IDs, a timer, an unknown effect and a parked send.
fn play(site: &Site, scene: &str) {
    let (account, payee) = (format!("account/{scene}"), format!("{scene}-payee"));
    site.fund(scene, 100);
    site.invoke(&format!("specimen/{scene} note_later"), "timer", json!(CENTURY_MS));
    site.invoke(&format!("{account} payout"), "payout", json!({"amount": 7, "destination": "x"}));
    site.run(&format!("fault inject workers flip_write --entity account/{payee}"));
    site.submit(&format!("{account} transfer"), "transfer", json!({"to": payee, "amount": 30}));
    eventually("the effect is unknown and the send is parked", || {
        let export = site.export();
        export.all("effect").iter().all(|effect| effect["state"] == "unknown")
            && export.all("send").iter().any(|it| it["from"] == account && it["parked"].is_string())
    });
}
