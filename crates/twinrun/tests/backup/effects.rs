//! A restore pays nothing twice, and loses no timer.

use serde_json::{Value, json};
use tempfile::TempDir;
use twinrun_proto::admin::ShardAsk;
use twinrun_proto::{Sealed, ShardId};

use crate::site::{Export, Site, eventually, invocation};

fn payout(amount: u64) -> Value {
    json!({"amount": amount, "destination": "elsewhere"})
}

fn states(export: &Export) -> Vec<&str> {
    let mut effects = export.all("effect");
    effects.sort_by_key(|effect| effect["entity"].as_str());
    effects.iter().map(|effect| effect["state"].as_str().unwrap()).collect()
}

#[test]
fn effects_that_were_open_are_unknown_and_new_ones_wait() {
    let dir = TempDir::new().unwrap();
    let slow_bank = ["--bank-delay-ms".to_owned(), "600000".to_owned()];
    let old = Site::start(&dir.path().join("old"), |options| options.mock_args.extend(slow_bank));
    ["a", "b", "c", "d", "e"].iter().for_each(|account| old.fund(account, 100));
    old.invoke("account/a payout", "claimed", payout(1));
    old.submit("account/b payout_now", "inline", payout(2));
    eventually("the bank has both", || old.payouts() == 2);
    for sent in old.export().all("effect") {
        let refused = old.try_run(&[&"effects", &"withhold", &sent["key"].as_str().unwrap()]);
        assert!(refused.unwrap_err().contains("may have been sent"));
    }
    old.run("service pause bank");
    old.invoke("account/c payout", "unclaimed", payout(3));
    old.invoke("specimen/s note_later", "timer", json!(8000));
    let backup = dir.path().join("backup");
    old.backup(&backup);
    drop(old);
    assert_eq!(states(&Export::of(&backup)), ["pending"; 3]);
    assert_eq!(Export::of(&backup).all("timer").len(), 1);

    let new = Site::restore(&backup, &dir.path().join("new"), |_| {});
    let resumed = new.invoke("account/b payout_now", "inline", payout(2));
    assert_eq!(resumed, json!({"balance": 98, "outcome": "unknown"}));
    new.invoke("account/d payout", "after", payout(4));
    eventually("the timer fires", || {
        new.export().all("entity").iter().any(|it| it["state"]["tally"]["later"] == 1)
    });
    assert_eq!(states(&new.export()), ["unknown", "unknown", "unknown", "pending"]);
    assert_eq!(new.payouts(), 0);

    // A client repeats a payout that the old cluster made after the cut.
    new.invoke("account/e payout", "repeated", payout(5));
    let export = new.export();
    let repeated = export.all("effect").into_iter().find(|it| it["entity"] == "account/e").unwrap();
    let withhold = format!("effects withhold {}", repeated["key"].as_str().unwrap());
    assert_eq!(new.run(&withhold), new.run(&withhold));

    new.run("service deduplicates bank --for 3600");
    new.run("service resume bank");
    eventually("the new payout is paid", || states(&new.export()) == ["unknown"; 4]);
    for effect in new.export().all("effect") {
        let key = effect["key"].as_str().unwrap();
        let performed = effect["entity"] == "account/b" || effect["entity"] == "account/e";
        new.run(&format!("effects settle {key} --performed {performed} --by test"));
    }
    let balances = || ["a", "b", "c", "d", "e"].map(|account| new.balance(account));
    eventually("two are refunded", || balances() == [100, 98, 100, 96, 95]);
    assert_eq!(new.payouts(), 1);
}

#[test]
fn a_copy_ends_the_invocations_that_wait_for_inline_payouts_and_books_those() {
    let dir = TempDir::new().unwrap();
    let slow_bank = ["--bank-delay-ms".to_owned(), "600000".to_owned()];
    let old = Site::start(&dir.path().join("old"), |options| options.mock_args.extend(slow_bank));
    old.fund("a", 100);
    old.submit("account/a payout_now", "inline", payout(2));
    old.submit("specimen/s send_payment", "sent", json!("t"));
    eventually("the bank has both", || old.payouts() == 2);
    let (backup, sent) = (dir.path().join("backup"), old.payout_keys());
    old.backup(&backup);
    drop(old);

    let copy = Site::restore_as("--copy", &backup, &dir.path().join("copy"), |_| {});
    copy.run("service resume *");
    eventually("both are repaired", || states(&copy.export()) == ["unknown"; 2]);
    let listed = copy.run("effects list");
    assert!(sent.iter().all(|key| listed.contains(key)), "{listed}");
    let repeat = invocation("account/a payout_now", "inline", payout(2));
    let ended = copy.runtime.block_on(copy.client.invoke_raw(repeat)).unwrap().conclusion;
    assert!(sent.contains(&ended.orphans[0].to_string()), "{ended:?}");
    assert_eq!(copy.invoke("account/a payout_now", "next", payout(5))["outcome"], "paid");
    assert_eq!((copy.payouts(), copy.balance("a")), (1, 93));
}

#[test]
fn a_service_that_nobody_named_is_paused_too_even_with_a_keeper_left_empty() {
    let dir = TempDir::new().unwrap();
    let (backup, new) = (crate::fixture::unpack(dir.path()).join("backup"), dir.path().join("new"));
    let (folder, _) = twinrun_local::Cluster::configure(&crate::site::options(&new)).unwrap();
    for keeper in ["keeper-1", "keeper-2"] {
        crate::refusals::restore_keeper(&backup, &folder, keeper, &new.join(keeper)).unwrap();
    }
    let site = Site::start(&new, |_| {});
    for account in 0..8 {
        site.fund(&account.to_string(), 1);
        site.invoke(&format!("account/{account} payout"), "after", payout(1));
    }
    assert_eq!(states(&site.export()).iter().filter(|state| **state == "pending").count(), 8);
    assert_eq!(site.payouts(), 0);
    site.run("service resume *");
    eventually("they are paid", || site.payouts() == 8);
}

/// The steps are those of the manual.
#[test]
fn an_inline_payout_that_was_made_after_the_cut_is_withheld_and_not_paid_again() {
    let dir = TempDir::new().unwrap();
    let (old, backup) = (Site::start(&dir.path().join("old"), |_| {}), dir.path().join("backup"));
    old.fund("a", 100);
    old.backup(&backup);
    assert_eq!(old.invoke("account/a payout_now", "rent", payout(30))["outcome"], "paid");
    let paid = old.payout_keys().remove(0);
    drop(old);

    let new = Site::restore(&backup, &dir.path().join("new"), |_| {});
    new.submit("account/a payout_now", "rent", payout(30));
    eventually("the retry's effect is pending", || {
        new.run("effects list --state pending").contains(&paid)
    });
    new.run(&format!("effects withhold {paid}"));
    let answer = new.invoke("account/a payout_now", "rent", payout(30));
    assert_eq!(answer, json!({"balance": 70, "outcome": "unknown"}));
    new.run(&format!("effects settle {paid} --performed true --by test"));
    new.run("service resume *");

    assert_eq!(new.invoke("account/a payout_now", "next", payout(5))["outcome"], "paid");
    assert!(!new.payout_keys().contains(&paid));
    assert_eq!((new.payouts(), new.balance("a")), (1, 65));
}

#[test]
fn a_backup_has_the_policies_that_shards_have_logged_however_old_the_view_is() {
    let dir = TempDir::new().unwrap();
    let (site, backup) = (Site::start(&dir.path().join("old"), |_| {}), dir.path().join("backup"));
    site.run("service limit bank --in-flight 5");
    // This stands for a change that none of the keepers within reach has heard of.
    site.runtime.block_on(async {
        let admin = site.client.admin();
        let mut policies = admin.current_policies().await.unwrap();
        policies.revision += 1;
        policies.changed.values_mut().for_each(|revision| *revision += 1);
        policies.services.get_mut("bank").unwrap().max_in_flight = Some(7);
        admin.ask_shard(ShardId(1), ShardAsk::LogPolicies(Sealed::new(policies))).await.unwrap();
    });
    site.backup(&backup);
    drop(site);
    let restored = Site::restore(&backup, &dir.path().join("new"), |_| {});
    let listed: Value = serde_json::from_str(&restored.run("service --json")).unwrap();
    assert_eq!(listed["services"]["bank"]["max_in_flight"], 7);
}

/// The old cluster may have withdrawn it after the backup.
#[test]
fn a_restore_brings_back_no_declaration_of_deduplication() {
    let dir = TempDir::new().unwrap();
    let (site, backup) = (Site::start(&dir.path().join("old"), |_| {}), dir.path().join("backup"));
    site.run("service deduplicates bank --for 3600");
    site.backup(&backup);
    drop(site);
    let restored = Site::restore(&backup, &dir.path().join("new"), |_| {});
    let listed: Value = serde_json::from_str(&restored.run("service --json")).unwrap();
    assert_eq!(listed["services"]["bank"], json!({"paused": true, "deduplicates_for_s": null}));
    assert!(restored.run("service deduplicates bank --for 60").contains("for 60 s"));
}
