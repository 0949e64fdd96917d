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
    let (mut rig, ann) = (Rig::new(), account("ann"));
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
