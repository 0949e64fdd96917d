//! Splits whose child was founded empty.

use super::*;

#[test]
fn each_row_of_a_copy_ends_with_one_owner_whenever_it_was_written() {
    let (mut shards, stays, moves) = (Shards::new(), entity_of(PARENT), entity_of(CHILD));
    let write = |shards: &mut Shards, key| {
        for entity in [&stays, &moves] {
            let timer = send(entity, 0, Some(Duration::from_secs(1)));
            assert!(shards.commit(PARENT, entity, key, vec![timer]));
        }
    };
    write(&mut shards, "before");
    shards.begin_copy();
    assert!(shards.list(|_| false));
    write(&mut shards, "meanwhile");
    shards.deliver_but(None);
    assert_eq!([shards.timers(PARENT), shards.timers(CHILD)], [4, 0]);
    assert!(!shards.commit(CHILD, &moves, "early", vec![]));

    shards.finish();
    assert_eq!([shards.timers(PARENT), shards.timers(CHILD)], [2, 2]);
    assert!(!shards.commit(PARENT, &moves, "late", vec![]));
    assert!(!shards.commit(CHILD, &moves, "meanwhile", vec![]), "its ID is used");
    assert!(shards.commit(CHILD, &moves, "after", vec![]));
    assert_eq!(shards.rig(CHILD).record(&moves).unwrap().version, 3);
    assert!(shards.rig(CHILD).record(&stays).is_none() && !shards.has_id(CHILD, &stays, "before"));

    // Even a leader that names every row prunes only those that have moved.
    let rows = shards.rig(PARENT).store.rows().into_iter().map(|row| (row.table, row.key));
    assert!(shards.step(Step::Prune(rows.collect())));
    assert!(
        shards.rig(PARENT).record(&moves).is_none() && !shards.has_id(PARENT, &moves, "before")
    );
    assert!(shards.has_id(PARENT, &stays, "before") && shards.timers(PARENT) == 2);
}

#[test]
fn a_list_that_omits_a_row_is_void() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    assert!(shards.commit(PARENT, &moves, "key", vec![]));
    shards.begin_copy();
    assert!(!shards.list(|row| row.table == Table::State));
    assert!(shards.list(|_| false));
}

#[test]
fn a_split_that_release_0_2_began_goes_on_without_a_claim() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    assert!(shards.commit(PARENT, &moves, "key", vec![]));
    let split = Split { parent: PARENT, child: CHILD, offset: OFFSET };
    assert!(shards.step(Step::Begin(Sealed::new(split))) && shards.list(|_| false));
    shards.finish();
    assert!(shards.owns(CHILD, &moves) && shards.has_id(CHILD, &moves, "key"));
}

#[test]
fn a_cancelled_split_leaves_nothing_in_the_child_for_the_next_parent() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    shards.begin_copy();
    let timer = send(&moves, 0, Some(Duration::from_secs(1)));
    assert!(shards.commit(PARENT, &moves, "copied", vec![timer]));
    shards.cancel(1);
    assert!(matches!(shards.phase(), Phase::Cancelling { .. }) && !shards.list(|_| false));
    shards.deliver_but(None);
    assert_eq!(shards.phase(), Phase::Adopted);
    assert!(shards.rig(CHILD).record(&moves).is_some());
    assert!(shards.commit(PARENT, &moves, "later", vec![]));

    shards.claim(OTHER, 3);
    shards.deliver_but(None);
    assert!(!shards.list_on(CHILD, |row| row.table == Table::State), "a row is left");
    shards.clear_child();
    let home = |row: &Row| Home::of(row.table, &row.key, Some(&row.value), SHAPE.shards).unwrap();
    assert!(shards.rig(CHILD).store.rows().iter().all(|row| home(row) == Home::Shard));
    assert!(shards.list_on(OTHER, |_| false));
}

#[test]
fn a_cancellation_does_nothing_once_the_handover_has_begun_or_to_a_later_attempt() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    shards.cancel(0);
    shards.begin_copy();
    shards.cancel(0);
    assert!(shards.list(|_| false));
    shards.cancel(1);
    shards.finish();
    assert!(shards.owns(CHILD, &moves));
}

#[test]
fn the_answer_to_an_earlier_claim_does_not_start_the_copy() {
    let mut shards = Shards::new();
    shards.claim(PARENT, 1);
    shards.deliver_but(None);
    assert!(shards.list_on(CHILD, |_| false));
    shards.claim(PARENT, 2);
    shards.deliver_but(None);
    assert!(!shards.list(|_| false), "the child would delete these rows");
    shards.clear_child();
    assert!(shards.list(|_| false));
}
