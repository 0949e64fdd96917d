//! Large events in the change feed.

use std::time::Duration;

use twinrun_client::admin::FeedCursor;

use crate::lab::{Lab, committed};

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
