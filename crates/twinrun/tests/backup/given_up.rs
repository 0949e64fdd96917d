//! An archive that its cluster has left, and that therefore lacks effects.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde_json::json;
use tempfile::TempDir;
use twinrun_client::admin::{parse_rfc3339, rfc3339};
use twinrun_proto::Timestamp;

use crate::archive::{archived, await_archive, in_s3, payout, restore, sorted_files, start};
use crate::forgotten::overwrite_disks;
use crate::lost_commits::are_services_paused;
use crate::site::{Site, eventually};

/// Also gives the time of a cut.
fn stopped_with_funds() -> (TempDir, PathBuf, String) {
    let (dir, archive, site) = start("24h");
    site.fund("a", 100);
    let time = await_archive(&site);
    drop(site);
    (dir, archive, time)
}

fn pay_and_stop(site: Site) {
    site.run("service resume *");
    site.invoke("account/a payout", "unarchived", payout(10));
    eventually("it is paid", || site.payouts() == 1);
}

fn refusal_to_restore(archive: &Path, flags: &[&str]) -> String {
    let new = TempDir::new().unwrap();
    let refused = restore(archive, new.path(), &[&["--replaces"], flags].concat());
    let refused = refused.expect_err("the payout is hidden");
    assert!(refused.contains("--ignore-later"), "{refused}");
    refused
}

#[test]
fn an_archive_that_is_turned_off_knows_that_it_lacks_later_effects() {
    let (dir, archive, time) = stopped_with_funds();
    let site = Site::start(&dir.path().join("old"), |_| {});
    site.give_up_archive();
    pay_and_stop(site);
    assert!(refusal_to_restore(&archive, &[]).contains("was given up"));
    let flags = ["--copy", "--until", &time, "--ignore-later"];
    let report = restore(&archive, &dir.path().join("new"), &flags).unwrap();
    assert_eq!([&report["entities"], &report["later_effects"]], [&json!(1), &json!(null)]);

    await_archive(&Site::start(&dir.path().join("old"), archived(&archive, "24h")));
    let report = restore(&archive, &dir.path().join("again"), &["--copy"]).unwrap();
    assert_eq!(report["later_effects"], json!([]), "it has been turned on again");
}

/// A failed order leaves the same disks and the same archive, so this shows its way out too.
#[test]
fn disks_that_are_rolled_back_to_before_the_order_wait_until_it_is_repeated() {
    assert_rolled_back_disks_wait(|_| {}, "was given up");
}

#[test]
fn they_wait_too_if_the_mark_is_damaged() {
    assert_rolled_back_disks_wait(|mark| fs::write(mark, "damaged").unwrap(), "given-up");
}

fn assert_rolled_back_disks_wait(touch_mark: fn(&Path), why_no_restore: &str) {
    let (dir, archive, _) = stopped_with_funds();
    let (disks, snapshot) = (dir.path().join("old"), dir.path().join("snapshot"));
    overwrite_disks(&disks, &snapshot);
    let site = Site::start(&disks, |_| {});
    site.give_up_archive();
    pay_and_stop(site);
    overwrite_disks(&snapshot, &disks);
    touch_mark(&sorted_files(&archive)[0].join("given-up"));

    let site = Site::start(&disks, archived(&archive, "24h"));
    site.invoke("account/a payout", "unarchived", payout(10));
    eventually("a keeper refuses to add a cut", || {
        assert_eq!(site.payouts(), 0, "it is paid twice");
        let mut logs = site.cluster.manifest().nodes.iter().map(|it| fs::read_to_string(&it.log));
        logs.any(|log| log.unwrap().contains("know of no such order"))
    });
    eventually("the status names the way out", || {
        site.run("status").contains("repeat `twinrun retention --no-archive`")
    });
    assert!(refusal_to_restore(&archive, &[]).contains(why_no_restore));
    assert_eq!(site.payouts(), 0);

    site.give_up_archive();
    await_archive(&site);
    assert!(are_services_paused(&site) && site.payouts() == 0);
    site.run("service resume *");
    eventually("it is paid", || site.payouts() == 1);
}

#[test]
fn a_cut_that_a_frozen_keeper_finishes_after_the_order_does_not_void_the_mark() {
    let (dir, archive, _) = stopped_with_funds();
    let cuts = sorted_files(&sorted_files(&archive)[0].join("cuts/000000/000"));
    let last = cuts.iter().rfind(|it| it.file_name().unwrap().len() == 3).unwrap();
    let unfinished = dir.path().join("unfinished");
    fs::rename(last, &unfinished).unwrap();
    let site = Site::start(&dir.path().join("old"), |_| {});
    site.give_up_archive();
    pay_and_stop(site);
    fs::rename(&unfinished, last).unwrap();
    assert!(refusal_to_restore(&archive, &[]).contains("was given up"));
}

#[test]
#[ignore = "needs an S3 server, which .ci/s3 starts"]
fn a_restore_from_s3_knows_that_the_archive_was_turned_off() {
    let (dir, archive) = (TempDir::new().unwrap(), in_s3());
    await_archive(&Site::start(dir.path(), archived(&archive, "24h")));
    Site::start(dir.path(), |_| {}).give_up_archive();
    assert!(refusal_to_restore(&archive, &[]).contains("was given up"));
}

#[test]
fn an_archive_that_is_given_up_for_one_in_another_place_knows_that() {
    let (dir, archive, _) = stopped_with_funds();
    let other = dir.path().join("other");
    fs::create_dir(&other).unwrap();
    let site = Site::start(&dir.path().join("old"), archived(&other, "24h"));
    site.give_up_archive();
    pay_and_stop(site);
    assert!(refusal_to_restore(&archive, &[]).contains("was given up"));
}

#[test]
fn the_original_of_a_moved_archive_does_not_claim_all_effects() {
    let (dir, archive, _) = stopped_with_funds();
    let (identity, aside) = (sorted_files(&archive)[0].join("identity"), dir.path().join("aside"));
    fs::rename(&identity, &aside).unwrap();
    assert!(refusal_to_restore(&archive, &[]).contains("may have moved"));
    fs::rename(&aside, &identity).unwrap();
    restore(&archive, &dir.path().join("new"), &["--replaces"]).unwrap();
}

#[test]
fn a_restore_does_not_go_back_past_a_successor_that_gave_its_archive_up() {
    let (dir, archive, _) = stopped_with_funds();
    let name = |timeline: &Path| timeline.file_name().unwrap().to_str().unwrap().to_owned();
    let (first, disks) = (name(&sorted_files(&archive)[0]), dir.path().join("second"));
    restore(&archive, &disks, &["--replaces"]).unwrap();
    let time = await_archive(&Site::start(&disks, archived(&archive, "24h")));
    Site::start(&disks, |_| {}).give_up_archive();

    let second = sorted_files(&archive).iter().map(|it| name(it)).find(|it| *it != first).unwrap();
    let flags = ["--replaces", "--timeline", &second, "--until", &time, "--ignore-later"];
    restore(&archive, &dir.path().join("fenced"), &flags).unwrap();
    let refused = refusal_to_restore(&archive, &["--timeline", &first]);
    assert!(refused.contains(&format!("{second}/ was given up")), "{refused}");
}

/// Its objects are the same as if the cluster had been lost at its last cut. So are an outdated copy's.
#[test]
fn an_archive_that_was_given_up_while_out_of_reach_lets_no_open_work_pay_again() {
    let (dir, archive, site) = start("24h");
    site.run("handler pause mandate/pay");
    site.invoke("mandate/queued order", "first", json!(7));
    let last_cut = parse_rfc3339(&await_archive(&site)).unwrap();
    drop(site);
    let away = dir.path().join("away");
    fs::rename(&archive, &away).unwrap();
    let resume = |site: &Site| {
        site.run("service resume *");
        site.run("handler resume mandate/pay");
    };
    let site = Site::start(&dir.path().join("old"), |_| {});
    site.give_up_archive();
    resume(&site);
    eventually("it is paid", || site.payouts() == 1);
    drop(site);

    let hour = Duration::from_secs(3600);
    let [early, late] = [Timestamp(0) + hour, last_cut + hour].map(rfc3339);
    for (name, ended) in
        [("untold", &[][..]), ("early", &["--ended", &early]), ("late", &["--ended", &late])]
    {
        let report = restore(&away, &dir.path().join(name), &[&["--replaces"], ended].concat());
        let new = Site::start(&dir.path().join(name), |_| {});
        resume(&new);
        eventually("it has run again", || new.payouts() + new.effect_keys("unknown").len() == 1);
        assert_eq!(new.payouts(), 0, "{name}: it is paid again");
        assert_eq!(report.unwrap()["knows_all_later_effects"], false);
    }
}

#[test]
fn the_order_warns_only_if_no_keeper_could_mark_the_archive() {
    for is_in_reach in [true, false] {
        let (dir, archive, _) = stopped_with_funds();
        if !is_in_reach {
            fs::rename(&archive, dir.path().join("away")).unwrap();
        }
        let site = Site::start(&dir.path().join("old"), |_| {});
        let report = site.run("retention --no-archive --json");
        assert_eq!(report.contains("no keeper could mark the archive"), !is_in_reach, "{report}");
        assert_eq!(report.parse::<serde_json::Value>().unwrap()["archive"], false);
    }
}
