//! A cluster whose disks have forgotten commits that its archive has.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::json;

use crate::archive::{archived, await_archive, payout, restore, sorted_files, start, status};
use crate::cold_start::start_on_forgetful_disks;
use crate::lost_commits::{accept_the_loss, are_services_paused, lose_two_disks};
use crate::site::{Site, eventually};

pub const KEEPERS: [&str; 3] = ["keeper-0", "keeper-1", "keeper-2"];

/// The folders themselves stay, so no keeper can tell that it has been given a copy.
pub fn overwrite_disks(from: &Path, to: &Path) {
    for keeper in KEEPERS {
        let (from, to) = (from.join(keeper).join("."), to.join(keeper));
        fs::create_dir_all(&to).unwrap();
        for old in sorted_files(&to) {
            fs::remove_dir_all(&old).or_else(|_| fs::remove_file(&old)).unwrap();
        }
        assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
    }
}

/// Has the disks go on, without the commits that they have forgotten.
fn recover(disks: &Path, archive: &Path) -> Site {
    let mut site = start_on_forgetful_disks(disks, archive);
    accept_the_loss(&mut site);
    site.run("retention --undated-keys accept");
    site.run("service resume *");
    site
}

fn pay(site: &Site, key: &str, amount: u64) {
    site.invoke("account/a payout", key, payout(amount));
    eventually("it is paid", || site.payout_references().iter().any(|(_, paid)| paid == key));
    eventually("it has ended", || site.export().all("effect").is_empty());
    await_archive(site);
}

fn pay_twice(site: &Site) {
    pay(site, "lost", 10);
    pay(site, "retried", 20);
}

/// The cluster still has the payout `kept` of 1, and has forgotten those of [`pay_twice`].
fn assert_nothing_is_repeated_or_hidden(dir: &Path, archive: &Path, site: Site) {
    let paid = site.payouts();
    site.fund("since", 7);
    let mut refused = String::new();
    eventually("a restore must choose between the two books", || {
        let outcome = restore(archive, &dir.join("unchosen"), &["--copy"]);
        _ = fs::remove_dir_all(dir.join("unchosen"));
        refused = outcome.err().unwrap_or_default();
        refused.contains("forgot commits")
    });
    let restored = |time: &str, folder: &str| {
        restore(archive, &dir.join(folder), &["--replaces", "--until", time]).unwrap()
    };
    let times = refused.split("`--until ").skip(1).map(|it| it.split('`').next().unwrap());
    let [before, since] = times.collect::<Vec<_>>()[..] else { panic!("{refused}") };

    site.invoke("account/a payout", "retried", payout(20));
    eventually("a cut that can be restored holds the retry", || {
        _ = fs::remove_dir_all(dir.join("copy"));
        restore(archive, &dir.join("copy"), &["--copy", "--until", since])
            .is_ok_and(|report| report["effects"] == 1)
    });
    eventually("it waits", || status(&site)["effects"]["bank"]["waiting"]["archive"] == 1);
    eventually("the status says why", || site.run("status").contains("forgotten commits"));
    assert_eq!(site.payouts(), paid);
    drop(site);

    let report = restored(before, "before");
    assert_eq!([&report["entities"], &report["later_effects"]], [&json!(1), &json!([])]);
    let report = restored(since, "since");
    let later = report["later_effects"].as_array().unwrap().iter();
    assert_eq!(Vec::from_iter(later.map(|it| &it["idempotency_key"])), ["lost"]);

    let site = Site::start(&dir.join("since"), |_| {});
    site.repeat_in_vain("account/a payout", "lost", payout(10));
    eventually("the retry is unknown, and the lost payout is listed", || {
        ["unknown", "conflict"].map(|state| site.effect_keys(state).len()) == [1, 1]
    });
    assert_eq!((site.balance("a"), site.balance("since"), site.payouts()), (79, 7, 0));
}

#[test]
fn disks_that_are_rolled_back_repeat_no_payout_and_hide_none() {
    let (dir, archive, site) = start("24h");
    let (disks, snapshot) = (dir.path().join("old"), dir.path().join("snapshot"));
    site.fund("a", 100);
    pay(&site, "kept", 1);
    drop(site);
    overwrite_disks(&disks, &snapshot);
    pay_twice(&Site::start(&disks, archived(&archive, "300ms")));
    overwrite_disks(&snapshot, &disks);

    let site = recover(&disks, &archive);
    assert_nothing_is_repeated_or_hidden(dir.path(), &archive, site);
}

#[test]
fn a_forced_recovery_repeats_no_archived_payout_and_hides_none() {
    let (dir, archive, mut site) = start("24h");
    site.cluster.kill("keeper-0").unwrap();
    site.fund("a", 100);
    pay(&site, "kept", 1);
    site.cluster.restart("keeper-0").unwrap();
    site.cluster.wait_until_ready().unwrap();
    site.cluster.kill("keeper-2").unwrap();
    pay_twice(&site);
    lose_two_disks(&mut site, &dir.path().join("old"));
    accept_the_loss(&mut site);
    assert!(are_services_paused(&site), "the archive might have been lost too");
    site.run("service resume *");
    assert_nothing_is_repeated_or_hidden(dir.path(), &archive, site);
}

#[test]
fn a_forgotten_payout_is_listed_although_its_key_has_since_had_another_request() {
    let (dir, archive, site) = start("24h");
    let (disks, snapshot) = (dir.path().join("old"), dir.path().join("snapshot"));
    site.fund("a", 100);
    await_archive(&site);
    drop(site);
    overwrite_disks(&disks, &snapshot);
    pay(&Site::start(&disks, archived(&archive, "24h")), "sweep", 10);
    overwrite_disks(&snapshot, &disks);

    let site = recover(&disks, &archive);
    site.invoke("account/a payout", "sweep", payout(30));
    let (copy, mut report) = (dir.path().join("copy"), json!(null));
    eventually("a cut holds the second request", || {
        _ = fs::remove_dir_all(&copy);
        let flags = ["--copy", "--until", "2200-01-01T00:00:00Z"];
        report = restore(&archive, &copy, &flags).unwrap_or_default();
        report["effects"] == 1
    });
    let later = report["later_effects"].as_array().unwrap().iter();
    assert_eq!(Vec::from_iter(later.map(|it| &it["idempotency_key"])), ["sweep"]);
}

#[test]
fn disks_from_before_the_oldest_base_leave_one_choice_and_the_restore_names_it() {
    let (dir, archive, site) = start("24h");
    let (disks, snapshot) = (dir.path().join("old"), dir.path().join("snapshot"));
    site.fund("a", 100);
    await_archive(&site);
    drop(site);
    overwrite_disks(&disks, &snapshot);
    let site = Site::start(&disks, archived(&archive, "300ms"));
    pay(&site, "forgotten", 10);
    let bases = sorted_files(&sorted_files(&archive)[0].join("bases"));
    site.run("retention --keep-archive 1s");
    eventually("the old bases expire", || {
        !bases.iter().any(|it| twinrun_files::exists(it).unwrap())
    });
    drop(site);
    overwrite_disks(&snapshot, &disks);

    let _site = recover(&disks, &archive);
    let restore_to = |time: &str| {
        restore(&archive, tempfile::tempdir().unwrap().path(), &["--copy", "--until", time])
    };
    let mut refused = String::new();
    eventually("the restore says why it cannot list the payout", || {
        refused = restore_to("2200-01-01T00:00:00Z").err().unwrap_or_default();
        refused.contains("went back further than `--keep-archive`")
    });
    let time = refused.split("`--until ").nth(1).unwrap().split('`').next().unwrap();
    assert_eq!(restore_to(time).unwrap()["entities"], 1);
}

#[test]
fn disks_from_before_the_archive_began_leave_one_choice_and_the_restore_names_it() {
    let dir = tempfile::tempdir().unwrap();
    let [disks, snapshot, archive] = ["old", "snapshot", "archive"].map(|it| dir.path().join(it));
    fs::create_dir(&archive).unwrap();
    Site::start(&disks, |_| {}).fund("a", 100);
    overwrite_disks(&disks, &snapshot);
    let site = Site::start(&disks, |_| {});
    site.invoke("account/a payout", "unarchived", payout(10));
    eventually("it has ended", || site.payouts() == 1 && site.export().all("effect").is_empty());
    drop(site);
    await_archive(&Site::start(&disks, archived(&archive, "24h")));
    overwrite_disks(&snapshot, &disks);

    let _site = recover(&disks, &archive);
    let restore_with = |flags: &[&str]| {
        restore(&archive, tempfile::tempdir().unwrap().path(), &[&["--copy"], flags].concat())
    };
    let since = ["--until", "2200-01-01T00:00:00Z", "--ignore-later"];
    eventually("the loss is seen", || restore_with(&[]).is_err_and(|it| it.contains("forgot")));
    eventually("the books since have a base", || restore_with(&since).is_ok());
    let refused = restore_with(&since[..2]).expect_err("the payout is hidden");
    assert!(refused.contains("before the first base"), "{refused}");
    let time = refused.split("`--until ").nth(1).unwrap().split('`').next().unwrap();
    assert_eq!(restore_with(&["--until", time]).unwrap()["entities"], 1);
}

#[test]
fn a_restore_to_before_a_deletion_applies_it_although_the_disks_have_forgotten_it() {
    let (dir, archive, site) = start("24h");
    let (disks, snapshot) = (dir.path().join("old"), dir.path().join("snapshot"));
    site.invoke("person/ann register", "a", json!("ann@example.org"));
    let before = await_archive(&site);
    drop(site);
    overwrite_disks(&disks, &snapshot);
    let site = Site::start(&disks, archived(&archive, "24h"));
    site.run("delete person/ann");
    await_archive(&site);
    drop(site);
    overwrite_disks(&snapshot, &disks);

    let _site = recover(&disks, &archive);
    let restore_with = |flags: &[&str]| {
        restore(&archive, tempfile::tempdir().unwrap().path(), &[&["--copy"], flags].concat())
    };
    let since = ["--until", "2200-01-01T00:00:00Z"];
    eventually("the loss is seen", || restore_with(&[]).is_err_and(|it| it.contains("forgot")));
    eventually("the books since have a base", || restore_with(&since).is_ok());
    let report = restore_with(&["--until", &before]).unwrap();
    assert_eq!(report["later_deletions"], json!(["person/ann"]));
}
