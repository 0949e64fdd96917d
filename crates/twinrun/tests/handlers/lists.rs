//! Operators' lists, where they meet atomic calls and splits.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use serde_json::json;
use twinrun_client::admin::{Cursor, Listing, PAGE_ITEMS, ServiceEdit};
use twinrun_proto::admin::EffectState;
use twinrun_proto::{ShardId, Timestamp};

use crate::lab::{Lab, committed, specimen};

#[tokio::test]
async fn a_callees_effect_is_listed_as_soon_as_its_call_is_confirmed() {
    let lab = Lab::start(6, &[]).await;
    let admin = lab.client.admin();
    admin.set_service("bank", ServiceEdit::pause(true)).await.unwrap();
    let slow = json!({"node": "keepers", "kind": "slow_disk", "ms": 10, "rate": 0.5});
    admin.inject(&serde_json::from_value(slow).unwrap()).await.unwrap();
    for nth in 1..=40 {
        let input = json!([[nth.to_string(), "everything"]]);
        committed::<()>(lab.invoke("ann", "give", nth, input).await);
        let pending = Listing::gather(|at| admin.effects(EffectState::Pending, at, PAGE_ITEMS));
        assert_eq!(pending.await.unwrap().len(), nth);
    }
}

#[tokio::test]
async fn a_list_has_each_timer_once_although_shards_split_between_its_pages() {
    let lab = Lab::start(6, &[]).await;
    let (admin, view) = (lab.client.admin(), lab.client.view());
    let keys = (0..).map(|nth: u32| nth.to_string());
    let keys = Vec::from_iter(keys.filter(|it| view.shard_of(&specimen(it)).0 < 2).take(80));
    let set = async |key: &String| {
        committed::<Timestamp>(lab.invoke(key, "note_later", 1, 86_400_000).await)
    };
    join_all(keys.iter().map(set)).await;

    // These split the shard that is being read, twice, its unread child, and one that is yet to come.
    let child = view.slots.count();
    let mut splits = [(0, 32768), (child, 49152), (0, 16384), (1, 32768)].into_iter();
    let (mut listed, mut next) = (BTreeSet::new(), Some(Cursor::default()));
    while let Some(cursor) = next {
        let page = admin.timers(cursor.to_string().parse().unwrap(), 5).await.unwrap();
        for timer in page.items {
            assert!(listed.insert(timer.from.key().to_owned()), "{} is listed twice", timer.from);
        }
        next = page.next;
        if let Some((shard, offset)) = splits.next() {
            let slot = admin.split(ShardId(shard), offset).await.unwrap();
            admin.await_split(ShardId(shard), slot).await.unwrap();
        }
    }
    assert_eq!(listed, BTreeSet::from_iter(keys));
}
