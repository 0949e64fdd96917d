//! The Rust client, pipelining through a failover.

use std::time::Duration;

use futures_util::future::join_all;
use serde_json::json;
use twinrun_client::{Access, Client, ConnectError, Ended, Entity, Invocation, Patience};
use twinrun_ledger::{Account, Balance};

use crate::rig::{Rig, eventually};

#[test]
fn calls_in_flight_commit_once_each_when_their_leader_is_killed() {
    const CALLS: u64 = 2000;
    let mut rig = Rig::start(|_| {});
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(Client::from_cluster_file(rig.cluster.manifest_file())).unwrap();
    let client = client.with_patience(Patience::insisting(Duration::from_secs(60)));
    let alice: Entity = "account/alice".parse().unwrap();
    let leader =
        eventually("a leader", || runtime.block_on(client.admin().placement(&alice)).leader);

    let mut calls = Vec::new();
    for n in 0..CALLS {
        let deposit =
            Invocation::new(alice.clone(), "deposit", &n.to_string(), &json!({"amount": 1}));
        let client = client.clone();
        calls.push(runtime.spawn(async move { client.invoke::<Balance>(deposit.unwrap()).await }));
        if n == CALLS / 2 {
            eventually("some have committed", || calls[0].is_finished().then_some(()));
            rig.cluster.kill(&leader).unwrap();
        }
    }
    let balance = |ended| match ended {
        Ok(Ok(Ended::<Balance>::Committed(done))) => done.result.balance,
        other => panic!("{other:?}"),
    };
    let mut balances: Vec<_> = runtime.block_on(join_all(calls)).into_iter().map(balance).collect();
    balances.sort_unstable();
    assert_eq!(balances, Vec::from_iter(1..=CALLS));
    let read = runtime.block_on(client.get::<Account>(&alice)).unwrap().unwrap();
    assert_eq!((read.version, read.schema, read.state.balance), (CALLS, 1, CALLS));

    let (access, ca) =
        (Access::read(rig.cluster.manifest_file()).unwrap(), rig.dir().join("trusted.pem"));
    std::fs::write(&ca, &access.ca).unwrap();
    let by_path = Access { ca: ca.display().to_string(), ..access };
    assert!(runtime.block_on(Client::connect(&by_path)).is_ok());

    let stranger =
        Access { token: "wrong".into(), ..Access::read(rig.cluster.manifest_file()).unwrap() };
    assert!(matches!(runtime.block_on(Client::connect(&stranger)), Err(ConnectError::Denied(_))));
}
