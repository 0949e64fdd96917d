//! Retention, deletion and dropped replies, on one replica.

use std::time::Duration;

use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::commits::{FeedAsk, FeedFilter, FeedPart, HistoryAsk, PastAsk, Retention};
use twinrun_proto::disk::Table;
use twinrun_proto::outcome::Ending;
use twinrun_proto::proof::End;
use twinrun_proto::request::Record;
use twinrun_proto::time::WitnessedTime;
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, InvocationId, Seal, Sealed, Timestamp};

use crate::entry::{Item, Sweep};
use crate::rig::{Rig, SHARD, account, request};
use crate::{Answer, AnyStatement};

const HOUR: Duration = Duration::from_secs(3600);
const SECRET: &str = "\"a secret\"";

fn rig_with(retention: Retention) -> Rig {
    let mut rig = Rig::new();
    rig.version = Version::SECOND;
    rig.apply(vec![Item::Retention(Sealed::new(retention))]);
    rig
}

/// Commits under the keys 1, 2, 3 and so on, which are their versions.
fn commit(rig: &mut Rig, entity: &Entity, count: u64) {
    for _ in 0..count {
        let mut commit = rig.commit(entity);
        if entity.key() == "ann" {
            (commit.result, commit.events) = (SECRET.into(), format!("[{SECRET}]").into());
        }
        end(rig, entity, &commit.record.version.to_string(), Ending::Commit(commit));
    }
}

fn delete(rig: &mut Rig, entity: &Entity) {
    let mut commit = rig.commit(entity);
    commit.record = Record::new(entity, commit.record.version, 1, rig.now, "".into());
    end(rig, entity, &commit.record.version.to_string(), Ending::Commit(commit));
}

fn decline(rig: &mut Rig, entity: &Entity, key: &str) {
    end(rig, entity, key, Ending::Decline { reason: "no".into() });
}

fn end(rig: &mut Rig, entity: &Entity, key: &str, ending: Ending) {
    let turn = rig.turn(&request(entity, key).subject, ending);
    assert_eq!(rig.apply(vec![turn]).voided, 0);
}

/// Lets time pass, and sweeps as a leader would. Gives how many sweeps that took.
fn pass(rig: &mut Rig, time: Duration) -> usize {
    rig.now = rig.now + time;
    let mut sweep = || {
        let due = Sweep::due(&mut rig.state.tables, SHARD, WitnessedTime::agreed(rig.now));
        assert_eq!(rig.apply(vec![Item::Sweep(due.unwrap()?)]).voided, 0);
        Some(())
    };
    std::iter::from_fn(&mut sweep).take(1000).count()
}

fn answer(rig: &mut Rig, item: Item) -> Answer {
    match rig.apply(vec![item]).statements.pop() {
        Some(AnyStatement::Answer(answer)) => answer,
        other => panic!("{other:?}"),
    }
}

fn ask(rig: &mut Rig, ask: PastAsk) -> AdminAnswer {
    let Answer::Admin(answer) = answer(rig, Item::Past(ask)) else { panic!() };
    *answer
}

/// `None` if the cursor has expired.
fn feed(rig: &mut Rig, asked: FeedAsk) -> Option<FeedPart> {
    let AdminAnswer::Feed(part) = ask(rig, PastAsk::Feed(asked)) else { return None };
    part.open()
}

fn from_oldest(limit: u32) -> FeedAsk {
    FeedAsk { is_beginning: true, limit, ..FeedAsk::default() }
}

/// The versions that a reader gets after this page, if its mark still fits.
fn resume(rig: &mut Rig, page: &FeedPart) -> Option<Vec<u64>> {
    let part = feed(rig, FeedAsk { from: page.next, limit: 1000, ..FeedAsk::default() })?;
    assert_eq!(part.from_mark, page.next_mark);
    Some(part.commits.iter().map(|commit| commit.version).collect())
}

fn history(rig: &mut Rig, entity: &Entity) -> (Vec<u64>, u64) {
    let mut versions = Vec::<u64>::new();
    loop {
        let through = versions.last().map_or(u64::MAX, |oldest| oldest - 1);
        let asked = HistoryAsk { entity: entity.clone(), through, before: None, limit: 70 };
        let AdminAnswer::History(part) = ask(rig, PastAsk::History(asked)) else { panic!() };
        let part = part.open().unwrap();
        versions.extend(part.commits.iter().map(|commit| commit.version));
        if let Some(missing_through) = part.missing_through {
            return (versions, missing_through);
        }
    }
}

/// Whether it had committed, if its reply is dropped.
fn dropped(rig: &mut Rig, entity: &Entity, key: &str) -> Option<bool> {
    let (id, nonce) = (InvocationId::of(entity, key), Seal(0));
    let Answer::Concluded(_, it) = answer(rig, Item::Recall { entity: entity.clone(), id, nonce })
    else {
        panic!("the key {key} is unused")
    };
    if let End::Dropped { has_committed } = it.conclusion.end { Some(has_committed) } else { None }
}

fn has_secret(rig: &Rig, table: Table) -> bool {
    let mut rows = rig.store.rows().into_iter().filter(|row| row.table == table);
    rows.any(|row| row.value.windows(SECRET.len()).any(|it| it == SECRET.as_bytes()))
}

#[test]
fn by_default_nothing_is_dropped_and_nothing_is_logged() {
    let (mut rig, ann) = (rig_with(Retention::default()), account("ann"));
    commit(&mut rig, &ann, 100);
    assert_eq!(pass(&mut rig, 100_000 * HOUR), 0);
}

#[test]
fn an_age_drops_just_the_old_commits_and_expires_just_the_cursors_before_them() {
    let mut rig = rig_with(Retention { history_age: Some(8 * HOUR), ..Retention::default() });
    let ann = account("ann");
    let before_any = feed(&mut rig, from_oldest(1)).unwrap();
    commit(&mut rig, &ann, 200);
    let [behind, caught_up] = [199, 200].map(|limit| feed(&mut rig, from_oldest(limit)).unwrap());
    pass(&mut rig, 2 * HOUR);
    commit(&mut rig, &ann, 100);
    let ahead = feed(&mut rig, from_oldest(201)).unwrap();

    pass(&mut rig, 6 * HOUR);
    assert_eq!(history(&mut rig, &ann), ((1..=300).rev().collect(), 0));
    pass(&mut rig, Duration::from_secs(1));
    assert_eq!(history(&mut rig, &ann), ((201..=300).rev().collect(), 200));
    assert_eq!([&before_any, &behind].map(|page| resume(&mut rig, page)), [None, None]);
    assert_eq!(resume(&mut rig, &caught_up), Some((201..=300).collect()));
    assert_eq!(resume(&mut rig, &ahead), Some((202..=300).collect()));
    assert_eq!(feed(&mut rig, from_oldest(1)).unwrap().commits[0].version, 201);
    let since = |since| FeedAsk {
        filter: FeedFilter { since, ..FeedFilter::default() },
        limit: 1,
        ..FeedAsk::default()
    };
    assert_eq!(feed(&mut rig, since(Timestamp(1))), None);
    assert_eq!(feed(&mut rig, since(Timestamp(0) + HOUR)).unwrap().commits[0].version, 201);

    let at_the_end = feed(&mut rig, from_oldest(1000)).unwrap();
    pass(&mut rig, 2 * HOUR);
    assert_eq!(history(&mut rig, &ann), (vec![], 300));
    assert!(!has_secret(&rig, Table::History) && dropped(&mut rig, &ann, "1").is_none());
    let mut exported = super::FeedEnd::new(SHARD);
    rig.store.rows().iter().for_each(|row| exported.note(row).unwrap());
    let (next, next_mark) = exported.found();
    commit(&mut rig, &ann, 1);
    assert_eq!(resume(&mut rig, &caught_up), None);
    assert_eq!(resume(&mut rig, &at_the_end), Some(vec![301]));
    assert_eq!(resume(&mut rig, &FeedPart { next, next_mark, ..at_the_end }), Some(vec![301]));
}

#[test]
fn a_size_keeps_the_newest_commits_that_fit() {
    let (mut rig, ann) = (rig_with(Retention::default()), account("ann"));
    commit(&mut rig, &ann, 700);
    let limited = Retention { history_bytes: Some(10_000), ..Retention::default() };
    rig.apply(vec![Item::Retention(Sealed::new(limited))]);
    for newest in [700, 1100] {
        pass(&mut rig, HOUR);
        let pages = rig.store.rows().into_iter().filter(|row| row.table == Table::History);
        assert!((7900..=10_000).contains(&pages.map(|it| it.value.len()).sum::<usize>()));
        let (versions, missing) = history(&mut rig, &ann);
        assert!(versions.into_iter().eq((missing + 1..=newest).rev()));
        commit(&mut rig, &ann, 400);
    }
}

#[test]
fn a_leaders_word_alone_drops_nothing() {
    let mut rig = rig_with(Retention { history_age: Some(HOUR), ..Retention::default() });
    let ann = account("ann");
    commit(&mut rig, &ann, 100);
    let unwitnessed = WitnessedTime { at: rig.now + 9 * HOUR, ..WitnessedTime::agreed(rig.now) };
    let sweep = Sweep::due(&mut rig.state.tables, SHARD, unwitnessed).unwrap().unwrap();
    assert_eq!(rig.apply(vec![Item::Sweep(sweep)]).voided, 1);

    // Its copy of the retention differs from the replicas'.
    let time = WitnessedTime::agreed(rig.now + 9 * HOUR);
    let sweep = Sweep::due(&mut rig.state.tables, SHARD, time).unwrap().unwrap();
    rig.apply(vec![Item::Retention(Sealed::new(Retention::default())), Item::Sweep(sweep)]);
    assert_eq!(history(&mut rig, &ann).0.len(), 100);
}

#[test]
fn old_replies_are_dropped_and_their_keys_stay_used() {
    let mut rig = rig_with(Retention { reply_age: Some(8 * HOUR), ..Retention::default() });
    let ann = account("ann");
    commit(&mut rig, &ann, 300);
    decline(&mut rig, &ann, "old");
    pass(&mut rig, 7 * HOUR);
    decline(&mut rig, &ann, "new");
    assert_eq!(["1", "300", "old"].map(|key| dropped(&mut rig, &ann, key)), [None; 3]);
    assert!(pass(&mut rig, 2 * HOUR) > 1, "one sweep must not do it all");
    let found = ["1", "300", "old", "new"].map(|key| dropped(&mut rig, &ann, key));
    assert_eq!(found, [Some(true), Some(true), Some(false), None]);
    assert!(!has_secret(&rig, Table::Ids) && history(&mut rig, &ann).0.len() == 300);

    let again = Ending::Commit(rig.commit(&ann));
    let again = rig.turn(&request(&ann, "1").subject, again);
    assert_eq!(rig.apply(vec![again]).voided, 1);
}

#[test]
fn a_deletion_hides_the_past_at_once_and_then_erases_it_without_moving_any_cursor() {
    let mut rig = rig_with(Retention { erasure_delay: HOUR, ..Retention::default() });
    let (ann, bob) = (account("ann"), account("bob"));
    for _ in 0..100 {
        commit(&mut rig, &ann, 3);
        commit(&mut rig, &bob, 1);
    }
    decline(&mut rig, &ann, "before");
    let reader = feed(&mut rig, from_oldest(210)).unwrap();
    delete(&mut rig, &ann);
    decline(&mut rig, &ann, "after");
    let check_hidden = |rig: &mut Rig| {
        assert_eq!(history(rig, &ann), (vec![301], 300));
        let found = ["1", "300", "before", "301", "after"].map(|key| dropped(rig, &ann, key));
        assert_eq!(found, [Some(true), Some(true), Some(false), None, None]);
    };
    check_hidden(&mut rig);
    let unread = resume(&mut rig, &reader);
    assert_eq!(pass(&mut rig, HOUR / 2), 0);

    assert!(pass(&mut rig, HOUR / 2) > 1, "one sweep must not do it all");
    check_hidden(&mut rig);
    assert!(Table::ALL.into_iter().all(|table| !has_secret(&rig, table)));
    assert_eq!(resume(&mut rig, &reader), unread);
    assert_eq!((history(&mut rig, &bob).0.len(), dropped(&mut rig, &bob, "1")), (100, None));

    commit(&mut rig, &ann, 40);
    assert_eq!(history(&mut rig, &ann), ((301..=341).rev().collect(), 300));
    delete(&mut rig, &ann);
    pass(&mut rig, HOUR);
    let commits = feed(&mut rig, from_oldest(1000)).unwrap().commits;
    for commit in &commits {
        let is_anns = commit.entity == ann.as_str();
        assert_eq!(commit.is_erased, is_anns && commit.version < 342, "{commit:?}");
        assert_eq!(commit.is_deletion, [301, 342].contains(&commit.version), "{commit:?}");
    }
    assert_eq!(commits.len(), 442);
}
