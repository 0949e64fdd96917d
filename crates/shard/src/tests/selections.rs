//! Listings, exports and censuses of a store that has lost a row, or has an old one.

use twinrun_proto::admin::AdminAnswer;
use twinrun_proto::deployment::Census;
use twinrun_proto::disk::{Damaged, Row, Store, Table};
use twinrun_proto::listing::NamesAsk;
use twinrun_proto::lists::ListAsk;
use twinrun_proto::outcome::Ending;
use twinrun_proto::{Entity, Seal, codec};

use crate::entry::{Item, ListQuestion};
use crate::rig::{Rig, SHAPE, SHARD, account, finish, request};
use crate::{Answer, AnyStatement};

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

fn count(rig: &mut Rig) -> Result<usize, Damaged> {
    let census = Census { readable: Default::default(), except: None };
    let mut task = rig.state.tables.census(census)?;
    Ok(finish(|| task.poll())?[0].count as usize)
}

/// What it answers to a page of accounts that is logged now.
fn listed(
    rig: &mut Rig,
    after: &str,
    through: Option<&'static str>,
) -> (String, Option<String>, Seal) {
    let ask = ListAsk::Names(NamesAsk { prefix: "account/".into(), after: after.into(), limit: 2 });
    let (nonce, late_before, paused_handlers, waits) = Default::default();
    let through = through.map(Into::into);
    let question = ListQuestion { ask, nonce, through, late_before, paused_handlers, waits };
    let applied = rig.propose(vec![Item::List(question.into())]);
    let [AnyStatement::Answer(Answer::Listed(listed))] = &applied.statements[..] else {
        unreachable!()
    };
    let Ok(AdminAnswer::Names(names)) = codec::decode(&listed.answer) else { unreachable!() };
    (names.stored.iter().map(Entity::key).collect(), names.last, applied.digest())
}

/// The last of these is still in the overlay.
fn with_accounts() -> Rig {
    let mut rig = Rig::new();
    for name in ["d", "a", "c"] {
        let items = deposit(&mut rig, name, "1");
        rig.apply(items);
    }
    let items = deposit(&mut rig, "b", "1");
    rig.propose(items);
    rig
}

#[test]
fn a_page_of_names_ends_at_its_limit_or_where_its_leader_has_said() {
    for (after, through, names, last) in [
        ("", None, "ab", Some("account/b")),
        ("account/b", None, "cd", None),
        ("account/a", Some("account/bb"), "b", Some("account/bb")),
        ("account/d", None, "", None),
    ] {
        let page = listed(&mut with_accounts(), after, through);
        assert_eq!((&page.0[..], page.1.as_deref()), (names, last));
    }
}

#[test]
fn a_replica_that_lacks_a_name_gives_another_verdict_on_its_page() {
    let mut damaged = with_accounts();
    damaged.store.put(Table::State, b"account/a", None);
    let pages = [with_accounts(), damaged].map(|mut rig| listed(&mut rig, "", None));
    assert_ne!(pages[0].2, pages[1].2);
}

/// A damaged row of the idempotency keys shows whether a census or an export reads their table.
#[test]
#[should_panic(expected = "it reads the whole store")]
fn known_issue_the_first_census_after_a_restart_reads_no_idempotency_key() {
    let mut rig = Rig::new();
    let items = deposit(&mut rig, "ann", "1");
    rig.apply(items);
    let rows = rig.store.rows();
    let key = &rows.iter().find(|row| row.table == Table::Ids).unwrap().key;
    let mut restarted = Rig::holding(SHARD, SHAPE, *rig.state.head(), &rows);
    let [before, after] = [&mut rig, &mut restarted].map(|rig| {
        rig.store.put(Table::Ids, key, None);
        count(rig)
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
    assert_damage_shows(count);
}
