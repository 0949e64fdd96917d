//! A restore from a plain backup does not pay again for the work that the backup has open.

use serde_json::json;
use tempfile::TempDir;

use crate::site::{Site, eventually};

#[test]
fn a_backups_sends_and_timers_do_not_pay_again_although_nothing_is_withheld() {
    let dir = TempDir::new().unwrap();
    let (old, backup) = (Site::start(&dir.path().join("old"), |_| {}), dir.path().join("backup"));
    old.run("handler pause mandate/pay");
    old.run("handler pause mandate/instalment");
    old.invoke("mandate/queued order", "first", json!(7));
    eventually("its send waits", || !old.export().all("send").is_empty());
    old.invoke("mandate/timed schedule", "second", json!([4000, 1, 1]));
    old.backup(&backup);
    let resume = |site: &Site| {
        site.run("handler resume mandate/pay");
        site.run("handler resume mandate/instalment");
    };
    resume(&old);
    eventually("all are paid", || old.payouts() == 4);
    drop(old);

    let new = Site::restore(&backup, &dir.path().join("new"), |_| {});
    new.run("service resume *");
    resume(&new);
    eventually("all have run again", || new.payouts() + new.effect_keys("unknown").len() == 4);
    assert_eq!(new.payouts(), 0, "they are paid again");
    new.invoke("mandate/timed schedule", "third", json!([1]));
    eventually("a new order is paid", || new.payouts() == 1);
}
