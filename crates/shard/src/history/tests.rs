use std::ops::ControlFlow;

use twinrun_proto::disk::{Store, Table};
use twinrun_proto::outcome::Ending;
use twinrun_proto::request::Record;
use twinrun_proto::version::Version;
use twinrun_proto::{Entity, Timestamp, codec};

use super::page::PAGE_BYTES;
use super::reader::{latest, page, walk};
use super::*;
use crate::entry::Item;
use crate::rig::{self, Rig, SHARD, account, request};

/// One entry with a run of commits on each entity. Version `v` is made at the time `v / 2 * 10`.
fn runs(rig: &mut Rig, runs: &[(&Entity, u64)]) -> Vec<Item> {
    let mut turns = Vec::new();
    for &(entity, count) in runs {
        let mut record = rig.record(entity);
        for _ in 0..count {
            let version = record.as_ref().map_or(1, |record| record.version + 1);
            let mut commit = rig::commit(entity, version, Timestamp(version / 2 * 10));
            commit.events = format!("[{version}]").into();
            let input = Record::seal_of(record.replace(commit.record.clone()).as_ref());
            let subject = request(entity, &format!("key-{version}")).subject;
            turns.push(rig::turn(&subject, input, Ending::Commit(commit)));
        }
    }
    vec![Item::Turns { attestors: rig::attestors(), turns }]
}

fn commit_runs(rig: &mut Rig, counts: &[(&Entity, u64)]) {
    let items = runs(rig, counts);
    assert_eq!(rig.apply(items).voided, 0);
}

/// Newest first, in pages of 7, each from where the last one ended.
fn versions(rig: &mut Rig, entity: &Entity) -> Vec<u64> {
    let (tables, mut versions) = (&mut rig.state.tables, Vec::new());
    let mut next = latest(tables, entity, |_| true).unwrap().ok();
    while let Some(start) = next {
        let visit = |commit: &Commit| {
            let version = commit.version;
            assert_eq!(commit.cause, Some(&format!("key-{version}")[..]));
            assert_eq!(
                (commit.handler, commit.events),
                ("deposit", format!("[{version}]").as_bytes())
            );
            versions.push(version);
            if versions.len() % 7 == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        next = walk(tables, entity, start, visit).unwrap();
        assert_ne!(next, Some(start));
    }
    versions
}

fn feed(rig: &mut Rig) -> Vec<(String, u64)> {
    let name = |commit: &Commit| (commit.entity.to_owned(), commit.version);
    let mut read = |number| {
        let list = |commits: &[Commit]| commits.iter().map(name).collect::<Vec<_>>();
        page(&mut rig.state.tables, PageId { shard: SHARD, number }, list).unwrap()
    };
    (0..).map_while(&mut read).flatten().collect()
}

#[test]
fn every_commit_is_in_its_entitys_history_and_once_in_the_feed() {
    let (mut rig, hot, cold) = (Rig::new(), account("hot"), account("cold"));
    let mut expected = Vec::new();
    for round in 0..12 {
        commit_runs(&mut rig, &[(&hot, 200), (&cold, 1)]);
        expected.extend((1..=200).map(|n| (hot.to_string(), 200 * round + n)));
        expected.push((cold.to_string(), round + 1));
    }
    assert_eq!(versions(&mut rig, &hot), (1..=2400).rev().collect::<Vec<_>>());
    assert_eq!(versions(&mut rig, &cold), (1..=12).rev().collect::<Vec<_>>());
    assert!(versions(&mut rig, &account("new")).is_empty());
    assert_eq!(feed(&mut rig), expected);
    let pages = rig.store.rows().into_iter().filter(|row| row.table == Table::History);
    assert!(pages.map(|page| page.value.len()).max() < Some(PAGE_BYTES + 100));
}

#[test]
fn a_time_finds_the_last_commit_before_it() {
    // The second entity has 1,000 versions from before there was any history.
    for first in [1, 1001] {
        let (mut rig, entity) = (Rig::new(), account("a"));
        if first > 1 {
            let record = rig::commit(&entity, first - 1, Timestamp(0)).record;
            let (key, value) = (entity.as_str().as_bytes(), codec::encode(&record));
            rig.store.put(Table::State, key, Some(&value));
            assert!(versions(&mut rig, &entity).is_empty());
        }
        for _ in 0..11 {
            let items = runs(&mut rig, &[(&entity, 200)]);
            rig.propose(items);
        }
        let last = first + 2199;
        assert_eq!(versions(&mut rig, &entity), (first..=last).rev().collect::<Vec<_>>());
        for time in (0..=last * 5 + 20).step_by(5) {
            let found = latest(&mut rig.state.tables, &entity, |it| it.at.0 < time).unwrap();
            let expected = (first..=last).rfind(|version| version / 2 * 10 < time);
            assert_eq!(found.map(|it| it.version), expected.ok_or(first - 1), "before {time}");
        }
    }
}

#[test]
fn a_replaced_entry_and_a_decline_leave_no_history() {
    let (mut rig, entity) = (Rig::new(), account("a"));
    commit_runs(&mut rig, &[(&entity, 2)]);
    let replaced = runs(&mut rig, &[(&account("b"), 300), (&entity, 1)]);
    rig.propose(replaced);
    rig.state.roll_back(1);
    let commit = Ending::Commit(rig.commit(&account("b")));
    let replaced = rig.turn(&request(&account("b"), "yes").subject, commit);
    rig.propose(vec![replaced]);
    rig.state.roll_back(1);
    let decline =
        rig.turn(&request(&entity, "no").subject, Ending::Decline { reason: "no".into() });
    rig.apply(vec![decline]);
    commit_runs(&mut rig, &[(&entity, 1)]);
    assert_eq!(feed(&mut rig), [1, 2, 3].map(|version| (entity.to_string(), version)));
    assert_eq!(versions(&mut rig, &entity), [3, 2, 1]);
}

#[test]
fn protocol_5_finds_a_time_in_the_feed_despite_a_few_pages_of_late_commits() {
    let (mut rig, minute) = (Rig::new(), |n: u64| Timestamp(n * 60_000_000));
    // Each commit fills a page. The three in the middle were suspended since the start.
    for page in 0..40 {
        fill_page(&mut rig, page, minute(if (19..22).contains(&page) { 0 } else { page }));
    }
    for first in (1..=40).filter(|it| !(19..22).contains(it)) {
        let found = super::protocol_5::seek(&mut rig.state.tables, SHARD, minute(first)).unwrap();
        assert_eq!(found.page, first);
    }
}

fn fill_page(rig: &mut Rig, number: u64, at: Timestamp) {
    rig.now = at;
    let entity = account(&number.to_string());
    let mut commit = rig.commit(&entity);
    commit.events = format!("[{}1]", "1,".repeat(PAGE_BYTES)).into();
    let turn = rig.turn(&request(&entity, "key").subject, Ending::Commit(commit));
    rig.apply(vec![turn]);
}

#[test]
fn a_search_for_a_time_skips_no_commit_however_many_late_ones_follow() {
    use super::time_index::seek;
    use crate::rows::BLOCK_PAGES;
    let (mut rig, minute) = (Rig::new(), |n: u64| Timestamp(n * 60_000_000));
    rig.version = Version::RELEASE_0_3;
    let time_of = |page| if page <= 70 || page >= 300 { minute(page) } else { minute(0) };
    for page in 0..400 {
        if page == 200 {
            rig.version = Version::RELEASE_0_4;
            assert_eq!(seek(&mut rig.state.tables, SHARD, minute(70)).unwrap().page, 0);
            assert_eq!(seek(&mut rig.state.tables, SHARD, Timestamp(u64::MAX)).unwrap().page, 200);
        }
        fill_page(&mut rig, page, time_of(page));
    }
    for time in (1..400).map(minute) {
        let first = (0..400).find(|page| time_of(*page) >= time).unwrap();
        let found = seek(&mut rig.state.tables, SHARD, time).unwrap();
        assert_eq!(found.page, first - first % BLOCK_PAGES);
    }
}

#[test]
fn a_replica_that_reads_a_block_again_indexes_it_as_one_that_remembers_it() {
    let sum = |forgets: bool| {
        let mut rig = Rig::new();
        rig.version = Version::RELEASE_0_5;
        for page in 0..200 {
            // Each block's latest commit has another place in it.
            fill_page(&mut rig, page, Timestamp(if page % 31 == 2 { 1000 + page } else { page }));
            if forgets {
                let kept = rig.state.applied();
                rig.propose(Vec::new());
                rig.state.roll_back(kept);
            }
        }
        rig.state.tables.sum
    };
    assert_eq!(sum(true), sum(false));
}
