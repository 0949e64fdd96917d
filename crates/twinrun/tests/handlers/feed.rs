//! Large events in the change feed, and in an entity's history.

use std::time::Duration;

use futures_util::future::join_all;
use twinrun_client::admin::{FeedCursor, Order, Selection};
use twinrun_proto::view::Role;

use crate::lab::{Lab, committed, specimen};

#[tokio::test]
async fn a_page_of_the_feed_does_not_grow_with_the_number_of_shards() {
    const EVENT_BYTES: usize = 250_000;
    let lab = Lab::start(6, &[]).await;
    let mut unread: Vec<_> = (0..40).map(|nth| format!("specimen/{nth}")).collect();
    for nth in 0..unread.len() {
        committed::<()>(lab.invoke(&nth.to_string(), "proclaim", 1, EVENT_BYTES).await);
    }
    let (mut cursor, mut has_more) = (FeedCursor::default(), true);
    while has_more {
        let page = lab.client.admin().changes(cursor, 1000, Duration::ZERO).await.unwrap();
        let bytes: usize = page.commits.iter().map(|it| it.events.get().len()).sum();
        assert!(bytes <= (1 << 20) + EVENT_BYTES, "a page has {bytes} bytes of events");
        for commit in page.commits {
            unread.remove(unread.iter().position(|it| **it == *commit.entity).expect("only once"));
        }
        (cursor, has_more) = (page.next, page.more);
    }
    assert_eq!(unread, [""; 0]);
}

#[tokio::test]
async fn one_large_commit_does_not_make_a_history_ask_for_each_later_one() {
    const SMALL: usize = 900;
    let (lab, entity) = (Lab::start(6, &[]).await, specimen("ann"));
    let proclaim =
        async |nth, bytes| committed::<()>(lab.invoke("ann", "proclaim", nth, bytes).await);
    proclaim(0, 1).await;
    proclaim(1, 140_000).await;
    join_all((2..2 + SMALL).map(|nth| proclaim(nth, 1))).await;

    // Each question about the past is an entry in the shard's log.
    let (admin, view) = (lab.client.admin(), lab.client.view());
    let entries = async || {
        let keepers = view.with_role(Role::Keeper).map(|(keeper, _)| admin.lanes_of(keeper));
        let replicas = join_all(keepers).await.into_iter().flatten().flat_map(|lane| lane.shards);
        replicas.filter(|it| it.shard == view.shard_of(&entity)).map(|it| it.agreed).max().unwrap()
    };
    let (before, mut versions, mut cursor) = (entries().await, Vec::new(), None);
    let oldest_first = Selection { order: Some(Order::OldestFirst), ..Selection::default() };
    while versions.is_empty() || cursor.is_some() {
        let page = admin.history(&entity, (cursor, oldest_first), 1000).await.unwrap();
        versions.extend(page.commits.iter().map(|it| it.version as usize));
        cursor = page.next;
    }
    assert_eq!(versions, Vec::from_iter(1..=2 + SMALL));
    let asked = entries().await.saturating_sub(before);
    assert!(asked < SMALL as u64 / 2, "{asked} questions");
}
