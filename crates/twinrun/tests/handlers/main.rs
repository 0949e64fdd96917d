//! What handlers can do, on a real cluster of separate processes.

mod admin;
mod another_build;
mod builds;
mod calls;
mod carried;
mod chart;
mod deployments;
mod feed;
mod indexes;
mod lab;
mod lists;
mod mistakes;
mod own_clients;
mod rollback;
mod sends;
mod takedowns;
#[path = "../api/turns.rs"]
mod turns;

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::{StreamExt, stream};
use lab::{Lab, bounces, committed, specimen};
use twinrun_client::Ended;
use twinrun_proto::Timestamp;
use twinrun_specimens::sound::Medley;

#[tokio::test]
async fn every_source_of_nondeterminism_commits_ten_thousand_times() {
    const COMMITS: u64 = 10_000;
    const ENTITIES: u64 = 50;
    const AT_ONCE: u64 = 32;
    let lab = Lab::start(6, &[]).await;
    let first_elections = lab.counter("elections").await;
    let medley = async |n: u64| {
        let in_turn = n.is_multiple_of(7);
        committed::<Medley>(lab.invoke(&(n % ENTITIES).to_string(), "medley", n, in_turn).await)
    };
    let all: Vec<_> =
        stream::iter(0..COMMITS).map(medley).buffer_unordered(AT_ONCE as usize).collect().await;

    assert!(all.iter().all(|commit| commit.attempts == 1 && commit.copies.len() == 3));
    assert_eq!(lab.counter("divergences").await, 0);
    for key in 0..ENTITIES {
        assert_eq!(lab.tally(&key.to_string(), "medley").await, COMMITS / ENTITIES);
    }
    let distinct = |of: fn(&Medley) -> String| {
        all.iter().map(|commit| of(&commit.result)).collect::<BTreeSet<_>>().len() as u64
    };
    assert_eq!(distinct(|it| it.ticket.to_string()), COMMITS);
    assert_eq!(distinct(|it| it.draw.to_string()), COMMITS);
    assert_eq!(
        (distinct(|it| it.first_task.clone()), distinct(|it| it.first_thread.clone())),
        (2, 2)
    );

    let lookups = lab.tickets.lock().unwrap().clone();
    let attempts = lookups.iter().collect::<BTreeSet<_>>().len();
    assert_eq!(lookups.len(), attempts, "an attempt looked up more than once");
    // Only a late worker or a new leader begins an invocation again.
    let abandoned = lab.counter("abandoned").await;
    let elections = lab.counter("elections").await - first_elections;
    let summary = format!("{attempts} attempts, {abandoned} abandoned, {elections} elections");
    assert!(attempts as u64 <= COMMITS + abandoned + elections * AT_ONCE, "{summary}");
    println!("{summary}");
}

#[tokio::test]
async fn timers_fire_sends_bounce_and_a_panic_ends_only_its_invocation() {
    let lab = Lab::start(6, &[]).await;

    let set = committed::<Timestamp>(lab.invoke("timer", "note_later", 1, 1500).await);
    lab.await_tally("timer", "later").await;
    let after = committed::<Timestamp>(lab.invoke("timer", "note", 2, "after").await);
    assert!(after.result - set.result >= Duration::from_millis(1500));

    assert_eq!(bounces(lab.try_invoke("giver", "offer", 1, "taker").await).len(), 1);
    lab.await_tally("giver", "specimen/taker: no thanks").await;
    assert_eq!(lab.client.get_raw(&specimen("taker")).await.unwrap(), None);

    for id in 0..20 {
        let ended = lab.invoke::<()>("nervous", "panic", id % 10, ()).await;
        assert!(matches!(&ended, Ended::Failed { message, .. } if message.contains("on purpose")));
    }
    assert_eq!(committed::<Timestamp>(lab.invoke("nervous", "note", "n", "calm").await).version, 1);
    assert_eq!(lab.tally("nervous", "never written").await, 0);
    assert_eq!(lab.counter("divergences").await, 0);
}
