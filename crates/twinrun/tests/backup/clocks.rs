//! One keeper's wrong clock, while no worker is there to contradict it.

use std::time::Duration;

use serde_json::Value;
use twinrun_client::admin::{parse_rfc3339, wall_clock};
use twinrun_proto::limits::CLOCK_SKEW;

use crate::archive::{await_archive, start};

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
