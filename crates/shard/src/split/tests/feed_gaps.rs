//! What a salvage does to the parent's change feed.

use twinrun_proto::Timestamp;
use twinrun_proto::commits::{FeedFilter, FeedPosition};

use super::*;
use crate::history::{FeedEnd, feed, feed_end, feed_slots, gathered::Gathered};

const SALVAGED_AT: Timestamp = Timestamp(1 << 60);

/// The parent goes back to before a commit and a split. Also gives where its feed then ended.
fn salvaged(child_has_slots: bool) -> (Shards, FeedPosition) {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    shards.rigs.iter_mut().for_each(|rig| rig.version = Version::FEED_GAPS);
    assert!(shards.commit(PARENT, &moves, "kept", vec![]));
    let (head, rows) = (*shards.rig(PARENT).state.head(), shards.rig(PARENT).store.rows());
    assert!(shards.commit(PARENT, &moves, "lost", vec![]));
    shards.begin();
    shards.deliver_but(None);
    if child_has_slots {
        shards.finish();
    }

    let parent = shards.rig(PARENT);
    *parent = Rig::holding(PARENT, SHAPE, head, &rows);
    (parent.version, parent.now) = (Version::FEED_GAPS, SALVAGED_AT);
    let end = feed_end(&mut parent.state.tables).unwrap();
    for shard in [PARENT, OTHER, CHILD] {
        shards.apply(shard, Item::Sending(Sending::Epoch(Epoch(8))));
    }
    let routes = SlotMap::unsplit(SHAPE.shards).with_split(Some(SPLIT));
    assert!(shards.step(Step::Salvage(SalvageStep::Begin(Sealed::new(routes.clone())))));
    let slots = |it: &mut Shards| feed_slots(&mut it.rig(PARENT).state.tables).unwrap();
    assert_eq!(
        slots(&mut shards),
        Some(SlotRange::whole(PARENT)),
        "readers would go on to the child"
    );
    shards.end_salvage();
    assert_eq!(slots(&mut shards), routes.range_of(PARENT));
    (shards, end)
}

fn reaches_end(shards: &mut Shards, mut from: FeedPosition, since: Timestamp) -> bool {
    let filter = FeedFilter { entity_type: Some("account".into()), since, part: None };
    let tables = &mut shards.rig(PARENT).state.tables;
    loop {
        match feed::scan(tables, PARENT, from, (&filter, &[]), &mut Gathered::with_room(9)).unwrap()
        {
            Some((next, false)) => from = next,
            stop => return stop.is_some(),
        }
    }
}

#[test]
fn a_gap_stops_the_readers_from_before_it_and_no_later_one() {
    let (mut shards, old_end) = salvaged(true);
    for from in [FeedPosition::START, old_end] {
        assert!(!reaches_end(&mut shards, from, Timestamp(0)));
        assert!(reaches_end(&mut shards, from, Timestamp(SALVAGED_AT.0 + 1)));
    }

    let mut export = FeedEnd::new(PARENT);
    shards.rig(PARENT).store.rows().iter().for_each(|row| export.note(row).unwrap());
    let (cut, mark) = export.found();
    assert!(shards.commit(PARENT, &entity_of(PARENT), "later", vec![]));
    assert_eq!(feed::mark(&mut shards.rig(PARENT).state.tables, PARENT, cut).unwrap(), mark);
    assert!(reaches_end(&mut shards, cut, Timestamp(0)));
}

#[test]
fn a_child_that_had_no_slots_leaves_no_gap() {
    let (mut shards, old_end) = salvaged(false);
    assert!(reaches_end(&mut shards, old_end, Timestamp(0)));
}
