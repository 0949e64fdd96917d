//! The times of an archive's cuts, under wrong clocks.

use std::time::Duration;

use serde_json::Value;
use twinrun_client::admin::{parse_rfc3339, wall_clock};
use twinrun_proto::limits::CLOCK_SKEW;

use crate::archive::{await_archive, has_metric, restore, sorted_files, start, status};
use crate::site::{Site, eventually};

#[test]
fn a_fast_clock_dates_no_cut_and_no_audit_record_and_erases_nothing() {
    let (_dir, _archive, mut site) = start("24h");
    site.fund("ann", 1);
    site.invoke("account/ann withdraw", "all", serde_json::json!({"amount": 1}));
    site.run("delete account/ann");
    await_archive(&site);
    let feed = site.run("changes");
    (0..6).for_each(|nth| site.cluster.kill(&format!("worker-{nth}")).unwrap());
    // Their last readings bear out a time for this long.
    std::thread::sleep(CLOCK_SKEW);

    let is_true = |time: &str| parse_rfc3339(time).unwrap() < wall_clock() + CLOCK_SKEW;
    let month = Duration::from_secs(30 * 86_400).as_millis();
    for keeper in 0..3 {
        site.run(&format!("fault inject keeper-{keeper} clock_skew --ms {month}"));
        site.run(&format!("retention --keep-keys {}d", 400 + keeper));
        let time = await_archive(&site);
        assert!(is_true(&time), "a cut is dated {time}");
        site.run("fault clear");
    }
    let log: Value = site.run("audit --json").parse().unwrap();
    assert!(
        log["records"].as_array().unwrap().iter().all(|it| is_true(it["at"].as_str().unwrap())),
        "{log}"
    );
    let keys = |feed: &str| feed.matches(r#""funds""#).count();
    assert_eq!([keys(&feed), keys(&site.run("changes"))], [1, 1]);
}

pub fn run_a_day_ahead(site: &Site) {
    run_hours_ahead(site, 24);
}

pub fn run_hours_ahead(site: &Site, hours: u64) {
    for nodes in ["keepers", "workers"] {
        site.run(&format!("fault inject {nodes} clock_skew --ms {}", hours * 3_600_000));
    }
    eventually("a cut is dated ahead", || is_dated_ahead(site) == Some(true));
}

pub fn correct_clocks(site: &Site) {
    site.run("fault clear");
    eventually("a cut has a true time", || is_dated_ahead(site) == Some(false));
}

fn is_dated_ahead(site: &Site) -> Option<bool> {
    let time = parse_rfc3339(status(site)["archive"]["restorable_to"].as_str()?).unwrap();
    Some(time > wall_clock() + Duration::from_secs(3600))
}

#[test]
fn cuts_get_true_times_again_once_all_clocks_are_corrected() {
    let (dir, archive, site) = start("24h");
    site.fund("before", 1);
    await_archive(&site);
    run_a_day_ahead(&site);
    correct_clocks(&site);
    site.fund("after", 1);
    let time = await_archive(&site);
    await_archive(&site);
    site.fund("mistake", 1);
    await_archive(&site);
    let report = restore(&archive, &dir.path().join("new"), &["--copy", "--until", &time]).unwrap();
    assert_eq!(report["entities"], 2);
}

#[test]
fn a_dead_archive_raises_the_alert_although_its_last_cut_is_dated_ahead() {
    let (dir, archive, site) = start("24h");
    await_archive(&site);
    run_a_day_ahead(&site);
    std::fs::rename(sorted_files(&archive)[0].join("identity"), dir.path().join("away")).unwrap();
    site.run("fault clear");
    eventually("the alert is raised", || has_metric(&site, "keeper-0", "twinrun_archive_behind 1"));
    assert_eq!(is_dated_ahead(&site), Some(true));
}
