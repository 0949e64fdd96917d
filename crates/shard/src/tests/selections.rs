//! Listings, exports and censuses of a store that has lost a row, or has an old one.

use twinrun_proto::deployment::Census;
use twinrun_proto::disk::{Damaged, Row, Store, Table};
use twinrun_proto::listing::NamesAsk;
use twinrun_proto::outcome::Ending;

use crate::entry::Item;
use crate::rig::{Rig, SHAPE, SHARD, account, finish, request};

fn deposit(rig: &mut Rig, name: &str, key: &str) -> Vec<Item> {
    let commit = rig.commit(&account(name));
    vec![rig.turn(&request(&account(name), key).subject, Ending::Commit(commit))]
}

/// `count` must find both accounts in a sound store, and nothing at all in a damaged one.
fn assert_damage_shows(count: impl Fn(&mut Rig) -> Result<usize, Damaged>) {
    let mut rig = Rig::new();
    let mut older = Vec::new();
    for (name, key) in [("ann", "1"), ("bob", "1"), ("ann", "2")] {
        older = rig.store.rows();
        let items = deposit(&mut rig, name, key);
        rig.apply(items);
    }
    let rows = rig.store.rows();
    let restarted = || Rig::holding(SHARD, SHAPE, *rig.state.head(), &rows);
    for table in [Table::State, Table::Metadata] {
        let is_outdated = |row: &&Row| row.table == table && !rows.contains(row);
        let Row { key, value: stale, .. } = older.iter().find(is_outdated).unwrap();
        for (value, has_counted) in [(None, false), (None, true), (Some(&stale[..]), true)] {
            let mut rig = restarted();
            if has_counted {
                assert_eq!(count(&mut rig), Ok(2));
            }
            rig.store.put(table, key, value);
            assert!(count(&mut rig).is_err(), "{key:?} is {value:?}, and nothing has noticed");
        }
    }

    // Only the entries that reach the store count, and not those that are pending or undone.
    let mut rig = restarted();
    assert_eq!(count(&mut rig), Ok(2));
    let (agreed, undone) = (rig.state.applied(), deposit(&mut rig, "cy", "1"));
    rig.propose(undone);
    assert_eq!(count(&mut rig), Ok(2));
    rig.state.roll_back(agreed);
    let items = deposit(&mut rig, "di", "1");
    rig.apply(items);
    assert_eq!(count(&mut rig), Ok(3));
}

fn count_listed(rig: &mut Rig) -> Result<usize, Damaged> {
    let (prefix, after) = ("account/".into(), String::new());
    let ask = NamesAsk { listing: 0, prefix, after, limit: 9, caught_up: None };
    let mut task = rig.state.tables.first_names(&ask, 1000)?;
    Ok(finish(|| task.poll())?.stored.after(&[]).len())
}

#[test]
fn no_listing_comes_of_a_lost_or_stale_row() {
    assert_damage_shows(count_listed);
}

/// A damaged row of the idempotency keys shows whether a listing reads their table.
#[test]
#[should_panic(expected = "it reads the whole store")]
fn known_issue_the_first_listing_after_a_restart_reads_no_idempotency_key() {
    let mut rig = Rig::new();
    let items = deposit(&mut rig, "ann", "1");
    rig.apply(items);
    let rows = rig.store.rows();
    let key = &rows.iter().find(|row| row.table == Table::Ids).unwrap().key;
    let mut restarted = Rig::holding(SHARD, SHAPE, *rig.state.head(), &rows);
    let [before, after] = [&mut rig, &mut restarted].map(|rig| {
        rig.store.put(Table::Ids, key, None);
        count_listed(rig)
    });
    assert_eq!(before, Ok(1));
    assert_eq!(after, Ok(1), "it reads the whole store");
}

#[test]
fn no_page_of_an_export_comes_of_a_lost_or_stale_row() {
    assert_damage_shows(|rig| {
        let mut scan = rig.state.tables.scan_types(&["account".into()]);
        let mut rows = finish(|| Ok(scan.next(usize::MAX)?.filter(|rows| !rows.is_empty())))?;
        while let Some(more) = scan.next(usize::MAX).expect("the first rows were checked") {
            rows.extend(more);
        }
        Ok(rows.iter().filter(|row| row.table == Table::State).count())
    });
}

#[test]
fn no_census_comes_of_a_lost_or_stale_row() {
    assert_damage_shows(|rig| {
        let census = Census { readable: Default::default(), except: None };
        let mut task = rig.state.tables.census(census)?;
        Ok(finish(|| task.poll())?[0].count as usize)
    });
}
