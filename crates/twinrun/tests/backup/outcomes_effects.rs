//! The effects of an outcome handler that runs after a restore.

use serde_json::json;

use crate::archive::{await_archive, restore, start};
use crate::site::{Site, eventually};

#[test]
fn an_outcomes_fee_is_sent_only_if_an_archive_shows_that_the_old_cluster_has_not_sent_it() {
    let (dir, archive, old) = start("24h");
    old.run("service pause bank");
    old.invoke("mandate/m pay_with_fee", "first", json!(7));
    let (backup, before) = (dir.path().join("backup"), await_archive(&old));
    old.backup(&backup);
    old.run("service resume bank");
    eventually("both are paid", || old.payouts() == 2 && old.export().all("effect").is_empty());
    old.run("service pause bank");
    old.invoke("mandate/m pay_with_fee", "second", json!(8));
    let ended = await_archive(&old);
    drop(old);

    for (name, source, flags, is_sent) in [
        ("plain", &backup, &["--replaces"][..], false),
        ("earlier", &archive, &["--replaces", "--until", &before, "--ended", &ended], false),
        ("untold", &archive, &["--replaces"], false),
        ("latest", &archive, &["--replaces", "--ended", &ended], true),
    ] {
        restore(source, &dir.path().join(name), flags).unwrap();
        let new = Site::start(&dir.path().join(name), |_| {});
        let settle = |key: &str| format!("effects settle {key} --performed true --by test");
        new.effect_keys("conflict")
            .iter()
            .for_each(|key| drop(new.run(&(settle(key) + " --close"))));
        new.run("service resume bank");
        let payout = new.effect_keys("unknown").remove(0);
        new.run(&settle(&payout));
        eventually("the fee is sent or listed", || {
            new.payouts() > 0 || new.effect_keys("unknown").iter().any(|it| *it != payout)
        });
        assert_eq!(new.payouts(), usize::from(is_sent), "{name}");
    }
}
