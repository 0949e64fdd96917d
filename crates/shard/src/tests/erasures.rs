//! A leader's search for what a deleted entity has left.

use twinrun_proto::deletion::{HANDLER, NO_STATE, TOMBSTONE};
use twinrun_proto::disk::{Damaged, Row, Store, Table};
use twinrun_proto::outcome::{Commit, Ending};
use twinrun_proto::request::Record;
use twinrun_proto::version::Version;

use crate::deletion::Search;
use crate::entry::{Erasure, Item};
use crate::rig::{Rig, account, request};

const SECRET: &str = "a secret";

/// Its one event fills a page of history.
fn with_a_deleted_entity() -> Rig {
    delete_ann(Rig::new())
}

fn delete_ann(mut rig: Rig) -> Rig {
    let ann = account("ann");
    rig.version = Version::DELETIONS;
    let events = format!("[{:?}]", SECRET.repeat(1000)).into();
    let written = Commit { events, ..rig.commit(&ann) };
    let record = Record::new(&ann, 2, TOMBSTONE, rig.now, NO_STATE.into());
    let deleted = Commit { record, handler: HANDLER.into(), ..rig.commit(&ann) };
    for (key, commit) in [("write", written), ("delete", deleted)] {
        let turn = rig.turn(&request(&ann, key).subject, Ending::Commit(commit));
        rig.apply(vec![turn]);
    }
    rig
}

fn row_with_the_secret(rig: &Rig) -> Option<Row> {
    rig.store.rows().into_iter().find(|row| String::from_utf8_lossy(&row.value).contains(SECRET))
}

/// Logs each item of one whole search.
fn search(leader: &mut Rig, log: &mut Vec<Erasure>) -> Result<(), Damaged> {
    let mut search = Search::start(&mut leader.state.tables, leader.now)?.unwrap();
    while !search.is_over() {
        log.extend(search.step(&mut leader.state.tables)?);
    }
    Ok(())
}

fn apply(replica: &mut Rig, log: &mut Vec<Erasure>) {
    replica.apply(log.drain(..).map(|item| Item::Erasure(item.into())).collect());
}

#[test]
fn a_page_that_the_leader_has_lost_is_still_erased_on_the_other_replicas() {
    let (mut leader, mut follower) = (with_a_deleted_entity(), with_a_deleted_entity());
    let page = row_with_the_secret(&leader).unwrap();
    assert_eq!(page.table, Table::History);
    leader.store.put(page.table, &page.key, None);

    let mut log = Vec::new();
    let damaged = search(&mut leader, &mut log);
    apply(&mut follower, &mut log);
    search(&mut follower, &mut log).unwrap();
    apply(&mut follower, &mut log);
    assert!(row_with_the_secret(&follower).is_none(), "the next leader has left the secret");
    assert!(damaged.is_err());
}

/// Such a row has only a hash of the entity's name and the key, and no commit leads to it.
#[test]
#[should_panic(expected = "the reason is left")]
fn known_issue_a_decline_of_release_0_4_is_erased() {
    let mut rig = Rig::new();
    rig.version = Version::RELEASE_0_4;
    let decline = Ending::Decline { reason: SECRET.into() };
    let turn = rig.turn(&request(&account("ann"), "old").subject, decline);
    rig.apply(vec![turn]);
    let (mut rig, mut log) = (delete_ann(rig), Vec::new());
    search(&mut rig, &mut log).unwrap();
    apply(&mut rig, &mut log);
    assert_eq!(row_with_the_secret(&rig).map(|row| row.table), None, "the reason is left");
}

/// Each term lasts one step. Its item is lost every other time, and the rest are proven.
#[test]
fn a_search_goes_on_over_many_terms_and_gives_its_lost_items_again() {
    let mut rig = with_a_deleted_entity();
    let mut search = Search::start(&mut rig.state.tables, rig.now).unwrap().unwrap();
    let mut is_lost = false;
    let has_ended = (0..100).any(|_| {
        search.pause();
        assert!(!search.is_outdated(&mut rig.state.tables).unwrap());
        let Some(item) = search.step(&mut rig.state.tables).unwrap() else { return false };
        is_lost = !is_lost;
        if !is_lost {
            apply(&mut rig, &mut vec![item]);
            search.note_proven();
        }
        !is_lost && search.is_over()
    });
    assert!(has_ended && row_with_the_secret(&rig).is_none());
}

#[test]
fn a_paused_search_is_outdated_by_another_leaders_erasure() {
    let (mut rig, mut log) = (with_a_deleted_entity(), Vec::new());
    let paused = Search::start(&mut rig.state.tables, rig.now).unwrap().unwrap();
    search(&mut rig, &mut log).unwrap();
    apply(&mut rig, &mut log);
    assert!(paused.is_outdated(&mut rig.state.tables).unwrap());
}
