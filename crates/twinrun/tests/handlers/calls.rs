//! Atomic calls, and reads of several entities.

use std::cell::Cell;

use futures_util::future::join_all;
use serde_json::json;
use twinrun_client::{Client, Ended, Entity, Error, Invocation};
use twinrun_specimens::Specimen;

use crate::lab::{Lab, committed, specimen};

/// How many tokens these entities have given and received, as of one instant.
async fn totals(client: &Client, keys: &[&str]) -> [u64; 2] {
    let entities: Vec<Entity> = keys.iter().map(|key| specimen(key)).collect();
    let states = client.get_all::<Specimen>(&entities).await.unwrap();
    ["given", "received"]
        .map(|what| states.iter().flatten().filter_map(|it| it.state.tally.get(what)).sum())
}

#[tokio::test]
async fn a_call_commits_with_all_that_it_does_or_leaves_nothing() {
    let lab = Lab::start(6, &[]).await;
    let give = async |id, last| {
        lab.invoke::<()>("ann", "give", id, json!([["bob", "everything"], ["cy", last]])).await
    };
    let declined = give(1, "decline").await;
    assert!(matches!(&declined, Ended::Declined { reason, .. } if reason == "no thanks"));
    assert!(matches!(give(2, "drift").await, Ended::Diverged { .. }));
    let entities = ["ann", "bob", "cy"].map(specimen);
    assert_eq!(lab.client.get_all_raw(&entities).await.unwrap(), [None, None, None]);

    for _repeat in 0..2 {
        assert_eq!(committed(give(3, "nothing").await).version, 1);
        assert_eq!(lab.tally("cy", "received").await, 1);
    }
    lab.await_tally("bob", "later").await;
    lab.await_tally("bob", "wired").await;
    assert_eq!(totals(&lab.client, &["cy", "ann", "bob"]).await, [2, 2]);

    let too_many = vec![specimen("ann"); 1001];
    assert!(matches!(lab.client.get_all_raw(&too_many).await, Err(Error::Refused { .. })));
}

#[tokio::test]
async fn every_read_balances_while_cycles_with_a_fee_run_and_the_fees_leader_is_killed() {
    const KEYS: [&str; 6] = ["a", "b", "c", "d", "e", "fees"];
    const CALLERS: usize = 20;
    const CALLS: usize = 50;
    let mut lab = Lab::start(6, &[]).await;
    let (client, done) = (&lab.client.clone(), &Cell::new(0));
    let caller = async |caller: usize| {
        for nth in 0..CALLS {
            let (from, to) = (KEYS[caller % 5], KEYS[(caller + 1 + nth % 4) % 5]);
            let (key, input) =
                (format!("{caller}-{nth}"), json!([[to, "nothing"], ["fees", "nothing"]]));
            let give = Invocation::new(specimen(from), "give", &key, &input).unwrap();
            assert_eq!(committed::<()>(client.invoke(give).await.unwrap()).attempts, 1);
            done.set(done.get() + 1);
        }
    };
    let reader = async {
        let mut has_killed = false;
        while done.get() < CALLERS * CALLS {
            let acknowledged = done.get() as u64;
            let [given, received] = totals(client, &KEYS).await;
            assert!(given == received && given >= 2 * acknowledged, "{given} and {received}");
            if acknowledged > 100 && !std::mem::replace(&mut has_killed, true) {
                let view = client.view();
                let leader = client.leader(view.shard_of(&specimen("fees"))).unwrap();
                lab.cluster.kill(&view.name_of(leader)).unwrap();
            }
        }
    };
    tokio::join!(join_all((0..CALLERS).map(caller)), reader);
    assert_eq!(totals(client, &KEYS).await, [2 * (CALLERS * CALLS) as u64; 2]);
}

/// The fee account is busy, so it hosts the invocations that go wrong.
#[tokio::test]
async fn a_call_that_diverges_or_takes_down_its_workers_spares_the_others_of_its_host() {
    let lab = Lab::start(6, &[]).await;
    let (is_over, done) = (Cell::new(false), Cell::new(0));
    let give = async |payer: String, extra| {
        lab.invoke::<()>(&payer, "give", 0, json!([["fees", extra]])).await
    };
    let caller = async |caller: usize| {
        for nth in (0..).take_while(|_| !is_over.get()) {
            committed(give(format!("{caller}-{nth}"), "nothing").await);
            done.set(done.get() + 1);
        }
    };
    let troubles = async {
        while done.get() < 100 {
            tokio::time::sleep(std::time::Duration::from_millis(5)).await;
        }
        let ends = [give("drifter".into(), "drift").await, give("aborter".into(), "abort").await];
        is_over.set(true);
        ends
    };
    let (_, ends) = tokio::join!(join_all((0..8).map(caller)), troubles);
    assert!(matches!(ends, [Ended::Diverged { .. }, Ended::Failed { .. }]), "{ends:?}");
    assert_eq!(lab.tally("fees", "received").await, done.get());
}
