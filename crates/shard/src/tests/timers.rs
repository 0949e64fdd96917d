//! An entity's own timers, which it may cancel before or after they fire.

use std::time::Duration;

use twinrun_proto::admin::SendAction;
use twinrun_proto::deletion::{HANDLER, NO_STATE, TOMBSTONE};
use twinrun_proto::disk::{Row, Table};
use twinrun_proto::outcome::{Commit, Ending, Outgoing};
use twinrun_proto::request::{Record, Subject};
use twinrun_proto::slots::SlotRange;
use twinrun_proto::stream::Epoch;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::timer::TimerId;
use twinrun_proto::version::Version;
use twinrun_proto::{ShardId, codec};

use super::sends::{accept, batch_in, credit, order, pay_inline, prove};
use crate::entry::Item;
use crate::rig::{Rig, SHAPE, SHARD, account, attestors, request, turn};
use crate::rows::{BookKey, Key, LiveTimerKey, QueuedKey, TimerKey};
use crate::sends::{Receiving, Sending};
use crate::split::{Phase, Splitting, SplittingKey};

/// Ann sets two timers under this version, and the cluster is then upgraded.
fn start(version: Version) -> (Rig, [TimerId; 2]) {
    let mut rig = Rig::new();
    rig.version = version;
    rig.apply(vec![Item::Sending(Sending::Epoch(Epoch(1)))]);
    let (handler, body, delay) = ("ring".into(), "1".into(), Some(Duration::ZERO));
    let timer = Outgoing { to: account("ann"), handler, body, delay, bounce: None };
    let seal = commit(&mut rig, "ann", "set", vec![timer; 2]).seal;
    rig.version = Version::CANCELLABLE_TIMERS;
    (rig, [0, 1].map(|place| TimerId::new(seal, place)))
}

pub(super) fn commit(rig: &mut Rig, name: &str, key: &str, sends: Vec<Outgoing>) -> Subject {
    let subject = request(&account(name), key).subject;
    let commit = Ending::Commit(Commit { sends, ..rig.commit(&subject.entity) });
    let turn = rig.turn(&subject, commit);
    assert_eq!(rig.apply(vec![turn]).voided, 0);
    subject
}

pub(super) fn cancel(rig: &mut Rig, name: &str, timer: TimerId) {
    commit(rig, name, &timer.to_string(), vec![timer.cancellation(account(name))]);
}

/// Fires all timers, and queues their sends.
pub(super) fn fire(rig: &mut Rig) -> Vec<Subject> {
    let timers = rig.state.tables.all::<TimerKey>().unwrap().map(|timer| timer.key).collect();
    let fire = Item::Fire { timers, time: WitnessedTime::agreed(rig.now) };
    let batch = batch_in(rig.apply(vec![fire]).statements);
    rig.apply(vec![accept(prove(batch.clone()))]);
    batch.sends().flatten().map(|(id, send)| send.into_request(id).subject).collect()
}

/// Gives how many items were void, and by how much Ann's version rose.
pub(super) fn ring(rig: &mut Rig, timer: &Subject) -> (u64, u64) {
    let (before, turn) = (rig.record(&timer.entity).unwrap().version, credit(rig, timer));
    (rig.apply(vec![turn]).voided, rig.record(&timer.entity).unwrap().version - before)
}

/// How many timers wait, how many can be cancelled, and how many are queued.
fn rows(rig: &mut Rig) -> [usize; 3] {
    let tables = &mut rig.state.tables;
    [
        tables.all::<TimerKey>().unwrap().count(),
        tables.all::<LiveTimerKey>().unwrap().count(),
        tables.all::<QueuedKey>().unwrap().count(),
    ]
}

#[test]
fn a_timer_leaves_the_store_in_the_commit_of_its_own_entity_that_cancels_it() {
    let (mut rig, [first, second]) = start(Version::CANCELLABLE_TIMERS);
    for (name, timer, left) in [("bob", first, 2), ("ann", first, 1), ("ann", second, 0)] {
        cancel(&mut rig, name, timer);
        assert_eq!(rows(&mut rig), [left, left, 0]);
    }
}

#[test]
fn a_timer_that_is_cancelled_after_it_has_fired_does_not_commit() {
    let (mut rig, [first, _]) = start(Version::CANCELLABLE_TIMERS);
    let fired = fire(&mut rig);
    cancel(&mut rig, "ann", first);
    assert_eq!([ring(&mut rig, &fired[0]), ring(&mut rig, &fired[1])], [(0, 0), (0, 1)]);
    assert_eq!(rows(&mut rig), [0; 3]);
}

#[test]
fn a_cancelled_timer_that_no_build_can_run_ends_and_is_not_parked() {
    let (mut rig, [first, _]) = start(Version::CANCELLABLE_TIMERS);
    let fired = fire(&mut rig);
    cancel(&mut rig, "ann", first);
    let park =
        |it: &Subject| Receiving::Park { send: it.send_id().unwrap(), reason: String::new() };
    rig.apply(fired.iter().map(park).map(Item::Receiving).collect());
    assert_eq!(rows(&mut rig), [0, 1, 1]);
}

#[test]
fn a_timer_that_is_parked_after_an_inline_effect_ends_as_it_is_cancelled() {
    let (mut rig, [first, _]) = start(Version::CANCELLABLE_TIMERS);
    rig.version = Version::CANCELLED_PARKED_TIMERS;
    let fired = fire(&mut rig);
    let queued = rig.state.tables.get(&QueuedKey(fired[0].send_id().unwrap())).unwrap().unwrap();
    let resumed = pay_inline(&mut rig, queued.send.into_request(queued.id));
    let turns = vec![turn(&fired[0], resumed, Ending::Decline { reason: "no".into() })];
    let batch = batch_in(rig.apply(vec![Item::Turns { attestors: attestors(), turns }]).statements);
    assert_eq!(rows(&mut rig), [0, 2, 2]);

    // The effect's repair cancels it.
    rig.apply(vec![accept(prove(batch.clone()))]);
    let (id, repair) = batch.sends().next().unwrap().unwrap();
    let sends = vec![first.cancellation(account("ann"))];
    let commit = Ending::Commit(Commit { sends, ..rig.commit(&account("ann")) });
    let repair = rig.turn(&repair.into_request(id).subject, commit);
    assert_eq!(rig.apply(vec![repair]).voided, 0);
    assert_eq!(rows(&mut rig), [0, 1, 1]);
}

#[test]
fn timers_of_any_release_commit_only_in_the_order_in_which_they_fired() {
    for version in [Version::RELEASE_0_3, Version::RELEASE_0_4, Version::CANCELLABLE_TIMERS] {
        let (mut rig, _) = start(version);
        let fired = fire(&mut rig);
        let rung = [1, 0, 1].map(|nth| ring(&mut rig, &fired[nth]));
        assert_eq!((rung, rows(&mut rig)), ([(1, 0), (0, 1), (0, 1)], [0; 3]), "{version}");
    }
}

#[test]
fn an_export_has_the_rows_of_a_fired_timer_only_until_it_is_cancelled() {
    let (mut rig, timers) = start(Version::CANCELLABLE_TIMERS);
    // Their sends are then both in the queue and in a batch that has no receipt.
    fire(&mut rig);
    for (timer, left) in timers.into_iter().zip([1, 0]) {
        cancel(&mut rig, "ann", timer);
        let mut scan = rig.state.tables.scan_types(&["account".into()]);
        let rows = Vec::from_iter(std::iter::from_fn(|| scan.next(usize::MAX).unwrap()).flatten());
        let count = |prefix| rows.iter().filter(|row| row.key.first() == Some(&prefix)).count();
        assert_eq!([LiveTimerKey::PREFIX, QueuedKey::PREFIX].map(count), [left; 2]);
    }
}

/// The rows of fired timers then move to the opening, and those that have yet to fire must not go missing.
#[test]
fn an_export_has_each_timer_once_while_a_split_reroutes_sends() {
    let (mut rig, _) = start(Version::CANCELLABLE_TIMERS);
    let (child, moving) = (ShardId(1), SlotRange::whole(SHARD));
    let splitting =
        Splitting { child, moving, phase: Phase::Rerouting { awaited: Default::default() } };
    fire(&mut rig);
    let (handler, body, delay) = ("ring".into(), "2".into(), Some(Duration::from_secs(3600)));
    let later = Outgoing { to: account("ann"), handler, body, delay, bounce: None };
    commit(&mut rig, "ann", "set again", vec![later; 3]);
    let (key, value) = (SplittingKey.raw().to_vec().into(), codec::encode(&splitting));
    let (mut head, added) = (*rig.state.head(), vec![Row { table: Table::Metadata, key, value }]);
    head.sum.add_rows(&added);
    let mut rig = Rig::holding(SHARD, SHAPE, head, &[rig.store.rows(), added].concat());

    let mut scan = rig.state.tables.scan_types(&["account".into()]);
    let rows = Vec::from_iter(std::iter::from_fn(|| scan.next(usize::MAX).unwrap()).flatten());
    let count = |prefix| rows.iter().filter(|row| row.key.first() == Some(&prefix)).count();
    assert_eq!([QueuedKey::PREFIX, TimerKey::PREFIX].map(count), [2, 3]);
}

/// Only such a send runs on a deleted entity.
#[test]
fn a_timer_that_was_set_with_no_id_fires_as_its_entitys_own() {
    let (mut rig, _) = start(Version::RELEASE_0_4);
    rig.version = Version::RELEASE_0_6;
    for timer in fire(&mut rig) {
        assert!(matches!(timer.purpose(), Some(twinrun_proto::request::Purpose::Timer(_))));
        assert_eq!(ring(&mut rig, &timer), (0, 1));
    }
    assert_eq!(rows(&mut rig), [0; 3]);
}

/// Deletes Ann, parks these sends of hers and retries them. Gives how many are her timers afterwards,
/// which a deleted entity runs.
fn retry_after_deletion(rig: &mut Rig, sends: &[Subject]) -> usize {
    let ann = account("ann");
    let version = rig.record(&ann).unwrap().version + 1;
    let record = Record::new(&ann, version, TOMBSTONE, rig.now, NO_STATE.into());
    let deletion = Ending::Commit(Commit { record, handler: HANDLER.into(), ..rig.commit(&ann) });
    let deletion = rig.turn(&request(&ann, "delete").subject, deletion);
    assert_eq!(rig.apply(vec![deletion]).voided, 0);
    for send in sends.iter().map(|it| it.send_id().unwrap()) {
        let park = Item::Receiving(Receiving::Park { send, reason: "it is deleted".into() });
        assert_eq!(rig.apply(vec![park]).voided, 0);
        assert_eq!(rig.apply(vec![order(send, SendAction::Retry, "")]).voided, 0);
    }
    rows(rig)[1]
}

#[test]
fn a_retry_makes_no_timer_of_a_deleted_entitys_send_to_itself() {
    let ((mut rig, [_, second]), ann) = (start(Version::RELEASE_0_6), account("ann"));
    rig.version = Version::RELEASE_0_6;
    cancel(&mut rig, "ann", second);
    // A timer's handler makes it, as the sends of a client's call are direct.
    let [timer] = fire(&mut rig).try_into().unwrap();
    let (handler, body) = ("pay".into(), "1".into());
    let sends = vec![Outgoing { to: ann.clone(), handler, body, delay: None, bounce: None }];
    let turn = Ending::Commit(Commit { sends, ..rig.commit(&ann) });
    let turn = rig.turn(&timer, turn);
    let batch = batch_in(rig.apply(vec![turn]).statements);
    rig.apply(vec![accept(prove(batch.clone()))]);
    let sent = batch.sends().flatten().map(|(id, send)| send.into_request(id).subject);
    assert_eq!(retry_after_deletion(&mut rig, &Vec::from_iter(sent)), 0);
}

#[test]
#[should_panic(expected = "the timers stay plain sends")]
fn known_issue_a_retry_runs_a_timer_that_had_fired_with_no_id_on_its_deleted_entity() {
    let (mut rig, _) = start(Version::RELEASE_0_4);
    let fired = fire(&mut rig);
    rig.version = Version::RELEASE_0_6;
    assert_eq!(retry_after_deletion(&mut rig, &fired), 2, "the timers stay plain sends");
}
