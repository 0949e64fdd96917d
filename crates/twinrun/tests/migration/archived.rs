//! A cluster with an archive, as a release left it. `write-archive-fixture` says what is in flight.

use serde_json::{Value, json};

use crate::answers::{call, lines};
use crate::fixture::{Fixture, essence};
use crate::site::{Site, eventually, twinrun};

const FUNDS: u128 = 12 * 100_000;

fn start(fixture: &Fixture, dir: &str) -> Site {
    let archive = format!("--archive={}", fixture.path("archive").display());
    Site::start(&fixture.path(dir), |options| options.keeper_args.push(archive))
}

fn restore(fixture: &Fixture, source: &str, flags: &[&str]) -> (Value, Site) {
    let (source, dir) = (fixture.path(source), fixture.path("new"));
    let mut args = vec![
        "restore",
        "--replaces",
        "--json",
        source.to_str().unwrap(),
        "--dir",
        dir.to_str().unwrap(),
    ];
    args.extend(flags);
    let report = twinrun(&Vec::from_iter(args.iter().map(|it| it as _))).unwrap();
    (report.parse().unwrap(), start(fixture, "new"))
}

fn assert_whole(fixture: &Fixture, source: &str, site: &Site) {
    site.run("handler resume fees/collect");
    let expected = essence(&fixture.lines(&format!("{source}.jsonl")));
    eventually("it ends as under the release", || essence(&lines(&site.run("export"))) == expected);
    for account in ["account/gone", "account/leaver"] {
        assert_eq!(call(site, account, None).0, 410);
    }
    let payout = json!({"amount": 7, "destination": "x"});
    assert_eq!(site.invoke("account/payer payout_now", "payout", payout)["outcome"], "paid");
    assert_eq!(site.payouts(), 0);
    site.invoke("calendar/ann call_off", "off-too", json!("kept"));
    assert!(site.export().all("timer").is_empty());
}

fn its_cluster_opens_whole_and_carries_on_its_archive(release: &'static str) {
    let fixture = Fixture::unpack(release);
    let site = start(&fixture, "cluster");
    assert_whole(&fixture, "cluster", &site);
    site.run("service resume bank");
    eventually("the payout that waited is sent", || site.payouts() == 1);
    drop(site);
    assert_eq!(restore(&fixture, "archive", &[]).1.export().money(), FUNDS - 2 * 7);
}

fn its_archive_and_its_backup_restore_whole(release: &'static str) {
    for source in ["archive", "backup"] {
        let fixture = Fixture::unpack(release);
        assert_whole(&fixture, source, &restore(&fixture, source, &[]).1);
    }
}

fn its_archive_restores_to_a_time_with_all_money_and_lists_the_later_payout(release: &'static str) {
    let fixture = Fixture::unpack(release);
    let time = fixture.lines("earlier.json").remove(0);
    let (report, site) = restore(&fixture, "archive", &["--until", time.as_str().unwrap()]);
    assert_eq!(report["later_effects"][0]["entity"], "account/payer");
    let deposit = Some(("late", &json!({"amount": 1})));
    assert_eq!(call(&site, "account/leaver/deposit", deposit).0, 410);
    assert_eq!(site.export().money(), FUNDS);
}

macro_rules! for_each_release {
    ($($case:ident,)*) => {$(
        mod $case {
            #[test]
            fn release_0_5() {
                super::$case("0.5-archived");
            }

            #[test]
            fn release_0_6() {
                super::$case("0.6-archived");
            }
        }
    )*};
}

for_each_release! {
    its_cluster_opens_whole_and_carries_on_its_archive,
    its_archive_and_its_backup_restore_whole,
    its_archive_restores_to_a_time_with_all_money_and_lists_the_later_payout,
}
