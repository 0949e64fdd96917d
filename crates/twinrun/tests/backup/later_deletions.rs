//! A restore to before a deletion drops no money and revives no payment.

use std::fs;

use serde_json::{Value, json};

use crate::archive::{await_archive, force_a_recovery, payout, restore, sorted_files, start};
use crate::site::{Site, eventually};

fn parked(site: &Site) -> Vec<Value> {
    let list: Value = site.run("sends --json").parse().unwrap();
    list["sends"].as_array().unwrap().clone()
}

fn effects(site: &Site) -> Vec<Value> {
    site.export().all("effect").into_iter().map(|it| it["state"].clone()).collect()
}

fn close_the_conflict_and_resume(site: &Site) {
    let [key] = &site.effect_keys("conflict")[..] else { panic!("one payout must be listed") };
    site.run(&format!("effects settle {key} --performed true --close --by test --note booked"));
    site.run("service resume bank");
}

fn is_gone(site: &Site, entity: &str) -> bool {
    site.try_run(&[&"get", &entity]).is_err_and(|it| it.contains("deleted"))
}

#[test]
fn an_account_that_was_emptied_and_deleted_keeps_its_balance_and_stays_closed() {
    let (dir, archive, old) = start("24h");
    old.fund("ann", 1000);
    let before = await_archive(&old);
    old.invoke("account/ann transfer", "mistake", json!({"to": "bob", "amount": 1000}));
    ["ann", "unborn"].iter().for_each(|it| drop(old.run(&format!("delete account/{it}"))));
    await_archive(&old);
    drop(old);

    restore(&archive, &dir.path().join("new"), &["--replaces", "--until", &before]).unwrap();
    let new = Site::start(&dir.path().join("new"), |_| {});
    assert_eq!(new.balance("ann"), 1000);
    eventually("the deletion is declined, and no other send is left", || {
        matches!(&parked(&new)[..], [only] if only.to_string().contains("balance_not_zero"))
            && new.export().all("send").len() == 1
    });
    assert_eq!(new.export().money(), 1000);
    for entity in ["account/ann", "account/unborn"] {
        let refused =
            new.try_run(&[&"invoke", &entity, &"deposit", &r#"{"amount":1}"#, &"--key=new"]);
        assert!(refused.as_ref().unwrap_err().contains("deleted"), "{refused:?}");
    }
}

#[test]
fn a_deleted_entitys_timer_pays_only_if_an_operator_retries_it() {
    let (dir, archive, old) = start("24h");
    old.run("handler pause mandate/pay");
    old.invoke("mandate/ann order", "left", json!(1));
    old.invoke("mandate/ann order", "cancelled", json!(2));
    let before = await_archive(&old);
    old.run("delete mandate/ann");
    let ended = await_archive(&old);
    drop(old);

    let flags = ["--replaces", "--until", &before, "--ended", &ended];
    restore(&archive, &dir.path().join("new"), &flags).unwrap();
    let new = Site::start(&dir.path().join("new"), |_| {});
    new.run("handler resume mandate/pay");
    eventually("one timer is cancelled, and the other is parked", || {
        let export = new.export();
        assert_eq!(export.all("effect").len(), 0, "a timer has paid");
        export.all("send").len() == 1 && parked(&new).len() == 1
    });
    assert!(is_gone(&new, "mandate/ann"));
    new.run("service resume *");
    new.run(&format!("sends retry {} --by test", parked(&new)[0]["id"].as_str().unwrap()));
    eventually("it is paid", || new.payout_references() == [("ann".into(), "1".into())]);
}

#[test]
fn the_payout_of_a_deletion_is_booked_and_not_sent_again() {
    let (dir, archive, old) = start("24h");
    old.invoke("mandate/ann deposit", "funds", json!(70));
    let before = await_archive(&old);
    old.run("delete mandate/ann");
    eventually("it is paid", || old.payouts() == 1);
    await_archive(&old);
    let paid = old.payout_keys();
    drop(old);

    for flags in [&["--copy"][..], &["--replaces"], &["--replaces", "--ignore-later"]] {
        let folder = dir.path().join(flags.concat());
        restore(&archive, &folder, &[flags, &["--until", &before]].concat()).unwrap();
        let new = Site::start(&folder, |_| {});
        eventually("it is deleted", || is_gone(&new, "mandate/ann"));
        // The repeat has another key, so a listed payout stays under the one that the bank has.
        let listed = if flags == ["--replaces"] { &paid[..] } else { &[] };
        assert_eq!(new.effect_keys("conflict"), listed, "{flags:?}");
        let counts = (new.effect_keys("unknown").len(), effects(&new).len());
        assert_eq!(counts, (1, 1 + listed.len()), "{flags:?}");
    }
}

#[test]
fn a_second_deletion_is_applied_again_and_an_earlier_one_is_not() {
    let (dir, archive, old) = start("24h");
    old.run("handler pause mandate/deposit");
    for entity in ["mandate/ann", "mandate/bob"] {
        old.invoke(&format!("{entity} refund_later"), "refund", json!(70));
        old.run(&format!("delete {entity}"));
    }
    old.run("handler resume mandate/deposit");
    eventually("both have a state", || old.export().all("entity").len() == 2);
    let before = await_archive(&old);
    old.run("delete mandate/ann --key again");
    await_archive(&old);
    drop(old);

    let folder = dir.path().join("new");
    let report = restore(&archive, &folder, &["--replaces", "--until", &before]).unwrap();
    assert_eq!(report["later_deletions"], json!(["mandate/ann"]));
    let new = Site::start(&folder, |_| {});
    eventually("it is deleted", || is_gone(&new, "mandate/ann"));
    assert!(new.run("get mandate/bob").contains("70"));
}

#[test]
fn the_timer_of_a_deletion_that_fell_in_a_gap_does_not_pay_again() {
    let (dir, archive, mut old) = start("24h");
    // Every commit now needs the keeper that will survive, so the recovery forgets none.
    old.cluster.kill("keeper-0").unwrap();
    old.invoke("mandate/ann bequeath", "will", json!(70));
    let before = await_archive(&old);
    let (identity, away) = (sorted_files(&archive)[0].join("identity"), dir.path().join("away"));
    fs::rename(&identity, &away).unwrap();
    force_a_recovery(&mut old, &dir.path().join("old"));
    old.run("service resume *");
    old.run("delete mandate/ann");
    fs::rename(&away, &identity).unwrap();
    eventually("it is paid", || old.payouts() == 1);
    await_archive(&old);
    drop(old);

    restore(&archive, &dir.path().join("new"), &["--replaces", "--until", &before]).unwrap();
    let new = Site::start(&dir.path().join("new"), |_| {});
    close_the_conflict_and_resume(&new);
    eventually("the timer is parked", || parked(&new).len() == 1);
    new.run(&format!("sends retry {} --by test", parked(&new)[0]["id"].as_str().unwrap()));
    eventually("the repeat is unknown", || {
        assert_eq!(new.payouts(), 0, "it is paid twice");
        new.effect_keys("unknown").len() == 1
    });
}

#[test]
fn the_later_payout_of_a_deleted_account_can_be_booked() {
    let (dir, archive, old) = start("24h");
    old.fund("ann", 1000);
    let before = await_archive(&old);
    old.invoke("account/ann payout", "last", payout(1000));
    eventually("it is paid", || old.payouts() == 1);
    old.run("delete account/ann");
    await_archive(&old);
    drop(old);

    restore(&archive, &dir.path().join("new"), &["--replaces", "--until", &before]).unwrap();
    let new = Site::start(&dir.path().join("new"), |_| {});
    eventually("the deletion is declined", || parked(&new).len() == 1);
    new.invoke("account/suspense sweep", "ann", json!({"from": "ann"}));
    eventually("the money has come", || new.balance("suspense") == 1000);
    new.invoke("account/suspense withdraw", "ann's payout", json!({"amount": 1000}));
    close_the_conflict_and_resume(&new);
    eventually("the deletion is over", || is_gone(&new, "account/ann") && parked(&new).is_empty());
    assert_eq!((new.export().money(), new.payouts()), (0, 0));
}

/// Keepers whose lists differ refuse each other.
#[test]
#[should_panic(expected = "the lists differ")]
fn known_issue_each_keeper_of_a_copy_of_a_running_cluster_gets_the_same_deletions() {
    let (dir, archive, old) = start("24h");
    let until = await_archive(&old);
    let [first, second] = ["ann", "bob"].map(|name| {
        old.run(&format!("delete account/{name}"));
        await_archive(&old);
        restore(&archive, &dir.path().join(name), &["--copy", "--until", &until]).unwrap()
    });
    assert_eq!(first["later_deletions"], second["later_deletions"], "the lists differ");
}
