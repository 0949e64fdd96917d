//! After a full stop, a shard serves only if its log has the archive's last cut.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::json;
use tempfile::TempDir;
use twinrun_client::{Error, Patience};

use crate::archive::{archived, await_archive, payout, restore, sorted_files, start};
use crate::forgotten::{KEEPERS, overwrite_disks};
use crate::site::{Site, eventually, invocation, twinrun};

const UNREAD: &str = "the archive must be read after a full stop";
const FORGOTTEN: &str = "have forgotten commits that the archive has, so these shards do not serve";

/// It takes effect at their next start.
pub fn give_keepers(site: &mut Site, archive: Option<&Path>) {
    for name in KEEPERS {
        let mut argv = site.cluster.manifest().node(name).unwrap().argv.clone();
        argv.retain(|it| !it.starts_with("--archive"));
        if let Some(place) = archive {
            argv.extend([
                format!("--archive={}", place.display()),
                "--archive-cut-every=100ms".into(),
            ]);
        }
        site.cluster.set_command(name, &argv);
    }
}

pub fn restart_keepers_in_turn(site: &mut Site) {
    for name in KEEPERS {
        site.cluster.terminate(name).unwrap();
        site.cluster.restart(name).unwrap();
        site.cluster.wait_until_ready().unwrap();
    }
}

fn with_keepers_stopped(site: &mut Site, meanwhile: impl FnOnce()) {
    KEEPERS.iter().for_each(|name| site.cluster.kill(name).unwrap());
    meanwhile();
    KEEPERS.iter().for_each(|name| site.cluster.restart(name).unwrap());
}

fn await_warning(site: &Site, text: &str) {
    eventually(text, || site.try_run(&[&"status"]).is_ok_and(|it| it.contains(text)));
}

/// Such a cluster never becomes ready, so it is given its archive only once it has started.
pub fn start_on_forgetful_disks(disks: &Path, archive: &Path) -> Site {
    let mut site = Site::start(disks, |_| {});
    give_keepers(&mut site, Some(archive));
    with_keepers_stopped(&mut site, || {});
    await_warning(&site, FORGOTTEN);
    site
}

/// Gives the reason.
#[track_caller]
fn assert_serves_nothing(site: &Site) -> String {
    let client = site.client.with_patience(Patience::insisting(Duration::from_secs(3)));
    let read =
        site.runtime.block_on(client.get::<serde_json::Value>(&"account/a".parse().unwrap()));
    let Err(Error::Unavailable(why)) = read else { panic!("a read gives {read:?}") };
    let call = invocation("account/a withdraw", "again", json!({"amount": 100}));
    let ended = site.runtime.block_on(client.invoke_raw(call));
    assert!(ended.is_err(), "a call is confirmed");
    why
}

pub fn roll_back_a_withdrawal(dir: &Path, archive: &Path) -> PathBuf {
    roll_back_a_withdrawal_under("all", dir, archive)
}

/// The account has 100 on the disks, and nothing in the archive. `latest` has the disks that served last.
fn roll_back_a_withdrawal_under(key: &str, dir: &Path, archive: &Path) -> PathBuf {
    let [disks, snapshot, latest] = ["old", "snapshot", "latest"].map(|it| dir.join(it));
    overwrite_disks(&disks, &snapshot);
    let site = Site::start(&disks, archived(archive, "24h"));
    site.invoke("account/a withdraw", key, json!({"amount": 100}));
    await_archive(&site);
    drop(site);
    overwrite_disks(&disks, &latest);
    overwrite_disks(&snapshot, &disks);
    disks
}

pub fn stopped_with_funds() -> (TempDir, PathBuf) {
    let (dir, archive, site) = start("24h");
    site.fund("a", 100);
    await_archive(&site);
    drop(site);
    (dir, archive)
}

#[test]
fn disks_that_are_rolled_back_serve_nothing_and_do_the_right_ones_no_harm() {
    let (dir, archive) = stopped_with_funds();
    let disks = roll_back_a_withdrawal(dir.path(), &archive);
    let mut site = Site::start(&disks, |_| {});
    assert_serves_nothing(&site);
    give_keepers(&mut site, Some(&archive));
    with_keepers_stopped(&mut site, || {});
    assert_serves_nothing(&site);
    await_warning(&site, FORGOTTEN);
    drop(site);

    restore(&archive, &dir.path().join("copy"), &["--copy"]).unwrap();
    assert_eq!(Site::start(&dir.path().join("copy"), |_| {}).balance("a"), 0);
    overwrite_disks(&dir.path().join("latest"), &disks);
    let site = Site::start(&disks, archived(&archive, "24h"));
    assert_eq!(site.balance("a"), 0);
    site.fund("b", 1);
    site.invoke("account/b payout", "since", payout(1));
    eventually("it is paid", || site.payouts() == 1);
}

fn stopped_before_its_archive() -> (TempDir, PathBuf) {
    let dir = TempDir::new().unwrap();
    let archive = dir.path().join("archive");
    fs::create_dir(&archive).unwrap();
    Site::start(&dir.path().join("old"), |_| {}).fund("a", 100);
    (dir, archive)
}

#[test]
fn disks_from_before_the_archive_serve_nothing_although_their_logs_have_grown_past_it() {
    let (dir, archive) = stopped_before_its_archive();
    let disks = roll_back_a_withdrawal(dir.path(), &archive);
    let site = Site::start(&disks, |_| {});
    (0..400).for_each(|_| assert_eq!(site.balance("a"), 100));
    drop(site);
    assert_serves_nothing(&start_on_forgetful_disks(&disks, &archive));
}

#[test]
fn a_full_stop_needs_the_archive_and_a_rolling_restart_does_not() {
    let (dir, archive, mut site) = start("24h");
    site.fund("a", 10);
    await_archive(&site);
    let (timeline, away) = (sorted_files(&archive).remove(0), dir.path().join("away"));
    // What is left looks like an archive that has no cut yet.
    with_keepers_stopped(&mut site, || fs::rename(&timeline, &away).unwrap());
    await_warning(&site, UNREAD);
    eventually("callers are told why", || assert_serves_nothing(&site).contains("archive"));
    fs::rename(&away, &timeline).unwrap();
    assert_eq!(site.balance("a"), 10);
    await_archive(&site);

    fs::rename(timeline.join("identity"), &away).unwrap();
    site.cluster.wait_until_ready().unwrap();
    restart_keepers_in_turn(&mut site);
    site.export();
    assert_eq!(site.balance("a"), 10);
}

#[test]
fn a_cluster_whose_archive_is_lost_serves_again_once_that_is_turned_off() {
    let (dir, archive) = stopped_with_funds();
    fs::remove_dir_all(archive).unwrap();
    let site = Site::start(&dir.path().join("old"), |_| {});
    await_warning(&site, UNREAD);
    site.run("retention --no-archive");
    assert_eq!(site.balance("a"), 100);
}

fn assert_no_repeat_once_a_lost_archive_is_turned_off(key: &str) {
    let (dir, archive) = stopped_with_funds();
    let disks = roll_back_a_withdrawal_under(key, dir.path(), &archive);
    fs::remove_dir_all(archive).unwrap();
    let site = Site::start(&disks, |_| {});
    site.run("retention --no-archive");
    assert_eq!(site.balance("a"), 100);
    let client = site.client.with_patience(Patience::insisting(Duration::from_secs(5)));
    let repeat = invocation("account/a withdraw", key, json!({"amount": 100}));
    assert!(site.runtime.block_on(client.invoke_raw(repeat)).is_err(), "it runs again");
}

#[test]
fn an_undated_key_does_not_run_again_on_old_disks_whose_archive_is_turned_off() {
    assert_no_repeat_once_a_lost_archive_is_turned_off("all");
}

#[test]
fn a_dated_key_does_not_run_again_on_old_disks_whose_archive_is_turned_off() {
    assert_no_repeat_once_a_lost_archive_is_turned_off(twinrun(&[&"key"]).unwrap().trim());
}

/// Such disks have no timeline yet. They would draw a new one, in whose folder the archive has no cut.
#[test]
fn restored_disks_that_are_rolled_back_to_before_their_first_start_serve_nothing() {
    let (dir, archive) = stopped_with_funds();
    let [disks, snapshot, latest, away] =
        ["new", "snapshot", "latest", "away"].map(|it| dir.path().join(it));
    restore(&archive, &disks, &["--replaces"]).unwrap();
    overwrite_disks(&disks, &snapshot);
    let mut site = Site::start(&disks, archived(&archive, "24h"));
    site.invoke("account/a withdraw", "all", json!({"amount": 100}));
    await_archive(&site);
    let timeline = site.client.view().history;
    site.cluster
        .manifest()
        .nodes
        .clone()
        .iter()
        .for_each(|it| site.cluster.kill(&it.name).unwrap());
    overwrite_disks(&disks, &latest);

    for name in KEEPERS {
        overwrite_disks(&snapshot, &disks);
        give_keepers(&mut site, Some(&archive));
        let keeper = site.cluster.manifest().node(name).unwrap().clone();
        let has_logged = |text: &str| fs::read_to_string(&keeper.log).unwrap().contains(text);
        give_keepers(&mut site, None);
        site.cluster.set_command(name, &keeper.argv);
        with_keepers_stopped(&mut site, || fs::rename(&archive, &away).unwrap());
        eventually("it waits", || has_logged("a restored disk waits for the archive"));
        fs::rename(&away, &archive).unwrap();
        eventually("it exits", || site.cluster.reap().iter().any(|(it, _)| it == name));
        assert!(has_logged(&format!("timeline {timeline} has begun with this restored disk")));
        for disk in site.cluster.manifest().keepers().flat_map(|it| &it.data_dir) {
            let files = sorted_files(disk);
            assert!(
                !files.iter().any(|it| it.to_string_lossy().contains("/history-")),
                "{files:?}"
            );
        }
        KEEPERS.iter().for_each(|name| site.cluster.kill(name).unwrap());
    }
    drop(site);
    overwrite_disks(&latest, &disks);
    assert_eq!(Site::start(&disks, archived(&archive, "24h")).balance("a"), 0);
}

#[test]
fn a_backup_can_be_restored_again_beside_the_archive_of_its_first_restore() {
    let (dir, archive) = stopped_before_its_archive();
    let backup = dir.path().join("backup");
    Site::start(&dir.path().join("old"), |_| {}).backup(&backup);
    for name in ["first", "second"] {
        let site = Site::restore(&backup, &dir.path().join(name), archived(&archive, "24h"));
        assert_eq!(site.balance("a"), 100);
        await_archive(&site);
    }
}

/// Any keeper may win the election, so they take turns to be the only one with the flag.
#[test]
fn disks_from_before_the_archive_serve_nothing_if_any_keeper_is_given_it() {
    let (dir, archive) = stopped_before_its_archive();
    let disks = roll_back_a_withdrawal(dir.path(), &archive);
    fs::rename(&archive, dir.path().join("away")).unwrap();
    for name in KEEPERS.iter().cycle().take(6) {
        // The keepers of the last turn have logged that there is an archive.
        overwrite_disks(&dir.path().join("snapshot"), &disks);
        let mut site = Site::start(&disks, |_| {});
        give_keepers(&mut site, Some(&archive));
        let with_flag = site.cluster.manifest().node(name).unwrap().argv.clone();
        give_keepers(&mut site, None);
        site.cluster.set_command(name, &with_flag);
        with_keepers_stopped(&mut site, || {});
        assert_serves_nothing(&site);
    }
}
