//! No payout is both paid and refunded without being listed. An effect's timeout is real time here,
//! so the slow cases share one wait.

use std::time::Duration;

use serde_json::{Value, json};
use twinrun_client::{Ended, Error, Patience};
use twinrun_local::Signal;
use twinrun_proto::admin::EffectState::{Conflict, Pending, Settled, Unknown};

use crate::bank::{Banked, FUNDS, payout};
use crate::site::{eventually, invocation};

#[test]
fn a_refused_resend_is_listed_and_not_refunded() {
    let site = Banked::start(2);
    site.run("service deduplicates bank --for 3600");
    site.behave(json!({"deduplicates": true, "loses_answers": 2, "refuses_repeats": true, "hides_payouts": true}));
    site.invoke("account/a0 payout", "k", payout());
    assert_eq!(site.invoke("account/a1 payout_now", "k", payout())["outcome"], "unknown");
    site.await_outcomes();
    assert_eq!((site.listed(Unknown).len(), site.payouts()), (2, 2));
    assert_eq!([site.balance("a0"), site.balance("a1")], [FUNDS - 1; 2]);
}

#[test]
fn a_late_success_counts_although_the_resend_got_409() {
    let site = Banked::start(2);
    site.run("service deduplicates bank --for 3600");
    site.behave(json!({"deduplicates": true, "stalls": 2, "stall_ms": 33_000}));
    site.invoke("account/a0 payout", "k", payout());
    assert_eq!(site.invoke("account/a1 payout_now", "k", payout())["outcome"], "paid");
    site.await_outcomes();
    assert!(site.bank().turned_away >= 2);
    assert_eq!((site.listed(Unknown).len(), site.payouts()), (0, 2));
}

#[test]
fn a_removed_worker_that_wakes_to_a_payment_lists_a_conflict() {
    let site = Banked::start(1);
    site.behave(json!({"stalls": 1, "stall_ms": 20_000, "hides_payouts": true}));
    site.invoke("account/a0 payout", "k", payout());
    eventually("the bank has it", || site.bank().stalled == 1);
    let effect = site.listed(Pending).remove(0);
    let sender = effect.claimed_by.unwrap();
    site.cluster.signal(&sender, Signal::STOP).unwrap();
    site.run(&format!("node remove {sender}"));

    eventually("it is unknown", || site.listed(Unknown).len() == 1);
    let settle =
        || site.try_run(&[&"effects", &"settle", &effect.key, &"--performed=false", &"--by=test"]);
    assert!(settle().unwrap_err().contains("may still send it"));
    eventually("its claim expires", || settle().is_ok());
    eventually("it is refunded", || site.balance("a0") == FUNDS);

    site.cluster.signal(&sender, Signal::CONT).unwrap();
    eventually("the conflict is listed", || site.listed(Conflict).len() == 1);
    assert_eq!(site.payouts(), 1);
}

#[test]
fn a_paused_service_puts_an_inline_payout_off_and_does_not_refuse_it() {
    let site = Banked::start(1);
    site.run("service pause bank");
    let once = site.client.with_patience(Patience::yielding(Duration::from_secs(5)));
    let asked = once.invoke::<Value>(invocation("account/a0 payout_now", "k", payout()));
    let put_off: Result<Ended<Value>, Error> = site.runtime.block_on(asked);
    assert!(matches!(put_off, Err(Error::Unavailable(_))), "{put_off:?}");
    assert!(site.listed(Pending)[0].detail.contains("paused"));

    site.invoke("account/a0 deposit", "behind the hold", json!({"amount": 5}));
    assert_eq!((site.balance("a0"), site.payouts()), (FUNDS + 5, 0));
    site.run("service resume bank");
    assert_eq!(site.invoke("account/a0 payout_now", "k", payout())["outcome"], "paid");
    assert_eq!(site.payouts(), 1);
}

#[test]
fn a_webhook_settles_its_entitys_effect_once() {
    let site = Banked::start(0);
    site.behave(json!({"loses_answers": 1}));
    site.invoke("specimen/s wire_later", "k", json!(1));
    eventually("it is unknown", || site.listed(Unknown).len() == 1);
    let key = json!(site.payout_keys()[0]);

    site.invoke("specimen/other wire_reported", "hook", key.clone());
    assert_eq!(site.listed(Unknown).len(), 1, "it is not that entity's effect");
    for hook in ["hook", "the same again"] {
        site.invoke("specimen/s wire_reported", hook, key.clone());
    }
    let wired = || site.export().all("entity").iter().any(|it| it["state"]["tally"]["wired"] == 1);
    eventually("the outcome handler has run", wired);
    assert!(site.export().all("effect").is_empty());
}

#[test]
fn a_payout_whose_worker_dies_is_settled_by_its_lookup() {
    let site = Banked::start(1);
    site.delay_answers(600_000);
    site.invoke("account/a0 payout", "k", payout());
    eventually("the bank has paid", || site.bank().received == 1);
    let effect = site.listed(Pending).remove(0);
    let sender = effect.claimed_by.unwrap();
    site.cluster.signal(&sender, Signal::KILL).unwrap();
    site.run(&format!("node remove {sender}"));

    eventually("it is settled", || site.listed(Settled).len() == 1);
    let shown = site.run(&format!("effects show {}", effect.key));
    assert!(shown.contains("a lookup at its service") && shown.contains(r#""paid""#), "{shown}");
    assert_eq!((site.balance("a0"), site.payouts()), (FUNDS - 1, 1));
}
