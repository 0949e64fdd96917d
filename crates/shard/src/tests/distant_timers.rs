//! Timers that wait on the disk.

use std::time::Duration;

use bytes::Bytes;
use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::disk::{LogId, Store, TERMS_PER_RECOVERY, Table};
use twinrun_proto::lists::{List, ListAsk};
use twinrun_proto::outcome::{Commit, Ending, Outgoing};
use twinrun_proto::stream::Epoch;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::timer::TimerId;
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, Moment, Name, Seal, Timestamp};

use super::timers::{cancel, commit, fire, ring};
use crate::Applied;
use crate::deletion::Search;
use crate::entry::{DistantStep, Entry, Item, ListQuestion};
use crate::rig::{Rig, account, request};
use crate::rows::{AfterCut, BookKey, CancelledKey, HorizonKey, LiveTimerKey, TimerKey};
use crate::sample::Samples;
use crate::sends::Sending;
use twinrun_proto::sample::StoredAs;

const MINUTE: Duration = Duration::from_secs(60);

fn start(distance: Duration) -> Rig {
    let mut rig = Rig::new();
    rig.version = Version::DISTANT_TIMERS;
    let begin = Item::Distant(DistantStep::Begin(distance));
    rig.apply(vec![Item::Sending(Sending::Epoch(Epoch(1))), begin]);
    rig
}

/// Its input is its delay in seconds.
fn timer(seconds: u64) -> Outgoing {
    let (body, delay) = (seconds.to_string().into(), Some(Duration::from_secs(seconds)));
    Outgoing { to: account("ann"), handler: "ring".into(), body, delay, bounce: None }
}

fn set<const N: usize>(rig: &mut Rig, key: &str, seconds: [u64; N]) -> [TimerId; N] {
    let seal = commit(rig, "ann", key, seconds.map(timer).into()).seal;
    std::array::from_fn(|place| TimerId::new(seal, place))
}

/// Loads those that are due within this time, as a leader does.
fn load_within(rig: &mut Rig, time: Duration) -> Item {
    let tables = &mut rig.state.tables;
    let mut fetch = tables.fetch_timers(&[], usize::MAX).unwrap();
    assert!(tables.has_fetched_timers(&mut fetch, &[], usize::MAX).unwrap());
    Item::Distant(DistantStep::Load(tables.draft_load(&fetch, rig.now + time).0))
}

fn load_all(rig: &mut Rig) {
    assert_eq!(rig.apply(vec![Item::Distant(DistantStep::Load(None))]).voided, 0);
}

fn sweep(rig: &mut Rig) -> Item {
    let cancelled = rig.state.tables.all::<CancelledKey>().unwrap();
    Item::Distant(sweep_of(cancelled.map(|it| (it.entity, it.id)).collect()))
}

fn sweep_of(timers: Vec<(Entity, TimerId)>) -> DistantStep {
    DistantStep::Sweep { timers, next: Vec::new() }
}

fn in_book(rig: &mut Rig) -> Vec<Bytes> {
    rig.state.tables.all::<TimerKey>().unwrap().map(|it| it.send.body).collect()
}

fn rows_on_disk(rig: &Rig) -> usize {
    rig.store.rows().iter().filter(|row| row.table == Table::Ordered).count()
}

/// In pages of two, each from a fetch of one row.
fn listed(rig: &mut Rig) -> Vec<Bytes> {
    let (tables, mut inputs, mut next) = (&mut rig.state.tables, Vec::new(), Some(Bytes::new()));
    while let Some(after) = next {
        let mut fetch = tables.fetch_timers(&after, 1).unwrap();
        assert!(tables.has_fetched_timers(&mut fetch, &after, 1).unwrap());
        let (nonce, late_before, paused_handlers, waits) = Default::default();
        let ask = ListAsk::Page { list: List::Timers, after, limit: 2 };
        let through = tables.last_fetched(&fetch);
        let question = ListQuestion { ask, nonce, through, late_before, paused_handlers, waits };
        let AdminAnswer::Timers(page) = question.draft(tables).unwrap().0 else { unreachable!() };
        inputs.extend(page.items.into_iter().map(|it| it.input));
        next = page.next;
    }
    inputs
}

fn exported(rig: &mut Rig) -> usize {
    let mut scan = rig.state.tables.scan_types(&["account".into()]);
    let rows = std::iter::from_fn(|| scan.next(usize::MAX).unwrap()).flatten();
    rows.filter(|row| row.key.first() == Some(&TimerKey::PREFIX)).count()
}

#[test]
fn a_distant_timer_enters_the_book_only_when_it_is_loaded_and_then_runs_once() {
    let mut rig = start(MINUTE);
    set(&mut rig, "set", [300, 59, 60, 200]);
    assert_eq!(in_book(&mut rig), ["59"]);
    assert_eq!(rig.state.tables.all::<LiveTimerKey>().unwrap().count(), 1);
    for (seconds, loaded) in [(59, 1), (200, 3), (200, 3), (300, 4)] {
        let load = load_within(&mut rig, Duration::from_secs(seconds));
        rig.apply(vec![load]);
        assert_eq!(in_book(&mut rig), ["59", "60", "200", "300"][..loaded]);
        assert_eq!(listed(&mut rig), ["59", "60", "200", "300"]);
        assert_eq!((exported(&mut rig), rows_on_disk(&rig)), (4, 2 * (4 - loaded)));
    }
    assert_eq!(rig.state.tables.get(&HorizonKey), Ok(None));
    rig.now = rig.now + 5 * MINUTE;
    let rung = Vec::from_iter(fire(&mut rig).iter().map(|timer| ring(&mut rig, timer)));
    assert_eq!(rung, [(0, 1); 4]);
}

#[test]
fn a_timer_that_is_due_before_the_last_load_has_ended_is_loaded_by_the_next() {
    let mut rig = start(MINUTE);
    set(&mut rig, "first", [60, 3000]);
    for key in ["second", "third"] {
        let load = load_within(&mut rig, 2 * MINUTE);
        rig.apply(vec![load]);
        set(&mut rig, key, [100]);
    }
    assert_eq!(in_book(&mut rig), ["60", "100"]);
    assert_eq!(listed(&mut rig), ["60", "100", "100", "3000"]);
}

#[test]
fn a_cancelled_timer_is_gone_for_every_reader_whether_or_not_it_has_been_swept() {
    for (sweeps, rows) in [(false, 4), (true, 2)] {
        let mut rig = start(MINUTE);
        let [first, second] = set(&mut rig, "set", [60, 70]);
        cancel(&mut rig, "ann", first);
        cancel(&mut rig, "bob", second);
        if sweeps {
            let twice = vec![sweep(&mut rig), sweep(&mut rig)];
            rig.apply(twice);
            assert_eq!(rig.state.tables.all::<CancelledKey>().unwrap().count(), 0);
        }
        assert_eq!((listed(&mut rig), exported(&mut rig)), (vec!["70".into()], 1));
        assert_eq!(rows_on_disk(&rig), rows);
        load_all(&mut rig);
        assert_eq!((in_book(&mut rig), rows_on_disk(&rig)), (vec!["70".into()], 0));
    }
}

#[test]
fn a_leader_cannot_sweep_a_timer_that_is_not_cancelled() {
    let mut rig = start(MINUTE);
    let [id] = set(&mut rig, "set", [60]);
    rig.apply(vec![Item::Distant(sweep_of(vec![(account("ann"), id)]))]);
    assert_eq!(listed(&mut rig), ["60"]);
}

/// A send that runs again can do that, as its timers get the IDs that they had before.
#[test]
fn a_cancellation_spares_a_later_timer_with_the_same_id() {
    let mut rig = start(MINUTE);
    set(&mut rig, "other", [90]);
    let id = TimerId::new(request(&account("ann"), "set").subject.seal, 1);
    commit(&mut rig, "ann", "set", vec![id.cancellation(account("ann")), timer(60)]);
    let sweep = sweep(&mut rig);
    rig.apply(vec![sweep]);
    assert_eq!(listed(&mut rig), ["60", "90"]);
}

#[test]
fn no_erasure_begins_while_a_cancelled_timer_is_on_the_disk() {
    let mut rig = start(MINUTE);
    let [id] = set(&mut rig, "set", [60]);
    cancel(&mut rig, "ann", id);
    let may_begin =
        |rig: &mut Rig| Search::start(&mut rig.state.tables, rig.now).unwrap().is_some();
    assert!(!may_begin(&mut rig));
    let sweep = sweep(&mut rig);
    rig.apply(vec![sweep]);
    assert!(may_begin(&mut rig));
}

#[test]
fn a_replica_that_lacks_a_row_disagrees_with_the_others() {
    // The row that finds a timer by its ID comes first.
    for (lost, is_load) in [(0, false), (1, true)] {
        let [whole, damaged] = [false, true].map(|is_damaged| {
            let mut rig = start(MINUTE);
            let [id] = set(&mut rig, "set", [60]);
            let mut rows = rig.store.rows();
            rows.retain(|row| row.table == Table::Ordered);
            if is_damaged {
                rig.store.put(Table::Ordered, &rows[lost].key, None);
            }
            let step = match is_load {
                true => DistantStep::Load(None),
                false => sweep_of(vec![(account("ann"), id)]),
            };
            let sends = Vec::from_iter((!is_load).then(|| id.cancellation(account("ann"))));
            let commit = Commit { sends, ..rig.commit(&account("ann")) };
            let subject = request(&account("ann"), "next").subject;
            let turn = rig.turn(&subject, Ending::Commit(commit));
            rig.propose(vec![turn, Item::Distant(step)]).digest()
        });
        assert_ne!(whole, damaged);
    }
}

/// The causes, with their marks, of timers that were set before and after `interrupt`.
fn causes(distance: Duration, interrupt: fn(&mut Rig)) -> Vec<Option<Name>> {
    let mut rig = start(distance);
    set(&mut rig, "before", [60, 500, 90_000]);
    for key in ["between", "after"] {
        rig.now = rig.now + 10 * MINUTE;
        interrupt(&mut rig);
        set(&mut rig, key, [1, 70, 400]);
    }
    load_all(&mut rig);
    rig.state.tables.all::<TimerKey>().unwrap().map(|timer| timer.cause).collect()
}

#[test]
fn distant_timers_get_the_marks_that_they_would_have_got_in_the_book() {
    let recover = |rig: &mut Rig| {
        rig.term += TERMS_PER_RECOVERY;
        rig.apply(vec![Item::Recovered { shards: 1 }]);
    };
    let restore = |rig: &mut Rig| {
        let (time, now) = (WitnessedTime::agreed(rig.now), rig.now);
        rig.now = Timestamp(now.0 / 2);
        rig.apply(vec![Item::RestoredLater(Box::new(AfterCut::UnlistedEffects))]);
        rig.now = now;
        rig.apply(vec![Item::TookOver { shards: 1, time }]);
    };
    for interrupt in [recover, restore] {
        let in_book = causes(Duration::MAX, interrupt);
        assert_ne!(in_book, causes(Duration::MAX, |_| {}));
        assert_eq!(causes(Duration::ZERO, interrupt), in_book);
    }
}

#[test]
fn a_fetched_range_follows_the_writes_that_come_after_its_fetch() {
    let mut rig = start(MINUTE);
    let [first, _] = set(&mut rig, "before", [60, 80]);
    let mut fetch = rig.state.tables.fetch_timers(&[], usize::MAX).unwrap();
    cancel(&mut rig, "ann", first);
    let sweep = sweep(&mut rig);
    rig.apply(vec![sweep]);
    set(&mut rig, "while it is read", [70]);
    assert!(rig.state.tables.has_fetched_timers(&mut fetch, &[], usize::MAX).unwrap());
    set(&mut rig, "after", [90]);
    load_all(&mut rig);
    assert_eq!(in_book(&mut rig), ["70", "80", "90"]);
}

#[test]
fn an_entry_that_reads_a_range_is_put_off_until_that_is_fetched() {
    let mut rig = start(MINUTE);
    set(&mut rig, "set", [60]);
    let (id, mut data) = (LogId { term: 1, index: rig.state.applied() + 1 }, Vec::new());
    let items = vec![Item::Distant(DistantStep::Load(None))];
    Entry { version: rig.version, at: rig.now, items }.encode_into(&mut data);
    let mut apply =
        || rig.state.try_apply((id, Seal(0)), &data, false).unwrap().map(Applied::digest);
    let [None, Some(digest)] = [apply(), apply()] else { panic!("it is not put off once") };
    rig.state.roll_back(id.index - 1);
    assert_eq!(rig.state.apply((id, Seal(0)), &data, false).unwrap().digest(), digest);
}

#[test]
fn a_new_build_is_given_the_inputs_of_distant_timers() {
    let mut rig = start(MINUTE);
    set(&mut rig, "set", [60, 1]);
    let page = Samples::default().page(Moment(0), 1, &mut rig.state.tables, &[]).unwrap();
    let inputs = page.items.into_iter().filter(|it| matches!(it.stored_as, StoredAs::Input { .. }));
    assert_eq!(Vec::from_iter(inputs.map(|it| it.bytes)), ["60", "1"]);
}
