//! Workers that stop or restart while payouts are open.

use std::cell::Cell;
use std::time::Duration;

use futures_util::future::join_all;
use serde_json::{Value, json};
use twinrun_client::{Client, Ended, Invocation, Patience};
use twinrun_local::Signal;
use twinrun_mocks::bank::{Action, LogPage};
use twinrun_proto::{Entity, Timestamp};

use crate::lab::{Lab, committed, specimen};

const PAYERS: usize = 40;

/// Pays out until told to stop, and gives each payout's reference and outcome.
async fn keep_paying(client: &Client, payer: usize, stop: &Cell<bool>) -> Vec<(String, Value)> {
    let invoke = async |handler, key: &str, body: Value| {
        let account = Entity::new("account", &payer.to_string()).unwrap();
        let invocation = Invocation::new(account, handler, key, &body).unwrap();
        committed::<Value>(client.invoke(invocation).await.unwrap()).result
    };
    invoke("deposit", "funds", json!({"amount": 1_000_000})).await;
    let mut payouts = Vec::new();
    while !stop.get() {
        let reference = format!("{payer}-{}", payouts.len());
        let result =
            invoke("payout_now", &reference, json!({"amount": 1, "destination": "x"})).await;
        payouts.push((reference, result["outcome"].clone()));
    }
    payouts
}

/// The references that the bank has paid, sorted, with any repeats.
fn paid_by_the_bank(lab: &Lab) -> Vec<String> {
    let bank = &lab.cluster.manifest().services["bank"];
    let mut paid = Vec::new();
    loop {
        let mut answer = ureq::get(format!("{bank}/log?from={}", paid.len())).call().unwrap();
        let page: LogPage =
            serde_json::from_slice(&answer.body_mut().read_to_vec().unwrap()).unwrap();
        if page.entries.is_empty() {
            paid.sort();
            return paid;
        }
        paid.extend(page.entries.into_iter().map(|entry| match entry.action {
            Action::Paid(payout) => payout.reference,
            other => panic!("{other:?}"),
        }));
    }
}

/// Every payout made during `trouble` must be paid once, and known to be.
async fn pay_through(lab: &Lab, trouble: impl Future<Output = ()>) {
    let stop = Cell::new(false);
    let paying = join_all((0..PAYERS).map(|payer| keep_paying(&lab.client, payer, &stop)));
    let (payouts, ()) = tokio::join!(paying, async {
        while paid_by_the_bank(lab).len() < PAYERS {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        trouble.await;
        stop.set(true);
    });
    let (mut references, outcomes): (Vec<_>, Vec<_>) = payouts.into_iter().flatten().unzip();
    references.sort();
    let not_paid = outcomes.iter().filter(|outcome| *outcome != "paid").count();
    assert_eq!(not_paid, 0, "of {} payouts", outcomes.len());
    assert_eq!(paid_by_the_bank(lab), references);
}

#[tokio::test]
async fn stopping_workers_leaves_no_payout_in_doubt() {
    let lab = Lab::start(9, &[]).await;
    pay_through(&lab, async {
        for worker in 0..6 {
            lab.cluster.signal(&format!("worker-{worker}"), Signal::TERM).unwrap();
            tokio::time::sleep(Duration::from_millis(330)).await;
        }
    })
    .await;
}

/// Slow disks keep the claim in the log for long enough to pause the keepers before it is proven.
#[tokio::test]
async fn a_worker_that_stops_before_its_claim_is_proven_leaves_no_payout_in_doubt() {
    let mut lab = Lab::start(6, &[]).await;
    let (client, admin) = (lab.client.clone(), lab.client.admin());
    let invoke = async |handler, body: Value| {
        let invocation = Invocation::new("account/a".parse().unwrap(), handler, handler, &body);
        committed::<Value>(client.invoke(invocation.unwrap()).await.unwrap()).result
    };
    invoke("deposit", json!({"amount": 1})).await;
    let slow = json!({"node": "keepers", "kind": "slow_disk", "ms": 300});
    admin.inject(&serde_json::from_value(slow).unwrap()).await.unwrap();

    let paying = invoke("payout_now", json!({"amount": 1, "destination": "x"}));
    let (payout, ()) = tokio::join!(paying, async {
        let is_claimed =
            async || admin.cluster().await.unwrap().effects.values().any(|it| it.in_flight > 0);
        while !is_claimed().await && paid_by_the_bank(&lab).is_empty() {}
        let signal = |role: &str, count, signal| {
            (0..count).for_each(|nth| lab.cluster.signal(&format!("{role}-{nth}"), signal).unwrap())
        };
        signal("keeper", 3, Signal::STOP);
        signal("worker", 6, Signal::TERM);
        tokio::time::sleep(Duration::from_secs(2)).await;
        signal("keeper", 3, Signal::CONT);
        drop(admin.clear_faults().await);
        let mut running = 6;
        while running > 0 {
            tokio::time::sleep(Duration::from_millis(20)).await;
            for (worker, _) in lab.cluster.reap() {
                lab.cluster.restart(&worker).unwrap();
                running -= 1;
            }
        }
    });
    assert_eq!((&payout["outcome"], paid_by_the_bank(&lab).len()), (&json!("paid"), 1));
}

#[tokio::test]
async fn a_handler_that_hangs_is_withheld_and_leaves_no_payout_in_doubt() {
    let lab = Lab::start(12, &[]).await;
    pay_through(&lab, async {
        let client = lab.client.with_patience(Patience::yielding(Duration::from_secs(60)));
        let hang = Invocation::new(specimen("stuck"), "hang", "1", &()).unwrap();
        let error = client.invoke::<()>(hang).await.unwrap_err();
        assert!(error.to_string().contains("held back"), "{error}");
    })
    .await;
    assert_eq!(committed::<Timestamp>(lab.invoke("stuck", "note", 2, "free").await).version, 1);
}

#[tokio::test]
async fn a_handler_that_eats_memory_fails_and_every_worker_survives() {
    let mut lab = Lab::start(12, &["--memory-limit-mib", "128"]).await;
    let ended = lab.invoke::<()>("greedy", "eat_memory", 1, ()).await;
    assert!(matches!(ended, Ended::Failed { .. }), "{ended:?}");
    assert_eq!(committed::<Timestamp>(lab.invoke("greedy", "note", 2, "fed").await).version, 1);
    assert_eq!(lab.cluster.reap(), []);
}

#[tokio::test]
async fn a_handler_that_aborts_fails_and_every_worker_survives() {
    let mut lab = Lab::start(9, &[]).await;
    pay_through(&lab, async {
        let ended = lab.invoke::<()>("deadly", "abort", 1, ()).await;
        assert!(matches!(&ended, Ended::Failed { message, .. } if message.contains("crashed")));
    })
    .await;
    assert_eq!(lab.cluster.reap(), []);
}
