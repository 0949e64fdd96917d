//! Sends in large numbers, sends that cannot run, and timers.

use std::ops::Range;
use std::time::Duration;

use futures_util::future::{join, join_all};
use serde_json::json;
use twinrun_client::admin::{Cursor, Signature};
use twinrun_client::{Client, Invocation, Patience};
use twinrun_proto::Timestamp;
use twinrun_proto::admin::SendAction;
use twinrun_proto::stream::SendId;

use crate::lab::{Lab, bounces, committed, specimen};

/// Each call makes 1,000 sends.
async fn burst(client: Client, to: &str, calls: Range<u64>) {
    let call = async |id: u64| {
        let input = json!({"to": to, "count": 1000});
        let burst = Invocation::new(specimen("sender"), "burst", &id.to_string(), &input).unwrap();
        assert_eq!(committed::<()>(client.invoke(burst).await.unwrap()).sends, None);
    };
    join_all(calls.map(call)).await;
}

/// How fast the sends arrive depends on the host, but some must in every minute until their calls end.
async fn require_progress(lab: &Lab, to: &str, sent: u64) -> ! {
    let mut taken = lab.tally(to, "taken").await;
    loop {
        tokio::time::sleep(Duration::from_secs(60)).await;
        let earlier = std::mem::replace(&mut taken, lab.tally(to, "taken").await);
        assert!((earlier + 1..=sent).contains(&taken), "{earlier} and then {taken} of {sent}");
    }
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
    let client = lab.client.with_patience(Patience::insisting(Duration::from_secs(900)));
    let view = lab.client.view();
    let is_apart =
        |key: &String| view.shard_of(&specimen(key)) != view.shard_of(&specimen("sender"));
    let to = &(0..).map(|n| format!("receiver-{n}")).find(is_apart).unwrap();

    for (calls, victim) in [(0..15, to.as_str()), (15..30, "sender")] {
        let (taken, sent) = ((to.as_str(), calls.start * 1000), calls.end * 1000);
        let (has_killed, killed) = tokio::sync::oneshot::channel();
        let watch = async {
            has_killed.send(kill_leader(&mut lab, victim, taken).await).unwrap();
            require_progress(&lab, to, sent).await
        };
        let killed = tokio::select! {
            ((), killed) = join(burst(client.clone(), to, calls), killed) => killed.unwrap(),
            never = watch => never,
        };
        lab.cluster.restart(&killed).unwrap();
        lab.cluster.wait_until_ready().unwrap();
    }
    assert_eq!([lab.tally(to, "taken").await, lab.tally(to, "out of turn").await], [30_000, 0]);
}

#[tokio::test]
async fn a_send_that_stops_its_workers_bounces_or_waits_for_an_operator() {
    let lab = Lab::start(6, &[]).await;
    let admin = lab.client.admin();
    let bounced = bounces(lab.try_invoke("careful", "send_abort", 1, true).await);
    assert!(matches!(&bounced[..], [it] if it.reason.starts_with("handler_failed")), "{bounced:?}");

    let call = Invocation::new(specimen("careless"), "send_abort", "1", &false).unwrap();
    let hasty = lab.client.with_patience(Patience::insisting(Duration::from_secs(1)));
    _ = hasty.invoke_raw(call.clone()).await;
    let parked = loop {
        let mut listed = admin.parked_sends(Cursor::default(), 10).await.unwrap().items;
        match listed.pop().filter(|it| it.reason.starts_with("handler_failed")) {
            Some(parked) => break parked.id.parse::<SendId>().unwrap(),
            None => _ = hasty.invoke_raw(call.clone()).await,
        }
    };
    // An ordinary parked send would be tried twice in this time.
    let failed = lab.counter("failed").await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(lab.counter("failed").await, failed);

    let order = |action| admin.intervene(parked, action, Signature::default());
    assert!(order(SendAction::Bounce).await.unwrap_err().to_string().contains("no bounce handler"));
    // A send that is not found does not keep the command from the next one.
    let ids =
        [SendId { position: parked.position + 1000, ..parked }, parked].map(|it| it.to_string());
    let mut discard = tokio::process::Command::new(env!("CARGO_BIN_EXE_twinrun"));
    discard.env("TWINRUN_CLUSTER", lab.cluster.manifest_file()).args(["sends", "discard"]);
    let discarded =
        discard.args(ids).args(["--note", "stuck", "--wait", "60"]).output().await.unwrap();
    assert_eq!(discarded.status.code(), Some(4), "{discarded:?}");
    let handled = async || admin.handled_sends(Cursor::default(), 10).await.unwrap().items;
    // A shard that is changing its leader is left out of a list.
    let is_listed = async { while handled().await.is_empty() {} };
    tokio::time::timeout(Duration::from_secs(60), is_listed).await.expect("it was not discarded");
    order(SendAction::Discard).await.unwrap();
    assert_eq!(bounces(lab.client.invoke(call).await).len(), 1);
}

#[tokio::test]
async fn timers_are_listed_until_they_fire() {
    let lab = Lab::start(3, &[]).await;
    for (id, ms) in [(1, 86_400_000), (2, 1)] {
        committed::<Timestamp>(lab.invoke("timer", "note_later", id, ms).await);
    }
    lab.await_tally("timer", "later").await;
    let timers = lab.client.admin().timers(Cursor::default(), 10).await.unwrap().items;
    assert!(
        matches!(&timers[..], [it] if it.to == specimen("timer") && it.handler == "note"),
        "{timers:?}"
    );
}

#[tokio::test]
async fn a_cancelled_timer_is_still_gone_after_every_keeper_is_killed() {
    let mut lab = Lab::start(3, &[]).await;
    let calls = [
        ("plan", json!(["kept", 86_400_000])),
        ("plan", json!(["dropped", 3_600_000])),
        ("call_off", json!("dropped")),
    ];
    let admin = lab.client.admin();
    let timers = async || {
        let timers = admin.timers(Cursor::default(), 10).await.unwrap().items;
        json!(Vec::from_iter(timers.iter().map(|it| &it.input)))
    };
    let mut lists = Vec::new();
    for (id, (handler, input)) in calls.iter().enumerate() {
        let call =
            Invocation::new("calendar/ann".parse().unwrap(), handler, &id.to_string(), input)
                .unwrap();
        committed::<()>(lab.client.invoke(call).await.unwrap());
        lists.push(timers().await);
    }
    assert_eq!(json!(lists), json!([["kept"], ["dropped", "kept"], ["kept"]]));

    let keepers = ["keeper-0", "keeper-1", "keeper-2"];
    keepers.iter().for_each(|keeper| lab.cluster.kill(keeper).unwrap());
    keepers.iter().for_each(|keeper| lab.cluster.restart(keeper).unwrap());
    lab.cluster.wait_until_ready().unwrap();
    assert_eq!(timers().await, json!(["kept"]));
}
