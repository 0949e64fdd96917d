//! Sends in large numbers.

use std::ops::Range;
use std::time::Duration;

use futures_util::future::{join, join_all};
use serde_json::json;
use twinrun_client::{Client, Invocation};

use crate::lab::{Lab, committed, specimen};

/// Each call makes 1,000 sends.
async fn burst(client: Client, to: &str, calls: Range<u64>) {
    let call = async |id: u64| {
        let input = json!({"to": to, "count": 1000});
        let burst = Invocation::new(specimen("sender"), "burst", &id.to_string(), &input).unwrap();
        assert_eq!(committed::<()>(client.invoke(burst).await.unwrap()).sends, None);
    };
    join_all(calls.map(call)).await;
}

/// Kills the leader of an entity's shard as soon as more than `taken` sends have arrived.
async fn kill_leader(lab: &mut Lab, of: &str, (to, taken): (&str, u64)) -> String {
    while lab.tally(to, "taken").await <= taken {
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let view = lab.client.view();
    let leader = view.name_of(lab.client.leader(view.shard_of(&specimen(of))).unwrap());
    lab.cluster.kill(&leader).unwrap();
    leader
}

#[tokio::test]
async fn a_burst_of_thirty_thousand_keeps_its_order_across_changes_of_leader() {
    let mut lab = Lab::start(4, &[]).await;
    let (client, view) = (lab.client.clone(), lab.client.view());
    let is_apart =
        |key: &String| view.shard_of(&specimen(key)) != view.shard_of(&specimen("sender"));
    let to = &(0..).map(|n| format!("receiver-{n}")).find(is_apart).unwrap();

    for (calls, victim) in [(0..15, to.as_str()), (15..30, "sender")] {
        let taken = (to.as_str(), calls.start * 1000);
        let ((), killed) =
            join(burst(client.clone(), to, calls), kill_leader(&mut lab, victim, taken)).await;
        lab.cluster.restart(&killed).unwrap();
        lab.cluster.wait_until_ready().unwrap();
    }
    assert_eq!([lab.tally(to, "taken").await, lab.tally(to, "out of turn").await], [30_000, 0]);
}
