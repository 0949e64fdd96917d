//! Forks, their handover, and their salvage.

use super::*;

#[test]
fn each_row_ends_with_one_owner_whenever_it_was_written() {
    let (mut shards, stays, moves) = (Shards::new(), entity_of(PARENT), entity_of(CHILD));
    let write = |shards: &mut Shards, key| {
        for entity in [&stays, &moves] {
            let timer = send(entity, 0, Some(Duration::from_secs(1)));
            assert!(shards.commit(PARENT, entity, key, vec![timer]));
        }
    };
    write(&mut shards, "before");
    let fork = shards.fork();
    write(&mut shards, "meanwhile");
    assert!(shards.report(&[Some(fork), None, Some(fork)]) && shards.step(Step::Reroute));
    shards.deliver_but(None);
    assert_eq!([shards.timers(PARENT), shards.timers(CHILD)], [4, 0]);
    assert!(!shards.commit(CHILD, &moves, "early", vec![]));

    shards.finish();
    assert_eq!([shards.timers(PARENT), shards.timers(CHILD)], [2, 2]);
    assert!(!shards.commit(PARENT, &moves, "late", vec![]));
    assert!(!shards.commit(CHILD, &moves, "meanwhile", vec![]), "its ID is used");
    assert!(shards.commit(CHILD, &moves, "after", vec![]));
    assert_eq!(shards.rig(CHILD).record(&moves).unwrap().version, 3);

    for (shard, own, other) in [(PARENT, &stays, &moves), (CHILD, &moves, &stays)] {
        let reports = [1, 2].map(|node| shards.shed_report(shard, node));
        assert!(shards.commit(shard, own, "between the sum and the step", vec![]));
        // The rig checks that the rows which are left add up. A repeat must not subtract again.
        assert!(shards.shed(shard, reports) && shards.shed(shard, reports));
        assert!(
            shards.rig(shard).record(other).is_none() && !shards.has_id(shard, other, "before")
        );
        assert!(shards.has_id(shard, own, "before") && shards.timers(shard) == 2);
    }
}

#[test]
fn the_other_half_is_added_up_only_once_the_parent_has_drained() {
    let mut shards = Shards::new();
    shards.begin();
    shards.deliver_but(None);
    assert!(shards.apply(PARENT, Item::Sending(Sending::Probe(OTHER))));
    assert!(shards.step(Step::Release));
    let tables = &mut shards.rig(PARENT).state.tables;
    let surplus = tables.surplus().unwrap();
    assert_eq!((surplus.is_some(), tables.settled_surplus()), (true, Ok(None)));
    shards.deliver_but(None);
    assert_eq!(shards.rig(PARENT).state.tables.settled_surplus(), Ok(surplus));
}

#[test]
fn rows_are_shed_only_by_a_sum_that_two_replicas_have_found() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    assert!(shards.commit(PARENT, &moves, "key", vec![]));
    shards.begin();
    shards.finish();
    let [one, other] = [1, 2].map(|node| shards.shed_report(PARENT, node));
    assert!(!shards.shed(PARENT, [one, one]));
    assert!(!shards.shed(PARENT, [ShedReport { sum: Sum(1), ..one }, other]));

    let owned = SlotRange { last: 0, ..one.surplus.owned };
    let too_much = |it: ShedReport| ShedReport { surplus: Surplus { owned, ..it.surplus }, ..it };
    assert!(shards.shed(PARENT, [one, other].map(too_much)));
    assert_eq!(shards.rig(PARENT).state.tables.surplus(), Ok(Some(one.surplus)));
}

#[test]
fn a_child_starts_only_once_two_replicas_have_saved_the_latest_fork() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    let earlier = shards.fork();
    assert!(shards.commit(PARENT, &moves, "between the forks", vec![]));
    let latest = shards.fork();
    for forks in [[Some(latest), None], [Some(latest), Some(earlier)], [Some(earlier); 2]] {
        assert!(!shards.report(&forks), "{forks:?}");
    }
    assert!(shards.report(&[Some(latest); 2]));

    // Neither comes in time now, and the rig would take a second charter for a second child.
    assert!(shards.step(Step::Fork(Sealed::new(ForkOrder { split: SPLIT, view_version: 2 }))));
    assert!(shards.report(&[Some(latest); 3]) && shards.fork.is_none());
    assert!(shards.step(Step::Reroute));
    shards.finish();
    assert!(shards.owns(CHILD, &moves) && shards.has_id(CHILD, &moves, "between the forks"));
}

#[test]
fn a_cancelled_split_leaves_nothing_on_the_stream_for_a_later_child() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    let fork = shards.fork();
    assert!(shards.commit(PARENT, &moves, "queued for the child", vec![]));
    let batches = |it: &mut Shards| it.rig(PARENT).state.tables.all::<BatchKey>().unwrap().count();
    assert_eq!(batches(&mut shards), 1);
    shards.cancel(1);
    assert_eq!(
        (shards.rig(PARENT).state.tables.get(&SplittingKey).unwrap(), batches(&mut shards)),
        (None, 0)
    );
    assert!(!shards.report(&[Some(fork); 3]));
}

#[test]
fn a_cancellation_does_nothing_once_the_child_has_its_charter_or_to_a_later_attempt() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    shards.cancel(0);
    let fork = shards.fork();
    shards.cancel(0);
    assert!(shards.report(&[Some(fork); 2]));
    shards.cancel(1);
    assert!(shards.step(Step::Reroute));
    shards.finish();
    assert!(shards.owns(CHILD, &moves));
}

#[test]
fn a_timer_that_has_moved_is_cancelled_in_its_new_shard() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    shards.rigs.iter_mut().for_each(|rig| rig.version = Version::CANCELLABLE_TIMERS);
    let timer = send(&moves, 0, Some(Duration::from_secs(1)));
    assert!(shards.commit(PARENT, &moves, "set", vec![timer; 2]));
    shards.begin();
    shards.finish();
    let first = TimerId::new(request(&moves, "set").subject.seal, 0);
    assert!(shards.commit(CHILD, &moves, "cancel", vec![first.cancellation(moves.clone())]));
    assert_eq!([shards.timers(PARENT), shards.timers(CHILD)], [0, 1]);
}

#[test]
fn the_parent_keeps_its_slots_until_it_has_every_send_that_was_addressed_to_it() {
    let (mut shards, sender, moves) = (Shards::new(), entity_of(OTHER), entity_of(CHILD));
    assert!(shards.commit(OTHER, &sender, "first", vec![send(&moves, 1, None)]));
    shards.begin();
    shards.deliver_but(Some((OTHER, PARENT)));
    assert!(shards.commit(OTHER, &sender, "second", vec![send(&moves, 2, None)]));
    shards.deliver_but(Some((OTHER, PARENT)));
    assert!(!shards.step(Step::Release));

    shards.finish();
    assert_eq!([shards.queued(PARENT), shards.queued(CHILD)], [vec![], vec![1, 2]]);
}

#[test]
fn the_child_adopts_its_slots_only_once_their_earlier_sends_have_been_taken() {
    let (mut shards, receiver, moves) = (Shards::new(), entity_of(OTHER), entity_of(CHILD));
    shards.begin();
    shards.deliver_but(None);
    assert!(shards.commit(PARENT, &moves, "first", vec![send(&receiver, 1, None)]));
    assert!(shards.step(Step::Release));
    shards.deliver_but(Some((PARENT, OTHER)));
    assert!(!shards.owns(PARENT, &moves) && !shards.owns(CHILD, &moves));

    shards.deliver_but(None);
    assert!(shards.commit(CHILD, &moves, "second", vec![send(&receiver, 2, None)]));
    shards.deliver_but(None);
    assert_eq!(shards.queued(OTHER), [1, 2]);
}

/// The parent is as it would be after losing the commits of a handover that others have heard of.
#[test]
fn a_parent_does_not_vouch_for_a_send_that_went_to_its_child() {
    let (mut shards, to) = (Shards::new(), entity_of(CHILD));
    shards.rig(PARENT).version = Version::RELEASE_0_4;
    let id = StreamId { from: OTHER, to: CHILD, epoch: Epoch(7) }.at(0);
    let send = Box::new(TrackedSend { id, from: entity_of(OTHER), to });
    let applied = shards.rig(PARENT).apply(vec![Item::Receiving(Receiving::Report(send))]);
    assert!(!applied.statements.iter().any(|it| matches!(it, AnyStatement::Report(_))));
}

#[test]
fn a_split_logs_as_much_for_a_large_shard_as_for_a_small_one() {
    let logged = [1, 500].map(|keys| {
        let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
        (0..keys).for_each(|key| assert!(shards.commit(PARENT, &moves, &key.to_string(), vec![])));
        shards.logged_bytes = 0;
        shards.begin();
        shards.finish();
        for shard in [PARENT, CHILD] {
            let reports = [1, 2].map(|node| shards.shed_report(shard, node));
            assert!(shards.shed(shard, reports));
        }
        assert!(shards.has_id(CHILD, &moves, "0"));
        shards.logged_bytes
    });
    // Only the open page of the history differs, and that has 2 KiB at most.
    assert!(logged[1] < logged[0] + 2048, "{logged:?}");
}

#[test]
fn a_child_that_loses_commits_during_the_handover_still_gets_its_slots() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    assert!(shards.commit(PARENT, &moves, "key", vec![]));
    shards.begin();
    shards.deliver_but(None);
    *shards.rig(CHILD) = Rig::of(CHILD, SHAPE);
    shards.finish();
    assert!(!shards.owns(CHILD, &moves), "it would deny that its entities exist");

    let routes = shards.rig(PARENT).state.tables.layout().unwrap().routes.clone();
    assert!(shards.step(Step::Salvage(SalvageStep::Begin(Sealed::new(routes)))));
    shards.end_salvage();
    assert!(shards.owns(CHILD, &moves) && shards.has_id(CHILD, &moves, "key"));
}

#[test]
fn a_salvage_keeps_a_send_that_the_parent_forwards_meanwhile() {
    let (mut shards, from, to) = (Shards::new(), entity_of(OTHER), entity_of(CHILD));
    shards.rigs.iter_mut().for_each(|rig| rig.version = Version::FORKED_SPLITS);
    let (fork, mut routes) = (shards.fork(), SlotMap::unsplit(SHAPE.shards));
    assert!(shards.report(&[Some(fork); 2]));
    routes.split(PARENT, OFFSET);
    assert!(shards.step(Step::Salvage(SalvageStep::Begin(Sealed::new(routes)))));
    assert!(shards.commit(OTHER, &from, "key", vec![send(&to, 1, None)]));
    shards.deliver_but(None);
    shards.end_salvage();
    assert_eq!(shards.queued(CHILD), [1]);
}

#[test]
fn a_salvaged_child_keeps_no_key_of_a_commit_that_its_parent_has_lost() {
    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    assert!(shards.commit(PARENT, &moves, "kept", vec![]));
    let (head, rows) = (*shards.rig(PARENT).state.head(), shards.rig(PARENT).store.rows());
    assert!(shards.commit(PARENT, &moves, "lost", vec![]));
    let fork = shards.fork();
    assert!(shards.report(&[Some(fork); 2]));
    shards.deliver_but(None);

    *shards.rig(PARENT) = Rig::holding(PARENT, SHAPE, head, &rows);
    shards.apply(PARENT, Item::Sending(Sending::Epoch(Epoch(8))));
    let routes = SlotMap::unsplit(SHAPE.shards).with_split(Some(SPLIT));
    assert!(shards.step(Step::Salvage(SalvageStep::Begin(Sealed::new(routes)))));
    shards.end_salvage();
    assert_eq!(shards.rig(CHILD).record(&moves).unwrap().version, 1);
    assert_eq!(["kept", "lost"].map(|key| shards.has_id(CHILD, &moves, key)), [true, false]);
}

#[test]
fn both_halves_drop_dated_keys_and_the_child_refuses_what_its_parent_dropped() {
    use twinrun_proto::Timestamp;
    use twinrun_proto::time::{Date, WitnessedTime};

    let (mut shards, moves) = (Shards::new(), entity_of(CHILD));
    shards.rigs.iter_mut().for_each(|rig| rig.version = Version::DATED_KEYS);
    let day = |number: u32| Timestamp::default() + number * Duration::from_secs(24 * 3600);
    let key = |number| twinrun_proto::dated::dated_key(day(number), 0);
    let expire_before = |number| {
        let (floor, time) = (Date::of(day(number)), WitnessedTime::agreed(day(9)));
        Item::Keys(crate::entry::KeyStep::Expire { floor, time })
    };
    assert!(shards.commit(PARENT, &moves, &key(3), vec![]));
    shards.begin();
    assert!(shards.commit(PARENT, &moves, &key(4), vec![]));
    assert!(shards.apply(PARENT, expire_before(2)));
    shards.finish();
    assert!([1, 3, 4].iter().all(|day| !shards.commit(CHILD, &moves, &key(*day), vec![])));
    for shard in [PARENT, CHILD] {
        // The rig checks that no row is taken out of the sum twice.
        let reports = [1, 2].map(|node| shards.shed_report(shard, node));
        assert!(shards.apply(shard, expire_before(4)) && shards.shed(shard, reports));
        assert!(shards.apply(shard, expire_before(5)));
        assert_eq!(
            shards.rig(shard).state.tables.all::<crate::rows::BucketKey>().unwrap().count(),
            0
        );
    }
}
