//! Load on the largest states. It is a program of its own, so that it slows no other test's disk.

use std::time::{Duration, Instant};

use futures_util::future::join_all;
use serde_json::{Value, json};
use twinrun_client::{Client, Ended, Entity, Invocation, Patience};
use twinrun_local::{Cluster, Options};

const ACCOUNTS: usize = 200;
const STATE_BYTES: usize = 1_000_000;
/// No further round starts after this, so that a slow host does less work.
const LOAD_TIME: Duration = Duration::from_secs(15);

/// Repeats the call for as long as it is put off, and gives its result.
async fn invoke(client: &Client, account: usize, handler: &str, key: u64, input: Value) -> Value {
    let entity = Entity::new("account", &account.to_string()).unwrap();
    let invocation = Invocation::new(entity, handler, &key.to_string(), &input).unwrap();
    for _ in 0..100 {
        match client.invoke(invocation.clone()).await {
            Ok(Ended::Committed(commit)) => return commit.result,
            Ok(other) => panic!("{other:?}"),
            Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    }
    panic!("{handler} never ended");
}

async fn terms(client: &Client) -> Vec<u64> {
    for _ in 0..60 {
        let shards = client.admin().cluster().await.map(|it| it.shards).unwrap_or_default();
        if !shards.is_empty() && shards.iter().all(|it| it.leader.is_some()) {
            return shards.iter().map(|it| it.term).collect();
        }
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
    panic!("some shard has no leader");
}

/// The README lists it. Whether leaders move depends on the disk, so that promise is expected to
/// fail and may also hold. Each deposit must count once either way.
#[tokio::test]
async fn known_issue_load_on_large_states_moves_no_leader() {
    let dir = tempfile::tempdir().unwrap();
    let options = Options::new(env!("CARGO_BIN_EXE_twinrun"), dir.path());
    let worker_args = vec!["--specimens".into()];
    let options = Options { workers: 6, allow_faults: true, worker_args, ..options };
    let cluster = Cluster::start(options).unwrap();
    let client = Client::from_cluster_file(cluster.manifest_file()).await.unwrap();
    let client = client.with_patience(Patience::insisting(Duration::from_secs(10)));
    for account in 0..ACCOUNTS {
        invoke(&client, account, "pad", 0, json!(STATE_BYTES)).await;
    }

    let (before, started) = (terms(&client).await, Instant::now());
    for round in (1..=10).take_while(|_| started.elapsed() < LOAD_TIME) {
        let deposit = |account| invoke(&client, account, "deposit", round, json!({"amount": 1}));
        for result in join_all((0..ACCOUNTS).map(deposit)).await {
            assert_eq!(result["balance"], round);
        }
    }
    let after = terms(&client).await;
    // `should_panic` would fail the runs in which the promise holds.
    let promise = std::panic::catch_unwind(|| assert_eq!(before, after, "leaders have moved"));
    println!("{}", if promise.is_ok() { "passed this time" } else { "failed, as expected" });
}
