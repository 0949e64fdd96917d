//! Every disk is destroyed in a storm of payouts, and the cluster comes back from its archive.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use serde_json::json;
use tempfile::TempDir;
use tokio::task::JoinSet;
use twinrun_client::admin::{parse_rfc3339, rfc3339, wall_clock};
use twinrun_client::{Entity, Error, Invocation, Patience};

use crate::archive::{archived, await_archive, in_s3, restore};
use crate::calls::{balanced_tokens, keep_giving};
use crate::cuts::{Load, MONEY};
use crate::site::{Export, Site, eventually, invocation};

const PAYERS: u64 = 8;
const FUNDS: u64 = 1_000_000;

#[test]
fn a_lost_site_comes_back_from_a_folder() {
    lose_site(TempDir::new().unwrap().path());
}

#[test]
#[ignore = "needs an S3 server, which .ci/s3 starts"]
fn a_lost_site_comes_back_from_s3() {
    lose_site(&in_s3());
}

fn lose_site(archive: &Path) {
    let dir = TempDir::new().unwrap();
    let mut old = Site::start(&dir.path().join("old"), archived(archive, "24h"));
    (0..PAYERS).for_each(|payer| old.fund(&format!("payer{payer}"), FUNDS));
    let (dated_key, payout) = (twinrun_client::new_key(), json!({"amount": 1, "destination": "x"}));
    let dated_reply = old.invoke("account/payer0 payout", &dated_key, payout.clone());
    let (transfers, calls) = (Load::start(&old), keep_giving(&old, 4));
    let (asked, mut storm) = (Arc::<Mutex<Vec<Invocation>>>::default(), JoinSet::new());
    for payer in 0..PAYERS {
        let (client, asked, payout) = (old.client.clone(), asked.clone(), payout.clone());
        let pay = async move {
            for nth in 0u64.. {
                let target = format!("account/payer{payer} payout");
                let call = invocation(&target, &format!("{payer}-{nth}"), payout.clone());
                asked.lock().unwrap().push(call.clone());
                _ = client.invoke_raw(call).await;
                tokio::time::sleep(Duration::from_millis(50)).await;
            }
        };
        storm.spawn_on(pay, old.runtime.handle());
    }

    // The only base is from before all this, so each restore replays it.
    let mut times = vec![await_archive(&old)];
    old.halve(0);
    old.halve(4);
    times.push(await_archive(&old));
    for keeper in ["keeper-0", "keeper-1", "keeper-2"] {
        old.cluster.kill(keeper).unwrap();
        times.push(await_archive(&old));
        old.cluster.restart(keeper).unwrap();
        old.cluster.wait_until_ready().unwrap();
    }
    let paid = old.payouts();
    eventually("payouts go on", || old.payouts() > paid);

    let lost_at = wall_clock();
    for node in old.cluster.manifest().nodes.clone() {
        old.cluster.kill(&node.name).unwrap();
        node.data_dir.iter().for_each(|disk| std::fs::remove_dir_all(disk).unwrap());
    }
    drop((transfers, calls, storm));

    let ended = rfc3339(lost_at);
    let flags = ["--replaces", "--ended", &ended];
    let report = restore(archive, &dir.path().join("new"), &flags).unwrap();
    assert_eq!(report["knows_all_later_effects"], true);
    println!("{:?} were lost", lost_at - parse_rfc3339(report["taken"].as_str().unwrap()).unwrap());
    let new = Site::start(&dir.path().join("new"), |_| {});
    let paid_before = old.payout_references();
    audit(&new, &report, &paid_before);
    assert_eq!(report["later_effects"], json!([]));
    assert_eq!(new.invoke("account/payer0 payout", &dated_key, payout), dated_reply);

    let asked = asked.lock().unwrap().clone();
    new.run("service resume *");
    for calls in asked.chunks(256) {
        let repeats = calls.iter().map(async |it| new.client.invoke_raw(it.clone()).await.unwrap());
        new.runtime.block_on(join_all(repeats));
    }
    eventually("the payouts that were lost are made", || {
        new.export().all("effect").iter().all(|it| it["state"] == "unknown")
    });
    assert_eq!(debited(&new.export()), asked.len() as u64 + 1);
    let paid = [paid_before.clone(), new.payout_references()].concat();
    assert_eq!(BTreeSet::from_iter(&paid).len(), paid.len(), "something is paid twice");
    drop(new);

    for (nth, time) in times.iter().enumerate().take(3) {
        let earlier = dir.path().join(nth.to_string());
        let report =
            restore(archive, &earlier, &[&flags[..], &["--until", time]].concat()).unwrap();
        assert_eq!(report["taken"], **time);
        audit(&Site::start(&earlier, |_| {}), &report, &paid_before);
    }
}

fn debited(export: &Export) -> u64 {
    let entities = export.all("entity").into_iter();
    let payers = entities.filter(|it| it["entity"].as_str().unwrap().starts_with("account/payer"));
    payers.map(|it| FUNDS - it["state"]["balance"].as_u64().unwrap()).sum()
}

/// The books add up, and each payout at the bank is booked or listed.
fn audit(site: &Site, report: &serde_json::Value, paid: &[(String, String)]) {
    let export = site.export();
    assert_eq!(export.money() + u128::from(debited(&export)), MONEY + u128::from(PAYERS * FUNDS));
    balanced_tokens(&export);
    let later = report["later_effects"].as_array().unwrap();
    let listed: BTreeSet<_> =
        later.iter().map(|it| it["idempotency_key"].as_str().unwrap()).collect();
    for paid in paid.chunks(256) {
        site.runtime.block_on(join_all(paid.iter().map(async |(account, key)| {
            let entity = format!("account/{account}").parse().unwrap();
            assert_ne!(is_booked(site, &entity, key).await, listed.contains(&**key), "{key}");
        })));
    }
}

/// A key that has paid either has its outcome, or is said to be lost. It is never unused.
async fn is_booked(site: &Site, entity: &Entity, key: &str) -> bool {
    let (patience, began) = (Patience::yielding(Duration::from_secs(60)), Instant::now());
    loop {
        match site.client.with_patience(patience).recall_raw(entity, key).await {
            Ok(Some(_)) => return true,
            Err(Error::KeyExpired) => return false,
            Err(Error::Unavailable(_) | Error::Overloaded) if began.elapsed() < patience.wait => {
                tokio::time::sleep(Duration::from_millis(20)).await
            }
            other => panic!("{key}: {other:?}"),
        }
    }
}
