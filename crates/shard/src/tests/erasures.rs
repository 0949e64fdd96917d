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

/// A search is believed only if the rows of one whole pass add up, so no leader can go on with another's.
#[test]
#[should_panic(expected = "the new leader begins again")]
fn known_issue_an_erasure_ends_although_no_leader_lasts_for_a_whole_search() {
    let steps_of = |rig: &mut Rig, most: usize| {
        let mut search = Search::start(&mut rig.state.tables, rig.now).unwrap().unwrap();
        (1..=most).find(|_| {
            let mut log = Vec::from_iter(search.step(&mut rig.state.tables).unwrap());
            apply(rig, &mut log);
            search.is_over()
        })
    };
    let term = steps_of(&mut with_a_deleted_entity(), usize::MAX).unwrap() - 1;
    let mut rig = with_a_deleted_entity();
    assert!((0..10).any(|_| steps_of(&mut rig, term).is_some()), "the new leader begins again");
}
